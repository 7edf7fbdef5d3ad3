//! Members whose anchor answers much later than the hops before it, as it would behind a long link or if it were slow.
//!
//! Their rise earns no credit. But where long links commonly end that near to members, most such members are honest,
//! and making them all late costs the venue more than a slow router can win. There the rise is credited.

use std::time::Duration;

use evencast_distance::probe::Heard;
use evencast_distance::{Micros, Ttl};
use evencast_types::Instant;

use super::{AnchorId, RouteToSubnet, Subnet, SubnetId, Task, Tracker};
use crate::defence::Defence;
use crate::finding::Finding;
use crate::survey::{WITNESSES, rise};

/// Rises are common once one member in this many has one. Colluders are then fewer than half of those.
const COMMON: usize = 3;
const LONGEST_DOUBT: Duration = Duration::from_secs(5);
/// Each hop is asked on these flows, so that one reply comes by the quickest branch. Only the flow that was traced,
/// which is zero, is sure to meet the hops that are meant.
const FLOWS: [u8; 4] = [0, 1, 2, 0];

/// This node's own look at the hops before an anchor.
#[derive(Clone, Copy, Debug)]
pub(super) struct Climb {
    anchor: AnchorId,
    depth: Ttl,
    /// The least round trip so far.
    least: Micros,
    sent: u8,
    /// One bit for each hop that has yet to answer on the traced flow.
    unheard: u8,
}

impl Climb {
    fn flow(&self) -> u8 {
        FLOWS[usize::from(self.sent / WITNESSES)]
    }
}

impl Finding {
    /// A flood can feign a rise, by hiding the hops that would disprove it.
    pub(super) fn is_surely_steep(&self) -> bool {
        self.rise > Micros::ZERO && !self.hints.has_gap
    }
}

impl Tracker {
    /// A post sees too few members to tell, and its owner leaves the rise out of a lead where it is credited.
    pub fn credits_rises(&self) -> bool {
        let steep = self.steep_members + usize::from(self.is_steep_itself);
        (self.me.is_some() && steep * COMMON >= self.roster.ids().len()) || !self.defences.has(Defence::Rise)
    }

    /// What is taken off the anchor's round trip. Slowness shows on every way, so either measure of it will do.
    pub(super) fn rise_of(&self, subnet: &Subnet) -> Micros {
        let own = subnet.own_anchor().and_then(|it| self.anchors[&it].rise);
        let rise = own.into_iter().fold(subnet.finding.rise, Micros::min);
        if self.credits_rises() { Micros::ZERO } else { rise }
    }

    /// The route to the anchor has changed, and the change may have been the long link.
    pub(super) fn doubt_rise(&mut self, now: Instant, id: AnchorId) {
        self.anchor_mut(id).rise = None;
        let is_steep = |id: &&SubnetId| {
            let subnet = &self.subnets[*id];
            subnet.finding.blind().is_some() && self.rise_of(subnet) > Micros::ZERO
        };
        let anchor = &self.anchors[&id];
        let ways: Vec<_> = anchor.subnets.iter().filter(is_steep).map(|&it| (it, anchor.depth)).collect();
        ways.iter().for_each(|way| self.subnet_mut(way.0).rise_doubted_until = Some(now + LONGEST_DOUBT));
        self.retrace_soon(now, ways);
    }

    /// A node that is starting waits for this, as it does for a quicker branch.
    pub(super) fn awaits_climb(&self, subnet: &Subnet) -> bool {
        subnet.rise_doubted_until.is_some()
            && subnet.own_anchor().is_none_or(|it| self.anchors[&it].rise.is_none())
    }

    /// Silent hops must not keep a node from starting.
    pub(super) fn end_old_doubts(&mut self, now: Instant, id: AnchorId) {
        for subnet in &self.anchors[&id].subnets {
            if let Some(subnet) = self.subnets.get_mut(subnet) {
                subnet.rise_doubted_until.take_if(|until| now >= *until);
            }
        }
    }

    /// The way has just been traced. The panel's figure is from other ways, and may be from before a route changed.
    pub(super) fn start_climb(&mut self, id: SubnetId) {
        let subnet = &self.subnets[&id];
        let RouteToSubnet::By(anchor, depth) = subnet.way else { return };
        let Some(gauge) = self.anchors[&anchor].live_gauge() else { return };
        if self.rise_of(subnet) > Micros::ZERO && self.anchors[&anchor].rise.is_none() {
            self.climb(
                id,
                Climb { anchor, depth, least: gauge.floor, sent: 0, unheard: (1 << WITNESSES) - 1 },
            );
        }
    }

    fn climb(&mut self, id: SubnetId, climb: Climb) {
        let Some(blind) = self.subnets[&id].finding.blind() else { return };
        let ttl = (climb.depth - 1 - climb.sent % WITNESSES).max(Ttl::FIRST);
        self.send(blind.expiring(climb.flow()).at(ttl), Task::Climb(id, climb));
    }

    pub(super) fn handle_climb(
        &mut self,
        now: Instant,
        id: SubnetId,
        mut climb: Climb,
        heard: Option<Heard>,
    ) {
        let Some(anchor) = self.anchors.get(&climb.anchor) else { return };
        let Some(gauge) = anchor.live_gauge() else { return };
        if let Some(heard) = heard.filter(Heard::expired) {
            climb.least = climb.least.min(heard.rtt);
            // A reply that comes back by a longer way than the anchor's can hide any slowness.
            let is_witness = climb.flow() == 0 && heard.hops_back < anchor.hops_back;
            climb.unheard &= !(u8::from(is_witness) << (climb.sent % WITNESSES));
        }
        climb.sent += 1;
        let rise = rise(gauge.floor, climb.least);
        // More replies could only add to it.
        let is_borne_out = rise + Micros::NOISE >= self.subnets[&id].finding.rise;
        if !is_borne_out && climb.sent < WITNESSES * FLOWS.len() as u8 {
            return self.climb(id, climb);
        }
        // Unless every hop has answered, the panel's figure stands until the next trace.
        if is_borne_out || climb.unheard == 0 {
            self.anchor_mut(climb.anchor).rise = Some(rise);
            self.refresh_anchor(now, climb.anchor);
        }
    }
}
