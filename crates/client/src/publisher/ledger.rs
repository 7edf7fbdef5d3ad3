//! The orders whose outcome is still open, and what each answer means for them. See `journal/terms-of-an-order.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use evencast_types::{Conditions, MAX_ORDER_BYTES, NodeId, OrderId, Refusal, WallTime};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

use super::deadlines::Deadlines;
use super::doubts::{Doubt, Doubts};
use super::ids::tells_its_age;
use super::submission::{Outcome, PublishError, Published, Submission};
use crate::{Event, Message, Request, Terms};

/// A patient publisher has at most so many orders unanswered, since one refusal has it send them all again.
const PATIENT_WINDOW: usize = 1024;
/// A node surely knows an id for this long. An older order is only asked after, and never published.
const SAFE_RETRY_AGE: Duration = Duration::from_secs(150);
/// Timers are coarse, so spaced orders make up so much lost time.
const SPACING_SLACK: Duration = Duration::from_millis(10);
/// The time that a spaced order must have left for its answer. A backlog of them would otherwise all leave at the very
/// end of their timeouts, and end unknown.
const ANSWER_TIME: Duration = Duration::from_secs(1);

pub struct Waiter {
    pub on_accepted: Option<oneshot::Sender<Outcome>>,
    pub on_confirmed: oneshot::Sender<Outcome>,
    pub _room: OwnedSemaphorePermit,
}

pub struct Entry {
    submission: Submission,
    submitted: Instant,
    /// By the wall clock, and read second.
    submitted_at: WallTime,
    /// How long before `submitted` its first attempt was, as far as is known.
    age: Duration,
    /// More than one if the id was submitted again while it was open.
    waiters: Vec<Waiter>,
    state: State,
    /// An attempt other than the one in flight may have published it.
    is_in_doubt: bool,
    last_refusal: Option<Refusal>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    InFlight,
    Accepted(u64),
}

impl Entry {
    pub fn new(
        submission: Submission,
        (submitted, submitted_at): (Instant, WallTime),
        age: Duration,
        waiter: Waiter,
    ) -> Self {
        Self {
            is_in_doubt: submission.is_retry,
            submission,
            submitted,
            submitted_at,
            age,
            waiters: vec![waiter],
            state: State::Waiting,
            last_refusal: None,
        }
    }

    /// The monotonic clock stops while a host is suspended, and the wall clock does not.
    fn count_sleep(&mut self, wall: WallTime, now: Instant) {
        let slept = (wall - self.submitted_at).saturating_sub(now - self.submitted);
        self.submitted -= slept;
    }

    fn deadline(&self) -> Instant {
        self.submitted + self.submission.timeout
    }

    fn send_by(&self) -> Instant {
        if self.is_in_doubt {
            return self.deadline();
        }
        let answer_time = if self.submission.spacing.is_zero() { Duration::ZERO } else { ANSWER_TIME };
        self.before_expiry(self.deadline() - answer_time.min(self.submission.timeout / 4))
    }

    fn expires(&self) -> Option<Instant> {
        self.submission.expiry.map(|expiry| self.submitted + expiry)
    }

    fn before_expiry(&self, moment: Instant) -> Instant {
        self.expires().map_or(moment, |expires| expires.min(moment))
    }

    /// No node has it, and none is about to.
    fn is_unsent(&self) -> bool {
        self.state == State::Waiting && !self.is_in_doubt
    }

    fn give_up_at(&self) -> Instant {
        if self.is_unsent() { self.before_expiry(self.deadline()) } else { self.deadline() }
    }

    /// Until when the node may publish it.
    fn take_by(&self) -> Instant {
        self.before_expiry(
            self.submitted + self.submission.timeout.min(SAFE_RETRY_AGE.saturating_sub(self.age)),
        )
    }

    /// Why it ends, if it is given up now.
    fn error(&self) -> PublishError {
        if self.is_unsent() {
            self.last_refusal.map_or(PublishError::NotSent, PublishError::Refused)
        } else {
            PublishError::Unknown { id: self.submission.id, last_refusal: self.last_refusal }
        }
    }

