//! Fetches what this node lacks, from whoever is nearest and will give it.

pub(crate) mod anti_entropy;
pub(crate) mod neighbours;

mod serve;
mod want;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::crypto::Suite;
use crate::repair::neighbours::Neighbours;
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::{Fetched, Head};

pub(crate) use serve::Server;
use want::Want;

/// Enough for a chain to catch up from the far side of the world at several times the venue's usual rate.
const MAX_WINDOW_BYTES: u32 = 4 << 20;
/// The most that a source sends at once.
const SLICE_BYTES: u32 = 64 << 10;
/// What all sources together may send at once. It is well under a socket's buffer, so that catching
/// up does not push out timed copies.
const IN_FLIGHT_BYTES: u32 = 1 << 20;
const QUEUE_RETRY: Duration = Duration::from_millis(20);
/// A backlog that fails this often in a row stops holding up the start, though the node still will not attest to it.
const STUCK_AFTER_FAILURES: u32 = 6;

/// Why a claim was heard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Grounds {
    /// This node has just started, and asked.
    Start,
    /// A feeder has just had the batch, or its timed key has come here.
    Fresh,
    Hearsay,
}

#[derive(Default)]
pub(crate) struct Repair {
    wants: FxHashMap<NodeId, Want>,
    /// May hold times that have since changed.
    timers: BinaryHeap<Reverse<(Instant, NodeId)>>,
    in_flight_bytes: u32,
    backlog: usize,
}

impl Repair {
    pub fn has_backlog(&self) -> bool {
        self.backlog > 0
    }

    /// Whether peers reported more of `publisher`'s chain, as this node started, than it has now.
    pub fn is_behind(&self, publisher: NodeId, head: u64) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.backlog_claims(head) > 0)
    }

    pub fn expects(&self, publisher: NodeId, from: NodeId) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.expects(from))
    }

    /// A batch of `publisher` waits behind a hole.
    pub fn handle_hole(&mut self, due: Instant, publisher: NodeId) {
        if let Some(want) = self.wants.get_mut(&publisher)
            && want.drop_blind_round()
        {
            want.due = due;
            self.timers.push(Reverse((due, publisher)));
        }
        self.want(due, publisher);
    }

    /// Looks into `publisher`'s chain at `due`, unless that is under way already.
    fn want(&mut self, due: Instant, publisher: NodeId) {
        let want = self.wants.entry(publisher).or_insert_with(Want::idle);
        if want.is_idle() && due < want.due {
            want.due = due;
            self.timers.push(Reverse((due, publisher)));
        }
    }

    pub fn claim(&mut self, due: Instant, Head { publisher, end }: Head, peer: NodeId, grounds: Grounds) {
        let want = self.wants.entry(publisher).or_insert_with(Want::idle);
        want.claim(peer, end, grounds == Grounds::Fresh, grounds == Grounds::Start);
        if grounds == Grounds::Start {
            self.backlog += usize::from(!std::mem::replace(&mut want.backlog, true));
        }
        self.want(due, publisher);
    }

    pub fn forget(&mut self, publisher: NodeId) {
        if let Some(want) = self.wants.remove(&publisher) {
            self.in_flight_bytes -= want.in_flight_bytes;
            self.backlog -= usize::from(want.backlog);
        }
    }

    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) {
        if let Some(want) = self.wants.get_mut(&fetched.publisher)
            && let Some(due) = want.handle_fetched(now, from, fetched)
        {
            want.due = due;
            self.timers.push(Reverse((due, fetched.publisher)));
        }
    }

    pub fn timeout(&self) -> Instant {
        self.timers.peek().map_or(Instant::NEVER, |Reverse((due, _))| *due)
    }

    pub fn handle_timeout<S: Suite, L: Store>(
        &mut self,
        now: Now,
        context: &mut Context,
        streams: &mut Streams<L>,
        neighbours: &mut Neighbours,
    ) {
        while self.timeout() <= now.mono
            && let Some(Reverse((due, publisher))) = self.timers.pop()
        {
            let Some(want) = self.wants.get_mut(&publisher).filter(|want| want.due == due) else { continue };
            self.in_flight_bytes -= std::mem::take(&mut want.in_flight_bytes);
            if streams
                .holes(publisher)
                .next()
                .is_some_and(|hole| want.is_past_retention(context, publisher, hole))
            {
                streams.skip_hole::<S>(now, context, publisher);
                want.start_afresh();
            }
            let head = streams.head(publisher).end;
            want.review(now.mono, context, head, neighbours);
            if want.backlog_claims(head) == 0 || want.failures >= STUCK_AFTER_FAILURES {
                self.backlog -= usize::from(std::mem::take(&mut want.backlog));
            }
            let is_gone = streams.is_barred(publisher) || !context.is_publisher(publisher);
            if is_gone || !(want.has_claims() || streams.has_waiting(publisher)) {
                self.forget(publisher);
                streams.forget_waiting(publisher);
                continue;
            }

            let room_bytes = IN_FLIGHT_BYTES * if want.is_urgent() { 2 } else { 1 };
            let may_ask = streams.store.has_room()
                && streams.is_within_rate(now.mono, publisher)
                && self.in_flight_bytes + want.next_slice_bytes() <= room_bytes;
            if !(may_ask && want.ask(now.mono, context, neighbours, streams, publisher, self.in_flight_bytes))
            {
                want.due = now.mono + QUEUE_RETRY;
            }
            self.in_flight_bytes += want.in_flight_bytes;
            self.timers.push(Reverse((want.due, publisher)));
        }
    }
}
