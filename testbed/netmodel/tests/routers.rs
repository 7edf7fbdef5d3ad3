//! Routers, seen as a prober sees them: by the bytes that come back.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::checksum::Sum16BitWords;
use etherparse::icmpv4::DestUnreachableHeader as Unreachable;
use etherparse::{Icmpv4Type, NetSlice, SlicedPacket, TransportSlice};
use evencast_netmodel::*;

const SECOND_NS: u64 = 1_000_000_000;

#[derive(Clone, Debug, PartialEq)]
enum Seen {
    Nothing,
    AtHost(HostId),
    Expired(Ipv4Addr),
    Echo(Ipv4Addr),
    Unreachable(Ipv4Addr, Unreachable),
}

struct Prober {
    network: Network,
    states: Vec<RouterState>,
    me: HostId,
    /// In another city.
    peer: HostId,
    now_ns: u64,
    gap_ns: u64,
    last: Option<(Reply, u64)>,
}

impl Prober {
    fn new(profile: Profile) -> Self {
        let calm = Weather { loss: 0.0, jitter_ns: 0, ..profile.weather };
        let profile = Profile { weather: calm, icmp_ns: (0, 0), ..profile };
        let network = Network::generate(Map::built_in(), profile, 400, 7);
        let in_city =
            |name| network.host_ids().find(|&h| network.city_name(network.city_of(h)) == name).unwrap();
        let (me, peer) = (in_city("Frankfurt"), in_city("Tokyo"));
        Self { states: Vec::new(), network, me, peer, now_ns: 0, gap_ns: SECOND_NS, last: None }
    }

    fn send(&mut self, packet: &[u8]) -> Seen {
        self.now_ns += self.gap_ns;
        self.states.resize_with(self.network.routers().len(), RouterState::default);
        let visit = match self.network.send(self.me, packet, self.now_ns) {
            Fate::Dropped => return Seen::Nothing,
            Fate::Host { host, .. } => return Seen::AtHost(host),
            Fate::Router(visit) => visit,
        };
        let state = &mut self.states[visit.router.index()];
        let Some(reply) = self.network.answer(&visit, packet, self.now_ns + visit.delay_ns, state) else {
            return Seen::Nothing;
        };
        let sliced = SlicedPacket::from_ip(&reply.packet).unwrap();
        let (Some(NetSlice::Ipv4(ip)), Some(TransportSlice::Icmpv4(icmp))) = (sliced.net, sliced.transport)
        else {
            panic!("a reply is ICMP");
        };
        assert_eq!(ip.header().header_checksum(), ip.header().to_header().calc_header_checksum());
        assert_eq!(Sum16BitWords::new().add_slice(icmp.slice()).ones_complement(), 0);
        let from = ip.header().source_addr();
        let seen = match icmp.icmp_type() {
            Icmpv4Type::TimeExceeded(_) => Seen::Expired(from),
            Icmpv4Type::EchoReply(_) => Seen::Echo(from),
            Icmpv4Type::DestinationUnreachable(why) => Seen::Unreachable(from, why),
            other => panic!("unexpected {other:?}"),
        };
        let round_trip_ns = visit.delay_ns + reply.trip.delay_ns;
        self.last = Some((reply.clone(), round_trip_ns));
        seen
    }

    fn udp(&mut self, to: Ipv4Addr, ttl: usize) -> Seen {
        let from = self.network.host(self.me).socket();
        self.send(&packet::udp(from, SocketAddrV4::new(to, DEFAULT_PORT), ttl as u8, &[7; 200]))
    }

    fn ping(&mut self, to: Ipv4Addr) -> Seen {
        self.send(&packet::echo(self.network.host(self.me).address, to, 64, 1, 1))
    }

    fn round_trip_ns(&self) -> u64 {
        self.last.as_ref().unwrap().1
    }

    fn reply(&self) -> &[u8] {
        &self.last.as_ref().unwrap().0.packet
    }

    fn hops(&self) -> Vec<Hop> {
        self.network.trace(self.me, self.network.host(self.peer).socket())
    }

    fn address(&self) -> Ipv4Addr {
        self.network.host(self.peer).address
    }

    fn subnet(&self) -> Subnet {
        self.network.subnet_of(self.peer).clone()
    }

    fn set_last_hop(&mut self, behaviour: Behaviour) {
        self.network.apply(&Change::Behaviour { router: self.subnet().router, behaviour });
    }
}

