//! Fetches what this node lacks, from whoever is nearest and will give it.
//!
//! Each chain with something missing has a `want`. It is `live` repair while a copy has just been lost, unless its
//! copies are all `withheld`, and `catch_up` when much is missing. That goes forwards by signatures, or back by hashes from a place on the tape where
//! signatures show nothing. A `search` finds who still holds a hole, before it is given up. `backfill` fetches by hash
//! what lies behind a chain's head: damage, and what a subscriber would miss.

pub(crate) mod anti_entropy;
pub(crate) mod neighbours;
pub(crate) mod patience;

mod backfill;
mod busy;
mod catch_up;
mod claims;
mod contact;
mod famine;
mod lag;
mod live;
mod roster_check;
mod search;
mod serve;
mod spacer;
mod spacing;
mod turns;
mod want;
mod withheld;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now};
use rustc_hash::FxHashMap;

use crate::admission::cost;
use crate::admission::pace::Pace;
use crate::context::Context;
use crate::crypto::Suite;
use crate::repair::neighbours::Neighbours;
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::batch::Header;
use crate::wire::{Fetched, Head};

use backfill::Backfill;
use busy::Busy;
pub(crate) use claims::Grounds;
use claims::Trust;
use lag::Lag;
pub(crate) use serve::{ServeOrder, Server};
use want::{Room, Want};
use withheld::Withheld;

/// What all sources together may send at once, and twice that for live repair. It is well under a socket's
/// buffer, so that catching up does not push out timed copies.
const IN_FLIGHT_BYTES: u32 = 1 << 20;
/// Far sources would leave the node idle for most of each round trip. So a node that has time may ask beyond that, at the
/// pace at which it takes answers in. They then come as far apart as they were asked for, but for this much at once.
const PACED_BURST: Duration = Duration::from_millis(20);
/// Near sources are asked faster than that, which must not count against far ones for long.
const MOST_PACED_DEBT: Duration = Duration::from_millis(100);
/// The pace goes by a guess at each hole's size, which may be far too low.
const MOST_PACED_BYTES: u32 = 8 * IN_FLIGHT_BYTES;
const DRAIN_EVERY: Duration = Duration::from_micros(200);
const QUEUE_RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Repair {
    wants: FxHashMap<NodeId, Want>,
    /// May hold times that have since changed.
    timers: BinaryHeap<Reverse<(Instant, NodeId)>>,
    in_flight_bytes: u32,
    asking: Pace,
    holding_up_start: usize,
    trust: Trust,
    busy: Busy,
    lag: Lag,
    withheld: Withheld,
    pub backfill: Backfill,
    /// The chains that lack final batches, and may well get them soon.
    behind_tape: BTreeSet<NodeId>,
    /// Those that still lack some since they had to wait for their publisher. They hold up no start.
    awaiting: BTreeSet<NodeId>,
}

impl Repair {
    pub fn holds_up_start(&self) -> bool {
        self.holding_up_start > 0
    }

    /// Whether most peers have had, for a second or more, batches that this node lacks, or it waits for a publisher.
    pub fn is_lagging(&self) -> bool {
        !self.lag.behind.is_empty() || !self.awaiting.is_empty()
    }

    /// The same for any time in the last few seconds, since only a few chains are asked about at once. A node that has
    /// not been in touch for so long cannot rule it out.
    pub fn may_have_lagged(&self, now: Instant, present_since: Option<Instant>) -> bool {
        now < self.lag.remembered_until || present_since.is_none_or(|since| now < since + lag::REMEMBERED)
    }

    pub fn is_fetching_final(&self) -> bool {
        !self.behind_tape.is_empty()
    }

