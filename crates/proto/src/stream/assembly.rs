//! Puts batches back together from pieces, or from shards and a key. Every way that a batch travels ends here.

use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Sequence};

use crate::crypto::{Suite, TAG_BYTES};
use crate::stream::shards::Shards;
use crate::stream::shelf::Shelf;
use crate::wire::batch::{BATCH_OVERHEAD_BYTES, Batch};
use crate::wire::body::{Decoder, Shape};
use crate::wire::{BodyKey, PIECE_BYTES, Piece, Shard};

/// Counted for each part, so that small ones are bounded too.
const PART_BYTES: usize = 48;
const DECODER_BYTES: usize = 2048;
/// Long enough for a dozen fetches from afar to fill in lost pieces.
const PIECES_LIFE: Duration = Duration::from_secs(10);
/// A body whose key is split leaves at once, so next door to its publisher it waits for as long as the farthest way takes.
pub(crate) const BODY_LIFE: Duration = Duration::from_millis(500);

/// Any member can name any publisher in a relayed shard, so all such shards have one holder, and the oldest go first.
/// They wait for milliseconds, and no link can fill a shelf in that time.
const ANYONE: NodeId = NodeId(0);

/// Pieces, each with its index.
type Parts = Vec<(u8, Vec<u8>)>;
/// A publisher, and one of its bodies.
type Name = (NodeId, u64);

/// What came of a key.
pub(crate) enum Unlocked {
    /// Its body was here before it. With a shortfall, it needed spares.
    Whole { batch: Batch, shortfall: Option<u32> },
    /// It waits for shards.
    Short,
    /// It has come before, or is no key to a batch.
    Idle,
}

impl Unlocked {
    pub fn batch(self) -> Option<Batch> {
        if let Self::Whole { batch, .. } = self { Some(batch) } else { None }
    }
}

/// What a relayed body waits for.
pub(crate) enum Awaited<'a> {
    /// With the shards that have come, if any have.
    Key(Option<&'a mut Shards>),
    Shards,
    Nothing,
}

enum Key<S: Suite> {
    /// It is away with its shards, as a [`Locked`] body.
    Lent,
    Short(Box<Decoder<S>>),
    /// It stays for a while, so that whatever else comes for its body is dropped.
    Spent,
}

/// A key and what should be enough shards, which any thread may decode.
pub(crate) struct Locked {
    pub publisher: NodeId,
    pub key: BodyKey,
    shards: Shards,
    /// The batch, and the relays' shortfall.
    whole: OnceLock<Option<(Batch, Option<u32>)>>,
}

impl Locked {
    /// None until it has been unlocked.
    pub fn batch(&self) -> Option<&Batch> {
        self.whole.get()?.as_ref().map(|(batch, _)| batch)
    }

    /// A thread that finds another at this work does it too, and so never waits for one that has stalled.
    pub fn unlock<S: Suite>(&self) -> Option<&(Batch, Option<u32>)> {
        let decode = || {
            let mut decoder = Decoder::<S>::new(&self.key)?;
            let (bytes, last) = self.shards.feed(&mut decoder)?;
            Some((named(bytes.into(), self.publisher, self.key.end)?, decoder.shortfall(last)))
        };
        if self.whole.get().is_none() {
            _ = self.whole.set(decode());
        }
        self.whole.get()?.as_ref()
    }
}

pub(crate) struct Assembly<S: Suite> {
    /// By sender too, so that one peer's false piece cannot spoil another's true ones.
    pieces: Shelf<(NodeId, NodeId, Sequence, u16), Parts>,
    /// Bodies that wait for their key.
    sealed: Shelf<Name, Shards>,
    /// The same for bodies that came whole from their publisher. Any member can name any publisher in a relayed
    /// shard, and so could otherwise use up a borrower's room.
    unrelayed: Shelf<Name, Shards>,
    /// Keys, on a shelf of their own since they cost their sender little.
    keys: Shelf<Name, Key<S>>,
    decoded_bytes: usize,
}

impl<S: Suite> Assembly<S> {
    pub fn new() -> Self {
        Self {
            pieces: Shelf::new(PIECES_LIFE),
            sealed: Shelf::new(BODY_LIFE),
            unrelayed: Shelf::new(BODY_LIFE),
            keys: Shelf::new(BODY_LIFE),
            decoded_bytes: 0,
        }
    }

    /// How much has been decoded since it was last asked.
    pub fn take_decoded_bytes(&mut self) -> usize {
        std::mem::take(&mut self.decoded_bytes)
    }

    pub fn awaited(&mut self, publisher: NodeId, body: u64) -> Awaited<'_> {
        match self.keys.get_mut(&(publisher, body)) {
            Some(Key::Lent | Key::Short(_)) => Awaited::Shards,
            Some(Key::Spent) => Awaited::Nothing,
            None => Awaited::Key(self.sealed.get_mut(&(publisher, body))),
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
        let parts = self.pieces.grow(now, from, key, piece.bytes.len() + PART_BYTES, Parts::new);
        let place = parts.binary_search_by_key(&piece.index, |(index, _)| *index).err()?;
        parts.insert(place, (piece.index, piece.bytes.to_vec()));
        if parts.len() < total.div_ceil(PIECE_BYTES) {
            return None;
        }
        let parts: Vec<_> = self.pieces.remove(&key)?.into_iter().map(|(_, bytes)| bytes).collect();
        named(parts.concat().into(), piece.publisher, piece.end)
    }

    /// Some datagrams that arrived this long ago have not been read, and the other parts of their batches must wait for them.
    pub fn set_unread(&mut self, unread: Duration) {
        self.pieces.unread = unread;
        (self.sealed.unread, self.unrelayed.unread, self.keys.unread) = (unread, unread, unread);
    }

