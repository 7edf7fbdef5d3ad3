//! Every final stretch of blocks, held once for all nodes.

use std::time::Duration;

use evencast_proto::Final;
use evencast_proto::batch::Batch;
use evencast_tape::{Block, Certified, Entry, Ledger, Placed};
use evencast_types::Instant;

const CHECKPOINT_EVERY: Duration = Duration::from_secs(2);

pub struct Stretch {
    pub at: Instant,
    pub news: Final,
    /// The size of its batches.
    pub bytes: u64,
    blocks: Vec<Block>,
}

pub struct Checkpoint {
    /// The index of the first stretch after it.
    pub next: usize,
    pub cut: Final,
    at: Instant,
}

pub struct Reel {
    ledger: Ledger,
    retention: Duration,
    pub stretches: Vec<Stretch>,
    /// Never empty.
    pub checkpoints: Vec<Checkpoint>,
    /// No node keeps an earlier checkpoint than this one.
    oldest: usize,
}

impl Reel {
    pub fn new(ledger: Ledger, retention: Duration) -> Self {
        let mut reel = Self { ledger, retention, stretches: Vec::new(), checkpoints: Vec::new(), oldest: 0 };
        reel.add_checkpoint();
        reel
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn len(&self) -> usize {
        self.stretches.len()
    }

    pub fn length_at(&self, time: Instant) -> usize {
        self.stretches.partition_point(|it| it.at < time)
    }

    pub fn append(&mut self, now: Instant, certified: Certified, batch_of: impl Fn(&Entry) -> Batch) {
        self.ledger.replay(&certified).expect("a proposal follows its parent");
        let news = Block::as_final(&certified.blocks, |entry| Some(batch_of(entry)));
        let bytes = news.links.iter().flat_map(|it| &it.batch).map(|it| it.bytes().len() as u64).sum();
        let is_due = !news.links.is_empty()
            && self.checkpoints.last().is_some_and(|last| now >= last.at + CHECKPOINT_EVERY);
        self.stretches.push(Stretch { at: now, news, bytes, blocks: certified.blocks });
        if is_due {
            self.add_checkpoint();
        }
    }

    fn add_checkpoint(&mut self) {
        let cut = self.ledger.as_final();
        let at = self.stretches.last().map_or(Instant::ZERO, |it| it.at);
        self.checkpoints.push(Checkpoint { next: self.len(), cut, at });
    }

    pub fn retire_all(&mut self) {
        self.add_checkpoint();
        self.oldest = self.checkpoints.len() - 1;
    }

    /// The index of the first checkpoint that a node keeps, if it has so many stretches.
    pub fn oldest_kept(&self, length: usize) -> usize {
        let reached = &self.checkpoints[..self.checkpoints.partition_point(|it| it.next <= length)];
        let end = length.checked_sub(1).map_or(Instant::ZERO, |last| self.stretches[last].at);
        let aged = reached.partition_point(|it| it.at + self.retention <= end);
        aged.saturating_sub(1).max(self.oldest).min(reached.len() - 1)
    }

    pub fn blocks_from(&self, number: u64) -> impl Iterator<Item = (&Block, Vec<Placed>)> {
        let first =
            self.stretches.partition_point(|it| it.blocks.last().is_some_and(|it| it.number < number));
        self.stretches[first..].iter().flat_map(move |stretch| {
            stretch.blocks.iter().filter(move |it| it.number >= number).map(|block| {
                let batches = stretch.news.links.iter().filter_map(|it| it.batch.clone());
                (block, block.arrange(batches).expect("it was built from them"))
            })
        })
    }
}
