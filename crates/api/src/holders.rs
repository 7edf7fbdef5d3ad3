//! Tells a subscriber when a publisher's orders begin to come under a key that the signers put in place.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use evencast_client::Event;
use evencast_proto::Production;
use evencast_proto::batch::Batch;
use evencast_types::{NodeId, Roster};
use rustc_hash::FxHashMap;

/// The roster in force, if it has any replaced key.
pub type Replacements = Arc<ArcSwapOption<Roster>>;

pub struct Holders {
    roster: Replacements,
    /// For each publisher, the roster that installed the holder last announced.
    announced: FxHashMap<NodeId, u32>,
}

impl Holders {
    pub fn new(roster: Replacements) -> Self {
        Self { roster, announced: FxHashMap::default() }
    }

    /// It checks a signature only while the batch's publisher has a holder that is yet to be announced. The
    /// signature tells, since a new holder need not mark its first batch in any other way.
    pub fn announce(&mut self, batch: &Batch, next: u64) -> Option<Event> {
        let (roster, header) = (self.roster.load(), batch.header());
        let (roster, publisher) = (roster.as_ref()?, header.publisher);
        let known = self.announced.get(&publisher).copied();
        let mut unannounced =
            roster.replacements(publisher).filter(|it| Some(it.roster) > known && header.end().0 > next);
        let holder = unannounced
            .find(|it| batch.receipt().is_signed_by::<Production>(roster.name(), it.keys.iter()))?;
        self.announced.insert(publisher, holder.roster);
        Some(Event::KeyReplaced { publisher, next: header.first.0.max(next), roster: holder.roster })
    }
}
