//! The places that the roster puts behind one last router.
//!
//! A provider can route each subnet away on its own, so each has its own looks, findings and gateway. But all their gateways
//! are one router, whose budget must not grow with them. So senders time the *first* subnet's gateway for all, and the
//! others share half as many probes again until something casts doubt on one.

use std::net::Ipv4Addr;

use rand::Rng;
use rustc_hash::FxHashMap;

use super::Listed;
use super::credit::TOLERANCE;
use super::places::{Key, Place};

impl Listed {
    /// `by_router` has the first place of each last router.
    pub(super) fn link_subnets(&mut self, by_router: &FxHashMap<Ipv4Addr, Key>) {
        let first_of = |key: Key, place: &Place| {
            let router = self.roster.site(place.members[0])?.last_router?;
            let first = by_router.get(&router).copied().filter(|&first| first != key)?;
            (!place.facts.anchors.is_empty() && self.places[&first].facts.are_like(&place.facts))
                .then_some(first)
        };
        let links: Vec<_> = self.places.iter().map(|(&key, place)| (key, first_of(key, place))).collect();
        self.places.values_mut().for_each(|place| place.other_subnets = 0);
        for (key, first) in links {
            self.place(key).first_subnet = first;
            if let Some(first) = first {
                self.place(first).other_subnets = self.places[&first].other_subnets.saturating_add(1);
            }
        }
    }

    /// The first subnet of the place's router, unless watchers have found that one to have left it.
    pub(super) fn first_subnet(&self, place: &Place) -> Option<&Place> {
        place.first_subnet.map(|key| &self.places[&key]).filter(|it| !it.finding.has_shortfall())
    }

    /// Whether the place's gateway leaves this turn out, for its router's sake.
    pub(super) fn spares_its_router(&mut self, key: Key) -> bool {
        let place = &self.places[&key];
        let Some(first) = self.first_subnet(place) else { return false };
        let is_capped = place.cap().zip(place.standing.credit).is_some_and(|(cap, credit)| {
            cap <= credit + TOLERANCE && first.cap().is_none_or(|first| cap + TOLERANCE < first)
        });
        // One behind this host's own anchor may be next door, which only its own gateway shows.
        let is_wanted = place.finding.has_faults()
            || place.gateway.is_outdated
            || is_capped
            || place.facts.shares_anchor
            || (first.misses > 0 && place.turns == 0);
        let sharers = 2 * u32::from(first.other_subnets);
        !is_wanted && (!self.has_started || !self.rng.random_ratio(1, sharers))
    }
}
