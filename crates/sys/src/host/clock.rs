//! Reading the clocks, and waiting for an instant.

use std::time::Duration;

use evencast_types::{Instant, Now, WallTime};
use nix::sys::time::TimeSpec;
use nix::time::{ClockId, ClockNanosleepFlags, clock_gettime, clock_nanosleep};

pub(super) fn nanos(time: TimeSpec) -> u64 {
    (time.tv_sec() as u64).saturating_mul(1_000_000_000).saturating_add(time.tv_nsec() as u64)
}

fn read(clock: ClockId) -> u64 {
    nanos(clock_gettime(clock).expect("every Linux has this clock"))
}

/// `CLOCK_MONOTONIC_RAW`, which all processes of a machine share. A time daemon can make
/// `CLOCK_MONOTONIC` run a tenth fast or slow, and that would bend every hold and round trip.
#[inline]
pub fn mono() -> Instant {
    Instant::from_nanos(read(ClockId::CLOCK_MONOTONIC_RAW))
}

/// Where [`mono`] counts from. Two processes' readings can be compared only within one boot, and less their offsets.
#[derive(Clone, Debug)]
pub struct Origin {
    pub boot_id: Vec<u8>,
    /// What this process's time namespace adds.
    pub offset_ns: i64,
}

/// None if the kernel hides it.
pub fn origin() -> Option<Origin> {
    let offset_ns = match std::fs::read_to_string("/proc/self/timens_offsets") {
        Ok(offsets) => monotonic_offset_ns(&offsets)?,
        // This kernel has no time namespaces.
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => 0,
        Err(_) => return None,
    };
    let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|it| !it.is_empty())?;
    Some(Origin { boot_id, offset_ns })
}

fn monotonic_offset_ns(offsets: &str) -> Option<i64> {
    let mut figures = offsets.lines().find_map(|it| it.strip_prefix("monotonic"))?.split_whitespace();
    let mut next = || figures.next()?.parse::<i64>().ok();
    next()?.checked_mul(1_000_000_000)?.checked_add(next()?)
}

#[inline]
pub fn wall() -> WallTime {
    WallTime::from_nanos(read(ClockId::CLOCK_REALTIME))
}

/// Both clocks, within a microsecond of each other.
pub fn now() -> Now {
    reading().now
}

/// Both clocks, and the one that tells a step of the wall clock from a slew.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub now: Now,
    /// `CLOCK_MONOTONIC`, which is slewed with the wall clock, but never stepped.
    pub slewed_ns: u64,
}

pub(super) fn reading() -> Reading {
    const TIGHT: Duration = Duration::from_micros(1);
    let sample = || {
        let before = mono();
        let (wall, slewed_ns) = (wall(), read(ClockId::CLOCK_MONOTONIC));
        let width = mono() - before;
        (width, Reading { now: Now { mono: before + width / 2, wall }, slewed_ns })
    };
    // An interrupt between the readings would look like a step of the wall clock.
    let mut best = sample();
    for _ in 0..3 {
        if best.0 <= TIGHT {
            break;
        }
        best = std::cmp::min_by_key(best, sample(), |(width, _)| *width);
    }
    best.1
}

/// What `CLOCK_MONOTONIC` reads at `deadline`, if it is not being slewed. Linux has no timers on the raw clock.
pub(super) fn on_timer_clock(deadline: Instant) -> TimeSpec {
    let left = deadline - mono();
    let at = Duration::from_nanos(read(ClockId::CLOCK_MONOTONIC)) + left;
    TimeSpec::from_duration(at.min(Duration::from_nanos(i64::MAX as u64)))
}

/// How long to sleep with `left` to go, before looking at the clock again. Timers may run a tenth slow,
/// so a long wait is taken in steps, of which only the last and shortest can overrun.
pub fn nap(left: Duration) -> Duration {
    const SHORT: Duration = Duration::from_millis(1);
    if left > SHORT { left - left / 8 } else { left }
}

/// The CPU time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    Duration::from_nanos(read(ClockId::CLOCK_THREAD_CPUTIME_ID))
}

/// Stops the kernel from delaying this thread's timers by 50 us to merge them with others.
/// Threads started afterwards inherit it.
pub fn tighten_timer_slack() {
    // Only a seccomp filter can refuse this, and then timers are merely less exact.
    let _ = nix::sys::prctl::set_timerslack(1);
}

/// Asks the scheduler for short turns, so that on waking this thread goes before others that have
/// the usual ones. It needs no privilege, and does nothing before Linux 6.12.
pub fn ask_for_short_turns() {
    const TURN_NS: u64 = 500_000;
    // SAFETY: a C structure of integers, for which zero is valid. Both calls get a pointer to it,
    // and the first is told its size, which it writes into it for the second.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let is_known =
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0) == 0;
        if is_known && attributes.sched_policy == libc::SCHED_OTHER as u32 {
            attributes.sched_runtime = TURN_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

pub fn sleep_until(deadline: Instant) {
    while mono() < deadline {
        // It fails only if a signal comes.
        let at = on_timer_clock(deadline);
        let _ = clock_nanosleep(ClockId::CLOCK_MONOTONIC, ClockNanosleepFlags::TIMER_ABSTIME, &at);
    }
}

/// Returns the first reading of the clock that is not before `deadline`.
pub fn spin_until(deadline: Instant) -> Instant {
    loop {
        let now = mono();
        if now >= deadline {
            return now;
        }
        std::hint::spin_loop();
    }
}

/// Sleeps until `spin` before `deadline`, then spins: waking takes tens of microseconds, unevenly.
pub fn sleep_then_spin(deadline: Instant, spin: Duration) -> Instant {
    if mono() < deadline - spin {
        sleep_until(deadline - spin);
    }
    spin_until(deadline)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_are_counted_on_the_clock_that_no_time_daemon_slews() {
        let raw = || read(ClockId::CLOCK_MONOTONIC_RAW);
        let (before, at, after) = (raw(), mono().as_nanos(), raw());
        assert!((before..=after).contains(&at));
    }

    #[test]
    fn a_time_namespaces_offset_is_read_with_its_sign() {
        let offsets = "monotonic      -86400 250000000\nboottime            7         0\n";
        assert_eq!(monotonic_offset_ns(offsets), Some(-86_399_750_000_000));
    }

    #[test]
    fn naps_end_on_time_though_timers_run_a_tenth_fast_or_slow() {
        for (hold_ms, rate) in (1..400).flat_map(|ms| [0.8995, 1.0, 1.1005].map(|rate| (ms, rate))) {
            let (hold, mut slept) = (Duration::from_millis(hold_ms), Duration::ZERO);
            while slept < hold {
                slept += nap(hold - slept).div_f64(rate) + Duration::from_micros(1);
            }
            assert!(slept - hold < Duration::from_micros(120), "{slept:?} for {hold:?} at {rate}");
        }
    }

    #[test]
    fn a_wait_never_ends_early() {
        for spin_us in [0, 100, 5_000] {
            let deadline = mono() + Duration::from_millis(2);
            assert!(sleep_then_spin(deadline, Duration::from_micros(spin_us)) >= deadline);
            assert!(mono() >= deadline);
        }
    }
}
