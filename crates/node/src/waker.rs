//! How other threads get the core thread's attention.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU8, Ordering};

use evencast_sys::host::{Alarm, WakeFd, wait_readable};
use evencast_types::Instant;

const AWAKE: u8 = 0;
const WOKEN: u8 = 1;
const ASLEEP: u8 = 2;

/// Waking costs a system call only while its owner sleeps.
pub struct Waker {
    state: AtomicU8,
    event: WakeFd,
}

impl Waker {
    pub fn new() -> io::Result<Self> {
        Ok(Self { state: AtomicU8::new(AWAKE), event: WakeFd::new()? })
    }

    /// The owner's current or next wait ends, and then it sees all that was written before this.
    pub fn wake(&self) {
        if self.state.swap(WOKEN, Ordering::AcqRel) == ASLEEP {
            self.event.wake();
        }
    }

    /// Waits for a wake-up, either source or the alarm, and says which sources need reading.
    /// With no alarm it only looks.
    pub fn wait(&self, sources: [BorrowedFd<'_>; 2], alarm: Option<&Alarm>) -> io::Result<[bool; 2]> {
        let [first, second, woken] = match alarm
            .filter(|_| self.state.swap(ASLEEP, Ordering::AcqRel) != WOKEN)
        {
            Some(alarm) => {
                let all = [sources[0], sources[1], self.event.as_fd(), alarm.as_fd()];
                wait_readable(all, Instant::NEVER).map(|[first, second, woken, _]| [first, second, woken])?
            }
            None => wait_readable(sources, Instant::ZERO).map(|[first, second]| [first, second, false])?,
        };
        self.state.swap(AWAKE, Ordering::AcqRel);
        if woken {
            self.event.clear();
        }
        Ok([first, second])
    }
}
