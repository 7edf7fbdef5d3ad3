//! Faults that the lab visits on a process.

use std::io;
use std::process::Child;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigHandler, Signal, kill, signal};
use nix::unistd::Pid;

/// Freezes a child, as a stalled machine would be.
pub fn pause(child: &Child) -> io::Result<()> {
    Ok(kill(Pid::from_raw(child.id() as i32), Signal::SIGSTOP)?)
}

pub fn resume(child: &Child) -> io::Result<()> {
    Ok(kill(Pid::from_raw(child.id() as i32), Signal::SIGCONT)?)
}

/// While `fail` is set, the kernel refuses every write of this process to a file, as on a full disk.
pub fn fail_file_writes(fail: bool) -> io::Result<()> {
    // SAFETY: ignoring a signal runs no handler.
    unsafe { signal(Signal::SIGXFSZ, SigHandler::SigIgn) }?;
    let (_, most) = getrlimit(Resource::RLIMIT_FSIZE)?;
    Ok(setrlimit(Resource::RLIMIT_FSIZE, if fail { 0 } else { most }, most)?)
}
