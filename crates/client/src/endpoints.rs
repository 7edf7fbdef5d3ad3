//! Which of a target's endpoints a client uses. Each is judged by its own answers. The Python library's `_endpoints.py`
//! has the same rules, and `journal/choosing-an-endpoint.md` gives the reasons.

use std::cmp::Reverse;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::{CloseReason, Connection, Error, Health, NodeId, Refusal, Target, Welcome};

/// How long one endpoint is dialled alone. After that the next is dialled too.
const HEAD_START: Duration = Duration::from_millis(400);
/// Five round trips across the world. An endpoint that is silent for longer holds up no other.
pub const ANSWER_TIME: Duration = Duration::from_millis(1500);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// Before an endpoint is asked again that will most likely say the same.
const REST: Duration = Duration::from_secs(1);
/// A node that is fit, and has not caught up after so many rests, never will.
const MOST_RESTS: u32 = 90;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Unfit,
    /// It takes orders, but gets no blocks that confirm them. That may be so at every node.
    Stalled,
    Fit,
}

impl Fitness {
    pub fn of(health: Health) -> Self {
        match health {
            Health { refusal: Some(Refusal::ReadOnly), caught_up: true, .. } => Self::Fit,
            _ if health.is_unfit() => Self::Unfit,
            Health { confirming: false, .. } => Self::Stalled,
            _ => Self::Fit,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Node,
    NodeOrArchive,
}

pub type Found = (Connection, Welcome);

/// What came of dialling one endpoint.
pub struct Dialled(usize, Result<Found, Error>);

/// In the present search.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Heard {
    Nothing,
    Greeting(Fitness),
    Failure,
}

struct Slot {
    target: Target,
    heard: Heard,
    /// It stands until the endpoint is used again, or any serves.
    last_word: Option<Error>,
    /// Zero, or its place among the endpoints that were left as useless since one served.
    let_down: u64,
    /// How often it was left to catch up while it was fit, since one served.
    rests: u32,
    attempt: Option<Pin<Box<dyn Future<Output = Dialled> + Send>>>,
    /// When the attempt began, or the next will.
    due: Instant,
    pause: Duration,
}

pub struct Endpoints {
    slots: Vec<Slot>,
    need: Need,
    /// None until the client's first connection is made. Until then no failure is retried.
    venue: Option<String>,
    /// The one in use, or last used.
    current: usize,
    is_searching: bool,
}

impl Endpoints {
    pub fn new(target: &Target, need: Need) -> Self {
        let slots = Vec::from_iter(target.each().map(|target| Slot {
            target,
            heard: Heard::Nothing,
            last_word: None,
            let_down: 0,
            rests: 0,
            attempt: None,
            due: Instant::now(),
            pause: Duration::ZERO,
        }));
        Self { current: slots.len() - 1, slots, need, venue: None, is_searching: false }
    }

    pub fn has_others(&self) -> bool {
        self.slots.len() > 1
    }

    /// The first connection is made. From now on only this venue will do.
    pub fn settle(&mut self, venue: &str) {
        self.venue = Some(venue.into());
        self.handle_service();
    }

    /// The client has got something that it wanted, so what the endpoints said before is out of date.
    pub fn handle_service(&mut self) {
        self.slots.iter_mut().for_each(|it| (it.last_word, it.let_down, it.rests) = (None, 0, 0));
    }

    /// What an endpoint must be, for a client to leave this connection for it.
    pub fn better_than(&self, connection: &Connection) -> Option<Fitness> {
        [Fitness::Stalled, Fitness::Fit]
            .into_iter()
            .find(|&it| self.has_others() && it > connection.fitness())
    }

    /// Whether the present search has met such an endpoint.
    pub fn has_met(&self, least: Fitness) -> bool {
        self.is_searching
            && self.slots.iter().any(|it| matches!(it.heard, Heard::Greeting(it) if it >= least))
    }

    /// Whatever the endpoint in use says of itself, every other now comes before it.
    pub fn distrust(&mut self) {
        self.slots[self.current].let_down = 1 + self.slots.iter().map(|it| it.let_down).max().unwrap_or(0);
    }

