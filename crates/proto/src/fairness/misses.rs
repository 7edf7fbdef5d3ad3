//! Whether a publisher's copies get lost or held up, so that members read its orders late.
//!
//! A member's quickest copy says nothing of that, and nor does an echo. So each member that is polled also says so if it
//! has missed many, or keeps doing so in spells. That holds whichever host sends the copies.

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
    /// That spell came soon after another, so a lull does not show that the fault has ended.
    recurs: bool,
}

impl Missed {
    fn is_in_spell(&self) -> bool {
        self.bits.count_ones() >= MANY
    }

    fn was_lately_in_spell(&self, now: Instant) -> bool {
        self.many_at.is_some_and(|at| now < at + COUNTS_FOR)
    }

    fn miss(&mut self, now: Instant, new_batches: u32) {
        let was_in_spell = self.is_in_spell();
        self.bits = self.bits << new_batches | 1;
        if self.is_in_spell() {
            self.recurs = self.was_lately_in_spell(now) && (self.recurs || !was_in_spell);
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
            self.0.entry(publisher).or_default().miss(now, 1);
        } else if let Some(missed) = self.0.get_mut(&publisher) {
            missed.bits <<= 1;
            if missed.bits == 0 && !missed.was_lately_in_spell(now) {
                self.0.remove(&publisher);
            }
        }
    }

    /// A timed copy took much longer than others of the same few seconds. Its batch is handled too.
    pub fn handle_straggler(&mut self, now: Instant, publisher: NodeId) {
        self.0.entry(publisher).or_default().miss(now, 0);
    }

    pub fn are_many(&self, now: Instant, publisher: NodeId) -> bool {
        self.0
            .get(&publisher)
            .is_some_and(|it| it.was_lately_in_spell(now) && (it.recurs || it.is_in_spell()))
    }
}