    /// Whether `from` has given a batch with no good signature in this round.
    pub fn suspects(&self, publisher: NodeId, from: NodeId) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.suspects.contains(&from))
    }

    /// `from` has given one. Either it is false, or the batch's key has ended.
    pub fn handle_unsigned<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
        header: &Header,
        from: NodeId,
    ) {
        let (publisher, roster) = (header.publisher, &context.roster);
        let Some(want) = self.wants.get_mut(&publisher) else { return };
        want.suspects.push(from);
        // A walk takes any signature, so one false source must not be able to start one over batches that have good ones.
        let is_likely = || {
            let has_changed_key = roster.key_spans(publisher).iter().any(|it| it.end.is_some());
            roster.member(publisher).is_none()
                || streams.is_barred(publisher)
                || has_changed_key
                    && !streams.store.last(publisher).is_some_and(|it| it.receipt().is_signed::<S>(roster))
        };
        let anchor = streams.anchor_for(publisher, header.end());
        if streams.frontier(publisher).is_some()
            || !(anchor.is_some() && want.catch_up.is_dry() || is_likely())
        {
            return;
        }
        context.admission.earn(now, context.payer(from), cost::of_bad_signature(false, 0));
        want.awaits_anchor = anchor.is_none().then_some((from, header.end(), now + QUEUE_RETRY));
        if let Some(anchor) = anchor {
            streams.walk_back_from(publisher, anchor);
            want.turn_back(from);
            self.wake(now, publisher);
        }
    }

    /// The tape is past the chain's head. The want then needs no claim to live.
    pub fn handle_final(&mut self, due: Instant, publisher: NodeId) {
        let want = self.wants.entry(publisher).or_insert_with(|| Want::new(due));
        if !std::mem::replace(&mut want.is_behind_tape, true) {
            want.catch_up.resume();
            self.behind_tape.insert(publisher);
        }
        self.wake_if_idle(due, publisher);
    }

    pub fn expects(&self, publisher: NodeId, from: NodeId) -> bool {
        self.wants.get(&publisher).is_some_and(|want| want.expects(from))
            || self.backfill.expects(publisher, from)
    }

    /// `from` has sent a piece of one of `publisher`'s batches.
    pub fn handle_piece(&mut self, now: Instant, publisher: NodeId, from: NodeId) {
        self.wants.get_mut(&publisher).into_iter().for_each(|want| want.handle_piece(now, from));
        self.backfill.handle_piece(now, publisher, from);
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
        let Some(want) = self.wants.get(&publisher).filter(|want| want.is_idle()) else { return };
        let due = want.booked.map_or(due, |at| at.max(due));
        if due < want.due {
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
            self.behind_tape.remove(&publisher);
            self.awaiting.remove(&publisher);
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
            match self.advance::<S, L>(now, context, streams, neighbours, publisher) {
                Some(due) => self.wake(due, publisher),
                None => {
                    self.forget(publisher);
                    streams.forget_waiting(publisher);
                }
            }
        }
        self.backfill.handle_timeout::<S, L>(now.mono, context, streams);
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
        if let Some((from, end, until)) = want.awaits_anchor.take()
            && streams.head(publisher).end < end
            && streams.frontier(publisher).is_none()
        {
            if let Some(anchor) = streams.anchor_for(publisher, end) {
                streams.walk_back_from(publisher, anchor);
                want.turn_back(from);
            } else if now.mono < until {
                want.awaits_anchor = Some((from, end, until));
                return Some(until);
            }
        }
        want.pass_gaps::<S, L>(now, context, streams, publisher);
        if streams.drain::<S>(now, context, publisher) || streams.walk_on::<S>(now, context, publisher, None)
        {
            return Some(now.mono + DRAIN_EVERY);
        }
        if let Some(source) = want.silent_source() {
            self.busy.handle_overdue(now.mono, source);
        }
        if let Some(before) = want.review(now.mono, context, streams, publisher, neighbours, &mut self.trust)
        {
            self.withheld.handle_round(publisher, before, streams.head(publisher).end);
        }
        let (head, is_hopeless) =
            (streams.head(publisher).end, want.is_hopeless(now.mono, context, streams, publisher));
        if is_hopeless || want.claims.at_start(head) == 0 {
            self.holding_up_start -= usize::from(std::mem::take(&mut want.holds_up_start));
        }
        want.is_behind_tape = head < streams.final_head(publisher).end;
        if is_hopeless || !want.is_behind_tape {
            self.behind_tape.remove(&publisher);
        }
        if want.awaits_publisher {
            self.awaiting.insert(publisher);
        } else if !want.is_behind_tape {
            self.awaiting.remove(&publisher);
        }
        let is_met = !want.is_behind_tape && want.claims.is_empty() && !streams.has_waiting(publisher);
        if is_met || streams.has_ended(publisher) {
            return None;
        }

        // The tape can overtake copies that wait their turn. To fetch those would read each twice, and ahead of others'.
        if !streams.has_waiting(publisher) && context.intake.has_batches_in_turn(now.mono, publisher) {
            return Some(now.mono + QUEUE_RETRY);
        }
        // A batch that waits, or a key without its body, is a copy that did come.
        let has_copy = streams.has_waiting(publisher) || want.famine.is_suspected();
        if want.is_live() && !has_copy && self.withheld.has(publisher, head) {
            let at = *want.booked.get_or_insert_with(|| self.withheld.book(now.mono));
            if now.mono < at {
                return Some(at);
            }
        } else {
            want.booked = None;
        }

        // Others' claims can fill the room, so a live repair never waits for it.
        let room_bytes = IN_FLIGHT_BYTES * if want.is_live() { 2 } else { 1 };
        let is_in_pace = context.lag.is_zero()
            && self.in_flight_bytes < MOST_PACED_BYTES
            && self.asking.allows(now.mono, PACED_BURST);
        let room = if is_in_pace || self.in_flight_bytes + want.catch_up.slice_bytes() <= room_bytes {
            // Paced answers do not queue, and holes that colluders keep open must not lengthen this round's patience.
            Some(Room::Window { others_bytes: self.in_flight_bytes.min(room_bytes) })
        } else {
            want.is_live().then_some(Room::OneBatch)
        };
        let room = room.filter(|_| streams.store.has_room() && streams.is_within_rate(now.mono, publisher));
        let Some(work) =
            room.and_then(|it| want.ask(now.mono, context, (neighbours, &self.busy), streams, publisher, it))
        else {
            return Some(now.mono + QUEUE_RETRY);
        };
        self.asking.charge(now.mono, work);
        self.asking.cap(now.mono, MOST_PACED_DEBT);
        self.in_flight_bytes += want.in_flight_bytes;
        Some(want.due)
    }
}
