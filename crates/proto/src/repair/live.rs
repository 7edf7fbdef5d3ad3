//! Live repair: a copy has just been lost, and what counts is milliseconds.

use evencast_types::{NodeId, Sequence};
use rand::seq::IndexedRandom;

use crate::context::Context;
use crate::repair::neighbours::Neighbours;

/// The first try, and three that are hedged.
const TRIES: u8 = 4;
const HEDGES: usize = 6;
/// Colluders can take the nearest seats, and most of a city. So hedges are drawn from this many of the nearest
/// peers, and from four times as many at each further try.
const FIRST_CIRCLE: usize = 32;

#[derive(Default)]
pub(super) struct Live {
    /// A feeder or the publisher has shown a loss. A random peer's word is not enough for haste.
    is_shown: bool,
    failed_tries: u8,
    /// The head at which a hole last began the tries anew.
    hole_at: Option<Sequence>,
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
    pub fn note_hole(&mut self, head: Sequence) -> bool {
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
        let is_other = |peer: &NodeId| *peer != asked && Some(*peer) != self.let_down_by;
        let ids = context.roster.ids().iter().filter(|&peer| context.is_up(*peer) && is_other(peer));
        let mut circle: Vec<_> = ids.map(|&peer| (context.rtt(peer), peer)).collect();
        let size = FIRST_CIRCLE << (2 * self.failed_tries.saturating_sub(1));
        if size < circle.len() {
            circle.select_nth_unstable(size);
            circle.truncate(size);
        }
        let drawn = circle.choose_multiple(&mut context.rng, HEDGES - 1).map(|&(_, peer)| peer);
        let nearest = neighbours.near().find(is_other);
        drawn.filter(|&peer| Some(peer) != nearest).chain(nearest).collect()
    }
}
