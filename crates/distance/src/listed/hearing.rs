//! Whether any probe to a peer's site is answered. If none is, the fault is near this host, and it knows no distance.

use std::time::Duration;

use evencast_types::Instant;

/// A host is deaf once so many probes in a row have drawn nothing, over so long.
const DEAF_AFTER: (u8, Duration) = (12, Duration::from_secs(4));

#[derive(Default)]
pub(super) struct Hearing {
    unanswered: u8,
    /// When the first of those ended, and the last. A host that was only stopped ends them all at once.
    span: [Instant; 2],
}

impl Hearing {
    pub fn count(&mut self, now: Instant, is_answered: bool) {
        self.span = [if self.unanswered == 0 { now } else { self.span[0] }, now];
        self.unanswered = if is_answered { 0 } else { self.unanswered.saturating_add(1) };
    }

    pub fn is_deaf(&self) -> bool {
        self.unanswered >= DEAF_AFTER.0 && self.span[1] >= self.span[0] + DEAF_AFTER.1
    }
}
