//! Adding routers, subnets and hosts, and moving hosts: how a network is built, and how colluders
//! choose their seats. None of this may be done while packets flow.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;

use crate::change::{Change, Detour};
use crate::luck::mix;
use crate::network::{BLOCK_LEN, Network, block_of};
use crate::topology::*;

/// Subnets lie in 240.0.0.0/5.
const FIRST_BLOCK: u32 = 240 << 24;
/// Each block starts a prefix of this length that nothing else uses, so a subnet may grow to fill it.
const WIDEST_LEN: u8 = 19;
const BLOCKS: u32 = 1 << (WIDEST_LEN - 5);
/// Odd, so that it visits every block, and large enough that successive blocks are in different /16s.
const BLOCK_STRIDE: u32 = 197;
const HOLE_LEN: u8 = 29;
const NEW_UPLINK_NS: u32 = 150_000;

impl Network {
    /// A stock router with no subnets yet, `uplink_ns` below a metro router of `city`.
    pub fn add_last_hop(&mut self, city: CityId, uplink_ns: u32) -> RouterId {
        let open_metro =
            |router: &Router| router.role == Role::Metro && router.city == city && !router.hidden;
        let metro = match self.routers.iter().position(open_metro) {
            Some(index) => RouterId(index as u32),
            None => self.add_router(Role::Metro, self.way_in(city), NEW_UPLINK_NS),
        };
        self.add_router(Role::LastHop, metro, uplink_ns)
    }

    /// A stock metro router of `city` with nothing behind it yet, `extra_ns` farther off than a new one is.
    pub fn add_metro(&mut self, city: CityId, extra_ns: u32) -> RouterId {
        self.add_router(Role::Metro, self.way_in(city), NEW_UPLINK_NS + extra_ns)
    }

    /// The stock border router of a new site in `city`. `None` if the profile has no sites.
    pub fn add_border(&mut self, city: CityId) -> Option<RouterId> {
        self.profile.sites?;
        let border = self.add_twin(self.way_in(city));
        self.routers[border.index()].behaviour = Behaviour::default();
        Some(border)
    }

    /// A stock router with no subnets yet, `uplink_ns` below `metro`.
    pub fn add_last_hop_below(&mut self, metro: RouterId, uplink_ns: u32) -> RouterId {
        self.add_router(Role::LastHop, metro, uplink_ns)
    }

    /// A host for someone who rents a machine in `city`, with a /24 and a stock router of its own.
    pub fn add_seat(&mut self, city: CityId) -> HostId {
        self.add_seat_behind(self.way_in(city))
    }

    /// The outermost router of the host's provider: its site's border router, or else its city's core router.
    pub fn site_entrance(&self, host: HostId) -> RouterId {
        let is_entrance = |id: &RouterId| matches!(self.router(*id).role, Role::Border | Role::Core);
        self.ancestry(self.host(host).router).find(is_entrance).expect("every host is in a city")
    }

    /// As [`Self::add_seat`], at the provider that `entrance` leads into.
    pub fn add_seat_behind(&mut self, entrance: RouterId) -> HostId {
        let router = self.add_router(Role::LastHop, entrance, NEW_UPLINK_NS);
        let (subnet, (least_ns, most_ns)) = (self.add_subnet(router), self.profile.access_ns);
        let access_ns = least_ns + mix(self.seed, router.0.into()) as u32 % (most_ns - least_ns + 1);
        self.add_host(subnet, access_ns).expect("a new subnet has room")
    }

    /// The city's core router, or the border router of its site with the most upstreams.
    fn way_in(&self, city: CityId) -> RouterId {
        let Some(transit) = &self.transit else { return Fixture::Core.of(AreaId(city.0)) };
        let borders =
            self.routers.iter().zip(0..).filter(|(it, _)| it.role == Role::Border && it.city == city);
        let upstreams = |router: &Router| transit.site_at(router.terminal).map(|site| site.upstreams.len());
        let best = borders.min_by_key(|(router, _)| std::cmp::Reverse(upstreams(router)));
        RouterId(best.expect("every city has sites").1)
    }

    /// An empty /24 behind `router`.
    pub fn add_subnet(&mut self, router: RouterId) -> SubnetId {
        self.add_subnet_of(router, 24)
    }

