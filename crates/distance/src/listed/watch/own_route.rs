//! Finds a route that has shortened for only a few senders.
//!
//! A queue that hides it from those few makes the gateway late for the watchers. Less that delay, the gateway shows each
//! sender its own distance. But a member sets both figures, and could end the delay to make its neighbours late. So they
//! only raise a suspicion, and the site keeps as much credit as the sender's own trace then shows.
//!
//! A router in the middle of a route may answer by a longer way back than the gateway does. So a trace spares only a site
//! whose watchers see the listed route.

use evencast_types::Instant;
use rand::Rng;

use super::{Errand, Job};
use crate::gauge::Census;
use crate::listed::credit::TOLERANCE;
use crate::listed::places::{Key, Least, Place};
use crate::listed::scouts::NEWS;
use crate::listed::walk::probe_of;
use crate::listed::{Listed, Task};
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// Many lots share the hops before an anchor, so one check in this many asks those again.
const CHECKS_TO_A_TRACE: u32 = 8;
/// So many of a gateway's round trips all miss the quickest of two branches each way once in 30 times.
const GATEWAY_FLOWS: u8 = 12;

/// What one sender knows of its route to a gateway that watchers find delayed.
#[derive(Default)]
pub(super) struct OwnRoute {
    /// The gateway's round trips, less the delay. A queue that swings shows the route in only some of them.
    by_gateway: Least<24>,
    samples: u8,
    /// The round trip to the deepest hop that answers.
    shown: Option<Micros>,
    /// Until a trace has ended, the gateway is believed.
    is_presumed: bool,
    /// So is the least of its round trips from while this node was starting.
    first: Option<Micros>,
    /// The delay may have stood since before this node first timed the gateway, so the next round trip counts as one of those.
    pub is_new: bool,
    checked_at: Instant,
}

impl OwnRoute {
    /// The cap of a place that no trace can spare.
    pub fn by_gateway(&self, last_link: Micros, census: &Census) -> Option<Micros> {
        let least = self.by_gateway.get()?;
        let branch = if self.samples < GATEWAY_FLOWS { census.widest(least) } else { Micros::ZERO };
        Some((least - branch).max(last_link))
    }

    /// The route may have grown.
    pub fn outdate(&mut self) {
        self.by_gateway.is_outdated = true;
    }

    pub fn cap(&self, last_link: Micros) -> Option<Micros> {
        let Some(shown) = self.shown.or(self.is_presumed.then_some(Micros::ZERO)) else {
            return self.first.map(|first| first.max(last_link));
        };
        Some(self.by_gateway.get()?.max(shown + last_link))
    }
}

impl Listed {
    pub(in crate::listed) fn sample_gateway(&mut self, key: Key, rtt: Micros) {
        // In a large venue the check is a minute away, and a node that is starting would say `fair` before it.
        let cannot_wait = !self.pace.is_small() && self.is_starting_at(key);
        let place = &self.places[&key];
        let queue = if place.is_inside() { Micros::ZERO } else { self.uplink.standing_queue() };
        let rtt = rtt - queue - place.finding.delay();
        if let Some(route) = self.place(key).finding.own_route_mut() {
            route.by_gateway.sample(rtt);
            route.samples = route.samples.saturating_add(1);
            if std::mem::take(&mut route.is_new) || cannot_wait {
                route.first = route.by_gateway.get();
            }
        }
    }

    /// Whether the gateway puts the place nearer than its anchor does, while its watchers see the listed route.
    fn may_be_shorter(&self, place: &Place) -> bool {
        let route = place.finding.own_route().filter(|_| !place.finding.has_shortfall());
        let Some(by_gateway) = route.and_then(|it| it.first.into_iter().chain(it.by_gateway.get()).min())
        else {
            return false;
        };
        let anchor = place.anchor().and_then(|it| self.stations[&it.address].floor());
        anchor.is_none_or(|anchor| by_gateway + TOLERANCE < anchor + place.length())
    }

    /// Checks one of the anchor's places. It comes with the anchor's own turn, so that all senders together stay within
    /// that router's budget, and busy ones check first.
    pub(in crate::listed) fn check_own_route(&mut self, anchor: Key) {
        let station = &self.stations[&anchor];
        let places = station.places.iter().map(|key| (*key, &self.places[key]));
        let suspects = places.filter(|it| it.1.anchor().is_some() && self.may_be_shorter(it.1));
        let next = suspects.min_by_key(|it| it.1.finding.own_route().map(|it| it.checked_at));
        let Some((key, place)) = next else { return };
        let Some(depth) = self.depth_to_check(place) else { return };
        let (now, query) = (self.now, probe_of(key, place.by_echo, self.rng.random()));
        if let Some(route) = self.place(key).finding.own_route_mut() {
            route.checked_at = now;
        }
        self.ask_own_route(key, query.at(depth.max(Ttl::FIRST)));
    }

    /// A longer route has a router of the backbone at the anchor's depth, where many lots' checks would add up.
    fn depth_to_check(&self, place: &Place) -> Option<Ttl> {
        let station = &self.stations[&place.station?];
        let known = station.depth.max(place.depth.map(|it| it - 1));
        known.or(station.hops_back.map(|hops| Ttl(hops) + 1))
    }

    fn ask_own_route(&mut self, site: Key, query: Query) {
        self.send(query, Task::Watch(Errand { site, job: Job::OwnRoute }));
    }

    pub(super) fn handle_own_route(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get(&key) else { return };
        let Some(anchor) = place.anchor() else { return };
        let Some(is_traced) = place.finding.own_route().map(|it| it.shown.is_some()) else { return };
        let (is_silent, heard) = (heard.is_none(), heard.filter(Heard::expired));
        if heard.is_none() && query.ttl > Ttl::FIRST {
            if is_silent && Some(query.ttl) >= self.depth_to_check(place) {
                let is_wanted = !is_traced || self.rng.random_ratio(1, CHECKS_TO_A_TRACE);
                // One load delays all of a router's gateways, and its honest subnets must not wait for each other.
                let may_wait = is_traced || (place.first_subnet.is_none() && place.other_subnets == 0);
                if !is_wanted || (may_wait && self.now < self.watch.trace_at) {
                    if let Some(route) = self.place(key).finding.own_route_mut() {
                        route.is_presumed = true;
                    }
                    return self.review_place(key);
                }
                // After exactly one sweep, the same anchor's turn would come first every time.
                let pause = self.sweeps.stations.period.mul_f64(self.rng.random_range(0.5..1.5));
                self.watch.trace_at = self.now + pause;
            }
            return self.ask_own_route(key, query.at(query.ttl - 1));
        }
        let queue = if place.is_inside() { Micros::ZERO } else { self.uplink.queue(self.now) };
        let shown = heard.map_or(Micros::ZERO, |it| it.rtt - queue);
        let reach = shown + TOLERANCE - self.census.widest(shown);
        let is_last = place.depth == Some(query.ttl + 1);
        let onward =
            if is_last { (self.listed_onward(place) - NEWS).max(Micros::ZERO) } else { Micros::ZERO };
        let is_as_far = heard.is_some_and(|it| it.from == anchor.address)
            || self.stations[&anchor.address].floor().is_some_and(|it| it + onward <= reach);
        match self.place(key).finding.own_route_mut() {
            Some(route) if is_as_far => {
                *route = OwnRoute { checked_at: route.checked_at, ..OwnRoute::default() }
            }
            Some(route) => (route.shown, route.first) = (Some(shown), None),
            None => {}
        }
        self.review_place(key);
    }
}
