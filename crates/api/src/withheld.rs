//! A subscriber that cannot match the copies of a writer's order would skip the second as a repeat, and undo the order
//! if the first were then abandoned. So it is not shown what may be a second copy until the first is on the tape or
//! has been abandoned. The publisher's later orders wait behind that. See `journal/withholding-a-copy.md`.
//!
//! Any subscriber waits in the same way for a writer's order whose firm the node's tape has yet to show.
//!
//! And it waits for an opening until that is on the tape, or its publisher [has built on it](EarlyOpenings). A subscriber
//! that has followed an opening which is then given up must subscribe anew, and a false member could make it do so all
//! the time.

use std::sync::Arc;

use evencast_client::{Event, Positions};
use evencast_proto::batch::{Batch, Header};
use evencast_proto::store::{Record, Unreadable};
use evencast_store::Reader;
use evencast_types::{Act, Arrival, NodeId, Sequence, WallTime, WriterName, WriterTag};
use rustc_hash::FxHashMap;

use crate::early_openings::EarlyOpenings;
use crate::feed::Feed;
use crate::finality::FinalEnds;
use crate::sources::Sources;
use crate::tape::VenueClock;
use crate::writer_facts::{Subject, WriterFacts};

/// Each may take a few reads of the disk.
const BATCHES_PER_TURN: usize = 16;

/// A writer's name and number.
type Writer = (WriterName, u64);
/// A publisher's orders before a position.
type Doubt = (NodeId, u64);

enum Wait {
    FirstCopy(Doubt),
    Firm(Subject),
    Opening {
        /// Where the publisher's chain ended on the tape when the wait began.
        taped: u64,
        /// The opening, unless anything has been held behind it.
        lone: Option<Batch>,
    },
}

pub struct Withheld {
    facts: Arc<WriterFacts>,
    clock: VenueClock,
    log: Reader,
    tape: evencast_replica::Reader,
    final_ends: Arc<FinalEnds>,
    early_openings: Arc<EarlyOpenings>,
    /// Where each publisher's last epoch begins that the subscriber has followed on that publisher's word.
    followed: FxHashMap<NodeId, u64>,
    /// What the subscriber read before it came, and cannot account for. Any of it may be a first copy.
    unknown: Vec<Doubt>,
    /// The last turn that each publisher has shown of a writer. None if the subscriber keeps track of that itself.
    shown: Option<FxHashMap<Writer, Vec<(Doubt, u64)>>>,
    /// The publishers that the log's tail does not serve, each with what it waits for, unless it is catching up.
    held: FxHashMap<NodeId, Option<Wait>>,
    /// The revision of the final ends at which all of those were last seen to wait. Thousands may, and a hand-over
    /// must not look at each.
    all_wait_at: Option<u64>,
}

impl Withheld {
    pub fn new(sources: &Sources, unknown: Positions, matches_copies: bool) -> Self {
        Self {
            facts: Arc::clone(&sources.writer_facts),
            clock: Arc::clone(&sources.venue_clock),
            log: sources.log.clone(),
            tape: sources.tape.clone(),
            final_ends: Arc::clone(&sources.final_ends),
            early_openings: Arc::clone(&sources.early_openings),
            followed: FxHashMap::default(),
            unknown: unknown.into_iter().collect(),
            shown: (!matches_copies).then(FxHashMap::default),
            held: FxHashMap::default(),
            all_wait_at: None,
        }
    }

    /// Whether a publisher has yet to catch up.
    pub fn is_due(&self) -> bool {
        let is_due = |(&publisher, awaited): (&NodeId, &Option<Wait>)| match awaited {
            Some(Wait::Opening { taped, .. }) => *taped != self.final_ends.of(publisher),
            _ => awaited.is_none(),
        };
        self.all_wait_at != Some(self.final_ends.revision()) && self.held.iter().any(is_due)
    }

    /// Takes out of the tail's records those that may not be shown yet, which [`catch_up`](Self::catch_up) gives later.
    /// Puts in the openings that wait no longer, so that their publishers' first orders are live. It may read the disk.
    pub fn sift(&mut self, records: &mut Vec<Record>, feed: &Feed) {
        let (mut openings, revision) = (Vec::new(), self.final_ends.revision());
        if self.all_wait_at != Some(revision) {
            openings.extend(self.take_final_openings(feed).into_iter().map(|it| (0, it)));
            self.all_wait_at = self.held.values().all(Option::is_some).then_some(revision);
        }
        let mut kept = 0;
        records.retain(|record| {
            openings.extend(self.take_opening_before(record).map(|it| (kept, it)));
            let is_shown = self.admit(record, feed);
            kept += usize::from(is_shown);
            is_shown
        });
        for (index, batch) in openings.into_iter().rev() {
            let arrived = (self.clock)().wall;
            records.insert(index, Record::Batch { batch, arrived, arrival: Arrival::Replayed });
        }
    }

