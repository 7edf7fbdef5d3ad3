//! The network, and who has which address.

use std::net::Ipv4Addr;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::luck::{Luck, Use};
use crate::map::Map;
use crate::profile::{Profile, Weather};
use crate::topology::*;
use crate::transit::Transit;

/// Subnets are allotted in blocks of this prefix length.
pub(crate) const BLOCK_LEN: u8 = 22;
/// Each router has a /24 of interface addresses in one of these /8s.
const PUBLIC_ROUTERS: u8 = 250;
const PRIVATE_ROUTERS: u8 = 10;

#[derive(Clone, Debug)]
pub struct Network {
    pub(crate) map: Arc<Map>,
    pub(crate) profile: Profile,
    pub(crate) seed: u64,
    pub(crate) jitter_seed: u64,
    pub(crate) weather: Weather,
    /// Whether the partition also stops packets towards its named side.
    pub(crate) cut_both_ways: bool,
    pub(crate) hosts: Vec<Host>,
    pub(crate) subnets: Vec<Subnet>,
    pub(crate) routers: Vec<Router>,
    pub(crate) reach: Vec<Reach>,
    /// By pair of cities. Where providers route, they and not the trunk set the delay.
    pub(crate) trunks: Vec<Trunk>,
    pub(crate) transit: Option<Arc<Transit>>,
    pub(crate) blocks: FxHashMap<u32, Vec<SubnetId>>,
    /// How many blocks have been given out.
    pub(crate) allotted: u32,
    pub(crate) host_addresses: FxHashMap<Ipv4Addr, HostId>,
    pub(crate) landmarks: FxHashMap<Ipv4Addr, RouterId>,
}

/// What an address stands for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Target {
    Host(HostId),
    Router(RouterId),
    Broadcast(SubnetId),
    /// A host that is no member, and does nothing but answer as Linux does.
    Neighbour(SubnetId),
    Unused(SubnetId),
    Unrouted,
}

impl Network {
    pub fn map(&self) -> &Arc<Map> {
        &self.map
    }

    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    pub fn weather(&self) -> Weather {
        self.weather
    }

    pub fn hosts(&self) -> &[Host] {
        &self.hosts
    }

    pub fn host_ids(&self) -> impl Iterator<Item = HostId> + Clone + use<> {
        (0..self.hosts.len() as u32).map(HostId)
    }

    #[inline]
    pub fn host(&self, id: HostId) -> &Host {
        &self.hosts[id.index()]
    }

    pub fn host_at(&self, address: Ipv4Addr) -> Option<HostId> {
        self.host_addresses.get(&address).copied()
    }

    /// Those that hold members, and their neighbours that hold none.
    pub fn subnets(&self) -> &[Subnet] {
        &self.subnets
    }

    pub fn subnet(&self, id: SubnetId) -> &Subnet {
        &self.subnets[id.index()]
    }

    pub fn subnet_of(&self, host: HostId) -> &Subnet {
        self.subnet(self.host(host).subnet)
    }

    /// The subnet with the longest prefix that matches.
    pub fn subnet_at(&self, address: Ipv4Addr) -> Option<SubnetId> {
        let block = self.blocks.get(&block_of(address))?.iter().copied();
        let matching = block.filter(|&id| self.subnet(id).prefix.contains(&address));
        matching.max_by_key(|&id| self.subnet(id).prefix.prefix_len())
    }

    /// No [`Change`](crate::Change) adds or removes one.
    pub fn routers(&self) -> &[Router] {
        &self.routers
    }

    pub fn router(&self, id: RouterId) -> &Router {
        &self.routers[id.index()]
    }

    pub fn city_of(&self, host: HostId) -> CityId {
        self.router(self.host(host).router).city
    }

    pub fn city_name(&self, city: CityId) -> &str {
        &self.map.cities()[city.index()].name
    }

    /// Changes jitter and the time that routers take to make ICMP, and nothing else.
    pub fn set_jitter_seed(&mut self, seed: u64) {
        self.jitter_seed = seed;
    }

