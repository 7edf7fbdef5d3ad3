//! Puts batches back together from pieces, or from shards and a key.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Sequence};

use crate::crypto::{Suite, TAG_BYTES};
use crate::wire::batch::{BATCH_OVERHEAD_BYTES, Batch};
use crate::wire::body::Opening;
use crate::wire::{BodyKey, PIECE_BYTES, Piece, Shard};

/// More than a 25 Gbit/s link can bring while a body waits for its key.
const SHELF_BYTES: usize = 32 << 20;
/// Counted for each entry and each part, so that small ones are bounded too.
const ENTRY_BYTES: usize = 128;
pub(crate) const PART_BYTES: usize = 48;
pub(crate) const OPENING_BYTES: usize = 2048;
/// Long enough for a repeated fetch to fill in lost pieces.
const PIECES_LIFE: Duration = Duration::from_secs(2);
/// A key may wait this long in the intake, behind shards that came after it.
const BODY_LIFE: Duration = Duration::from_millis(400);

/// Holds things for a short while. When it is full the oldest go, so a flood cannot keep new ones out.
/// Peers choose the keys, hence the standard hasher; nothing depends on its order.
pub(crate) struct Shelf<K, V> {
    life: Duration,
    items: HashMap<K, (V, Instant, usize)>,
    ages: VecDeque<(Instant, K)>,
    bytes: usize,
}

impl<K: Copy + Eq + Hash, V> Shelf<K, V> {
    pub fn new(life: Duration) -> Self {
        Self { life, items: HashMap::new(), ages: VecDeque::new(), bytes: 0 }
    }

    /// The entry for `key`, which is about to grow by `bytes`.
    pub fn grow(&mut self, now: Instant, key: K, bytes: usize, new: impl FnOnce() -> V) -> &mut V {
        while let Some(&(born, oldest)) = self.ages.front()
            && (now - born > self.life || self.bytes + self.ages.len() * ENTRY_BYTES > SHELF_BYTES)
        {
            self.ages.pop_front();
            if self.items.get(&oldest).is_some_and(|entry| entry.1 == born) {
                self.remove(&oldest);
            }
        }
        let entry = self.items.entry(key).or_insert_with(|| {
            self.ages.push_back((now, key));
            (new(), now, 0)
        });
        entry.2 += bytes;
        self.bytes += bytes;
        &mut entry.0
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.items.get_mut(key).map(|entry| &mut entry.0)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (value, _, bytes) = self.items.remove(key)?;
        self.bytes -= bytes;
        Some(value)
    }
}

/// Pieces or shards, each with its index.
type Parts = Vec<(u8, Vec<u8>)>;

/// A batch whose body was here before its key.
pub(crate) struct Opened {
    pub batch: Batch,
    pub by_spares: bool,
}

pub(crate) struct Assembly<S: Suite> {
    /// By sender too, so that one peer's false piece cannot spoil another's true ones.
    pieces: Shelf<(NodeId, NodeId, Sequence, u16), Parts>,
    /// Bodies that wait for their key.
    sealed: Shelf<(NodeId, u64), Parts>,
    /// Keys that wait for their body. They have their own shelf, since a key costs its sender little.
    opening: Shelf<(NodeId, u64), Opening<S>>,
}

impl<S: Suite> Assembly<S> {
    pub fn new() -> Self {
        Self {
            pieces: Shelf::new(PIECES_LIFE),
            sealed: Shelf::new(BODY_LIFE),
            opening: Shelf::new(BODY_LIFE),
        }
    }

    pub fn handle_piece(&mut self, now: Instant, from: NodeId, piece: &Piece<'_>) -> Option<Batch> {
        if !piece.fits() {
            return None;
        }
        let total = usize::from(piece.batch_bytes);
        if piece.bytes.len() == total {
            return named(Bytes::copy_from_slice(piece.bytes), piece.publisher, piece.end);
        }
        let key = (from, piece.publisher, piece.end, piece.batch_bytes);
        let parts = self.pieces.grow(now, key, piece.bytes.len() + PART_BYTES, Parts::new);
        let place = parts.binary_search_by_key(&piece.index, |(index, _)| *index).err()?;
        parts.insert(place, (piece.index, piece.bytes.to_vec()));
        if parts.len() < total.div_ceil(PIECE_BYTES) {
            return None;
        }
        let parts: Vec<_> = self.pieces.remove(&key)?.into_iter().map(|(_, bytes)| bytes).collect();
        named(parts.concat().into(), piece.publisher, piece.end)
    }

    pub fn handle_shard(&mut self, now: Instant, shard: &Shard<'_>) -> Option<Batch> {
        let (name, bytes) = ((shard.publisher, shard.body), shard.sealed.len() + PART_BYTES);
        if shard.sealed.len() < BATCH_OVERHEAD_BYTES + TAG_BYTES {
            return None;
        }
        let Some((opening, _, held)) = self.opening.items.get_mut(&name) else {
            self.sealed.grow(now, name, bytes, Parts::new).push((shard.index, shard.sealed.to_vec()));
            return None;
        };
        (*held, self.opening.bytes) = (*held + bytes, self.opening.bytes + bytes);
        let bytes = opening.add(shard.index, shard.sealed.to_vec())?;
        named(bytes.into(), shard.publisher, self.opening.remove(&name)?.key.end)
    }

    pub fn handle_key(&mut self, now: Instant, publisher: NodeId, key: &BodyKey) -> Option<Opened> {
        let (name, mut opening) = ((publisher, key.body), Opening::new(key)?);
        let mut shards = self.sealed.remove(&name).unwrap_or_default();
        let held = OPENING_BYTES + shards.iter().map(|(_, sealed)| sealed.len()).sum::<usize>();
        // The first shards are the batch itself, and need no decoding.
        shards.sort_by_key(|(index, _)| *index);
        let whole = shards.into_iter().find_map(|(index, sealed)| Some((opening.add(index, sealed)?, index)));
        let Some((bytes, last)) = whole else {
            self.opening.grow(now, name, held, || opening);
            return None;
        };
        Some(Opened { batch: named(bytes.into(), publisher, key.end)?, by_spares: opening.is_spare(last) })
    }
}

/// The batch in `bytes`, if it is the one that it was said to be.
pub(crate) fn named(bytes: Bytes, publisher: NodeId, end: Sequence) -> Option<Batch> {
    Batch::decode(bytes).filter(|batch| batch.header().publisher == publisher && batch.header().end() == end)
}
