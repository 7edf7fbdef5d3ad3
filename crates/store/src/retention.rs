//! Checkpoints and retention. They run on a thread of their own, so that no commit waits for them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use evencast_types::NodeId;

use crate::directory::Directory;
use crate::recover::advance;
use crate::segment::Segment;
use crate::shared::{RECORDS_PER_HOLD, Shared};

/// Each is an open file. Only a disk that keeps failing and recovering makes this many.
const MAX_SEGMENTS: usize = 256;

pub struct Retention {
    job: Job,
    running: Option<JoinHandle<()>>,
    least_age: Duration,
    /// When the log had reached each of its recent segments. What a start finds counts as new.
    reached: VecDeque<(Instant, u64)>,
}

#[derive(Clone)]
struct Job {
    shared: Arc<Shared>,
    directory: Arc<Directory>,
    retention_bytes: u64,
    segment_bytes: u64,
    /// Nothing from here on is old enough to go, whatever the log's size.
    young_from: u64,
}

impl Retention {
    pub fn new(
        shared: Arc<Shared>,
        directory: Arc<Directory>,
        retention_bytes: u64,
        least_age: Duration,
    ) -> Self {
        let job = Job {
            shared,
            directory,
            retention_bytes,
            segment_bytes: segment_bytes(retention_bytes),
            young_from: 0,
        };
        Self { job, running: None, least_age, reached: VecDeque::new() }
    }

    pub fn segment_bytes(&self) -> u64 {
        self.job.segment_bytes
    }

    /// Starts a round of work. If the last is still running, a whole segment later, the writer waits
    /// for it: that is what keeps the log within its retention on a slow disk.
    pub fn tidy(&mut self) {
        self.finish();
        let segments = self.job.shared.state.lock().segments.clone();
        if segments.len() == 1 {
            return;
        }
        let active = segments[segments.len() - 1].start;
        self.reached.push_back((Instant::now(), active));
        while let Some((_, position)) = self.reached.pop_front_if(|(at, _)| at.elapsed() >= self.least_age) {
            self.job.young_from = position;
        }
        // A log that must outgrow its retention takes larger segments, not more of them.
        let young_bytes = active - self.job.young_from.max(segments[0].start).min(active);
        self.job.segment_bytes = segment_bytes(self.job.retention_bytes.max(young_bytes));
        let job = self.job.clone();
        let complain = |error| tracing::warn!(%error, "cannot retire the log's old segments");
        let thread = thread::Builder::new().name("log-retention".into());
        self.running =
            thread.spawn(move || job.run(&segments).unwrap_or_else(complain)).map_err(complain).ok();
    }

    fn finish(&mut self) {
        if let Some(running) = self.running.take() {
            drop(running.join());
        }
    }
}

/// A start reads the last segment whole, which sets the upper bound.
fn segment_bytes(log_bytes: u64) -> u64 {
    (log_bytes / 16).clamp(4 << 10, 256 << 20)
}

impl Drop for Retention {
    fn drop(&mut self) {
        self.finish();
    }
}

impl Job {
    /// The new checkpoint is made from the disk, as at a start, and not from the index in memory.
    /// So it holds only what is durable, and the core never waits for a copy of the index.
    fn run(&self, segments: &[Segment]) -> io::Result<()> {
        let active = segments[segments.len() - 1].start;
        let size_limit = (active + self.segment_bytes).saturating_sub(self.retention_bytes).min(active);
        let keep_from =
            size_limit.min(self.young_from).max(segments[segments.len().saturating_sub(MAX_SEGMENTS)].start);

        let mut checkpoint = self.directory.read_checkpoint()?.unwrap_or_default();
        // What the old checkpoint covers goes first, which on a full disk makes room for the new one.
        self.retire(keep_from.min(checkpoint.position))?;
        if checkpoint.position < active {
            advance(&mut checkpoint, segments, active)?;
            checkpoint.index.chains.values_mut().for_each(|chain| chain.forget_before(keep_from));
            self.directory.write_checkpoint(&checkpoint)?;
        }
        self.retire(keep_from)
    }

    /// Removes the segments that start before `position`.
    fn retire(&self, position: u64) -> io::Result<()> {
        let mut state = self.shared.state.lock();
        let count = state.segments.partition_point(|segment| segment.start < position);
        if count == 0 {
            return Ok(());
        }
        let retired: Vec<_> = state.segments.drain(..count).collect();
        let publishers: Vec<NodeId> = state.index.chains.keys().copied().collect();
        let start = state.start();
        drop(state);
        for group in publishers.chunks(RECORDS_PER_HOLD) {
            let mut state = self.shared.state.lock();
            for publisher in group {
                state.index.chains.entry(*publisher).and_modify(|chain| chain.forget_before(start));
            }
        }
        retired.iter().try_for_each(|segment| self.directory.remove_segment(segment.start))
    }
}
