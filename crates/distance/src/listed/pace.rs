//! How often one sender may probe one router.

use std::time::Duration;

use evencast_types::Instant;

use super::pools;
use crate::probe::{Budget, Sweep};

pub(super) const FIRST_MINUTE: Duration = Duration::from_secs(60);
/// A sender with this share of the flow is busy. It times each anchor as often as a sweep allows.
pub(super) const BUSY_SHARE: f64 = 0.01;
/// The part of its share that a borrower uses, to have credits ready should its lenders fail.
const RESTING_SHARE: f64 = 0.25;
/// Probes a second from one node in each sweep.
const NODE_MOST: f64 = 180.0;
/// So few cannot crowd a router.
const FEW: usize = 200;
/// And so few can each send it a probe a second besides.
const VERY_FEW: usize = 40;
const SHORTEST_GAP: f64 = 0.75;
const SHORTEST_GAP_AT_THE_START: f64 = 0.5;
/// A gateway is only a cap, so nothing is lost by asking it seldom.
const SHORTEST_GATEWAY_GAP: f64 = 4.0;
/// If no place had an anchor, about this many would share the hop before them, which each of their traces asks.
const PLACES_AT_A_HOP: f64 = 16.0;

#[derive(Default)]
pub(super) struct Sweeps {
    pub stations: Sweep,
    pub gateways: Sweep,
    pub traces: Sweep,
}

pub(super) struct Pace {
    pub budget: Budget,
    pub members: usize,
    /// The share of places that have no anchor.
    pub traced_share: f64,
    pub is_in_first_minute: bool,
    /// Lenders' posts time its copies.
    pub is_resting: bool,
}

impl Pace {
    pub fn is_small(&self) -> bool {
        self.members < FEW
    }

    /// A post's probes come out of its owner's share.
    pub fn is_tiny(&self) -> bool {
        self.members < VERY_FEW && self.budget.borrowed.is_none()
    }

    pub fn is_busy(&self) -> bool {
        self.budget.flow_share() >= BUSY_SHARE
    }

    /// Whether most of the venue runs already, or is too small for that to matter.
    fn is_alone(&self) -> bool {
        self.budget.newcomers() * 2.0 < self.members as f64 || self.members < FEW
    }

    /// The probes a second at one router that it has for its first echoes, beyond its usual share.
    fn rush(&self) -> f64 {
        let is_cold = !self.budget.fair && !self.is_alone() && self.budget.borrowed.is_none();
        let rate = (pools::FIRST.0 / self.members as f64).min(1.0 / pools::FIRST.1);
        if is_cold && self.is_in_first_minute && !self.is_resting {
            (rate - self.rates().0).max(0.0)
        } else {
            0.0
        }
    }

    /// Its first echoes take more of each router's budget than usual, so all that can wait does.
    pub fn is_rushed(&self) -> bool {
        self.rush() > 0.0
    }

    /// Probes a second at one router: what any sender has, and what it has for being busy.
    fn rates(&self) -> (f64, f64) {
        let is_alone = self.is_alone();
        let newcomer =
            if self.budget.fair || !is_alone { 0.0 } else { pools::NEWCOMERS / self.budget.newcomers() };
        let busy = if self.is_busy() {
            (pools::BUSY * self.budget.flow_share()).min(1.0 / SHORTEST_GAP)
        } else {
            0.0
        };
        let cold = if self.budget.fair || is_alone {
            0.0
        } else {
            pools::COLD.0.min(self.members as f64 / pools::COLD.1)
        };
        (pools::EQUAL.max(cold) / self.members as f64 + newcomer, busy)
    }

    /// What the senders leave a router's watchers: as a rule, and through a flood.
    pub fn for_watchers(&self) -> [f64; 2] {
        if self.is_small() {
            return if self.is_tiny() { pools::WATCH_IF_TINY } else { pools::WATCH };
        }
        let timing = ((self.rates().0 + self.rush()) * self.members as f64).min(pools::FIRST.0);
        [pools::WATCH[0], pools::WHOLE - timing - pools::BUSY - pools::IDLE_CHECKS - pools::SHARED_CHECKS]
    }

    /// Gives `share` of the budget to this node's posts, and returns that in probes a second at one router.
    pub fn lend(&mut self, share: f64, is_new: bool) -> f64 {
        self.budget.lend(share, is_new);
        let (equal, busy) = self.rates();
        (equal + busy) * self.budget.lent + if is_new { pools::NEWCOMERS / 8.0 } else { 0.0 }
    }

    pub fn set(&self, now: Instant, sweeps: &mut Sweeps, stations: usize, places: usize) {
        let (equal, busy) = self.rates();
        let (at_station, at_gateway) = match self.budget.borrowed {
            Some(rate) => (rate.max(1.0 / 3600.0), rate.max(1.0 / 3600.0)),
            None if self.is_resting => (equal * RESTING_SHARE, equal * RESTING_SHARE),
            // An owner still times every station, in case a post fails.
            None => ((equal + busy * (1.0 - self.budget.lent)), equal + busy / 16.0),
        };
        let shortest = match self.budget.fair {
            true => [SHORTEST_GAP, SHORTEST_GATEWAY_GAP],
            false => [SHORTEST_GAP_AT_THE_START; 2],
        };
        let gap = |rate: f64, count: usize, shortest: f64| {
            Duration::from_secs_f64((1.0 / rate).max(count as f64 / NODE_MOST).max(shortest))
        };
        for sweep in [&mut sweeps.stations, &mut sweeps.gateways, &mut sweeps.traces] {
            sweep.pays_for_haste = !self.is_small() && !self.budget.fair;
        }
        sweeps.stations.set_period(now, gap(at_station + self.rush(), stations, shortest[0]));
        sweeps.gateways.set_period(now, gap(at_gateway + self.rush(), places, shortest[1]));
        sweeps.traces.set_period(
            now,
            gap(
                (at_station + self.rush())
                    / (PLACES_AT_A_HOP * self.traced_share).clamp(1.0, PLACES_AT_A_HOP / 3.0),
                places,
                2.0 * SHORTEST_GAP,
            ),
        );
    }

    /// The time over which a probe that an alarm asks for is spread.
    pub fn urgent_spread(&self) -> Duration {
        let share = self.budget.flow_share().max(0.25 / self.members as f64);
        Duration::from_secs_f64(2.0 / (pools::URGENT * share))
    }

    /// The same for the first probes of a new member's site, which every sender makes at once.
    pub fn joiner_spread(&self) -> Duration {
        self.urgent_spread().min(crowd_spread(self.members))
    }
}

/// The time over which `senders` must spread a probe each, if all ask one router for one reason.
pub(super) fn crowd_spread(senders: usize) -> Duration {
    Duration::from_secs_f64(senders as f64 / pools::EQUAL)
}
