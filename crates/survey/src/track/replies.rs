//! What each reply, or silence, changes.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::gauge::{Gauge, RUN_TO_DOUBT, Shift};
use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, NodeId};

use super::flow::Flow;
use super::scouts::NEWS;
use super::{AnchorId, Errand, RouteToSubnet, SubnetId, Task, Tracker};

/// A probe that went unanswered, or showed a jump, is repeated within this time. Senders come to that a
/// whole sweep apart, so it starts no rush.
const FOLLOW_UP: Duration = Duration::from_secs(4);
/// No flood stops echoes, so a beacon that has missed this many in a row was likely cut off.
const MISSES_OF_A_CUT: u8 = 2;
/// An old cap outlasts this many asks for a new one that draw nothing.
const SPARE_ASKS: u8 = 3;

impl Tracker {
    pub fn handle_answer(&mut self, now: Instant, Errand(task): Errand, query: Query, heard: Option<Heard>) {
        let arrival = heard.filter(Heard::arrived);
        match task {
            Task::Watch(id) if self.anchors.contains_key(&id) => self.handle_watch(now, id, query, heard),
            Task::Rouse(id) if self.anchors.contains_key(&id) => {
                arrival.into_iter().for_each(|heard| self.time_by_ping(now, id, heard))
            }
            Task::Trace(id, search) if self.subnets.contains_key(&id) => {
                self.handle_trace(now, id, search, query, heard)
            }
            Task::Gateway(id) if self.subnets.contains_key(&id) => {
                self.subnet_mut(id).is_gateway_mute = arrival.is_none();
                arrival.into_iter().for_each(|heard| self.sample_gateway(now, id, heard));
                self.subnet_mut(id).count_ask();
                self.refresh_subnet(now, id);
            }
            Task::Climb(id, climb) if self.subnets.contains_key(&id) => {
                self.handle_climb(now, id, climb, heard)
            }
            Task::Flow(peer) => self.handle_flow(now, peer, heard),
            Task::FlowAgain(peer) => self.handle_flow_again(peer, heard),
            Task::Greet(peer) => self.handle_greeting(now, peer, *query.to.ip(), arrival),
            Task::Outrun(id) => self.handle_outrun(id, arrival.is_some()),
            Task::Volley(id, place) => self.handle_volley(now, id, place, heard),
            Task::Uplink(errand) => self.handle_uplink(now, errand, heard),
            Task::Watch(_) | Task::Rouse(_) | Task::Trace(..) | Task::Climb(..) | Task::Gateway(_) => {}
        }
        // It may drop an anchor, so it comes when nothing else holds one.
        heard.into_iter().for_each(|heard| self.rejoin(now, heard.from));
    }

