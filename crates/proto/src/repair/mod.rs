//! Fetches what this node lacks, from whoever is nearest and will give it.
//!
//! Each chain with something missing has a `want`. It is `live` repair while a copy has just been lost, and
//! `catch_up` when much is missing. `retention` gives up what the venue no longer has, and `ended_keys`
//! turns a catch-up round when signatures show nothing. `backfill` fetches by hash what lies
//! behind a chain's head: damage, what a subscriber would miss, and what a publisher has this node `refill` of a gap.

pub(crate) mod anti_entropy;
pub(crate) mod neighbours;
pub(crate) mod patience;
pub(crate) mod refill;

mod backfill;
mod catch_up;
mod claims;
mod contact;
mod ended_keys;
mod famine;
mod lag;
mod live;
mod missed;
mod retention;
mod roster_check;
mod serve;
mod spacer;
mod want;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::crypto::Suite;
use crate::repair::neighbours::Neighbours;
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::{Closing, Fetched, Head, Jump};

use backfill::Backfill;
pub(crate) use claims::Grounds;
use claims::Trust;
use lag::Lag;
pub(crate) use serve::{Server, Way};
use want::{Room, Want};

/// What all sources together may send at once, and twice that for live repair. It is well under a socket's
/// buffer, so that catching up does not push out timed copies.
const IN_FLIGHT_BYTES: u32 = 1 << 20;
const DRAIN_EVERY: Duration = Duration::from_micros(200);
const MOST_GAPS_AT_ONCE: usize = 128;
const QUEUE_RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Repair {
    wants: FxHashMap<NodeId, Want>,
    /// May hold times that have since changed.
    timers: BinaryHeap<Reverse<(Instant, NodeId)>>,
    in_flight_bytes: u32,
    holding_up_start: usize,
    trust: Trust,
    lag: Lag,
    pub backfill: Backfill,
    /// The publishers that most witnesses have been found not to know, and that have not run since.
    unknown: BTreeSet<NodeId>,
}

impl Repair {
    pub fn holds_up_start(&self) -> bool {
        self.holding_up_start > 0
    }

    /// Whether most peers have had, for a second or more, batches that this node lacks.
    pub fn is_lagging(&self) -> bool {
        !self.lag.behind.is_empty()
    }

    /// The same for any time in the last few seconds, since only a few chains are asked about at once. A node that has
    /// not been in touch for so long cannot rule it out.
    pub fn may_have_lagged(&self, now: Instant, present_since: Option<Instant>) -> bool {
        now < self.lag.remembered_until || present_since.is_none_or(|since| now < since + lag::REMEMBERED)
    }

