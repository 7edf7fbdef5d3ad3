//! A batch's body: erasure-coded into shards, each sealed under a key that is sent later.

mod code;

use crate::batch::MAX_BATCH_BYTES;
use crate::seal::first_word;
use crate::{BodyKey, MAX_GROUP, MAX_WIDE_GROUP};
use evencast_batch::crypto::{Suite, TAG_BYTES};

/// What is left of a `Spare` frame for its shard and its prints.
const SPARE_ROOM_BYTES: usize = 924;
/// So many true shards of one shape give any batch.
pub const MAX_NEEDED: usize = needed_for(MAX_BATCH_BYTES);
const SMALL_GROUP: usize = 24;
const HONEST_PARTS: usize = 3;
/// An index is one byte, and an element of the code's field.
pub const MAX_TOTAL: usize = enough_of_a_third(MAX_NEEDED, MAX_WIDE_GROUP);
/// What is left of a `Shard` frame for its shard.
const PLAIN_ROOM_BYTES: usize = 1194;
/// The index of the first plain shard. An index is also a nonce, so no relayed shard may have it.
pub const FIRST_PLAIN: u8 = 192;
const _: () = assert!(MAX_TOTAL <= FIRST_PLAIN as usize);
const _: () = assert!(FIRST_PLAIN as usize + MAX_BATCH_BYTES.div_ceil(PLAIN_ROOM_BYTES) < 256);

/// With a third of the relays serving, `needed` of this many shards fail to come about once in 100,000. A draw from more
/// relays is less even.
const fn enough_of_a_third(needed: usize, relays: usize) -> usize {
    let wider = relays.saturating_sub(MAX_GROUP);
    2 * needed + (100 * needed).isqrt() + 13 + wider * (needed + 8) / (MAX_GROUP + wider) * 2 / 3
}

/// With 15% of relays withholding, `needed` of this many shards fail to come about once in 10,000.
const fn enough_of_most(needed: usize) -> usize {
    needed * 5 / 3 + 4
}

/// The fewest shards into which a batch can be cut.
const fn needed_for(batch_bytes: usize) -> usize {
    let mut needed = 1;
    while batch_bytes.div_ceil(needed) + size_of::<u16>() * enough_of_most(needed) > SPARE_ROOM_BYTES {
        needed += 1;
    }
    needed
}

/// How a batch of some size is coded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Any this many shards give the batch. The first this many are the batch itself.
    pub needed: usize,
    pub total: usize,
    shard_bytes: usize,
    first_index: u8,
}

impl Shape {
    /// The total is what a group needs while few of its relays withhold.
    pub fn of(batch_bytes: usize) -> Option<Self> {
        let needed = (1..=MAX_BATCH_BYTES).contains(&batch_bytes).then(|| needed_for(batch_bytes))?;
        Some(Self {
            needed,
            total: enough_of_most(needed),
            shard_bytes: batch_bytes.div_ceil(needed),
            first_index: 0,
        })
    }

    /// For a peer that has no relays. Its datagrams carry no group and no prints, so a third fewer will do.
    pub fn plain(batch_bytes: usize) -> Self {
        let needed = batch_bytes.div_ceil(PLAIN_ROOM_BYTES);
        Self { needed, total: needed, shard_bytes: batch_bytes.div_ceil(needed), first_index: FIRST_PLAIN }
    }

    /// The shards that a group with this many relays passes on unasked. In a small group, where colluders are
    /// often most, those of any third of the relays are enough.
    pub fn for_group(self, relays: usize) -> Self {
        if relays > SMALL_GROUP { self } else { self.at_least(self.sure_of_a_third(relays)) }
    }

