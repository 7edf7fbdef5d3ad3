//! Seats a liar, and sets up its trick.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_colluders::{Fiction, ForgedHop};
use ipnet::Ipv4Net;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::seats::Gateway;
use super::{Draw, Layout};
use crate::plan::{Block, Flood, MachineId, SegmentId};
use crate::trick::{Move, Trick};
use crate::world::{Member, PORT};

/// The round trip that a liar adds.
const LIE: Duration = Duration::from_millis(30);
const FORGED_LINK: Duration = Duration::from_micros(200);
/// Lets about 1% of each member's probes through.
const FLOOD_GAP: Duration = Duration::from_millis(10);
const THIN_FLOOD_GAP: Duration = Duration::from_millis(300);
const STORIES: &[Move] = &[
    Move::WholeSubnet,
    Move::ForgedHops,
    Move::RentedHops,
    Move::BorrowedRouters,
    Move::NearRouters,
    Move::BesideGateway,
    Move::SecondSite,
    Move::FriendsRouter,
    Move::OwnRouter,
];
const BEHIND_REAL_ROUTERS: &[Move] = &[Move::BorrowedRouters, Move::NearRouters];

/// Where a liar sits.
struct Seat {
    city: usize,
    lan: SegmentId,
    /// The addresses that reach it: its LAN's, or a routed block.
    domain: Ipv4Net,
    /// The part of `domain` that it poses as a subnet.
    subnet: Ipv4Net,
}

impl Draw {
    pub(super) fn seat_liar(&mut self, trick: Trick) {
        let seat = self.seat_for(&trick);
        let (lan, router) = (seat.lan, self.world.plan[seat.lan].router());
        let [gateway, address] = [0, 2].map(|nth| seat.subnet.hosts().nth(nth).expect("a /29 has six"));
        let mut addresses = vec![address];
        if trick.has(Move::RoutedBlock) {
            let via = self.free_address(lan, self.world.plan[lan].prefix);
            self.world.plan.blocks.push(Block::Routed { prefix: seat.domain, router, via });
            addresses.push(via);
        }
        let host = self.host(format!("liar{}", self.world.members.len()), lan, addresses);

        let mut claimed = self.world.plan[lan].gateway();
        if trick.has_any(STORIES) {
            let friend =
                trick.has_any(&[Move::SecondSite, Move::FriendsRouter]).then(|| self.seat_friend(seat.city));
            let hops = self.story(&trick, &seat, friend.as_ref());
            let behind = hops.last().map_or(LIE, |hop| hop.behind + FORGED_LINK);
            let (subnet, has_neighbours) = (seat.subnet, true);
            let fiction =
                Fiction { address, port: PORT, behind, hops, subnet, gateway: Some(gateway), has_neighbours };
            if let Some(friend) = friend {
                self.world.plan[friend.lan].ports[1].liar = Some(fiction.clone());
            }
            // Its daemon answers late too, or its own round trip would give it away.
            let port = self.world.plan[lan].ports.last_mut().expect("the liar has just joined");
            (port.queue, port.liar, claimed) = (behind, Some(fiction), gateway);
        }
        self.press(&trick, router);
        self.world.members.push(Member { host, address, gateway: Some(claimed), trick: Some(trick) });
    }

    /// A host behind a router of its own, with a /24 routed to it.
    fn seat_friend(&mut self, city: usize) -> Seat {
        let router = self.new_last_router(city);
        let (lan, prefix) = (self.lan(city, router, 29, None), self.allot_apart());
        let via = self.free_address(lan, self.world.plan[lan].prefix);
        self.host(format!("friend{}", self.world.members.len()), lan, vec![via]);
        self.world.plan.blocks.push(Block::Routed { prefix, router, via });
        Seat { city, lan, domain: prefix, subnet: prefix }
    }

    fn seat_for(&mut self, trick: &Trick) -> Seat {
        let city = self.city_for(usize::MAX);
        let needs_own_router =
            trick.has_any(&[Move::HeldQueue, Move::SlowRouter]) || trick.has_any(BEHIND_REAL_ROUTERS);
        let needs_own_lan = needs_own_router
            || trick.has_any(&[Move::WideSubnet, Move::NextDoor, Move::RentedHops, Move::BesideGateway]);
        let shares = !needs_own_lan && (self.layout == Layout::OneLan || self.lots.random_bool(0.3));
        let lan = self.lan_with_room(city, 100).filter(|_| shares).unwrap_or_else(|| {
            let router = match needs_own_router {
                _ if trick.has(Move::NextDoor) => {
                    self.world.plan.seat_of(self.world.members[0].host).0.router()
                }
                true => self.new_last_router(city),
                false => self.last_router(city),
            };
            let length = if trick.has(Move::WideSubnet) { 19 } else { self.pick(&[22, 24, 24, 26]) };
            let hides_gateway = trick.has_any(BEHIND_REAL_ROUTERS) || trick.has(Move::BesideGateway);
            self.lan(city, router, length, hides_gateway.then_some(Gateway::Middle))
        });
        let domain = match trick.has(Move::RoutedBlock) {
            // At the top of a /22, every broadcast address that a surveyor tries is the liar's.
            true if self.lots.random() => {
                self.allot(city, 22).subnets(24).ok().and_then(Iterator::last).expect("it has four")
            }
            true => self.allot(city, 24),
            false => self.world.plan[lan].prefix,
        };
        let lan_now = &self.world.plan[lan];
        let is_free = |subnet: &Ipv4Net| subnet.hosts().all(|address| !lan_now.has(address));
        let lengths: &[u8] = if self.lots.random() { &[24, 29] } else { &[29] };
        let free = |&length| domain.subnets(length).ok()?.filter(is_free).choose(&mut self.lots);
        let subnet = lengths.iter().find_map(free).expect("a LAN with room has a free /29");
        Seat { city, lan, domain, subnet }
    }

