//! The last batch of each publisher that is on the tape.

use std::collections::BTreeMap;

use evencast_proto::batch::Place;
use evencast_proto::crypto::Hash;
use evencast_types::{NodeId, Sequence};
use serde::{Deserialize, Serialize};

use crate::Block;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut(BTreeMap<NodeId, (Sequence, Hash)>);

impl Cut {
    /// None if nothing of the publisher's is on the tape.
    pub fn head(&self, publisher: NodeId) -> Option<Place> {
        self.0.get(&publisher).map(|&(end, hash)| Place { end, hash })
    }

    /// The end of the publisher's head, or zero.
    pub fn end(&self, publisher: NodeId) -> Sequence {
        self.head(publisher).unwrap_or_default().end
    }

    pub fn heads(&self) -> impl Iterator<Item = (NodeId, Place)> {
        self.0.iter().map(|(&publisher, &(end, hash))| (publisher, Place { end, hash }))
    }

    pub fn advance(&mut self, block: &Block) {
        for entry in &block.entries {
            self.0.insert(entry.publisher, (entry.end, entry.hash));
        }
    }

    pub fn hash(&self) -> Hash {
        let mut bytes = Vec::with_capacity(self.0.len() * 42);
        for (publisher, (end, hash)) in &self.0 {
            bytes.extend(publisher.0.to_le_bytes());
            bytes.extend(end.0.to_le_bytes());
            bytes.extend(hash);
        }
        blake3::derive_key("evencast tape cut", &bytes)
    }
}
