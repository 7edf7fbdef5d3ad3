//! How long a clerk's inputs wait for its thread. Time spent on the disk does not count, since less work would not shorten it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::store::Disk;

pub struct Backlog {
    began: Instant,
    inputs: AtomicUsize,
    /// Since when the oldest of them has waited, in microseconds from `began`.
    since_us: AtomicU64,
    /// When the thread last came back from the disk, or the end of time while it is there.
    synced_us: AtomicU64,
}

impl Backlog {
    pub fn new() -> Self {
        Self { began: Instant::now(), inputs: 0.into(), since_us: 0.into(), synced_us: 0.into() }
    }

    fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    pub fn inputs(&self) -> usize {
        self.inputs.load(Relaxed)
    }

    pub fn add(&self) {
        if self.inputs() == 0 {
            self.since_us.store(self.now_us(), Relaxed);
        }
        self.inputs.fetch_add(1, Relaxed);
    }

    /// The thread takes so many, which were all that it saw.
    pub fn take(&self, inputs: usize) {
        self.since_us.store(self.now_us(), Relaxed);
        self.inputs.fetch_sub(inputs, Relaxed);
    }

    pub fn wait(&self) -> Duration {
        let since_us = self.since_us.load(Relaxed).max(self.synced_us.load(Relaxed));
        Duration::from_micros(if self.inputs() == 0 { 0 } else { self.now_us().saturating_sub(since_us) })
    }

    fn on_disk<T>(&self, work: impl FnOnce() -> T) -> T {
        let waited_us = self.wait().as_micros() as u64;
        self.synced_us.store(u64::MAX, Relaxed);
        let outcome = work();
        self.synced_us.store(self.now_us() - waited_us, Relaxed);
        outcome
    }
}

/// A disk whose time is left out of a backlog's wait.
pub struct Excused<D>(pub D, pub Arc<Backlog>);

impl<D: Disk> Disk for Excused<D> {
    fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.1.on_disk(|| self.0.read())
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.1.on_disk(|| self.0.replace(bytes))
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.on_disk(|| self.0.write_at(offset, bytes))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.1.on_disk(|| self.0.sync())
    }
}
