//! Refuses orders while the tape is too far behind this node's earlier ones, whatever the reason. They would only
//! lengthen the backlog, and their traders would give up before they knew the outcome. A tape that has no
//! quorum is not behind but stopped, and orders still land then. See journal/bounds.md.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, Sequence};

use super::tape_room::TapePace;

/// Longer than an auction and the deaths of two leaders.
const MOST_BEHIND: Duration = Duration::from_secs(5);
const MARK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Door {
    /// Some of the orders that may be unconfirmed, and when each was taken.
    marks: VecDeque<(Sequence, Instant)>,
    last_block_at: Instant,
}

impl Door {
    pub fn handle_blocks(&mut self, now: Instant) {
        self.last_block_at = now;
    }

    pub fn handle_taken(&mut self, now: Instant, order: Sequence) {
        if self.marks.back().is_none_or(|&(_, at)| now >= at + MARK_EVERY) {
            self.marks.push_back((order, now));
        }
    }

    /// Every order below `confirmed` is final.
    pub fn is_shut(&mut self, now: Instant, confirmed: Sequence, pace: TapePace) -> bool {
        while self.marks.pop_front_if(|it| it.0 < confirmed).is_some() {}
        let has_quorum = matches!(pace, TapePace::Starved | TapePace::StarvedElsewhere);
        let had_quorum_at = if has_quorum { now } else { self.last_block_at };
        now < had_quorum_at + MOST_BEHIND
            && self.marks.front().is_some_and(|it| had_quorum_at >= it.1 + MOST_BEHIND)
    }
}
