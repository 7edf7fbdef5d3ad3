//! Finds a member whose last router lies on this node's own way out, as a tenant of its border router does.
//!
//! That member can hold a queue in the router's uplink, so the checks must reach past it. The member's panel has named
//! the hop at the far end of that link. Seen from outside it comes before the member's gateway, and from here just after.
//! So does many a router in another city, so the ways to other members must be seen to pass it.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, NodeId};
use rand::seq::IteratorRandom;

use super::scouts::NEWS;
use super::volley::Aim;
use super::{AnchorId, RouteToSubnet, SubnetId, Tracker};
use crate::Proof;

/// No site is taken to be more routers deep.
pub(super) const DEEPEST_BORDER: Ttl = Ttl(8);
/// The ways that are tried at once. Linux makes six errors in a burst.
const WAYS: usize = 5;
/// The wait before a subnet is looked at again. It doubles each time, up to this many times.
const REST: (Duration, u8) = (Duration::from_secs(2), 5);
/// A hop that is this near may be in this node's own site.
pub(super) const IN_SITE: Micros = Micros(2000);

/// A router on this node's way out, past its own, that has a member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Border {
    pub grounds: Grounds,
    pub depth: Ttl,
    /// The far end of its uplink.
    pub parent: Ipv4Addr,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Grounds {
    Tenant(SubnetId),
    /// Its uplink has [grown](super::trunk). This much of the round trip to its parent is known to be no queue.
    Growth {
        calm: Micros,
        /// That round trip before it grew.
        was: Micros,
    },
}

impl Border {
    fn tenant(self) -> Option<SubnetId> {
        if let Grounds::Tenant(id) = self.grounds { Some(id) } else { None }
    }
}

/// How often a subnet has been tried for a tenant, and when it may be again.
#[derive(Clone, Copy, Default)]
pub(super) struct Looks {
    count: u8,
    next: Instant,
}

impl Tracker {
    /// How deep the subnet's last router lies, and the router above it as its panel saw them.
    fn seat_of(&self, tenant: SubnetId) -> Option<(Ttl, Option<Ipv4Addr>)> {
        let subnet = self.subnets.get(&tenant)?;
        let parent = subnet.finding.hints.parent.filter(|_| !subnet.finding.hints.has_gap);
        match (subnet.finding.blind(), subnet.way) {
            (Some(_), RouteToSubnet::By(_, anchor)) if subnet.is_swallowed() => Some((anchor + 1, parent)),
            (Some(_), _) => Some((subnet.depth, parent)),
            (None, _) => None,
        }
    }

    fn as_border(&self, tenant: SubnetId) -> Option<Border> {
        let (depth, Some(parent)) = self.seat_of(tenant).filter(|_| self.me.is_some())? else { return None };
        let border = Border { grounds: Grounds::Tenant(tenant), depth, parent };
        let is_farther = depth > self.uplink.exit_depth() && depth <= DEEPEST_BORDER && !parent.is_private();
        (is_farther || self.uplink.border == Some(border)).then_some(border)
    }

    /// The member is past this node's own router, and its panel cannot say on which other.
    pub(super) fn may_hang_above(&self, id: NodeId) -> bool {
        self.peers[id.index()].subnet.is_some_and(|it| {
            let subnet = &self.subnets[&it];
            let is_seated = matches!(self.seat_of(it), Some((_, Some(_))));
            subnet.way != RouteToSubnet::Home && subnet.finding.proof != Proof::OnLink && !is_seated
        })
    }

    fn is_credited_within(&self, tenant: SubnetId, most: Micros) -> bool {
        let mut credits = self.subnets[&tenant].peers.iter().filter_map(|&it| self.standings.one_way(it));
        credits.any(|it| it <= most.one_way())
    }

