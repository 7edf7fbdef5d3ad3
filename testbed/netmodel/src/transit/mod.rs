//! The providers between the sites of a routed network, and their routing tables.
//!
//! Every fibre has one delay both ways. A path differs from the way back only because each provider
//! chooses for itself.

mod policy;
mod providers;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::map::Map;
use crate::topology::{AreaId, CityId, Terminal};

/// A city has this many sites, and this many more times the root of its share of the nodes.
const SITES: (f64, f64) = (2.0, 24.0);
/// The weights of having one, two or three upstreams.
const UPSTREAMS: [(usize, u32); 3] = [(1, 2), (2, 1), (3, 1)];

/// A data centre's own network, which providers see as one destination.
#[derive(Clone, Debug)]
pub(crate) struct Site {
    pub city: CityId,
    /// Its providers' points of presence, the one that it prefers first.
    pub upstreams: Vec<AreaId>,
}

/// One entry of a point of presence's routing table.
#[derive(Clone, Copy, Debug, Default)]
struct Onward {
    next: AreaId,
    /// Where the way leaves the providers.
    entry: AreaId,
    left_ns: u32,
}

/// The way between two terminals, as a sum.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Crossing {
    pub exit: AreaId,
    pub entry: AreaId,
    pub delay_ns: u32,
}

/// Terminals are numbered with the points of presence first, and then the sites.
#[derive(Clone)]
pub(crate) struct Transit {
    pops: Vec<(CityId, usize)>,
    pub sites: Vec<Site>,
    /// By destination terminal, then point of presence.
    onward: Vec<Vec<Onward>>,
    /// By source terminal, then destination, so that one sender's are together in memory.
    crossings: Vec<Vec<Crossing>>,
}

/// Without the tables, which are large and follow from the same seed.
impl std::fmt::Debug for Transit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Transit").field("sites", &self.sites).finish_non_exhaustive()
    }
}

impl Transit {
    pub fn draw(map: &Map, rng: &mut impl Rng) -> Self {
        assert!(!map.cables().is_empty(), "providers need a map with cables");
        let (providers, pops) = providers::draw(map, rng);
        let mut sites = Vec::new();
        for city in map.city_ids() {
            let served_from = map.reached_through(city).unwrap_or(city);
            let here: Vec<_> = providers.iter().filter_map(|it| it.pops[served_from.index()]).collect();
            for _ in 0..(SITES.0 + SITES.1 * map.share(city).sqrt()).round() as usize {
                let (count, _) = *UPSTREAMS.choose_weighted(rng, |it| it.1).expect("the weights are valid");
                sites.push(Site { city, upstreams: here.choose_multiple(rng, count).copied().collect() });
            }
        }
        let alone = (0..pops.len() as u16).map(|pop| vec![AreaId(pop)]);
        let terminals: Vec<_> = alone.chain(sites.iter().map(|site| site.upstreams.clone())).collect();

        let mut transit =
            Self { pops, sites, onward: Vec::new(), crossings: vec![Vec::new(); terminals.len()] };
        for entries in &terminals {
            let (ranks, onward) = transit.towards(&providers, entries);
            for (from, exits) in terminals.iter().enumerate() {
                let length = |&&exit: &&AreaId| ranks[transit.provider(exit)].providers;
                let exit = *exits.iter().min_by_key(length).expect("a site has an upstream");
                let Onward { entry, left_ns, .. } = onward[exit.index()];
                transit.crossings[from].push(Crossing { exit, entry, delay_ns: left_ns });
            }
            transit.onward.push(onward);
        }
        transit
    }

    /// Adds a site that is reached as the site `way_in` is, and that sends as `way_out` does.
    pub fn split(&mut self, way_in: Terminal, way_out: Terminal) -> Terminal {
        self.sites.push(self.site_at(way_in).expect("it is a site's").clone());
        self.onward.push(self.onward[way_in.index()].clone());
        self.crossings.iter_mut().for_each(|from| from.push(from[way_in.index()]));
        self.crossings.push(self.crossings[way_out.index()].clone());
        self.terminal_of_site(self.sites.len() - 1)
    }

    /// The city of each point of presence, in the order of their areas.
    pub fn pop_cities(&self) -> impl Iterator<Item = CityId> {
        self.pops.iter().map(|&(city, _)| city)
    }

    pub fn city(&self, pop: AreaId) -> CityId {
        self.pops[pop.index()].0
    }

    pub fn provider(&self, pop: AreaId) -> usize {
        self.pops[pop.index()].1
    }

    pub fn terminal_of_site(&self, site: usize) -> Terminal {
        Terminal((self.pops.len() + site) as u16)
    }

    pub fn site_at(&self, terminal: Terminal) -> Option<&Site> {
        self.sites.get(terminal.index().checked_sub(self.pops.len())?)
    }

    #[inline]
    pub fn crossing(&self, from: Terminal, to: Terminal) -> Crossing {
        self.crossings[from.index()][to.index()]
    }

    /// Each point of presence from `exit` to the last, with the delay that is left there.
    pub fn way(&self, exit: AreaId, to: Terminal) -> impl Iterator<Item = (AreaId, u32)> {
        let table = &self.onward[to.index()];
        let next = |&pop: &AreaId| Some(table[pop.index()].next).filter(|&next| next != pop);
        std::iter::successors(Some(exit), next).map(|pop| (pop, table[pop.index()].left_ns))
    }
}