    fn handle_watch(&mut self, now: Instant, id: AnchorId, query: Query, heard: Option<Heard>) {
        // The anchor's subnet may have gone, and its blind address with it.
        let Some(usual) = self.watch_query(id, query.repeat).filter(|it| it.to == query.to) else { return };
        let (census, is_even) = (self.census, self.census.is_even());
        let anchor = self.anchor_mut(id);
        // Another flow may meet a spine beside it, or meet it by another branch and so another address.
        let is_alike = |heard: &Heard| {
            let fits = |it: Gauge| (heard.rtt - it.floor).abs() < Micros::NOISE + census.widest(it.floor);
            query.repeat != 0 && anchor.gauge.is_some_and(fits)
        };
        let is_its = |heard: &Heard| match anchor.is_beacon {
            true => heard.arrived(),
            false => heard.expired() && (heard.from == anchor.address || is_alike(heard)),
        };
        if let Some(heard) = heard.filter(is_its) {
            anchor.has_strayed = false;
            anchor.by_port &= !std::mem::replace(&mut anchor.has_echoed, query.echo);
            return self.sample_anchor(now, id, heard);
        }
        let may_be_shorter = query.repeat != 0 && !anchor.is_beacon && !is_even && anchor.misses == 0;
        if may_be_shorter && query == usual && !heard.is_some_and(|it| it.expired()) {
            return self.send(query.at(query.ttl - 1), Task::Watch(id));
        }
        let (address, first, is_traced) = (anchor.address, anchor.subnets[0], !anchor.is_beacon);
        let is_certain = anchor.is_beacon || query.repeat == 0;
        let was_lost = anchor.is_lost();
        let was_answering = !std::mem::replace(&mut anchor.has_strayed, true);
        anchor.misses =
            anchor.misses.saturating_add((is_certain && (anchor.is_beacon || heard.is_none())).into());
        anchor.is_doubted |= was_answering && is_even;
        anchor.by_port ^= anchor.is_beacon && (anchor.gauge.is_none() || anchor.is_stale || anchor.is_lost());
        let has_moved = is_certain && !anchor.is_beacon && (heard.is_some() || anchor.misses > 1);
        // A flood may be using up its errors, or this node's own probes to its other addresses. No echo is rate-limited.
        if has_moved && heard.is_none() && anchor.live_gauge().is_some() && self.is_small() {
            self.send(Query::echo(address).at(usual.ttl), Task::Rouse(id));
        }
        if let Some(heard) = heard.filter(|it| it.arrived() && is_traced) {
            self.sample_gateway(now, first, heard);
        }
        if has_moved {
            let subnet = self.subnet_mut(first);
            subnet.doubts = subnet.doubts.max(1);
        }
        // The hop before a silence does better than no router at all.
        let is_newly_lost = !was_lost && self.anchors[&id].is_lost();
        for subnet in self.anchors[&id].subnets.clone().into_iter().filter(|_| is_newly_lost) {
            let subnet = self.subnet_mut(subnet);
            subnet.doubts = subnet.doubts.max((subnet.way == RouteToSubnet::Hidden).into());
        }
        // A beacon that runs out of errors has not moved, so its peers keep their credit until their way is traced.
        for subnet in self.anchors[&id].subnets.iter().map(|it| &self.subnets[it]) {
            if self.anchors[&id].gauge.is_some() && self.awaits_trace(subnet) {
                self.standings.kept.extend(&subnet.peers);
            }
        }
        // One lost packet should not cost a whole sweep.
        // Nor should a beacon that never answers keep its peers waiting for several.
        let is_untried = self.anchors[&id].gauge.is_none() && !self.anchors[&id].is_lost();
        if is_untried || (was_answering && (is_certain || is_even)) || (has_moved && heard.is_some()) {
            self.follow_up(now, address);
        }
        self.refresh_anchor(now, id);
    }

    /// A router that is still just as far away becomes a beacon. Traces will show whether it is still on the way.
    fn time_by_ping(&mut self, now: Instant, id: AnchorId, heard: Heard) {
        let anchor = &self.anchors[&id];
        let fits = |it: &Gauge| (heard.rtt - it.floor).abs() < Micros::NOISE;
        if heard.from != anchor.address || !anchor.live_gauge().is_some_and(fits) {
            return;
        }
        let (subnets, beacon) = (anchor.subnets.clone(), self.beacon_at(now, heard.from));
        // It takes over the traced anchor's soundings, so it is timed before that one goes.
        self.sample_anchor(now, beacon, heard);
        self.move_ways(now, &subnets, beacon);
    }

    fn move_ways(&mut self, now: Instant, subnets: &[SubnetId], to: AnchorId) {
        for &id in subnets {
            if let RouteToSubnet::By(_, depth) = self.subnets[&id].way {
                self.set_way(now, id, RouteToSubnet::By(to, depth));
                self.refresh_subnet(now, id);
            }
        }
    }

    /// Less the queue in this node's uplink. A fall that rests on the probe's having met that queue counts when it has
    /// been seen twice, with a check in between.
    fn true_round_trip(&mut self, now: Instant, id: AnchorId, rtt: Micros) -> Micros {
        let Some(Gauge { floor, .. }) = self.anchors[&id].gauge else {
            return self.uplink.first_without_queue(now, rtt);
        };
        let cautious = self.uplink.without_queue(now, rtt, floor);
        let is_hidden = rtt - self.uplink.standing_queue(Instant::ZERO) + Micros::NOISE < cautious;
        let (since, earlier) = self.anchor_mut(id).hidden_fall.take().unwrap_or((now, rtt));
        match self.uplink.standing_queue(since) {
            _ if !is_hidden => cautious,
            queue if queue > Micros::ZERO && since < now => {
                (rtt.max(earlier) - queue).clamp(Micros::ZERO, cautious)
            }
            _ => {
                self.anchor_mut(id).hidden_fall = Some((since, earlier));
                cautious
            }
        }
    }

