//! The subscribers' end of the log.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use evencast_proto::batch::Batch;
use evencast_proto::fork::Fork;
use evencast_proto::store::Record;
use evencast_types::{NodeId, Sequence};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::chain::Chained;
use crate::entry::Entry;
use crate::segment::{self, RUN_BYTES};
use crate::shared::Shared;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub retained_bytes: u64,
    /// Appended, and not yet on disk.
    pub pending_bytes: u64,
    pub segments: u64,
    /// Batches and forks. This and the counts below are since the log was opened.
    pub records: u64,
    pub commits: u64,
    pub commit_time_ns: u64,
    pub failed_commits: u64,
    pub damaged_reads: u64,
    /// Why the disk takes no records, while it does not.
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the reader fell behind the log's retention")]
pub struct Lapsed;

/// A view of the log for any thread. It never shows a `Record::Signed` or a `Record::Word`.
#[derive(Clone)]
pub struct Reader {
    pub(crate) shared: Arc<Shared>,
}

impl Reader {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    /// It grows with each record that is appended, and takes no lock.
    pub fn end(&self) -> u64 {
        self.shared.end.load(Ordering::Acquire)
    }

    pub fn last(&self, publisher: NodeId) -> Option<Batch> {
        self.shared.state.lock().index.chains.get(&publisher).map(|chain| chain.last().clone())
    }

    /// The first readable batch of `publisher`'s chain that ends after `end`. It may read the disk.
    pub fn batch_after(&self, publisher: NodeId, end: Sequence) -> Option<Batch> {
        self.shared.stretch(publisher, end).into_iter().next().map(|it| it.batch)
    }

    /// Visits the readable batches of `publisher`'s chain that end by `end`, the latest first. It may read the disk.
    pub fn read_back(
        &self,
        publisher: NodeId,
        end: Sequence,
        visit: &mut dyn FnMut(Batch) -> ControlFlow<()>,
    ) {
        self.shared.visit_chain_back(publisher, end, visit);
    }

    /// The last fork recorded for each publisher.
    pub fn forks(&self) -> Vec<Fork> {
        let fork = |entry: &Entry| match &entry.record {
            Record::Fork { fork, .. } => Some(Fork::clone(fork)),
            _ => None,
        };
        self.shared.state.lock().index.forks.values().filter_map(fork).collect()
    }

    pub fn stats(&self) -> Stats {
        let state = self.shared.state.lock();
        Stats {
            retained_bytes: state.end - state.start(),
            pending_bytes: state.pending_bytes(),
            segments: state.segments.len() as u64,
            records: state.appended.0 - state.words,
            commits: state.commits,
            commit_time_ns: state.commit_time_ns,
            failed_commits: state.failed_commits,
            damaged_reads: self.shared.damaged_reads.load(Ordering::Relaxed),
            failure: state.failure.clone(),
        }
    }

    /// Where each publisher's chain ends, in order of publisher, and every record from that moment on.
    pub fn tail(&self) -> (Vec<(NodeId, Sequence)>, Tail) {
        let state = self.shared.state.lock();
        let mut ends: Vec<_> =
            state.index.chains.iter().map(|(&publisher, chain)| (publisher, chain.end())).collect();
        let tail = Tail::new(self.shared.clone(), state.end);
        drop(state);
        ends.sort_unstable();
        (ends, tail)
    }

    /// Each publisher's records from its first retained batch that ends after `cursor(publisher)`,
    /// and then every new record. Finding those batches may read the disk.
    pub fn replay(&self, cursor: impl Fn(NodeId) -> Sequence) -> Tail {
        let (ends, mut tail) = self.tail();
        let start = self.shared.state.lock().start().min(tail.born);
        let firsts = ends.into_iter().filter_map(|(publisher, end)| {
            let next = Some(cursor(publisher)).filter(|&next| next < end)?;
            let Chained { entry, batch } = self.shared.stretch(publisher, next).into_iter().next()?;
            // No link leads back over a gap, and the log may hold batches from before it.
            let follows_gap = next < batch.header().previous.end;
            Some((publisher, entry.position.min(if follows_gap { start } else { tail.born })))
        });
        tail.firsts = firsts.collect();
        // A first batch before `start` is the last of a quiet publisher, and is kept in memory.
        let in_segments = tail.firsts.values().copied().filter(|&first| first >= start);
        tail.position = in_segments.min().unwrap_or(tail.born);
        tail.owe_kept(0..start);
        tail
    }
}

