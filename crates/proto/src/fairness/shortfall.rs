//! How many peers this node knowingly serves late, whatever the cause.
//!
//! A peer counts if its own answers put its copy past `LATE_AFTER`, and the estimator gives a cause. A busy host can
//! only do the first, and a colluder that loads a shared gateway only the second. So a liar can add nobody but itself.

use std::time::Duration;

use evencast_distance::liars::liars_among;
use evencast_distance::{Estimator, Readiness};
use evencast_types::{Instant, LATE_AFTER, NodeId};

use crate::context::Context;

/// Besides those that may be lying, this share of the peers may be late. Each of them is told so.
const FAIR_DESPITE_PERCENT: usize = 5;
const SHORTEST_REST: Duration = Duration::from_millis(100);
const REST_FOR_EACH_PEER: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Shortfall {
    pub is_too_wide: bool,
    /// The estimator's own verdict at the last count.
    readiness: Option<Readiness>,
    due: Instant,
}

impl Shortfall {
    /// It has no timer, since a node has several turns a second anyway.
    pub fn review(&mut self, now: Instant, context: &Context, estimator: &dyn Estimator) {
        let (readiness, peers) = (Some(estimator.readiness()), context.peer_count());
        if std::mem::replace(&mut self.readiness, readiness) == readiness && now < self.due {
            return;
        }
        self.due = now + SHORTEST_REST.max(REST_FOR_EACH_PEER * peers as u32);
        let served = context.roster.ids().iter().filter_map(|&id| Some((id, context.most_credit(id)?)));
        let widest = served.clone().map(|(id, _)| estimator.margin(id)).max().unwrap_or_default();
        let is_late = |&(id, cap): &(NodeId, Duration)| {
            let credit = estimator.one_way(id).unwrap_or_default();
            let way = context.peers[id.index()].rtt().unwrap_or_default() / 2;
            way + widest > credit.min(cap) + estimator.margin(id) + LATE_AFTER
                && (credit > cap || estimator.verdict(id).cause.is_some())
        };
        let allowed = liars_among(peers + 1) + peers * FAIR_DESPITE_PERCENT / 100;
        self.is_too_wide = served.filter(is_late).nth(allowed).is_some();
    }
}