    pub(super) fn sample_anchor(&mut self, now: Instant, id: AnchorId, heard: Heard) {
        self.compare_ways(id, heard);
        self.give_back_queue(now, id, heard.rtt);
        if self.anchors[&id].misses >= MISSES_OF_A_CUT {
            self.compare_after_cut(id);
        }
        let (mut census, rtt) = (self.census, self.true_round_trip(now, id, heard.rtt));
        let anchor = self.anchor_mut(id);
        let (is_first, is_back) = (anchor.depth != heard.place(), anchor.is_lost());
        (anchor.misses, anchor.depth, anchor.hops_back) = (0, heard.place(), heard.hops_back);
        let (address, hearsay) = (anchor.address, std::mem::take(&mut anchor.hearsay));
        let (mut shift, old_floor) = (Shift::None, anchor.gauge.map(|it| it.floor));
        if let Some(gauge) = &mut anchor.gauge {
            let before = *gauge;
            shift = gauge.sample(rtt, &census);
            census.count(&before, rtt, shift, gauge);
        }
        let floor = anchor.gauge.get_or_insert(Gauge::new(rtt)).floor;
        anchor.is_stale &= shift == Shift::Suspected;
        let was_told = hearsay.len() == 2;
        for (_, peer) in hearsay.into_iter().filter(|&(rtt, _)| rtt + Micros::NOISE < floor) {
            self.peers[peer.index()].outruns = true;
        }
        // Traces that were made while it was cut off have stopped short.
        for subnet in self.anchors[&id].subnets.clone().into_iter().filter(|_| is_back) {
            let subnet = self.subnet_mut(subnet);
            subnet.doubts = subnet.doubts.max(subnet.is_open.into());
        }
        if old_floor.map_or(self.standings.is_trusted, |old| old < floor) {
            self.uplink.note_raise(now, id, old_floor);
        }
        self.note_fall(now, id, old_floor.map(|old| old - floor));
        if is_first {
            self.anchors[&id].subnets.clone().into_iter().for_each(|subnet| self.look_nearby(now, subnet));
        }
        if old_floor.is_some_and(|old| (old - floor).abs() > Micros::NOISE) {
            self.doubt_rise(now, id);
        }
        self.end_old_doubts(now, id);
        self.turns.count_watched(address, id);
        self.share_soundings(id, floor);
        let old = std::mem::replace(&mut self.census, census);
        if self.anchors[&id].gauge.is_some_and(|it| it.late_run() >= RUN_TO_DOUBT) {
            self.standings.count_moved(now, self.members_behind(id).count());
        }
        let may_have_fallen = self.anchors[&id].hidden_fall.is_some();
        self.check_uplink(now, id, shift != Shift::None || may_have_fallen);
        match shift {
            Shift::None if may_have_fallen => self.follow_up(now, address),
            Shift::None => {}
            Shift::Suspected => {
                self.standings.count_moved(now, self.peers_if_foretold(now, id));
                self.follow_up(now, address);
            }
            Shift::From(old) => {
                self.forget_old_route(id, Some(old).filter(|&old| floor > old));
                // Other ways that end at this router have likely moved too.
                for other in self.anchors_at(address).filter(|it| *it != id).collect::<Vec<_>>() {
                    self.anchor_mut(other).is_doubted = true;
                }
                if !was_told {
                    self.spread_news(now, id, old, floor);
                }
            }
        }
        match old.conclusion() == census.conclusion() {
            true => self.refresh_anchor(now, id),
            false => self.refresh_all(),
        }
    }

    /// Another address of the same router, just as far away, has the same branches.
    fn share_soundings(&mut self, id: AnchorId, floor: Micros) {
        let twins = self.anchors_by(self.anchors[&id].address).map(|it| &self.anchors[&it]);
        let mut gauges = twins.filter(|it| self.is_sounded(it)).filter_map(|it| it.gauge);
        let twin = gauges.find(|it| (it.floor - floor).abs() < Micros::NOISE);
        drop(gauges);
        if let Some(twin) = twin.filter(|_| !self.is_sounded(&self.anchors[&id])) {
            self.anchor_mut(id).gauge.iter_mut().for_each(|gauge| gauge.learn_from(&twin));
        }
    }

    /// A way that was traced in the middle of a change goes back to its router's beacon once the two agree.
    fn rejoin(&mut self, now: Instant, address: Ipv4Addr) {
        let gauges =
            || self.anchors_at(address).filter_map(|id| Some((id, self.anchors[&id].live_gauge()?.floor)));
        let Some((beacon, floor)) = gauges().find(|it| self.anchors[&it.0].is_beacon) else { return };
        let twin = gauges().find(|it| it.0 != beacon && (it.1 - floor).abs() < Micros::NOISE);
        let subnets = twin.map(|it| self.anchors[&it.0].subnets.clone()).unwrap_or_default();
        self.move_ways(now, &subnets, beacon);
    }

