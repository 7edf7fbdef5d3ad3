//! Whether a publisher's copies get lost, so that members read its orders late by repair.
//!
//! A member's quickest copy says nothing of that, and nor does an echo. So each member that is polled also says so if it
//! has missed many, or keeps doing so in spells. That needs no clock, and holds whichever host sends the copies.

use std::time::Duration;

use evencast_types::{Arrival, Instant, NodeId};
use rustc_hash::FxHashMap;

/// Of the last 32 batches. One stall or a loss of 1% seldom costs as many.
const MANY: u32 = 4;
/// Only further orders can clear a miss, and traders may send none to a node that is degraded.
const COUNTS_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Missed {
    /// A bit for each of the last batches.
    bits: u32,
    /// When a miss last left many among them.
    many_at: Option<Instant>,
    /// The end of the spell before, if this one came soon after. A lull then does not show that the fault has ended.
    earlier: Option<Instant>,
}

impl Missed {
    fn is_in_spell(&self) -> bool {
        self.bits.count_ones() >= MANY
    }

    fn was_lately_in_spell(&self, now: Instant) -> bool {
        self.many_at.is_some_and(|at| now < at + COUNTS_FOR)
    }

    fn miss(&mut self, now: Instant) {
        let was_in_spell = self.is_in_spell();
        self.bits = self.bits << 1 | 1;
        if self.is_in_spell() {
            if !was_in_spell {
                self.earlier = self.many_at.filter(|_| self.was_lately_in_spell(now));
            }
            self.many_at = Some(now);
        }
    }
}

/// The publishers that have lately been missed.
#[derive(Default)]
pub(crate) struct Misses(FxHashMap<NodeId, Missed>);

impl Misses {
    pub fn handle_batch(&mut self, now: Instant, publisher: NodeId, arrival: Arrival) {
        if arrival == Arrival::Repaired {
            self.0.entry(publisher).or_default().miss(now);
        } else if let Some(missed) = self.0.get_mut(&publisher) {
            missed.bits <<= 1;
            if missed.bits == 0 && !missed.was_lately_in_spell(now) {
                self.0.remove(&publisher);
            }
        }
    }

    /// The publisher has sent its copies the same way for `age`.
    pub fn are_many(&self, now: Instant, publisher: NodeId, age: Duration) -> bool {
        self.0.get(&publisher).is_some_and(|it| {
            it.was_lately_in_spell(now) && (it.earlier.is_some_and(|at| now < at + age) || it.is_in_spell())
        })
    }
}