    /// The batch, if this shard completes one whose key has come.
    pub fn handle_shard(&mut self, now: Instant, from: NodeId, shard: &Shard<'_>) -> Option<Batch> {
        self.add_shard(now, from, shard, true)
    }

    /// The same for a shard that is known to be from its publisher, of a body that has no relays.
    pub fn handle_unrelayed(&mut self, now: Instant, shard: &Shard<'_>) -> Option<Batch> {
        self.add_shard(now, shard.publisher, shard, false)
    }

    fn add_shard(
        &mut self,
        now: Instant,
        from: NodeId,
        shard: &Shard<'_>,
        is_relayed: bool,
    ) -> Option<Batch> {
        let (name, bytes) = ((shard.publisher, shard.body), shard.sealed.len() + PART_BYTES);
        if shard.sealed.len() < BATCH_OVERHEAD_BYTES + TAG_BYTES {
            return None;
        }
        let Some(waiting) = self.keys.get_mut(&name).filter(|it| !matches!(it, Key::Lent)) else {
            let (shelf, holder) =
                if is_relayed { (&mut self.sealed, ANYONE) } else { (&mut self.unrelayed, shard.publisher) };
            shelf.grow(now, holder, name, bytes, Shards::default).add(from, shard.index, shard.sealed);
            return None;
        };
        let Key::Short(decoder) = waiting else { return None };
        let bytes = decoder.add(shard.index, shard.sealed.to_vec());
        let key = decoder.has_decoded().then_some(decoder.key)?;
        *waiting = Key::Spent;
        self.decoded_bytes += usize::from(key.batch_bytes);
        named(bytes?.into(), shard.publisher, key.end)
    }

    pub fn handle_key(&mut self, now: Instant, publisher: NodeId, key: &BodyKey) -> Unlocked {
        let name = (publisher, key.body);
        let is_new = self.keys.get_mut(&name).is_none();
        let Some(mut decoder) = is_new.then(|| Decoder::new(key)).flatten() else { return Unlocked::Idle };
        let shards = self.unrelayed.remove(&name).or_else(|| self.sealed.remove(&name)).unwrap_or_default();
        let held = DECODER_BYTES + 2 * usize::from(key.batch_bytes);
        let whole = shards.feed(&mut decoder);
        if !decoder.has_decoded() {
            self.keys.grow(now, publisher, name, held, || Key::Short(Box::new(decoder)));
            return Unlocked::Short;
        }
        self.decoded_bytes += usize::from(key.batch_bytes);
        self.keys.grow(now, publisher, name, 0, || Key::Spent);
        // Somebody has sealed false shards under the key, so only repair can bring the batch.
        let Some((bytes, last)) = whole else { return Unlocked::Short };
        let shortfall = decoder.shortfall(last);
        named(bytes.into(), publisher, key.end)
            .map_or(Unlocked::Idle, |batch| Unlocked::Whole { batch, shortfall })
    }

    /// In place of [`Self::handle_key`], if the key is new and enough shards seem to be here. Bring it to [`Self::take_back`].
    pub fn lend(&mut self, now: Instant, publisher: NodeId, key: &BodyKey) -> Option<Locked> {
        let (name, fewest) = ((publisher, key.body), Shape::plain(key.batch_bytes.max(1).into()).needed);
        let is_ready = self.sealed.get_mut(&name)?.len() >= fewest
            && self.keys.get_mut(&name).is_none()
            && self.unrelayed.get_mut(&name).is_none();
        let shards = is_ready.then(|| self.sealed.remove(&name))??;
        self.keys.grow(now, publisher, name, 0, || Key::Lent);
        Some(Locked { publisher, key: *key, shards, whole: OnceLock::new() })
    }

    /// What [`Self::handle_key`] would have given. Shards that have come meanwhile count too.
    pub fn take_back(&mut self, now: Instant, locked: &Locked) -> Unlocked {
        let Locked { publisher, key, .. } = *locked;
        let name = (publisher, key.body);
        if let Some((batch, shortfall)) = locked.unlock::<S>().cloned() {
            if let Some(state) = self.keys.get_mut(&name) {
                *state = Key::Spent;
            }
            self.sealed.remove(&name);
            self.decoded_bytes += usize::from(key.batch_bytes);
            return Unlocked::Whole { batch, shortfall };
        }
        self.keys.remove(&name);
        for (from, index, sealed) in locked.shards.iter() {
            self.handle_shard(now, from, &Shard { publisher, body: key.body, index, sealed });
        }
        self.handle_key(now, publisher, &key)
    }
}

/// The batch in `bytes`, if it is the one that it was said to be.
fn named(bytes: Bytes, publisher: NodeId, end: Sequence) -> Option<Batch> {
    Batch::decode(bytes).filter(|batch| batch.header().publisher == publisher && batch.header().end() == end)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Production;

    #[test]
    fn a_full_shelf_and_a_flood_in_its_publishers_name_do_not_push_out_a_new_body() {
        let (mut assembly, sealed) = (Assembly::<Production>::new(), &[0; PIECE_BYTES]);
        let mut bring = |publisher, bodies: std::ops::Range<u64>| {
            for body in bodies {
                assembly.handle_shard(
                    Instant::ZERO,
                    NodeId(2),
                    &Shard { publisher: NodeId(publisher), body, index: 0, sealed },
                );
            }
        };
        bring(2, 0..40_000);
        // The true body, and then all that a 25 Gbit/s link brings in 3 ms.
        bring(1, 0..10_000);
        assert!(matches!(assembly.awaited(NodeId(1), 0), Awaited::Key(Some(shards)) if shards.len() == 1));
    }
}