    /// The openings that the tape has just got, with nothing held behind them.
    fn take_final_openings(&mut self, feed: &Feed) -> Vec<Batch> {
        let mut openings = Vec::new();
        self.held.retain(|&publisher, awaited| {
            let end = self.final_ends.of(publisher);
            let Some(Wait::Opening { lone: Some(opening), .. }) =
                awaited.take_if(|it| matches!(*it, Wait::Opening { taped, .. } if taped != end))
            else {
                return true;
            };
            let next = self.log.batch_after(publisher, Sequence(feed.position(publisher))).ok().flatten();
            if next.is_none_or(|it| it.hash() != opening.hash()) {
                return true;
            }
            if end < opening.header().end().0 {
                *awaited = Some(Wait::Opening { taped: end, lone: Some(opening) });
                return true;
            }
            openings.push(opening);
            false
        });
        openings
    }

    /// The lone opening that this record builds on, if that may be shown for it.
    fn take_opening_before(&mut self, record: &Record) -> Option<Batch> {
        let Record::Batch { batch, .. } = record else { return None };
        let (header, publisher) = (batch.header(), batch.header().publisher);
        let awaited = self.held.get_mut(&publisher)?;
        let Some(Wait::Opening { lone, .. }) = awaited else { return None };
        let opening = lone.take()?;
        if header.previous == opening.receipt().place() {
            if self.early_openings.allow(opening.header(), self.final_ends.of(publisher)) {
                self.held.remove(&publisher);
                return Some(opening);
            }
        } else if header.passes_over(opening.header().end()) {
            self.held.remove(&publisher);
        } else {
            // The log knows what the chain has become.
            (*awaited, self.all_wait_at) = (None, None);
        }
        None
    }

    /// Whether a record of the log's tail may be shown now.
    pub fn admit(&mut self, record: &Record, feed: &Feed) -> bool {
        let publisher = match (record, record.closes()) {
            (Record::Batch { batch, arrived, .. }, _)
                if !self.held.contains_key(&batch.header().publisher) =>
            {
                let Some(taped) = self.awaits_tape(batch.header(), feed) else {
                    return self.admit_orders(batch, *arrived, feed);
                };
                self.hold_opening(batch, taped, true);
                return false;
            }
            (Record::Batch { batch, .. }, _) => batch.header().publisher,
            (_, Some((publisher, end)))
                if self.held.contains_key(&publisher) && end.0 > feed.position(publisher) =>
            {
                publisher
            }
            _ => return true,
        };
        // The publisher must then catch up from the log, and not from its opening alone.
        if let Some(Some(Wait::Opening { lone, .. })) = self.held.get_mut(&publisher) {
            *lone = None;
        }
        false
    }

    /// Where its chain ends on the tape, if this is an opening that the tape has yet to reach.
    fn awaits_tape(&self, header: &Header, feed: &Feed) -> Option<u64> {
        let publisher = header.publisher;
        let taped = header.is_opening().then(|| self.final_ends.of(publisher))?;
        (taped.max(feed.position(publisher)) < header.end().0 && self.may_be_taped_soon(publisher))
            .then_some(taped)
    }

    fn hold_opening(&mut self, opening: &Batch, taped: u64, is_last: bool) {
        // One that has orders takes the longer way, on which they are admitted.
        let lone = (is_last && opening.header().count == 0).then(|| opening.clone());
        self.held.insert(opening.header().publisher, Some(Wait::Opening { taped, lone }));
    }

    fn admit_orders(&mut self, batch: &Batch, arrived: WallTime, feed: &Feed) -> bool {
        let publisher = batch.header().publisher;
        if !batch.has_writers() {
            return true;
        }
        let subject = Subject::of(batch, arrived);
        if self.facts.must_wait(subject, (self.clock)().wall) {
            self.held.insert(publisher, Some(Wait::Firm(subject)));
            return false;
        }
        if self.unknown.is_empty() && self.shown.is_none() {
            return true;
        }
        let next = feed.position(publisher);
        let turns = || {
            batch.orders().filter_map(move |order| match order.conditions.writer? {
                WriterTag { name, act: Act::Write { number, turn } }
                    if order.sequence.0 >= next && !order.bytes.is_empty() =>
                {
                    Some(((name, number), turn, order.sequence.0 + 1))
                }
                _ => None,
            })
        };
        if let Some(doubt) = turns().find_map(|(writer, turn, _)| self.first_copy(publisher, writer, turn)) {
            self.held.insert(publisher, Some(Wait::FirstCopy(doubt)));
            return false;
        }
        let Some(shown) = &mut self.shown else { return true };
        for (writer, turn, end) in turns() {
            let copies = shown.entry(writer).or_default();
            match copies.iter_mut().find(|it| it.0.0 == publisher) {
                Some(last) => *last = ((publisher, end), turn.max(last.1)),
                None => copies.push(((publisher, end), turn)),
            }
        }
        true
    }