    /// The connection in use has ended. It is an error only once every endpoint has had its last word.
    pub fn leave(&mut self, error: Error) -> Result<(), Error> {
        self.stop_searching();
        if error.is_final() || matches!(error, Error::Unfit) {
            self.distrust();
        }
        if matches!(error, Error::Unfit) { Ok(()) } else { self.handle_failure(self.current, error) }
    }

    /// The same, for an error that is final unless the node has yet to read a block.
    pub fn leave_to_catch_up(&mut self, error: Error, fitness: Fitness) -> Result<(), Error> {
        self.slots[self.current].rests += u32::from(fitness == Fitness::Fit);
        self.leave(if self.slots[self.current].rests > MOST_RESTS { error } else { Error::Unfit })?;
        self.slots[self.current].pause = REST;
        Ok(())
    }

    pub fn stop_searching(&mut self) {
        if std::mem::take(&mut self.is_searching) {
            self.slots.iter_mut().for_each(|it| (it.attempt, it.pause) = (None, FIRST_PAUSE));
        }
    }

    /// The best endpoint that is at least so fit, however long that takes. Dropping the future loses nothing.
    pub async fn find(&mut self, least: Fitness) -> Result<Found, Error> {
        loop {
            let answer = self.next_answer(least).await;
            if let Some(found) = self.judge(answer, least, None)? {
                return Ok(found);
            }
        }
    }

