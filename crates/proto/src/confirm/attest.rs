//! This node as a witness: it acknowledges what is on its disk, tells a publisher that has just started
//! how far its chain had come, and defends the orders that it has acknowledged.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use evencast_types::{Arrival, Instant, NodeId, Sequence, WallTime};
use rustc_hash::FxHashMap;

use crate::confirm::witnesses::{OPENING_JUMP, number_at};
use crate::context::Context;
use crate::store::{Mark, Store};
use crate::stream::Streams;
use crate::wire::batch::Header;
use crate::wire::{Frame, Head, Recovered};

/// The least time between syncs. It is small beside the trip back to the publisher, and it bounds this node's syncs to 40 a second.
const SYNC_EVERY: Duration = Duration::from_millis(25);
/// Promises are kept in memory, so it is the clock that keeps epochs rising. A publisher whose clock is this far
/// behind is held to its witnesses' clocks.
const STALE_PROPOSAL: Duration = Duration::from_secs(5);
/// How many of the batches that an opening passes over are looked at.
const MOST_DEFENDED: usize = 32;

/// What a witness keeps for one publisher.
#[derive(Default)]
struct Watch {
    promised: Sequence,
    /// The publisher's running process is known to build on the chain as it is here. Until then the head may be a
    /// stray from a lost disk, and to acknowledge that would bind this node to defend it.
    is_current: bool,
    /// A head that the running process has named, or zero.
    solicited: Sequence,
    acknowledged: Sequence,
}

#[derive(Default)]
pub(crate) struct Attester {
    owed: Vec<NodeId>,
    due: Option<Instant>,
    synced: Instant,
    /// Acknowledgements that wait for the disk to reach `mark`.
    syncing: VecDeque<Head>,
    mark: Mark,
    watches: FxHashMap<NodeId, Watch>,
}

impl Attester {
    pub fn handle_advance(&mut self, now: Instant, publisher: NodeId, timed: bool) {
        if timed {
            self.watches.entry(publisher).or_default().is_current = true;
        }
        self.owe(now, publisher);
    }

    /// The publisher's chain has reached `end`, and `head` here.
    pub fn handle_solicit(&mut self, now: Instant, publisher: NodeId, end: Sequence, head: Sequence) {
        let watch = self.watches.entry(publisher).or_default();
        // A witness that lags would never reach a mark that moved on.
        if watch.solicited <= head {
            watch.solicited = end;
        }
        self.owe(now, publisher);
    }

    fn owe(&mut self, now: Instant, publisher: NodeId) {
        if let Err(place) = self.owed.binary_search(&publisher) {
            self.owed.insert(place, publisher);
        }
        self.due.get_or_insert(now.max(self.synced + SYNC_EVERY));
    }

    /// One sync is out at a time, so a slow disk builds no queue here.
    pub fn timeout(&self) -> Instant {
        self.due.filter(|_| self.syncing.is_empty()).unwrap_or(Instant::NEVER)
    }

    /// Returns the mark that the disk must reach.
    pub fn handle_timeout<L: Store>(&mut self, now: Instant, streams: &Streams<L>) -> Option<Mark> {
        if now < self.timeout() {
            return None;
        }
        for publisher in self.owed.drain(..) {
            let (watch, end) = (self.watches.entry(publisher).or_default(), streams.head(publisher).end);
            watch.is_current = watch.is_current || streams.batch_ending(publisher, watch.solicited).is_some();
            if watch.is_current && end > Sequence::ZERO {
                watch.acknowledged = end;
                self.syncing.push_back(Head { publisher, end });
            }
        }
        (self.due, self.synced, self.mark) = (None, now, streams.appended);
        (!self.syncing.is_empty()).then_some(self.mark)
    }

    pub fn handle_durable(&mut self, context: &mut Context, durable: Mark) {
        if durable >= self.mark {
            self.syncing
                .drain(..)
                .for_each(|head| context.send(head.publisher, &Frame::Ack { end: head.end }));
        }
    }

    /// Sends `answer`, with this node's promise in it.
    pub fn handle_recover(
        &mut self,
        now: WallTime,
        context: &mut Context,
        publisher: NodeId,
        answer: Recovered,
    ) {
        let watch = self.watches.entry(publisher).or_default();
        let clock_us = number_at(now);
        if answer.proposal != watch.promised && answer.proposal < number_at(now - STALE_PROPOSAL) {
            watch.promised = watch.promised.max(clock_us);
        }
        if answer.proposal >= watch.promised + OPENING_JUMP {
            watch.promised = answer.proposal;
        }
        (watch.is_current, watch.solicited) = (false, Sequence::ZERO);
        let answer = Recovered { promised: watch.promised, ..answer };
        context.send(publisher, &Frame::Recovered { answer });
    }

    /// Whether `opening` passes over a batch, up to `limit`, that this node has acknowledged or had from the
    /// publisher itself. The log remembers the second, so a restart does not end the defence.
    pub fn objects_to<L: Store>(&self, streams: &Streams<L>, opening: &Header, limit: Sequence) -> bool {
        let publisher = opening.publisher;
        let acknowledged = self.watches.get(&publisher).map_or(Sequence::ZERO, |watch| watch.acknowledged);
        let mut passed = Vec::new();
        streams.store.read(publisher, opening.previous.end, &mut |batch| {
            let end = batch.header().end();
            if !opening.passes_over(end) || end > limit || passed.len() == MOST_DEFENDED {
                return ControlFlow::Break(());
            }
            passed.push(*batch.header());
            ControlFlow::Continue(())
        });
        let is_firm = |end| {
            end <= acknowledged
                || matches!(streams.store.arrival(publisher, end), Some(Arrival::OnTime | Arrival::Late))
        };
        // A firm batch holds all before it in place. What is behind a gap or past retention may have been firm.
        let head = Some(streams.head(publisher).end).filter(|&end| end <= limit && opening.passes_over(end));
        passed.first().is_some_and(|first| first.previous.end > opening.previous.end)
            || passed.iter().map(Header::end).chain(head).any(is_firm)
    }
}
