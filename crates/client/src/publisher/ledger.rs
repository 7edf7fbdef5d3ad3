//! The orders whose outcome is still open, and what each answer means for them. See `journal/terms-of-an-order.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use evencast_types::{Conditions, MAX_ORDER_BYTES, NodeId, OrderId, Refusal, WallTime};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Account;
use super::deadlines::NodeTime;
use super::doubts::{Doubt, Doubts};
use super::entry::{PendingOrder, SAFE_RETRY_AGE, State};
use super::first_uses::FirstUses;
use super::ids::{first_node, tells_its_age};
use super::margin::Margin;
use super::spacing::{Spacing, is_held_up};
use super::submission::{Outcome, PublishError, Published, Submission};
use super::window::Window;
use crate::{Message, Request, Terms};

/// A node allows for so much in the time that an id tells.
const CLOCK_LEAD: Duration = Duration::from_secs(1);

/// The orders that have been sent on one connection, each on the terms that the one before it is taken.
#[derive(Default)]
struct Run {
    is_begun: bool,
    last: Option<OrderId>,
    /// The refusal that ended the run. The node refuses the rest of it as out of turn.
    ended_by: Option<Refusal>,
    /// That refusal says nothing of the later orders.
    is_cause_in_one_order: bool,
    /// A refused order is to be tried again, after the next sweep.
    is_resting: bool,
    /// A patient publisher's turns, from the oldest that has no answer.
    in_flight: VecDeque<u64>,
    window: Window,
}

/// The orders that have ended as unknown, and may yet get a place on the tape.
#[derive(Clone, Copy)]
struct Strays {
    last_turn: u64,
    /// None if one has no expiry.
    expire: Option<Instant>,
}

/// Entries are keyed by their turn, so that retries keep the order in which they were submitted.
#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<u64, PendingOrder>,
    turns: FxHashMap<OrderId, u64>,
    waiting: BTreeSet<u64>,
    next_turn: u64,
    is_patient: bool,
    /// Each order then expires with its timeout at the latest. So none that is left at one node can count after a later
    /// one that goes to the next.
    has_other_nodes: bool,
    inquiries: Vec<PendingOrder>,
    swept_at: Option<Instant>,
    node: Option<NodeId>,
    connection: u64,
    time: NodeTime,
    /// This host's clock is ahead of the venue's.
    is_ahead: bool,
    run: Run,
    /// How many attempts under each id the connection has yet to accept or refuse. A retry has its first attempt's id.
    unanswered: FxHashMap<OrderId, usize>,
    spacing: Spacing,
    doubts: Doubts,
    first_uses: FirstUses,
    strays: Option<Strays>,
    margin: Margin,
    /// An answer that the connection still owes would be taken for that of another order.
    pub must_reconnect: bool,
    /// The refusal that is being waited out.
    pub held_by: Option<Refusal>,
}

impl Ledger {
    pub fn new(is_patient: bool, has_other_nodes: bool) -> Self {
        Self { is_patient, has_other_nodes, ..Self::default() }
    }

    fn handle_refusal(&mut self, now: Instant, id: OrderId, told: Refusal) {
        use Refusal::{
            CatchingUp, CutOff, Expired, IdReused, OldId, OutOfTurn, OverRate, Overloaded, Surveying,
            TooLarge,
        };
        if self.run.ended_by.is_none() {
            // A healthy node refuses a retry as `catching_up` while it searches its log.
            let is_sought = told == CatchingUp && self.entry(id).is_some_and(|it| it.submission.is_retry);
            self.run.is_cause_in_one_order =
                is_sought || matches!(told, TooLarge | IdReused | OldId | Expired);
        }
        let cause = *self.run.ended_by.get_or_insert(told);
        let Some(&turn) = self.turns.get(&id) else { return };
        let entry = self.entries.get_mut(&turn).expect("a turn has its entry");
        // What kept the node from taking an earlier order of the run goes for this one too, unless it lay in that order.
        let reason = if told == OutOfTurn && !self.run.is_cause_in_one_order { cause } else { told };
        entry.state = State::Waiting;
        self.waiting.insert(turn);
        let is_final = match reason {
            OutOfTurn => return,
            // No attempt can have published it.
            TooLarge | IdReused => return self.finish(id, Err(PublishError::Refused(reason))),
            OldId => true,
            Expired => entry.take_by(self.is_ahead) <= now,
            CatchingUp | Surveying | CutOff | Overloaded if self.is_patient => false,
            // Spaced orders bunch in the socket while the node or the link stalls.
            OverRate if self.is_patient && !entry.submission.spacing.is_zero() => false,
            // These speak of the node just now, which may not even remember an earlier attempt yet.
            _ => !entry.is_in_doubt,
        };
        entry.last_refusal = Some(reason);
        if is_final {
            self.give_up(now, turn);
        } else {
            self.run.is_resting = true;
            self.held_by = (self.is_patient && reason != Expired).then_some(reason);
        }
    }

