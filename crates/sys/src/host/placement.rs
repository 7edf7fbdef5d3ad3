//! Keeping one thread out of another's way.

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::{Pid, gettid};

/// A thread of this process that works beside the one that wakes it.
#[derive(Clone, Copy, Debug)]
pub struct Partner(Pid);

impl Partner {
    /// The calling thread.
    pub fn current() -> Self {
        Self(gettid())
    }

    /// Confines it to the caller's other cores, if the caller has any.
    ///
    /// Linux expects a waker to sleep soon. On a virtual machine, whose halted cores look taken, it often
    /// queues the woken thread behind its waker, where that waits for milliseconds.
    pub fn keep_apart(self) {
        let others = || -> nix::Result<CpuSet> {
            let mut cores = sched_getaffinity(Pid::from_raw(0))?;
            cores.unset(sched_getcpu()?)?;
            Ok(cores)
        };
        // The kernel refuses an empty set, and the thread then stays as it was.
        let _ = others().and_then(|cores| sched_setaffinity(self.0, &cores));
    }
}

/// Makes the calling thread, and those that it starts, give way to the others.
pub fn lower_priority(by: i32) {
    // SAFETY: it takes no pointer. On Linux it acts on the calling thread alone.
    unsafe { libc::nice(by) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partner_loses_one_core_however_often_it_is_kept_apart_and_never_its_last() {
        let count = |thread| {
            let cores = sched_getaffinity(thread).unwrap();
            (0..CpuSet::count()).filter(|&core| cores.is_set(core) == Ok(true)).count()
        };
        let (tell, told) = std::sync::mpsc::sync_channel(0);
        let thread = std::thread::spawn(move || while tell.send(Partner::current()).is_ok() {});
        let (partner, all) = (told.recv().unwrap(), count(Pid::from_raw(0)));
        for _ in 0..3 {
            partner.keep_apart();
            assert_eq!(count(partner.0), (all - 1).max(1));
        }
        drop(told);
        thread.join().unwrap();
    }
}
