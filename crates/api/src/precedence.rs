//! Whose orders go first while the core can take no more. See `journal/shares-of-a-node.md`.
//!
//! The core refuses for many causes, and knows no tokens. So when it refuses a token that has had less of the node than
//! another, that order waits instead, and the heavier tokens are refused until it is in.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_proto::is_for_want_of_room;
use evencast_types::{Instant, Refusal};
use rustc_hash::FxHashMap;

use crate::access::Sender;
use crate::mail::{SUBMISSIONS_PER_TURN, Submission};

/// A node that takes nothing for so long is stuck, whoever floods it, and its traders need to know.
const MOST_WAIT: Duration = Duration::from_secs(2);
/// How often the core is asked again, if nothing else wakes it.
pub const ASK_EVERY: Duration = Duration::from_millis(1);
const HALF_LIFE: Duration = Duration::from_secs(1);
/// What an order counts for, besides its bytes.
const ORDER_BYTES: u64 = 256;

/// One token's submissions that wait, each with when it began to.
struct Line {
    sender: Sender,
    waiting: VecDeque<(Instant, Submission)>,
    /// The core has refused the first of them in this turn.
    refusal: Option<Refusal>,
}

#[derive(Default)]
pub(crate) struct Precedence {
    /// What the core has taken of each token lately.
    taken: FxHashMap<Sender, u64>,
    /// The largest of those.
    most_taken: u64,
    next_halving: Instant,
    /// That of the lightest token comes first.
    lines: Vec<Line>,
    fresh: VecDeque<Submission>,
    now: Instant,
    /// How many more may leave the lines in this turn.
    room: usize,
    /// When the submission that was last given out began to wait.
    since: Instant,
}

