//! One order of a workload, and bytes for it that a receiver can check.

use evencast_netmodel::mix;
use evencast_types::{NodeId, OrderId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    /// Its place in [`Venue::orders`](crate::Venue::orders).
    pub index: u64,
    /// When it is submitted, from the start of measuring, whatever became of earlier ones.
    pub at_ns: u64,
    pub publisher: NodeId,
    /// At least [`Order::FEWEST_BYTES`].
    pub bytes: u16,
}

impl Order {
    /// A payload starts with its order's index.
    pub const FEWEST_BYTES: u16 = 8;

    pub fn id(&self) -> OrderId {
        OrderId(self.index.into())
    }

    pub fn payload(&self) -> Vec<u8> {
        self.content().collect()
    }

    pub fn matches(&self, payload: &[u8]) -> bool {
        self.content().eq(payload.iter().copied())
    }

    /// The index that a payload claims. [`Self::matches`] checks the rest.
    pub fn index_in(payload: &[u8]) -> Option<u64> {
        payload.first_chunk().map(|bytes| u64::from_le_bytes(*bytes))
    }

    fn content(&self) -> impl Iterator<Item = u8> {
        let key = mix(self.index, self.publisher.0.into());
        let words = std::iter::once(self.index).chain((0..).map(move |word| mix(key, word)));
        words.flat_map(u64::to_le_bytes).take(self.bytes.into())
    }
}