    fn accept(&mut self, sequence: u64) {
        // From here on, whatever the node has under this id is this order, however old it thinks that is. The node
        // knows that of a library's id, so after a lost disk such an order waits for no search of the log.
        self.submission.is_retry |= !tells_its_age(self.submission.id);
        self.state = State::Accepted(sequence);
        for sender in self.waiters.iter_mut().filter_map(|waiter| waiter.on_accepted.take()) {
            let _ = sender.send(Ok(Published { id: self.submission.id, sequence }));
        }
    }

    fn finish(self, outcome: Outcome) {
        for waiter in self.waiters {
            for sender in waiter.on_accepted.into_iter().chain([waiter.on_confirmed]) {
                let _ = sender.send(outcome);
            }
        }
    }
}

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
    window: VecDeque<u64>,
}

/// Entries are keyed by their turn, so that retries keep the order in which they were submitted.
#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<u64, Entry>,
    turns: FxHashMap<OrderId, u64>,
    waiting: BTreeSet<u64>,
    next_turn: u64,
    is_patient: bool,
    node: Option<NodeId>,
    connection: u64,
    /// `None` until the connection's first heartbeat.
    deadlines: Option<Deadlines>,
    /// How far the venue's clock is ahead of the one that deadlines go by.
    skew_ns: i64,
    run: Run,
    /// How many attempts under each id the connection has yet to accept or refuse. A retry has its first attempt's id.
    unanswered: FxHashMap<OrderId, usize>,
    /// The end of the last order's spacing.
    next_send: Option<Instant>,
    doubts: Doubts,
    /// An answer that the connection still owes would be taken for that of another order.
    pub must_reconnect: bool,
    /// The refusal that is being waited out.
    pub held_by: Option<Refusal>,
}

