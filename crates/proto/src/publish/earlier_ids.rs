//! The ids of the orders from before this start. There may be millions, and the node takes no order until it has them
//! all, so each costs one write to a table, and 13 or 16 bytes.

use std::collections::BTreeMap;

use evencast_types::{OrderId, Sequence};

use crate::session::seal::first_word;

/// Eight ids share one after 200 s at the promised rate. The table never grows, since that would stall the node.
const BUCKETS: usize = 1 << 19;
const CHUNK_IDS: usize = 4096;
/// Ids beyond these bounds are indexed, so that no search takes long and odd ids take no more room.
const MOST_FAMILIES: usize = 4096;
const MOST_CHUNKS_IN_FAMILY: usize = 32;

/// What is known of the order that had an id.
#[derive(Clone, Copy)]
pub(super) struct Known {
    pub sequence: Sequence,
    pub is_same_order: bool,
    pub is_writers: bool,
}

#[derive(Default)]
pub(super) struct EarlierIds {
    families: Families,
    indexed: Indexed,
}

impl EarlierIds {
    pub fn insert(&mut self, id: OrderId, order: &[u8], sequence: Sequence) {
        let sum = checksum(order);
        match self.families.insert(id, sum) {
            true => self.families.runs.push(sequence),
            false => {
                self.indexed.insert(id, sum);
                self.indexed.runs.push(sequence);
            }
        }
    }

    /// A log can hold an id twice, and the later use then counts.
    pub fn find(&self, id: OrderId, order: &[u8]) -> Option<Known> {
        self.families
            .find(id, order)
            .into_iter()
            .chain(self.indexed.find(id, order))
            .max_by_key(|it| it.sequence)
    }

    /// Forgets them all. Each call frees only a little of their memory, so that none takes long.
    pub fn forget(&mut self) {
        let Self { families, indexed } = self;
        (families.chunks_by_family, families.runs, indexed.lasts, indexed.runs) = Default::default();
        families.chunks.pop();
        indexed.chunks.pop();
    }
}

/// The number of each slot of a table.
#[derive(Default)]
struct Runs {
    all: Vec<Run>,
    slots: u32,
}

/// Orders whose numbers follow one another, as a batch's do.
struct Run {
    first_slot: u32,
    first: Sequence,
}

impl Runs {
    fn push(&mut self, sequence: Sequence) {
        if self.all.last().is_none_or(|run| run.sequence(self.slots) != sequence) {
            self.all.push(Run { first_slot: self.slots, first: sequence });
        }
        self.slots += 1;
    }

    fn known(&self, slot: u32, is_same_order: bool) -> Known {
        let run = &self.all[self.all.partition_point(|run| run.first_slot <= slot) - 1];
        Known { sequence: run.sequence(slot), is_same_order, is_writers: false }
    }
}

impl Run {
    fn sequence(&self, slot: u32) -> Sequence {
        self.first + u64::from(slot - self.first_slot)
    }
}

/// A **family** of ids has the same low half, as those do that the libraries make in one second. They need no index: a new
/// order is mostly of a later family, and any other searches the few chunks that hold its own. Time-based UUIDs are all
/// of one family, so that search must be quick too.
#[derive(Default)]
struct Families {
    chunks_by_family: BTreeMap<u64, Vec<u32>>,
    chunks: Vec<Chunk>,
    runs: Runs,
    last_family: u64,
}

impl Families {
    /// False if the id belongs in the index. A family is founded by two ids in a row.
    fn insert(&mut self, id: OrderId, sum: u32) -> bool {
        let (family, chunk) = (id.0 as u64, self.runs.slots / CHUNK_IDS as u32);
        let follows_kin = std::mem::replace(&mut self.last_family, family) == family;
        if follows_kin && self.chunks_by_family.len() < MOST_FAMILIES {
            self.chunks_by_family.entry(family).or_default();
        }
        let Some(own) = self.chunks_by_family.get_mut(&family) else { return false };
        if own.last() != Some(&chunk) {
            if own.len() == MOST_CHUNKS_IN_FAMILY {
                return false;
            }
            own.push(chunk);
        }
        if (self.runs.slots as usize).is_multiple_of(CHUNK_IDS) {
            // Any beyond it are what `forget` has yet to free.
            self.chunks.truncate(chunk as usize);
            self.chunks.push(Chunk::new());
        }
        self.chunks[chunk as usize].push(Self::slot(id, sum));
        true
    }

