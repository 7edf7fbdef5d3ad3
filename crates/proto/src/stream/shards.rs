//! The sealed shards of one body, while they wait for its key.
//!
//! Any member can add to any body, and a false shard looks like a true one until it is tried. So each sender has room
//! for only as many as can be of use, and once one of them has proved false, its others are not tried.

use std::collections::BTreeMap;

use evencast_types::NodeId;
use rustc_hash::FxHashSet;

use crate::crypto::Suite;
use crate::wire::body::{Decoder, FIRST_PLAIN, MAX_NEEDED};

pub(crate) struct Sealed {
    pub bytes: Box<[u8]>,
    /// The holder of a spare notes it here, so that no shard is hashed twice.
    pub digest: Option<u64>,
}

/// By sender and index.
#[derive(Default)]
pub(crate) struct Shards(BTreeMap<(NodeId, u8), Sealed>);

impl Shards {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, from: NodeId, index: u8, sealed: &[u8]) {
        let (first, last) = if index < FIRST_PLAIN { (0, FIRST_PLAIN - 1) } else { (FIRST_PLAIN, u8::MAX) };
        if self.len() < MAX_NEEDED || self.0.range((from, first)..=(from, last)).count() < MAX_NEEDED {
            self.0.entry((from, index)).or_insert_with(|| Sealed { bytes: sealed.into(), digest: None });
        }
    }

    /// Each with its sender and its index.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, u8, &[u8])> {
        self.0.iter().map(|(&(from, index), sealed)| (from, index, &*sealed.bytes))
    }

    /// The same. Each sender's come together.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, u8, &mut Sealed)> {
        self.0.iter_mut().map(|(&(from, index), sealed)| (from, index, sealed))
    }

    /// The batch's bytes, and the index of the shard that completed them.
    pub fn feed<S: Suite>(&self, decoder: &mut Decoder<S>) -> Option<(Vec<u8>, u8)> {
        let (mut shards, mut liars) = (Vec::from_iter(self.iter()), FxHashSet::default());
        // The first shards of each shape are the batch itself, and need no decoding.
        shards.sort_by_key(|&(_, index, _)| (index < FIRST_PLAIN, index));
        for (from, index, sealed) in shards {
            if liars.contains(&from) {
                continue;
            }
            let refused = decoder.refused();
            let bytes = decoder.add(index, sealed.to_vec());
            if decoder.has_decoded() {
                return Some((bytes?, index));
            }
            liars.extend((decoder.refused() > refused).then_some(from));
        }
        None
    }
}
