//! How many peers this node knowingly serves late, whatever the cause, and whichever of its hosts serves them.
//!
//! A copy is *withheld* by the node's own hand, for a margin or for a cap. That rests on nobody's word, so a hundredth of
//! the peers are enough. Any other peer counts if its own answers put its copy past `LATE_AFTER`, and the estimator gives
//! a cause. A busy host can only do the first, and a colluder that loads a shared gateway only the second. So a liar can
//! add nobody but itself, and those that may be lying are allowed for. There is no such allowance for a late peer that has
//! *forfeited* the credit that the roster vouches for, since silent routers have decided that and its word has not.

use std::time::Duration;

use evencast_distance::liars::liars_among;
use evencast_distance::{Cause, Estimator, NOTICEABLE, Readiness, Verdict};
use evencast_types::{Instant, LATE_AFTER, NodeId};

use super::unreached::Unreached;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::fleet::Fleet;

/// Besides those that may be lying, this share of the peers may be late. Each of them is told so.
const FAIR_DESPITE_PERCENT: usize = 1;
pub(crate) const WITHHELD_AFTER: Duration = Duration::from_millis(2);
const SHORTEST_REST: Duration = Duration::from_millis(100);
/// So a count costs the same each second in a venue of any size.
const REST_FOR_EACH_PEER: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Shortfall {
    pub withholds: bool,
    /// Too many peers are late by a credit that they have forfeited.
    pub forfeits: bool,
    /// Of the peers that this node reaches.
    pub late: usize,
    /// At the last count: whether the peers had been timed, and whether the uplink held a queue that matters.
    counted: Option<(bool, bool)>,
    due: Instant,
}

impl Shortfall {
    /// It has no timer, since a node has several turns a second anyway.
    pub fn review<S: Suite>(
        &mut self,
        now: Instant,
        context: &Context,
        estimator: &dyn Estimator,
        fleet: &Fleet<S>,
        unreached: &Unreached,
    ) {
        // Until every peer has been timed, those that wait would all count.
        let has_timed = estimator.readiness() == Readiness::Fair || fleet.serves_most;
        let (has_queue, peers) = (estimator.uplink_queue() > WITHHELD_AFTER, context.peer_count());
        let state = Some((has_timed, has_queue));
        if std::mem::replace(&mut self.counted, state) == state && now < self.due {
            return;
        }
        if !has_timed {
            return (self.withholds, self.forfeits, self.late) = (false, false, 0);
        }
        self.due = now + SHORTEST_REST.max(REST_FOR_EACH_PEER * peers as u32);
        let serve = |&id: &NodeId| Some((id, context.most_credit(id)?, estimator.margin(id)));
        let served: Vec<_> = context.roster.ids().iter().filter_map(serve).collect();
        let widest = served.iter().map(|it| it.2).max().unwrap_or_default();
        // With no queue, a margin is for a last link that nothing vouches for. Its members are as late for every sender.
        let most_held_back = if has_queue { WITHHELD_AFTER } else { LATE_AFTER };
        let has_cause = |id| estimator.verdict(id).cause.is_some();
        let (mut withheld, mut forfeited, mut late) = (0, 0, 0);
        for (id, cap, margin) in served {
            let (credit, held_back) = (estimator.one_way(id).unwrap_or_default(), widest - margin);
            let way = context.peers[id.index()].rtt().unwrap_or_default() / 2;
            withheld +=
                usize::from(held_back > most_held_back || past_max_delay(context, credit) > WITHHELD_AFTER);
            let is_late = way + held_back > credit.min(cap) + LATE_AFTER
                && !unreached.has(id)
                && (credit > cap || has_cause(id));
            late += usize::from(is_late);
            forfeited += usize::from(is_late && estimator.forfeited(id) > LATE_AFTER);
        }
        let is_late_by_post = |&&id: &&NodeId| {
            let landing =
                Duration::from_micros(context.peers[id.index()].post_landing_us.unwrap_or(0).into());
            landing > LATE_AFTER && !unreached.has(id) && (fleet.has_cause(id) || has_cause(id))
        };
        self.late = late + context.roster.ids().iter().filter(is_late_by_post).count();
        [self.withholds, self.forfeits] = [withheld, forfeited].map(|it| it > excused(peers));
    }
}

/// Whether more of `peers` are late than liars can account for.
pub(crate) fn is_too_wide(late: usize, peers: usize) -> bool {
    late > liars_among(peers + 1) + excused(peers)
}

fn excused(peers: usize) -> usize {
    peers * FAIR_DESPITE_PERCENT / 100
}

fn past_max_delay(context: &Context, credit: Duration) -> Duration {
    credit.saturating_sub(context.roster.rules().max_delay)
}

/// The estimator's account of `peer`, and what the venue's rule takes from it, or a fleet that `is_capping` it.
pub(crate) fn verdict(
    context: &Context,
    (estimator, is_capping): (&dyn Estimator, bool),
    peer: NodeId,
) -> Verdict {
    let verdict = estimator.verdict(peer);
    let is_too_far =
        past_max_delay(context, estimator.one_way(peer).unwrap_or_default()) > NOTICEABLE.one_way();
    match is_capping.then_some(Cause::NoPost).or(is_too_far.then_some(Cause::TooFar)) {
        Some(cause) => Verdict { cause: Some(cause), late_because: Some(cause.advice().into()), ..verdict },
        None => verdict,
    }
}
