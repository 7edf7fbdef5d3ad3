//! What the end of a trace changes: the subnet's way, and the anchor that it is timed at.

use evencast_distance::Micros;
use evencast_distance::gauge::Gauge;
use evencast_distance::probe::Heard;
use evencast_types::Instant;

use super::scouts::NEWS;
use super::trace::{Search, Trace};
use super::{AnchorId, RouteToSubnet, Subnet, SubnetId, Task, Tracker};
use crate::finding::Finding;
use crate::{Blind, Door};

impl Tracker {
    pub(super) fn end_trace(&mut self, now: Instant, id: SubnetId, trace: Trace) {
        let (subnet, walk) = (&self.subnets[&id], trace.walk);
        let present = subnet.own_anchor().map(|it| (it, &self.anchors[&it]));
        let live = present.and_then(|(_, anchor)| anchor.live_gauge().copied());
        let leads = present.filter(|(_, anchor)| !anchor.is_beacon && anchor.subnets[0] == id).map(|it| it.0);
        let is_same = present.zip(walk.passed).is_some_and(|((_, it), (_, hop))| it.address == hop.from);
        let present = present.map(|it| it.0).or(self.timed_at(id));
        let rival = present.and_then(|it| self.anchors[&it].live_gauge().copied());
        let was_awaited = self.awaits_trace(subnet);
        // A queue that stands may do so for good, and must not hide another hop for as long.
        let standing = if is_same { Micros::ZERO } else { self.uplink.standing_queue(Instant::ZERO) };
        // Any queue only adds, so another hop that is plainly nearer counts too.
        let is_nearer =
            |(it, (_, hop)): (Gauge, (_, Heard))| hop.rtt + NEWS + it.slack(&self.census) < it.floor;
        let is_plain = standing > Micros::ZERO || (!is_same && rival.zip(walk.passed).is_some_and(is_nearer));
        // Traces take all the turns of an anchor that is lost, so only they can bring it back.
        let is_lost = subnet.own_anchor().is_some_and(|it| self.anchors[&it].is_lost());
        let is_queued = !was_awaited && !is_lost && self.uplink.queue(now) > Micros::ZERO && !is_plain;
        let is_gateway = walk.looks_ahead;
        let is_parent = walk.passed.is_some_and(|(_, hop)| subnet.finding.hints.parent == Some(hop.from));
        let is_open = !walk.is_closed() && (!trace.is_known || (is_same && subnet.is_open && !is_parent));
        // Silence has ended it, and that is no reason to leave a router that still answers.
        let is_cut_short = is_open && !trace.is_known && !trace.has_parted();
        let falls_short = |depth| walk.passed.is_none_or(|(ttl, _)| ttl < depth) && !is_same;
        let stays = matches!(subnet.way, RouteToSubnet::By(_, depth) if falls_short(depth)) && live.is_some();
        if (is_cut_short && stays) || is_queued {
            // The gateway has answered from where the anchor was, so the anchor has left the way.
            if matches!(subnet.way, RouteToSubnet::By(_, depth) if is_gateway && walk.end.is_some_and(|it| it.0 <= depth))
            {
                self.subnet_mut(id).doubts = 1;
            }
            return;
        }
        let is_untimed = rival.is_none();
        let is_outdone = |hop| is_gateway || is_untimed || self.pinged_past(id, hop).is_some();
        let yields = is_cut_short && live.is_none() && self.has_beacon(id);
        let passed = walk.passed.filter(|it| !(yields && is_outdone(it.1)));
        // This node's own surveys may have used up the router's limit.
        let is_new = subnet.way == RouteToSubnet::Untraced
            || (subnet.way == RouteToSubnet::Hidden && passed.is_some());
        let is_owed = is_cut_short && (is_new || (yields && is_untimed));
        let doubts = subnet.doubts.max(is_owed.into());
        // A host can say that the way ends farther on than it does, but cannot play a gateway.
        let gap = walk.end.filter(|_| is_open && is_gateway).map(|(depth, _)| depth - 1);
        // A witness that no survey has met may be a spine after all.
        let is_strange =
            |end: Heard| !is_gateway && !is_parent && subnet.finding.hints.router != Some(end.from);
        let may_go_on = is_open || walk.end.is_some_and(|it| is_strange(it.1));
        let subnet = self.subnet_mut(id);
        (subnet.doubts, subnet.gap, subnet.is_open) = (doubts, gap, may_go_on);
        gap.into_iter().for_each(|depth| self.hunt(id, depth));
        let Some((ttl, heard)) = passed else {
            let is_home = walk.is_closed() || (trace.is_next_door && !is_gateway && walk.passed.is_none());
            return self.set_way(now, id, if is_home { RouteToSubnet::Home } else { RouteToSubnet::Hidden });
        };
        if is_open && trace.is_known {
            self.peek(id, ttl);
        }
        let rtt = (heard.rtt - standing).max(Micros::ZERO);
        let fits = |gauge: &Gauge| (rtt - gauge.floor).abs() <= gauge.slack(&self.census);
        let known = self.anchors_at(heard.from).find(|it| self.anchors[it].live_gauge().is_some_and(fits));
        let anchor = known.or(leads.filter(|it| self.anchors[it].address == heard.from));
        // A stall is no reason to leave an anchor, so a slower one must be met twice.
        if anchor.is_none()
            && rival.is_some_and(|it| rtt > it.floor + it.slack(&self.census))
            && !self.subnets[&id].was_slower
        {
            let subnet = self.subnet_mut(id);
            (subnet.was_slower, subnet.doubts, subnet.is_open) = (true, 1, true);
            present.into_iter().for_each(|present| self.check_uplink(now, present, true));
            if let Some(present) = present.filter(|it| self.anchors[it].address == heard.from) {
                self.sample_anchor(now, present, heard);
            }
            let station = present.map_or(heard.from, |it| self.anchors[&it].address);
            return self.follow_up(now, station);
        }
        if anchor.is_none() && rival.is_some() {
            self.hasten(now, heard.from);
        }
        // Another way in to the router that the panel met.
        let Finding { hints, beacons, .. } = &self.subnets[&id].finding;
        hints
            .parent
            .filter(|it| beacons.contains(it))
            .into_iter()
            .for_each(|it| self.turns.alias(heard.from, it));
        let anchor = anchor.unwrap_or_else(|| self.add_anchor(now, heard.from, false));
        self.subnet_mut(id).has_deepened = false;
        let was_slower = std::mem::take(&mut self.subnet_mut(id).was_slower);
        if was_slower {
            // It has been met twice.
            self.anchor_mut(anchor).gauge.get_or_insert(Gauge::new(rtt));
            self.uplink.note_raise(now, anchor, rival.map(|it| it.floor));
        }
        let is_outgrown = |&old: &AnchorId| {
            let is_later = |it: &Gauge| rtt > it.floor + Micros::NOISE;
            old != anchor && self.anchors[&old].depth < ttl && live.as_ref().is_some_and(is_later)
        };
        let outgrown = self.subnets[&id].own_anchor().filter(is_outgrown);
        if was_slower || outgrown.is_some() {
            self.renew_caps(id, None);
        }
        // What the last router has just answered is of the new way, and exposes a hop that is only slow.
        match (walk.end.map(|it| it.1), self.subnet_mut(id)) {
            (Some(end), subnet) if is_gateway && end.arrived() => {
                _ = subnet.gateway.get_or_insert(Gauge::new(end.rtt))
            }
            (Some(end), subnet) if !is_gateway && !is_open && end.expired() => subnet.expiry = Some(end.rtt),
            _ => {}
        }
        if let Some(old) = outgrown {
            self.retrace_siblings(now, id, old, ttl);
        }
        self.set_way(now, id, RouteToSubnet::By(anchor, ttl));
        self.sample_anchor(now, anchor, heard);
        self.look_beyond(now, anchor);
        self.start_climb(id);
        let Subnet { finding, expiry, .. } = &self.subnets[&id];
        // One reply may have been held, so a cap that bites is asked for again.
        let is_wanted = expiry.is_none_or(|it| it + NEWS < rtt);
        let blind = finding
            .blind()
            .filter(|it| it.door == Door::Swallowed && is_wanted && !is_open && self.is_small());
        if let Some(beside) = blind.map(Blind::beside) {
            self.send(beside.at(ttl + 1), Task::Trace(id, Search::Beyond));
            self.subnet_mut(id).awaits_expiry |= was_awaited;
        }
        if let Some(old) =
            live.filter(|it| Some(anchor) != present && rtt + it.slack(&self.census) < it.floor)
        {
            self.spread_news(now, anchor, old.floor, rtt);
        }
    }
}
