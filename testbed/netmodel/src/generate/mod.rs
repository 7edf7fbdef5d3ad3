//! Building a network from a map, a profile and a seed.

mod layout;
mod sites;
mod trunks;

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::luck::mix;
use crate::map::Map;
use crate::network::{BLOCK_LEN, Network, block_of};
use crate::profile::Profile;
use crate::topology::*;
use crate::transit::Transit;
use layout::LastHopPlan;
pub use layout::{MAX_SUBNET_HOSTS, SubnetPlan};

const LAST_HOPS_PER_METRO: usize = 12;
const CORE_UPLINK_NS: u32 = 10_000;
const METRO_UPLINK_NS: (u32, u32) = (20_000, 150_000);
const NEAR_UPLINK_NS: (u32, u32) = (30_000, 400_000);
const REMOTE_UPLINK_NS: (u32, u32) = (1_000_001, 3_000_000);
/// From a city's core to a cloud's first hidden router.
const CLOUD_UPLINK_NS: (u32, u32) = (300_000, 2_000_000);

impl Network {
    pub fn generate(map: Arc<Map>, profile: Profile, nodes: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let hops = layout::draw(&map, &profile, nodes, &mut rng);
        Builder::new(map, profile, seed, rng).build(hops)
    }

    /// A network with the hosts where `plans` puts them. The profile supplies the rest.
    ///
    /// # Panics
    /// Unless the plans hold each host from zero up once, and at most [`MAX_SUBNET_HOSTS`] in a subnet.
    pub fn from_plans(map: Arc<Map>, profile: Profile, plans: Vec<SubnetPlan>, seed: u64) -> Self {
        let hops = layout::group(plans, &profile);
        Builder::new(map, profile, seed, ChaCha8Rng::seed_from_u64(seed)).build(hops)
    }

    /// Adds a host as the profile would seat one: in a member's subnet, or in a new one beside it.
    pub fn add_joiner(&mut self) -> HostId {
        let mut rng = ChaCha8Rng::seed_from_u64(mix(self.seed, self.hosts.len() as u64));
        let access_ns = within(self.profile.access_ns, &mut rng);
        let neighbour = self.hosts.choose(&mut rng).expect("a network has hosts").clone();
        let shares = self.router(neighbour.router).hidden || !rng.random_bool(self.profile.subnets_per_node);
        shares.then(|| self.add_host(neighbour.subnet, access_ns)).flatten().unwrap_or_else(|| {
            let subnet = self.add_block(neighbour.router, 24, |_| neighbour.router);
            self.add_host(subnet, access_ns).expect("a new subnet has room")
        })
    }
}

struct Builder {
    network: Network,
    profile: Profile,
    rng: ChaCha8Rng,
}

impl Builder {
    fn new(map: Arc<Map>, profile: Profile, seed: u64, mut rng: ChaCha8Rng) -> Self {
        let transit = profile.sites.map(|_| Arc::new(Transit::draw(&map, &mut rng)));
        let areas: Vec<_> = transit.as_ref().map_or(map.city_ids().collect(), |it| it.pop_cities().collect());
        let mut network = Network {
            map,
            profile,
            seed,
            jitter_seed: seed,
            weather: profile.weather,
            cut_both_ways: false,
            hosts: Vec::new(),
            subnets: Vec::new(),
            routers: Vec::new(),
            reach: Vec::new(),
            trunks: Vec::new(),
            transit,
            blocks: Default::default(),
            allotted: 0,
            host_addresses: Default::default(),
            landmarks: Default::default(),
        };
        // In the order of `Fixture`.
        for (city, area) in areas.into_iter().zip(0..) {
            let backbone = network.push_router(Role::Backbone, (city, Terminal(area)), None, 0);
            network.add_router(Role::Core, backbone, CORE_UPLINK_NS);
            network.add_router(Role::Detour, backbone, 0);
            network.add_router(Role::Branch, backbone, 0);
            let slow_branch = network.add_router(Role::Branch, backbone, 0);
            network.add_router(Role::Branch, slow_branch, 0);
        }
        Self { network, profile, rng }
    }

    fn build(mut self, plans: Vec<LastHopPlan>) -> Network {
        let (last_hops, plans) = match (self.network.transit.clone(), self.profile.sites) {
            (Some(transit), Some(shares)) => self.add_sites(&transit, shares, plans),
            _ => (self.add_last_hops(&plans), plans),
        };
        self.set_behaviour(&plans, &last_hops);
        self.add_subnets(&plans, &last_hops);
        self.network.trunks = trunks::draw(&self.network, &mut self.rng);
        self.network
    }

