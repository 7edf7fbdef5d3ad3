//! The core on which the process's most urgent thread last ran, which its other threads leave to it.
//!
//! Linux expects a waker to sleep soon. On a virtual machine, whose halted cores look taken, it often runs a woken thread
//! on a core that is at work, and each then waits there for the other's whole turn. So the seated thread holds on to its
//! core. Once it has had to wait there, it lets go for a while, so that the kernel can move it away from another process.
//! It then moves the enrolled threads off its new core, before it wakes any. See journal/the-seat.md.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_types::Instant;
use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::{Pid, gettid};

use super::clock;

/// Where cores are so few that the seated thread moves all the time, it clears them for one part in so many of its time.
const CLEARING_ONE_PART_IN: u32 = 100;
/// It may save up this much of its time for that.
const SAVED_UP: Duration = Duration::from_millis(200);
/// So many cores, besides the seat, are never given to one thread.
const SHARED_CORES: usize = 2;
/// So often the seated thread asks the kernel how long it has waited for its core.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// It lets go of a core for which it has waited for more than one part in so many of the time.
const WAITING_ONE_PART_IN: u32 = 50;
/// A thread that cannot run cannot let go, so [`sweep`] ends a hold that has had no review for this long.
const HOLD_LAPSES_AFTER: Duration = Duration::from_millis(300);
/// It stays free for twice as long each time, up to this, so it seldom holds a core on a machine that has none to spare.
const LONGEST_FREEDOM: Duration = Duration::from_secs(60);

struct Room {
    /// The seated thread and its core.
    seat: Option<(Pid, usize)>,
    /// While it holds on to that core: all that it may use.
    held_from: Option<CpuSet>,
    reviewed_at: Instant,
    /// Each leaves before it ends, since another process may then be given its id.
    enrolled: Vec<Pid>,
    /// Those of them that [keep apart](keep_apart), each with its core.
    apart: Vec<(Pid, usize)>,
}

static ROOM: Mutex<Room> = Mutex::new(Room {
    seat: None,
    held_from: None,
    reviewed_at: Instant::ZERO,
    enrolled: Vec::new(),
    apart: Vec::new(),
});

fn room() -> MutexGuard<'static, Room> {
    ROOM.lock().expect("no thread panics with the lock")
}

/// Held by the seated thread. A process has one at most.
#[derive(Debug, Default)]
pub struct Seat {
    cleared: Option<usize>,
    rested_at: Instant,
    /// The kernel's account of the thread.
    account: Option<File>,
    /// The last review, and how long the thread had waited by then.
    reviewed: (Instant, Duration),
    hold: Hold,
}

/// When to hold on to a core.
#[derive(Debug, Default)]
struct Hold {
    free_until: Instant,
    freedom: Duration,
}

impl Hold {
    /// The thread has `waited` for a core, in the `span` before `now`.
    fn is_wanted(&mut self, now: Instant, span: Duration, waited: Duration, is_holding: bool) -> bool {
        if is_holding && waited * WAITING_ONE_PART_IN > span {
            self.freedom = (2 * self.freedom).clamp(REVIEW_EVERY, LONGEST_FREEDOM);
            self.free_until = now + self.freedom;
        } else if is_holding {
            self.freedom -= self.freedom / 8;
        }
        now >= self.free_until
    }
}

impl Seat {
    /// Call it after each sleep. It seldom makes a system call unless the thread has moved, and waits for no lock.
    pub fn keep(&mut self, now: Instant) {
        let Ok(core) = sched_getcpu() else { return };
        if self.cleared != Some(core)
            && now + SAVED_UP >= self.rested_at
            && let Ok(mut room) = ROOM.try_lock()
        {
            room.let_go();
            room.seat = Some((gettid(), core));
            if let Some(place) = room.apart.iter().position(|it| it.1 == core) {
                let (thread, _) = room.apart.swap_remove(place);
                if is_on_only(thread, core) {
                    room.set_apart(thread);
                }
            }
            self.cleared = room.clear(room.enrolled.iter().copied()).map(|()| core);
            self.rested_at = self.rested_at.max(now) + (clock::mono() - now) * CLEARING_ONE_PART_IN;
        }
        if now >= self.reviewed.0 + REVIEW_EVERY {
            self.review(now, core);
        }
    }

