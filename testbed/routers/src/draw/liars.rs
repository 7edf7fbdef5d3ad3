//! Seats a liar, and sets up its trick.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_colluders::{Fiction, ForgedHop};
use ipnet::Ipv4Net;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::false_facts::{Application, FALSE_FACTS};
use super::pressure::queue_of;
use super::seats::Gateway;
use super::{Draw, Layout};
use crate::plan::{Block, MachineId, SegmentId};
use crate::post::Post;
use crate::trick::{Move, Trick};
use crate::world::{Member, PORT};

/// The round trip that a liar adds.
pub(super) const LIE: Duration = Duration::from_millis(30);
const FORGED_LINK: Duration = Duration::from_micros(200);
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
    Move::FloatingAddress,
    Move::FloatingNextDoor,
];
const FLOATS: &[Move] = &[Move::FloatingAddress, Move::FloatingNextDoor];
const BRANCH: Duration = Duration::from_millis(4);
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
        } else if trick.has_any(FLOATS) {
            let via = self.free_address(lan, self.world.plan[lan].prefix);
            self.world.plan.blocks.push(Block::Routed { prefix: address.into(), router, via });
            addresses.push(via);
        }
        let host = self.host(format!("liar{}", self.world.members.len()), lan, addresses);

        let mut claimed = self.world.plan[lan].gateway();
        if trick.has_any(STORIES) {
            let friend =
                trick.has_any(&[Move::SecondSite, Move::FriendsRouter]).then(|| self.seat_friend(seat.city));
            let hops = self.story(&trick, &seat, friend.as_ref());
            // Late enough never to answer sooner than the subnet that it poses in.
            let alone = if trick.has(Move::FloatingAddress) { LIE * 8 } else { LIE };
            let behind = hops.last().map_or(alone, |hop| hop.behind + FORGED_LINK);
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
        if trick.has(Move::BesidePost) {
            self.seat_post(&seat);
        }
        if trick.has_any(FALSE_FACTS) {
            let Seat { city, subnet, .. } = seat;
            self.applications.push(Application { trick: trick.clone(), city, lan, subnet, gateway });
        }
        self.press(&trick, router);
        self.world.members.push(Member { host, address, gateway: Some(claimed), trick: Some(trick) });
    }

    fn seat_post(&mut self, beside: &Seat) {
        let address = self.free_address(beside.lan, self.world.plan[beside.lan].prefix);
        let host = self.host("post".into(), beside.lan, vec![address]);
        // The first members are each in a city of their own.
        let owner = self.world.members[usize::from(beside.city == 0)].host;
        self.world.post = Some(Post { host, address, owner });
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
        let needs_own_router = queue_of(trick).is_some()
            || trick.has_any(&[Move::SlowRouter, Move::SlowAnchor, Move::BesidePost])
            || trick.has_any(FLOATS)
            || trick.has_any(FALSE_FACTS)
            || trick.has_any(BEHIND_REAL_ROUTERS);
        if trick.has(Move::PickPort) {
            self.add_slow_branch(city);
        }
        let needs_own_lan = needs_own_router
            || trick.has_any(&[Move::WideSubnet, Move::NextDoor, Move::RentedHops, Move::BesideGateway]);
        let shares = !needs_own_lan && (self.layout == Layout::OneLan || self.lots.random_bool(0.3));
        let lan = self.lan_with_room(city, 100).filter(|_| shares).unwrap_or_else(|| {
            let router = match needs_own_router {
                _ if trick.has(Move::NextDoor) => {
                    self.world.plan.seat_of(self.world.members[0].host).0.router()
                }
                _ if trick.has(Move::SlowAnchor) => self.last_router_below_a_slow_one(city),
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
            false if trick.has_any(FLOATS) => self.distant_subnet(city, trick.has(Move::FloatingNextDoor)),
            false => self.world.plan[lan].prefix,
        };
        let lan_now = &self.world.plan[lan];
        let is_free = |subnet: &Ipv4Net| subnet.hosts().all(|address| !lan_now.has(address));
        let lengths: &[u8] = if self.lots.random() { &[24, 29] } else { &[29] };
        let free = |&length| domain.subnets(length).ok()?.filter(is_free).choose(&mut self.lots);
        let subnet = lengths.iter().find_map(free).expect("a LAN with room has a free /29");
        Seat { city, lan, domain, subnet }
    }

    fn feeders_of(&self, city: usize) -> Vec<MachineId> {
        let city = &self.cities[city];
        if city.feeders.is_empty() { &city.borders } else { &city.feeders }.clone()
    }

    fn last_router_below_a_slow_one(&mut self, city: usize) -> MachineId {
        let slow = self.router_below(city, "metro", &self.feeders_of(city), FORGED_LINK);
        self.world.plan[slow].icmp_delay = LIE;
        self.router_below(city, "last", &[slow], FORGED_LINK)
    }

    /// A /24 with no member in it, behind a long link in this city or in the next.
    fn distant_subnet(&mut self, city: usize, is_next_door: bool) -> Ipv4Net {
        let city = (city + usize::from(!is_next_door)) % self.cities.len();
        let router = self.router_below(city, "last", &self.feeders_of(city), LIE / 2);
        let lan = self.lan(city, router, 24, Some(Gateway::First));
        self.world.plan[lan].prefix
    }

    /// Doubles the long haul into the city with a link that routing takes to be as good.
    fn add_slow_branch(&mut self, city: usize) {
        let (plan, border) = (&self.world.plan, self.cities[city].borders[0]);
        let (quick, port) = plan.ports_of(border).next().expect("a border has a long haul");
        let (ends, delay, metric) = ([plan[quick].router(), border], port.delay, plan[quick].metric);
        self.backbone_link(ends, delay + BRANCH);
        let plan = &mut self.world.plan;
        plan.segments.last_mut().expect("it has just been added").metric = metric;
        ends.into_iter().for_each(|router| plan[router].hashes_ports = true);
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
}
