//! The ids of this node's recent orders, which make a retry safe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use evencast_types::{Instant, OrderId, Refusal, Sequence};

use crate::session::seal::first_word;

/// Every id is remembered for at least this long.
pub const ID_MEMORY: Duration = Duration::from_secs(90);
/// The last this many are remembered however old they are.
const IDS_KEPT: usize = 4096;

/// A tree, since a hash table would stall the node each time that it doubled.
#[derive(Default)]
pub(crate) struct OrderIds {
    /// Each id's sequence number, and a checksum of its order.
    known: BTreeMap<OrderId, (Sequence, u64)>,
    ages: VecDeque<(Instant, [u8; 16])>,
}

impl OrderIds {
    pub fn find(&self, id: OrderId, order: &[u8]) -> Option<Result<Sequence, Refusal>> {
        let &(sequence, sum) = self.known.get(&id)?;
        Some(if sum == checksum(order) { Ok(sequence) } else { Err(Refusal::IdReused) })
    }

    pub fn insert(&mut self, now: Instant, id: OrderId, order: &[u8], sequence: Sequence) {
        // Two for one drains a backlog without ever taking long.
        for _ in 0..2 {
            if self.ages.len() > IDS_KEPT
                && let Some((_, old)) = self.ages.pop_front_if(|(born, _)| now - *born > ID_MEMORY)
            {
                self.known.remove(&OrderId(u128::from_le_bytes(old)));
            }
        }
        if self.known.insert(id, (sequence, checksum(order))).is_none() {
            self.ages.push_back((now, id.0.to_le_bytes()));
        }
    }
}

fn checksum(order: &[u8]) -> u64 {
    first_word(&blake3::hash(order))
}
