//! The batches of the latest final blocks, for the node and for slower clerks.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use evencast_batch::batch::Batch;
use evencast_tape::{Block, Certified, Row};
use evencast_types::Instant;
use rustc_hash::FxHashMap;

use crate::Output;

/// A final batch is kept so long for slower clerks, and in any case until the node has stored it.
const KEPT: Duration = Duration::from_secs(2);

struct Final {
    number: u64,
    since: Instant,
    /// In the block's order. None for one that has not come yet.
    batches: Vec<Option<Batch>>,
    /// It is made only if a peer asks.
    places: OnceCell<FxHashMap<Row, usize>>,
}

#[derive(Default)]
pub struct Finals {
    blocks: VecDeque<Final>,
    /// What the node has not been given yet, for want of a batch.
    undelivered: VecDeque<Arc<Certified>>,
    /// Those batches, each with its block's number and its place there.
    missing: BTreeMap<Row, (u64, usize)>,
}

/// Counting a reference waits for memory, one batch after another. This waits for many at once.
fn read_ahead(batches: &[Option<Batch>]) {
    std::hint::black_box(batches.iter().flatten().fold(0, |sum, it| sum ^ it.header().previous.end.0));
}

impl Finals {
    /// Blocks come in order.
    pub fn add(&mut self, block: &Block, batches: Vec<Option<Batch>>, now: Instant) {
        self.blocks.push_back(Final { number: block.number, since: now, batches, places: OnceCell::new() });
    }

    fn place_of(&self, number: u64) -> usize {
        self.blocks.partition_point(|it| it.number < number)
    }

    /// Its blocks have just been added.
    pub fn deliver(&mut self, certified: Certified) {
        for block in &certified.blocks {
            let batches = self.blocks[self.place_of(block.number)].batches.iter().enumerate();
            let lacking = batches
                .filter(|it| it.1.is_none())
                .map(|(at, _)| (block.entries[at].row(), (block.number, at)));
            self.missing.extend(lacking);
        }
        self.undelivered.push_back(Arc::new(certified));
    }

    /// The next stretch for the node, if all its batches are here.
    pub fn take(&mut self) -> Option<Output> {
        let blocks = &self.undelivered.front()?.blocks;
        let own = self.blocks.range(self.place_of(blocks[0].number)..).take(blocks.len());
        if own.clone().flat_map(|it| &it.batches).any(Option::is_none) {
            return None;
        }
        let batches =
            own.inspect(|it| read_ahead(&it.batches)).flat_map(|it| &it.batches).flatten().cloned().collect();
        Some(Output::Final { certified: self.undelivered.pop_front()?, batches })
    }

    pub fn is_waiting(&self) -> bool {
        !self.undelivered.is_empty()
    }

    pub fn missing(&self) -> impl DoubleEndedIterator<Item = Row> {
        self.missing.keys().copied()
    }

    /// Keeps the batch if it is final and was missing.
    pub fn offer(&mut self, row: &Row, batch: &Batch) {
        if let Some((number, at)) = self.missing.remove(row) {
            let place = self.place_of(number);
            (self.blocks[place].batches[at], self.blocks[place].places) =
                (Some(batch.clone()), OnceCell::new());
        }
    }

    pub fn batch(&self, row: &Row) -> Option<&Batch> {
        self.blocks.iter().rev().find_map(|block| {
            let places = block.places.get_or_init(|| {
                read_ahead(&block.batches);
                let rows = block
                    .batches
                    .iter()
                    .zip(0..)
                    .filter_map(|(it, at)| Some((super::shelf::row_of(it.as_ref()?), at)));
                rows.collect()
            });
            block.batches[*places.get(row)?].as_ref()
        })
    }

    /// When the first block after the first `blocks` became final here.
    pub fn final_since(&self, blocks: u64) -> Option<Instant> {
        self.blocks.get(self.place_of(blocks)).map(|it| it.since)
    }

    /// The node has stored the first `blocks`.
    pub fn stored(&mut self, blocks: u64, now: Instant) {
        self.undelivered.retain(|it| it.tip().blocks > blocks);
        let needed = self.undelivered.front().map_or(u64::MAX, |it| it.blocks[0].number);
        self.missing.retain(|_, it| it.0 >= needed);
        while let Some(old) =
            self.blocks.pop_front_if(|it| it.number < needed.min(blocks) && now > it.since + KEPT)
        {
            read_ahead(&old.batches);
        }
    }
}