    /// An empty subnet of /19 to /30, with no neighbours. The rest of its /22 is other subnets behind the same router.
    pub fn add_subnet_of(&mut self, router: RouterId, prefix_len: u8) -> SubnetId {
        let subnet = self.add_block(router, prefix_len.clamp(WIDEST_LEN, 30), |_| router);
        self.subnets[subnet.index()].has_neighbours = false;
        subnet
    }

    /// An empty /24 in two halves, each behind its router. The lower comes first.
    pub fn add_split_subnet(&mut self, routers: [RouterId; 2]) -> [SubnetId; 2] {
        let half = self.add_subnet_of(routers[0], 25);
        let mut halves = [SubnetId(half.0 - 1), half];
        halves.sort_by_key(|&id| self.subnet(id).prefix);
        self.subnets[halves[1].index()].router = routers[1];
        halves
    }

    /// `None` if the subnet is full.
    pub fn add_host(&mut self, subnet: SubnetId, access_ns: u32) -> Option<HostId> {
        let (id, address) = (HostId(self.hosts.len() as u32), self.free_address(subnet)?);
        self.host_addresses.insert(address, id);
        self.hosts.push(Host {
            address,
            port: DEFAULT_PORT,
            subnet,
            router: self.subnet(subnet).router,
            access_ns,
            owner: id,
            line_ns: 0,
            loss: 0.0,
            apart: false,
        });
        Some(id)
    }

    /// Gives the host an address in another subnet, unless that is full.
    pub fn move_host(&mut self, id: HostId, to: SubnetId) -> bool {
        let Some(address) = self.free_address(to) else { return false };
        let router = self.subnet(to).router;
        let host = &mut self.hosts[id.index()];
        let left = &mut self.subnets[host.subnet.index()];
        left.claimed_by.take_if(|claimer| *claimer == id);
        left.routed_to.take_if(|holder| *holder == id);
        self.host_addresses.remove(&host.address);
        self.host_addresses.insert(address, id);
        (host.address, host.subnet, host.router) = (address, to, router);
        true
    }

    /// Moves a subnet's gateway to a free address in it. Returns whether `address` is one.
    pub fn set_gateway(&mut self, id: SubnetId, address: Ipv4Addr) -> bool {
        let free = self.subnet(id).prefix.hosts().any(|usable| usable == address) && !self.is_taken(address);
        if free {
            self.subnets[id.index()].gateway = address;
        }
        free
    }

    pub fn set_port(&mut self, host: HostId, port: u16) {
        self.hosts[host.index()].port = port;
    }

    /// The host receives what is sent to any unused address of its subnet.
    pub fn claim_unused(&mut self, host: HostId) {
        self.apply(&Change::ClaimUnused { host, claims: true });
    }

    /// Routes a whole /22 to the host, and moves its address into it.
    pub fn route_block(&mut self, host: HostId) -> Ipv4Net {
        self.route_block_of(host, BLOCK_LEN)
    }

    pub fn route_block_of(&mut self, host: HostId, prefix_len: u8) -> Ipv4Net {
        let block = self.add_subnet_of(self.host(host).router, prefix_len);
        self.move_host(host, block);
        self.subnets[block.index()].routed_to = Some(host);
        self.subnet(block).prefix
    }

    /// Routes a /24 to the host, and moves its address into it. The rest of that /22 is routed nowhere.
    pub fn route_lone_block(&mut self, host: HostId) {
        let block = self.add_lone_subnet(self.host(host).router);
        self.move_host(host, block);
        self.subnets[block.index()].routed_to = Some(host);
    }

    /// Routes a /29 from near the top of another's subnet to the host, and moves its address into it, as a
    /// provider does with a floating address. Returns false, and does nothing, if none is free.
    pub fn route_hole_in(&mut self, host: HostId, subnet: SubnetId) -> bool {
        let Subnet { prefix, gateway, .. } = *self.subnet(subnet);
        let is_free = |address: Ipv4Addr| {
            address != gateway && !self.is_taken(address) && self.subnet_at(address) == Some(subnet)
        };
        let holes = prefix.subnets(HOLE_LEN).into_iter().flatten();
        let holes = holes.filter(|hole| hole.broadcast() != prefix.broadcast() && hole.hosts().all(is_free));
        let Some(hole) = holes.last() else { return false };
        let block = self.push_subnet(hole.network().to_bits(), HOLE_LEN, self.host(host).router);
        self.move_host(host, block);
        self.subnets[block.index()].routed_to = Some(host);
        true
    }

