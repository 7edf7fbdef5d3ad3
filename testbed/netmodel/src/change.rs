//! What can happen to a network while it runs.

use serde::Serialize;

use crate::network::Network;
use crate::profile::Weather;
use crate::topology::{Behaviour, CityId, HostId, Queue, RouterId, SubnetId};

/// A longer way round, in both directions. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Detour {
    /// Each way.
    pub extra_ns: u32,
    /// It passes one more router, so a trace shows it. Only trunks, and border, metro and last routers can.
    pub extra_hop: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub enum Place {
    /// The link from a router towards the backbone.
    Uplink(RouterId),
    /// The route between two cities.
    Trunk(CityId, CityId),
}

/// Each change replaces the last of its kind in the same place.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Change {
    /// A route shortens when a detour is taken away.
    Route {
        place: Place,
        detour: Detour,
    },
    /// The subnet, with its gateway and its hosts, is now behind another last router.
    MoveSubnet {
        subnet: SubnetId,
        router: RouterId,
    },
    /// One host's address is routed to another last router, as a provider does with a floating address. Its
    /// subnet and gateway stay where they are.
    MoveAddress {
        host: HostId,
        router: RouterId,
    },
    /// A steady queue in a router's uplink, towards the backbone and from it.
    Queue {
        router: RouterId,
        up_ns: u32,
        down_ns: u32,
    },
    Behaviour {
        router: RouterId,
        behaviour: Behaviour,
    },
    Weather(Weather),
    /// More loss on one host's access link, both ways.
    HostLoss {
        host: HostId,
        loss: f64,
    },
    /// The host starts or stops answering ARP for the unused addresses of its subnet.
    ClaimUnused {
        host: HostId,
        claims: bool,
    },
    /// Hosts on `side` and the others cannot reach each other, though both still reach routers. With
    /// `one_way`, only what `side` sends is lost.
    Partition {
        side: Vec<HostId>,
        one_way: bool,
    },
    Heal,
}

impl Network {
    pub fn apply(&mut self, change: &Change) {
        match *change {
            Change::Route { place: Place::Trunk(a, b), detour } => {
                for index in [self.trunk_index(a, b), self.trunk_index(b, a)] {
                    self.trunks[index].detour = detour;
                }
            }
            Change::Route { place: Place::Uplink(router), detour } => self.divert(router, detour),
            Change::MoveSubnet { subnet, router } => {
                self.subnets[subnet.index()].router = router;
                self.hosts.iter_mut().filter(|it| it.subnet == subnet).for_each(|it| it.router = router);
            }
            Change::MoveAddress { host, router } => self.hosts[host.index()].router = router,
            Change::Queue { router, up_ns, down_ns } => {
                self.routers[router.index()].queue = Queue { up_ns, down_ns };
                self.remeasure();
            }
            Change::Behaviour { router, behaviour } => self.routers[router.index()].behaviour = behaviour,
            Change::Weather(weather) => self.weather = weather,
            Change::HostLoss { host, loss } => self.hosts[host.index()].loss = loss as f32,
            Change::ClaimUnused { host, claims } => {
                let subnet = self.host(host).subnet;
                self.subnets[subnet.index()].claimed_by = claims.then_some(host);
            }
            Change::Partition { ref side, one_way } => {
                self.apply(&Change::Heal);
                self.cut_both_ways = !one_way;
                side.iter().for_each(|host| self.hosts[host.index()].apart = true);
            }
            Change::Heal => self.hosts.iter_mut().for_each(|host| host.apart = false),
        }
    }

    /// The hosts whose own delays `change` alters, if it is a queue or a change of route.
    pub fn hosts_upset_by(&self, change: &Change) -> Vec<HostId> {
        let is_upset = |&id: &HostId| match *change {
            Change::Route { place: Place::Trunk(a, b), .. } => [a, b].contains(&self.city_of(id)),
            Change::Route { place: Place::Uplink(router), .. } | Change::Queue { router, .. } => {
                self.ancestry(self.host(id).router).any(|above| above == router)
            }
            Change::MoveSubnet { subnet, .. } => self.host(id).subnet == subnet,
            Change::MoveAddress { host, .. } => id == host,
            _ => false,
        };
        self.host_ids().filter(is_upset).collect()
    }

    pub fn detour(&self, place: Place) -> Detour {
        match place {
            Place::Uplink(router) => self.router(router).detour,
            Place::Trunk(a, b) => self.trunk(a, b).detour,
        }
    }

    fn divert(&mut self, id: RouterId, mut detour: Detour) {
        match self.router(id).spare {
            Some(spare) => {
                self.routers[spare.index()].uplink_ns = if detour.extra_hop { detour.extra_ns } else { 0 };
                let parent = if detour.extra_hop { Some(spare) } else { self.router(spare).parent };
                self.routers[id.index()].parent = parent;
            }
            None => detour.extra_hop = false,
        }
        self.routers[id.index()].detour = detour;
        self.remeasure();
    }

    fn remeasure(&mut self) {
        self.reach = (0..self.routers.len() as u32).map(|id| self.measure_reach(RouterId(id))).collect();
    }
}
