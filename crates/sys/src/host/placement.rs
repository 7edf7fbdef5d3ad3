//! Keeping one thread out of another's way.

use std::path::Path;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::Relaxed};

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::{Pid, gettid};

/// The core on which one thread last ran, which the process's other threads leave to it.
///
/// Linux expects a waker to sleep soon. On a virtual machine, whose halted cores look taken, it often runs a woken thread
/// on its waker's core, and each then waits there for the other's whole turn. The seated thread is not pinned, so the kernel
/// can still move it away from another process.
#[derive(Debug, Default)]
pub struct Seat {
    /// Zero until a thread has sat.
    thread: AtomicI32,
    core: AtomicUsize,
}

impl Seat {
    /// Only one thread calls this. It makes no system call, and is true if that thread has moved.
    pub fn sit(&self) -> bool {
        let Ok(core) = sched_getcpu() else { return false };
        let has_moved = self.core.load(Relaxed) != core || self.thread.load(Relaxed) == 0;
        if has_moved {
            self.core.store(core, Relaxed);
            self.thread.store(gettid().as_raw(), Relaxed);
        }
        has_moved
    }

    /// Confines the other threads to the seated one's other cores.
    pub fn clear(&self) {
        let is_taken = self.thread.load(Relaxed) != 0;
        let Some(Ok(threads)) = is_taken.then(|| std::fs::read_dir("/proc/self/task")) else { return };
        self.clear_of(threads.flatten().filter_map(|it| own_id(&it.path())));
    }

    fn clear_of(&self, threads: impl Iterator<Item = i32>) -> Option<()> {
        let seated = self.thread.load(Relaxed);
        let all = sched_getaffinity(Pid::from_raw(seated)).ok()?;
        let (cores, mut others) = (Vec::from_iter(cores_of(&all)), all);
        others.unset(self.core.load(Relaxed)).ok()?;
        for thread in threads.filter(|&it| it != seated).map(Pid::from_raw) {
            // A thread that somebody else has placed stays where it is.
            let is_ours = |its: CpuSet| {
                let lacking = cores.iter().filter(|&&core| its.is_set(core) != Ok(true)).count();
                lacking <= 1 && cores_of(&its).count() + lacking == cores.len()
            };
            if sched_getaffinity(thread).is_ok_and(|its| its != others && is_ours(its)) {
                // The kernel refuses an empty set, and the thread then stays as it was.
                let _ = sched_setaffinity(thread, &others);
            }
        }
        Some(())
    }
}

/// The name of a thread's folder may be its id in an outer namespace, which here is another thread's or nobody's.
fn own_id(folder: &Path) -> Option<i32> {
    let status = std::fs::read_to_string(folder.join("status")).ok()?;
    status.lines().find_map(|it| it.strip_prefix("NSpid:"))?.split_whitespace().last()?.parse().ok()
}

fn cores_of(set: &CpuSet) -> impl Iterator<Item = usize> {
    (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true))
}

/// Makes the calling thread, and those that it starts, give way to the others.
pub fn lower_priority(by: i32) {
    // SAFETY: it takes no pointer. On Linux it acts on the calling thread alone.
    unsafe { libc::nice(by) };
}

/// Whether the kernel may back this process's memory with huge pages, from now on.
pub fn allow_huge_pages(is_allowed: bool) {
    // Only a seccomp filter can refuse this.
    let _ = nix::sys::prctl::set_thp_disable(!is_allowed);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_leaves_the_seat_wherever_that_moves_unless_it_has_been_pinned() {
        let cores = |thread| Vec::from_iter(cores_of(&sched_getaffinity(Pid::from_raw(thread)).unwrap()));
        let (tell, told) = std::sync::mpsc::sync_channel(0);
        let thread = std::thread::spawn(move || while tell.send(gettid().as_raw()).is_ok() {});
        let (other, all, seat) = (told.recv().unwrap(), cores(0), Seat::default());
        assert!(seat.sit());
        assert_eq!(own_id(Path::new("/proc/thread-self")), Some(gettid().as_raw()));
        for &core in &all {
            seat.core.store(core, Relaxed);
            seat.clear_of([other, gettid().as_raw()].into_iter());
            assert_eq!(
                cores(other),
                Vec::from_iter(all.iter().copied().filter(|&it| it != core || all.len() == 1))
            );
            assert_eq!(cores(0), all);
        }
        if all.len() > 2 {
            let mut one = CpuSet::new();
            one.set(all[0]).unwrap();
            sched_setaffinity(Pid::from_raw(other), &one).unwrap();
            seat.clear_of([other].into_iter());
            assert_eq!(cores(other), all[..1]);
        }
        drop(told);
        thread.join().unwrap();
    }
}
