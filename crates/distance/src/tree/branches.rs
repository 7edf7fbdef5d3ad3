//! Unequal ECMP branches, and which one a peer's orders take.
//!
//! Every figure is a round trip less that of the beacon's own fixed flow, in microseconds, so it stays
//! true when the whole route grows or shrinks. Replies pick a branch too, so one flow has two levels,
//! and the lower is the one that counts.

use serde::{Deserialize, Serialize};

use crate::JUMP_US;

/// With two branches each way, this many random flows all miss the other levels once in 500 times at worst.
const FLOWS_TO_RULE_OUT: u16 = 9;
/// And this many miss the lowest level once in 3,000.
pub(super) const FLOWS_TO_SEE_ALL: u16 = 28;
const MOST_SAMPLES: u8 = 12;
const MOST_MISSES: u8 = 4;

/// The least and the greatest of some samples.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Range {
    pub low: i32,
    pub high: i32,
}

impl Range {
    pub fn include(&mut self, sample: i32) {
        *self = Self { low: self.low.min(sample), high: self.high.max(sample) };
    }

    pub fn width(self) -> i32 {
        self.high - self.low
    }

    pub fn moved(self, by: i32) -> Self {
        Self { low: self.low + by, high: self.high + by }
    }
}

/// What is known of the way to one hop and to those just behind it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Branches {
    pub flows: u16,
    /// The greatest confirmed difference between two flows. Zero if there has been none.
    pub spread: i32,
    /// The difference between the two levels of one flow.
    pub gap: i32,
    /// The hop's least and greatest depth over the branches.
    pub depths: Option<(u8, u8)>,
}

impl Branches {
    pub fn are_unequal(&self) -> bool {
        self.spread > 0
    }

    pub fn are_known(&self) -> bool {
        self.flows >= FLOWS_TO_RULE_OUT
    }

    /// The most that two round trips can differ by.
    pub fn full_width(&self) -> i32 {
        match self.gap {
            0 if self.flows < FLOWS_TO_SEE_ALL => 2 * self.spread,
            gap => self.spread.max(2 * gap),
        }
    }

    pub fn include_depth(&mut self, depth: u8) {
        self.depths =
            Some(self.depths.map_or((depth, depth), |(low, high)| (low.min(depth), high.max(depth))));
    }
}

/// Samples of one peer's own addresses and ports.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Flow {
    pub range: Range,
    pub samples: u8,
    pub misses: u8,
    /// Hops past the least depth that this flow has been shown to have.
    pub longer_by: u8,
}

impl Flow {
    pub fn include(&mut self, sample: i32) {
        if self.samples == 0 {
            self.range = Range { low: sample, high: sample };
        }
        self.range.include(sample);
        (self.samples, self.misses) = (self.samples.saturating_add(1), 0);
    }

    pub fn is_resolved(&self) -> bool {
        self.range.width() > JUMP_US || self.samples >= MOST_SAMPLES
    }

    pub fn needs_probes(&self) -> bool {
        !self.is_resolved() && self.misses < MOST_MISSES
    }

    /// The lower level, or the least that it could be.
    pub fn least(&self, branches: &Branches) -> Option<i32> {
        let unseen = match branches.gap {
            _ if self.is_resolved() => 0,
            0 => branches.spread,
            gap => gap,
        };
        (self.samples > 0).then_some(self.range.low - unseen)
    }
}
