//! What links the unconfirmed orders that were shown to the chain that stands. See `journal/doubting-the-unlinked.md`.
//!
//! A node compares only the last order's batch. If the chain has abandoned that batch, or has a gap after it, the orders
//! before it may be of another version too.

use std::collections::VecDeque;

use base64::prelude::{BASE64_STANDARD, Engine};
use evencast_types::NodeId;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Cursor, Stream};
use crate::{BatchHash, Event, LastOrder};

/// Seconds of the busiest publisher's batches. A gap covers the orders before those, if nothing else links them.
const MOST_BATCHES: usize = 4096;
/// A number and a hash.
const BATCH_BYTES: usize = 24;

/// The last order of each unconfirmed batch before the stream's last, oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Earlier(VecDeque<LastOrder>);

impl Earlier {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, last: LastOrder) {
        if self.0.len() >= MOST_BATCHES {
            self.0.pop_front();
        }
        self.0.push_back(last);
    }

    pub fn confirm(&mut self, end: u64) {
        while self.0.pop_front_if(|it| it.sequence < end).is_some() {}
    }

    /// Forgets those from `end` on, and takes out the last that is left.
    pub fn go_back(&mut self, end: u64) -> Option<LastOrder> {
        std::iter::from_fn(|| self.0.pop_back()).find(|it| it.sequence < end)
    }

    pub fn halve(&mut self) {
        self.0.drain(..self.0.len().div_ceil(2));
        self.0.shrink_to_fit();
    }
}

impl Serialize for Earlier {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let bytes = |it: &LastOrder| it.sequence.to_be_bytes().into_iter().chain(it.batch.0.to_be_bytes());
        out.serialize_str(&BASE64_STANDARD.encode(Vec::from_iter(self.0.iter().flat_map(bytes))))
    }
}

impl<'de> Deserialize<'de> for Earlier {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(input)?).map_err(Error::custom)?;
        let (batches, []) = bytes.as_chunks::<BATCH_BYTES>() else {
            return Err(Error::custom("a list of batches is cut short"));
        };
        let last = |&[a, b, c, d, e, f, g, h, hash @ ..]: &[u8; BATCH_BYTES]| LastOrder {
            sequence: u64::from_be_bytes([a, b, c, d, e, f, g, h]),
            batch: BatchHash(u128::from_be_bytes(hash)),
        };
        Ok(Self(batches[batches.len().saturating_sub(MOST_BATCHES)..].iter().map(last).collect()))
    }
}

impl Stream {
    /// Whether an order from `start` up to `end` has been shown, and is not known to be on the tape.
    fn has_unconfirmed(&self, start: u64, end: u64) -> bool {
        self.confirmed.is_some_and(|it| self.recent.has_any(start.max(it)..end))
    }
}

impl Cursor {
    /// Call it with each [`history`](Self::history) that is sent. That node has yet to compare the orders that were shown.
    pub fn begin_subscription(&mut self) {
        self.streams.values_mut().for_each(|it| it.is_compared = false);
    }

    /// Where a node's `Abandoned` is to begin, and the `Gap` to [`admit`](Self::admit) after it. If the node cannot have
    /// compared the orders before `from`, the cursor [must resubscribe](Self::must_resubscribe), so that it does. The gap
    /// is over those that no kept hash covers.
    pub fn widen(&mut self, publisher: NodeId, from: u64) -> (u64, Option<Event>) {
        let is_in_doubt = |it: &&Stream| !it.is_compared && from < it.next && it.has_unconfirmed(0, from);
        let Some(stream) = self.streams.get(&publisher).filter(is_in_doubt) else { return (from, None) };
        self.has_stepped_back = true;
        let Some(kept) = stream.earlier.0.iter().chain(&stream.last).rfind(|it| it.sequence < from) else {
            return (from, Some(self.widen_gap(publisher, from, from)));
        };
        // The next batch lies across the abandonment's start, so it is not of the chain.
        let linked = (kept.sequence + 1).max(stream.confirmed.unwrap_or(0));
        let is_lost = stream.has_unconfirmed(linked, from) && self.can_undo(publisher, linked);
        (if is_lost { linked } else { from }, None)
    }

    /// The event that takes the place of a node's `Gap`. Nothing will link the unconfirmed orders just before it to the
    /// chain, so it covers them too. They are not abandoned, since the tape may well have them.
    pub fn widen_gap(&self, publisher: NodeId, from: u64, to: u64) -> Event {
        let stream = self.streams.get(&publisher).filter(|it| it.has_unconfirmed(0, from));
        Event::Gap { publisher, from: stream.and_then(|it| it.confirmed).unwrap_or(from), to }
    }
}
