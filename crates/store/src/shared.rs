//! What the core, the writer and the readers share.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use evencast_proto::store::Mark;
use parking_lot::Mutex;

use crate::entry::Entry;
use crate::index::Index;
use crate::recover::Recovered;
use crate::segment::{self, RUN_BYTES, Segment};

/// The most records that are copied or dropped under one hold of the lock, for which `append` may wait.
pub const RECORDS_PER_HOLD: usize = 128;
const NEAR_END: usize = 32;

pub struct Shared {
    pub state: Mutex<State>,
    /// A copy of `State::end`, so that an idle reader takes no lock.
    pub end: AtomicU64,
    pub has_room: AtomicBool,
    pub damaged_reads: AtomicU64,
}

pub struct State {
    pub index: Index,
    /// The last records, up to `end`. Every record that is not yet durable is among them.
    pub recent: VecDeque<Entry>,
    /// Never empty.
    pub segments: Vec<Segment>,
    /// The next record's position.
    pub end: u64,
    pub durable_end: u64,
    pub appended: Mark,
    /// How many of those records are words.
    pub words: u64,
    pub durable: Mark,
    /// The core is waiting for the records up to here.
    pub wanted: Mark,
    pub closing: bool,
    /// Why the last commit failed, until one succeeds.
    pub failure: Option<String>,
    pub commits: u64,
    pub failed_commits: u64,
    pub commit_time_ns: u64,
}

impl State {
    /// The oldest retained position.
    pub fn start(&self) -> u64 {
        self.segments[0].start
    }

    pub fn pending_bytes(&self) -> u64 {
        self.end - self.durable_end
    }

    /// Records from here on are in memory.
    pub fn recent_start(&self) -> u64 {
        self.recent.front().map_or(self.end, |entry| entry.position)
    }

    /// The first records in `range`, which starts in memory.
    pub fn recent_run(&self, range: Range<u64>) -> impl Iterator<Item = Entry> {
        // Most readers want the last few records, which are in cache. A search from the middle is not.
        let wanted = |entry: &&Entry| entry.position >= range.start;
        let first = match self.recent.iter().rev().take(NEAR_END).take_while(wanted).count() {
            NEAR_END => self.recent.partition_point(|entry| entry.position < range.start),
            count => self.recent.len() - count,
        };
        let end = range.end.min(range.start + RUN_BYTES as u64);
        self.recent
            .range(first..)
            .take(RECORDS_PER_HOLD)
            .take_while(move |entry| entry.position < end)
            .cloned()
    }
}

impl Shared {
    pub fn new(Recovered { state, segments }: Recovered) -> Self {
        let end = state.position;
        let state = State {
            index: state.index,
            recent: VecDeque::new(),
            segments,
            end,
            durable_end: end,
            appended: Mark(0),
            words: 0,
            durable: Mark(0),
            wanted: Mark(0),
            closing: false,
            failure: None,
            commits: 0,
            failed_commits: 0,
            commit_time_ns: 0,
        };
        Self { state: Mutex::new(state), end: end.into(), has_room: true.into(), damaged_reads: 0.into() }
    }

    /// The record at `position`, unless it is retired or damaged.
    pub fn entry(&self, position: u64) -> Option<Entry> {
        let state = self.state.lock();
        if position < state.start() {
            return None;
        }
        if position >= state.recent_start() {
            return state.recent_run(position..position + 1).next();
        }
        let segment = segment::locate(&state.segments, position)?.0.clone();
        drop(state);
        self.note_damage(position, segment.entry(position))
    }

    /// Counts a read that found no valid record, and tells the operator at the 1st, 2nd, 4th and so on.
    pub fn note_damage<T>(&self, position: u64, outcome: io::Result<Option<T>>) -> Option<T> {
        let cause = match outcome {
            Ok(Some(found)) => return Some(found),
            Ok(None) => "bad checksum".to_owned(),
            Err(error) => error.to_string(),
        };
        let count = self.damaged_reads.fetch_add(1, Ordering::Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::warn!(position, count, cause, "a record in the log cannot be read; readers see a gap");
        }
        None
    }
}
