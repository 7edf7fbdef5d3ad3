//! A batch's body: erasure-coded into shards, each sealed under a key that is sent later.

mod galois;

use std::sync::OnceLock;

use crate::crypto::{Suite, TAG_BYTES};
use crate::session::seal::first_word;
use crate::wire::batch::MAX_BATCH_BYTES;
use crate::wire::{BodyKey, PIECE_BYTES};

type ReedSolomon = reed_solomon_erasure::ReedSolomon<galois::Galois>;

const MAX_NEEDED: usize = MAX_BATCH_BYTES.div_ceil(PIECE_BYTES);
const SMALL_GROUP: usize = 24;
const HONEST_PARTS: usize = 3;
const MAX_TOTAL: usize = enough_of_a_third(MAX_NEEDED);

/// If each of this many shards comes with a chance of a third, `needed` fail to about once in 2,000.
const fn enough_of_a_third(needed: usize) -> usize {
    HONEST_PARTS * needed + (49 * needed).isqrt() + 8
}

/// How a batch of some size is coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Any this many shards give the batch. The first this many are the batch itself.
    pub needed: usize,
    pub total: usize,
    shard_bytes: usize,
}

impl Shape {
    /// The total is such that, with 15% of relays withholding, a group goes short about once in 10,000.
    pub fn of(batch_bytes: usize) -> Option<Self> {
        let needed = batch_bytes.div_ceil(PIECE_BYTES);
        (1..=MAX_NEEDED).contains(&needed).then(|| Self {
            needed,
            total: needed * 5 / 3 + 4,
            shard_bytes: batch_bytes.div_ceil(needed),
        })
    }

    /// The shards that a group with this many relays passes on unasked. In a small group, where colluders are
    /// often most, those of any third of the relays are enough.
    pub fn for_group(self, relays: usize) -> Self {
        if relays > SMALL_GROUP { self } else { self.at_least(self.sure_of_a_third(relays)) }
    }

    /// The same with the spares, after which a third of any group is enough.
    pub fn with_spares(self, relays: usize) -> Self {
        self.for_group(relays).at_least(self.sure_of_a_third(relays).min(enough_of_a_third(self.needed)))
    }

    /// This shape for `relays`, and spares for `guests` as well, at the same rate. They may be all of a city that serves.
    pub fn with_guests(self, relays: usize, guests: usize) -> Self {
        self.at_least((self.total * (relays + guests)).div_ceil(relays).min(MAX_TOTAL))
    }

    /// Dealt round by round, this many shards give any third of the relays enough.
    fn sure_of_a_third(self, relays: usize) -> usize {
        let honest = relays.div_ceil(HONEST_PARTS);
        let (rounds, short) = ((self.needed - 1) / honest, (self.needed - 1) % honest + 1);
        rounds * relays + (relays - honest) + short
    }

    fn at_least(self, total: usize) -> Self {
        Self { total: self.total.max(total), ..self }
    }

    /// A code begins with every shorter one, so a receiver need not know the total.
    fn code(self) -> &'static ReedSolomon {
        static CODES: [[OnceLock<Box<ReedSolomon>>; MAX_TOTAL]; MAX_NEEDED] =
            [const { [const { OnceLock::new() }; MAX_TOTAL] }; MAX_NEEDED];
        CODES[self.needed - 1][self.total - 1].get_or_init(|| {
            ReedSolomon::new(self.needed, self.total - self.needed)
                .expect("there are under 256 shards")
                .into()
        })
    }
}

fn nonce(index: usize) -> [u8; 12] {
    [index as u8; 12]
}

/// What shards and key call a body. The key is timed and comes from the publisher, so it pins the batch.
pub fn body_name(batch: &[u8], key: u128) -> u64 {
    let mut wide = [0; 32];
    wide[..16].copy_from_slice(&key.to_le_bytes());
    first_word(&blake3::keyed_hash(&wide, batch))
}

/// The sealed shards of `batch`, in order of index.
pub fn seal_shards<S: Suite>(batch: &[u8], shape: Shape, key: u128) -> Vec<Vec<u8>> {
    let mut shards = vec![vec![0; shape.shard_bytes]; shape.total];
    for (shard, part) in shards.iter_mut().zip(batch.chunks(shape.shard_bytes)) {
        shard[..part.len()].copy_from_slice(part);
    }
    shape.code().encode(&mut shards).expect("the shards have the code's shape");
    let cipher = S::cipher(&key.to_le_bytes());
    for (index, shard) in shards.iter_mut().enumerate() {
        let tag = S::seal(&cipher, nonce(index), &[], shard);
        shard.extend(tag);
    }
    shards
}