    fn find(&self, id: OrderId, order: &[u8]) -> Option<Known> {
        let own = self.chunks_by_family.get(&(id.0 as u64))?;
        let wanted = Self::slot(id, checksum(order));
        own.iter().rev().find_map(|&number| {
            let chunk = Some(&self.chunks[number as usize]).filter(|it| it.may_have(&wanted))?;
            let place = chunk.places(&wanted).find(|&it| chunk.slots[it][..7] == wanted[..7])?;
            Some(self.runs.known(number * CHUNK_IDS as u32 + place as u32, chunk.slots[place] == wanted))
        })
    }

    fn slot(id: OrderId, sum: u32) -> [u8; 10] {
        let mut slot = [0; 10];
        slot[..7].copy_from_slice(&hash(id).1.to_le_bytes()[..7]);
        slot[7..].copy_from_slice(&sum.to_le_bytes()[..3]);
        slot
    }
}

struct Chunk {
    /// Seven bytes of each id's hash, and three of its order's.
    slots: Vec<[u8; 10]>,
    /// Eight bits for each slot, which spare most searches. A token could choose ids that pass it.
    filter: Box<[u8; CHUNK_IDS]>,
    /// Once it is full, its places in the order of their ranks.
    sorted: Vec<u16>,
}

impl Chunk {
    fn new() -> Self {
        Self { slots: Vec::with_capacity(CHUNK_IDS), filter: Box::new([0; _]), sorted: Vec::new() }
    }

    fn push(&mut self, slot: [u8; 10]) {
        let (byte, bit) = Self::mark(&slot);
        self.filter[byte] |= bit;
        self.slots.push(slot);
        if self.slots.len() == CHUNK_IDS {
            let mut keys =
                Vec::from_iter(self.slots.iter().zip(0..).map(|(it, at)| Self::rank(it) << 16 | at));
            keys.sort_unstable();
            self.sorted = keys.iter().map(|&it| it as u16).collect();
        }
    }

    fn may_have(&self, wanted: &[u8; 10]) -> bool {
        let (byte, bit) = Self::mark(wanted);
        self.filter[byte] & bit != 0
    }

    /// The places that may have the hash of `wanted`, the last first.
    fn places(&self, wanted: &[u8; 10]) -> impl Iterator<Item = usize> {
        let (rank, rank_at) =
            (Self::rank(wanted), |place: &u16| Self::rank(&self.slots[usize::from(*place)]));
        let up_to = self.sorted[..self.sorted.partition_point(|it| rank_at(it) <= rank)].iter().rev();
        let unsorted = self.sorted.len()..self.slots.len();
        up_to.take_while(move |it| rank_at(it) == rank).map(|&it| it.into()).chain(unsorted.rev())
    }

    /// The first six bytes of its hash.
    fn rank(slot: &[u8; 10]) -> u64 {
        u64::from_le_bytes(*slot.first_chunk().expect("it is longer")) & (u64::MAX >> 16)
    }

    /// Its place in the filter.
    fn mark(slot: &[u8; 10]) -> (usize, u8) {
        (Self::rank(slot) as usize % CHUNK_IDS, 1 << (slot[6] % 8))
    }
}

struct Slot {
    /// With its bucket, that is 83 bits of the id's hash.
    key: u64,
    sum: u32,
    /// One more than the bucket's slot before this one.
    before: u32,
}