    /// The same with the spares, after which a third of any group is enough.
    pub fn with_spares(self, relays: usize) -> Self {
        self.for_group(relays)
            .at_least(self.sure_of_a_third(relays).min(enough_of_a_third(self.needed, relays)))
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
    let mut shards = vec![vec![0; shape.shard_bytes]; shape.needed];
    for (shard, part) in shards.iter_mut().zip(batch.chunks(shape.shard_bytes)) {
        shard[..part.len()].copy_from_slice(part);
    }
    code::extend(&mut shards, shape.total);
    let cipher = S::cipher(&key.to_le_bytes());
    for (index, shard) in shards.iter_mut().enumerate() {
        let tag = S::seal(&cipher, nonce(usize::from(shape.first_index) + index), &[], shard);
        shard.extend(tag);
    }
    shards
}

/// A body whose key is known. A relay that altered its shard fails the seal, and costs only that shard.
pub struct Decoder<S: Suite> {
    cipher: S::Cipher,
    pub key: BodyKey,
    relayed: Opened,
    plain: Opened,
    has_decoded: bool,
    /// How many true shards have come of those that relays pass on unasked.
    pushed: usize,
    refused: usize,
}

/// The shards of one shape that have opened, each with its place in that shape.
struct Opened {
    shape: Shape,
    shards: Vec<(usize, Vec<u8>)>,
}

impl<S: Suite> Decoder<S> {
    pub fn new(key: &BodyKey) -> Option<Self> {
        let (relayed, plain) = (Shape::of(key.batch_bytes.into())?, Shape::plain(key.batch_bytes.into()));
        let [relayed, plain] = [relayed, plain].map(|shape| Opened { shape, shards: Vec::new() });
        let cipher = S::cipher(&key.key.to_le_bytes());
        Some(Self { cipher, key: *key, relayed, plain, has_decoded: false, pushed: 0, refused: 0 })
    }

    /// If the shard of this index is a spare: how far the relays fell short of a third of them serving, in relays.
    pub fn shortfall(&self, index: u8) -> Option<u32> {
        let dealt = self.relayed.shape.total;
        (dealt..FIRST_PLAIN.into())
            .contains(&index.into())
            .then(|| dealt.saturating_sub(HONEST_PARTS * self.pushed) as u32)
    }

    /// Whether enough shards have come for it to have decoded them, to whatever end.
    pub fn has_decoded(&self) -> bool {
        self.has_decoded
    }

    /// How many shards have proved false.
    pub fn refused(&self) -> usize {
        self.refused
    }

