//! How one publisher's orders reach this node, and what that shows.

use evencast_distance::Cause;
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

/// Less than this is within the error of comparing clocks over the network, and of sending.
pub const TOLERANCE_US: i32 = 1000;
/// Fewer reports than this could be mostly lies. A venue too small to give as many needs most of its members.
pub(super) const FEWEST_REPORTS: usize = 7;

/// Times are in microseconds, and above zero means late, or a clock that is ahead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub publisher: NodeId,
    /// Arrival by this node's clock, less the instant by the publisher's. It is what a subscriber sees.
    pub offset_us: i32,
    /// How long after the venue's median peer this node reads, with both clocks' errors taken out.
    pub behind_venue_us: Option<i32>,
    /// The same against the peers in this node's metro.
    pub behind_neighbours_us: Option<i32>,
    /// The publisher's clock against the venue's, as all peers' offsets show it.
    pub clock_us: Option<i32>,
    /// How many peers' reports the venue's median rests on.
    pub reports: usize,
    /// What the publisher says that it credits this node, one way, and why that is not all of the way.
    pub credit_us: Option<u32>,
    pub cause: Option<Cause>,
    /// Half the round trip to the publisher itself.
    pub half_round_trip_us: Option<u32>,
    pub finding: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// The publisher credits this node less than its distance.
    Undercredited,
    /// Late for all its credit: the way here is slower than the way back, or the publisher's host is.
    Late,
    Early,
    /// The orders come with everyone else's, and only look otherwise.
    WrongClock,
    Fair,
    /// Too few peers have reported.
    Unknown,
}

/// One batch that left late looks the same to everyone.
const BATCHES_TO_BLAME_A_CLOCK: usize = 3;

impl Standing {
    pub(super) fn judge(&self, batches: usize) -> Finding {
        let uncredited =
            self.half_round_trip_us.zip(self.credit_us).map(|(half, credit)| half.saturating_sub(credit));
        match self.behind_venue_us {
            None => Finding::Unknown,
            Some(behind) if behind > TOLERANCE_US => {
                if self.cause.is_some() || uncredited.is_some_and(|us| us > behind.unsigned_abs() / 2) {
                    Finding::Undercredited
                } else {
                    Finding::Late
                }
            }
            Some(behind) if behind < -TOLERANCE_US => Finding::Early,
            Some(_)
                if batches >= BATCHES_TO_BLAME_A_CLOCK
                    && self.clock_us.is_some_and(|us| us.unsigned_abs() > TOLERANCE_US as u32) =>
            {
                Finding::WrongClock
            }
            Some(_) => Finding::Fair,
        }
    }
}

/// How many publishers have each finding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// This node's clock against the venue's.
    pub clock_us: Option<i32>,
    pub fair: usize,
    pub late: usize,
    pub early: usize,
    pub wrong_clock: usize,
    pub unknown: usize,
    pub most_behind_us: i32,
}

impl Summary {
    pub(super) fn add(&mut self, finding: Finding, behind_us: i32) {
        *match finding {
            Finding::Undercredited | Finding::Late => &mut self.late,
            Finding::Early => &mut self.early,
            Finding::WrongClock => &mut self.wrong_clock,
            Finding::Fair => &mut self.fair,
            Finding::Unknown => &mut self.unknown,
        } += 1;
        self.most_behind_us = self.most_behind_us.max(behind_us);
    }
}
