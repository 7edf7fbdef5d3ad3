//! How long before its tick a share must leave for one post, by the post's recent answers to hails.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;

/// An answer counts until two more of an idle borrower's rounds of hails have failed.
const ANSWER_LIFE: Duration = Duration::from_secs(35);
const ANSWERS_KEPT: usize = 40;
const LEAST_RISE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Needs {
    /// The latest first.
    answers: VecDeque<(Instant, Duration)>,
}

impl Needs {
    /// Nobody can allow for a queue that needs over `most`, so it counts only while it lasts.
    pub fn add(&mut self, now: Instant, needs: Duration, most: Duration) {
        self.answers.retain(|&(_, earlier)| earlier <= most || needs > most);
        self.answers.truncate(ANSWERS_KEPT - 1);
        self.answers.push_front((now, needs));
    }

    pub fn expire(&mut self, now: Instant) {
        self.answers.retain(|&(at, _)| now < at + ANSWER_LIFE);
    }

    /// The answers are by this node's clock, which has moved.
    pub fn doubt(&mut self) {
        self.answers.truncate(1);
    }

    pub fn answered(&self) -> Option<Instant> {
        self.answers.front().map(|&(at, _)| at)
    }

    /// One slow answer may have been a stall of this node's, and two show a queue that may return. A queue in this node's
    /// own link is left out, since its whole `swing` is added to the result.
    pub fn get(&self, swing: Duration) -> Option<Duration> {
        let all = self.answers.iter().map(|&(_, needs)| needs);
        let quickest = all.clone().min()?;
        let [slow, _] =
            all.fold([quickest; 2], |[slow, slowest], it| [slow.max(it.min(slowest)), slowest.max(it)]);
        let is_own_queue = (LEAST_RISE..swing + LEAST_RISE).contains(&(slow - quickest));
        Some(if is_own_queue { quickest } else { slow })
    }

    /// The last answer was slower, and has yet to be repeated.
    pub fn has_risen(&self, swing: Duration) -> bool {
        self.answers
            .front()
            .zip(self.get(swing))
            .is_some_and(|(last, needs)| last.1 > needs + swing + LEAST_RISE)
    }
}