    /// What was measured against the old round trip means nothing against the new.
    pub(super) fn forget_old_route(&mut self, id: AnchorId, risen_from: Option<Micros>) {
        self.anchor_mut(id).beyond.take_if(|_| risen_from.is_some());
        for subnet in self.anchors[&id].subnets.clone() {
            self.subnets[&subnet]
                .peers
                .iter()
                .for_each(|peer| self.peers[peer.index()].flow = Flow::default());
            if risen_from.is_some() {
                self.renew_caps(subnet, risen_from);
            }
        }
    }

    /// The way to the subnet has grown, or else its router has turned slow. So its caps stay until they are measured anew.
    /// Where it has none yet and one can soon be had, the anchor's `old` round trip stands in.
    pub(super) fn renew_caps(&mut self, id: SubnetId, old: Option<Micros>) {
        let (is_small, subnet) = (self.is_small(), self.subnet_mut(id));
        let is_blind = subnet.finding.blind().is_some();
        let former = subnet.former_cap.map(|it| it.0);
        let cap = subnet.cap().or(former).or(old.filter(|_| is_small)).filter(|_| is_blind);
        subnet.former_cap = cap.map(|cap| (cap, SPARE_ASKS));
        // Only a trace times a last router that has no gateway to ping.
        subnet.doubts = subnet.doubts.max((cap.is_some() && subnet.is_swallowed()).into());
        (subnet.gateway, subnet.expiry) = (None, None);
        for peer in &self.subnets[&id].peers {
            let peer = &mut self.peers[peer.index()];
            peer.former_own = peer.own.take().filter(|_| is_small).or(peer.former_own);
            peer.parted_at.take_if(|_| is_blind);
        }
        if is_small {
            self.ping_gateway(id);
            self.scouts.greetings.extend(&self.subnets[&id].peers);
        }
    }

    /// A gateway that moves while its anchor does not has a queue in its link, or a way of its own.
    pub(super) fn sample_gateway(&mut self, now: Instant, id: SubnetId, heard: Heard) {
        let (census, rtt) = (self.census, heard.rtt);
        let subnet = self.subnet_mut(id);
        // Where branches differ in length, the depth changes with the flow.
        let is_deeper = census.is_even() && (Ttl::FIRST..heard.place()).contains(&subnet.depth);
        (subnet.depth, subnet.has_deepened) = (heard.place(), subnet.has_deepened || is_deeper);
        if subnet.finding.blind().is_none() {
            // Behind the second hop, the unproven last router may be this node's own.
            subnet.way = if subnet.depth <= Ttl(2) { RouteToSubnet::Home } else { RouteToSubnet::Hidden };
        }
        // What it showed on the old way would pass for a quicker branch of the new.
        let old = subnet.gateway.take_if(|it| is_deeper && rtt > it.floor + Micros::NOISE);
        let shift = subnet.gateway.as_mut().map(|gauge| gauge.sample(rtt, &census));
        let shift = shift.or(old.map(|it| Shift::From(it.floor)));
        subnet.gateway.get_or_insert(Gauge::new(rtt));
        let has_moved = is_deeper || shift.is_some_and(|it| it != Shift::None);
        subnet.own_anchor().into_iter().for_each(|anchor| self.look_beyond(now, anchor));
        if matches!(shift, Some(Shift::From(old)) if old < rtt) {
            self.subnets[&id].peers.iter().for_each(|peer| self.peers[peer.index()].own = None);
        }
        self.look_for_border(now, id);
        // Hardly any other sender is as near, so this trace need not wait for its turn.
        let subnet = &self.subnets[&id];
        if subnet.depth <= Ttl(2) && self.awaits_trace(subnet) && !subnet.is_tracing {
            self.start_trace(id);
        }
        let Some(anchor) = self.timed_at(id) else { return };
        self.check_uplink(now, anchor, has_moved);
        let anchor = &self.anchors[&anchor];
        let is_nearer = anchor.live_gauge().is_some_and(|it| rtt + it.slack(&census) < it.floor);
        let address = anchor.address;
        let subnet = self.subnet_mut(id);
        if !subnet.is_tracing && (has_moved || (is_nearer && shift.is_none())) {
            subnet.doubts = 1;
            self.turns.hasten(now, address, self.turns.urgency, &mut self.rng);
            if is_deeper && self.has_parted(&self.subnets[&id]) {
                self.follow_up(now, address);
            }
        }
    }

