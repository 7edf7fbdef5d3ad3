//! The log of a clerk's node, which syncs by itself, and keeps a batch only for a while.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use evencast_proto::batch::Batch;

/// As in a real log, for a flow that fills a commit in that time and for the least that it keeps a record.
const COMMIT_MS: u64 = 40;
const KEPT_MS: u64 = 20_000;

#[derive(Default)]
struct State {
    /// With when each was appended. The first has position `retired + 1`.
    batches: VecDeque<(u64, Batch)>,
    retired: u64,
}

#[derive(Clone, Default)]
pub struct NodeLog(Arc<Mutex<State>>);

impl NodeLog {
    fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        work(&mut self.0.lock().expect("one thread has it"))
    }

    /// Returns its position.
    pub fn append(&self, batch: &Batch, ms: u64) -> u64 {
        self.with(|it| {
            it.batches.push_back((ms, batch.clone()));
            it.retired + it.batches.len() as u64
        })
    }

    /// Retires what is old, and returns the position up to which it has been synced.
    pub fn synced(&self, ms: u64) -> u64 {
        self.with(|it| {
            while it.batches.pop_front_if(|it| it.0 + KEPT_MS < ms).is_some() {
                it.retired += 1;
            }
            it.retired
                + 1
                + it.batches.iter().rposition(|it| it.0 < ms - ms % COMMIT_MS).map_or(0, |at| at as u64 + 1)
        })
    }

    pub fn cut_power(&self, ms: u64) {
        let synced = self.synced(ms);
        self.with(|it| it.batches.truncate((synced - it.retired - 1) as usize));
    }

    pub fn read(&self, positions: Range<u64>) -> Vec<Batch> {
        self.with(|it| {
            let placed = (it.retired + 1..).zip(&it.batches);
            placed.filter(|it| positions.contains(&it.0)).map(|it| it.1.1.clone()).collect()
        })
    }
}
