//! Route changes: where they fall, and how a route comes to have something to lose.

use std::collections::BTreeMap;

use anyhow::{Context, anyhow, bail, ensure};
use evencast_netmodel::{Change, CityId, Detour, Place};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::stage::{Stage, State};
use super::verb::Route;
use crate::files::find_city;
use crate::traffic::log_uniform;

const LONGEST_DETOUR_NS: i64 = 500_000_000;
/// Under churn, a fifth of changes move the round trip by 26 ms or more, and most of the rest barely do.
const LARGE_SHARE: f64 = 0.2;
const LARGE_ROUND_TRIP_MS: (f64, f64) = (26.0, 60.0);
const SMALL_ROUND_TRIP_MS: (f64, f64) = (0.1, 26.0);

impl Stage<'_> {
    /// Each place that an event names, with the detour that it is to have.
    pub(super) fn detours(&mut self, route: &Route) -> anyhow::Result<Vec<(Place, Detour)>> {
        let by_ms = route.round_trip_ms;
        ensure!(by_ms.abs() <= 1000.0, "round_trip_ms is {by_ms}; it must be from -1000 to 1000");
        let moved = |stage: &mut Self, place| {
            Ok((place, stage.moved(place, (by_ms * 5e5) as i64, route.changes_hops)?))
        };
        self.places(route)?.into_iter().map(|place| moved(self, place)).collect()
    }

    fn places(&mut self, route: &Route) -> anyhow::Result<Vec<Place>> {
        let mut places = match (&route.between, &route.nodes, &route.from, route.peers) {
            (Some([a, b]), None, None, None) => {
                let city = |name| find_city(self.network.map(), name).map_err(|cause| anyhow!(cause));
                let (a, b) = (city(a)?, city(b)?);
                ensure!(a != b, "between must name two different cities");
                vec![trunk(a, b)]
            }
            (None, Some(nodes), None, None) => {
                self.last_hops(nodes)?.into_iter().map(Place::Uplink).collect()
            }
            (None, None, Some(from), Some(peers)) => {
                let senders = self.choose(from, State::is_member)?;
                let cities = senders.into_iter().map(|node| self.network.city_of(node.into()));
                cities.map(|city| self.trunk_towards(city, peers.0)).collect::<anyhow::Result<_>>()?
            }
            _ => bail!("say where the route changes: give between, or nodes, or from and peers"),
        };
        places.sort_unstable();
        places.dedup();
        Ok(places)
    }

    /// The trunk to the smallest city that holds at least `share` of the members.
    fn trunk_towards(&self, from: CityId, share: f64) -> anyhow::Result<Place> {
        let members = self.those(State::is_member);
        let mut counts = BTreeMap::new();
        for &node in &members {
            *counts.entry(self.network.city_of(node.into())).or_insert(0_usize) += 1;
        }
        let enough =
            |&(city, count): &(CityId, usize)| city != from && count as f64 >= share * members.len() as f64;
        let smallest = counts.into_iter().filter(enough).min_by_key(|&(_, count)| count);
        Ok(trunk(from, smallest.context("no other city holds that share of the peers")?.0))
    }

    /// The detour that makes `place` longer by `by_ns` each way. A route that is to shorten before it has
    /// lengthened is given a detour from the start.
    fn moved(&mut self, place: Place, by_ns: i64, changes_hops: bool) -> anyhow::Result<Detour> {
        if self.touched.insert(place) && by_ns < 0 {
            let detour = Detour { extra_ns: -by_ns as u32, extra_hop: changes_hops };
            for network in [&mut self.venue.network, &mut self.network] {
                network.apply(&Change::Route { place, detour });
            }
        }
        let now = self.network.detour(place);
        let extra_ns = i64::from(now.extra_ns) + by_ns;
        ensure!(extra_ns >= 0, "this route has changed before, so it can lose only what it has gained since");
        ensure!(extra_ns <= LONGEST_DETOUR_NS, "the changes to this route add up to over 1000 ms");
        Ok(Detour { extra_ns: extra_ns as u32, extra_hop: now.extra_hop != changes_hops })
    }

    /// One change of steady churn: a route between two random cities gains a detour or loses the one it has.
    pub(super) fn churned_route(&mut self) -> anyhow::Result<Option<(Place, Detour)>> {
        let [a, b] = match self.cities.choose_multiple_array(&mut self.rng) {
            Some(cities) => cities,
            None => return Ok(None),
        };
        let place = trunk(a, b);
        if self.network.detour(place) != Detour::default() {
            return Ok(Some((place, Detour::default())));
        }
        let (least, most) =
            if self.rng.random_bool(LARGE_SHARE) { LARGE_ROUND_TRIP_MS } else { SMALL_ROUND_TRIP_MS };
        // Churn leaves the longest round trip as the profile has it.
        let room_ns = self.longest_trunk_ns - self.network.map().one_way_ns(a, b);
        let size_ns = ((log_uniform(least, most, &mut self.rng) * 5e5) as i64).min(room_ns.into());
        let shortens = self.rng.random() && !self.touched.contains(&place);
        let changes_hops = self.rng.random();
        Ok(Some((place, self.moved(place, if shortens { -size_ns } else { size_ns }, changes_hops)?)))
    }
}

fn trunk(a: CityId, b: CityId) -> Place {
    Place::Trunk(a.min(b), a.max(b))
}