#[test]
fn a_trace_shows_each_router_at_its_true_round_trip_and_then_the_host() {
    let mut prober = Prober::new(Profile::CLEAN);
    let hops = prober.hops();
    assert_eq!(hops[0].address, prober.network.subnet_of(prober.me).gateway);
    for (index, hop) in hops.iter().enumerate() {
        assert_eq!(prober.udp(prober.address(), index + 1), Seen::Expired(hop.address));
        assert!(prober.round_trip_ns().abs_diff(2 * hop.one_way_ns) < 10, "hop {index}");
        assert_eq!(usize::from(prober.reply()[8]), 64 - index, "the reply's TTL falls on the way back");
        assert_eq!(prober.reply()[28 + 8], 1, "the quote has the TTL that the probe arrived with");
    }
    assert_eq!(prober.round_trip_ns(), 2 * prober.network.last_router_ns(prober.me, prober.peer));
    assert_eq!(prober.udp(prober.address(), hops.len() + 1), Seen::AtHost(prober.peer));
}

#[test]
fn a_trace_to_a_routers_own_address_follows_the_same_path_and_ends_there() {
    let mut prober = Prober::new(Profile::CLEAN);
    let hops = prober.hops();
    for (depth, target) in hops.iter().enumerate() {
        for (index, hop) in hops[..depth].iter().enumerate() {
            assert_eq!(prober.udp(target.address, index + 1), Seen::Expired(hop.address));
        }
        assert_eq!(
            prober.udp(target.address, depth + 1),
            Seen::Unreachable(target.address, Unreachable::Port)
        );
        assert_eq!(prober.ping(target.address), Seen::Echo(target.address));
    }
    let gateway = prober.subnet().gateway;
    assert_eq!(prober.udp(gateway, hops.len()), Seen::Unreachable(gateway, Unreachable::Port));
}

#[test]
fn a_router_answers_from_the_interface_that_the_probe_came_in_by() {
    let mut prober = Prober::new(Profile::CLEAN);
    let inward = prober.hops();
    std::mem::swap(&mut prober.me, &mut prober.peer);
    for (there, back) in inward.iter().zip(prober.hops().iter().rev()) {
        assert_eq!(there.router, back.router);
        assert_ne!(there.address, back.address);
    }
}

#[test]
fn the_broadcast_address_is_blind_unless_the_router_says_otherwise() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (hops, blind) = (prober.hops(), prober.subnet().prefix.broadcast());
    let (depth, last) = (hops.len(), hops[hops.len() - 1].address);
    prober.network.claim_unused(prober.peer);
    assert_eq!(prober.udp(blind, depth - 1), Seen::Expired(hops[depth - 2].address));
    let cases = [
        (Broadcast::Swallow, false, Seen::Nothing, Seen::Nothing),
        (Broadcast::Swallow, true, Seen::Expired(last), Seen::Nothing),
        (Broadcast::Forward, false, Seen::Expired(last), Seen::AtHost(prober.peer)),
        (
            Broadcast::Answer,
            false,
            Seen::Unreachable(last, Unreachable::Port),
            Seen::Unreachable(last, Unreachable::Port),
        ),
    ];
    for (broadcast, ttl_first, at_depth, beyond) in cases {
        prober.set_last_hop(Behaviour { broadcast, ttl_first, ..Behaviour::default() });
        assert_eq!((prober.udp(blind, depth), prober.udp(blind, depth + 1)), (at_depth, beyond));
    }
}

#[test]
fn an_unused_address_is_unreachable_after_arp_unless_a_host_claims_it() {
    let mut prober = Prober::new(Profile::CLEAN);
    let unused =
        prober.subnet().prefix.hosts().skip(1).find(|&a| prober.network.host_at(a).is_none()).unwrap();
    let last = prober.hops().pop().unwrap().address;
    assert_eq!(prober.udp(unused, 64), Seen::Unreachable(last, Unreachable::Host));
    assert!(prober.round_trip_ns() > 3 * SECOND_NS);
    prober.network.claim_unused(prober.peer);
    assert_eq!(prober.udp(unused, 64), Seen::AtHost(prober.peer));
    assert!(matches!(
        prober.udp(Ipv4Addr::new(192, 0, 2, 1), 64),
        Seen::Unreachable(_, Unreachable::Network)
    ));
}

