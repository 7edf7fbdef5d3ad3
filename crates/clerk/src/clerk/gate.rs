//! Bounds the work that one peer can cause.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

/// A peer may send a message each so often, which is ten times what an honest one needs, and this much ahead of that.
const EACH: Duration = Duration::from_micros(500);
const BURST: Duration = Duration::from_secs(2);
/// A short message takes few bytes for each row, so those are paid for apart. An honest leader in a burst pays a fifth of its time.
const EACH_ROW: Duration = Duration::from_micros(1);
/// A false message costs so much. It does not bar its sender, since an honest clerk can look false to one whose roster or
/// tape is older, and may be needed for a quorum.
const PENALTY: Duration = Duration::from_millis(500);

/// For each peer, when it will have paid for the messages so far.
#[derive(Default)]
pub struct Gate(BTreeMap<NodeId, Instant>);

impl Gate {
    pub fn is_open(&self, from: NodeId, now: Instant) -> bool {
        self.0.get(&from).is_none_or(|&paid| paid <= now + BURST)
    }

    pub fn charge(&mut self, from: NodeId, now: Instant) {
        self.add(from, EACH, now);
    }

    pub fn charge_rows(&mut self, from: NodeId, rows: usize, now: Instant) {
        self.add(from, EACH_ROW * rows as u32, now);
    }

    pub fn penalize(&mut self, from: NodeId, now: Instant) {
        self.add(from, PENALTY, now);
    }

    fn add(&mut self, from: NodeId, price: Duration, now: Instant) {
        let paid = self.0.entry(from).or_default();
        *paid = ((*paid).max(now) + price).min(now + BURST + PENALTY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_or_a_run_of_false_messages_costs_only_its_sender_and_not_for_long() {
        let (mut gate, start) = (Gate::default(), Instant::ZERO);
        let mut heard = |id, pay: fn(&mut Gate, NodeId, Instant)| {
            std::iter::from_fn(|| gate.is_open(id, start).then(|| pay(&mut gate, id, start))).count()
        };
        assert_eq!([heard(NodeId(1), Gate::charge), heard(NodeId(2), Gate::penalize)], [4001, 5]);
        assert!(!gate.is_open(NodeId(2), start + PENALTY / 2));
        assert!(gate.is_open(NodeId(1), start + PENALTY) && gate.is_open(NodeId(2), start + PENALTY));
    }
}
