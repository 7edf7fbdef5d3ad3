//! The time daemon's bound on the wall clock's error, read from the kernel.
//!
//! The kernel adds 500 us to that bound each second until the daemon next sets it, which says nothing of a
//! clock that is kept. So the bound is taken when it is set, and aged at the rate of a real crystal.

use std::time::Duration;

use evencast_sys::host::checks;
use evencast_types::{Instant, Now};

const EVERY: Duration = Duration::from_millis(50);
const KERNEL_STEP: Duration = Duration::from_micros(500);
/// A disciplined clock is taken to drift by one part in this many.
const DRIFT_PARTS: u32 = 500_000;

pub struct TimeSource {
    /// In place of the kernel's.
    given: Option<Duration>,
    next: Instant,
    /// The kernel's last figure.
    seen: Option<Duration>,
    /// The daemon's last figure, and when it gave that.
    set: (Duration, Instant),
}

impl TimeSource {
    pub fn new(given: Option<Duration>) -> Self {
        Self { given, next: Instant::ZERO, seen: None, set: Default::default() }
    }

    /// Calls `tell` with the bound, if it is time to look again.
    pub fn poll(&mut self, now: Now, tell: impl FnOnce(Option<Duration>)) {
        if now.mono >= self.next {
            self.next = now.mono + EVERY;
            tell(self.given.or_else(|| self.take(now, checks::clock_error().ok().flatten())));
        }
    }

    fn take(&mut self, now: Now, kernels: Option<Duration>) -> Option<Duration> {
        let before = std::mem::replace(&mut self.seen, kernels);
        let kernels = kernels?;
        let grown = before.and_then(|before| kernels.checked_sub(before));
        if grown.is_none_or(|grown| grown.as_micros() % KERNEL_STEP.as_micros() != 0) {
            // Just after a whole second, the figure may hold one of the kernel's steps as well.
            let may_hold_step = u128::from(now.wall.as_nanos() % 1_000_000_000) < 2 * EVERY.as_nanos();
            let unstepped = kernels.checked_sub(KERNEL_STEP).filter(|_| may_hold_step && before.is_some());
            self.set = unstepped
                .map_or((kernels, now.mono), |least| (least.max(self.set.0).min(kernels), self.set.1));
        }
        Some(kernels.min(self.set.0 + (now.mono - self.set.1) / DRIFT_PARTS))
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::WallTime;

    use super::*;

    #[test]
    fn the_bound_is_the_daemons_and_not_the_kernels_growth() {
        let mut source = TimeSource::new(None);
        let mut at = |ms: u64, us: Option<u64>| {
            let now =
                Now { mono: Instant::from_nanos(ms * 1_000_000), wall: WallTime::from_nanos(ms * 1_000_000) };
            source.take(now, us.map(Duration::from_micros)).map(|bound| bound.as_micros())
        };
        assert_eq!(at(500, Some(3120)), Some(3120));
        assert_eq!([at(600, Some(110)), at(10_600, Some(5110))], [Some(110), Some(130)]);
        // It was set to 90 us, and has had one step since.
        assert_eq!(at(11_020, Some(590)), Some(130));
        assert_eq!(at(11_500, Some(2003)), Some(2003));
        assert_eq!([at(12_500, Some(100)), at(312_500, Some(150_100))], [Some(100), Some(700)]);
        assert_eq!(at(313_000, None), None);
    }
}