#[derive(Default)]
struct Indexed {
    /// One more than the last slot of each bucket.
    lasts: Vec<u32>,
    chunks: Vec<Vec<Slot>>,
    runs: Runs,
}

impl Indexed {
    fn insert(&mut self, id: OrderId, sum: u32) {
        if self.lasts.is_empty() {
            self.lasts = vec![0; BUCKETS];
        }
        let (bucket, key) = hash(id);
        let before = std::mem::replace(&mut self.lasts[bucket], self.runs.slots + 1);
        push(&mut self.chunks, self.runs.slots, Slot { key, sum, before });
    }

    fn find(&self, id: OrderId, order: &[u8]) -> Option<Known> {
        let (bucket, key) = (!self.lasts.is_empty()).then(|| hash(id))?;
        let mut after = self.lasts[bucket];
        loop {
            let number = after.checked_sub(1)?;
            let slot = &self.chunks[number as usize / CHUNK_IDS][number as usize % CHUNK_IDS];
            if slot.key == key {
                return Some(self.runs.known(number, slot.sum == checksum(order)));
            }
            after = slot.before;
        }
    }
}

/// Adds the slot with this `number`. Chunks beyond it are what `forget` has yet to free.
fn push<T>(chunks: &mut Vec<Vec<T>>, number: u32, slot: T) {
    if (number as usize).is_multiple_of(CHUNK_IDS) {
        chunks.truncate(number as usize / CHUNK_IDS);
        chunks.push(Vec::with_capacity(CHUNK_IDS));
    }
    chunks.last_mut().expect("there is one").push(slot);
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_new_time_based_uuid_is_compared_with_few_of_its_family() {
        let (mut ids, uuid) = (EarlierIds::default(), |time: u64| OrderId(u128::from(time) << 64 | 7));
        (0..140_000).for_each(|time| ids.insert(uuid(time), b"buy", Sequence(time)));
        let (families, wanted) = (&ids.families, Families::slot(uuid(140_000), 0));
        assert_eq!(families.chunks.iter().flat_map(|it| it.places(&wanted)).count(), 0);
        assert!(families.chunks.iter().filter(|it| it.may_have(&wanted)).count() < MOST_CHUNKS_IN_FAMILY / 3);
        assert!(
            [1, 4096, 131_072, 139_999]
                .iter()
                .all(|&it| ids.find(uuid(it), b"buy").unwrap().sequence.0 == it)
        );
    }

    /// Libraries with right, slow and stopped clocks, among traders' own ids and a few that come again.
    #[test]
    fn every_kind_of_id_gets_its_last_number_and_no_other_id_gets_one() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut ids, mut last_uses, mut used) = (EarlierIds::default(), HashMap::new(), Vec::new());
        for number in 0..200_000_u64 {
            let in_second = |high: u64, second: u64| u128::from(high) << 64 | u128::from(second << 32 | 7);
            let id = match rng.random_range(0..20) {
                0 => rng.random(),
                1 if number > 0 => used[rng.random_range(0..used.len())],
                2..6 => in_second(rng.random(), 0),
                6..9 => in_second(number, number / 9000),
                _ => in_second(rng.random(), 100 + number / 9000),
            };
            ids.insert(OrderId(id), &number.to_le_bytes(), Sequence(number));
            last_uses.insert(id, number);
            used.push(id);
        }
        assert!(ids.families.runs.slots > 150_000);
        assert_eq!(ids.families.chunks_by_family[&7].len(), MOST_CHUNKS_IN_FAMILY);
        for id in used.into_iter().step_by(97) {
            let (number, find) =
                (last_uses[&id], |id, order: u64| ids.find(OrderId(id), &order.to_le_bytes()));
            let known = find(id, number).unwrap();
            assert_eq!(known.sequence, Sequence(number));
            assert!(known.is_same_order && !find(id, number + 1).unwrap().is_same_order);
            assert!(find(id ^ 1 << 127, number).is_none());
        }
    }
}
