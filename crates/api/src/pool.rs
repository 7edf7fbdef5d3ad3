//! Threads for whatever reads much of the disk for a client, so that no trader waits behind it on the server's thread.
//! They start when they are first needed. See `journal/readers-off-the-server.md`.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, Condvar, Mutex, TryLockError, Weak};
use std::thread;

use crate::shared::lock;

const CORES_PER_THREAD: usize = 2;
/// With two, one slow read does not stop all readers.
const THREADS: [usize; 2] = [2, 8];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// Its client follows the present.
    Live,
    Past,
}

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
struct Queues {
    /// By urgency.
    jobs: [VecDeque<Weak<dyn Job>>; 2],
    /// The queue that is served next, if both have jobs. They take turns, so that neither starves.
    next: usize,
    threads: usize,
    idle: usize,
    is_stopping: bool,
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
        urgency: Urgency,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Loan<T> {
        let job = Arc::new(Mutex::new(Stage::Waiting(Box::new(work))));
        let mut queues = lock(&self.desk.queues);
        queues.jobs[urgency as usize].push_back(Arc::downgrade(&job) as Weak<dyn Job>);
        if queues.jobs.iter().map(VecDeque::len).sum::<usize>() > queues.idle
            && queues.threads < self.most_threads
        {
            let desk = Arc::clone(&self.desk);
            let spawned = thread::Builder::new().name("api-reader".into()).spawn(move || desk.serve());
            queues.threads += usize::from(spawned.is_ok());
        }
        // A process that may start no thread still serves its clients.
        if queues.threads == 0 {
            queues.jobs[urgency as usize].clear();
            job.run();
            (self.desk.on_done)();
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
    fn serve(&self) {
        while let Some(job) = self.next_job() {
            if let Some(job) = job.upgrade() {
                job.run();
                (self.on_done)();
            }
        }
    }

    fn next_job(&self) -> Option<Weak<dyn Job>> {
        let mut queues = lock(&self.queues);
        while !queues.is_stopping {
            for at in [queues.next, 1 - queues.next] {
                if let Some(job) = queues.jobs[at].pop_front() {
                    queues.next = 1 - at;
                    return Some(job);
                }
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
        let first = pool.lend(Urgency::Past, move || (began.send(0), gate.recv()));
        assert_eq!(order.recv(), Ok(0));
        let mut loans = Vec::from_iter((1..=6).map(|number| {
            let (ran, urgency) = (ran.clone(), if number > 4 { Urgency::Live } else { Urgency::Past });
            pool.lend(urgency, move || ran.send(number).map(|()| number))
        }));
        loans.remove(2);
        assert!(first.take().is_none() && loans[0].take().is_none());
        drop(open);
        assert_eq!(ends.iter().take(6).count(), 6);
        assert_eq!(Vec::from_iter(order.try_iter()), [5, 1, 6, 2, 4]);
        assert_eq!([loans[0].take(), loans[0].take()], [Some(Ok(1)), None]);
    }
}
