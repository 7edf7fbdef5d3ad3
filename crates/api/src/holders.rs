//! Tells a subscriber when a publisher's orders begin to come under a key that the signers put in place.
//!
//! Only a signature shows who made a batch, since a new holder need not mark its first in any other way. But holders
//! follow each other along a chain, so the last batch of a run speaks for all of it. See `journal/announcing-holders.md`.

use std::ops::ControlFlow;
use std::sync::Arc;

use arc_swap::ArcSwap;
use evencast_client::{Event, Positions};
use evencast_proto::Production;
use evencast_proto::batch::{Batch, Header};
use evencast_proto::store::{Record, Unreadable};
use evencast_store::Reader;
use evencast_types::{NodeId, Roster, Sequence};
use rustc_hash::FxHashMap;

use crate::counters::Tally;
use crate::feed::Feed;
use crate::sources::Sources;

/// More than a crash leaves signed and unsent.
const MOST_HELD_BACK: usize = 256;

/// A holder goes by the number of the roster that installed it. A member's first holder has none.
pub struct Holders {
    roster: Arc<ArcSwap<Roster>>,
    tally: Arc<Tally>,
    /// The last holder of each publisher that the subscriber has been told of.
    told: FxHashMap<NodeId, u32>,
    doubts: FxHashMap<NodeId, Doubt>,
    /// The places in its cursor that the log has yet to read.
    unread: Vec<(NodeId, Sequence)>,
}

/// The subscriber is in a holder's first epoch. If another opens soon, the first may have been the last holder's, and
/// only signed again, so the subscriber may never have been told.
struct Doubt {
    batches_left: usize,
    last_holder: Option<u32>,
}

pub struct Announcement {
    /// Of the record whose events it goes before.
    pub index: usize,
    pub publisher: NodeId,
    /// A `gap` up to here may hold earlier holders' orders, and comes first. It may hide this holder's first ones too.
    pub follows: Sequence,
    pub event: Event,
}

impl Holders {
    /// A subscriber that has come as far as `cursor` was told of its holders on the way. It may read the disk.
    pub fn at(cursor: &Positions, sources: &Sources) -> Self {
        let (roster, tally) = (Arc::clone(&sources.roster), Arc::clone(&sources.tally));
        let unread = cursor.iter().map(|(&publisher, &next)| (publisher, Sequence(next))).collect();
        let mut holders =
            Self { roster, tally, told: FxHashMap::default(), doubts: FxHashMap::default(), unread };
        // A replay tries again before it begins. One that starts now is told of such a holder with its next batch.
        let _ = holders.read_cursor(&sources.log);
        holders
    }

    /// The subscriber has been taken back to `next` before its replay.
    pub fn go_back(&mut self, publisher: NodeId, next: Sequence) {
        self.told.remove(&publisher);
        self.doubts.remove(&publisher);
        self.unread.retain(|it| it.0 != publisher);
        self.unread.push((publisher, next));
    }

    /// Learns the holders at the subscriber's cursor, as far as that has not been done.
    pub fn read_cursor(&mut self, log: &Reader) -> Result<(), Unreadable> {
        let mut unread = std::mem::take(&mut self.unread);
        unread.retain(|&(publisher, next)| self.learn_at(log, publisher, next).is_err());
        self.unread = unread;
        if self.unread.is_empty() { Ok(()) } else { Err(Unreadable) }
    }

    fn learn_at(&mut self, log: &Reader, publisher: NodeId, next: Sequence) -> Result<(), Unreadable> {
        let roster = self.roster.load();
        if !self.awaits_any(&roster, publisher) {
            return Ok(());
        }
        let passed = look_back(log, publisher, next)?;
        let Some(earliest) = passed.last() else { return Ok(()) };
        if earliest.header().is_opening() {
            log.read_back(publisher, earliest.header().previous.end, &mut |batch| {
                self.learn(&roster, &batch);
                ControlFlow::Break(())
            })?;
            self.learn_from_opening(&roster, earliest, passed.len());
        } else {
            self.learn(&roster, earliest);
        }
        Ok(())
    }

    /// For a subscriber that starts now, and so has come no way.
    pub fn recap(&mut self, cursor: &Positions) -> impl Iterator<Item = Event> {
        self.doubts.clear();
        cursor.iter().filter_map(|(&publisher, &next)| {
            Some(Event::KeyReplaced { publisher, next, roster: *self.told.get(&publisher)? })
        })
    }