    pub(super) fn look_beyond(&mut self, now: Instant, id: AnchorId) {
        let subnets = self.anchors[&id].subnets.iter().map(|it| &self.subnets[it]);
        let beyond = subnets.filter(|it| it.own_anchor() == Some(id)).filter_map(|it| it.cap()).min();
        if std::mem::replace(&mut self.anchor_mut(id).beyond, beyond) != beyond {
            self.refresh_anchor(now, id);
        }
    }

    fn handle_flow(&mut self, now: Instant, id: NodeId, heard: Option<Heard>) {
        let peer = &mut self.peers[id.index()];
        let Some(subnet) = peer.subnet.map(|it| &self.subnets[&it]) else { return };
        let Some(anchor) = subnet.own_anchor().map(|it| &self.anchors[&it]) else { return };
        let flow = &mut peer.flow;
        let is_prompter = |rtt| anchor.gauge.is_some_and(|it| rtt + NEWS + it.slack(&self.census) < it.floor);
        flow.prompter.iter_mut().for_each(|it| it.1 = true);
        match heard.filter(Heard::expired) {
            Some(heard) if heard.from == anchor.address => {
                flow.sample(self.uplink.without_queue(
                    now,
                    heard.rtt,
                    anchor.gauge.map_or(heard.rtt, |it| it.floor),
                ));
            }
            // On a longer branch the anchor comes next.
            Some(heard) if flow.strays == 0 && is_prompter(heard.rtt) => {
                (flow.strays, flow.prompter) = (1, Some((heard.rtt, false)));
            }
            // One hop more could reach the peer, unless this hop's reply came from before the anchor.
            Some(heard) if flow.strays == 0 && heard.hops_back < anchor.hops_back => flow.strays = 1,
            Some(heard) if flow.strays == 0 && heard.hops_back > anchor.hops_back => flow.strays = 2,
            Some(_) if flow.strays > 0 => flow.strays = Flow::MOST_STRAYS,
            _ => {
                flow.misses = flow.misses.saturating_add(1);
                // A silent last router, on a shorter branch.
                flow.strays += 2 * u8::from((flow.misses, flow.strays, flow.samples) == (5, 0, 0));
            }
        }
        // These probes take the turns of traces, and one that misses the anchor may have met a route that has left it.
        let has_missed = heard.is_none_or(|it| !it.expired() || it.from != anchor.address);
        if let Some(subnet) = self.peers[id.index()].subnet.filter(|_| has_missed) {
            self.subnet_mut(subnet).is_owed_a_trace = true;
        }
        // The peer is late meanwhile if the anchor was only out of errors, so this does not wait for a turn.
        let flow = self.peers[id.index()].flow;
        let is_open = flow.prompter.is_some() && flow.strays == 1 && flow.misses < Flow::MOST_STRAYS;
        if let Some(subnet) = self.peers[id.index()].subnet.filter(|_| is_open && self.is_small()) {
            self.time_flow(subnet, id, Task::Flow(id));
        }
        self.refresh_peer(id);
    }

    /// It can only lower the credit. No queue is taken off, or a neighbour's pulse would cost the peer its true branch.
    fn handle_flow_again(&mut self, id: NodeId, heard: Option<Heard>) {
        let peer = &mut self.peers[id.index()];
        let anchor = peer.subnet.and_then(|it| self.subnets[&it].own_anchor()).map(|it| &self.anchors[&it]);
        let Some(anchor) = anchor.filter(|it| it.gauge.is_some_and(|it| peer.flow.may_be_overrated(&it)))
        else {
            return;
        };
        match heard.filter(|it| it.expired() && it.from == anchor.address) {
            Some(heard) => peer.flow.sample(heard.rtt),
            None => peer.flow.samples += 1,
        }
        self.refresh_peer(id);
    }

    pub(super) fn follow_up(&mut self, now: Instant, address: Ipv4Addr) {
        let spread = self.turns.urgency.min(FOLLOW_UP).min(self.turns.period() / 2);
        self.turns.hasten(now, address, spread, &mut self.rng);
    }

    pub(super) fn hasten(&mut self, now: Instant, address: Ipv4Addr) {
        for id in self.anchors_at(address).collect::<Vec<_>>() {
            self.anchor_mut(id).is_doubted = true;
        }
        self.turns.hasten(now, address, self.turns.urgency, &mut self.rng);
    }
}
