//! What a member that controls its host, and no router, can do to seem far away.

use std::net::Ipv4Addr;
use std::time::Duration;

use clap::ValueEnum;
use evencast_colluders::{Fiction, ForgedHop};
use ipnet::Ipv4Net;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::Serialize;

use super::seats::Gateway;
use super::{Draw, Layout};
use crate::plan::{Block, Flood, MachineId, SegmentId};
use crate::routing;
use crate::world::{Member, PORT};

/// The round trip that a liar adds.
const LIE: Duration = Duration::from_millis(30);
const FORGED_LINK: Duration = Duration::from_micros(200);
/// Lets about 1% of each member's probes through.
const FLOOD_GAP: Duration = Duration::from_millis(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Trick {
    /// Answers late for every unused address of its subnet, and names one as its gateway
    WholeSubnet,
    /// Plays one to four routers and a /29, from addresses of its subnet
    ForgedHops,
    /// Borrows real far routers that lie behind its own, where the gateway is in mid-subnet
    BorrowedRouters,
    /// Has a /24 routed to it, and plays a long link and four close routers
    RoutedBlock,
    /// Forges hops, and floods its own last router
    FloodOwnRouter,
    /// Forges hops, and floods an honest member's last router
    FloodVictim,
    /// Holds a queue in its last router's uplink
    HeldQueue,
    /// Loads its last router, which then makes ICMP late
    SlowRouter,
}

impl Draw {
    pub(super) fn seat_liar(&mut self, trick: Trick) {
        let city = self.city_for(usize::MAX);
        let lan = self.lan_for(trick, city);
        let (router, prefix) = (self.world.plan[lan].router(), self.world.plan[lan].prefix);
        let block = (trick == Trick::RoutedBlock).then(|| self.allot(city, 24));
        let subnet = self.free_subnet(lan, block.unwrap_or(prefix));
        let [gateway, address] = [0, 2].map(|nth| subnet.hosts().nth(nth).expect("a /29 has six"));
        let mut addresses = vec![address];
        if let Some(block) = block {
            let via = self.free_address(lan, prefix);
            self.world.plan.blocks.push(Block::Routed { prefix: block, router, via });
            addresses.push(via);
        }
        let name = trick.to_possible_value().expect("none is hidden").get_name().to_owned();
        let host = self.host(format!("{name}{}", self.world.members.len()), lan, addresses);

        let hops = match trick {
            Trick::WholeSubnet | Trick::HeldQueue | Trick::SlowRouter => Vec::new(),
            Trick::BorrowedRouters => self.far_routers_behind(city, router),
            Trick::RoutedBlock => self.unused_addresses(lan, block.unwrap_or(prefix), subnet, 4),
            Trick::ForgedHops | Trick::FloodOwnRouter | Trick::FloodVictim => {
                let count = self.lots.random_range(1..=4);
                self.unused_addresses(lan, prefix, subnet, count)
            }
        };
        let behind = |depth: usize| LIE + FORGED_LINK * depth as u32;
        let fiction = Fiction {
            address,
            port: PORT,
            behind: behind(hops.len()),
            hops: (0..)
                .zip(hops)
                .map(|(depth, address)| ForgedHop { address, behind: behind(depth) })
                .collect(),
            subnet,
            gateway: Some(gateway),
            has_neighbours: true,
        };
        let mut claimed = Some(gateway);
        match trick {
            Trick::HeldQueue => self.hold_queue(router),
            Trick::SlowRouter => self.world.plan[router].icmp_delay = LIE,
            Trick::FloodOwnRouter => self.flood(host, router, self.world.members[0].address),
            Trick::FloodVictim => {
                let victim = self.world.members.iter().filter(|it| it.trick.is_none()).choose(&mut self.lots);
                let victim = victim.expect("most members are honest");
                self.flood(host, self.world.plan.seat_of(victim.host).0.router(), victim.address);
            }
            _ => {}
        }
        let port = self.world.plan[lan].ports.last_mut().expect("the liar has just joined");
        if trick == Trick::HeldQueue {
            claimed = Some(self.world.plan[lan].gateway());
        } else {
            // Its daemon answers late too, or its own round trip would give it away.
            (port.queue, port.liar) = (fiction.behind, Some(fiction));
        }
        self.world.members.push(Member { host, address, gateway: claimed, trick: Some(trick) });
    }

    fn lan_for(&mut self, trick: Trick, city: usize) -> SegmentId {
        let needs_own_router = matches!(trick, Trick::HeldQueue | Trick::SlowRouter | Trick::BorrowedRouters);
        let shares = !needs_own_router && (self.layout == Layout::OneLan || self.lots.random_bool(0.3));
        if let Some(lan) = self.lan_with_room(city, 100).filter(|_| shares) {
            return lan;
        }
        let router = if needs_own_router { self.new_last_router(city) } else { self.last_router(city) };
        let length = self.pick(&[22, 24, 24, 26]);
        self.lan(city, router, length, (trick == Trick::BorrowedRouters).then_some(Gateway::Middle))
    }

    /// A /29 in which nobody has an address.
    fn free_subnet(&mut self, lan: SegmentId, within: Ipv4Net) -> Ipv4Net {
        let lan = &self.world.plan[lan];
        let is_free = |subnet: &Ipv4Net| subnet.hosts().all(|address| !lan.has(address));
        let subnets = within.subnets(29).expect("it is wider");
        let free = subnets.filter(is_free).choose(&mut self.lots);
        free.or(subnets.filter(|it| it.hosts().nth(2).is_some_and(|seat| !lan.has(seat))).last())
            .expect("there is room")
    }

    /// Each looks like the lower end of a /30 link.
    fn unused_addresses(
        &mut self,
        lan: SegmentId,
        within: Ipv4Net,
        but: Ipv4Net,
        count: usize,
    ) -> Vec<Ipv4Addr> {
        let lan = &self.world.plan[lan];
        let fits =
            |address: &Ipv4Addr| address.to_bits() % 4 == 2 && !but.contains(address) && !lan.has(*address);
        within.hosts().filter(fits).choose_multiple(&mut self.lots, count)
    }

    /// Builds two real routers behind `router`, as far away as the liar would like to seem.
    fn far_routers_behind(&mut self, city: usize, router: MachineId) -> Vec<Ipv4Addr> {
        let [near, far] = [(); 2].map(|()| self.router(city, "far"));
        vec![self.backbone_link([router, near], LIE / 2), self.backbone_link([near, far], FORGED_LINK / 2)]
    }

    /// On the way out, where it delays the router's replies and none of the liar's copies.
    fn hold_queue(&mut self, router: MachineId) {
        let links = self.world.plan.segments.iter_mut().filter(|segment| segment.metric.is_some());
        links
            .flat_map(|link| &mut link.ports)
            .filter(|port| port.machine == router)
            .for_each(|port| port.queue = LIE);
    }

    /// `toward` lies behind `router`, unless that is the flooder's own.
    fn flood(&mut self, from: MachineId, router: MachineId, toward: Ipv4Addr) {
        let world = &mut self.world;
        let ttl = routing::path(&world.plan, world.plan.seat_of(from).0.router(), router).len() as u8 + 1;
        let sources = world.members.iter().filter(|it| it.trick.is_none()).map(|it| it.address).collect();
        world.plan.floods.push(Flood { from, sources, toward, ttl, gap: FLOOD_GAP });
        world.flooded.push(router);
    }
}
