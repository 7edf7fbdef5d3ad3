//! Finds a route that has shortened for only a few senders.
//!
//! A queue that hides it from those few makes the gateway late for the watchers. Less that delay, the gateway shows each
//! sender its own distance. But a member sets both figures, and could end the delay to make its neighbours late. So they
//! only raise a suspicion, and the site keeps as much credit as the sender's own trace then shows. Where the watchers
//! have seen the route leave its anchor for a hop that they cannot name, that trace is all that counts.

use evencast_types::Instant;
use rand::Rng;

use super::{Errand, Job};
use crate::listed::credit::TOLERANCE;
use crate::listed::places::{Key, Least, Place};

use crate::listed::walk::probe_of;
use crate::listed::{Listed, Task};
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// Many lots share the hops before an anchor, so one check in this many asks those again.
const CHECKS_TO_A_TRACE: u32 = 8;

/// What one sender knows of its route to a gateway that watchers find delayed.
#[derive(Default)]
pub(super) struct OwnRoute {
    /// The gateway's round trips, less the delay. A queue that swings shows the route in only some of them.
    by_gateway: Least<24>,
    /// The round trip to the deepest hop that answers.
    shown: Option<Micros>,
    /// Until a trace has ended, the gateway is believed.
    is_presumed: bool,
    /// The hop that traces have lately ended at, and its round trips. One probe may have taken the slowest ECMP branch.
    deepest: (Option<(Key, Ttl)>, Least),
    /// So is the least of its round trips from while this node was starting.
    first: Option<Micros>,
    checked_at: Instant,
    /// While the site is adrift: how far the route to each of its gateways was last shown to go, the oldest first.
    reaches: Vec<(Key, Micros)>,
}

impl OwnRoute {
    fn cap(&self, last_link: Micros) -> Option<Micros> {
        let Some(shown) = self.shown.or(self.is_presumed.then_some(Micros::ZERO)) else {
            return self.first.map(|first| first.max(last_link));
        };
        Some(self.by_gateway.get()?.max(shown + last_link))
    }
}

impl Listed {
    pub(super) fn gateways(&self, place: &Place) -> impl Iterator<Item = Key> {
        place.members.iter().filter_map(|&id| self.roster.site(id)?.gateway)
    }

    /// Its route has left its anchor for no named hop, and the gateway that is timed does not say how far this node's own
    /// now goes. That one is late or silent, or is only one of several.
    fn is_adrift(&self, place: &Place) -> bool {
        let Some(nearer) = place.finding.parted_by() else { return false };
        match place.misses {
            0 | 1 => {
                place.finding.delay() > Micros::ZERO
                    || self.gateways(place).min() != self.gateways(place).max()
            }
            // A cut or a flood can part a route too, but never shows a hop past its anchor.
            _ => nearer <= Micros::ZERO,
        }
    }

    /// The most that this node's own route lets the place be credited.
    pub(super) fn cap_by_own_route(&self, place: &Place) -> Option<Micros> {
        let (route, last_link) = (place.finding.own_route()?, place.facts.last_link);
        if !self.is_adrift(place) {
            return route.cap(last_link);
        }
        let reach = |gateway| route.reaches.iter().find(|it| it.0 == gateway).map_or(last_link, |it| it.1);
        self.gateways(place).map(reach).min()
    }

    pub(in crate::listed) fn sample_gateway(&mut self, key: Key, rtt: Micros) {
        // In a large venue the check is a minute away, and a node that is starting would say `fair` before it.
        let cannot_wait = !self.pace.is_small() && self.is_starting_at(key);
        let rtt = rtt - self.uplink.standing_queue() - self.places[&key].finding.delay();
        if let Some(route) = self.place(key).finding.own_route_mut() {
            route.by_gateway.sample(rtt);
            route.first = if cannot_wait { route.by_gateway.get() } else { route.first };
        }
    }

    /// Whether the gateway puts the place nearer than its anchor and its watchers do.
    fn may_be_shorter(&self, place: &Place) -> bool {
        let Some(by_gateway) =
            place.finding.own_route().and_then(|it| it.first.into_iter().chain(it.by_gateway.get()).min())
        else {
            return false;
        };
        let anchor = place.anchor().and_then(|it| self.stations[&it.address].floor());
        let router = anchor.into_iter().chain(self.found_distance(place)).min();
        router.is_none_or(|router| by_gateway + TOLERANCE < router + place.length())
    }