    /// A host that is no member, behind a row of `routers` new ones that hang from `router`.
    pub fn add_customer(&mut self, router: RouterId, routers: usize) -> HostId {
        let last = (0..routers).fold(router, |above, _| self.add_router(Role::LastHop, above, NEW_UPLINK_NS));
        let subnet = self.add_subnet(last);
        self.add_host(subnet, self.profile.access_ns.0).expect("a new subnet has room")
    }

    /// A stock router with no subnets yet, under the same parent as `router` and `extra_ns` farther from it.
    pub fn add_sibling(&mut self, router: RouterId, extra_ns: u32) -> RouterId {
        let &Router { parent, uplink_ns, .. } = self.router(router);
        self.add_router(Role::LastHop, parent.expect("a last hop has an uplink"), uplink_ns + extra_ns)
    }

    /// Moves the host to a /24 that is routed to it by a border router of its own city. The rest of the /22 is
    /// behind a last hop of that site. Returns false, and does nothing, if the profile has no such tenants.
    pub fn make_tenant(&mut self, host: HostId) -> bool {
        let has_tenants = self.profile.sites.is_some_and(|sites| sites.tenants > 0.0);
        let Some(border) = has_tenants.then(|| self.add_border(self.city_of(host))).flatten() else {
            return false;
        };
        let behind = self.add_router(Role::LastHop, border, NEW_UPLINK_NS);
        let block = self.add_block(border, 24, |_| behind);
        self.move_host(host, block);
        self.subnets[block.index()].routed_to = Some(host);
        true
    }

    /// Moves the host behind a new last hop of a cloud, with the landmark that a cloud has. Returns false,
    /// and does nothing, if there is no cloud.
    pub fn move_to_a_cloud(&mut self, host: HostId) -> bool {
        let hidden = self.hosts.iter().map(|it| it.router).find(|&id| self.router(id).hidden);
        let Some(like) = hidden else { return false };
        let router = self.add_twin(like);
        let subnet = self.add_subnet(router);
        self.subnets[subnet.index()].landmark = Some(self.add_landmark(router));
        self.move_host(host, subnet)
    }

    /// A second address, in a subnet and behind a router of its own. A private line joins it to `owner`.
    pub fn rent(&mut self, owner: HostId, city: CityId) -> HostId {
        let router = self.add_last_hop(city, NEW_UPLINK_NS);
        self.rent_behind(owner, router)
    }

    /// A second address, in a subnet of its own in another /16.
    pub fn rent_behind(&mut self, owner: HostId, router: RouterId) -> HostId {
        let subnet = self.add_subnet(router);
        self.rent_in(owner, subnet)
    }

    /// A second address, with the whole of its /22 routed to it.
    pub fn rent_block_behind(&mut self, owner: HostId, router: RouterId) -> HostId {
        let block = self.add_subnet_of(router, BLOCK_LEN);
        let id = self.rent_in(owner, block);
        self.subnets[block.index()].routed_to = Some(id);
        id
    }

    /// A second address, with its /24 routed to it and the rest of that /22 routed nowhere.
    pub fn rent_lone_block_behind(&mut self, owner: HostId, router: RouterId) -> HostId {
        let block = self.add_lone_subnet(router);
        let id = self.rent_in(owner, block);
        self.subnets[block.index()].routed_to = Some(id);
        id
    }

    /// A second address, in `subnet`.
    pub fn rent_in(&mut self, owner: HostId, subnet: SubnetId) -> HostId {
        let id = self.add_host(subnet, self.host(owner).access_ns).expect("a new subnet has room");
        let line_ns = self.private_line_ns(id, owner) as u32;
        let host = &mut self.hosts[id.index()];
        (host.owner, host.line_ns) = (owner, line_ns);
        id
    }

    /// A provider's machine behind `router`, in a subnet where no customer can be.
    pub(crate) fn add_landmark(&mut self, router: RouterId) -> Ipv4Addr {
        let providers = self.add_subnet(router);
        let address = self.free_address(providers).expect("a new subnet has room");
        let landmark = self.add_router(Role::Landmark, router, self.profile.access_ns.0);
        self.landmarks.insert(address, landmark);
        address
    }

    pub(crate) fn add_router(&mut self, role: Role, parent: RouterId, uplink_ns: u32) -> RouterId {
        let place = (self.router(parent).city, self.router(parent).terminal);
        self.add_router_at(role, place, parent, uplink_ns)
    }

