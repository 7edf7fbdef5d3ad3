//! Running this program afresh in the same process, so that whatever supervises it notices nothing.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// The process's id, and then each descriptor that its last run has left to this one.
const VARIABLE: &str = "EVENCAST_LISTENERS";

static BEQUEATHED: Mutex<Vec<OwnedFd>> = Mutex::new(Vec::new());

/// Keeps a listening socket open for the next run, so that whoever connects meanwhile waits and is not refused.
pub fn bequeath(listener: OwnedFd) {
    BEQUEATHED.lock().expect("no thread panics with the lock").push(listener);
}

fn left_by_last_run() -> Option<Vec<RawFd>> {
    let text = std::env::var(VARIABLE).ok()?;
    let mut numbers = text.split(' ').map_while(|it| it.parse::<RawFd>().ok());
    (numbers.next() == Some(Pid::this().as_raw())).then(|| numbers.collect())
}

/// Whether this process has run the program before.
pub fn is_relaunched() -> bool {
    left_by_last_run().is_some()
}

/// What the last run of this process has bequeathed, in that order. Only the first call gets any.
pub fn inherit() -> Vec<OwnedFd> {
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    let numbers =
        left_by_last_run().filter(|_| !IS_TAKEN.swap(true, Ordering::Relaxed)).into_iter().flatten();
    // SAFETY: this very process has left them open across its `exec`, and they are taken once.
    let listeners = numbers.map(|it| unsafe { OwnedFd::from_raw_fd(it) });
    listeners.filter(|it| fcntl(it, FcntlArg::F_SETFD(FdFlag::FD_CLOEXEC)).is_ok()).collect()
}

/// The cores for the next run. A [`Seat`](super::seat::Seat) takes one of the process's from most threads.
pub struct Launch(Option<CpuSet>);

impl Launch {
    /// Call it on the seated thread, once that has left its seat.
    pub fn note() -> Self {
        Self(sched_getaffinity(Pid::from_raw(0)).ok())
    }

    /// It returns only if it fails.
    pub fn repeat(self) -> io::Error {
        if let (Some(seated), Ok(mut cores)) = (self.0, sched_getaffinity(Pid::from_raw(0))) {
            for core in super::seat::cores_of(&seated) {
                let _ = cores.set(core);
            }
            let _ = sched_setaffinity(Pid::from_raw(0), &cores);
        }
        // An upgrade may have replaced the file.
        let program =
            std::env::current_exe().ok().filter(|it| it.exists()).unwrap_or("/proc/self/exe".into());
        let listeners = BEQUEATHED.lock().expect("no thread panics with the lock");
        let kept = listeners.iter().filter(|&it| fcntl(it, FcntlArg::F_SETFD(FdFlag::empty())).is_ok());
        let numbers = std::iter::once(Pid::this().as_raw()).chain(kept.map(AsRawFd::as_raw_fd));
        let numbers = Vec::from_iter(numbers.map(|it| it.to_string())).join(" ");
        let mut words = std::env::args_os();
        Command::new(program).arg0(words.next().unwrap_or_default()).args(words).env(VARIABLE, numbers).exec()
    }
}