    /// Where the kernel keeps no account, the thread never holds on.
    fn review(&mut self, now: Instant, core: usize) -> Option<()> {
        let mut room = ROOM.try_lock().ok()?;
        let (then, before) = self.reviewed;
        (self.reviewed.0, room.reviewed_at) = (now, now);
        self.reviewed.1 = self.waited()?;
        let waited = self.reviewed.1.saturating_sub(before);
        if !self.hold.is_wanted(now, now - then, waited, room.held_from.is_some()) {
            room.let_go()
        } else if self.cleared == Some(core) && room.held_from.is_none() {
            room.hold()
        } else {
            None
        }
    }

    fn waited(&mut self) -> Option<Duration> {
        self.account = self.account.take().or_else(|| File::open("/proc/thread-self/schedstat").ok());
        let mut text = [0; 64];
        let length = self.account.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut figures = str::from_utf8(&text[..length]).ok()?.split_whitespace().map(str::parse);
        figures.next()?.ok().filter(|&ran_ns| ran_ns > 0)?;
        figures.next()?.ok().map(Duration::from_nanos)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut room = room();
        room.let_go();
        room.seat = None;
    }
}

impl Room {
    /// The cores that the seated thread may use. If somebody else has placed it since it took hold, that stands.
    fn all_cores(&self) -> Option<CpuSet> {
        let (seated, core) = self.seat?;
        let its = sched_getaffinity(seated).ok()?;
        Some(self.held_from.filter(|_| Some(its) == only(core) && !self.is_crowded()).unwrap_or(its))
    }

    /// No enrolled thread inherits a hold. So if all of them have just the seat's core, somebody else has put them there.
    fn is_crowded(&self) -> bool {
        let Some((seated, core)) = self.seat else { return false };
        let mut others = self.enrolled.iter().filter(|&&it| it != seated).peekable();
        others.peek().is_some() && others.all(|&it| is_on_only(it, core))
    }

    fn hold(&mut self) -> Option<()> {
        let ((seated, core), all) = (self.seat?, self.all_cores()?);
        all.is_set(core).ok().filter(|&it| it)?;
        sched_setaffinity(seated, &only(core)?).ok().map(|()| self.held_from = Some(all))
    }

    fn let_go(&mut self) -> Option<()> {
        let all = self.held_from.and_then(|_| self.all_cores())?;
        self.held_from = None;
        sched_setaffinity(self.seat?.0, &all).ok()
    }

    /// Gives `thread` a core that neither the seated thread has nor another that keeps apart, or else all but the seat.
    fn set_apart(&mut self, thread: Pid) -> Option<()> {
        let ((_, seat), mut others) = (self.seat?, self.all_cores()?);
        others.unset(seat).ok()?;
        let free = Vec::from_iter(cores_of(&others).filter(|&core| self.apart.iter().all(|it| it.1 != core)));
        if free.len() > SHARED_CORES {
            // By its id, so that nodes which share a machine do not all pick the same.
            let core = free[thread.as_raw() as usize % free.len()];
            others = CpuSet::new();
            others.set(core).ok()?;
            self.apart.push((thread, core));
        }
        sched_setaffinity(thread, &others).ok()
    }

    /// Confines `threads` to the seated one's other cores. None if it has no other.
    fn clear(&self, threads: impl Iterator<Item = Pid>) -> Option<()> {
        let (seated, core) = self.seat?;
        let all = self.all_cores()?;
        let (cores, mut others) = (Vec::from_iter(cores_of(&all)), all);
        cores.get(1).and_then(|_| others.unset(core).ok())?;
        let inherited = self.held_from.and(only(core));
        // A thread that somebody else has placed stays where it is.
        let is_ours = |its: CpuSet| {
            let mut whole = its;
            let lacking = cores.iter().filter(|&&core| its.is_set(core) != Ok(true));
            lacking.map(|&core| whole.set(core)).count() <= 1 && whole == all
        };
        for thread in threads.filter(|&it| it != seated) {
            let has_inherited = |its| Some(its) == inherited && !self.enrolled.contains(&thread);
            if sched_getaffinity(thread)
                .is_ok_and(|its| its != others && (is_ours(its) || has_inherited(its)))
            {
                let _ = sched_setaffinity(thread, &others);
            }
        }
        Some(())
    }
}

struct Enrolment(Pid);

