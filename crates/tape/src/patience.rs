//! A leader that is slow, but never slow enough to time out, could hold the tape back for its whole term.

use std::time::Duration;

use evencast_types::WallTime;

use crate::Proposal;

/// How late, in all, one leader's proposals may be.
const BUDGET: Duration = Duration::from_millis(1500);

/// One clerk's count of how late the present leader has been.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    term: Option<u64>,
    spent: Duration,
}

impl Patience {
    /// Whether to vote for a proposal that arrives `now`. It is late by the age of its oldest block, less `usual`. The
    /// first of a term always passes, so the tape goes on however wrong the clerks' clocks are.
    pub fn bears(&mut self, term: u64, proposal: &Proposal, now: WallTime, usual: Duration) -> bool {
        if self.term != Some(term) {
            *self = Self { term: Some(term), spent: Duration::ZERO };
        } else if let Some(oldest) = proposal.blocks().next().filter(|_| !proposal.is_full()) {
            self.spent += (now - oldest.end).saturating_sub(usual);
        }
        self.spent <= BUDGET
    }
}
