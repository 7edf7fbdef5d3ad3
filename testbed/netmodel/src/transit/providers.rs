//! Providers: where each has routers, which cables it runs over, and who meets whom.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::cities::{REGIONS, Region};
use crate::map::Map;
use crate::topology::{AreaId, CityId};

const GLOBAL_PROVIDERS: usize = 6;
const UPSTREAMS_OF_A_REGIONAL: usize = 2;
/// The map's cables include the detours of real routes, which arise here from policy instead.
const CABLE_SHARE: f64 = 0.9;
/// Each provider lays its own fibre along a cable's way, and it is longer or shorter by up to this.
const OWN_LENGTH: f64 = 0.1;
/// A provider leases this share of the cables, and uses one only to avoid a way this much longer.
const LEASED: (f64, f64) = (0.23, 3.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Relation {
    Customer,
    Peer,
    Upstream,
}

pub(super) struct Neighbour {
    pub provider: usize,
    /// What it is to the provider that lists it.
    pub relation: Relation,
    pub meets_in: Vec<CityId>,
}

/// The way across one backbone between two cities.
#[derive(Clone, Copy)]
pub(super) struct Haul {
    /// What the provider's routing minimises.
    pub cost: f64,
    pub delay_ns: u32,
    /// The next city along the fibre, where it may have no router.
    next: CityId,
}

pub(super) struct Provider {
    /// Its point of presence in each city.
    pub pops: Vec<Option<AreaId>>,
    pub neighbours: Vec<Neighbour>,
    hauls: Vec<Haul>,
}

impl Provider {
    pub fn haul(&self, from: CityId, to: CityId) -> &Haul {
        &self.hauls[from.index() * self.pops.len() + to.index()]
    }

    /// The next city on the way that has one of its routers. `to` must have one.
    pub fn next_stop(&self, from: CityId, to: CityId) -> CityId {
        let way = std::iter::successors(Some(from), |&city| Some(self.haul(city, to).next));
        way.skip(1).find(|city| self.pops[city.index()].is_some()).expect("the way ends at a router")
    }
}

/// The providers, and the city and provider of each point of presence.
pub(super) fn draw(map: &Map, rng: &mut impl Rng) -> (Vec<Provider>, Vec<(CityId, usize)>) {
    let regional = REGIONS.iter().flat_map(|region| std::iter::repeat_n(Some(region), region.providers));
    let homes: Vec<Option<&Region>> = std::iter::repeat_n(None, GLOBAL_PROVIDERS).chain(regional).collect();
    let mut present: Vec<Vec<bool>> = homes.iter().map(|&home| presence(map, home, rng)).collect();
    for city in map.city_ids().filter(|&city| map.reached_through(city).is_none()) {
        if present.iter().all(|cities| !cities[city.index()]) {
            let is_local = |home: &Option<&Region>| home.is_some_and(|region| region.holds(map, city));
            present[homes.iter().position(is_local).expect("each region has providers")][city.index()] = true;
        }
    }

    let mut pops = Vec::new();
    let mut providers = Vec::new();
    for (provider, cities) in present.iter().enumerate() {
        let mut open = |city: CityId| {
            pops.push((city, provider));
            AreaId(pops.len() as u16 - 1)
        };
        let pops = map.city_ids().map(|city| cities[city.index()].then(|| open(city))).collect();
        providers.push(Provider { pops, neighbours: Vec::new(), hauls: backbone(map, rng) });
    }
    for (a, home) in homes.iter().enumerate() {
        let mut globals: Vec<_> = (0..GLOBAL_PROVIDERS).collect();
        globals.shuffle(rng);
        for &b in globals.iter().take(UPSTREAMS_OF_A_REGIONAL).filter(|_| home.is_some()) {
            join(map, &mut providers, [(a, Relation::Customer), (b, Relation::Upstream)], rng);
        }
        for b in (0..a).filter(|&b| homes[b] == *home) {
            join(map, &mut providers, [(a, Relation::Peer), (b, Relation::Peer)], rng);
        }
    }
    (providers, pops)
}

/// A provider is in every hub of the regions that it serves, and likelier to be in a larger city.
fn presence(map: &Map, home: Option<&Region>, rng: &mut impl Rng) -> Vec<bool> {
    let mut present = vec![false; map.cities().len()];
    for region in REGIONS {
        if !home.map_or_else(|| rng.random_bool(region.global_share), |home| home == region) {
            continue;
        }
        for city in map.city_ids().filter(|&city| region.holds(map, city)) {
            let chance = if home.is_some() { 0.75 } else { 0.45 + 40.0 * map.share(city) };
            present[city.index()] |= rng.random_bool(chance.min(1.0)) && map.reached_through(city).is_none();
        }
        region.hubs(map).for_each(|hub| present[hub.index()] = true);
    }
    present
}

/// The cheapest way between every two cities, by Floyd and Warshall's method.
fn backbone(map: &Map, rng: &mut impl Rng) -> Vec<Haul> {
    let count = map.cities().len();
    let stay = |index| Haul {
        cost: if index / count == index % count { 0.0 } else { f64::INFINITY },
        delay_ns: 0,
        next: CityId((index % count) as u16),
    };
    let mut hauls: Vec<_> = (0..count * count).map(stay).collect();
    for &(a, b, cable_ns) in map.cables() {
        let delay_ns = cable_ns * CABLE_SHARE * (1.0 + rng.random_range(-OWN_LENGTH..OWN_LENGTH));
        let cost = delay_ns * if rng.random_bool(LEASED.0) { LEASED.1 } else { 1.0 };
        for (from, next) in [(a, b), (b, a)] {
            hauls[from.index() * count + next.index()] = Haul { cost, delay_ns: delay_ns as u32, next };
        }
    }
    for by in 0..count {
        for index in 0..count * count {
            let (first, second) = (hauls[index / count * count + by], hauls[by * count + index % count]);
            if first.cost + second.cost < hauls[index].cost {
                let delay_ns = first.delay_ns + second.delay_ns;
                hauls[index] = Haul { cost: first.cost + second.cost, delay_ns, next: first.next };
            }
        }
    }
    hauls
}

/// Has two providers meet in most of the cities that they share. Each comes with what it is to the other.
fn join(map: &Map, providers: &mut [Provider], pair: [(usize, Relation); 2], rng: &mut impl Rng) {
    let has_both = |city: &CityId| pair.iter().all(|&(it, _)| providers[it].pops[city.index()].is_some());
    let shared: Vec<_> = map.city_ids().filter(has_both).collect();
    let chance = |city| (0.55 + 30.0 * map.share(city)).min(0.9);
    let mut meets_in: Vec<_> = shared.iter().copied().filter(|&city| rng.random_bool(chance(city))).collect();
    if meets_in.is_empty() {
        meets_in.push(*shared.choose(rng).expect("every region has a hub that all global providers are in"));
    }
    for [(own, _), (provider, relation)] in [pair, [pair[1], pair[0]]] {
        providers[own].neighbours.push(Neighbour { provider, relation, meets_in: meets_in.clone() });
    }
}