impl Drop for Enrolment {
    fn drop(&mut self) {
        let mut room = room();
        room.enrolled.retain(|&it| it != self.0);
        room.apart.retain(|it| it.0 != self.0);
    }
}

/// From now until it ends, the calling thread leaves the seat at once wherever that moves. A second call costs nothing.
pub fn enrol() {
    thread_local! {
        static ENROLMENT: Enrolment = {
            let (mut room, me) = (room(), gettid());
            room.clear(std::iter::once(me));
            room.enrolled.push(me);
            Enrolment(me)
        };
    }
    ENROLMENT.with(|_| ());
}

/// For threads that wake together and must all run at once. Linux would wake some on one core, and leave others idle. So
/// each that calls this keeps to a core of its own, until the seat moves there. See journal/the-busiest-sender.md.
pub fn keep_apart() {
    enrol();
    room().set_apart(gettid());
}

/// Starts a thread that has [enrolled](enrol).
pub fn spawn<T: Send + 'static>(
    name: impl Into<String>,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    // It would begin on its parent's one core, and wait there. The next review takes hold again.
    if let Some(mut room) = Some(room()).filter(|it| it.seat.is_some_and(|(seated, _)| seated == gettid())) {
        room.let_go();
    }
    std::thread::Builder::new().name(name.into()).spawn(|| {
        enrol();
        work()
    })
}

/// Moves the threads that seldom run, and so have not enrolled, and frees a seated thread that is starved. It takes up to a millisecond.
pub fn sweep() {
    let is_taken = {
        let mut room = room();
        if clock::mono() > room.reviewed_at + HOLD_LAPSES_AFTER {
            room.let_go();
        }
        room.seat.is_some()
    };
    let Some(Ok(threads)) = is_taken.then(|| std::fs::read_dir("/proc/self/task")) else { return };
    for thread in threads.flatten().filter_map(|it| own_id(&it.path())) {
        room().clear(std::iter::once(thread));
    }
}

/// The name of a thread's folder may be its id in an outer namespace, which here is another thread's or nobody's.
fn own_id(folder: &Path) -> Option<Pid> {
    let status = std::fs::read_to_string(folder.join("status")).ok()?;
    let id = status.lines().find_map(|it| it.strip_prefix("NSpid:"))?.split_whitespace().last()?;
    id.parse().ok().map(Pid::from_raw)
}

fn only(core: usize) -> Option<CpuSet> {
    let mut set = CpuSet::new();
    set.set(core).ok().map(|()| set)
}

fn is_on_only(thread: Pid, core: usize) -> bool {
    sched_getaffinity(thread).ok() == only(core)
}

