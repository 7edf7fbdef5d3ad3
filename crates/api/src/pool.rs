//! Threads for whatever reads much of the disk for a client, so that no trader waits behind it on the server's thread.
//! They start when they are first needed. See `journal/readers-off-the-server.md`.
//!
//! Each token is charged for the time that its work takes, and the one that has had least goes first.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, Condvar, Mutex, TryLockError, Weak};
use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::access::Sender;
use crate::shared::lock;

const CORES_PER_THREAD: usize = 2;
/// With two, one slow read does not stop all readers.
const THREADS: [usize; 2] = [2, 8];
/// How far behind the others a token can be put. A read may have been slow through no fault of its own.
const MOST_DEBT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// Its client follows the present.
    Live,
    Past,
    /// It reads a large bookmark, in one long step. Those hold one thread for each token, and half of all.
    Bookmark,
}

const URGENCIES: [Urgency; 3] = [Urgency::Live, Urgency::Past, Urgency::Bookmark];

/// The token that pays for some work, and the kind of that. The node itself has no token.
pub type Claim = (Option<Sender>, Urgency);

/// Work that a thread has been given. Dropping it cancels work that has not begun.
pub struct Loan<T>(Arc<Mutex<Stage<T>>>);

enum Stage<T> {
    Waiting(Box<dyn FnOnce() -> T + Send>),
    Done(Option<T>),
}

trait Job: Send + Sync {
    fn run(&self);
}

impl<T: Send> Job for Mutex<Stage<T>> {
    fn run(&self) {
        let stage = &mut *lock(self);
        if let Stage::Waiting(work) = std::mem::replace(stage, Stage::Done(None)) {
            *stage = Stage::Done(Some(work()));
        }
    }
}

impl<T> Loan<T> {
    /// What the work has given, once it is over. It never waits.
    pub fn take(&self) -> Option<T> {
        match self.0.try_lock().as_deref_mut() {
            Ok(Stage::Done(outcome)) => outcome.take(),
            Ok(Stage::Waiting(_)) | Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Poisoned(_)) => panic!("a reader's thread has panicked"),
        }
    }
}

#[derive(Default)]
struct Account {
    /// By urgency.
    jobs: [VecDeque<Weak<dyn Job>>; URGENCIES.len()],
    /// The queue that is served next, if it has jobs. They take turns, so that none starves.
    next: usize,
    spent: Duration,
    reads_bookmark: bool,
}

impl Account {
    fn due(&self, may_read_bookmark: bool) -> Option<Urgency> {
        let is_allowed = |it| it != Urgency::Bookmark || may_read_bookmark && !self.reads_bookmark;
        let mut turns = URGENCIES.into_iter().cycle().skip(self.next).take(URGENCIES.len());
        turns.find(|&it| !self.jobs[it as usize].is_empty() && is_allowed(it))
    }
}

#[derive(Default)]
struct Queues {
    accounts: FxHashMap<Option<Sender>, Account>,
    /// What the account that was served last had spent. A token that has been idle begins there.
    par: Duration,
    waiting: usize,
    bookmarks: usize,
    threads: usize,
    idle: usize,
    is_stopping: bool,
}

impl Queues {
    fn take(&mut self, most_bookmarks: usize) -> Option<(Claim, Weak<dyn Job>)> {
        let may_read = self.bookmarks < most_bookmarks;
        let due = self.accounts.iter_mut().filter_map(|(&payer, it)| Some(((payer, it.due(may_read)?), it)));
        let (claim @ (_, urgency), account) = due.min_by_key(|it| it.1.spent)?;
        let job = account.jobs[urgency as usize].pop_front()?;
        (account.next, self.par) = (urgency as usize + 1, self.par.max(account.spent));
        self.waiting -= 1;
        if urgency == Urgency::Bookmark {
            account.reads_bookmark = true;
            self.bookmarks += 1;
        }
        Some((claim, job))
    }

    fn charge(&mut self, (payer, urgency): Claim, took: Duration) {
        let account = self.accounts.entry(payer).or_default();
        account.spent = (account.spent + took).min(self.par + MOST_DEBT);
        if urgency == Urgency::Bookmark {
            account.reads_bookmark = false;
            self.bookmarks -= 1;
        }
    }
}

struct Desk {
    queues: Mutex<Queues>,
    has_jobs: Condvar,
    on_done: Box<dyn Fn() + Send + Sync>,
}

/// Dropping it lets its threads end. It does not wait for them, since a disk can hang.
pub struct Pool {
    desk: Arc<Desk>,
    most_threads: usize,
}

impl Pool {
    pub fn new(on_done: impl Fn() + Send + Sync + 'static) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let desk = Desk { queues: Mutex::default(), has_jobs: Condvar::new(), on_done: Box::new(on_done) };
        Self { desk: Arc::new(desk), most_threads: (cores / CORES_PER_THREAD).clamp(THREADS[0], THREADS[1]) }
    }