    fn pick_clouds(&mut self, plans: &[LastHopPlan]) -> Vec<bool> {
        let hosts: Vec<_> = plans.iter().map(LastHopPlan::hosts).collect();
        pick(&hosts, self.profile.cloud, &mut self.rng)
    }

    fn add_last_hops(&mut self, hops: &[LastHopPlan]) -> Vec<RouterId> {
        let cloud = self.pick_clouds(hops);
        let open: Vec<_> = cloud.iter().map(|&cloud| usize::from(!cloud)).collect();
        let remote = pick(&open, self.profile.remote, &mut self.rng);

        let mut metros: BTreeMap<(CityId, bool), (RouterId, usize)> = BTreeMap::new();
        let mut last_hops = Vec::new();
        for (index, hop) in hops.iter().enumerate() {
            let (metro, taken) = metros.entry((hop.city, cloud[index])).or_default();
            if *taken % LAST_HOPS_PER_METRO == 0 {
                let range = if cloud[index] { CLOUD_UPLINK_NS } else { METRO_UPLINK_NS };
                *metro =
                    self.add_router(Role::Metro, Fixture::Core.of(AreaId(hop.city.0)), range, cloud[index]);
            }
            *taken += 1;
            last_hops.push(self.add_router(Role::LastHop, *metro, last_link_ns(remote[index]), cloud[index]));
        }
        last_hops
    }

    fn add_router(&mut self, role: Role, parent: RouterId, uplink_ns: (u32, u32), hidden: bool) -> RouterId {
        let id = self.network.add_router(role, parent, within(uplink_ns, &mut self.rng));
        let router = &mut self.network.routers[id.index()];
        (router.hidden, router.behaviour.silent, router.behaviour.ignores_ping) = (hidden, hidden, hidden);
        id
    }

    /// The traits are drawn independently, so one router may have several.
    fn set_behaviour(&mut self, hops: &[LastHopPlan], last_hops: &[RouterId]) {
        let Self { network, profile, rng } = self;
        let short_quote = pick(&vec![1; network.routers.len()], profile.short_quote, rng);
        for (router, short_quote) in network.routers.iter_mut().zip(short_quote) {
            router.behaviour.short_quote = short_quote;
        }
        let open: Vec<_> = last_hops.iter().map(|&id| usize::from(!network.router(id).hidden)).collect();
        let subnets: Vec<_> = hops.iter().zip(&open).map(|(hop, open)| hop.subnets.len() * open).collect();
        let mut give = |weights: &[usize], share, set: &dyn Fn(&mut Behaviour, &mut ChaCha8Rng)| {
            for (id, _) in last_hops.iter().zip(pick(weights, share, rng)).filter(|&(_, picked)| picked) {
                set(&mut network.routers[id.index()].behaviour, rng);
            }
        };
        give(&open, profile.silent, &|it, _| it.silent = true);
        give(&open, profile.ignores_ping, &|it, _| it.ignores_ping = true);
        give(&open, profile.slow, &|it, rng| it.slow_ns = within(profile.slow_ns, rng));
        give(&open, profile.rate_limited, &|it, _| it.limit_per_s = Some(profile.limit_per_s));
        give(&open, profile.private, &|it, _| it.private = true);
        give(&subnets, profile.no_blind, &|it, _| it.broadcast = Broadcast::Forward);
        give(&subnets, profile.ttl_first, &|it, _| it.ttl_first = true);
        if profile.neighbours > 0.0 {
            let lonely = pick(&vec![1; last_hops.len()], profile.no_neighbours, rng);
            for (id, lonely) in last_hops.iter().zip(lonely) {
                network.routers[id.index()].has_neighbours = !lonely;
            }
        }
    }