#[test]
fn a_routed_block_and_a_rented_address_lead_to_their_holder() {
    let mut prober = Prober::new(Profile::CLEAN);
    let block = prober.network.route_block_of(prober.peer, 19);
    assert!(block.contains(&prober.address()));
    for address in [block.network(), prober.subnet().gateway, block.broadcast()] {
        assert_eq!(prober.udp(address, 64), Seen::AtHost(prober.peer));
    }
    let network = &mut prober.network;
    let rented = network.rent(prober.peer, network.map().find("Lima").unwrap());
    let expected_ns = network.one_way_ns(prober.me, rented) + network.private_line_ns(rented, prober.peer);
    assert_eq!(network.carry(prober.me, rented, 0).unwrap().delay_ns, expected_ns);
    assert_eq!(prober.udp(prober.network.host(rented).address, 64), Seen::AtHost(prober.peer));
}

#[test]
fn errors_have_linuxs_limits_and_echoes_are_exempt() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (depth, address, gateway) = (prober.hops().len(), prober.address(), prober.subnet().gateway);
    prober.gap_ns = SECOND_NS / 100;
    assert_eq!((0..1000).filter(|_| prober.udp(address, depth) != Seen::Nothing).count(), 6 + 9);
    assert!((0..1000).all(|_| prober.ping(gateway) == Seen::Echo(gateway)));
    assert_eq!(prober.states[prober.subnet().router.index()].busiest_second(), 100);

    prober.set_last_hop(Behaviour { limit_per_s: Some(10), ..Behaviour::default() });
    assert_eq!((0..1000).filter(|_| prober.ping(gateway) != Seen::Nothing).count(), 10 + 99);
}

#[test]
fn forged_sources_get_the_replies_and_spend_the_budget() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (depth, to) = (prober.hops().len() as u8, prober.network.host(prober.peer).socket());
    let sources: Vec<_> = prober.network.host_ids().collect();
    prober.gap_ns = SECOND_NS / 2000;
    let mut answered = 0;
    for &source in sources.iter().cycle().take(2000) {
        if prober.send(&packet::udp(prober.network.host(source).socket(), to, depth, &[])) != Seen::Nothing {
            assert_eq!(prober.last.as_ref().unwrap().0.host, source);
            answered += 1;
        }
    }
    assert_eq!(answered, 50 + 999);
}

#[test]
fn a_flooded_router_answers_one_probe_in_a_hundred_and_every_ping() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (depth, address, gateway) = (prober.hops().len(), prober.address(), prober.subnet().gateway);
    let mut answered = |muted| {
        prober.set_last_hop(Behaviour { drained: true, muted, ..Behaviour::default() });
        assert_eq!(prober.ping(gateway), Seen::Echo(gateway));
        (0..20_000).filter(|_| prober.udp(address, depth) != Seen::Nothing).count()
    };
    assert!((160..240).contains(&answered(false)));
    assert_eq!(answered(true), 0);
}

#[test]
fn awkward_last_hops_behave_as_named() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (depth, address, gateway) = (prober.hops().len(), prober.address(), prober.subnet().gateway);
    let stock = Behaviour::default();
    prober.udp(address, depth);
    let prompt_ns = prober.round_trip_ns();
    assert_eq!(prober.reply().len(), 28 + 228);

    for behaviour in [Behaviour { silent: true, ..stock }, Behaviour { drained: true, muted: true, ..stock }]
    {
        prober.set_last_hop(behaviour);
        assert_eq!((prober.udp(address, depth), prober.ping(gateway)), (Seen::Nothing, Seen::Echo(gateway)));
    }
    prober.set_last_hop(Behaviour {
        ignores_ping: true,
        slow_ns: 5000,
        short_quote: true,
        private: true,
        ..stock
    });
    assert_eq!(prober.ping(gateway), Seen::Nothing);
    let Seen::Expired(private) = prober.udp(address, depth) else { panic!("it still sends errors") };
    assert_eq!((prober.round_trip_ns(), prober.reply().len()), (prompt_ns + 5000, 28 + 28));
    assert!(private.is_private());
    assert!(matches!(prober.ping(private), Seen::Unreachable(_, Unreachable::Network)));
}

