//! Chains whose copies never come here, so that every batch is fetched.
//!
//! Haste pays for a rare loss. A publisher that sends its copies to only a few peers would have every other node ask two
//! feeders for each batch, at no cost to itself. So such chains are asked of one source, and share one pace.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use rustc_hash::FxHashMap;

use crate::admission::pace::Pace;

/// So many rounds in a row, with no copy between them. Even a loss of a fifth seldom gives as many.
const ROUNDS: u8 = 6;
/// Rounds for all such chains together come this far apart. That is less than digests do, so a lone chain never waits.
const EACH: Duration = Duration::from_millis(7);
/// An honest publisher's route here may be cut, and others must not make its orders much later still.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Withheld {
    /// Where each chain's last round left its head, and how many rounds in a row have moved it.
    chains: FxHashMap<NodeId, (Sequence, u8)>,
    pace: Pace,
}

impl Withheld {
    /// A round has moved the chain's head from `before` to `head`.
    pub fn handle_round(&mut self, publisher: NodeId, before: Sequence, head: Sequence) {
        let (left_at, rounds) = self.chains.entry(publisher).or_default();
        *rounds = if *left_at == before { rounds.saturating_add(1) } else { 1 };
        *left_at = head;
    }

    pub fn has(&self, publisher: NodeId, head: Sequence) -> bool {
        self.chains.get(&publisher).is_some_and(|&(left_at, rounds)| left_at == head && rounds >= ROUNDS)
    }

    /// Books a round for such a chain, and returns its time.
    pub fn book(&mut self, now: Instant) -> Instant {
        let at = self.pace.allows_at(Duration::ZERO).max(now);
        self.pace.charge(now, EACH);
        self.pace.cap(now, LONGEST_WAIT);
        at
    }
}