    fn add_subnets(&mut self, hops: &[LastHopPlan], last_hops: &[RouterId]) {
        let plans: Vec<(&SubnetPlan, RouterId)> = (hops.iter().zip(last_hops))
            .flat_map(|(hop, &router)| hop.subnets.iter().map(move |plan| (plan, router)))
            .collect();
        let open: Vec<_> =
            plans.iter().map(|&(_, id)| usize::from(!self.network.router(id).hidden)).collect();
        let filtered = pick(&open, self.profile.filtered, &mut self.rng);
        let can_split =
            |&(plan, id): &(&SubnetPlan, _)| plan.narrowest_len() > 24 && !self.owns_its_blocks(id);
        let splittable: Vec<_> = plans.iter().map(|plan| usize::from(can_split(plan))).collect();
        let split_count = self.profile.split * open.iter().sum::<usize>() as f64;
        let split =
            pick(&splittable, split_count / splittable.iter().sum::<usize>().max(1) as f64, &mut self.rng);

        let gateway_last = pick(&vec![1; plans.len()], self.profile.gateway_last, &mut self.rng);

        let mut seats = Vec::new();
        for (index, &(plan, router)) in plans.iter().enumerate() {
            let subnet = self.add_subnet(plan, router, split[index], last_hops);
            if gateway_last[index] {
                let last =
                    self.network.subnet(subnet).prefix.hosts().next_back().expect("a subnet has addresses");
                self.network.set_gateway(subnet, last);
            }
            let block = block_of(self.network.subnet(subnet).gateway);
            for id in &self.network.blocks[&block] {
                self.network.subnets[id.index()].filtered = filtered[index];
            }
            seats.extend(plan.hosts.iter().map(|&(host, access_ns)| (host, subnet, access_ns)));
        }
        seats.sort_unstable();
        for (host, subnet, access_ns) in seats {
            let access_ns = access_ns.unwrap_or_else(|| within(self.profile.access_ns, &mut self.rng));
            assert_eq!(self.network.add_host(subnet, access_ns), Some(host), "the plans seat each host once");
        }
    }

    /// A cloud holds its whole range. So does a router with no blind address, or a neighbour's would serve.
    fn owns_its_blocks(&self, id: RouterId) -> bool {
        let router = self.network.router(id);
        router.hidden || router.behaviour.broadcast == Broadcast::Forward
    }

    fn add_subnet(
        &mut self,
        plan: &SubnetPlan,
        id: RouterId,
        split: bool,
        last_hops: &[RouterId],
    ) -> SubnetId {
        let (widest, narrowest) = self.profile.prefix_lens;
        let prefix_len = if split {
            self.rng.random_range(25..=narrowest.max(25))
        } else {
            self.rng.random_range(widest..=narrowest)
        };
        let prefix_len = prefix_len.min(plan.narrowest_len()).max(BLOCK_LEN);

        // The other /24s of the block belong to the same provider; the rest of a split /24 is far away.
        let router = self.network.router(id).clone();
        let whole = self.owns_its_blocks(id);
        let Self { network, rng, .. } = self;
        let mut another = |fits: &dyn Fn(&Router) -> bool| {
            let fitting: Vec<_> = last_hops.iter().filter(|&&other| fits(network.router(other))).collect();
            fitting.choose(rng).map_or(id, |&&other| other)
        };
        let sibling = if whole {
            id
        } else {
            another(&|other| (other.terminal, other.parent) == (router.terminal, router.parent))
        };
        let afar = if split { another(&|other| other.city != router.city) } else { id };
        let subnet = network.add_block(id, prefix_len, |len| if len > 24 { afar } else { sibling });
        network.subnets[subnet.index()].split = afar != id;
        if router.hidden {
            network.subnets[subnet.index()].landmark = Some(network.add_landmark(id));
        }
        subnet
    }
}

fn last_link_ns(is_remote: bool) -> (u32, u32) {
    if is_remote { REMOTE_UPLINK_NS } else { NEAR_UPLINK_NS }
}

fn within((least, most): (u32, u32), rng: &mut impl Rng) -> u32 {
    rng.random_range(least..=most)
}

/// Picks items at random until they hold `share` of the weight, as nearly as their weights allow. Unlike
/// a coin for each item, this gives every seed the profile's share.
fn pick(weights: &[usize], share: f64, rng: &mut impl Rng) -> Vec<bool> {
    let mut wanted = (weights.iter().sum::<usize>() as f64 * share).round() as usize;
    let mut order: Vec<_> = (0..weights.len()).collect();
    order.shuffle(rng);
    let mut picked = vec![false; weights.len()];
    for index in order {
        if (1..=wanted).contains(&weights[index]) {
            wanted -= weights[index];
            picked[index] = true;
        }
    }
    picked
}
