//! What a subscriber has read, in a form that a node can compare with its log.

use std::collections::BTreeMap;

use evencast_types::NodeId;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The first 16 bytes of a batch's hash. Each batch names the one before it, so this stands for the whole chain up to there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHash(pub u128);

/// The last order that a subscriber has read of one publisher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastOrder {
    pub sequence: u64,
    pub batch: BatchHash,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    pub venue: String,
    /// A position whose publisher is not here is taken on trust.
    pub last: BTreeMap<NodeId, LastOrder>,
}

impl From<[u8; 32]> for BatchHash {
    fn from(hash: [u8; 32]) -> Self {
        Self(u128::from_be_bytes(*hash.first_chunk().expect("16 is less than 32")))
    }
}

impl Serialize for BatchHash {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(&format_args!("{:032x}", self.0))
    }
}

impl<'de> Deserialize<'de> for BatchHash {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let digits = String::deserialize(input)?;
        let hash = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 32);
        hash.map(Self).ok_or_else(|| Error::custom("a `batch` is 32 hex digits"))
    }
}