impl Ledger {
    pub fn new(is_patient: bool) -> Self {
        Self { is_patient, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether orders may go to `node`. Only the node that took an order knows its id, and any other would publish it again.
    pub fn follow(&mut self, node: NodeId) -> bool {
        if self.node.is_none() || self.entries.values().all(|entry| !entry.is_in_doubt) {
            self.node = Some(node);
        }
        self.node == Some(node)
    }

    pub fn add(&mut self, mut entry: Entry) {
        let id = entry.submission.id;
        if entry.submission.bytes.len() > MAX_ORDER_BYTES {
            return entry.finish(Err(PublishError::Refused(Refusal::TooLarge)));
        }
        if let Some(open) = self.entry(id) {
            if open.submission.bytes != entry.submission.bytes {
                return entry.finish(Err(PublishError::Refused(Refusal::IdReused)));
            }
            open.waiters.append(&mut entry.waiters);
            open.is_in_doubt |= entry.is_in_doubt;
            if let State::Accepted(sequence) = open.state {
                open.accept(sequence);
            }
            return;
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
    pub fn send_waiting(
        &mut self,
        wall: WallTime,
        now: Instant,
        mut send: impl FnMut(Request),
    ) -> Option<Instant> {
        let (deadlines, run) = (self.deadlines.as_mut()?, &mut self.run);
        if deadlines.ask(now) {
            send(Request::AskTime { asked: wall });
        }
        if run.ended_by.is_some() {
            if run.last.is_some_and(|last| self.unanswered.contains_key(&last)) || run.is_resting {
                return None;
            }
            *run = Run::default();
        }
        let is_answered =
            |turn: &mut u64| self.entries.get(turn).is_none_or(|it| it.state != State::InFlight);
        while run.window.pop_front_if(is_answered).is_some() {}
        while run.window.len() < PATIENT_WINDOW
            && let Some(&turn) = self.waiting.first()
        {
            if self.next_send.is_some_and(|next| now < next) {
                return self.next_send;
            }
            self.waiting.pop_first();
            let Some(entry) = self.entries.get_mut(&turn) else { continue };
            entry.count_sleep(wall, now);
            if entry.state != State::Waiting || now >= entry.send_by() {
                continue;
            }
            let Submission { id, ref bytes, is_retry, spacing, .. } = entry.submission;
            self.next_send = self.next_send.max(now.checked_sub(SPACING_SLACK)).map(|due| due + spacing);
            let take_by = entry.take_by();
            let deadline = Some(if now < take_by { deadlines.at_node(take_by) } else { WallTime::ZERO });
            let by_venue = |at| deadlines.at_node(at).as_nanos().saturating_add_signed(self.skew_ns);
            let conditions = Conditions { expires: entry.expires().map(by_venue).map(WallTime::from_nanos) };
            send(Request::Terms(Terms { deadline, follows: run.is_begun, is_retry, conditions }));
            send(Request::Publish { id, order: bytes.clone() });
            (entry.state, run.is_begun, run.last) = (State::InFlight, true, Some(id));
            *self.unanswered.entry(id).or_default() += 1;
            run.window.extend(self.is_patient.then_some(turn));
        }
        None
    }

    /// Whether the next order has waited for longer than a coarse timer explains.
    pub fn is_backed_up(&self, now: Instant) -> bool {
        let next = self.waiting.first().and_then(|turn| self.entries.get(turn));
        next.is_some_and(|entry| entry.submitted + 2 * SPACING_SLACK < now)
    }

    pub fn handle_message(&mut self, now: Instant, message: &Message) {
        if let Message::Accepted { id, .. } | Message::Refused { id, .. } = *message
            && let Some(attempts @ 2..) = self.unanswered.remove(&id)
        {
            self.unanswered.insert(id, attempts - 1);
        }
        match *message {
            Message::Event(Event::Heartbeat { time }) => {
                self.deadlines = Some(Deadlines::after_heartbeat(self.deadlines, now, time));
            }
            Message::Time { time, .. } => self.deadlines.iter_mut().for_each(|it| it.handle_time(now, time)),
            Message::Accepted { id, sequence } => {
                self.held_by.take_if(|_| self.run.ended_by.is_none());
                self.entry(id).into_iter().for_each(|entry| entry.accept(sequence));
            }
            Message::Confirmed { id, sequence } => self.finish(id, Ok(Published { id, sequence })),
            Message::Expired { id, sequence } => self.finish(id, Err(PublishError::Expired { sequence })),
            Message::Skew { skew_ns } => self.skew_ns = skew_ns,
            Message::Refused { id, reason } => self.handle_refusal(now, id, reason),
            _ => {}
        }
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
            Expired => entry.take_by() <= now,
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

    /// Accepted orders are sent again too: that is how their confirmation reaches the new connection.
    pub fn handle_disconnect(&mut self) {
        (self.run, self.unanswered, self.deadlines, self.skew_ns, self.must_reconnect) = Default::default();
        self.connection += 1;
        for (&turn, entry) in &mut self.entries {
            entry.is_in_doubt |= std::mem::replace(&mut entry.state, State::Waiting) != State::Waiting;
            self.waiting.insert(turn);
        }
    }

    pub fn sweep(&mut self, now: Instant) {
        self.run.is_resting = false;
        let overdue = self.entries.iter().filter(|(_, entry)| entry.give_up_at() <= now);
        for turn in Vec::from_iter(overdue.map(|(&turn, _)| turn)) {
            self.give_up(now, turn);
        }
    }

    fn give_up(&mut self, now: Instant, turn: u64) {
        let entry = &self.entries[&turn];
        let (id, error) = (entry.submission.id, entry.error());
        if matches!(error, PublishError::Unknown { .. }) {
            let submitted = entry.submitted.checked_sub(entry.age).unwrap_or(entry.submitted);
            let checksum = crc32fast::hash(&entry.submission.bytes);
            self.doubts.insert(
                now,
                id,
                Doubt { node: self.node, connection: self.connection, checksum, submitted },
            );
        }
        self.finish(id, Err(error));
    }

    fn entry(&mut self, id: OrderId) -> Option<&mut Entry> {
        self.entries.get_mut(self.turns.get(&id)?)
    }

    fn finish(&mut self, id: OrderId, outcome: Outcome) {
        if let Some(turn) = self.turns.remove(&id) {
            self.waiting.remove(&turn);
            self.entries.remove(&turn).expect("a turn has its entry").finish(outcome);
        }
    }
}
