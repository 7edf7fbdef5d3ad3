//! The ids of the orders from before this start. There may be millions, and the node takes no order until it has them
//! all, so each costs one write to a table, and 16 bytes.

use evencast_types::{Instant, OrderId, Sequence};

use crate::session::seal::first_word;

/// Eight ids share one after 200 s at the promised rate. The table never grows, since that would stall the node.
const BUCKETS: usize = 1 << 19;
const CHUNK_IDS: usize = 4096;

/// What is known of the order that had an id.
#[derive(Clone, Copy)]
pub(super) struct Known {
    pub sequence: Sequence,
    /// From then on the id is old.
    pub old_at: Instant,
    pub is_same_order: bool,
    pub is_writers: bool,
}

struct Slot {
    /// With its bucket, that is 83 bits of the id's hash.
    key: u64,
    sum: u32,
    /// The bucket's slot before this one. Slots count from 1.
    before: u32,
}

/// Orders of one age whose numbers follow one another, as a batch's do.
struct Run {
    first_slot: u32,
    first: Sequence,
    old_at: Instant,
}

#[derive(Default)]
pub(super) struct EarlierIds {
    /// The last slot of each bucket.
    lasts: Vec<u32>,
    chunks: Vec<Vec<Slot>>,
    runs: Vec<Run>,
    count: u32,
}

impl EarlierIds {
    pub fn insert(&mut self, id: OrderId, order: &[u8], sequence: Sequence, old_at: Instant) {
        if self.lasts.is_empty() {
            *self = Self { lasts: vec![0; BUCKETS], ..Self::default() };
        }
        if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK_IDS) {
            self.chunks.push(Vec::with_capacity(CHUNK_IDS));
        }
        self.count += 1;
        let (bucket, key) = hash(id);
        let before = std::mem::replace(&mut self.lasts[bucket], self.count);
        self.chunks.last_mut().expect("there is one").push(Slot { key, sum: checksum(order), before });
        if self.runs.last().is_none_or(|run| (run.sequence(self.count), run.old_at) != (sequence, old_at)) {
            self.runs.push(Run { first_slot: self.count, first: sequence, old_at });
        }
    }

    /// A log can hold an id twice, and the later use then counts.
    pub fn find(&self, id: OrderId, order: &[u8]) -> Option<Known> {
        let (bucket, key) = (!self.lasts.is_empty()).then(|| hash(id))?;
        let mut number = self.lasts[bucket];
        loop {
            let index = number.checked_sub(1)? as usize;
            let slot = &self.chunks[index / CHUNK_IDS][index % CHUNK_IDS];
            if slot.key == key {
                let run = &self.runs[self.runs.partition_point(|run| run.first_slot <= number) - 1];
                let is_same_order = slot.sum == checksum(order);
                return Some(Known {
                    sequence: run.sequence(number),
                    old_at: run.old_at,
                    is_same_order,
                    is_writers: false,
                });
            }
            number = slot.before;
        }
    }

    /// Forgets them all. Each call frees only a little of their memory, so that none takes long.
    pub fn forget(&mut self) {
        (self.lasts, self.runs) = Default::default();
        self.chunks.pop();
    }
}

impl Run {
    fn sequence(&self, slot: u32) -> Sequence {
        self.first + u64::from(slot - self.first_slot)
    }
}

/// The id's bucket and key.
fn hash(id: OrderId) -> (usize, u64) {
    let hash = blake3::hash(&id.0.to_le_bytes());
    let last_word = u32::from_le_bytes(*hash.as_bytes().last_chunk().expect("a hash is 32 bytes"));
    (last_word as usize % BUCKETS, first_word(&hash))
}

fn checksum(order: &[u8]) -> u32 {
    first_word(&blake3::hash(order)) as u32
}
