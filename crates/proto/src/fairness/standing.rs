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
    /// How long after the first readers this node reads. As many reports as could be lies are passed over.
    pub behind_first_us: Option<i32>,
    /// The same against the venue's median peer.
    pub behind_venue_us: Option<i32>,
    /// The same against the peers in this node's metro.
    pub behind_neighbours_us: Option<i32>,
    /// How long before the instant the median peer reads: the publisher's clock, or a lateness that most share.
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
    /// It is not seen to be late, but this node's clock or most peers' could hide that.
    UnsureClocks,
    /// Most peers read with this node, but off the instant, and the publisher's clock is not shown to be the cause.
    OffInstant,
    /// The orders come with everyone else's, and an exchange of times proves the publisher's clock wrong.
    WrongClock,
    Fair,
    /// Too few peers have reported.
    Unknown,
}

/// Fewer batches say more about one stall than about a clock.
const TELLING_BATCHES: usize = 3;

pub(super) struct Evidence {
    pub batches: usize,
    pub has_sure_clocks: bool,
    pub its_clock_is_off: bool,
}

impl Standing {
    pub(super) fn judge(&self, evidence: Evidence) -> Finding {
        let uncredited =
            self.half_round_trip_us.zip(self.credit_us).map(|(half, credit)| half.saturating_sub(credit));
        match self.behind_first_us {
            None => Finding::Unknown,
            Some(behind) if behind > TOLERANCE_US => {
                if self.cause.is_some() || uncredited.is_some_and(|us| us > behind.unsigned_abs() / 2) {
                    Finding::Undercredited
                } else {
                    Finding::Late
                }
            }
            Some(_) if !evidence.has_sure_clocks => Finding::UnsureClocks,
            Some(_) if self.behind_venue_us.is_some_and(|us| us < -TOLERANCE_US) => Finding::Early,
            Some(_) if self.clock_us.is_some_and(|us| us.unsigned_abs() > TOLERANCE_US as u32) => {
                match evidence.its_clock_is_off && evidence.batches >= TELLING_BATCHES {
                    true => Finding::WrongClock,
                    false => Finding::OffInstant,
                }
            }
            Some(_) => Finding::Fair,
        }
    }
}

/// How many publishers have each finding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How far this node's clock seems ahead of the venue's. A way in that is slower than the way out looks the same.
    pub clock_us: Option<i32>,
    /// The time source's bound on its error.
    pub clock_bound_us: Option<u32>,
    pub has_sure_clock: bool,
    pub fair: usize,
    pub late: usize,
    pub early: usize,
    pub wrong_clock: usize,
    /// Those for which lateness cannot be told from a clock's error.
    pub unclear: usize,
    pub unknown: usize,
    pub most_behind_us: i32,
}

impl Summary {
    pub(super) fn add(&mut self, finding: Finding, behind_us: i32) {
        *match finding {
            Finding::Undercredited | Finding::Late => &mut self.late,
            Finding::Early => &mut self.early,
            Finding::WrongClock => &mut self.wrong_clock,
            Finding::UnsureClocks | Finding::OffInstant => &mut self.unclear,
            Finding::Fair => &mut self.fair,
            Finding::Unknown => &mut self.unknown,
        } += 1;
        self.most_behind_us = self.most_behind_us.max(behind_us);
    }
}
