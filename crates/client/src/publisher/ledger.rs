//! The orders whose outcome is still open, and what each answer means for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use evencast_types::{MAX_ORDER_BYTES, OrderId, Refusal};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

use super::submission::{Outcome, PublishError, Published, Submission};
use crate::{Message, Request};

/// A patient publisher sends at most so many orders before it has their answers.
const MAX_ROUND: usize = 1024;

pub struct Waiter {
    pub on_accepted: Option<oneshot::Sender<Outcome>>,
    pub on_confirmed: oneshot::Sender<Outcome>,
    pub _room: OwnedSemaphorePermit,
}

pub struct Entry {
    /// `is_retry` is set once any attempt but the one in flight may have published the order.
    submission: Submission,
    deadline: Instant,
    /// More than one if the id was submitted again while it was open.
    waiters: Vec<Waiter>,
    state: State,
    last_refusal: Option<Refusal>,
    /// It has been accepted, so sending it again only asks for its confirmation.
    has_place: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    InFlight,
    Accepted(u64),
    /// It was refused, and not for good. It is tried again at the next sweep.
    Resting,
}

impl Entry {
    pub fn new(submission: Submission, deadline: Instant, waiter: Waiter) -> Self {
        Self {
            submission,
            deadline,
            waiters: vec![waiter],
            state: State::Waiting,
            last_refusal: None,
            has_place: false,
        }
    }

    /// Why it ends, if it is given up now.
    fn error(&self) -> PublishError {
        match (self.state, self.submission.is_retry) {
            (State::Waiting | State::Resting, false) => {
                self.last_refusal.map_or(PublishError::NotSent, PublishError::Refused)
            }
            _ => PublishError::Unknown { id: self.submission.id, last_refusal: self.last_refusal },
        }
    }

