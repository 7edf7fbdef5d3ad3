//! Rosters reach nodes at different times, and a new or old disk starts on an old one.

use std::collections::BTreeMap;
use std::sync::Arc;

use evencast_types::{NodeId, Roster};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Nodes;

/// A daemon takes up a roster within this long.
const LONGEST_DELAY_MS: u64 = 2_000;

pub struct Courier {
    earlier: Vec<Arc<Roster>>,
    due_ms: BTreeMap<NodeId, u64>,
    rng: ChaCha8Rng,
}

impl Courier {
    pub fn new(seed: u64) -> Self {
        Self {
            earlier: Vec::new(),
            due_ms: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(seed ^ 0x6c61_7465),
        }
    }

    /// Half of the members get it late.
    pub fn hand_out(&mut self, now_ms: u64, simulation: &mut Nodes, roster: Roster) {
        let before = Arc::new(Roster::clone(simulation.roster()));
        // What is changed before the first moment only sets the scene.
        if now_ms > 0 {
            for &node in before.ids() {
                if !self.due_ms.contains_key(&node) && self.rng.random() {
                    self.hold(now_ms, simulation, node, Arc::clone(&before));
                }
            }
            self.earlier.push(before);
        }
        simulation.set_roster(roster);
    }

    /// `node` is about to start without the rosters that it had kept.
    pub fn handle_lost_disk(&mut self, now_ms: u64, simulation: &mut Nodes, node: NodeId) {
        if let Some(old) = self.earlier.choose(&mut self.rng).cloned() {
            self.hold(now_ms, simulation, node, old);
        }
    }

    fn hold(&mut self, now_ms: u64, simulation: &mut Nodes, node: NodeId, old: Arc<Roster>) {
        simulation.hold_roster(node, old);
        self.due_ms.insert(node, now_ms + self.rng.random_range(0..LONGEST_DELAY_MS));
    }

    pub fn deliver(&mut self, now_ms: u64, simulation: &mut Nodes) {
        for (node, _) in self.due_ms.extract_if(.., |_, due_ms| *due_ms <= now_ms) {
            simulation.release_roster(node);
        }
    }
}
