//! A receiver's side of split keys: bodies that wait for their shares, and shares that wait for their body.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use smallvec::SmallVec;

use super::{MOST_LENDERS, needed, print, shamir};
use crate::crypto::Suite;
use crate::stream::assembly::{OPENING_BYTES, PART_BYTES, Shelf, named};
use crate::wire::batch::Batch;
use crate::wire::body::Opening;
use crate::wire::{BodyKey, Shard, Share, Split};

/// A body leaves at once, so next door to its publisher it waits for as long as the farthest way takes.
const BODY_LIFE: Duration = Duration::from_millis(500);
const SHARE_LIFE: Duration = Duration::from_millis(100);

/// A publisher, and one of its bodies or the print of one of its shares.
type Name = (NodeId, u64);

struct Body<S: Suite> {
    split: Split,
    needed: usize,
    /// Each with its lender's place.
    shares: SmallVec<[(u8, u128); 4]>,
    /// Until the key is known.
    shards: Vec<(u8, Vec<u8>)>,
    opening: Option<Box<Opening<S>>>,
}

pub(crate) enum Gathered {
    Nothing,
    /// The key to a body of this many bytes, which is not whole.
    Key(u16),
    Batch(Batch),
}

#[cfg(feature = "testbed")]
impl Gathered {
    pub fn batch(self) -> Option<Batch> {
        if let Self::Batch(batch) = self { Some(batch) } else { None }
    }
}

pub(crate) struct Gathering<S: Suite> {
    bodies: Shelf<Name, Body<S>>,
    /// The body that each share is for, and its place.
    awaited: Shelf<Name, (u64, u8)>,
    early: Shelf<Name, u128>,
}

impl<S: Suite> Gathering<S> {
    pub fn new() -> Self {
        Self { bodies: Shelf::new(BODY_LIFE), awaited: Shelf::new(BODY_LIFE), early: Shelf::new(SHARE_LIFE) }
    }

    /// The shard must have come from its publisher.
    pub fn handle_body(&mut self, now: Instant, split: Split, prints: &[u64], shard: &Shard<'_>) -> Gathered {
        if prints.len() > MOST_LENDERS {
            return Gathered::Nothing;
        }
        let name = (shard.publisher, shard.body);
        let is_new = self.bodies.get_mut(&name).is_none();
        let bytes = shard.sealed.len() + if is_new { OPENING_BYTES } else { PART_BYTES };
        let body = self.bodies.grow(now, name, bytes, || {
            let (shares, shards, opening) = Default::default();
            Body { split, needed: needed(prints.len()), shares, shards, opening }
        });
        body.shards.push((shard.index, shard.sealed.to_vec()));
        for (&print, place) in prints.iter().zip(0..).filter(|_| is_new) {
            let print = (shard.publisher, print);
            match self.early.remove(&print) {
                Some(share) => body.shares.push((place, share)),
                None => _ = self.awaited.grow(now, print, 0, || (shard.body, place)),
            }
        }
        self.open(name).unwrap_or(Gathered::Nothing)
    }

    pub fn handle_share(&mut self, now: Instant, Share { publisher, share }: Share) -> Gathered {
        let print = (publisher, print(share));
        let Some((body, place)) = self.awaited.remove(&print) else {
            self.early.grow(now, print, 0, || share);
            return Gathered::Nothing;
        };
        self.bodies.get_mut(&(publisher, body)).into_iter().for_each(|it| it.shares.push((place, share)));
        self.open((publisher, body)).unwrap_or(Gathered::Nothing)
    }

    fn open(&mut self, name @ (publisher, body): Name) -> Option<Gathered> {
        let Body { split, needed, shares, shards, opening } = self.bodies.get_mut(&name)?;
        let (Split { end, batch_bytes }, had_key) = (*split, opening.is_some());
        if !had_key {
            let key = BodyKey { body, key: shamir::join(shares.get(..*needed)?), end, batch_bytes };
            *opening = Opening::new(&key).map(Box::new);
        }
        let opening = opening.as_mut()?;
        let whole = shards.drain(..).find_map(|(index, sealed)| opening.add(index, sealed));
        let Some(batch) = whole.and_then(|bytes| named(bytes.into(), publisher, end)) else {
            return (!had_key).then_some(Gathered::Key(batch_bytes));
        };
        self.bodies.remove(&name);
        Some(Gathered::Batch(batch))
    }
}