    fn accept(&mut self, sequence: u64) {
        (self.state, self.has_place) = (State::Accepted(sequence), true);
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

/// Entries are keyed by their turn, so that retries keep the order in which they were submitted.
#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<u64, Entry>,
    turns: FxHashMap<OrderId, u64>,
    waiting: BTreeSet<u64>,
    next_turn: u64,
    is_patient: bool,
    /// The turns that a patient publisher sent last. It sends no more while one of them is unanswered or resting,
    /// since a later order could be taken ahead of one that is refused.
    round: VecDeque<u64>,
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

    pub fn add(&mut self, mut entry: Entry) {
        let id = entry.submission.id;
        if entry.submission.bytes.len() > MAX_ORDER_BYTES {
            return entry.finish(Err(PublishError::Refused(Refusal::TooLarge)));
        }
        let Some(open) = self.turns.get(&id).and_then(|turn| self.entries.get_mut(turn)) else {
            self.turns.insert(id, self.next_turn);
            self.waiting.insert(self.next_turn);
            self.entries.insert(self.next_turn, entry);
            self.next_turn += 1;
            return;
        };
        if open.submission.bytes != entry.submission.bytes {
            return entry.finish(Err(PublishError::Refused(Refusal::IdReused)));
        }
        open.waiters.append(&mut entry.waiters);
        open.submission.is_retry |= entry.submission.is_retry;
        if let State::Accepted(sequence) = open.state {
            open.accept(sequence);
        }
    }

    /// An order past its deadline is stale, and is not sent.
    pub fn send_waiting(&mut self, now: Instant, mut send: impl FnMut(Request)) {
        let is_open = |entry: &Entry| matches!(entry.state, State::InFlight | State::Resting);
        if self.round.iter().rev().any(|turn| self.entries.get(turn).is_some_and(is_open)) {
            return;
        }
        self.round.clear();
        while self.round.len() < MAX_ROUND
            && let Some(turn) = self.waiting.pop_first()
        {
            if let Some(entry) = self.entries.get_mut(&turn).filter(|entry| now < entry.deadline) {
                entry.state = State::InFlight;
                self.round.extend(self.is_patient.then_some(turn));
                send(Request::Publish { id: entry.submission.id, order: entry.submission.bytes.clone() });
            }
        }
    }

    pub fn handle_message(&mut self, message: &Message) {
        match *message {
            Message::Accepted { id, sequence } => {
                if let Some(entry) = self.entry(id) {
                    entry.accept(sequence);
                    self.handle_taken(id);
                }
            }
            Message::Confirmed { id, sequence } => {
                self.handle_taken(id);
                self.finish(id, Ok(Published { id, sequence }));
            }
            Message::Refused { id, reason } => self.handle_refusal(id, reason),
            _ => {}
        }
    }

    fn handle_taken(&mut self, id: OrderId) {
        if let Some(&turn) = self.turns.get(&id).filter(|turn| self.round.binary_search(turn).is_ok()) {
            self.held_by = None;
            self.give_up_before(turn);
        }
    }

    /// The order of this turn may have been published, so a refused one of its round can no longer keep its place.
    fn give_up_before(&mut self, turn: u64) {
        while let Some(earlier) = self.round.pop_front_if(|earlier| *earlier < turn) {
            let Some(entry) = self.entries.get(&earlier).filter(|it| !it.has_place) else { continue };
            if matches!(entry.state, State::Waiting | State::Resting) && entry.last_refusal.is_some() {
                self.finish(entry.submission.id, Err(entry.error()));
            }
        }
    }

    fn handle_refusal(&mut self, id: OrderId, reason: Refusal) {
        use Refusal::{CatchingUp, CutOff, Overloaded, Surveying};
        let is_waited_out = self.is_patient && matches!(reason, CatchingUp | Surveying | CutOff | Overloaded);
        let Some(entry) = self.entry(id) else { return };
        // These two speak of the order itself, so no attempt can have published it. Any other speaks
        // of the node just now, which may not even remember the earlier attempt yet.
        if !(entry.submission.is_retry || is_waited_out)
            || matches!(reason, Refusal::TooLarge | Refusal::IdReused)
        {
            return self.finish(id, Err(PublishError::Refused(reason)));
        }
        entry.state = State::Resting;
        entry.last_refusal = Some(reason);
        self.held_by = self.is_patient.then_some(reason);
    }

    /// Accepted orders are sent again too: that is how their confirmation reaches the new connection.
    pub fn handle_disconnect(&mut self) {
        let is_in_flight = |turn: &u64| self.entries.get(turn).is_some_and(|it| it.state == State::InFlight);
        if let Some(last) = self.round.iter().copied().rfind(is_in_flight) {
            self.give_up_before(last);
        }
        for (&turn, entry) in &mut self.entries {
            entry.submission.is_retry |= matches!(entry.state, State::InFlight | State::Accepted(_));
            entry.state = State::Waiting;
            self.waiting.insert(turn);
        }
    }

    pub fn sweep(&mut self, now: Instant) {
        for (turn, entry) in self.entries.extract_if(.., |_, entry| entry.deadline <= now) {
            let id = entry.submission.id;
            self.turns.remove(&id);
            self.waiting.remove(&turn);
            let error = entry.error();
            entry.finish(Err(error));
        }
        for (&turn, entry) in self.entries.iter_mut().filter(|(_, entry)| entry.state == State::Resting) {
            entry.state = State::Waiting;
            self.waiting.insert(turn);
        }
    }

    fn entry(&mut self, id: OrderId) -> Option<&mut Entry> {
        self.entries.get_mut(self.turns.get(&id)?)
    }

    fn finish(&mut self, id: OrderId, outcome: Outcome) {
        if let Some(entry) = self.turns.remove(&id).and_then(|turn| self.entries.remove(&turn)) {
            entry.finish(outcome);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use tokio::sync::Semaphore;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const REFUSED: Outcome = Err(PublishError::Refused(Refusal::CutOff));

    /// A patient ledger that has sent orders 0 and 1, of which the first was refused. Each has a second to live.
    fn with_a_refusal(now: Instant) -> (Ledger, [oneshot::Receiver<Outcome>; 2]) {
        let mut ledger = Ledger::new(true);
        let outcomes = [0, 1].map(|id| {
            let (on_confirmed, outcome) = oneshot::channel();
            let _room = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
            let waiter = Waiter { on_accepted: None, on_confirmed, _room };
            ledger.add(Entry::new(Submission::new("buy").with_id(OrderId(id)), now + SECOND, waiter));
            outcome
        });
        assert_eq!(sent(&mut ledger, now), 2);
        ledger.handle_refusal(OrderId(0), Refusal::CutOff);
        (ledger, outcomes)
    }

    fn sent(ledger: &mut Ledger, now: Instant) -> usize {
        let mut count = 0;
        ledger.send_waiting(now, |_| count += 1);
        count
    }

    #[test]
    fn an_order_is_refused_at_its_timeout_only_if_every_attempt_was() {
        let now = Instant::now();
        let (mut ledger, [mut first, mut second]) = with_a_refusal(now);
        ledger.sweep(now);
        assert_eq!(sent(&mut ledger, now), 0, "the second may yet be taken");
        ledger.sweep(now + SECOND);
        assert_eq!(first.try_recv(), Ok(REFUSED));
        assert_eq!(second.try_recv(), Ok(Err(PublishError::Unknown { id: OrderId(1), last_refusal: None })));
    }

    #[test]
    fn a_retry_that_is_refused_is_not_sent_after_a_later_order_that_was_taken() {
        let now = Instant::now();
        let (mut ledger, [mut first, _]) = with_a_refusal(now);
        ledger.entry(OrderId(0)).unwrap().submission.is_retry = true;
        ledger.handle_message(&Message::Accepted { id: OrderId(1), sequence: 0 });
        ledger.sweep(now);
        let unknown = PublishError::Unknown { id: OrderId(0), last_refusal: Some(Refusal::CutOff) };
        assert_eq!((first.try_recv(), sent(&mut ledger, now)), (Ok(Err(unknown)), 0));
    }

    #[test]
    fn a_refused_order_is_not_sent_after_a_later_one_that_a_lost_connection_may_have_published() {
        let now = Instant::now();
        let (mut ledger, [mut first, _]) = with_a_refusal(now);
        ledger.handle_disconnect();
        assert_eq!((first.try_recv(), sent(&mut ledger, now)), (Ok(REFUSED), 1));

        let (mut ledger, _) = with_a_refusal(now);
        ledger.handle_refusal(OrderId(1), Refusal::CutOff);
        ledger.handle_disconnect();
        assert_eq!(sent(&mut ledger, now), 2);
    }
}