    fn give_up_the_oldest(&mut self, now: Instant) {
        let too_late = now + self.margin.widen();
        while let Some(&turn) = self.waiting.first()
            && self.entries[&turn].is_unsent()
            && self.entries[&turn].send_by() < too_late
        {
            self.give_up(now, turn);
        }
    }

    fn give_up(&mut self, now: Instant, turn: u64) {
        let entry = self.take_unsettled(now, turn);
        if !entry.is_unsent() && entry.age < SAFE_RETRY_AGE {
            let strays = self.strays.get_or_insert(Strays { last_turn: turn, expire: entry.expires() });
            strays.last_turn = strays.last_turn.max(turn);
            strays.expire = strays.expire.zip(entry.expires()).map(|(theirs, own)| theirs.max(own));
        }
        entry.fail();
    }

    fn take_unsettled(&mut self, now: Instant, turn: u64) -> PendingOrder {
        let id = self.entries[&turn].submission.id;
        let entry = self.take(id).expect("an entry has its turn");
        if !entry.is_unsent() {
            let submitted = entry.submitted.checked_sub(entry.age).unwrap_or(entry.submitted);
            let checksum = crc32fast::hash(&entry.submission.bytes);
            self.doubts.insert(
                now,
                id,
                Doubt {
                    node: self.node,
                    first_node: entry.submission.node,
                    connection: self.connection,
                    checksum,
                    submitted,
                },
            );
        }
        entry
    }

    fn entry(&mut self, id: OrderId) -> Option<&mut PendingOrder> {
        self.entries.get_mut(self.turns.get(&id)?)
    }

    fn finish(&mut self, id: OrderId, outcome: Outcome) {
        self.take(id).into_iter().for_each(|entry| entry.finish(outcome));
    }

    fn take(&mut self, id: OrderId) -> Option<PendingOrder> {
        let turn = self.turns.remove(&id)?;
        self.waiting.remove(&turn);
        self.entries.remove(&turn).inspect(|it| self.first_uses.note(it))
    }
}

