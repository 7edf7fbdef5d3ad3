//! How other threads get the core thread's attention.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU8, Ordering};

use evencast_sys::host::{Alarm, WakeFd, Watch};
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

    /// Only its owner calls this.
    pub fn sleeper(&self, [first, second]: [BorrowedFd<'_>; 2]) -> io::Result<Sleeper<'_>> {
        let alarm = Alarm::new()?;
        let watch = Watch::new([first, second, self.event.as_fd(), alarm.as_fd()])?;
        Ok(Sleeper { waker: self, alarm, watch })
    }
}

/// The owner's end of a [`Waker`].
pub struct Sleeper<'a> {
    waker: &'a Waker,
    alarm: Alarm,
    watch: Watch<4>,
}

/// What has ended a wait, if it was not the deadline.
#[derive(Clone, Copy, Default)]
pub struct Ready {
    /// Which sources need reading.
    pub sources: [bool; 2],
    pub is_woken: bool,
}

impl Sleeper<'_> {
    /// Waits for a wake-up, either source or the deadline. With no deadline it only looks.
    pub fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Ready> {
        let Waker { state, event } = self.waker;
        deadline.map_or(Ok(()), |deadline| self.alarm.set(deadline))?;
        let was_woken = deadline.is_some() && state.swap(ASLEEP, Ordering::AcqRel) == WOKEN;
        let [first, second, has_event, _] = self.watch.wait(deadline.is_some() && !was_woken)?;
        let is_woken = state.swap(AWAKE, Ordering::AcqRel) == WOKEN || was_woken;
        if has_event {
            event.clear();
        }
        Ok(Ready { sources: [first, second], is_woken })
    }

    /// For an owner that spins, and reads its sources itself. It makes no system call.
    pub fn take_wake(&self) -> bool {
        let state = &self.waker.state;
        state.load(Ordering::Relaxed) == WOKEN && state.swap(AWAKE, Ordering::AcqRel) == WOKEN
    }
}