    /// Dropping the future loses nothing.
    pub async fn next_answer(&mut self, least: Fitness) -> Dialled {
        if !self.is_searching {
            // When the whole tape stops, its nodes do not all notice at once.
            let has_only_stalled = least == Fitness::Fit && self.slots[self.current].let_down == 0;
            self.begin_search(if has_only_stalled { REST } else { Duration::ZERO });
        }
        loop {
            let now = Instant::now();
            let mut wake_at = now + REST;
            for (at, slot) in self.slots.iter_mut().enumerate() {
                if slot.attempt.is_some() || self.venue.is_none() && slot.last_word.is_some() {
                    continue;
                }
                if slot.due > now {
                    wake_at = wake_at.min(slot.due);
                    continue;
                }
                let target = slot.target.clone();
                slot.due = now;
                slot.attempt = Some(Box::pin(async move { Dialled(at, Connection::greet(&target).await) }));
            }
            let any = poll_fn(|context| {
                let attempts = self.slots.iter_mut().filter_map(|it| it.attempt.as_mut());
                attempts.map(|it| it.as_mut().poll(context)).find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            if let Ok(answer) = timeout_at(wake_at, any).await {
                self.slots[answer.0].attempt = None;
                return answer;
            }
        }
    }

    /// The connection, if it ends the search. A publisher may be bound to `only` one node.
    pub fn judge(
        &mut self,
        Dialled(at, outcome): Dialled,
        least: Fitness,
        only: Option<NodeId>,
    ) -> Result<Option<Found>, Error> {
        let now = Instant::now();
        let will_say_the_same = match outcome.and_then(|found| self.check(found, only)) {
            Ok(found) => {
                let fitness = found.0.fitness();
                if fitness >= least && only.map_or(self.is_best(at, fitness, now), |it| it == found.1.node) {
                    self.stop_searching();
                    (self.current, self.slots[at].last_word) = (at, None);
                    return Ok(Some(found));
                }
                self.slots[at].heard =
                    if fitness < least { Heard::Failure } else { Heard::Greeting(fitness) };
                fitness < least
            }
            Err(error) => {
                let is_final = error.is_final();
                self.handle_failure(at, error)?;
                is_final
            }
        };
        let slot = &mut self.slots[at];
        slot.pause = (2 * slot.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        slot.due = now + if will_say_the_same { REST } else { slot.pause };
        let unasked = self.slots.iter_mut().filter(|it| it.heard == Heard::Nothing && it.due > now);
        unasked.min_by_key(|it| it.due).into_iter().for_each(|it| it.due = now);
        Ok(None)
    }

    /// It begins with the endpoint after the one that was last used.
    fn begin_search(&mut self, delay: Duration) {
        let (now, count) = (Instant::now(), self.slots.len());
        let mut start = now + delay;
        for step in 1..=count {
            let slot = &mut self.slots[(self.current + step) % count];
            if slot.last_word.is_some() {
                (slot.heard, slot.due) = (Heard::Failure, now + REST);
            } else {
                (slot.heard, slot.due) = (Heard::Nothing, start + slot.pause);
                start += HEAD_START;
            }
        }
        self.is_searching = true;
    }

    fn check(&self, (connection, welcome): Found, only: Option<NodeId>) -> Result<Found, Error> {
        if self.venue.as_ref().is_some_and(|it| *it != welcome.venue) {
            Err(Error::Replaced)
        } else if self.has_others() && self.need == Need::Node && connection.is_an_archives() {
            Err(Error::Closed(CloseReason::TapeOnly))
        } else if !self.has_others() && only.is_some_and(|it| it != welcome.node) {
            Err(Error::OtherNode)
        } else {
            Ok((connection, welcome))
        }
    }

    /// No other endpoint is better, or may yet turn out to be.
    fn is_best(&self, at: usize, fitness: Fitness, now: Instant) -> bool {
        self.slots.iter().enumerate().filter(|&(other, _)| other != at).all(|(_, other)| {
            let at_best = match other.heard {
                Heard::Nothing => Fitness::Fit,
                Heard::Greeting(fitness) => fitness,
                Heard::Failure => return true,
            };
            now >= other.due + ANSWER_TIME
                || (Reverse(other.let_down), at_best) <= (Reverse(self.slots[at].let_down), fitness)
        })
    }

    fn handle_failure(&mut self, at: usize, error: Error) -> Result<(), Error> {
        self.slots[at].heard = Heard::Failure;
        if error.is_final() || self.venue.is_none() {
            self.slots[at].last_word = Some(error);
        }
        if self.slots.iter().any(|it| it.last_word.is_none()) {
            return Ok(());
        }
        self.stop_searching();
        self.slots.iter_mut().for_each(|it| it.pause = LONGEST_PAUSE);
        Err(most_telling(self.slots.iter_mut().filter_map(|it| it.last_word.take())))
    }
}

/// Of one error from each endpoint, the one that speaks for all. It is final only if all are.
pub fn most_telling(errors: impl IntoIterator<Item = Error>) -> Error {
    let rank = |error: &Error| match *error {
        Error::TooOld { first } => (true, first),
        Error::Closed(CloseReason::TapeOnly) => (true, u64::MAX),
        _ => (error.is_final(), 0),
    };
    errors.into_iter().min_by_key(rank).expect("there is an endpoint")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_may_catch_up_is_asked_once_a_second_until_it_has_been_fit_for_90() {
        let mut endpoints = Endpoints::new(&Target::new("unix:/nonexistent".parse().unwrap()), Need::Node);
        let diverged = || Error::Closed(CloseReason::Diverged { publisher: NodeId(1) });
        endpoints.settle("venue");
        for fitness in [[Fitness::Unfit; 90], [Fitness::Fit; 90]].concat() {
            let began = Instant::now();
            endpoints.leave_to_catch_up(diverged(), fitness).unwrap();
            endpoints.begin_search(Duration::ZERO);
            assert!(endpoints.slots[0].due >= began + Duration::from_secs(1));
        }
        assert!(endpoints.leave_to_catch_up(diverged(), Fitness::Fit).is_err());
    }

    #[tokio::test]
    async fn the_next_endpoint_is_dialled_at_once_when_a_node_that_calls_itself_fit_hangs() {
        let [first, second] =
            ["a", "b"].map(|it| Target::new(format!("unix:/nonexistent/{it}").parse().unwrap()));
        let mut endpoints = Endpoints::new(&first.or(second), Need::Node);
        endpoints.distrust();
        let answer = timeout_at(Instant::now(), endpoints.next_answer(Fitness::Fit)).await;
        assert!(answer.is_ok() || endpoints.slots[0].attempt.is_some());
    }
}
