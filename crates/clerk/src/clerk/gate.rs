//! Bounds the work that one peer can cause.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

/// A peer may send a message each so often, which is ten times what an honest one needs, and this much ahead of that.
const EACH: Duration = Duration::from_micros(500);
const BURST: Duration = Duration::from_secs(2);
/// A peer is not heard for so long after a false signature. It is not barred for good, since an honest clerk looks false
/// to one whose roster is older, and may be needed for a quorum.
const PENALTY: Duration = Duration::from_millis(500);

/// For each peer, when it will have paid for the messages so far.
#[derive(Default)]
pub struct Gate(BTreeMap<NodeId, Instant>);

impl Gate {
    pub fn admits(&mut self, from: NodeId, now: Instant) -> bool {
        let paid = self.0.entry(from).or_default();
        let is_admitted = *paid <= now + BURST;
        if is_admitted {
            *paid = (*paid).max(now) + EACH;
        }
        is_admitted
    }

    pub fn penalize(&mut self, from: NodeId, now: Instant) {
        self.0.insert(from, now + BURST + PENALTY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_or_a_false_signature_costs_only_its_sender_and_not_for_long() {
        let (mut gate, start) = (Gate::default(), Instant::ZERO);
        assert_eq!((0..10_000).filter(|_| gate.admits(NodeId(1), start)).count(), 4001);
        assert!(gate.admits(NodeId(2), start));
        gate.penalize(NodeId(2), start);
        assert!(!gate.admits(NodeId(2), start + PENALTY / 2));
        assert!(gate.admits(NodeId(1), start + PENALTY) && gate.admits(NodeId(2), start + PENALTY));
    }
}