    pub fn lend<T: Send + 'static>(
        &self,
        (payer, urgency): Claim,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Loan<T> {
        let job = Arc::new(Mutex::new(Stage::Waiting(Box::new(work))));
        let mut queues = lock(&self.desk.queues);
        if queues.waiting >= queues.idle && queues.threads < self.most_threads {
            let (desk, most_bookmarks) = (Arc::clone(&self.desk), (self.most_threads / 2).max(1));
            let spawned = evencast_sys::host::seat::spawn("api-reader", move || desk.serve(most_bookmarks));
            queues.threads += usize::from(spawned.is_ok());
        }
        // A process that may start no thread still serves its clients.
        if queues.threads == 0 {
            job.run();
            (self.desk.on_done)();
        } else {
            let Queues { accounts, par, waiting, .. } = &mut *queues;
            let account = accounts.entry(payer).or_default();
            account.jobs[urgency as usize].push_back(Arc::downgrade(&job) as Weak<dyn Job>);
            (account.spent, *waiting) = (account.spent.max(*par), *waiting + 1);
        }
        drop(queues);
        self.desk.has_jobs.notify_one();
        Loan(job)
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        lock(&self.desk.queues).is_stopping = true;
        self.desk.has_jobs.notify_all();
    }
}

impl Desk {
    fn serve(&self, most_bookmarks: usize) {
        let mut last = None;
        while let Some((claim, job)) = self.next_job(last, most_bookmarks) {
            let began = Instant::now();
            if let Some(job) = job.upgrade() {
                job.run();
                (self.on_done)();
            }
            last = Some((claim, began.elapsed()));
        }
    }

    fn next_job(
        &self,
        last: Option<(Claim, Duration)>,
        most_bookmarks: usize,
    ) -> Option<(Claim, Weak<dyn Job>)> {
        let mut queues = lock(&self.queues);
        if let Some((claim, took)) = last {
            queues.charge(claim, took);
            // This thread may take other work than the bookmark that has waited for it.
            if claim.1 == Urgency::Bookmark {
                self.has_jobs.notify_one();
            }
        }
        while !queues.is_stopping {
            if let Some(next) = queues.take(most_bookmarks) {
                return Some(next);
            }
            queues.idle += 1;
            queues = self.has_jobs.wait(queues).expect("no thread panics with the lock");
            queues.idle -= 1;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn live_work_passes_a_backlog_without_starving_it_and_dropped_work_never_runs() {
        let ((done, ends), (ran, order), (open, gate)) = (channel(), channel(), channel::<()>());
        let mut pool = Pool::new(move || _ = done.send(()));
        pool.most_threads = 1;
        let began = ran.clone();
        let first = pool.lend((None, Urgency::Past), move || (began.send(0), gate.recv()));
        assert_eq!(order.recv(), Ok(0));
        let mut loans = Vec::from_iter((1..=6).map(|number| {
            let (ran, urgency) = (ran.clone(), if number > 4 { Urgency::Live } else { Urgency::Past });
            pool.lend((None, urgency), move || ran.send(number).map(|()| number))
        }));
        loans.remove(2);
        assert!(first.take().is_none() && loans[0].take().is_none());
        drop(open);
        assert_eq!(ends.iter().take(6).count(), 6);
        assert_eq!(Vec::from_iter(order.try_iter()), [5, 1, 6, 2, 4]);
        assert_eq!([loans[0].take(), loans[0].take()], [Some(Ok(1)), None]);
    }

    #[test]
    fn a_tokens_bookmarks_hold_one_thread_and_all_of_them_hold_half() {
        let ((ran, order), (open, gate)) = (channel(), channel::<()>());
        let (mut pool, gate) = (Pool::new(|| ()), Arc::new(Mutex::new(gate)));
        pool.most_threads = 4;
        let lend = |token, urgency| {
            let (ran, gate) = (ran.clone(), Arc::clone(&gate));
            pool.lend((Some(Sender(token)), urgency), move || {
                ran.send((token, urgency == Urgency::Bookmark)).unwrap();
                (urgency == Urgency::Bookmark).then(|| lock(&gate).recv())
            })
        };
        let mut loans = Vec::new();
        for (token, next) in [(1, (1, true)), (2, (2, true)), (3, (3, false))] {
            loans.extend((0..8).map(|_| lend(token, Urgency::Bookmark)));
            loans.extend((token == 3).then(|| lend(token, Urgency::Live)));
            assert_eq!(order.recv(), Ok(next));
        }
        drop(open);
        assert_eq!(order.iter().take(22).filter(|it| it.1).count(), 22);
    }

    #[test]
    fn the_token_that_has_had_least_time_goes_first() {
        let (mut queues, job) = (Queues::default(), Arc::new(Mutex::new(Stage::Done(Some(())))));
        for token in (0..200).map(|it| Some(Sender(it % 2))) {
            queues.accounts.entry(token).or_default().jobs[0]
                .push_back(Arc::downgrade(&job) as Weak<dyn Job>);
            queues.waiting += 1;
        }
        let mut served = [0; 2];
        for _ in 0..100 {
            let (claim, _) = queues.take(1).unwrap();
            let token = claim.0.unwrap().0 as usize;
            queues.charge(claim, Duration::from_millis([9, 1][token]));
            served[token] += 1;
        }
        assert_eq!(served, [10, 90]);
    }
}
