//! One submitted order, and those who wait for its outcome.

use std::time::Duration;

use evencast_types::{NodeId, Refusal, WallTime};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

use super::ids::{first_node, tells_its_age};
use super::submission::{Outcome, PublishError, Published, Submission};

/// A running node knows an id for this long. An older order is only asked after, and never published.
pub const SAFE_RETRY_AGE: Duration = Duration::from_secs(150);
/// One that has just started may know an id for only this long. It tells that by the time in the id.
const LEAST_ID_MEMORY: Duration = Duration::from_secs(90);
/// The time that a spaced order must have left for its answer. A backlog of them would otherwise all leave at the very
/// end of their timeouts, and end unknown.
const ANSWER_TIME: Duration = Duration::from_secs(1);

pub struct Waiter {
    pub on_accepted: Option<oneshot::Sender<Outcome>>,
    pub on_confirmed: oneshot::Sender<Outcome>,
    pub _room: OwnedSemaphorePermit,
}

pub struct PendingOrder {
    pub submission: Submission,
    pub submitted: Instant,
    /// By the wall clock, and read second.
    pub submitted_at: WallTime,
    /// How long before `submitted` its first attempt was, as far as is known.
    pub age: Duration,
    /// The first attempt is known to be no older than that.
    pub knows_age: bool,
    /// More than one if the id was submitted again while it was open.
    pub waiters: Vec<Waiter>,
    pub state: State,
    /// An attempt other than the one in flight may have published it.
    pub is_in_doubt: bool,
    pub last_refusal: Option<Refusal>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Waiting,
    InFlight,
    Accepted(u64),
}

impl PendingOrder {
    pub fn new(
        submission: Submission,
        (submitted, submitted_at): (Instant, WallTime),
        age: Duration,
        waiter: Waiter,
    ) -> Self {
        let stated = submission.age;
        Self {
            knows_age: !submission.is_retry || stated.is_some(),
            is_in_doubt: submission.is_retry,
            submission,
            submitted,
            submitted_at,
            age: age.max(stated.unwrap_or_default()),
            waiters: vec![waiter],
            state: State::Waiting,
            last_refusal: None,
        }
    }

    /// The monotonic clock stops while a host is suspended, and the wall clock does not.
    pub fn count_sleep(&mut self, wall: WallTime, now: Instant) {
        let slept = (wall - self.submitted_at).saturating_sub(now - self.submitted);
        self.submitted -= slept;
    }

    pub fn deadline(&self) -> Instant {
        self.submitted + self.submission.timeout
    }

    pub fn send_by(&self) -> Instant {
        if self.is_in_doubt {
            return self.deadline();
        }
        let answer_time = if self.submission.spacing.is_zero() { Duration::ZERO } else { ANSWER_TIME };
        self.before_expiry(self.deadline() - answer_time.min(self.submission.timeout / 4))
    }

    pub fn expires(&self) -> Option<Instant> {
        self.submission.expiry.map(|expiry| self.submitted + expiry)
    }

    pub fn before_expiry(&self, moment: Instant) -> Instant {
        self.expires().map_or(moment, |expires| expires.min(moment))
    }

    /// No node has it, and none is about to.
    pub fn is_unsent(&self) -> bool {
        self.state == State::Waiting && !self.is_in_doubt
    }

    /// It must not be sent to `node`, since the node that its id names would publish a retry of it.
    pub fn is_drawn_for_another_than(&self, node: NodeId) -> bool {
        let Submission { id, node: drawn_for, .. } = self.submission;
        self.is_unsent() && drawn_for.is_some_and(|it| it != node && Some(it) == first_node(id))
    }

    pub fn give_up_at(&self) -> Instant {
        if self.is_unsent() { self.before_expiry(self.deadline()) } else { self.deadline() }
    }

    /// Until when the node may publish it. If this host's clock `is_ahead`, the node takes the id for younger than it is.
    pub fn take_by(&self, is_ahead: bool) -> Instant {
        let safe_age = if is_ahead { LEAST_ID_MEMORY } else { SAFE_RETRY_AGE };
        self.before_expiry(self.submitted + self.submission.timeout.min(safe_age.saturating_sub(self.age)))
    }

    /// Why it ends, if it is given up now.
    pub fn error(&self) -> PublishError {
        if self.is_unsent() {
            self.last_refusal.map_or(PublishError::NotSent, PublishError::Refused)
        } else {
            PublishError::Unknown { id: self.submission.id, last_refusal: self.last_refusal }
        }
    }

    /// Its connection is lost, so it is sent again.
    pub fn handle_disconnect(&mut self) {
        if std::mem::replace(&mut self.state, State::Waiting) != State::Waiting {
            self.is_in_doubt = true;
            // The node takes whatever it has under a library's id for this order, without being told.
            self.submission.is_retry |= !tells_its_age(self.submission.id);
        }
    }

    pub fn accept(&mut self, publisher: NodeId, sequence: u64) {
        self.state = State::Accepted(sequence);
        for sender in self.waiters.iter_mut().filter_map(|waiter| waiter.on_accepted.take()) {
            let _ = sender.send(Ok(Published { id: self.submission.id, publisher, sequence }));
        }
    }

    pub fn fail(self) {
        let error = self.error();
        self.finish(Err(error));
    }

    pub fn finish(self, outcome: Outcome) {
        for waiter in self.waiters {
            for sender in waiter.on_accepted.into_iter().chain([waiter.on_confirmed]) {
                let _ = sender.send(outcome);
            }
        }
    }
}
