//! A host's two clocks, against the simulator's true time.

use std::time::Duration;

use evencast_netmodel::mix;
use evencast_types::{Instant, Now, WallTime};

const MOST_DRIFT_PPB: u64 = 100_000;
const MOST_WALL_OFFSET_NS: u64 = 500_000;
/// A time daemon turns the wall clock's drift around this often, so its error stays near a millisecond.
const STEERING_NS: u64 = 16_000_000_000;
/// The start of 2026.
const EPOCH_NS: u64 = 1_767_225_600_000_000_000;
/// The bound that a good time source gives, and how long it takes to see a step.
const LEAST_ADMITTED_NS: u64 = 100_000;
const POLL_NS: u64 = 16_000_000_000;
const MOST_UPTIME_NS: u64 = 1 << 50;

/// Evenly from `-reach` to `reach`.
fn around_zero(key: u64, reach: u64) -> i64 {
    (key % (2 * reach + 1)) as i64 - reach as i64
}

#[derive(Clone, Debug)]
pub(crate) struct Clock {
    uptime_ns: u64,
    drift: f64,
    wall_offset_ns: i64,
    /// If a good time source keeps it: the error that the source last saw, and when it looks again.
    kept: Option<(i64, u64)>,
    least_admitted_ns: u64,
}

impl Clock {
    pub fn new(key: u64) -> Self {
        Self {
            uptime_ns: 1_000_000_000 + mix(key, 0) % MOST_UPTIME_NS,
            drift: around_zero(mix(key, 1), MOST_DRIFT_PPB) as f64 * 1e-9,
            wall_offset_ns: around_zero(mix(key, 2), MOST_WALL_OFFSET_NS),
            kept: None,
            least_admitted_ns: LEAST_ADMITTED_NS,
        }
    }

    /// From now on the wall clock is steadily this far ahead. A poor source never gives less than its `bound`.
    pub fn keep(&mut self, error_ns: i64, bound: Option<Duration>) {
        self.least_admitted_ns = bound.map_or(LEAST_ADMITTED_NS, |bound| bound.as_nanos() as u64);
        (self.wall_offset_ns, self.kept) = (error_ns, Some((error_ns, 0)));
    }

    pub fn step_wall(&mut self, by_ns: i64, true_ns: u64) {
        self.kept = self.kept.map(|_| (self.wall_offset_ns, true_ns + POLL_NS));
        self.wall_offset_ns += by_ns;
    }

    /// The time source's bound on the wall clock's error.
    pub fn admitted_error(&self, true_ns: u64) -> Option<Duration> {
        let (seen_ns, polls_ns) = self.kept?;
        let error_ns = if true_ns < polls_ns { seen_ns } else { self.wall_offset_ns };
        Some(Duration::from_nanos(error_ns.unsigned_abs().max(self.least_admitted_ns)))
    }

    fn drift_over(&self, span_ns: u64) -> i64 {
        (span_ns as i64 as f64 * self.drift) as i64
    }

    pub fn mono(&self, true_ns: u64) -> Instant {
        Instant::from_nanos((self.uptime_ns + true_ns).wrapping_add_signed(self.drift_over(true_ns)))
    }

    pub fn read(&self, true_ns: u64) -> Now {
        let unsteered_ns = (true_ns % (2 * STEERING_NS)).abs_diff(STEERING_NS);
        let wander_ns = self.drift_over(STEERING_NS / 2) - self.drift_over(unsteered_ns);
        let error_ns = self.wall_offset_ns + if self.kept.is_some() { 0 } else { wander_ns };
        let wall = WallTime::from_nanos((EPOCH_NS + true_ns).saturating_add_signed(error_ns));
        Now { mono: self.mono(true_ns), wall }
    }

    /// The true time by which the monotonic clock has reached `instant`, to a few nanoseconds.
    pub fn when(&self, instant: Instant) -> u64 {
        let elapsed_ns = instant.as_nanos().saturating_sub(self.uptime_ns);
        if elapsed_ns > i64::MAX as u64 / 2 {
            return u64::MAX;
        }
        let gained_ns = (elapsed_ns as i64 as f64 * self.drift / (1.0 + self.drift)) as i64;
        elapsed_ns.wrapping_add_signed(2 - gained_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_never_fires_before_its_instant() {
        for key in 0..2000 {
            let clock = Clock::new(key);
            let instant = clock.mono(mix(key, 9) % 7_200_000_000_000);
            let late_ns = clock.mono(clock.when(instant)).nanos_after(instant);
            assert!((0..5).contains(&late_ns), "{late_ns}");
            assert_eq!(clock.when(Instant::NEVER), u64::MAX);
        }
    }

    #[test]
    fn clocks_drift_by_up_to_100_ppm() {
        let gained = |clock: Clock| clock.mono(1_000_000_000).nanos_after(clock.mono(0)) - 1_000_000_000;
        let most_ns = (0..1000).map(Clock::new).map(gained).map(i64::abs).max().unwrap();
        assert!((99_000..=100_000).contains(&most_ns));
    }
}
