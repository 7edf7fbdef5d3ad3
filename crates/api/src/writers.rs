//! Threads that hand orders to the subscribers that the core thread does not serve itself.
//!
//! A write that wakes a client costs far more than the bytes in it, so many subscribers need several threads.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle, Thread};

use crate::shared::{Shared, lock};

/// The core thread serves this many, the oldest, at a system call each.
pub const DIRECT_SUBSCRIBERS: usize = 4;
/// Waking a writer takes about as long as this many writes.
const SUBSCRIBERS_PER_WRITER: usize = 4;
const CORES_PER_WRITER: usize = 2;
const MAX_WRITERS: usize = 8;

pub struct Writers {
    /// The last is the first writer.
    threads: Vec<JoinHandle<()>>,
    is_stopping: Arc<AtomicBool>,
}

impl Writers {
    pub fn start(shared: &Arc<Shared>) -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let count = (cores / CORES_PER_WRITER).clamp(1, MAX_WRITERS);
        let mut writers = Self { threads: Vec::new(), is_stopping: Arc::default() };
        for place in (0..count).rev() {
            let followers = [2 * place + 1, 2 * place + 2].into_iter().filter(|&it| it < count);
            let followers = followers.map(|it| (it, writers.threads[count - 1 - it].thread().clone()));
            let writer = Writer { place, count, followers: followers.collect(), shared: Arc::clone(shared) };
            let is_stopping = Arc::clone(&writers.is_stopping);
            writers.threads.push(evencast_sys::host::seat::spawn("writer", move || {
                while !is_stopping.load(SeqCst) {
                    writer.serve();
                    thread::park();
                }
            })?);
        }
        Ok(writers)
    }

    /// It costs the caller one system call at most: each writer wakes two more.
    pub fn wake(&self) {
        self.threads.last().expect("there is a writer").thread().unpark();
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        self.is_stopping.store(true, SeqCst);
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}

struct Writer {
    place: usize,
    count: usize,
    followers: Vec<(usize, Thread)>,
    shared: Arc<Shared>,
}

impl Writer {
    fn serve(&self) {
        let subscribers = self.shared.subscribers.load_full();
        let subscribers = subscribers.get(DIRECT_SUBSCRIBERS..).unwrap_or_default();
        let needed = subscribers.len().div_ceil(SUBSCRIBERS_PER_WRITER).clamp(1, self.count);
        self.followers.iter().filter(|(place, _)| *place < needed).for_each(|(_, thread)| thread.unpark());
        for subscriber in subscribers.iter().skip(self.place).step_by(needed) {
            // After a stall all are behind, and the server's one thread could not bring them level.
            if lock(subscriber).hand_over(&self.shared.tally, u64::MAX) {
                self.shared.wake_server();
            }
        }
    }
}