/// One subscriber's place in the log.
pub struct Tail {
    shared: Arc<Shared>,
    position: u64,
    /// The log's end when this was made. What lies before is replay.
    born: u64,
    /// Where the replay of each publisher starts. Those not listed have none.
    firsts: FxHashMap<NodeId, u64>,
    /// Records kept for ever whose own place in the log cannot be read, the oldest last.
    owed: Vec<Entry>,
    is_replaying: bool,
}

impl Tail {
    fn new(shared: Arc<Shared>, end: u64) -> Self {
        Self {
            shared,
            position: end,
            born: end,
            firsts: FxHashMap::default(),
            owed: Vec::new(),
            is_replaying: false,
        }
    }

    /// Appends the next records to `out`, in log order: about 256 KiB at most, and perhaps none while
    /// it skips what the cursor already has. A reader that is far behind reads the disk.
    ///
    /// Damaged records are left out. The gap always shows, since the chain's next batch, or else its
    /// last, still comes, and names the end of the one before it.
    pub fn read(&mut self, out: &mut Vec<Record>) -> Result<(), Lapsed> {
        let entries = if self.owed.is_empty() { self.next_run()? } else { self.next_owed() };
        self.is_replaying = entries.first().is_some_and(|entry| entry.position < self.born);
        out.extend(entries.into_iter().filter(|entry| self.wants(entry)).map(|entry| entry.record));
        Ok(())
    }

    pub fn is_caught_up(&self) -> bool {
        self.owed.is_empty() && self.behind_bytes() == 0
    }

    /// Whether the next `read` needs no disk.
    pub fn is_in_memory(&self) -> bool {
        !self.owed.is_empty() || self.position >= self.shared.state.lock().recent_start()
    }

    /// Whether the last `read` gave records older than this tail. One read never mixes old and new.
    pub fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    pub fn behind_bytes(&self) -> u64 {
        self.shared.end.load(Ordering::Acquire) - self.position
    }

    fn wants(&self, entry: &Entry) -> bool {
        let is_replayed =
            || self.firsts.get(&entry.publisher()).is_some_and(|&first| first <= entry.position);
        !matches!(entry.record, Record::Signed(_) | Record::Word(_))
            && (entry.position >= self.born || is_replayed())
    }

    fn next_run(&mut self) -> Result<Vec<Entry>, Lapsed> {
        if self.is_caught_up() {
            return Ok(Vec::new());
        }
        let (from, state) = (self.position, self.shared.state.lock());
        let until = if from < self.born { self.born } else { state.end };
        let run: Vec<_> = if from >= state.recent_start() {
            let run = state.recent_run(from..until).collect();
            drop(state);
            run
        } else {
            let (segment, next_start) = segment::locate(&state.segments, from).ok_or(Lapsed)?;
            let (segment, until) = (segment.clone(), until.min(next_start).min(state.recent_start()));
            drop(state);
            let run = segment.run(from..until).map(|run| Some(run).filter(|run| !run.is_empty()));
            let Some(run) = self.shared.note_damage(from, run) else {
                self.position = until;
                self.owe_kept(from..until);
                return Ok(Vec::new());
            };
            run
        };
        self.position = run.last().map_or(until, Entry::after);
        Ok(run)
    }

    fn next_owed(&mut self) -> Vec<Entry> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let Some(entry) = self.owed.pop_if(|_| bytes < RUN_BYTES) {
            bytes += entry.frame_bytes();
            entries.push(entry);
        }
        entries
    }

    fn owe_kept(&mut self, range: Range<u64>) {
        let state = self.shared.state.lock();
        let owed = state.index.kept().filter(|entry| range.contains(&entry.position) && self.wants(entry));
        self.owed = owed.cloned().collect();
        drop(state);
        self.owed.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.position));
    }
}
