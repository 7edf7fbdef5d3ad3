//! Running this program afresh in the same process, so that whatever supervises it notices nothing.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// The cores that the process was started on. A [`Seat`](super::Seat) takes one of them from most threads.
pub struct Launch(Option<CpuSet>);

impl Launch {
    /// Call it before any thread has been placed.
    pub fn note() -> Self {
        Self(sched_getaffinity(Pid::from_raw(0)).ok())
    }

    /// It returns only if it fails.
    pub fn repeat(self) -> io::Error {
        if let Some(cores) = self.0 {
            let _ = sched_setaffinity(Pid::from_raw(0), &cores);
        }
        // An upgrade may have replaced the file.
        let program =
            std::env::current_exe().ok().filter(|it| it.exists()).unwrap_or("/proc/self/exe".into());
        let mut words = std::env::args_os();
        Command::new(program).arg0(words.next().unwrap_or_default()).args(words).exec()
    }
}
