//! Signals as something to read, so that no handler interrupts a sending thread.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// SIGHUP.
    Reload,
    /// SIGTERM or SIGINT.
    Stop,
}

#[derive(Debug)]
pub struct Signals(SignalFd);

impl Signals {
    /// Call it before starting any thread: one that is running already would still be killed by them.
    pub fn catch() -> io::Result<Self> {
        let caught = SigSet::from_iter([Signal::SIGHUP, Signal::SIGTERM, Signal::SIGINT]);
        caught.thread_block()?;
        // A write past `ulimit -f` then fails as one to a full disk does.
        SigSet::from_iter([Signal::SIGXFSZ]).thread_block()?;
        Ok(Self(SignalFd::with_flags(&caught, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?))
    }

    /// Runs `start` with every signal blocked. A thread that it starts is never given one.
    pub fn withheld<T>(start: impl FnOnce() -> T) -> io::Result<T> {
        let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        let outcome = start();
        before.thread_set_mask()?;
        Ok(outcome)
    }

    /// Never blocks.
    pub fn take(&self) -> Option<Request> {
        let signal = self.0.read_signal().ok()??;
        Some(if signal.ssi_signo == Signal::SIGHUP as u32 { Request::Reload } else { Request::Stop })
    }
}

impl AsFd for Signals {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