impl Precedence {
    pub fn is_waiting(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Whether some wait only because the turn has ended.
    pub fn has_more(&self) -> bool {
        self.lines.iter().any(|it| it.refusal.is_none())
    }

    pub fn begin_turn(&mut self, now: Instant, fresh: impl Iterator<Item = Submission>) {
        if now >= self.next_halving {
            let halvings = 1 + (now - self.next_halving).div_duration_f32(HALF_LIFE) as u32;
            self.taken.values_mut().for_each(|it| *it = it.unbounded_shr(halvings));
            self.most_taken = self.most_taken.unbounded_shr(halvings);
            self.taken.retain(|_, it| *it > 0);
            self.next_halving = now + HALF_LIFE;
        }
        (self.now, self.room) = (now, SUBMISSIONS_PER_TURN);
        self.lines.iter_mut().for_each(|it| it.refusal = None);
        self.lines.sort_by_key(|it| self.taken.get(&it.sender).copied());
        self.fresh.extend(fresh);
    }

    /// The next to be answered. Each token's keep their order. One that must give way has been refused already.
    pub fn next(&mut self) -> Option<Submission> {
        let mut submission = self.next_in_line().or_else(|| self.next_fresh())?;
        if let Some(sender) = submission.sender
            && submission.order.is_ok()
            && let Some(refusal) =
                self.lines.iter().find_map(|it| it.refusal.filter(|_| self.of(it.sender) < self.of(sender)))
        {
            submission.order = Err(refusal);
        }
        Some(submission)
    }

    fn next_in_line(&mut self) -> Option<Submission> {
        let place = self.lines.iter().position(|it| it.refusal.is_none())?;
        self.room = self.room.checked_sub(1)?;
        let (since, submission) = self.lines[place].waiting.pop_front()?;
        if self.lines[place].waiting.is_empty() {
            self.lines.remove(place);
        }
        self.since = since;
        Some(submission)
    }

    fn next_fresh(&mut self) -> Option<Submission> {
        self.since = self.now;
        loop {
            let submission = self.fresh.pop_front()?;
            match self.lines.iter_mut().find(|it| Some(it.sender) == submission.sender) {
                Some(line) => line.waiting.push_back((self.now, submission)),
                None => return Some(submission),
            }
        }
    }

    /// Whether the last submission, which is of `sender`, will wait if there is no room for it.
    pub fn may_wait(&self, sender: Sender) -> bool {
        self.now < self.since + MOST_WAIT && self.of(sender) < self.most_taken
    }

    /// Takes the outcome of the last submission, and gives that back unless it is to wait.
    pub fn settle(&mut self, submission: Submission, outcome: Result<u64, Refusal>) -> Option<Submission> {
        let (Some(sender), Ok(order)) = (submission.sender, &submission.order) else {
            return Some(submission);
        };
        match outcome {
            Ok(_) => {
                let taken = self.taken.entry(sender).or_default();
                *taken += ORDER_BYTES + order.len() as u64;
                self.most_taken = self.most_taken.max(*taken);
            }
            Err(refusal) if is_for_want_of_room(refusal) && self.may_wait(sender) => {
                let place = self.lines.iter().position(|it| it.sender == sender).unwrap_or_else(|| {
                    self.lines.push(Line { sender, waiting: VecDeque::new(), refusal: None });
                    self.lines.len() - 1
                });
                self.lines[place].refusal = Some(refusal);
                self.lines[place].waiting.push_front((self.since, submission));
                return None;
            }
            Err(_) => {}
        }
        Some(submission)
    }

    fn of(&self, sender: Sender) -> u64 {
        self.taken.get(&sender).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::OrderId;

    use super::*;
    use crate::old_orders::Finding;

    fn submission(token: usize, id: u128) -> Submission {
        Submission {
            connection: token,
            sender: Some(Sender(token as u64)),
            id: OrderId(id),
            order: Ok("sell".into()),
            terms: Default::default(),
            expires: None,
            finding: Finding::Absent,
            has_said_retry: false,
            was_refused: Default::default(),
        }
    }

    /// Each token offers so many orders in each of 10,000 ms, to a core that has `room` for some in each. Returns how many
    /// of each were taken and refused, and their longest wait in ms.
    fn play<const N: usize>(offers: [u64; N], room: impl Fn(u64) -> u32) -> [[u64; 3]; N] {
        let (mut precedence, mut counts, mut last) = (Precedence::default(), [[0; 3]; N], [0; N]);
        for ms in 0..10_000 {
            let fresh = (0..N).flat_map(|it| (0..offers[it]).map(move |_| submission(it, ms.into())));
            precedence.begin_turn(Instant::from_nanos(ms * 1_000_000), fresh);
            let mut room = room(ms);
            while let Some(next) = precedence.next() {
                let outcome = next.order.clone().and_then(|_| {
                    room = room.checked_sub(1).ok_or(Refusal::Overloaded)?;
                    Ok(0)
                });
                if let Some(Submission { connection, id, .. }) = precedence.settle(next, outcome) {
                    assert!(std::mem::replace(&mut last[connection], id.0) <= id.0, "out of order");
                    counts[connection][usize::from(outcome.is_err())] += 1;
                    counts[connection][2] = counts[connection][2].max(ms - id.0 as u64);
                }
            }
        }
        counts
    }

    #[test]
    fn a_token_within_its_part_loses_nothing_and_a_flood_gets_the_rest() {
        let [flood, maker] = play([100, 3], |_| 10);
        assert_eq!((maker[1], flood[0] + maker[0]), (0, 100_000));
        assert!(maker[0] >= 29_997 && maker[2] == 1, "{maker:?}");
        // A disk that stalls takes nothing, and then much.
        let [_, _, maker] = play([100, 100, 1], |ms| if ms % 500 < 100 { 50 } else { 0 });
        assert!(maker[1] == 0 && maker[2] <= 402, "{maker:?}");
    }

    #[test]
    fn floods_get_equal_parts() {
        let [first, second] = play([100, 20], |_| 10);
        assert!(first[0].abs_diff(second[0]) < 1000, "{first:?} {second:?}");
    }

    #[test]
    fn a_lone_token_is_refused_at_once_and_any_other_once_the_node_is_stuck() {
        assert_eq!(play([20], |_| 10), [[100_000, 100_000, 0]]);
        let [_, maker] = play([20, 1], |ms| if ms < 1000 { 10 } else { 0 });
        assert!(maker[1] >= 7000 && maker[2] == MOST_WAIT.as_millis() as u64, "{maker:?}");
    }
}
