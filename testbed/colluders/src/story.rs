//! The fiction that each trick tells each prober.
//!
//! A colluder reads the model here only for what it could have measured beforehand: the routers on a
//! path, their addresses and their delays.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_netmodel::{DEFAULT_PORT, Hop, HostId, Network};
use ipnet::Ipv4Net;

use crate::fiction::{Fiction, ForgedHop, link_peer};
use crate::seats::Seat;
use crate::trick::Trick;

/// What a host is behind a real last router, so that a forged one looks the same.
const ACCESS_ROUND_TRIP: Duration = Duration::from_micros(300);
const SHORT_LINK: Duration = Duration::from_micros(300);
/// The narrowest subnet that a survey looks for.
const POSED_PREFIX_LEN: u8 = 29;
/// Routed nowhere in the model.
const INVENTED: Ipv4Addr = Ipv4Addr::new(249, 0, 0, 0);
const PRIVATE: Ipv4Addr = Ipv4Addr::new(10, 255, 0, 0);

pub(crate) struct Story {
    seat: Seat,
    /// Unused addresses of its subnet: one to pose as the gateway, and some to pose as routers.
    spare_gateway: Option<Ipv4Addr>,
    spare_routers: Vec<Ipv4Addr>,
}

/// The address that makes a link with the real gateway of `host`'s subnet, if nobody has it.
fn beside_gateway(network: &Network, host: HostId) -> Option<Ipv4Addr> {
    let gateway = network.subnet_of(host).gateway;
    let far_end = Ipv4Addr::from_bits(gateway.to_bits() ^ 0xff);
    // No /30 has its router at such an address, and a /31 may.
    let next_door = Ipv4Addr::from_bits(gateway.to_bits() ^ 1);
    [if gateway.to_bits().is_multiple_of(4) { next_door } else { link_peer(gateway) }, far_end]
        .into_iter()
        .find(|&address| is_unused(network, host, address))
}

/// The far ends of /30 links, in the same /24 as `address` and in its other half.
fn links_near(address: Ipv4Addr) -> impl Iterator<Item = Ipv4Addr> {
    (0..4).map(move |nth| Ipv4Addr::from_bits((address.to_bits() ^ 0x80) & !0x3f | (6 + 8 * nth)))
}

fn is_unused(network: &Network, host: HostId, address: Ipv4Addr) -> bool {
    let subnet = network.subnet_of(host);
    let reserved = [subnet.prefix.network(), subnet.prefix.broadcast(), subnet.gateway];
    subnet.prefix.contains(&address)
        && network.host_at(address).is_none()
        && !reserved.contains(&address)
        && !network.is_neighbour(network.host(host).subnet, address)
        && subnet.landmark != Some(address)
}

impl Story {
    pub fn new(seat: Seat, network: &Network) -> Self {
        let (host, own) = (seat.host(), network.host(seat.host()).address);
        let first_hop = beside_gateway(network, host);
        let is_spare = |address: Ipv4Addr| is_unused(network, host, address) && Some(address) != first_hop;
        let posed = Ipv4Net::new_assert(own, POSED_PREFIX_LEN).trunc();
        // A prober tries the first address of every subnet as a gateway, so routers keep clear of those.
        let is_link = |&address: &Ipv4Addr| {
            address.to_bits() % 8 == 6
                && !posed.contains(&address)
                && is_spare(address)
                && is_spare(link_peer(address))
        };
        let links = network.subnet_of(host).prefix.hosts().filter(is_link);
        Self {
            spare_gateway: posed.hosts().find(|&address| is_spare(address)),
            spare_routers: first_hop.into_iter().chain(links).take(3).collect(),
            seat,
        }
    }

    pub fn seat(&self) -> &Seat {
        &self.seat
    }