pub(super) fn cores_of(set: &CpuSet) -> impl Iterator<Item = usize> {
    (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, sync_channel};

    use super::*;

    fn cores(thread: Pid) -> Vec<usize> {
        cores_of(&sched_getaffinity(thread).unwrap()).collect()
    }

    fn place(thread: Pid, cores: &[usize]) {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core).unwrap());
        sched_setaffinity(thread, &set).unwrap();
    }

    /// It ends once the receiver is dropped.
    fn start(enrols: bool) -> (Pid, Receiver<Pid>, JoinHandle<()>) {
        let (tell, told) = sync_channel(0);
        let work = move || while tell.send(gettid()).is_ok() {};
        let thread = if enrols { spawn("enrolled", work).unwrap() } else { std::thread::spawn(work) };
        (told.recv().unwrap(), told, thread)
    }

    fn take_hold(seat: &mut Seat) -> usize {
        seat.keep(clock::mono());
        while room().held_from.is_none() && cores(gettid()).len() > 1 {
            (seat.reviewed.0, seat.rested_at) = Default::default();
            seat.keep(clock::mono());
        }
        room().seat.unwrap().1
    }

    #[test]
    fn a_process_that_is_pinned_to_the_held_core_stays_there() {
        let (mut seat, others) = (Seat::default(), [start(true), start(true), start(false)]);
        let threads = Vec::from_iter(others.iter().map(|it| it.0).chain([gettid()]));
        let core = take_hold(&mut seat);
        threads.iter().for_each(|&it| place(it, &[core]));
        sweep();
        drop(seat);
        assert_eq!(Vec::from_iter(threads.into_iter().map(cores)), [[core]; 4]);
    }

    #[test]
    fn a_thread_that_no_longer_gets_to_run_is_freed_of_its_hold() {
        let (all, mut seat) = (cores(gettid()), Seat::default());
        take_hold(&mut seat);
        room().reviewed_at = clock::mono() - HOLD_LAPSES_AFTER;
        sweep();
        assert_eq!(cores(gettid()), all);
    }

    #[test]
    fn threads_leave_the_seat_wherever_it_moves_unless_they_have_been_pinned() {
        let (me, all, mut seat) = (gettid(), cores(gettid()), Seat::default());
        let without = |core| Vec::from_iter(all.iter().copied().filter(|&it| it != core || all.len() == 1));
        let move_to = |seat: &mut Seat, core| {
            while room().seat != Some((me, core)) {
                place(me, &[core]);
                place(me, &all);
                seat.rested_at = Instant::ZERO;
                seat.keep(clock::mono());
            }
        };
        seat.hold.free_until = Instant::NEVER;
        let (enrolled, other, pinned) = (start(true), start(false), start(true));
        place(pinned.0, &all[..1]);
        for &core in &all {
            move_to(&mut seat, core);
            assert_eq!((cores(enrolled.0), cores(start(true).0)), (without(core), without(core)));
            assert_eq!(cores(me), all);
            assert!(all.len() <= 2 || cores(pinned.0) == all[..1]);
        }

        assert_eq!(cores(other.0), all);
        sweep();
        assert_eq!(cores(other.0), cores(enrolled.0));

        seat.rested_at = clock::mono() + Duration::from_secs(3600);
        let before = cores(enrolled.0);
        place(me, &all[..1]);
        place(me, &all);
        seat.keep(clock::mono());
        assert_eq!(cores(enrolled.0), before, "a seat that has spent its time is not cleared");

        drop(enrolled.1);
        enrolled.2.join().unwrap();
        assert!(!room().enrolled.contains(&enrolled.0));

        seat = Seat::default();
        drop(pinned.1);
        pinned.2.join().unwrap();
        let core = take_hold(&mut seat);
        let child = start(false);
        room().reviewed_at = clock::mono() + Duration::from_secs(3600);
        sweep();
        assert_eq!((cores(me), cores(child.0)), (vec![core], without(core)));
        assert_eq!((cores(start(true).0), cores(me)), (without(core), all.clone()));

        let core = take_hold(&mut seat);
        place(me, &without(core));
        drop(seat);
        assert_eq!(cores(me), without(core), "an operator's choice stands");
    }

    #[test]
    fn a_core_that_must_be_shared_is_seldom_held_and_a_clear_one_nearly_always() {
        let held_share = |waits: fn(u32) -> bool| {
            let (mut hold, mut is_holding) = (Hold::default(), false);
            let held = (0..6000).filter(|&review| {
                let waited = REVIEW_EVERY / if waits(review) { 10 } else { 1000 };
                let now = Instant::ZERO + REVIEW_EVERY * review;
                is_holding = hold.is_wanted(now, REVIEW_EVERY, waited, is_holding);
                is_holding
            });
            held.count() as f64 / 6000.0
        };
        assert!(held_share(|_| true) < 0.005);
        assert!(held_share(|review| review % 50 == 0) > 0.95);
    }

    #[test]
    fn threads_that_keep_apart_share_no_core_with_each_other_or_the_seat() {
        let (me, all, mut seat) = (gettid(), cores(gettid()), Seat::default());
        seat.keep(clock::mono());
        let start = |_| {
            let (tell, told) = sync_channel(0);
            std::thread::spawn(move || {
                keep_apart();
                while tell.send(gettid()).is_ok() {}
            });
            (told.recv().unwrap(), told)
        };
        let threads = Vec::from_iter((0..all.len().saturating_sub(1 + SHARED_CORES)).map(start));
        for &core in &all {
            while room().seat != Some((me, core)) {
                place(me, &[core]);
                place(me, &all);
                seat.rested_at = Instant::ZERO;
                seat.keep(clock::mono());
            }
            let taken = Vec::from_iter(threads.iter().flat_map(|it| cores(it.0)).chain([core]));
            let distinct = std::collections::BTreeSet::from_iter(&taken);
            assert_eq!([taken.len(), distinct.len()], [threads.len() + 1; 2]);
        }
    }
}