impl Account for Ledger {
    fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.inquiries.is_empty()
    }

    fn take_inquiry(&mut self) -> Option<PendingOrder> {
        self.inquiries.pop()
    }

    /// Only the node that took an order knows its id and its turn. Any other would publish it again, or publish later
    /// orders before it.
    fn bound_to(&self) -> Option<NodeId> {
        let has_expired = |at: Option<Instant>| at.is_some() && at <= self.swept_at;
        let is_harmless =
            |it: &PendingOrder| it.is_unsent() || self.has_other_nodes && has_expired(it.expires());
        let may_leave =
            self.strays.is_none_or(|it| has_expired(it.expire)) && self.entries.values().all(is_harmless);
        self.node.filter(|_| !may_leave)
    }

    fn follow(&mut self, node: NodeId) {
        if self.node != Some(node) {
            let left = self.entries.iter().filter(|(_, entry)| entry.is_in_doubt);
            for (turn, now) in Vec::from_iter(left.filter_map(|(&turn, _)| Some((turn, self.swept_at?)))) {
                let entry = self.take_unsettled(now, turn);
                self.inquiries.push(entry);
            }
            self.node = Some(node);
            let misled = self.entries.values().filter(|it| it.is_drawn_for_another_than(node));
            for id in Vec::from_iter(misled.map(|it| it.submission.id)) {
                self.finish(id, Err(PublishError::NotSent));
            }
        }
    }

    fn add(&mut self, mut entry: PendingOrder) {
        let (id, publisher) = (entry.submission.id, self.node.unwrap_or_default());
        if entry.submission.bytes.len() > MAX_ORDER_BYTES {
            return entry.finish(Err(PublishError::Refused(Refusal::TooLarge)));
        }
        if entry.is_drawn_for_another_than(publisher) {
            return entry.fail();
        }
        if let Some(open) = self.entry(id) {
            if open.submission.bytes != entry.submission.bytes {
                return entry.finish(Err(PublishError::Refused(Refusal::IdReused)));
            }
            open.waiters.append(&mut entry.waiters);
            open.is_in_doubt |= entry.is_in_doubt;
            if let State::Accepted(sequence) = open.state {
                open.accept(publisher, sequence);
            }
            return;
        }
        if self.has_other_nodes {
            if entry.submission.is_retry {
                return self.inquiries.push(entry);
            }
            entry.submission.expiry = Some(entry.before_expiry(entry.deadline()) - entry.submitted);
        }
        if let Some((age, node)) = self.first_uses.of(&entry) {
            entry.submission.node = entry.submission.node.or(node);
            (entry.age, entry.knows_age) = (entry.age.max(age), true);
        }
        if let Some(doubt) = self.doubts.get(id) {
            let is_same = doubt.checksum == crc32fast::hash(&entry.submission.bytes);
            if doubt.node != self.node {
                let unknown = PublishError::Unknown { id, last_refusal: None };
                return entry.finish(Err(if is_same {
                    unknown
                } else {
                    PublishError::Refused(Refusal::IdReused)
                }));
            }
            entry.is_in_doubt |= is_same;
            entry.submission.node = entry.submission.node.or(doubt.first_node.filter(|_| is_same));
            entry.submission.is_retry |= is_same && tells_its_age(id);
            entry.age = entry.age.max(entry.submitted - doubt.submitted);
            self.must_reconnect |= !is_same && doubt.connection == self.connection;
        }
        self.turns.insert(id, self.next_turn);
        self.waiting.insert(self.next_turn);
        self.entries.insert(self.next_turn, entry);
        self.next_turn += 1;
    }

    /// An order past its deadline is stale, and is not sent. Returns when to call again, if only spacing holds one back.
    /// `wall` must be read before `now`.
    fn send_waiting(
        &mut self,
        wall: WallTime,
        now: Instant,
        mut send: impl FnMut(Request),
    ) -> Option<Instant> {
        let (clock, run) = (self.time.read(wall, now, &mut send)?, &self.run);
        self.is_ahead = wall > clock.at_venue(now) + CLOCK_LEAD;
        if run.ended_by.is_some() {
            if run.last.is_some_and(|last| self.unanswered.contains_key(&last)) || run.is_resting {
                return None;
            }
            if run.ended_by == Some(Refusal::Expired) {
                self.give_up_the_oldest(now);
            }
            self.run = Run { window: Window::NARROW, ..Run::default() };
        }
        let run = &mut self.run;
        let is_answered =
            |turn: &mut u64| self.entries.get(turn).is_none_or(|it| it.state != State::InFlight);
        while run.in_flight.pop_front_if(is_answered).is_some() {}
        while run.window.has_room(run.in_flight.len())
            && let Some(&turn) = self.waiting.first()
        {
            if let Some(due) = self.spacing.holds_until(now) {
                return Some(due);
            }
            self.waiting.pop_first();
            let Some(entry) = self.entries.get_mut(&turn) else { continue };
            entry.count_sleep(wall, now);
            if entry.state != State::Waiting || now >= entry.send_by() {
                continue;
            }
            // Past its expiry, only an order that says that it is a retry is looked up.
            entry.submission.is_retry |= entry.is_in_doubt && entry.expires().is_some();
            let Submission { id, ref bytes, is_retry, .. } = entry.submission;
            self.spacing.handle_sent(now, entry);
            let take_by = entry.take_by(self.is_ahead);
            let deadline = Some(if now < take_by { clock.at_node(take_by) } else { WallTime::ZERO });
            let conditions =
                Conditions { expires: entry.expires().map(|at| clock.at_venue(at)), writer: None };
            if is_retry {
                let states_age = entry.knows_age && !tells_its_age(id);
                let first_sent = states_age.then(|| clock.at_node(entry.submitted) - entry.age);
                let node = entry.submission.node.filter(|&it| Some(it) != first_node(id));
                if first_sent.is_some() || node.is_some() {
                    send(Request::Retry { first_sent, node });
                }
            } else {
                entry.submission.node = self.node;
            }
            send(Request::Terms(Terms { deadline, follows: run.is_begun, is_retry, conditions }));
            send(Request::Publish { id, order: bytes.clone() });
            (entry.state, run.is_begun, run.last) = (State::InFlight, true, Some(id));
            *self.unanswered.entry(id).or_default() += 1;
            run.in_flight.extend(self.is_patient.then_some(turn));
        }
        None
    }

    fn is_backed_up(&self, now: Instant) -> bool {
        let next = self.waiting.first().and_then(|turn| self.entries.get(turn));
        next.is_some_and(|entry| is_held_up(entry, now))
    }

    fn handle_message(&mut self, now: Instant, message: &Message) {
        if let Message::Accepted { id, .. } | Message::Refused { id, .. } | Message::RetryRefused { id, .. } =
            *message
            && let Some(attempts @ 2..) = self.unanswered.remove(&id)
        {
            self.unanswered.insert(id, attempts - 1);
        }
        // A node's orders come onto the tape in turn, so no earlier one can come after this.
        if let Some(Strays { last_turn, .. }) = self.strays
            && let Message::Confirmed { id, .. } | Message::Expired { id, .. } = message
            && self.turns.get(id).is_some_and(|turn| *turn > last_turn && !self.entries[turn].is_in_doubt)
        {
            self.strays = None;
        }
        self.time.handle_message(now, message);
        let publisher = self.node.unwrap_or_default();
        match *message {
            Message::Accepted { id, sequence } => {
                self.run.window.widen();
                self.margin = Margin::default();
                self.held_by.take_if(|_| self.run.ended_by.is_none());
                self.entry(id).into_iter().for_each(|entry| entry.accept(publisher, sequence));
            }
            Message::Confirmed { id, sequence } => self.finish(id, Ok(Published { id, publisher, sequence })),
            Message::Expired { id, sequence } => self.finish(id, Err(PublishError::Expired { sequence })),
            Message::Unknown { id, .. } => {
                // Said of an attempt that was not accepted, it comes before a refusal, which settles a new order.
                if let Some(&turn) = self.turns.get(&id)
                    && matches!(self.entries[&turn].state, State::Accepted(_))
                {
                    self.give_up(now, turn);
                }
            }
            Message::Refused { id, reason } | Message::RetryRefused { id, reason } => {
                self.handle_refusal(now, id, reason)
            }
            _ => {}
        }
    }

    /// Accepted orders are sent again too: that is how their confirmation reaches the new connection.
    fn handle_disconnect(&mut self) {
        (self.run, self.unanswered, self.time, self.must_reconnect) = Default::default();
        self.connection += 1;
        for (&turn, entry) in &mut self.entries {
            entry.handle_disconnect();
            self.waiting.insert(turn);
        }
    }

    fn sweep(&mut self, now: Instant) {
        (self.run.is_resting, self.swept_at) = (false, Some(now));
        let overdue = self.entries.iter().filter(|(_, entry)| entry.give_up_at() <= now);
        for turn in Vec::from_iter(overdue.map(|(&turn, _)| turn)) {
            self.give_up(now, turn);
        }
    }

    fn held_by(&self) -> Option<Refusal> {
        self.held_by
    }

    fn must_reconnect(&self) -> bool {
        self.must_reconnect
    }
}
