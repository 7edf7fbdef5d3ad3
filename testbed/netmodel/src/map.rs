//! Cities, and the delay between their backbone routers.

use std::sync::{Arc, LazyLock};

use petgraph::algo::astar;
use petgraph::graph::{NodeIndex, UnGraph};

use crate::cities::{CABLES, CITIES, OUTPOSTS};
use crate::topology::CityId;

pub(crate) const HOME_SHARE: f64 = 0.25;
const EARTH_RADIUS_KM: f64 = 6371.0;
const FIBRE_NS_PER_KM: f64 = 4_900.0;
/// Optics and switching at the two ends of a cable.
const CABLE_ENDS_NS: f64 = 250_000.0;
/// With the links inside two cities, this makes the longest round trip between hosts 300 ms.
const LONGEST_TRUNK_NS: u32 = 143_000_000;
/// A matrix has no coordinates, so straight fibre is taken to be this much quicker than its routes.
const MATRIX_STRETCH: f64 = 1.5;

#[derive(Clone, Debug, PartialEq)]
pub struct City {
    pub name: String,
    /// Its weight in the draw of hosts.
    pub weight: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct CityRoute {
    pub one_way_ns: u32,
    pub straight_ns: u32,
    /// The cities on the way, each with the share of the delay that lies before it.
    pub transit: Vec<(CityId, f64)>,
}

#[derive(Clone, Debug)]
pub struct Map {
    name: String,
    cities: Vec<City>,
    ways: Vec<CityRoute>,
    /// With their delays in ns. A matrix has none.
    cables: Vec<(CityId, CityId, f64)>,
}

impl Map {
    pub fn built_in() -> Arc<Self> {
        static MAP: LazyLock<Arc<Map>> = LazyLock::new(|| Arc::new(Map::from_cables()));
        MAP.clone()
    }

    /// A map in which every two cities are joined directly. `one_way_ns` takes places in `names`.
    pub fn from_matrix(name: String, names: Vec<String>, one_way_ns: impl Fn(usize, usize) -> u32) -> Self {
        let ways = pairs(names.len())
            .map(|(from, to)| {
                let one_way_ns = one_way_ns(from, to);
                let straight_ns = (f64::from(one_way_ns) / MATRIX_STRETCH) as u32;
                CityRoute { one_way_ns, straight_ns, transit: Vec::new() }
            })
            .collect();
        let weight = |name: &str| built_in_index(name).map_or(1, |index| CITIES[index].3.max(1));
        let cities = names.into_iter().map(|name| City { weight: weight(&name), name }).collect();
        Self { name, cities, ways, cables: Vec::new() }
    }