    /// The anchor has answered, which is all that the members behind it with no gateway to ping ever show.
    pub(super) fn look_for_hidden_tenants(&mut self, now: Instant, id: AnchorId) {
        let hidden = self.anchors[&id].subnets.iter().filter(|it| self.subnets[it].is_swallowed());
        hidden.copied().collect::<Vec<_>>().into_iter().for_each(|it| self.look_for_border(now, it));
    }

    /// The subnet's gateway has answered.
    pub(super) fn look_for_border(&mut self, now: Instant, id: SubnetId) {
        let Some(border @ Border { depth, parent, .. }) = self.as_border(id) else { return };
        // Most parents are timed anyway, and so need no probe.
        let may_be_past = self.anchors_at(parent).all(|it| self.anchors[&it].depth == depth + 1);
        let Looks { count, next } = self.subnets[&id].looks;
        if !may_be_past || now < next {
            return;
        }
        self.subnet_mut(id).looks = Looks { count: REST.1.min(count + 1), next: now + REST.0 * (1 << count) };
        self.try_ways_out(border);
    }

    pub(super) fn try_ways_out(&mut self, border @ Border { depth, parent, .. }: Border) {
        let is_tenant =
            |id: NodeId| self.peers[id.index()].subnet.map(Grounds::Tenant) == Some(border.grounds);
        let others = self.roster.ids().iter().filter(|&&it| self.me != Some(it) && !is_tenant(it));
        let members = others.filter_map(|&it| self.roster.member(it)).choose_multiple(&mut self.rng, WAYS);
        let ways: Vec<_> = members.into_iter().map(|it| Query::udp(it.address).at(depth + 1)).collect();
        self.send_volley(Aim::Border(border), [Query::echo(parent)].into_iter().chain(ways));
    }

    /// The parent's echo, and the hops at its depth on the ways to other members. They have all met the same queue.
    pub(super) fn handle_ways_out(
        &mut self,
        now: Instant,
        border: Border,
        replies: &[(Query, Option<Heard>)],
    ) {
        let is_current = match border.grounds {
            Grounds::Tenant(id) => self.as_border(id) == Some(border),
            Grounds::Growth { .. } => border.depth > self.uplink.exit_depth(),
        };
        let Some(parent) = replies[0].1.filter(|it| it.arrived() && is_current) else { return };
        let is_beside = |hop: &Heard| (hop.rtt - parent.rtt).abs() <= NEWS + self.census.widest(parent.rtt);
        let hops = || replies[1..].iter().filter_map(|it| it.1);
        let passing = hops().filter(|it| it.expired() && is_beside(it)).count();
        let elsewhere = hops().filter(|it| !is_beside(it) && it.rtt > IN_SITE).count();
        let silent = replies.len() - 1 - hops().count();
        let is_past = parent.place() == border.depth + 1;
        // The tenant can flood that hop. Where its own router is near, no router in another city can have misled this node.
        let is_passed = match border.tenant().is_some_and(|it| self.is_credited_within(it, IN_SITE)) {
            true => passing + silent > 2 * elsewhere,
            false => passing > 2 * elsewhere + silent,
        };
        match self.uplink.border == Some(border) {
            // Silence ends nothing.
            true if !is_past || elsewhere > 2 * passing => self.set_border(now, None),
            false if is_past && is_passed => self.set_border(now, Some(border)),
            _ => {}
        }
    }

    /// Goes back to this node's own uplink if the tenant has left or moved, or the link that grew is quick again, and
    /// looks at the others again.
    pub(super) fn review_border(&mut self, now: Instant) {
        let is_gone =
            |it: Border| it.tenant().is_some_and(|id| self.seat_of(id).is_none_or(|seat| seat.0 != it.depth));
        let is_gone = self.uplink.border.is_some_and(is_gone);
        let growth = self.uplink.growth(now);
        if self.uplink.trunk.pardons(now, growth) || is_gone {
            self.subnets.values_mut().for_each(|subnet| subnet.looks = Looks::default());
            self.set_border(now, None);
        }
    }
}