    /// What `records` call for, the last first.
    pub fn announce(&mut self, records: &[Record], feed: &Feed, log: &Reader) -> Vec<Announcement> {
        let roster = self.roster.load();
        let mut unseen = FxHashMap::<NodeId, Vec<(usize, &Batch)>>::default();
        for (index, record) in records.iter().enumerate() {
            let Record::Batch { batch, .. } = record else { continue };
            let header = batch.header();
            if header.end().0 > feed.position(header.publisher) {
                self.settle_doubt(header);
            }
            if !self.awaits_any(&roster, header.publisher) {
                continue;
            }
            if header.end().0 > feed.position(header.publisher) {
                unseen.entry(header.publisher).or_default().push((index, batch));
            } else if header.is_opening() {
                // This node was behind the subscriber.
                self.learn_from_opening(&roster, batch, 1);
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
                    let has_gap = feed.position(publisher) < batch.header().previous.end.0;
                    let opening = has_gap.then(|| self.first_opening(&roster, log, batch)).flatten();
                    let next = opening.unwrap_or(*batch.header()).first.0.max(feed.position(publisher));
                    let event = |roster| Announcement {
                        index,
                        publisher,
                        follows: opening.unwrap_or(*batch.header()).previous.end,
                        event: Event::KeyReplaced { publisher, next, roster },
                    };
                    events.extend(self.learn(&roster, batch).map(event));
                    run = &run[first + 1..];
                }
            }
        }
        events.sort_unstable_by_key(|it| std::cmp::Reverse(it.index));
        events
    }

    /// The first opening of the batch's holder. The log keeps the last few openings past retention.
    fn first_opening(&self, roster: &Roster, log: &Reader, batch: &Batch) -> Option<Header> {
        let (mut later, holder) = (*batch.header(), self.new_holder(roster, batch)?);
        let keys = &roster.replacements(later.publisher).find(|it| it.roster == holder)?.keys;
        loop {
            let opening = log.opening_before(later.publisher, later.previous.end)?;
            if !opening.is_signed_by::<Production>(roster.name(), keys.iter()) {
                return later.is_opening().then_some(later);
            }
            later = opening.header;
        }
    }

    fn learn_from_opening(&mut self, roster: &Roster, opening: &Batch, batches_passed: usize) {
        let publisher = opening.header().publisher;
        let last_holder = self.told.get(&publisher).copied();
        if self.learn(roster, opening).is_some() {
            let batches_left = MOST_HELD_BACK.saturating_sub(batches_passed);
            self.doubts.insert(publisher, Doubt { batches_left, last_holder });
        }
    }

    fn settle_doubt(&mut self, unseen: &Header) {
        let publisher = unseen.publisher;
        let Some(Doubt { batches_left, last_holder }) = self.doubts.remove(&publisher) else { return };
        if unseen.is_opening() {
            self.told.remove(&publisher);
            self.told.extend(last_holder.map(|holder| (publisher, holder)));
        } else if let Some(batches_left) = batches_left.checked_sub(1) {
            self.doubts.insert(publisher, Doubt { batches_left, last_holder });
        }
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

/// Whether the log may hold orders of a holder whom `roster` does not know, as after the loss of `rosters.toml`. Such a
/// holder, or a later one, has signed the last batch of that chain.
pub fn is_roster_behind_log(roster: &Roster, log: &Reader) -> bool {
    let is_unknown = |batch: Batch| {
        let publisher = batch.header().publisher;
        let spans = roster.key_spans(publisher);
        // No roster has the keys of a member that left before the venue had signers.
        let left_early = spans.is_empty() && roster.retired_ids().contains(&publisher);
        let keys = spans.iter().rev().map(|span| &span.key);
        !left_early && !batch.receipt().is_signed_by::<Production>(roster.name(), keys)
    };
    roster.has_signers() && log.tail().0.into_iter().filter_map(|(id, _)| log.last(id)).any(is_unknown)
}

/// The batches before `next`, the latest first, back to the opening of their epoch or far enough. The last few would not
/// do. A new holder signs again what the old one held back, and another node may have the old signature.
fn look_back(log: &Reader, publisher: NodeId, next: Sequence) -> Result<Vec<Batch>, Unreadable> {
    let mut passed = Vec::new();
    let read = log.read_back(publisher, next, &mut |batch| {
        let is_enough = batch.header().is_opening() || passed.len() >= MOST_HELD_BACK;
        passed.push(batch);
        if is_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    read.map(|()| passed)
}
