//! The time daemon's bound on the wall clock's error: from chrony itself if it answers, or else from the kernel.
//!
//! A daemon writes its bound to the kernel only when it polls, and the kernel adds 500 us each second until the
//! next time. That says nothing of a clock that is kept, so the bound is taken when it is set, and aged at the rate
//! of a real crystal. systemd-timesyncd and phc2sys always write zero, which is no bound at all.

use std::time::Duration;

use evencast_sys::host::{checks, clock};
use evencast_types::{Instant, Now};

use super::chrony::Chrony;

const EVERY: Duration = Duration::from_millis(50);
const KERNEL_STEP: Duration = Duration::from_micros(500);
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// A disciplined clock is taken to drift by one part in this many.
const DRIFT_PARTS: u32 = 500_000;

pub struct TimeSource {
    /// In place of the daemon's.
    given: Option<Duration>,
    next: Instant,
    chrony: Chrony,
    kernel: KernelBound,
}

impl TimeSource {
    pub fn new(given: Option<Duration>) -> Self {
        Self { given, next: Instant::ZERO, chrony: Chrony::default(), kernel: KernelBound::default() }
    }

    /// How often the daemon has been seen to measure the clock. Only chrony says.
    pub fn checks(&self) -> u32 {
        self.chrony.checks
    }

    /// Calls `tell` with the bound, if it is time to look again.
    pub fn poll(&mut self, now: Now, tell: impl FnOnce(Option<Duration>)) {
        if now.mono >= self.next {
            self.next = now.mono + EVERY;
            tell(self.given.or_else(|| {
                let kernels = self.kernel.take(now, checks::clock_error().ok().flatten());
                self.chrony.poll(now.mono).or(kernels)
            }));
        }
    }
}

/// What a post that started now would go by. It waits a moment for chrony.
pub fn clock_error_now() -> Option<Duration> {
    let (mut source, mut error) = (TimeSource::new(None), None);
    for _ in 0..3 {
        source.poll(clock::now(), |bound| error = bound);
        std::thread::sleep(EVERY);
    }
    error
}

#[derive(Default)]
struct KernelBound {
    /// The kernel's last figure, and the second of the wall clock in which it was read.
    seen: Option<(Duration, u64)>,
    /// The daemon's last figure, and when it gave that. None if it gave zero.
    set: Option<(Duration, Instant)>,
}

impl KernelBound {
    fn take(&mut self, now: Now, kernels: Option<Duration>) -> Option<Duration> {
        let second = |ago: Duration| (now.wall - ago).as_nanos() / 1_000_000_000;
        // The kernel steps at its first tick in each second, so a step may belong to a reading a moment later.
        let before = std::mem::replace(&mut self.seen, kernels.map(|it| (it, second(KERNEL_TICK))));
        let kernels = kernels?;
        let is_whole_steps = |span: Duration| span.as_micros().is_multiple_of(KERNEL_STEP.as_micros());
        let Some((before, then)) = before else {
            self.set = (!is_whole_steps(kernels)).then_some((kernels, now.mono));
            return self.set.map(|(bound, _)| bound);
        };
        let steps = KERNEL_STEP * second(Duration::ZERO).saturating_sub(then).try_into().unwrap_or(u32::MAX);
        if kernels.checked_sub(before).is_none_or(|grown| !is_whole_steps(grown) || grown > steps) {
            // It has been set, and may have been stepped since.
            let below_a_step = Duration::from_nanos((kernels.as_nanos() % KERNEL_STEP.as_nanos()) as u64);
            let least = kernels.saturating_sub(steps).max(below_a_step);
            self.set = match self.set {
                _ if is_whole_steps(kernels) && least.is_zero() => None,
                Some((old, at)) if least < kernels => Some((old.clamp(least, kernels), at)),
                _ => Some((kernels, now.mono)),
            };
        }
        self.set.map(|(bound, at)| kernels.min(bound + (now.mono - at) / DRIFT_PARTS))
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::WallTime;

    use super::*;

    /// Gives the bound in us, for the time in ms and the kernel's figure in us.
    fn reader() -> impl FnMut(u64, Option<u64>) -> Option<u128> {
        let mut kernel = KernelBound::default();
        move |ms, us| {
            let now =
                Now { mono: Instant::from_nanos(ms * 1_000_000), wall: WallTime::from_nanos(ms * 1_000_000) };
            kernel.take(now, us.map(Duration::from_micros)).map(|bound| bound.as_micros())
        }
    }

    #[test]
    fn a_daemon_that_writes_zero_gives_no_bound() {
        let mut at = reader();
        for (ms, us) in
            [(500, 13_500), (1040, 14_000), (1500, 0), (2010, 500), (3010, 1000), (4010, 500), (9500, 1500)]
        {
            assert_eq!(at(ms, Some(us)), None, "at {ms} ms");
        }
        // Another daemon has taken over, and then the first is back.
        assert_eq!(
            [at(9550, Some(4000)), at(9600, Some(210)), at(9650, Some(0))],
            [Some(4000), Some(210), None]
        );
    }

    #[test]
    fn the_bound_is_the_daemons_and_not_the_kernels_growth() {
        let mut at = reader();
        assert_eq!(at(500, Some(3120)), Some(3120));
        assert_eq!([at(600, Some(110)), at(10_600, Some(5110))], [Some(110), Some(130)]);
        // It was set to 90 us, and has had one step since.
        assert_eq!(at(11_020, Some(590)), Some(130));
        assert_eq!(at(11_500, Some(2003)), Some(2003));
        assert_eq!([at(12_500, Some(100)), at(312_500, Some(150_100))], [Some(100), Some(700)]);
        assert_eq!(at(313_000, None), None);
    }
}