    /// Returns the batch's bytes with the shard that completes them.
    pub fn add(&mut self, index: u8, mut sealed: Vec<u8>) -> Option<Vec<u8>> {
        let Opened { shape, shards } = if index < FIRST_PLAIN { &mut self.relayed } else { &mut self.plain };
        let place = usize::from(index - shape.first_index);
        if self.has_decoded || shards.iter().any(|(known, _)| *known == place) {
            return None;
        }
        if sealed.len() != shape.shard_bytes + TAG_BYTES
            || !S::open(&self.cipher, nonce(index.into()), &[], &mut sealed)
        {
            self.refused += 1;
            return None;
        }
        sealed.truncate(shape.shard_bytes);
        shards.push((place, sealed));
        self.pushed += usize::from(usize::from(index) < shape.total);
        self.has_decoded = shards.len() == shape.needed;
        let mut batch = code::recover(self.has_decoded.then(|| std::mem::take(shards))?).concat();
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

    use evencast_types::{NodeId, Sequence};

    use super::*;
    use crate::{Frame, MAX_FRAMES_BYTES, MAX_GROUP, Shard, Watch};
    use evencast_batch::crypto::Production;

    fn shape(needed: usize) -> Shape {
        Shape { needed, total: enough_of_most(needed), shard_bytes: 1, first_index: 0 }
    }

    #[test]
    fn a_spare_of_any_batch_fits_a_datagram_with_its_group_and_prints() {
        for shape in (1..=MAX_BATCH_BYTES).filter_map(Shape::of) {
            let (publisher, sealed) = (NodeId(0), &vec![0; shape.shard_bytes + TAG_BYTES]);
            let spare = Frame::Spare {
                group: vec![publisher; MAX_GROUP],
                watch: Watch { wait_us: 0, needed: 0, salt: 0 },
                prints: vec![0; shape.total],
                shard: Shard { publisher, body: 0, index: 0, sealed },
            };
            assert!(spare.to_bytes().len() <= MAX_FRAMES_BYTES && shape.needed <= MAX_NEEDED, "{shape:?}");
        }
    }

    #[test]
    fn plain_shards_fit_a_datagram_and_give_the_batch_with_any_one_lost_and_relayed_ones_between() {
        for length in [200, PLAIN_ROOM_BYTES, PLAIN_ROOM_BYTES + 1, 9000, MAX_BATCH_BYTES] {
            let (batch, plain): (Vec<_>, _) =
                ((0..length).map(|i| (i % 251) as u8).collect(), Shape::plain(length));
            let shards = seal_shards::<Production>(&batch, Shape { total: plain.needed + 1, ..plain }, 7);
            let frame =
                Frame::Shard { shard: Shard { publisher: NodeId(0), body: 0, index: 0, sealed: &shards[0] } };
            assert!(frame.to_bytes().len() <= MAX_FRAMES_BYTES, "{length}");
            let relayed = Shape::of(length).unwrap();
            let too_few = &seal_shards::<Production>(&batch, relayed, 7)[1..relayed.needed];
            let key = BodyKey {
                body: body_name(&batch, 7),
                key: 7,
                end: Sequence::ZERO,
                batch_bytes: length as u16,
            };
            for lost in (FIRST_PLAIN..).take(shards.len()) {
                let mut decoder = Decoder::<Production>::new(&key).unwrap();
                let come = (1..).zip(too_few).chain((FIRST_PLAIN..).zip(&shards).filter(|it| it.0 != lost));
                let decoded: Vec<_> =
                    come.filter_map(|(index, shard)| decoder.add(index, shard.clone())).collect();
                assert!(decoded == [batch.clone()], "{length} without {lost}");
            }
        }
    }

    #[test]
    fn a_third_of_a_large_group_seldom_goes_short_with_its_spares() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let wide = [1, 5, 14, MAX_NEEDED].map(|needed| (needed, MAX_WIDE_GROUP));
        for (needed, relays) in
            [(1, 128), (3, 128), (3, 60), (14, 128), (14, 40), (MAX_NEEDED, 128)].into_iter().chain(wide)
        {
            let total = shape(needed).with_spares(relays).total;
            let mut serves: Vec<_> = (0..relays).map(|relay| relay % 3 == 0).collect();
            let short = (0..10_000).filter(|_| {
                serves.shuffle(&mut rng);
                (0..total).filter(|index| serves[index % relays]).count() < needed
            });
            assert!(short.count() <= 1 && total <= MAX_TOTAL, "{needed} by {relays}");
        }
    }

    #[test]
    fn any_third_of_a_small_group_is_dealt_enough() {
        for (needed, relays) in
            (1..=MAX_NEEDED).flat_map(|needed| (1..=SMALL_GROUP).map(move |it| (needed, it)))
        {
            let total = shape(needed).for_group(relays).total;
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
            let shape = Shape::of(length).unwrap().with_spares(relays);
            let mut shards: Vec<_> = (0..).zip(seal_shards::<Production>(&batch, shape, 7)).collect();
            shards.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            let key = BodyKey { body: body_name(&batch, 7), key: 7, end: Sequence::ZERO, batch_bytes: length as u16 };
            let mut decoder = Decoder::<Production>::new(&key).unwrap();
            for (count, (index, shard)) in (1..).zip(&shards[..shape.needed]) {
                let mut altered = shard.clone();
                altered[0] ^= 1;
                prop_assert_eq!(decoder.add(*index, altered), None);
                prop_assert_eq!(decoder.add(*index, shard.clone()), (count == shape.needed).then(|| batch.clone()));
            }
        }
    }
}
