//! What a provider could state of its own site. How its routers answer probes is no part of that.

use std::net::Ipv4Addr;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::network::{Network, Target};
use crate::topology::{Role, RouterId, SubnetId};

/// A provider's own router above a subnet's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnRouter {
    pub address: Ipv4Addr,
    /// The lasting way from it to the subnet's router, without any detour.
    pub length_ns: u32,
}

/// The providers of a network, who answer for their subnets.
pub struct Providers<'a> {
    network: &'a Network,
    /// A customer can load these, and fill their uplinks.
    with_customers: FxHashSet<RouterId>,
    first_gateways: FxHashMap<RouterId, Ipv4Addr>,
}

impl<'a> Providers<'a> {
    pub fn of(network: &'a Network) -> Self {
        let real = network.subnets().iter().rev().filter(|subnet| subnet.routed_to.is_none());
        Self {
            network,
            with_customers: network.hosts().iter().map(|host| host.router).collect(),
            first_gateways: real.map(|subnet| (subnet.router, subnet.gateway)).collect(),
        }
    }

    /// One public address of the subnet's router, the same for all of that router's subnets.
    pub fn last_router(&self, subnet: SubnetId) -> Option<Ipv4Addr> {
        self.first_gateways.get(&self.network.subnet(subnet).router).copied()
    }

    /// The public address at the end of the subnet's router's uplink, if that comes straight from its first anchor.
    pub fn inlet(&self, subnet: SubnetId) -> Option<Ipv4Addr> {
        let id = self.network.subnet(subnet).router;
        let above = self.lasting_parent(id)?;
        self.uplink_end(id).filter(|_| {
            self.routers_above(subnet)
                .first()
                .is_some_and(|it| it.address == self.network.interface(above, above))
        })
    }

    /// The router's address on its lasting uplink, if that is public.
    pub fn uplink_end(&self, id: RouterId) -> Option<Ipv4Addr> {
        let router = self.network.router(id);
        Some(self.network.interface(id, self.lasting_parent(id)?))
            .filter(|_| !router.behaviour.private && !router.hidden)
    }

    fn lasting_parent(&self, id: RouterId) -> Option<RouterId> {
        self.network.ancestry(id).skip(1).find(|&it| self.network.router(it).role != Role::Detour)
    }

    /// The lasting length of the uplinks of the router that has `address`, if it is of the same site as `gateway`.
    pub fn uplink_ns(&self, gateway: Ipv4Addr, address: Ipv4Addr) -> Option<u32> {
        let network = self.network;
        let Target::Router(id) = network.target(address) else { return None };
        let (last, first) = (network.subnet(network.subnet_at(gateway)?).router, network.router(id).tier.0);
        let edge = network.edge_above(last);
        let mut site = network.ancestry(last).take_while(|&it| it != edge).chain([edge]);
        site.any(|it| it == first).then(|| network.router(id).uplink_ns)
    }

    /// The last routers of other subnets that the way out of this one passes. The nearest comes first.
    pub fn last_routers_above(&self, subnet: SubnetId) -> Vec<OwnRouter> {
        let (network, mut length_ns) = (self.network, 0);
        let lasting = network
            .ancestry(network.subnet(subnet).router)
            .filter(|&id| network.router(id).role != Role::Detour);
        let with_lengths = lasting.map(|id| (id, length_ns, length_ns += network.router(id).uplink_ns));
        let with_tenants = with_lengths.skip(1).filter(|(id, ..)| self.with_customers.contains(id));
        with_tenants
            .filter_map(|(id, length_ns, ())| {
                Some(OwnRouter { address: *self.first_gateways.get(&id)?, length_ns })
            })
            .collect()
    }

    /// The site's routers that have public addresses, that every way in passes, and that stand above every
    /// customer's router. The nearest comes first.
    pub fn routers_above(&self, subnet: SubnetId) -> Vec<OwnRouter> {
        let network = self.network;
        let (mut found, mut length_ns) = (Vec::new(), 0);
        for id in network.ancestry(network.subnet(subnet).router) {
            let router = network.router(id);
            if router.role == Role::Detour {
                continue;
            }
            if length_ns == 0 || self.with_customers.contains(&id) {
                found.clear();
            } else if router.tier.1 == 1 && !router.behaviour.private && !router.hidden {
                found.push(OwnRouter { address: network.interface(id, id), length_ns });
            }
            if matches!(router.role, Role::Border | Role::Core) {
                break;
            }
            length_ns += router.uplink_ns;
        }
        found
    }
}