    /// What it puts in the roster as its gateway, if that is part of the lie.
    pub fn named_gateway(&self, network: &Network) -> Option<Ipv4Addr> {
        use Trick::*;
        match self.seat.trick? {
            DistantGateway => Some(network.subnet_of(self.seat.distant).gateway),
            SecondAddressGateway | OwnAddressGateway | FalseGateway => {
                Some(network.host(self.seat.rented[0]).address)
            }
            trick
                if trick.forges_a_town()
                    || trick.has_a_lone_block()
                    || matches!(
                        trick,
                        Block
                            | TownInOneBlock
                            | TenantPlaysNeighbour
                            | BorrowedInBlock
                            | BlockOverLink
                            | TwoBlocks
                            | Staircase
                    ) =>
            {
                self.subnet(network).hosts().find(|&first| first != self.own(network))
            }
            trick if trick.claims_unused() => self.spare_gateway,
            _ => None,
        }
    }

    /// `slowness` is how late it answers in its own name, whatever its trick.
    pub fn told_to(&self, prober: HostId, network: &Network, slowness: Duration) -> Fiction {
        let hops = self.hops(prober, network);
        let gateway = self.named_gateway(network);
        let crowds =
            matches!(self.seat.trick, Some(Trick::CrowdAsHost | Trick::CrowdAsRouter | Trick::CrowdByTurns));
        let behind = match hops.last() {
            _ if crowds => Duration::ZERO,
            _ if self.seat.trick == Some(Trick::HurryPastSilence) => {
                self.seat.lie * u32::from(network.city_of(prober) == network.city_of(self.seat.host()))
            }
            _ if self.seat.trick.is_some_and(Trick::floats) => {
                let [far_ns, near_ns] =
                    [self.seat.distant, self.seat.host()].map(|it| network.round_trip_ns(prober, it));
                Duration::from_nanos(far_ns.saturating_sub(near_ns))
            }
            Some(last) => slowness.max(last.behind + ACCESS_ROUND_TRIP),
            None if gateway.is_some()
                || matches!(self.seat.trick, Some(Trick::FarProxy | Trick::FloatingAddress)) =>
            {
                slowness.max(self.seat.lie)
            }
            // Its own answers must not come sooner than its gateway's.
            None if self.seat.trick.is_some_and(|it| {
                matches!(it, Trick::SlowAnchor | Trick::SlowBorder | Trick::SlowRouter)
            }) =>
            {
                slowness.max(self.seat.lie)
            }
            None => slowness,
        };
        Fiction {
            address: self.own(network),
            port: network.host(self.seat.host()).port,
            behind,
            hops,
            subnet: self.subnet(network),
            gateway,
            has_neighbours: crowds || self.seat.trick == Some(Trick::PoseAsGateway),
        }
    }

    /// What [`Trick::SplitPanel`] says to a probe for an address that is not its own.
    pub fn false_gateway(&self, prober: HostId, network: &Network, address: Ipv4Addr) -> Fiction {
        let path = network.trace(prober, network.host(self.seat.host()).socket());
        let parent =
            path.iter().rev().nth(1).map(|hop| ForgedHop { address: hop.address, behind: Duration::ZERO });
        Fiction {
            address,
            hops: parent.into_iter().collect(),
            ..self.told_to(prober, network, self.seat.lie)
        }
    }

    /// What [`Trick::BorrowedWitness`] tells those who are not on its panel.
    pub fn as_distant_member(&self, prober: HostId, network: &Network) -> Fiction {
        let hops = self.last_two_hops(prober, self.seat.distant, network);
        let behind = hops.last().map_or(Duration::ZERO, |last| last.behind + ACCESS_ROUND_TRIP);
        Fiction { hops, behind, ..self.told_to(prober, network, Duration::ZERO) }
    }

    fn own(&self, network: &Network) -> Ipv4Addr {
        network.host(self.seat.host()).address
    }

    /// Inside a block it poses as an ordinary /24. Elsewhere it needs a broadcast address that it can claim.
    fn subnet(&self, network: &Network) -> Ipv4Net {
        let real = network.subnet_of(self.seat.host());
        let prefix_len = match self.seat.trick {
            // The other quarters of its /24 number the forged links.
            Some(trick) if self.numbers_its_links(trick) => 26,
            _ if real.routed_to.is_some() => 24,
            Some(Trick::PoseAsGateway) => real.prefix.prefix_len(),
            _ => POSED_PREFIX_LEN,
        };
        Ipv4Net::new_assert(self.own(network), prefix_len).trunc()
    }

