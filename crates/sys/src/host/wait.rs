//! Blocking until a socket, another thread or a deadline needs attention.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use evencast_types::Instant;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::time::TimeSpec;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use super::clock;

/// Says which of `sources` need reading. With none, the deadline has passed or a signal came.
pub fn wait_readable<const N: usize>(
    sources: [BorrowedFd<'_>; N],
    deadline: Instant,
) -> io::Result<[bool; N]> {
    let mut polled = sources.map(|source| PollFd::new(source, PollFlags::POLLIN));
    let timeout = (deadline != Instant::NEVER).then(|| TimeSpec::from_duration(deadline - clock::mono()));
    match ppoll(&mut polled, timeout, None) {
        Ok(_) => Ok(polled.map(|source| source.any().unwrap_or(true))),
        Err(nix::Error::EINTR) => Ok([false; N]),
        Err(error) => Err(error.into()),
    }
}

/// As [`wait_readable`], for a thread that waits on the same sources thousands of times a second. The kernel
/// keeps them between waits, and looks only at those that have news.
#[derive(Debug)]
pub struct Watch<const N: usize>(Epoll);

impl<const N: usize> Watch<N> {
    pub fn new(sources: [BorrowedFd<'_>; N]) -> io::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        for (source, place) in sources.into_iter().zip(0..) {
            epoll.add(source, EpollEvent::new(EpollFlags::EPOLLIN, place))?;
        }
        Ok(Self(epoll))
    }

    /// Says which sources need reading. Unless it `may_sleep`, it only looks.
    pub fn wait(&self, may_sleep: bool) -> io::Result<[bool; N]> {
        let (mut events, mut readable) = ([EpollEvent::empty(); N], [false; N]);
        match self.0.wait(&mut events, if may_sleep { EpollTimeout::NONE } else { EpollTimeout::ZERO }) {
            Ok(count) => events[..count].iter().for_each(|event| readable[event.data() as usize] = true),
            Err(nix::Error::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(readable)
    }
}

/// Readable from `wake` until `clear`.
#[derive(Debug)]
pub struct WakeFd(EventFd);

impl WakeFd {
    pub fn new() -> io::Result<Self> {
        Ok(Self(EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?))
    }

    pub fn wake(&self) {
        // It fails only if the counter is full, and then it is readable already.
        let _ = self.0.write(1);
    }

    pub fn clear(&self) {
        // It fails only if it is clear already.
        let _ = self.0.read();
    }
}

impl AsFd for WakeFd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Readable from its deadline on. A timeout on each wait would set and cancel a hardware timer for
/// every packet that ends one, which is a fifth of what waking costs on a virtual machine.
///
/// While a time daemon slews the clock, it is early or late by that share of the wait.
#[derive(Debug)]
pub struct Alarm {
    timer: TimerFd,
    deadline: Instant,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            timer: TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?,
            deadline: Instant::NEVER,
        })
    }

    /// It costs nothing if the deadline is the same as before.
    pub fn set(&mut self, deadline: Instant) -> io::Result<()> {
        if std::mem::replace(&mut self.deadline, deadline) != deadline {
            let at = clock::on_timer_clock(deadline);
            self.timer.set(Expiration::OneShot(at), TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
        }
        Ok(())
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_alarm_is_readable_from_its_deadline_until_it_is_moved() {
        let mut alarm = Alarm::new().unwrap();
        for deadline in [clock::mono() + Duration::from_millis(5), Instant::ZERO] {
            for _ in 0..2 {
                alarm.set(deadline).unwrap();
                assert_eq!(
                    wait_readable([alarm.as_fd()], clock::mono() + Duration::from_secs(20)).unwrap(),
                    [true]
                );
                assert!(clock::mono() >= deadline);
            }
            alarm.set(Instant::NEVER).unwrap();
            assert_eq!(wait_readable([alarm.as_fd()], Instant::ZERO).unwrap(), [false]);
        }
    }
}
