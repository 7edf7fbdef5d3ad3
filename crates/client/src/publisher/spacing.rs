//! Keeps orders that were held up from going out in a burst.

use std::time::Duration;

use tokio::time::Instant;

use super::entry::PendingOrder;

/// Timers are coarse, so spaced orders make up so much lost time.
const SLACK: Duration = Duration::from_millis(10);

/// The end of the last order's spacing.
#[derive(Default)]
pub struct Spacing(Option<Instant>);

impl Spacing {
    /// When the next order may go, unless that is now.
    pub fn holds_until(&self, now: Instant) -> Option<Instant> {
        self.0.filter(|&due| now < due)
    }

    pub fn handle_sent(&mut self, now: Instant, entry: &PendingOrder) {
        self.0 = self.0.max(now.checked_sub(SLACK)).map(|due| due + entry.submission.spacing);
    }
}

/// Whether it has waited for longer than a coarse timer explains.
pub fn is_held_up(entry: &PendingOrder, now: Instant) -> bool {
    entry.submitted + 2 * SLACK < now
}