    /// The routers that it plays.
    fn story(&mut self, trick: &Trick, seat: &Seat, friend: Option<&Seat>) -> Vec<ForgedHop> {
        let count = if trick.has(Move::RoutedBlock) { 4 } else { self.lots.random_range(1..=4) };
        let addresses = if trick.has_any(BEHIND_REAL_ROUTERS) {
            self.routers_behind(seat, if trick.has(Move::NearRouters) { FORGED_LINK } else { LIE })
        } else if let Some(friend) = friend {
            let plan = &self.world.plan;
            let way_in = plan.ports_of(plan[friend.lan].router()).map(|(_, port)| port.addresses[0]).next();
            let way_in = way_in.filter(|_| trick.has(Move::FriendsRouter));
            way_in.into_iter().chain(self.unused_addresses(seat, friend.domain, 3)).collect()
        } else if trick.has(Move::BesideGateway) {
            let beside = Ipv4Addr::from_bits(self.world.plan[seat.lan].gateway().to_bits() ^ 1);
            [vec![beside], self.unused_addresses(seat, seat.domain, 2)].concat()
        } else if trick.has(Move::RentedHops) {
            let rented = self.allot_apart();
            let gateway = rented.hosts().next().expect("a /24 has hosts");
            self.world.plan[seat.lan].second_prefix = Some(Ipv4Net::new_assert(gateway, rented.prefix_len()));
            self.unused_addresses(seat, rented, count)
        } else if trick.has(Move::OwnRouter) {
            let (prefix, lan) = (self.allot_apart(), &self.world.plan[seat.lan]);
            let via = *lan.ports.last().and_then(|liar| liar.addresses.last()).expect("it has just joined");
            self.world.plan.blocks.push(Block::Routed { prefix, router: lan.router(), via });
            self.unused_addresses(seat, prefix, count)
        } else if trick.has(Move::ForgedHops) {
            self.unused_addresses(seat, seat.domain, count)
        } else {
            Vec::new()
        };
        // Behind a queue, short links make its router pass for one further up.
        let is_short = trick.has(Move::HeldQueue) && !trick.has(Move::BorrowedRouters);
        let first = if is_short { FORGED_LINK } else { LIE };
        (0..)
            .zip(addresses)
            .map(|(depth, address)| ForgedHop { address, behind: first + FORGED_LINK * depth })
            .collect()
    }

    /// Each looks like the lower end of a /30 link, and lies as far from the liar's subnet as it can.
    fn unused_addresses(&mut self, seat: &Seat, within: Ipv4Net, count: usize) -> Vec<Ipv4Addr> {
        let lan = &self.world.plan[seat.lan];
        let near = |length| Ipv4Net::new_assert(seat.subnet.addr(), length).trunc();
        let shunned =
            [21, seat.subnet.prefix_len(), 29].map(near).into_iter().find(|it| !it.contains(&within));
        let fits = |address: &Ipv4Addr| {
            address.to_bits() % 4 == 2
                && !shunned.is_some_and(|it| it.contains(address))
                && !lan.has(*address)
        };
        within.hosts().filter(fits).choose_multiple(&mut self.lots, count)
    }

    /// Builds three real routers behind the liar's.
    fn routers_behind(&mut self, seat: &Seat, first_round_trip: Duration) -> Vec<Ipv4Addr> {
        let mut above = self.world.plan[seat.lan].router();
        let build = |round_trip| {
            let router = self.router(seat.city, "far");
            self.backbone_link([std::mem::replace(&mut above, router), router], round_trip / 2)
        };
        [first_round_trip, FORGED_LINK, FORGED_LINK].map(build).to_vec()
    }

    fn press(&mut self, trick: &Trick, router: MachineId) {
        let honest = self.world.members.iter().filter(|member| member.trick.is_none());
        let victim = honest.choose(&mut self.lots).expect("most members are honest").host;
        let plan = &mut self.world.plan;
        if trick.has(Move::HeldQueue) {
            // On the way out, where it delays the router's replies and none of the liar's copies.
            let is_uplink = |metric: Option<_>, lower| metric.is_some() && lower == router;
            let uplinks = plan
                .segments
                .iter_mut()
                .filter(|it| is_uplink(it.metric, it.ports[it.ports.len() - 1].machine));
            uplinks.for_each(|link| link.ports[1].queue = LIE);
        }
        if trick.has(Move::SlowRouter) {
            plan[router].icmp_delay = LIE;
        }
        let victims_router = plan.seat_of(victim).0.router();
        let mut flooded = Vec::new();
        flooded.extend(trick.has(Move::FloodOwnRouter).then_some(router));
        flooded.extend(plan.routers_above(router).filter(|_| trick.has(Move::FloodAbove)));
        if trick.has(Move::FloodVictim) {
            flooded.push(victims_router);
            flooded.extend(plan.routers_above(victims_router).take(self.lots.random_range(0..=1)));
        }
        flooded.into_iter().for_each(|router| self.flood(router, FLOOD_GAP));
        if trick.has(Move::ThinFlood) {
            self.flood(router, THIN_FLOOD_GAP);
        }
    }

    fn flood(&mut self, router: MachineId, gap: Duration) {
        let world = &mut self.world;
        if world.plan.is_flooded(router) {
            return;
        }
        let sources = world.members.iter().filter(|it| it.trick.is_none()).map(|it| it.address).collect();
        let (link, own) = world.plan.ports_of(router).next().expect("it has a link");
        let mut ends = world.plan[link].prefix.hosts();
        let toward = ends.find(|&end| end != own.addresses[0]).expect("a link has two ends");
        world.plan.floods.push(Flood { router, sources, toward, gap });
    }
}