    /// Whether peers reported more of `publisher`'s chain, as this node started, than it has now.
    pub fn is_behind(&self, publisher: NodeId, head: Sequence) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.claims.at_start(head) > 0)
    }

    /// Whether `from` has given a batch with no good signature in this round.
    pub fn suspects(&self, publisher: NodeId, from: NodeId) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.ended_keys.suspects.contains(&from))
    }

    /// `from` has given one.
    pub fn handle_unsigned<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        publisher: NodeId,
        from: NodeId,
    ) {
        let Some(want) = self.wants.get_mut(&publisher) else { return };
        want.ended_keys.suspects.push(from);
        // Where a listed key signed the head, one source is likelier to be false than the roster.
        let is_in_use =
            || streams.head_receipt(publisher).is_some_and(|it| it.is_signed::<S>(&context.roster));
        if want.ended_keys.inquiry.is_none()
            && streams.frontier(publisher).is_none()
            && (want.catch_up.is_dry() || !is_in_use())
        {
            let due = want.inquire(now, context, streams, publisher);
            self.wake(due, publisher);
        }
    }

    pub fn handle_closing(&mut self, now: Instant, context: &Context, from: NodeId, closing: Closing) {
        let Some(want) = self.wants.get_mut(&closing.publisher) else { return };
        want.retention.handle_closing(from, closing);
        let inquiry = want.ended_keys.inquiry.as_mut();
        if inquiry.is_some_and(|inquiry| inquiry.handle_closing(context, from, closing)) {
            self.wake(now, closing.publisher);
        }
    }

    pub fn expects(&self, publisher: NodeId, from: NodeId) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.expects(from))
            || self.backfill.expects(publisher, from)
    }

    /// `from` has sent a piece of one of `publisher`'s batches.
    pub fn handle_piece(&mut self, now: Instant, publisher: NodeId, from: NodeId) {
        self.wants.get_mut(&publisher).into_iter().for_each(|want| want.handle_piece(now, from));
    }

    pub fn is_claimed_by(&self, publisher: NodeId, peer: NodeId) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.claims.is_from(peer))
    }

    /// A key of `publisher`'s has come without its body, so this node's neighbours may be withholding.
    pub fn suspect_famine(&mut self, publisher: NodeId) {
        self.wants.get_mut(&publisher).into_iter().for_each(|want| want.famine.suspect());
    }

    /// A batch waits behind a hole that begins at `head`.
    pub fn handle_hole(&mut self, due: Instant, Head { publisher, end }: Head) {
        self.wants.entry(publisher).or_insert_with(|| Want::new(due)).handle_hole(end);
        self.wake_if_idle(due, publisher);
    }

    pub fn claim(&mut self, due: Instant, Head { publisher, end }: Head, peer: NodeId, grounds: Grounds) {
        if grounds != Grounds::Start && !self.trust.believes(due, peer) {
            return;
        }
        let want = self.wants.entry(publisher).or_insert_with(|| Want::new(due));
        want.handle_claim(peer, end, grounds);
        if grounds == Grounds::Start {
            self.holding_up_start += usize::from(!std::mem::replace(&mut want.holds_up_start, true));
        }
        self.wake_if_idle(due, publisher);
    }

    fn wake_if_idle(&mut self, due: Instant, publisher: NodeId) {
        if self.wants.get(&publisher).is_some_and(|want| want.is_idle() && due < want.due) {
            self.wake(due, publisher);
        }
    }

    /// Looks into `publisher`'s chain again at `due`.
    fn wake(&mut self, due: Instant, publisher: NodeId) {
        if let Some(want) = self.wants.get_mut(&publisher) {
            want.due = due;
            self.timers.push(Reverse((due, publisher)));
        }
    }

    pub fn forget(&mut self, publisher: NodeId) {
        if let Some(want) = self.wants.remove(&publisher) {
            self.in_flight_bytes -= want.in_flight_bytes;
            self.holding_up_start -= usize::from(want.holds_up_start);
            self.lag.behind.retain(|&other| other != publisher);
        }
        assert!(!self.wants.is_empty() || (self.in_flight_bytes, self.holding_up_start) == (0, 0));
    }

    pub fn handle_fetched(&mut self, now: Instant, from: NodeId, fetched: Fetched) {
        let publisher = fetched.publisher;
        self.lag.handle_fetched(from, fetched);
        self.backfill.handle_fetched(now, from, fetched);
        if let Some(due) = self.wants.get_mut(&publisher).and_then(|it| it.handle_fetched(now, from, fetched))
        {
            self.wake(due, publisher);
        }
    }

    pub fn handle_jumps(&mut self, from: NodeId, publisher: NodeId, after: Sequence, jumps: Vec<Jump>) {
        if let Some(want) = self.wants.get_mut(&publisher) {
            want.retention.handle_jumps(from, after, jumps);
        }
    }

    fn next_want(&self) -> Instant {
        self.timers.peek().map_or(Instant::NEVER, |Reverse((due, _))| *due)
    }

    pub fn timeout(&self) -> Instant {
        self.next_want().min(self.lag.due).min(self.backfill.timeout())
    }

    pub fn handle_timeout<S: Suite, L: Store>(
        &mut self,
        now: Now,
        context: &mut Context,
        streams: &mut Streams<L>,
        neighbours: &mut Neighbours,
    ) {
        while self.next_want() <= now.mono
            && let Some(Reverse((due, publisher))) = self.timers.pop()
        {
            let Some(want) = self.wants.get_mut(&publisher).filter(|want| want.due == due) else { continue };
            if let Some(later) = want.answer_read_by(context).filter(|&later| later > now.mono) {
                self.wake(later.min(now.mono + QUEUE_RETRY), publisher);
                continue;
            }
            self.in_flight_bytes -= std::mem::take(&mut want.in_flight_bytes);
            let inquiry =
                want.conclude_inquiry::<S, L>(now.mono, context, streams, publisher, &mut self.unknown);
            match inquiry.or_else(|| self.advance::<S, L>(now, context, streams, neighbours, publisher)) {
                Some(due) => self.wake(due, publisher),
                None => {
                    self.forget(publisher);
                    streams.forget_waiting(publisher);
                }
            }
        }
        self.unknown.retain(|&id| !context.is_up(id));
        self.backfill.handle_timeout(now.mono, context, &mut streams.store);
        if self.lag.due <= now.mono {
            let wanted = self.wants.iter().map(|(&publisher, want)| (publisher, want.since));
            self.lag.handle_timeout(now.mono, context, streams, wanted);
        }
    }

    /// Ends a round and begins the next. Returns when that is due, or none if nothing more is wanted.
    fn advance<S: Suite, L: Store>(
        &mut self,
        now: Now,
        context: &mut Context,
        streams: &mut Streams<L>,
        neighbours: &mut Neighbours,
        publisher: NodeId,
    ) -> Option<Instant> {
        let want = self.wants.get_mut(&publisher)?;
        let head = streams.head(publisher).end;
        let waiting_after = streams.first_waiting(publisher).map(|batch| batch.header().previous.end);
        want.retention.is_new |= head == Sequence::ZERO
            || want.claims.at_start(head) > 0 && streams.word(publisher).whole_from > Sequence::ZERO;
        want.retention.was_there = streams.word(publisher).was_there();
        // To a node that is cut off, every holder is silent.
        let present_since = streams.present_since;
        present_since.into_iter().for_each(|since| want.catch_up.forget_stalls_before(since));
        let mut is_gone = |end: Sequence| {
            head < end
                && present_since.is_some_and(|since| {
                    want.retention.is_gone(now.mono, context, publisher, head..end, since)
                })
        };
        if waiting_after.is_some_and(&mut is_gone) {
            streams.skip_hole::<S>(now, context, publisher, want.retention.missed_jumps());
            // Loss leaves many holes, and with a poll for each they would age faster than they are given up.
            for _ in 1..MOST_GAPS_AT_ONCE {
                let head = streams.head(publisher).end;
                let end = streams.first_waiting(publisher).map_or(head, |batch| batch.header().previous.end);
                if end <= head || !want.retention.is_gone_too(end) {
                    break;
                }
                let mut missed = want.retention.missed_jumps();
                missed.retain(|jump| jump.to > head);
                streams.skip_hole::<S>(now, context, publisher, missed);
            }
            want.start_afresh();
        } else {
            while streams.frontier(publisher).is_some_and(&mut is_gone) {
                streams.give_up_frontier(publisher);
            }
        }
        want.walk_from_signed_batch(now.mono, streams, publisher);
        if streams.drain::<S>(now, context, publisher) || streams.walk_on::<S>(now, context, publisher, None)
        {
            return Some(now.mono + DRAIN_EVERY);
        }
        want.review(now.mono, context, streams, publisher, neighbours, &mut self.trust);
        if want.holds_up_start && want.lets_node_start(now.mono, context, streams, publisher) {
            self.holding_up_start -= usize::from(std::mem::take(&mut want.holds_up_start));
        }
        if streams.has_ended(publisher) || (want.claims.is_empty() && !streams.has_waiting(publisher)) {
            return None;
        }
        if streams.frontier(publisher).is_some() && want.doubts_walk(now.mono) {
            return Some(want.inquire(now.mono, context, streams, publisher));
        }

        // Others' claims can fill the room, so a live repair never waits for it.
        let room_bytes = IN_FLIGHT_BYTES * if want.is_live() { 2 } else { 1 };
        let room = if self.in_flight_bytes + want.catch_up.slice_bytes() <= room_bytes {
            Some(Room::Window { others_bytes: self.in_flight_bytes })
        } else {
            want.is_live().then_some(Room::OneBatch)
        };
        let room = room.filter(|_| streams.store.has_room() && streams.is_within_rate(now.mono, publisher));
        if !room.is_some_and(|room| want.ask(now.mono, context, neighbours, streams, publisher, room)) {
            return Some(now.mono + QUEUE_RETRY);
        }
        self.in_flight_bytes += want.in_flight_bytes;
        Some(want.due)
    }
}