    /// Checks one of the anchor's places. It comes with the anchor's own turn, so that all senders together stay within
    /// that router's budget, and busy ones check first.
    pub(in crate::listed) fn check_own_route(&mut self, anchor: Key) {
        let station = &self.stations[&anchor];
        let places = station.places.iter().map(|key| (*key, &self.places[key]));
        let suspects = places
            .filter(|it| it.1.anchor().is_some() && (self.is_adrift(it.1) || self.may_be_shorter(it.1)));
        let next = suspects.min_by_key(|it| it.1.finding.own_route().map(|route| route.checked_at));
        let Some((key, place)) = next else { return };
        let Some(depth) = self.depth_to_check(place) else { return };
        let age = |gateway: &Key| place.finding.own_route()?.reaches.iter().position(|it| it.0 == *gateway);
        let gateway = self.gateways(place).min_by_key(age).filter(|_| self.is_adrift(place)).unwrap_or(key);
        let (now, query) = (self.now, probe_of(gateway, place.by_echo, self.rng.random()));
        self.place(key).finding.own_route_mut().into_iter().for_each(|it| it.checked_at = now);
        self.ask_own_route(key, query.at(depth.max(Ttl::FIRST)));
    }

    /// A longer route has a router of the backbone at the anchor's depth, where many lots' checks would add up.
    fn depth_to_check(&self, place: &Place) -> Option<Ttl> {
        self.stations[&place.station?].depth.max(place.depth.map(|it| it - 1))
    }

    fn ask_own_route(&mut self, site: Key, query: Query) {
        self.send(query, Task::Watch(Errand { site, job: Job::OwnRoute }));
    }

    pub(super) fn handle_own_route(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get(&key) else { return };
        let Some((anchor, route)) = place.anchor().zip(place.finding.own_route()) else { return };
        let (is_silent, heard) = (heard.is_none(), heard.filter(Heard::expired));
        if heard.is_none() && query.ttl > Ttl::FIRST {
            if is_silent && Some(query.ttl) >= self.depth_to_check(place) {
                let is_traced = match self.is_adrift(place) {
                    true => route.reaches.iter().any(|it| it.0 == *query.to.ip()),
                    false => route.shown.is_some(),
                };
                let is_wanted = !is_traced || self.rng.random_ratio(1, CHECKS_TO_A_TRACE);
                if !is_wanted || self.now < self.watch.trace_at {
                    self.place(key).finding.own_route_mut().into_iter().for_each(|it| it.is_presumed = true);
                    return self.review_place(key);
                }
                self.watch.trace_at = self.now + self.sweeps.stations.period;
            }
            return self.ask_own_route(key, query.at(query.ttl - 1));
        }
        let shown = heard.map_or(Micros::ZERO, |it| it.rtt - self.uplink.queue(self.now));
        let end = Some((*query.to.ip(), query.ttl));
        let mut samples = if route.deepest.0 == end { route.deepest.1 } else { Least::default() };
        samples.sample(shown);
        let shown = (samples.get().unwrap_or(shown) - self.census.widest(shown)).max(Micros::ZERO);
        let (reach, is_adrift) = (shown + TOLERANCE, self.is_adrift(place));
        let is_as_far = heard.is_some_and(|it| it.from == anchor.address)
            || self.stations[&anchor.address].floor().is_some_and(|it| it <= reach);
        let whole = if is_as_far {
            heard.map_or(shown, |it| it.rtt) + place.length()
        } else {
            shown + place.facts.last_link
        };
        let route = self.place(key).finding.own_route_mut().expect("it has just been found");
        route.deepest = (end, samples);
        match is_as_far {
            _ if is_adrift => {
                route.reaches.retain(|it| it.0 != *query.to.ip());
                route.reaches.push((*query.to.ip(), whole));
            }
            true => *route = OwnRoute { checked_at: route.checked_at, ..OwnRoute::default() },
            false => (route.shown, route.first) = (Some(shown), None),
        }
        self.review_place(key);
    }
}
