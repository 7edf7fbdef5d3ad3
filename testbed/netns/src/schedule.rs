//! Clocks, cores and priorities.

use std::io;
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::time::ClockId;
use nix::unistd::Pid;

use super::check;

fn read_ns(clock: ClockId) -> u64 {
    Duration::from(clock.now().expect("Linux has this clock")).as_nanos() as u64
}

/// The machine's monotonic clock, which all processes share. Unlike a node's, it keeps step with the wall clock.
pub fn monotonic_ns() -> u64 {
    read_ns(ClockId::CLOCK_MONOTONIC)
}

/// What to subtract from a kernel timestamp to get [`monotonic_ns`]. It changes only when the wall
/// clock is stepped.
pub fn wall_minus_monotonic_ns() -> u64 {
    let bracketed = |_| {
        let (before, wall, after) = (monotonic_ns(), read_ns(ClockId::CLOCK_REALTIME), monotonic_ns());
        (after - before, wall.wrapping_sub(before.midpoint(after)))
    };
    (0..3).map(bracketed).min().map_or(0, |(_, offset)| offset)
}

/// The cores on which the calling thread may run.
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(Pid::from_raw(0))?;
    Ok((0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect())
}

/// Confines a thread, and those that it starts later, to `cores`. Thread 0 is the calling one.
pub fn pin_thread(thread: u32, cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(sched_setaffinity(Pid::from_raw(thread as i32), &set)?)
}

/// Without root, a thread can be put first only by putting the others behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Never takes a core from another thread on waking.
    Batch,
    /// Gets a thirtieth of an ordinary thread's share of a busy core.
    Nice,
    /// Gives way at once to any ordinary thread.
    Idle,
}

/// Lowers a thread, and those that it starts later. Thread 0 is the calling one.
pub fn set_priority(thread: u32, priority: Priority) -> io::Result<()> {
    let policy = match priority {
        Priority::Batch => libc::SCHED_BATCH,
        Priority::Idle => libc::SCHED_IDLE,
        Priority::Nice => {
            // SAFETY: it takes only numbers.
            return check(unsafe { libc::setpriority(libc::PRIO_PROCESS, thread, 15) }).map(drop);
        }
    };
    // SAFETY: all zeros is a valid `sched_param`, and the only one that these policies take.
    check(unsafe { libc::sched_setscheduler(thread as i32, policy, &std::mem::zeroed()) }).map(drop)
}

/// The CPU time that all threads of a process have used, in the kernel too.
pub fn cpu_time(pid: u32) -> io::Result<Duration> {
    Ok(ClockId::pid_cpu_clock_id(Pid::from_raw(pid as i32))?.now()?.into())
}
