//! Which openings a subscriber may follow before this node's tape has them.
//!
//! An honest publisher builds on its opening only once that is final, so a batch that does is its word for it, and is
//! sooner than a tape that lags. A subscriber must subscribe anew if the word was false, so a member is believed only
//! until it has cost one that. See `journal/bugs/200.3-a-held-opening-delays-honest-orders.md`.

use std::sync::Mutex;

use evencast_proto::batch::Header;
use evencast_types::NodeId;
use rustc_hash::FxHashMap;

use crate::shared::lock;

/// The tape is at most 3 s behind while openings wait for it, and a member starts less often than once a second.
/// Each of these could be given up by itself, for a new subscription each.
const MOST_AHEAD: usize = 3;

enum Standing {
    /// Where those epochs begin that are followed on the member's word.
    Believed(Vec<u64>),
    Doubted,
}

/// Shared by all of a node's subscriptions.
#[derive(Default)]
pub struct EarlyOpenings(Mutex<FxHashMap<NodeId, Standing>>);

impl EarlyOpenings {
    /// Whether to show an opening that its publisher has built on, while its chain ends at `taped` on the tape.
    pub fn allow(&self, opening: &Header, taped: u64) -> bool {
        let mut members = lock(&self.0);
        let standing = members.entry(opening.publisher).or_insert(Standing::Believed(Vec::new()));
        let Standing::Believed(firsts) = standing else { return false };
        firsts.retain(|&first| first > taped);
        if firsts.len() < MOST_AHEAD && !firsts.contains(&opening.first.0) {
            firsts.push(opening.first.0);
        }
        firsts.contains(&opening.first.0)
    }

    /// An opening that a subscriber followed on this member's word has been given up.
    pub fn doubt(&self, publisher: NodeId) {
        lock(&self.0).insert(publisher, Standing::Doubted);
    }
}