/// A body whose key is known. A relay that altered its shard fails the seal, and costs only that shard.
pub(crate) struct Opening<S: Suite> {
    cipher: S::Cipher,
    shape: Shape,
    pub key: BodyKey,
    shards: Vec<Option<Vec<u8>>>,
    have: usize,
}

impl<S: Suite> Opening<S> {
    pub fn new(key: &BodyKey) -> Option<Self> {
        let shape = Shape { total: MAX_TOTAL, ..Shape::of(key.batch_bytes.into())? };
        let cipher = S::cipher(&key.key.to_le_bytes());
        Some(Self { cipher, shape, key: *key, shards: vec![None; shape.total], have: 0 })
    }

    /// Whether the shard of this index is past those that serve a group in which few withhold.
    pub fn is_spare(&self, index: u8) -> bool {
        Shape::of(self.key.batch_bytes.into()).is_some_and(|shape| usize::from(index) >= shape.total)
    }

    /// Returns the batch's bytes with the shard that completes them.
    pub fn add(&mut self, index: u8, mut sealed: Vec<u8>) -> Option<Vec<u8>> {
        let (shape, index) = (self.shape, usize::from(index));
        let place = self.shards.get_mut(index).filter(|place| place.is_none())?;
        if sealed.len() != shape.shard_bytes + TAG_BYTES
            || !S::open(&self.cipher, nonce(index), &[], &mut sealed)
        {
            return None;
        }
        sealed.truncate(shape.shard_bytes);
        *place = Some(sealed);
        self.have += 1;
        if self.have != shape.needed {
            return None;
        }
        if self.shards[..shape.needed].contains(&None) {
            shape.code().reconstruct_data(&mut self.shards).ok()?;
        }
        let mut batch = Vec::with_capacity(shape.needed * shape.shard_bytes);
        self.shards[..shape.needed].iter().flatten().for_each(|shard| batch.extend_from_slice(shard));
        batch.truncate(self.key.batch_bytes.into());
        // A relay that already has the key can seal anything.
        (body_name(&batch, self.key.key) == self.key.body).then_some(batch)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use evencast_types::Sequence;

    use super::*;
    use crate::crypto::Production;

    #[test]
    fn a_third_of_a_large_group_seldom_goes_short_with_its_spares() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (needed, relays) in [(1, 128), (3, 128), (3, 60), (14, 128), (14, 40), (MAX_NEEDED, 128)] {
            let total = Shape::of(needed * PIECE_BYTES).unwrap().with_spares(relays).total;
            let mut serves: Vec<_> = (0..relays).map(|relay| relay % 3 == 0).collect();
            let short = (0..10_000).filter(|_| {
                serves.shuffle(&mut rng);
                (0..total).filter(|index| serves[index % relays]).count() < needed
            });
            assert!(short.count() <= 10 && total <= MAX_TOTAL, "{needed} by {relays}");
        }
    }

    #[test]
    fn any_third_of_a_small_group_is_dealt_enough() {
        for (needed, relays) in
            (1..=MAX_NEEDED).flat_map(|needed| (1..=SMALL_GROUP).map(move |it| (needed, it)))
        {
            let total = Shape::of(needed * PIECE_BYTES).unwrap().for_group(relays).total;
            // The last in the round are dealt the fewest.
            let last_third = (0..total).filter(|index| index % relays >= relays - relays.div_ceil(3));
            assert!(last_third.count() >= needed && total <= MAX_TOTAL, "{needed} by {relays}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn any_enough_shards_give_the_batch_whatever_else_comes(length in 1..=MAX_BATCH_BYTES, relays in 1..=2 * SMALL_GROUP, seed: u64) {
            let batch: Vec<u8> = (0..length).map(|i| (i as u64 ^ seed) as u8).collect();
            let shape = Shape::of(length).unwrap().for_group(relays);
            let mut shards: Vec<_> = (0..).zip(seal_shards::<Production>(&batch, shape, 7)).collect();
            shards.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            let key = BodyKey { body: body_name(&batch, 7), key: 7, end: Sequence::ZERO, batch_bytes: length as u16 };
            let mut opening = Opening::<Production>::new(&key).unwrap();
            for (count, (index, shard)) in (1..).zip(&shards[..shape.needed]) {
                let mut altered = shard.clone();
                altered[0] ^= 1;
                prop_assert_eq!(opening.add(*index, altered), None);
                prop_assert_eq!(opening.add(*index, shard.clone()), (count == shape.needed).then(|| batch.clone()));
            }
        }
    }
}
