//! Catching up: much is missing, and what counts is bytes a second.

use std::ops::Range;

use evencast_types::{NodeId, Sequence};
use smallvec::SmallVec;

use crate::repair::claims::Claims;
use crate::wire::Fetch;

/// Enough for a chain to catch up from the far side of the world at several times the venue's usual rate.
pub(super) const MAX_WINDOW_BYTES: u32 = 4 << 20;
/// The most that a source sends at once.
pub(super) const SLICE_BYTES: u32 = 64 << 10;
const FIRST_WINDOW_BYTES: u32 = 8 << 10;
const WINDOW_GROWTH: u32 = 8;
/// The most holes that are asked for in one round.
const MAX_HOLES: usize = 128;
/// Only a guess, by which a window is shared among holes.
const ORDER_BYTES: u64 = 256;
/// Later holes are worth asking for only while sources give.
const DRY_AFTER_STALLS: u32 = 4;
/// Then the chain stops holding up the start, though the node still will not attest to it.
const STUCK_AFTER_STALLS: u32 = 6;

pub(super) struct CatchUp {
    pub window_bytes: u32,
    /// The source of the last round, if it helped and has more.
    pub source: Option<NodeId>,
    /// Rounds in a row that brought nothing.
    stalls: u32,
}

impl Default for CatchUp {
    fn default() -> Self {
        Self { window_bytes: FIRST_WINDOW_BYTES, source: None, stalls: 0 }
    }
}

impl CatchUp {
    pub fn is_under_way(&self) -> bool {
        self.window_bytes > FIRST_WINDOW_BYTES
    }

    pub fn is_dry(&self) -> bool {
        self.stalls >= DRY_AFTER_STALLS
    }

    pub fn is_stuck(&self) -> bool {
        self.stalls >= STUCK_AFTER_STALLS
    }

    pub fn slice_bytes(&self) -> u32 {
        self.window_bytes.min(SLICE_BYTES)
    }

    pub fn resume(&mut self) {
        self.stalls = 0;
    }

    pub fn widen(&mut self) {
        self.window_bytes = (self.window_bytes * WINDOW_GROWTH).min(MAX_WINDOW_BYTES);
    }

    pub fn stall(&mut self, was_answered: bool, met_retention: bool) {
        self.stalls += 1;
        if met_retention {
            // Retention moves on while the poll is taken, so only a long run of batches stays ahead of it.
            self.window_bytes = MAX_WINDOW_BYTES;
        } else if !was_answered || self.stalls > 1 {
            // Once, a piece of the first hole may simply have been lost again, which says nothing of the window.
            self.window_bytes = (self.window_bytes / WINDOW_GROWTH).max(FIRST_WINDOW_BYTES);
        }
    }
}

/// Shares `window_bytes` among `holes`, or gives it all to the first. Also says whether any did not fit.
pub(super) fn plan_fetches(
    publisher: NodeId,
    holes: impl Iterator<Item = Range<Sequence>>,
    claims: &Claims,
    mut window_bytes: u32,
    is_first_only: bool,
) -> (SmallVec<[Fetch; 1]>, bool) {
    let mut fetches = SmallVec::new();
    for hole in holes {
        if hole.end == Sequence::MAX && !claims.reach_past(hole.start) && !fetches.is_empty() {
            break;
        }
        if window_bytes == 0 || fetches.len() == MAX_HOLES {
            return (fetches, true);
        }
        fetches.push(Fetch { publisher, after: hole.start, until: hole.end, limit_bytes: window_bytes });
        window_bytes -=
            hole.end.since(hole.start).saturating_mul(ORDER_BYTES).min(window_bytes.into()) as u32;
        if is_first_only {
            break;
        }
    }
    (fetches, false)
}
