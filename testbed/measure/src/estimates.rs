//! Estimate error: each estimate, minus half the true round trip to the peer's real last router.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::batch::nanos;
use crate::input::Peer;
use crate::quantiles::{Spread, share};
use crate::report::{EstimateError, EstimateGroup};

const CLOSE_NS: i64 = 1_000_000;

#[derive(Clone, Debug, Default)]
struct Group {
    too_high: Spread,
    too_low: Spread,
    close: u64,
    oracle_close: u64,
    below_oracle: Spread,
    unknown: u64,
}

/// The errors of honest nodes' estimates. Threads may each fill one, and merge them.
#[derive(Clone, Debug, Default)]
pub struct EstimateErrors {
    /// By whether the peer's last hop is prompt, then by the kind of peer.
    groups: [BTreeMap<String, Group>; 2],
}

impl Group {
    fn merge(&mut self, other: &Self) {
        self.too_high.merge(&other.too_high);
        self.too_low.merge(&other.too_low);
        self.close += other.close;
        self.oracle_close += other.oracle_close;
        self.below_oracle.merge(&other.below_oracle);
        self.unknown += other.unknown;
    }

    fn report(&self) -> EstimateGroup {
        let too_high_us = self.too_high.quantiles();
        EstimateGroup {
            too_high_us,
            too_low_us: self.too_low.quantiles(),
            within_1ms_share: share(self.close, too_high_us.count),
            oracle_within_1ms_share: share(self.oracle_close, too_high_us.count),
            below_oracle_us: self.below_oracle.quantiles(),
            unknown_share: share(self.unknown, too_high_us.count),
        }
    }
}

impl EstimateErrors {
    /// With no estimate the peer's copy leaves at the instant, just as with an estimate of zero.
    /// `oracle` is what knowing the hop before the last router would credit.
    pub fn add(
        &mut self,
        peer: &Peer,
        estimate: Option<Duration>,
        last_router_round_trip: Duration,
        oracle: Duration,
    ) {
        let kind = if peer.colluder { "colluders" } else { peer.obstacle.as_deref().unwrap_or("ordinary") };
        let groups = &mut self.groups[usize::from(peer.prompt && !peer.colluder)];
        let group = match groups.get_mut(kind) {
            Some(group) => group,
            None => groups.entry(kind.into()).or_default(),
        };
        let (credit, truth) = (nanos(estimate.unwrap_or_default()), nanos(last_router_round_trip) / 2);
        let error = credit - truth;
        group.oracle_close += u64::from(truth - nanos(oracle) <= CLOSE_NS);
        group.below_oracle.add(nanos(oracle) - credit, 1);
        group.too_high.add(error, 1);
        group.too_low.add(-error, 1);
        group.close += u64::from(error.abs() <= CLOSE_NS);
        group.unknown += u64::from(estimate.is_none());
    }

    pub fn merge(&mut self, other: &Self) {
        for (mine, theirs) in self.groups.iter_mut().zip(&other.groups) {
            for (kind, group) in theirs {
                mine.entry(kind.clone()).or_default().merge(group);
            }
        }
    }

    pub fn report(&self) -> EstimateError {
        let (mut all, mut prompt) = (Group::default(), Group::default());
        let mut by_kind = BTreeMap::<&String, Group>::new();
        for (kind, group) in self.groups.iter().flatten() {
            all.merge(group);
            by_kind.entry(kind).or_default().merge(group);
        }
        self.groups[1].values().for_each(|group| prompt.merge(group));
        EstimateError {
            all: all.report(),
            prompt: prompt.report(),
            by_kind: by_kind.into_iter().map(|(kind, group)| (kind.clone(), group.report())).collect(),
        }
    }
}
