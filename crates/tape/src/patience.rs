//! A leader that is slow, but never slow enough to time out, could hold the tape back for its whole term.

use std::time::Duration;

use evencast_types::WallTime;

use crate::Proposal;

/// How late, in all, one leader's proposals may be.
const BUDGET: Duration = Duration::from_millis(1500);
/// A leader that inherits a backlog must work it off by one part in so many of the time that passes.
const GAIN_PARTS: u32 = 4;

/// One clerk's count of how late the present leader has been.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    term: Option<u64>,
    /// When the term's first proposal came, and how far behind the tape might then be.
    first: (WallTime, Duration),
    spent: Duration,
}

impl Patience {
    /// Whether to vote for a proposal that arrives `now`. It is late by the age of its oldest block, less `usual` or
    /// what may be left of the backlog. The first of a term always passes, so the tape goes on however wrong the clerks'
    /// clocks are.
    pub fn bears(&mut self, term: u64, proposal: &Proposal, now: WallTime, usual: Duration) -> bool {
        let age = proposal.blocks().next().map_or(Duration::ZERO, |oldest| now - oldest.end);
        if self.term != Some(term) {
            // The budget covers a small backlog. A large one may grow by as much while proposals are still small.
            let backlog = if age > usual + BUDGET / 3 { age + BUDGET } else { Duration::ZERO };
            *self = Self { term: Some(term), first: (now, backlog), spent: Duration::ZERO };
        } else if !proposal.is_full() {
            let backlog = self.first.1.saturating_sub((now - self.first.0) / GAIN_PARTS);
            self.spent += age.saturating_sub(usual.max(backlog));
        }
        self.spent <= BUDGET
    }
}
