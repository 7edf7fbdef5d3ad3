//! The last batch of each publisher that is on the tape.

use std::collections::BTreeMap;
use std::sync::Arc;

use evencast_proto::batch::Place;
use evencast_proto::crypto::Hash;
use evencast_proto::{Closure, Seam};
use evencast_types::{NodeId, Sequence};
use serde::{Deserialize, Serialize};

use crate::Block;
use crate::seams::Seams;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    heads: BTreeMap<NodeId, (Sequence, Hash)>,
    closed: BTreeMap<NodeId, Closure>,
    seams: Arc<Seams>,
}

impl Cut {
    /// None if nothing of the publisher's is on the tape.
    pub fn head(&self, publisher: NodeId) -> Option<Place> {
        self.heads.get(&publisher).map(|&(end, hash)| Place { end, hash })
    }

    /// The end of the publisher's head, or zero.
    pub fn end(&self, publisher: NodeId) -> Sequence {
        self.head(publisher).unwrap_or_default().end
    }

    pub fn heads(&self) -> impl Iterator<Item = (NodeId, Place)> {
        self.heads.iter().map(|(&publisher, &(end, hash))| (publisher, Place { end, hash }))
    }

    pub fn closure(&self, publisher: NodeId) -> Option<Closure> {
        self.closed.get(&publisher).copied()
    }

    pub fn closed(&self) -> impl Iterator<Item = (NodeId, Closure)> {
        self.closed.iter().map(|(&publisher, &closure)| (publisher, closure))
    }

    pub fn advance(&mut self, block: &Block) {
        self.closed.extend(block.closed.iter().copied());
        let mut seams = Vec::new();
        for entry in &block.entries {
            // No batch has so many orders, so this is an opening.
            if let Some((end, hash)) = self.heads.insert(entry.publisher, (entry.end, entry.hash))
                && entry.end.since(end) > u16::MAX.into()
            {
                seams.push((entry.publisher, Seam { last: Place { end, hash }, next: entry.end }));
            }
        }
        if !seams.is_empty() {
            Arc::make_mut(&mut self.seams).add(seams);
        }
    }

    pub fn seams(&self) -> impl Iterator<Item = (NodeId, Seam)> {
        self.seams.iter()
    }

    pub fn hash(&self) -> Hash {
        let mut bytes = crate::encode(&(&self.closed, self.seams.hash()));
        bytes.reserve(self.heads.len() * 42);
        for (publisher, (end, hash)) in &self.heads {
            bytes.extend(publisher.0.to_le_bytes());
            bytes.extend(end.0.to_le_bytes());
            bytes.extend(hash);
        }
        blake3::derive_key("evencast tape cut", &bytes)
    }
}