    /// No packet passes between a host and a router sooner, nor between two hosts in under twice this.
    pub fn least_delay_ns(&self) -> u64 {
        self.hosts.iter().map(|host| host.access_ns).min().unwrap_or(0).into()
    }

    #[inline]
    pub(crate) fn trunk(&self, from: CityId, to: CityId) -> &Trunk {
        &self.trunks[self.trunk_index(from, to)]
    }

    #[inline]
    pub(crate) fn trunk_index(&self, from: CityId, to: CityId) -> usize {
        from.index() * self.map.cities().len() + to.index()
    }

    /// The address of the interface by which packets from `neighbour` come in.
    pub(crate) fn interface(&self, router: RouterId, neighbour: RouterId) -> Ipv4Addr {
        let is_private = self.router(router).behaviour.private;
        let range = if is_private { PRIVATE_ROUTERS } else { PUBLIC_ROUTERS };
        // Sites count from their own border routers, so two sites use the same private addresses.
        let is_border = |id: &RouterId| self.router(*id).role == Role::Border;
        let first = is_private.then(|| self.ancestry(router).find(is_border)).flatten().unwrap_or_default();
        let [high, low] = ((router.0 - first.0) as u16).to_be_bytes();
        Ipv4Addr::new(range, high, low, 1 + (neighbour.0.abs_diff(first.0) % 251) as u8)
    }

    /// Whether a host that is no member has this address, unless a member or a router does.
    pub fn is_neighbour(&self, subnet: SubnetId, address: Ipv4Addr) -> bool {
        let subnet = self.subnet(subnet);
        subnet.has_neighbours
            && address != subnet.prefix.network()
            && Luck(self.seed).with(address.to_bits().into()).strikes(Use::Neighbour, self.profile.neighbours)
    }

    pub(crate) fn target(&self, address: Ipv4Addr) -> Target {
        if let Some(host) = self.host_at(address) {
            return Target::Host(host);
        }
        if let Some(&landmark) = self.landmarks.get(&address) {
            return Target::Router(landmark);
        }
        if let [PUBLIC_ROUTERS, high, low, _] = address.octets() {
            let id = RouterId(u16::from_be_bytes([high, low]).into());
            let public = self.routers.get(id.index()).is_some_and(|router| !router.behaviour.private);
            return if public { Target::Router(id) } else { Target::Unrouted };
        }
        let Some(id) = self.subnet_at(address) else { return Target::Unrouted };
        let subnet = self.subnet(id);
        match subnet.routed_to {
            Some(host) => Target::Host(host),
            None if address == subnet.gateway => Target::Router(subnet.router),
            None if address == subnet.prefix.broadcast() => Target::Broadcast(id),
            None if self.is_neighbour(id, address) => Target::Neighbour(id),
            None => subnet.claimed_by.map_or(Target::Unused(id), Target::Host),
        }
    }

    /// `router`, then each router above it, up to the backbone.
    pub fn ancestry(&self, router: RouterId) -> impl Iterator<Item = RouterId> {
        std::iter::successors(Some(router), |&id| self.router(id).parent)
    }

    pub(crate) fn measure_reach(&self, id: RouterId) -> Reach {
        let &Router { city, terminal, tier: (first, _), .. } = self.router(id);
        let mut reach = Reach { city, terminal, ..Reach::default() };
        for router in self.ancestry(first).map(|id| self.router(id)) {
            // A detour's own router carries its delay, so that the delay shows at the new hop.
            let detour_ns = if router.detour.extra_hop { 0 } else { router.detour.extra_ns };
            reach.delay_ns += router.uplink_ns + detour_ns;
            reach.queue.up_ns += router.queue.up_ns;
            reach.queue.down_ns += router.queue.down_ns;
            reach.depth += 1;
            reach.behind_core |= router.role == Role::Core;
        }
        reach
    }
}

pub(crate) fn block_of(address: Ipv4Addr) -> u32 {
    address.to_bits() >> (32 - BLOCK_LEN)
}