    fn from_cables() -> Self {
        let index = |name| built_in_index(name).expect("cables join listed cities");
        let mut graph = UnGraph::<(), f64>::default();
        for _ in CITIES {
            graph.add_node(());
        }
        for (stretch, cables) in CABLES {
            for (from, to) in cables.iter().flat_map(|(from, ends)| ends.iter().map(move |to| (from, to))) {
                let (from, to) = (index(from), index(to));
                let delay_ns = straight_ns(from, to) * stretch + CABLE_ENDS_NS;
                graph.add_edge(NodeIndex::new(from), NodeIndex::new(to), delay_ns);
            }
        }
        let ways = pairs(CITIES.len()).map(|(from, to)| quickest_way(&graph, from, to)).collect();
        let cities = CITIES.iter().map(|&(name, _, _, weight)| City { name: name.into(), weight }).collect();
        let city = |node: NodeIndex| CityId(node.index() as u16);
        let cables = graph.raw_edges().iter().map(|it| (city(it.source()), city(it.target()), it.weight));
        Self { name: "built-in".into(), cities, ways, cables: cables.collect() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn cities(&self) -> &[City] {
        &self.cities
    }

    pub fn city_ids(&self) -> impl Iterator<Item = CityId> + Clone + use<> {
        (0..self.cities.len() as u16).map(CityId)
    }

    /// Case, spaces and punctuation do not matter: `New York` is `newyork`.
    pub fn find(&self, name: &str) -> Option<CityId> {
        self.city_ids().find(|id| Self::same_name(&self.cities[id.index()].name, name))
    }

    pub fn same_name(a: &str, b: &str) -> bool {
        fn letters(name: &str) -> impl Iterator<Item = char> {
            let plain = |letter| if letter == 'ã' { 'a' } else { letter };
            name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).map(plain)
        }
        letters(a).eq(letters(b))
    }

    /// Between the two cities' backbone routers, before any asymmetry.
    pub fn one_way_ns(&self, from: CityId, to: CityId) -> u32 {
        self.way(from, to).one_way_ns
    }

    /// The metro that holds a quarter of the nodes.
    pub fn home(&self) -> CityId {
        self.find(CITIES[0].0).unwrap_or(CityId(0))
    }

    /// About what share of a venue's nodes the city holds.
    pub fn share(&self, city: CityId) -> f64 {
        let all: u32 = self.cities.iter().map(|city| city.weight).sum();
        let elsewhere = f64::from(self.cities[city.index()].weight) / f64::from(all);
        if city == self.home() { HOME_SHARE } else { (1.0 - HOME_SHARE) * elsewhere }
    }

    pub(crate) fn cables(&self) -> &[(CityId, CityId, f64)] {
        &self.cables
    }

    /// The other end of its cable, for a city that has only one.
    pub fn reached_through(&self, city: CityId) -> Option<CityId> {
        let both_ways = self.cables.iter().flat_map(|&(a, b, _)| [(a, b), (b, a)]);
        let mut ends = both_ways.filter(|&(from, _)| from == city).map(|(_, to)| to);
        ends.next().filter(|_| ends.next().is_none())
    }

    pub(crate) fn outposts(&self) -> impl Iterator<Item = CityId> {
        OUTPOSTS.iter().filter_map(|name| self.find(name)).filter(|&city| city != self.home())
    }

    pub(crate) fn way(&self, from: CityId, to: CityId) -> &CityRoute {
        &self.ways[from.index() * self.cities.len() + to.index()]
    }
}

fn pairs(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(move |from| (0..count).map(move |to| (from, to)))
}

fn built_in_index(name: &str) -> Option<usize> {
    CITIES.iter().position(|city| Map::same_name(city.0, name))
}

/// Light in fibre along the great circle, by the haversine formula.
fn straight_ns(from: usize, to: usize) -> f64 {
    let radians = |index: usize| (CITIES[index].1.to_radians(), CITIES[index].2.to_radians());
    let ((lat_a, lon_a), (lat_b, lon_b)) = (radians(from), radians(to));
    let haversine = |angle: f64| (angle / 2.0).sin().powi(2);
    let chord = haversine(lat_b - lat_a) + lat_a.cos() * lat_b.cos() * haversine(lon_b - lon_a);
    2.0 * EARTH_RADIUS_KM * chord.sqrt().asin() * FIBRE_NS_PER_KM
}

fn quickest_way(graph: &UnGraph<(), f64>, from: usize, to: usize) -> CityRoute {
    let (total_ns, path) =
        astar(graph, NodeIndex::new(from), |city| city.index() == to, |cable| *cable.weight(), |_| 0.0)
            .expect("the cables join every city");
    let one_way_ns = (total_ns.round() as u32).min(LONGEST_TRUNK_NS);
    let mut before_ns = 0.0;
    let transit = path
        .windows(2)
        .filter(|leg| leg[1].index() != to)
        .map(|leg| {
            before_ns += graph[graph.find_edge(leg[0], leg[1]).expect("a path follows cables")];
            (CityId(leg[1].index() as u16), (before_ns / f64::from(one_way_ns)).min(1.0))
        })
        .collect();
    CityRoute { one_way_ns, straight_ns: straight_ns(from, to) as u32, transit }
}
