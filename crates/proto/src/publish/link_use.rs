//! How much of its link a publisher's own batches take.

use std::time::Duration;

use evencast_types::Instant;

/// The share is a mean over about this long.
const MEMORY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
pub(crate) struct LinkUse {
    pub at: Instant,
    /// As it was then.
    pub share: f64,
    /// When the link would be free, if each batch had left as soon as it was booked.
    pub free_at: Instant,
}

impl LinkUse {
    pub fn add(&mut self, now: Instant, on_link: Duration) {
        self.share = self.share(now) + on_link.div_duration_f64(MEMORY);
        self.at = self.at.max(now);
        self.free_at = self.free_at.max(now) + on_link;
    }

    /// It is over 1 after a burst that the link has yet to clear.
    pub fn share(&self, now: Instant) -> f64 {
        self.share / (1.0 + (now - self.at).div_duration_f64(MEMORY))
    }
}