    /// The tape forgets a chain that it has closed. And a node whose tape is behind still shows orders.
    fn may_be_taped_soon(&self, publisher: NodeId) -> bool {
        self.final_ends.are_current(&self.tape) && !is_closed(publisher, &self.log)
    }

    /// Where the subscriber may have had that turn from another of the firm's nodes.
    fn first_copy(&self, publisher: NodeId, writer: Writer, turn: u64) -> Option<Doubt> {
        let shown = self.shown.iter().filter_map(|it| it.get(&writer)).flatten();
        let mut doubts = shown.filter(|it| turn <= it.1).map(|it| it.0).chain(self.unknown.iter().copied());
        doubts.find(|it| it.0 != publisher && self.facts.have_shared_a_firm([it.0, publisher], writer.1))
    }

    pub fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Restart { publisher, next }
                if next > self.final_ends.of(publisher) && self.may_be_taped_soon(publisher) =>
            {
                self.followed.insert(publisher, next);
            }
            Event::Abandoned { publisher, from, .. } => {
                if self.followed.get(&publisher).is_some_and(|&first| from < first) {
                    self.early_openings.doubt(publisher);
                }
                self.revise(|(of, end)| Some(if of == publisher { end.min(from) } else { end }));
            }
            _ => {}
        }
    }

    pub fn settle(&mut self, stands: impl Fn(NodeId, u64) -> bool) {
        self.revise(|(publisher, end)| (!stands(publisher, end)).then_some(end));
    }

    /// Gives each doubt its new end, or drops it. A publisher whose doubt has changed is looked at again.
    fn revise(&mut self, new_end: impl Fn(Doubt) -> Option<u64>) {
        let remains = |doubt: &mut Doubt| new_end(*doubt).map(|end| doubt.1 = end).is_some();
        self.unknown.retain_mut(remains);
        if let Some(shown) = &mut self.shown {
            shown.retain(|_, copies| {
                copies.retain_mut(|it| remains(&mut it.0));
                !copies.is_empty()
            });
        }
        let mut held = std::mem::take(&mut self.held);
        for (&publisher, awaited) in &mut held {
            awaited.take_if(|it| match *it {
                Wait::Opening { .. } => !self.may_be_taped_soon(publisher),
                Wait::FirstCopy(doubt) => new_end(doubt) != Some(doubt.1),
                Wait::Firm(subject) => !self.facts.must_wait(subject, (self.clock)().wall),
            });
        }
        (self.held, self.all_wait_at) = (held, None);
    }

    /// Adds the next records of one publisher that waits no longer. It reads the disk.
    pub fn catch_up(
        &mut self,
        records: &mut Vec<Record>,
        feed: &Feed,
        now: WallTime,
    ) -> Result<(), Unreadable> {
        let Some((&publisher, _)) = self.held.iter().find(|it| it.1.is_none()) else { return Ok(()) };
        let mut next = Sequence(feed.position(publisher));
        for _ in 0..BATCHES_PER_TURN {
            let Some(batch) = self.log.batch_after(publisher, next)? else {
                let is_its_own = |it: &Record| it.closes().is_some_and(|it| it.0 == publisher);
                records.extend(self.log.closings().into_iter().filter(is_its_own));
                self.held.remove(&publisher);
                break;
            };
            if let Some(taped) = self.awaits_tape(batch.header(), feed) {
                // The tail may be past later batches already.
                let is_last = self.log.batch_after(publisher, batch.header().end())?.is_none();
                if is_last || !self.early_openings.allow(batch.header(), taped) {
                    self.hold_opening(&batch, taped, is_last);
                    break;
                }
            }
            // The publisher's first batch has waited already, so it does not matter when this one came.
            if !self.admit_orders(&batch, batch.header().instant, feed) {
                break;
            }
            next = batch.header().end();
            records.push(Record::Batch { batch, arrived: now, arrival: Arrival::Replayed });
        }
        Ok(())
    }
}

fn is_closed(publisher: NodeId, log: &Reader) -> bool {
    log.refused(publisher).is_some_and(|(it, _)| it.end == Sequence::MAX)
}
