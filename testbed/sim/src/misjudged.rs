//! The peers whose distance senders have most misjudged at the end of a run, and what the senders say of them.

use std::collections::BTreeMap;

use evencast_proto::crypto::Suite;
use evencast_proto::fairness::{Claim, Reason};
use evencast_types::NodeId;
use serde::Serialize;

use crate::simulation::Simulation;

const SENDERS: usize = 100;
const NOTABLE_US: i64 = 700;
const MOST_LISTED: usize = 200;

#[derive(Serialize)]
pub(crate) struct Misjudged {
    peer: NodeId,
    colludes: bool,
    plays: Option<String>,
    obstacle: Option<&'static str>,
    /// Of the honest senders that were asked, how many are off by over 700 us, and their mean error.
    too_high: (usize, i64),
    too_low: (usize, i64),
    /// How many of those give each cause.
    causes: BTreeMap<String, usize>,
}

impl<S: Suite> Simulation<S> {
    /// How many honest nodes give each reason for not being fair.
    pub(crate) fn unready(&self) -> BTreeMap<String, usize> {
        let mut reasons = BTreeMap::new();
        for &id in self.roster.ids().iter().filter(|&&id| !self.colludes(id)) {
            let Some(core) = self.core(id) else { continue };
            // A borrower needs no estimates of its own.
            let reason = match core.reasons().next() {
                None if core.claim() != Claim::Surveying => None,
                None | Some(Reason::Estimates(_)) => Some(core.estimator().verdict(id).evidence),
                Some(reason) => Some(reason.to_string()),
            };
            if let Some(reason) = reason {
                *reasons.entry(reason).or_default() += 1;
            }
        }
        reasons
    }

    /// The node whose host gets the peer's copies. A colluder may have given another's address, and then reads none of them.
    pub(crate) fn addressee(&self, peer: NodeId) -> NodeId {
        let address = self.roster.member(peer).map(|it| *it.address.ip());
        let has_it = |id: &NodeId| Some(self.world.network.host((*id).into()).address) == address;
        [peer].into_iter().chain(self.nodes()).find(has_it).unwrap_or(peer)
    }

    pub(crate) fn misjudged(&self) -> Vec<Misjudged> {
        let (ids, network) = (self.roster.ids(), &self.world.network);
        let honest = ids.iter().copied().filter(|&id| !self.colludes(id));
        let senders = honest.step_by(ids.len().div_ceil(SENDERS).max(1));
        let senders: Vec<_> = senders.filter_map(|id| Some((id, self.core(id)?.estimator()))).collect();
        let judge = |&peer: &NodeId| {
            let (mut errors_us, mut causes) = ([Vec::new(), Vec::new()], BTreeMap::new());
            let addressee = self.addressee(peer);
            for (sender, estimator) in senders.iter().filter(|it| it.0 != peer) {
                let credit_ns = estimator.one_way(peer).unwrap_or_default().as_nanos() as i64;
                let error_us = (credit_ns
                    - network.quickest_last_router_ns((*sender).into(), addressee.into()) as i64)
                    / 1000;
                if error_us.abs() > NOTABLE_US {
                    errors_us[usize::from(error_us < 0)].push(error_us);
                    let cause = estimator.verdict(peer).cause.map_or("none".into(), |it| format!("{it:?}"));
                    *causes.entry(cause).or_default() += 1;
                }
            }
            let [too_high, too_low] =
                errors_us.map(|it| (it.len(), it.iter().sum::<i64>() / it.len().max(1) as i64));
            let obstacle = network.obstacle(peer.into()).map(|it| it.name());
            Misjudged {
                peer,
                colludes: self.colludes(peer),
                plays: self.coalition.as_ref().and_then(|it| it.part_of(peer)),
                obstacle,
                too_high,
                too_low,
                causes,
            }
        };
        let mut all: Vec<_> = ids.iter().map(judge).filter(|it| !it.causes.is_empty()).collect();
        // A colluder that is late has only itself to blame.
        let weight = |(count, mean): (usize, i64)| count as i64 * mean.abs();
        all.sort_by_key(|it| -(weight(it.too_high) + if it.colludes { 0 } else { weight(it.too_low) }));
        all.truncate(MOST_LISTED);
        all
    }
}