    pub(crate) fn add_router_at(
        &mut self,
        role: Role,
        place: (CityId, Terminal),
        parent: RouterId,
        uplink_ns: u32,
    ) -> RouterId {
        let has_spare = matches!(role, Role::Border | Role::Metro | Role::LastHop);
        let spare = has_spare.then(|| self.push_router(Role::Detour, place, Some(parent), 0));
        let id = self.push_router(role, place, Some(parent), uplink_ns);
        self.routers[id.index()].spare = spare;
        id
    }

    /// Puts more routers beside the newest one, until they are `width` in all.
    pub(crate) fn widen(&mut self, first: RouterId, width: u8) {
        assert_eq!(first.index() + 1, self.routers.len(), "the ids of a tier follow one another");
        self.routers[first.index()].tier.1 = width;
        for _ in 1..width {
            self.routers.push(Router { role: Role::Spine, spare: None, ..self.router(first).clone() });
            self.reach.push(self.reach[first.index()]);
        }
    }

    pub(crate) fn push_router(
        &mut self,
        role: Role,
        (city, terminal): (CityId, Terminal),
        parent: Option<RouterId>,
        uplink_ns: u32,
    ) -> RouterId {
        let id = RouterId(self.routers.len() as u32);
        assert!(id.0 <= u16::MAX.into(), "a router's addresses hold 16 bits of its id");
        self.routers.push(Router {
            role,
            city,
            parent,
            behaviour: Behaviour::default(),
            hidden: false,
            uplink_ns,
            detour: Detour::default(),
            spare: None,
            queue: Queue::default(),
            terminal,
            tier: (id, 1),
            has_neighbours: false,
        });
        self.reach.push(self.measure_reach(id));
        id
    }

    /// Allots a /22 and cuts one subnet out of it. Each halving leaves a neighbour with no members, which
    /// sits behind the router that `neighbour` names for its prefix length.
    pub(crate) fn add_block(
        &mut self,
        router: RouterId,
        prefix_len: u8,
        mut neighbour: impl FnMut(u8) -> RouterId,
    ) -> SubnetId {
        let inside = self.allot();
        for len in BLOCK_LEN + 1..=prefix_len {
            self.push_subnet(inside ^ (1 << (32 - len)), len, neighbour(len));
        }
        self.push_subnet(inside, prefix_len, router)
    }

    fn add_lone_subnet(&mut self, router: RouterId) -> SubnetId {
        let inside = self.allot();
        self.push_subnet(inside, 24, router)
    }

    /// An address in a /22 that has not been given out.
    fn allot(&mut self) -> u32 {
        self.allotted += 1;
        let number = self.allotted;
        assert!(number < BLOCKS, "the address space holds {BLOCKS} subnets with members");
        let base = FIRST_BLOCK + ((number * BLOCK_STRIDE % BLOCKS) << (32 - WIDEST_LEN));
        base + (mix(self.seed, number.into()) as u32 >> BLOCK_LEN)
    }

    fn push_subnet(&mut self, inside: u32, prefix_len: u8, router: RouterId) -> SubnetId {
        let prefix = Ipv4Net::new_assert(inside.into(), prefix_len).trunc();
        let id = SubnetId(self.subnets.len() as u32);
        for block in block_of(prefix.network())..=block_of(prefix.broadcast()) {
            self.blocks.entry(block).or_default().push(id);
        }
        self.subnets.push(Subnet {
            prefix,
            gateway: Ipv4Addr::from_bits(prefix.network().to_bits() + 1),
            router,
            landmark: None,
            split: false,
            filtered: false,
            has_neighbours: self.router(router).has_neighbours,
            routed_to: None,
            claimed_by: None,
        });
        id
    }

    /// Hosts are scattered over their subnet, but avoid .0 and .255 as operators do.
    pub(crate) fn free_address(&self, id: SubnetId) -> Option<Ipv4Addr> {
        let subnet = self.subnet(id);
        let usable = subnet.prefix.hosts().filter(|address| !matches!(address.octets()[3], 0 | 255));
        let start = mix(self.seed, id.0.into()) as usize % usable.clone().count();
        let mut in_turn = usable.clone().skip(start).chain(usable.take(start));
        in_turn.find(|&address| address != subnet.gateway && !self.is_taken(address))
    }

    fn is_taken(&self, address: Ipv4Addr) -> bool {
        self.host_at(address).is_some() || self.landmarks.contains_key(&address)
    }
}
