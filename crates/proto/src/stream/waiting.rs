//! Batches that cannot be handed over yet, within a bound on their bytes.

use std::collections::{BTreeMap, BTreeSet};

use evencast_types::{NodeId, Sequence};
use rustc_hash::FxHashMap;

use crate::crypto::Hash;
use crate::wire::batch::{Batch, Place};

const BYTES_EACH: usize = 24 << 20;
/// Three of the widest windows: a lost piece takes a round or two to fill, and the next windows must not wait for that.
const BYTES_BEHIND_HOLE: usize = 72 << 20;
const BYTES: usize = 96 << 20;
/// What even a full node keeps for each publisher, so that others' backlogs cannot shut one out.
const BYTES_ASSURED: usize = 32 << 10;

/// A batch, with what is known of it.
pub(crate) struct Checked {
    pub batch: Batch,
    pub hash: Hash,
    /// It came as a timed copy, not by a fetch.
    pub timed: bool,
    /// The tape has named it, or a batch that leads back to it.
    pub is_final: bool,
}

impl Checked {
    pub fn place(&self) -> Place {
        Place { end: self.batch.header().end(), hash: self.hash }
    }
}

#[derive(Default)]
struct Queue {
    /// By end.
    batches: BTreeMap<Sequence, Checked>,
    /// What each opening builds on, and its end. One can pass over a hole that will never be filled.
    openings: BTreeSet<(Sequence, Sequence)>,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Waiting {
    queues: FxHashMap<NodeId, Queue>,
    bytes: usize,
}

impl Waiting {
    pub fn has_any(&self, publisher: NodeId) -> bool {
        self.queues.contains_key(&publisher)
    }

    pub fn get(&self, publisher: NodeId, end: Sequence) -> Option<&Checked> {
        self.queues.get(&publisher)?.batches.get(&end)
    }

    /// In order of end.
    pub fn iter(&self, publisher: NodeId) -> impl Iterator<Item = &Checked> {
        self.after(publisher, Sequence::ZERO)
    }

    pub fn after(&self, publisher: NodeId, end: Sequence) -> impl Iterator<Item = &Checked> {
        self.queues
            .get(&publisher)
            .into_iter()
            .flat_map(move |queue| queue.batches.range(end + 1..).map(|it| it.1))
    }

    /// The end of a batch that builds on `head` or on something before it.
    pub fn due(&self, publisher: NodeId, head: Sequence) -> Option<Sequence> {
        let queue = self.queues.get(&publisher)?;
        let first = queue.batches.first_key_value().map(|(&end, it)| (it.batch.header().previous.end, end));
        let mut candidates = first.into_iter().chain(queue.openings.first().copied());
        candidates.find(|&(previous, _)| previous <= head).map(|(_, end)| end)
    }

    /// Returns how many batches went for want of room. The latest go first: they can be fetched again.
    pub fn insert(&mut self, checked: Checked) -> u64 {
        self.insert_within(checked, BYTES_EACH)
    }

    /// The same for a chain that is being fetched forwards.
    pub fn insert_behind_hole(&mut self, checked: Checked) -> u64 {
        self.insert_within(checked, BYTES_BEHIND_HOLE)
    }

    fn insert_within(&mut self, checked: Checked, most_bytes: usize) -> u64 {
        let header = *checked.batch.header();
        self.remove(header.publisher, header.end());
        let queue = self.queues.entry(header.publisher).or_default();
        let room = BYTES.saturating_sub(self.bytes - queue.bytes).clamp(BYTES_ASSURED, most_bytes);
        queue.openings.extend(header.is_opening().then_some((header.previous.end, header.end())));
        queue.bytes += checked.batch.bytes().len();
        self.bytes += checked.batch.bytes().len();
        queue.batches.insert(header.end(), checked);
        let mut dropped = 0;
        while let Some(queue) = self.queues.get(&header.publisher).filter(|queue| queue.bytes > room)
            && let Some((&latest, _)) = queue.batches.last_key_value()
        {
            self.remove(header.publisher, latest);
            dropped += 1;
        }
        dropped
    }

    pub fn remove(&mut self, publisher: NodeId, end: Sequence) -> Option<Checked> {
        let queue = self.queues.get_mut(&publisher)?;
        let checked = queue.batches.remove(&end)?;
        queue.openings.remove(&(checked.batch.header().previous.end, end));
        queue.bytes -= checked.batch.bytes().len();
        self.bytes -= checked.batch.bytes().len();
        if queue.batches.is_empty() {
            assert!(queue.bytes == 0 && queue.openings.is_empty());
            self.queues.remove(&publisher);
        }
        Some(checked)
    }

    pub fn forget(&mut self, publisher: NodeId) {
        self.bytes -= self.queues.remove(&publisher).map_or(0, |queue| queue.bytes);
    }
}