#[test]
fn routes_change_with_and_without_a_hop_and_change_back() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (me, peer, before) = (prober.me, prober.peer, prober.hops());
    let trunk = Place::Trunk(prober.network.city_of(me), prober.network.city_of(peer));
    let round_trip_ns = prober.network.round_trip_ns(me, peer);
    for place in [trunk, Place::Uplink(prober.subnet().router)] {
        for extra_hop in [true, false] {
            prober
                .network
                .apply(&Change::Route { place, detour: Detour { extra_ns: 13_000_000, extra_hop } });
            assert_eq!(prober.hops().len(), before.len() + usize::from(extra_hop));
            assert_eq!(prober.network.round_trip_ns(me, peer), round_trip_ns + 26_000_000);
            prober.ping(prober.subnet().gateway);
            assert_eq!(prober.round_trip_ns(), 2 * prober.network.last_router_ns(me, peer));
            prober.network.apply(&Change::Route { place, detour: Detour::default() });
            assert_eq!(prober.hops(), before);
        }
    }
}

#[test]
fn a_queue_in_an_uplink_delays_replies_but_not_what_comes_in() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (me, peer, subnet) = (prober.me, prober.peer, prober.subnet());
    prober.network.apply(&Change::Queue { router: subnet.router, up_ns: 10_000_000, down_ns: 0 });
    prober.ping(subnet.gateway);
    let network = &prober.network;
    assert_eq!(prober.round_trip_ns(), 2 * network.last_router_ns(me, peer) + 10_000_000);
    assert_eq!(network.carry(me, peer, 0).unwrap().delay_ns, network.one_way_ns(me, peer));
    assert_eq!((network.queued_ns(me, peer), network.queued_ns(peer, me)), (0, 10_000_000));
}

#[test]
fn hops_inside_a_tunnel_show_its_ends_delay_and_a_label() {
    let mut prober = Prober::new(Profile { mpls: 1.0, ..Profile::CLEAN });
    let hops = prober.hops();
    let is_backbone = |&index: &usize| prober.network.router(hops[index].router).role == Role::Backbone;
    let mut inner: Vec<_> = (0..hops.len()).filter(is_backbone).collect();
    let end = inner.pop().unwrap();
    assert!(!inner.is_empty());
    for index in inner {
        assert_eq!(prober.udp(prober.address(), index + 1), Seen::Expired(hops[index].address));
        assert_eq!(prober.round_trip_ns(), 2 * hops[end].one_way_ns);
        assert_eq!((prober.reply()[25], prober.reply().len()), (32, 28 + 128 + 12));
    }
}

#[test]
fn a_filter_cuts_the_blind_trace_short_at_the_citys_core() {
    let mut prober = Prober::new(Profile { filtered: 1.0, ..Profile::CLEAN });
    let (hops, blind) = (prober.hops(), prober.subnet().prefix.broadcast());
    let core = hops.iter().rposition(|hop| prober.network.router(hop.router).role == Role::Core).unwrap();
    assert_eq!(prober.udp(blind, core), Seen::Expired(hops[core - 1].address));
    assert!((core + 1..20).all(|ttl| prober.udp(blind, ttl) == Seen::Nothing));
}

#[test]
fn a_cloud_hides_its_routers_but_not_its_landmark() {
    let mut prober = Prober::new(Profile { cloud: 1.0, ..Profile::CLEAN });
    let (depth, subnet) = (prober.hops().len(), prober.subnet());
    assert_eq!(prober.udp(prober.address(), depth), Seen::Nothing);
    assert_eq!(prober.udp(prober.address(), depth - 1), Seen::Nothing);
    assert_eq!(prober.ping(subnet.gateway), Seen::Nothing);
    let landmark = subnet.landmark.unwrap();
    assert!(!subnet.prefix.contains(&landmark));
    assert_eq!(prober.ping(landmark), Seen::Echo(landmark));
    assert_eq!(prober.round_trip_ns() / 2, prober.network.last_router_ns(prober.me, prober.peer) + 125_000);
}

#[test]
fn damaged_packets_and_errors_about_errors_are_harmless() {
    let mut prober = Prober::new(Profile::CLEAN);
    let (from, to) = (prober.network.host(prober.me).socket(), prober.network.host(prober.peer).socket());
    let whole = packet::udp(from, to, 3, &[0; 8]);
    assert!((0..20).all(|length| prober.send(&whole[..length]) == Seen::Nothing));
    for (index, value) in (0..whole.len()).flat_map(|index| (0..=255).map(move |value| (index, value))) {
        let mut damaged = whole.clone();
        damaged[index] = value;
        prober.send(&damaged);
    }
    let about = packet::udp(to, from, 64, &[]);
    let mut error =
        packet::error(packet::IcmpError::TimeExceeded, *from.ip(), &about, packet::Quote::Full).unwrap();
    packet::set_ttl(&mut error, 3);
    assert_eq!(prober.send(&error), Seen::Nothing);
}
