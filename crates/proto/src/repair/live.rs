//! Live repair: a copy has just been lost, and what counts is milliseconds.

use evencast_types::NodeId;
use rand::seq::IteratorRandom;

use crate::context::Context;
use crate::repair::neighbours::Neighbours;

/// The first try, and three that are hedged.
const TRIES: u8 = 4;
const HEDGES: usize = 3;

#[derive(Default)]
pub(super) struct Live {
    /// A feeder or the publisher has shown a loss. A random peer's word is not enough for haste.
    is_shown: bool,
    failed_tries: u8,
    /// The head at which a hole last began the tries anew.
    hole_at: Option<u64>,
    /// A peer that claimed the batch and did not give it.
    pub let_down_by: Option<NodeId>,
}

impl Live {
    pub fn has_tries_left(&self) -> bool {
        self.is_shown && self.failed_tries < TRIES
    }

    pub fn is_first_try(&self) -> bool {
        self.is_shown && self.failed_tries == 0
    }

    pub fn begin(&mut self) {
        (self.is_shown, self.failed_tries) = (true, 0);
    }

    /// False if a hole at this head has been seen before.
    pub fn note_hole(&mut self, head: u64) -> bool {
        self.hole_at.replace(head) != Some(head)
    }

    pub fn record(&mut self, has_helped: bool) {
        self.failed_tries = if has_helped { 0 } else { self.failed_tries.saturating_add(1) };
    }

    /// Whom to ask besides `asked`, so that the wait for a far or silent source costs nothing. A fetch that
    /// `may_wait` out an embargo cannot time out quickly, so even the first goes to both feeders.
    pub fn hedges(
        &self,
        context: &mut Context,
        neighbours: &Neighbours,
        asked: NodeId,
        may_wait: bool,
    ) -> Vec<NodeId> {
        if self.is_first_try() {
            return neighbours.feeders().filter(|&feeder| may_wait && feeder != asked).collect();
        }
        let others = || neighbours.near().filter(|&peer| peer != asked && Some(peer) != self.let_down_by);
        let mut peers: Vec<_> = others().take(1).collect();
        peers.extend(others().skip(1).take(2 * HEDGES).choose_multiple(&mut context.rng, HEDGES - 1));
        peers
    }
}
