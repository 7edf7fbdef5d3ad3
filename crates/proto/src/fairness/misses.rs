//! Whether a publisher's copies get lost, so that members read its orders late by repair.
//!
//! A member's quickest copy says nothing of that, and nor does an echo. So each member that is polled also says so if it
//! has missed many. That needs no clock, and holds whichever host sends the copies.

use std::time::Duration;

use evencast_types::{Arrival, Instant, NodeId};
use rustc_hash::FxHashMap;

/// Of the last 32 batches. One stall or a loss of 1% seldom costs as many.
const MANY: u32 = 4;
/// Only further orders can clear a miss, and traders may send none to a node that is degraded.
const COUNTS_FOR: Duration = Duration::from_secs(30);

/// For each publisher that has lately been missed: a bit for each of its last batches, and when the last miss was.
#[derive(Default)]
pub(crate) struct Misses(FxHashMap<NodeId, (u32, Instant)>);

impl Misses {
    pub fn handle_batch(&mut self, now: Instant, publisher: NodeId, arrival: Arrival) {
        if arrival == Arrival::Repaired {
            let (bits, last) = self.0.entry(publisher).or_default();
            (*bits, *last) = (*bits << 1 | 1, now);
        } else if let Some((bits, _)) = self.0.get_mut(&publisher) {
            *bits <<= 1;
            if *bits == 0 {
                self.0.remove(&publisher);
            }
        }
    }

    pub fn are_many(&self, now: Instant, publisher: NodeId) -> bool {
        self.0
            .get(&publisher)
            .is_some_and(|&(bits, last)| bits.count_ones() >= MANY && now < last + COUNTS_FOR)
    }
}
