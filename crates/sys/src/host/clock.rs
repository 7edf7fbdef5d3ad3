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

/// `CLOCK_MONOTONIC`, which all processes of a machine share.
#[inline]
pub fn mono() -> Instant {
    Instant::from_nanos(read(ClockId::CLOCK_MONOTONIC))
}

#[inline]
pub fn wall() -> WallTime {
    WallTime::from_nanos(read(ClockId::CLOCK_REALTIME))
}

/// Both clocks, within a microsecond of each other.
pub fn now() -> Now {
    const TIGHT: Duration = Duration::from_micros(1);
    let sample = || {
        let before = mono();
        let wall = wall();
        let width = mono() - before;
        (width, Now { mono: before + width / 2, wall })
    };
    // An interrupt between the two readings would look like a step of the wall clock.
    let mut best = sample();
    for _ in 0..3 {
        if best.0 <= TIGHT {
            break;
        }
        best = std::cmp::min_by_key(best, sample(), |(width, _)| *width);
    }
    best.1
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
    let deadline = TimeSpec::from_duration(Duration::from_nanos(deadline.as_nanos().min(i64::MAX as u64)));
    while clock_nanosleep(ClockId::CLOCK_MONOTONIC, ClockNanosleepFlags::TIMER_ABSTIME, &deadline)
        == Err(nix::Error::EINTR)
    {}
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
    fn a_wait_never_ends_early() {
        for spin_us in [0, 100, 5_000] {
            let deadline = mono() + Duration::from_millis(2);
            assert!(sleep_then_spin(deadline, Duration::from_micros(spin_us)) >= deadline);
            assert!(mono() >= deadline);
        }
    }
}
