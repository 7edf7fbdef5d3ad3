//! The orders whose outcome is still open, and what each answer means for them.

use std::collections::{BTreeMap, BTreeSet};

use evencast_types::{MAX_ORDER_BYTES, OrderId, Refusal};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

use super::submission::{Outcome, PublishError, Published, Submission};
use crate::{Message, Request};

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
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    InFlight,
    Accepted(u64),
    /// A retry was refused. It is tried again at the next sweep.
    Resting,
}

impl Entry {
    pub fn new(submission: Submission, deadline: Instant, waiter: Waiter) -> Self {
        Self { submission, deadline, waiters: vec![waiter], state: State::Waiting, last_refusal: None }
    }

    fn accept(&mut self, sequence: u64) {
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

/// Entries are keyed by their turn, so that retries keep the order in which they were submitted.
#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<u64, Entry>,
    turns: FxHashMap<OrderId, u64>,
    waiting: BTreeSet<u64>,
    next_turn: u64,
}

impl Ledger {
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
        while let Some(turn) = self.waiting.pop_first() {
            if let Some(entry) = self.entries.get_mut(&turn).filter(|entry| now < entry.deadline) {
                entry.state = State::InFlight;
                send(Request::Publish { id: entry.submission.id, order: entry.submission.bytes.clone() });
            }
        }
    }

    pub fn handle_message(&mut self, message: &Message) {
        match *message {
            Message::Accepted { id, sequence } => {
                if let Some(entry) = self.entry(id) {
                    entry.accept(sequence);
                }
            }
            Message::Confirmed { id, sequence } => self.finish(id, Ok(Published { id, sequence })),
            Message::Refused { id, reason } => self.handle_refusal(id, reason),
            _ => {}
        }
    }

    fn handle_refusal(&mut self, id: OrderId, reason: Refusal) {
        let Some(entry) = self.entry(id) else { return };
        // These two speak of the order itself, so no attempt can have published it. Any other speaks
        // of the node just now, which may not even remember the earlier attempt yet.
        if !entry.submission.is_retry || matches!(reason, Refusal::TooLarge | Refusal::IdReused) {
            return self.finish(id, Err(PublishError::Refused(reason)));
        }
        entry.state = State::Resting;
        entry.last_refusal = Some(reason);
    }

    /// Accepted orders are sent again too: that is how their confirmation reaches the new connection.
    pub fn handle_disconnect(&mut self) {
        for (&turn, entry) in &mut self.entries {
            entry.submission.is_retry |= entry.state != State::Waiting;
            entry.state = State::Waiting;
            self.waiting.insert(turn);
        }
    }

    pub fn sweep(&mut self, now: Instant) {
        for (turn, entry) in self.entries.extract_if(.., |_, entry| entry.deadline <= now) {
            let id = entry.submission.id;
            self.turns.remove(&id);
            self.waiting.remove(&turn);
            let error = match (entry.state, entry.submission.is_retry) {
                (State::Waiting, false) => PublishError::NotSent,
                _ => PublishError::Unknown { id, last_refusal: entry.last_refusal },
            };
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
