//! How many peers this node knowingly serves late, whatever the cause.
//!
//! A copy is *withheld* by the node's own hand, for a margin or for a cap. That rests on nobody's word, so a hundredth of
//! the peers are enough. Any other peer counts if its own answers put its copy past `LATE_AFTER`, and the estimator gives
//! a cause. A busy host can only do the first, and a colluder that loads a shared gateway only the second. So a liar can
//! add nobody but itself, and those that may be lying are allowed for.

use std::time::Duration;

use evencast_distance::liars::liars_among;
use evencast_distance::{Cause, Estimator, NOTICEABLE, Readiness, Verdict};
use evencast_types::{Instant, LATE_AFTER, NodeId};

use crate::context::Context;

/// Besides those that may be lying, this share of the peers may be late. Each of them is told so.
const FAIR_DESPITE_PERCENT: usize = 5;
pub(crate) const WITHHELD_AFTER: Duration = Duration::from_millis(2);
const SHORTEST_REST: Duration = Duration::from_millis(100);
/// So a count costs the same each second in a venue of any size.
const REST_FOR_EACH_PEER: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Shortfall {
    pub withholds: bool,
    pub is_too_wide: bool,
    /// At the last count: whether the estimator was sure, and whether the uplink held a queue that matters.
    counted: Option<(bool, bool)>,
    due: Instant,
}

impl Shortfall {
    /// It has no timer, since a node has several turns a second anyway.
    pub fn review(&mut self, now: Instant, context: &Context, estimator: &dyn Estimator) {
        let (is_sure, peers) = (estimator.readiness() == Readiness::Fair, context.peer_count());
        let has_queue = estimator.uplink_queue() > WITHHELD_AFTER;
        let state = Some((is_sure, has_queue));
        if (std::mem::replace(&mut self.counted, state) == state && now < self.due) || !is_sure {
            return;
        }
        self.due = now + SHORTEST_REST.max(REST_FOR_EACH_PEER * peers as u32);
        let serve = |&id: &NodeId| Some((id, context.most_credit(id)?, estimator.margin(id)));
        let served: Vec<_> = context.roster.ids().iter().filter_map(serve).collect();
        let widest = served.iter().map(|it| it.2).max().unwrap_or_default();
        // With no queue, a margin is for a last link that nothing vouches for. Its members are as late for every sender.
        let most_held_back = if has_queue { WITHHELD_AFTER } else { LATE_AFTER };
        let (mut withheld, mut late) = (0, 0);
        for (id, cap, margin) in served {
            let (credit, held_back) = (estimator.one_way(id).unwrap_or_default(), widest - margin);
            let way = context.peers[id.index()].rtt().unwrap_or_default() / 2;
            withheld +=
                usize::from(held_back > most_held_back || past_max_delay(context, credit) > WITHHELD_AFTER);
            late += usize::from(
                way + held_back > credit.min(cap) + LATE_AFTER
                    && (credit > cap || estimator.verdict(id).cause.is_some()),
            );
        }
        self.withholds = withheld > peers / 100;
        self.is_too_wide = late > liars_among(peers + 1) + peers * FAIR_DESPITE_PERCENT / 100;
    }
}

fn past_max_delay(context: &Context, credit: Duration) -> Duration {
    credit.saturating_sub(context.roster.rules().max_delay)
}

/// The estimator's account of `peer`, and what the venue's rule takes from it.
pub(crate) fn verdict(context: &Context, estimator: &dyn Estimator, peer: NodeId) -> Verdict {
    let verdict = estimator.verdict(peer);
    match past_max_delay(context, estimator.one_way(peer).unwrap_or_default()) > NOTICEABLE.one_way() {
        true => Verdict {
            cause: Some(Cause::TooFar),
            late_because: Some(Cause::TooFar.advice().into()),
            ..verdict
        },
        false => verdict,
    }
}
