//! Finds a member whose last router lies on this node's own way out, as a tenant of its border router does.
//!
//! That member can hold a queue in the router's uplink, so the checks must reach past it. The member's panel has named
//! the hop at the far end of that link. Seen from outside it comes before the member's gateway, and from here just after.

use std::net::Ipv4Addr;

use evencast_distance::Ttl;
use evencast_distance::probe::{Heard, Query};
use evencast_types::Instant;

use super::{SubnetId, Task, Tracker};

/// No site is taken to be more routers deep.
const DEEPEST_BORDER: Ttl = Ttl(8);
const MOST_ASKS: u8 = 3;

/// A router on this node's way out, past its own, that has a member.
#[derive(Clone, Copy)]
pub(super) struct Border {
    tenant: SubnetId,
    pub depth: Ttl,
    /// The far end of its uplink.
    pub parent: Ipv4Addr,
}

impl Tracker {
    fn as_border(&self, tenant: SubnetId) -> Option<Border> {
        // A listed sender's margin must be the same for listed and surveyed peers, so it goes by the roster alone.
        let subnet = self.subnets.get(&tenant).filter(|_| self.is_surveyed_itself())?;
        let is_proven = subnet.finding.blind().is_some() && !subnet.finding.hints.has_gap;
        let parent = subnet.finding.hints.parent.filter(|it| is_proven && !it.is_private())?;
        let is_farther = subnet.depth > self.uplink.exit_depth() && subnet.depth <= DEEPEST_BORDER;
        is_farther.then_some(Border { tenant, depth: subnet.depth, parent })
    }

    /// The subnet's gateway has answered.
    pub(super) fn look_for_border(&mut self, id: SubnetId) {
        let Some(Border { depth, parent, .. }) = self.as_border(id) else { return };
        // Most parents are timed anyway, and so need no probe.
        let may_be_past = self.anchors_at(parent).all(|it| self.anchors[&it].depth == depth + 1);
        if may_be_past && self.subnets[&id].parent_asks < MOST_ASKS {
            self.subnet_mut(id).parent_asks += 1;
            self.send(Query::echo(parent), Task::Parent(id));
        }
    }

    pub(super) fn handle_parent(&mut self, now: Instant, id: SubnetId, heard: Heard) {
        let Some(border) = self.as_border(id) else { return };
        self.subnet_mut(id).parent_asks = MOST_ASKS;
        if heard.from == border.parent && heard.place() == border.depth + 1 {
            self.set_border(now, Some(border));
        }
    }

    /// Goes back to this node's own uplink if the tenant has left or moved, and looks at the others again.
    pub(super) fn review_border(&mut self, now: Instant) {
        let is_gone = |it: Border| self.subnets.get(&it.tenant).is_none_or(|subnet| subnet.depth != it.depth);
        if self.uplink.border.is_some_and(is_gone) {
            self.subnets.values_mut().for_each(|subnet| subnet.parent_asks = 0);
            self.set_border(now, None);
        }
    }
}
