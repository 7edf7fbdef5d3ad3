//! Tells a subscriber when a publisher's orders begin to come under a key that the signers put in place.
//!
//! Only a signature shows who made a batch, since a new holder need not mark its first in any other way. But holders
//! follow each other along a chain, so the last batch of a run speaks for all of it. See `journal/announcing-holders.md`.

use std::ops::ControlFlow;
use std::sync::Arc;

use arc_swap::ArcSwap;
use evencast_client::{Event, Positions};
use evencast_proto::Production;
use evencast_proto::batch::Batch;
use evencast_proto::store::Record;
use evencast_store::Reader;
use evencast_types::{NodeId, Roster, Sequence};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::counters::Tally;
use crate::feed::Feed;

/// More than a crash leaves signed and unsent.
const MOST_HELD_BACK: usize = 256;

/// A holder goes by the number of the roster that installed it. A member's first holder has none.
pub struct Holders {
    roster: Arc<ArcSwap<Roster>>,
    tally: Arc<Tally>,
    /// The last holder of each publisher that the subscriber has been told of.
    told: FxHashMap<NodeId, u32>,
}

impl Holders {
    /// A subscriber that has come as far as `cursor` was told of its holders on the way. It may read the disk.
    pub fn at(cursor: &Positions, context: &Context) -> Self {
        let (roster, tally) = (Arc::clone(&context.roster), Arc::clone(&context.tally));
        let mut holders = Self { roster, tally, told: FxHashMap::default() };
        let roster = context.roster.load();
        for (&publisher, &next) in cursor {
            if holders.awaits_any(&roster, publisher)
                && let Some(batch) = surely_passed(&context.log, publisher, Sequence(next))
            {
                holders.learn(&roster, &batch);
            }
        }
        holders
    }

    /// For a subscriber that starts now, and so has come no way.
    pub fn recap(&self, cursor: &Positions) -> impl Iterator<Item = Event> {
        cursor.iter().filter_map(|(&publisher, &next)| {
            Some(Event::KeyReplaced { publisher, next, roster: *self.told.get(&publisher)? })
        })
    }

    /// The events that `records` call for, each with the index of the record that it goes before, the last first.
    pub fn announce(&mut self, records: &[Record], feed: &Feed) -> Vec<(usize, Event)> {
        let roster = self.roster.load();
        let mut unseen = FxHashMap::<NodeId, Vec<(usize, &Batch)>>::default();
        for (index, record) in records.iter().enumerate() {
            let Record::Batch { batch, .. } = record else { continue };
            let header = batch.header();
            if !self.awaits_any(&roster, header.publisher) {
                continue;
            }
            if header.end().0 > feed.position(header.publisher) {
                unseen.entry(header.publisher).or_default().push((index, batch));
            } else if header.is_opening() {
                // This node was behind the subscriber.
                self.learn(&roster, batch);
            }
        }
        let mut events = Vec::new();
        for (&publisher, batches) in &unseen {
            for mut run in batches.chunk_by(|(_, a), (_, b)| a.header().end() == b.header().previous.end) {
                let is_known = |holders: &Self, batch| holders.new_holder(&roster, batch).is_none();
                while let [before @ .., (_, last)] = run
                    && !is_known(self, last)
                {
                    let first = before.partition_point(|(_, batch)| is_known(self, batch));
                    let (index, batch) = run[first];
                    let next = batch.header().first.0.max(feed.position(publisher));
                    let event = |roster| (index, Event::KeyReplaced { publisher, next, roster });
                    events.extend(self.learn(&roster, batch).map(event));
                    run = &run[first + 1..];
                }
            }
        }
        events.sort_unstable_by_key(|&(index, _)| std::cmp::Reverse(index));
        events
    }

    fn awaits_any(&self, roster: &Roster, publisher: NodeId) -> bool {
        roster.replacements(publisher).any(|it| Some(&it.roster) > self.told.get(&publisher))
    }

    fn learn(&mut self, roster: &Roster, batch: &Batch) -> Option<u32> {
        let holder = self.new_holder(roster, batch)?;
        self.told.insert(batch.header().publisher, holder);
        Some(holder)
    }

    /// The batch's holder, if the subscriber has yet to be told of it. The last one told is the likeliest, and is tried first.
    fn new_holder(&self, roster: &Roster, batch: &Batch) -> Option<u32> {
        let publisher = batch.header().publisher;
        if !self.awaits_any(roster, publisher) {
            return None;
        }
        let (told, receipt) = (self.told.get(&publisher), batch.receipt());
        let holder = roster.replacements(publisher).filter(|it| Some(&it.roster) >= told).find(|it| {
            let keys = it.keys.iter().inspect(|_| self.tally.signatures_checked.add(1));
            receipt.is_signed_by::<Production>(roster.name(), keys)
        })?;
        (Some(&holder.roster) > told).then_some(holder.roster)
    }
}

/// A batch whose holder the subscriber met on its way to `next`: the opening of its epoch, or one far enough back. The
/// last few would not do. A new holder signs again what the old one held back, and another node may have the old signature.
fn surely_passed(log: &Reader, publisher: NodeId, next: Sequence) -> Option<Batch> {
    let (mut earliest, mut count) = (None, 0);
    let read = log.read_back(publisher, next, &mut |batch| {
        count += 1;
        let is_sure = earliest.insert(batch).header().is_opening() || count > MOST_HELD_BACK;
        if is_sure { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    // To be told of a holder again does less harm than never to be.
    read.ok().and(earliest)
}