    fn numbers_its_links(&self, trick: Trick) -> bool {
        matches!(trick, Trick::TownInOneBlock | Trick::BlockBesideGateway)
            || (trick.forges_a_town() && !self.seat.has_power)
    }

    fn shares_a_gate_with(&self, prober: HostId, network: &Network) -> bool {
        let gate = |host| network.router(network.host(host).router).parent;
        gate(prober) == gate(self.seat.host())
    }

    /// The last router of its own city that `prober` passes on its way out, answering at once.
    fn exit_of(&self, prober: HostId, network: &Network) -> Option<ForgedHop> {
        let way_out = network.trace(prober, network.host(self.seat.distant).socket()).into_iter();
        let city = network.city_of(self.seat.host());
        let exit = way_out.take_while(|hop| network.router(hop.router).city == city).last()?;
        Some(ForgedHop { address: exit.address, behind: Duration::ZERO })
    }

    /// The real hops to the distant host, from the depth at which probes for this one reach it.
    fn rest_of_distant_way(&self, prober: HostId, network: &Network) -> Vec<ForgedHop> {
        let trace = |host| network.trace(prober, network.host(host).socket());
        let past_its_router = trace(self.seat.distant).into_iter().skip(trace(self.seat.host()).len());
        past_its_router.map(|hop| self.replay(hop, prober, network)).collect()
    }

    /// Every real hop to the distant host that probes for this one do not meet.
    fn missing_hops(&self, prober: HostId, network: &Network) -> Vec<ForgedHop> {
        let [own, distant] =
            [self.seat.host(), self.seat.distant].map(|it| network.trace(prober, network.host(it).socket()));
        let missing = distant.into_iter().filter(|hop| own.iter().all(|it| it.address != hop.address));
        missing.map(|hop| self.replay(hop, prober, network)).collect()
    }

    fn last_two_hops(&self, prober: HostId, to: HostId, network: &Network) -> Vec<ForgedHop> {
        let way = network.trace(prober, network.host(to).socket());
        way[way.len().saturating_sub(2)..].iter().map(|&hop| self.replay(hop, prober, network)).collect()
    }

    /// A real hop, as late as it would answer `prober` itself.
    fn replay(&self, hop: Hop, prober: HostId, network: &Network) -> ForgedHop {
        let farther_ns = hop.one_way_ns.saturating_sub(network.one_way_ns(prober, self.seat.host()));
        ForgedHop { address: hop.address, behind: Duration::from_nanos(2 * farther_ns) }
    }

