//! Repair in a famine: this node's city withholds a publisher's bodies, so it fetches them from other cities
//! until the publisher has heard.

use std::time::Duration;

use evencast_types::NodeId;
use rand::seq::IndexedRandom;

use crate::context::Context;

/// About what a busy publisher sends during one round. A larger window would wait longer for a silent source.
pub(super) const WINDOW_BYTES: u32 = 64 << 10;
/// Peers within this round trip may be in the same group of relays.
const OWN_CITY_RTT: Duration = Duration::from_millis(10);
/// The next city may be crowded too. So sources are drawn from this many of the nearest peers beyond this one,
/// and from four times as many after each round that fails.
const FIRST_CIRCLE: usize = 128;
const SOURCES: usize = 4;
/// So many rounds go to the neighbours first, since one lost shard looks the same.
const NEAR_ROUNDS: u32 = 2;
/// After this many more have failed, the publisher is likelier to be false than every source.
const FAR_ROUNDS: u32 = 4;

#[derive(Default)]
pub(super) struct Famine {
    is_suspected: bool,
    is_on: bool,
}

impl Famine {
    pub fn suspect(&mut self) {
        self.is_suspected = true;
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Whom to ask after so many failed rounds in a row, the farthest first. None if the usual sources should be.
    pub fn sources(&mut self, context: &mut Context, failed_rounds: u32) -> Vec<NodeId> {
        self.is_on |= self.is_suspected && failed_rounds >= NEAR_ROUNDS;
        if !self.is_on || failed_rounds >= NEAR_ROUNDS + FAR_ROUNDS {
            return Vec::new();
        }
        let peers = context.roster.ids().iter().filter(|&&id| context.is_up(id));
        let mut circle: Vec<_> =
            peers.map(|&id| (context.rtt(id), id)).filter(|it| it.0 > OWN_CITY_RTT).collect();
        let size = FIRST_CIRCLE << (2 * failed_rounds.saturating_sub(NEAR_ROUNDS));
        if size < circle.len() {
            circle.select_nth_unstable(size);
            circle.truncate(size);
        }
        let mut drawn: Vec<_> = circle.choose_multiple(&mut context.rng, SOURCES).copied().collect();
        drawn.sort_unstable();
        drawn.into_iter().rev().map(|(_, id)| id).collect()
    }
}
