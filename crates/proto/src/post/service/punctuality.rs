//! Whether a post gets an owner's batches out on time.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;

/// So many of the latest batches are judged, and none that is older than this.
const MOST_BATCHES: usize = 128;
const SPAN: Duration = Duration::from_secs(20);
const LATE_ONE_IN: usize = 10;
/// Fewer say more about one stall than about the host.
const FEWEST_LATE: usize = 3;
/// A post that has sent nothing late for this long is on time.
const FORGIVEN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Punctuality {
    batches: VecDeque<(Instant, bool)>,
}

impl Punctuality {
    pub fn add(&mut self, now: Instant, is_late: bool) {
        self.batches.truncate(MOST_BATCHES - 1);
        self.batches.push_front((now, is_late));
    }

    pub fn is_late(&self, now: Instant) -> bool {
        let judged = || self.batches.iter().take_while(|(at, _)| now < *at + SPAN);
        let late = || judged().filter(|(_, is_late)| *is_late);
        late().next().is_some_and(|(at, _)| now < *at + FORGIVEN_AFTER)
            && late().count() >= FEWEST_LATE.max(judged().count().div_ceil(LATE_ONE_IN))
    }
}