    fn hops(&self, prober: HostId, network: &Network) -> Vec<ForgedHop> {
        use Trick::*;
        let Some(trick) = self.seat.trick else { return Vec::new() };
        let numbered =
            |range: Ipv4Addr| Ipv4Addr::from_bits(range.to_bits() + u32::from(self.seat.node.0) + 1);
        let rented = self
            .seat
            .rented
            .iter()
            .map(|&id| beside_gateway(network, id).unwrap_or(network.host(id).address));
        let spare = self.spare_routers.iter().copied();
        let last_router = |host| network.trace(prober, network.host(host).socket()).pop();
        let in_town = |(depth, address)| ForgedHop { address, behind: self.seat.lie + SHORT_LINK * depth };
        let addresses: Vec<_> = match trick {
            OwnSubnetHop | TtlFirstOwnSubnet | TtlFirstHiddenGateway | SilenceMidSurvey => {
                spare.take(1).collect()
            }
            PastTheFilter => spare.take(2).collect(),
            ThreeHops | OwnAddressGateway | FalseGateway => spare.collect(),
            FalseAnchor => vec![network.host(self.seat.rented[0]).address],

            NarrowSubnet => vec![network.subnet_of(self.seat.host()).gateway],
            InventedHop => vec![numbered(INVENTED)],
            PrivateHop => vec![numbered(PRIVATE)],
            // In another /24 of the block, as a router's link would be.
            Block => vec![Ipv4Addr::from_bits((self.own(network).to_bits() ^ 0x200) & !0xff | 6)],

            SecondAddressHop
            | BlockOverLink
            | TwoBlocks
            | Staircase
            | ForwardedBroadcast
            | TtlFirstSecondAddress
            | TruthToPanel
            | TruthToSenders => rented.collect(),
            TenantPlaysNeighbour => {
                let next_door =
                    SocketAddrV4::new(Ipv4Addr::from_bits(self.own(network).to_bits() ^ 0x100), DEFAULT_PORT);
                let hop = network.trace(prober, next_door).pop();
                return hop
                    .iter()
                    .map(|hop| ForgedHop { address: hop.address, behind: Duration::ZERO })
                    .collect();
            }
            _ if trick.forges_a_town() || self.numbers_its_links(trick) => {
                let exit = self.exit_of(prober, network).filter(|_| trick == BorrowedExit);
                let town = (0..).zip(rented.chain(links_near(self.own(network)))).take(4);
                return exit.into_iter().chain(town.map(in_town)).collect();
            }
            WideSubnet => return (0..).zip(spare).map(in_town).collect(),
            TenantPlaysChain | BorrowedWitness => {
                let chain =
                    self.last_two_hops(prober, self.seat.victim, network).into_iter().map(|hop| hop.address);
                return (0..).zip(chain).map(in_town).collect();
            }
            FriendsRouterNext
            | RentedRouterNext
            | FriendBehindSilence
            | FriendUnsampled
            | ForwardedTwice
            | LinksFromASecondBlock => {
                let second = self.seat.rented[0];
                let beside =
                    last_router(second).filter(|_| matches!(trick, FriendsRouterNext | RentedRouterNext));
                let hops =
                    beside.map(|hop| hop.address).into_iter().chain(links_near(network.host(second).address));
                return (0..).zip(hops).take(3).map(in_town).collect();
            }
            SilenceOwnRouter | ShorterLastLink => {
                last_router(self.seat.host()).iter().map(|hop| hop.address).collect()
            }
            DistantRouterHop | BorrowedInBlock | BesidePublisher => {
                return Vec::from_iter(
                    last_router(self.seat.distant).map(|hop| self.replay(hop, prober, network)),
                );
            }
            FloatsPastAMuteHop | FloatsFarPastAMuteHop => {
                return self.missing_hops(prober, network);
            }
            _ if trick.floats() || matches!(trick, DecoyNeighbour | DecoyBehindSilence) => {
                return self.rest_of_distant_way(prober, network);
            }
            ExitNextDoor | ExitFromABlock | ExitBehindSilence if self.shares_a_gate_with(prober, network) => {
                return self.rest_of_distant_way(prober, network);
            }
            // A hop past the silence cuts a voter's trace, so that the panel gives up.
            ExitBehindSilence => vec![numbered(INVENTED)],
            RentedHop => {
                let (far, own) = (self.seat.rented[0], self.seat.host());
                let by_far_ns = network.one_way_ns(prober, far) + network.private_line_ns(far, own);
                let behind = Duration::from_nanos(by_far_ns.saturating_sub(network.one_way_ns(prober, own)));
                return vec![ForgedHop { address: network.host(far).address, behind }];
            }
            VictimsRouterHop | CrowdAsRouter => {
                let hop = last_router(self.seat.victim);
                return hop
                    .iter()
                    .map(|hop| ForgedHop { address: hop.address, behind: Duration::ZERO })
                    .collect();
            }
            _ => Vec::new(),
        };
        let count = addresses.len() as u32;
        // The hop before a gateway is the one that is timed, so there the first link is the long one.
        if matches!(trick, OwnAddressGateway | FalseGateway) {
            return (0..).zip(addresses).map(in_town).collect();
        }
        let hop = |(depth, address)| ForgedHop { address, behind: self.seat.lie * depth / count };
        (1..).zip(addresses).map(hop).collect()
    }
}
