//! Where the kernel would send a datagram next, so that a `LinkSocket` can do the same.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::LazyLock;

use netlink_packet_core::{
    DefaultMessage, DefaultNla, Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkDeserializable, NetlinkMessage,
    NetlinkMessagePayload, NetlinkPayload, Nla, NlasIterator,
};
use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteNextHop, RouteNextHopAttribute,
    RouteNextHopFlags, RouteType,
};
use netlink_packet_route::rule::{RuleAttribute, RuleMessage};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};
use nix::net::if_::if_indextoname;
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Protocol, Socket, Type};

/// The multicast group of routing rules, which `libc` has only as a number of the newer kind.
const RTMGRP_IPV4_RULE: i32 = 1 << (libc::RTNLGRP_IPV4_RULE - 1);
/// And that of nexthop objects. With `nexthop_compat_mode` off, a change of one is told in no other group.
const RTMGRP_NEXTHOP: i32 = 1 << (libc::RTNLGRP_NEXTHOP - 1);
/// The most that the kernel puts in one part of a dump.
const DUMP_BYTES: usize = 32 << 10;
/// From linux/in_route.h.
const RTCF_REDIRECTED: u32 = 0x4_0000;
/// From linux/nexthop.h, which neither `libc` nor the netlink crates know.
const RTM_GETNEXTHOP: u16 = 106;
const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;
const NHA_ENCAP_TYPE: u16 = 7;
const NEXT_HOP_HEADER_BYTES: usize = 8;
const GROUP_ENTRY_BYTES: usize = 8;
const USABLE_NEIGHBOUR: NeighbourState = NeighbourState::Permanent
    .union(NeighbourState::Reachable)
    .union(NeighbourState::Stale)
    .union(NeighbourState::Delay)
    .union(NeighbourState::Probe);

/// An address in the reserved 240.0.0.0/5. No packet carries it, so no neighbour can name it in a redirect.
static SECRET_ADDRESS: LazyLock<Ipv4Addr> =
    LazyLock::new(|| Ipv4Addr::from_bits(0xf000_0000 | (RandomState::new().hash_one(()) as u32) >> 5));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextHop {
    pub link: u32,
    pub own_mac: [u8; 6],
    pub mac: [u8; 6],
}

/// How a packet leaves this host. There is no gateway if its target is on the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Uplink {
    pub(super) link: u32,
    pub(super) gateway: Option<Ipv4Addr>,
    /// What a steered packet names in place of its target: an address that the kernel routes by this uplink.
    pub(super) alias: Option<Ipv4Addr>,
}

/// How the copies for one target leave this host.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exit {
    /// `None` unless the route is plain unicast through a gateway on Ethernet whose address is known.
    ///
    /// Peers on the link itself get none: they are few, and only traffic through the kernel's own
    /// stack keeps their neighbour entries true.
    pub hop: Option<NextHop>,
    /// The uplink that each packet must be put on, if the kernel might pick another for some.
    pub steering: Option<Uplink>,
}

fn udp_flow(from: SocketAddrV4, to: SocketAddrV4, mark: u32) -> [RouteAttribute; 4] {
    [
        RouteAttribute::IpProtocol(IpProtocol::Udp),
        RouteAttribute::Sport(from.port()),
        RouteAttribute::Dport(to.port()),
        RouteAttribute::Mark(mark),
    ]
}

fn uplink_of(hop: &RouteNextHop) -> Option<Uplink> {
    let mut uplink = Uplink { link: hop.interface_index, gateway: None, alias: None };
    for attribute in &hop.attributes {
        match attribute {
            &RouteNextHopAttribute::Gateway(RouteAddress::Inet(address)) => uplink.gateway = Some(address),
            RouteNextHopAttribute::EncapType(_) => return None,
            _ => {}
        }
    }
    (!hop.flags.intersects(RouteNextHopFlags::Dead | RouteNextHopFlags::LinkDown)).then_some(uplink)
}

fn accepts_redirects(link: u32) -> bool {
    let Ok(name) = if_indextoname(link) else { return false };
    let is_on = |link: &str, setting| {
        std::fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{link}/{setting}"))
            .is_ok_and(|it| it.trim() != "0")
    };
    let name = name.to_string_lossy();
    let [own, all] = [&*name, "all"].map(|link| is_on(link, "accept_redirects"));
    if is_on(&name, "forwarding") { own && all } else { own || all }
}

/// Readable when a route, rule, link or neighbour has changed since the last `exits`.
#[derive(Debug)]
pub struct Routes {
    queries: Socket,
    changes: Socket,
}

impl Routes {
    pub fn open() -> io::Result<Self> {
        let open = || {
            Socket::new(
                libc::AF_NETLINK.into(),
                Type::RAW.nonblocking(),
                Some(Protocol::from(libc::NETLINK_ROUTE)),
            )
        };
        let changes = open()?;
        let groups = libc::RTMGRP_LINK
            | libc::RTMGRP_NEIGH
            | libc::RTMGRP_IPV4_ROUTE
            | RTMGRP_IPV4_RULE
            | RTMGRP_NEXTHOP;
        bind(changes.as_raw_fd(), &NetlinkAddr::new(0, groups as u32))?;
        Ok(Self { queries: open()?, changes })
    }

    /// How the copies from this host's own address `from` leave for each target.
    pub fn exits(&self, from: SocketAddrV4, targets: impl Iterator<Item = SocketAddrV4>) -> Vec<Exit> {
        // An overrun of the notices is reported as one error, with more notices behind it.
        while !(&self.changes)
            .read(&mut [0; 64])
            .is_err_and(|error| error.raw_os_error() != Some(libc::ENOBUFS))
        {}
        let mut known = HashMap::new();
        let hop = |link, gateway| {
            Some(NextHop { link, own_mac: self.own_mac(link)?, mac: self.neighbour(link, gateway)? })
        };
        let mut exit = |target| {
            let (uplink, must_steer) = self.uplink(from, target)?;
            let (link, gateway) = (uplink.link, uplink.gateway);
            let hop = gateway.and_then(|it| *known.entry((link, it)).or_insert_with(|| hop(link, it)));
            Some(Exit { hop, steering: must_steer.then_some(uplink) })
        };
        targets.map(|target| exit(target).unwrap_or_default()).collect()
    }

    /// The index of the interface by which most of `targets` are reached.
    pub fn busiest_link(
        &self,
        from: SocketAddrV4,
        targets: impl Iterator<Item = SocketAddrV4>,
    ) -> Option<u32> {
        let hops = targets.flat_map(|to| self.hops(from, to, 0, udp_flow(from, to, 0)));
        let mut links = Vec::from_iter(hops.flatten().map(|it| it.link));
        links.sort_unstable();
        links.chunk_by(PartialEq::eq).max_by_key(|it| it.len()).map(|it| it[0])
    }

    /// As [`Exit::steering`], for one target.
    pub fn steering(&self, from: SocketAddrV4, to: SocketAddrV4) -> Option<Uplink> {
        self.uplink(from, to).and_then(|(uplink, must_steer)| must_steer.then_some(uplink))
    }

    /// The one uplink for all probes and copies to a target, and whether the kernel might send some by another.
    /// It routes a raw packet with no regard to its protocol or ports, hashes each flow over a route's next hops, and
    /// leaves a gateway at the word of a redirect, which any neighbour can forge.
    fn uplink(&self, from: SocketAddrV4, to: SocketAddrV4) -> Option<(Uplink, bool)> {
        let hops = self.hops(from, to, 0, udp_flow(from, to, 0));
        let is_mute =
            |it: &Uplink| it.gateway.is_some_and(|gateway| self.neighbour(it.link, gateway).is_none());
        let [Some(uplink)] = hops[..] else {
            return hops
                .into_iter()
                .flatten()
                .min_by_key(is_mute)
                .map(|it| (self.with_alias(from, it), true));
        };
        let raw = || self.hops(from, to, 0, [RouteAttribute::IpProtocol(IpProtocol::Icmp)]);
        Some((self.with_alias(from, uplink), uplink.gateway.is_some() || raw() != hops))
    }

    /// The kernel routes whatever a packet names, and a redirect can move any address that a neighbour knows, even the
    /// gateway's own. So the secret address comes first.
    fn with_alias(&self, from: SocketAddrV4, uplink: Uplink) -> Uplink {
        let Some(gateway) = uplink.gateway else { return uplink };
        // A route by the host's own address is one on the link.
        if gateway == *from.ip() {
            return Uplink { gateway: None, ..uplink };
        }
        let leads_there = |&name: &Ipv4Addr| {
            let hops = self.hops(from, SocketAddrV4::new(name, 0), 0, [RouteAttribute::Oif(uplink.link)]);
            let mut on_link = hops.iter().flatten().filter(|it| it.link == uplink.link).peekable();
            on_link.peek().is_some() && on_link.all(|it| it.gateway.unwrap_or(name) == gateway)
        };
        Uplink { alias: [*SECRET_ADDRESS, gateway].into_iter().find(leads_there), ..uplink }
    }

    /// Whether a redirect has moved the packets that are steered to `uplink`, or could do so unseen.
    pub fn is_open_to_redirects(&self, from: SocketAddrV4, uplink: Uplink) -> bool {
        match uplink.alias {
            Some(alias) => self.is_redirected(from, SocketAddrV4::new(alias, 0)),
            None => uplink.gateway.is_some() && accepts_redirects(uplink.link),
        }
    }

    /// Whether a redirect has the kernel send the datagrams that are not steered to another gateway.
    pub fn is_redirected(&self, from: SocketAddrV4, to: SocketAddrV4) -> bool {
        let route = self.look_up(*from.ip(), *to.ip(), 0, udp_flow(from, to, 0), RouteFlags::empty());
        route.is_some_and(|it| it.header.flags.bits() & RTCF_REDIRECTED != 0)
    }

    /// The first of `targets` whose packets may leave by one of several uplinks, as a multipath hash or a firewall's
    /// mark picks. Nothing can ask the kernel what mark or TOS a packet will get, so each that a rule names is tried.
    pub fn first_with_several_uplinks(
        &self,
        from: SocketAddrV4,
        mut targets: impl Iterator<Item = SocketAddrV4>,
    ) -> Option<SocketAddrV4> {
        let marks = self.marks();
        targets.find(|&to| {
            let hops = |(mark, tos)| self.hops(from, to, tos, udp_flow(from, to, mark));
            let unmarked = hops((0, 0));
            let differs = |marked: Vec<_>| !matches!(marked[..], [] | [None]) && marked != unmarked;
            unmarked.len() > 1 || marks.iter().copied().map(hops).any(differs)
        })
    }

    /// The next hops of the routing table's entry, which no redirect changes. One that is down, or that wraps its
    /// packets, is `None`.
    fn hops(
        &self,
        from: SocketAddrV4,
        to: SocketAddrV4,
        tos: u8,
        flow: impl IntoIterator<Item = RouteAttribute>,
    ) -> Vec<Option<Uplink>> {
        let entry = self.look_up(*from.ip(), *to.ip(), tos, flow, RouteFlags::FibMatch);
        let (mut link, mut gateway) = (None, None);
        for attribute in
            entry.into_iter().filter(|it| it.header.kind == RouteType::Unicast).flat_map(|it| it.attributes)
        {
            match attribute {
                RouteAttribute::MultiPath(hops) => return hops.iter().map(uplink_of).collect(),
                // Without `nexthop_compat_mode`, the kernel gives nothing but this number.
                RouteAttribute::NhId(id) => return self.hops_of_object(id),
                RouteAttribute::Oif(index) => link = Some(index),
                RouteAttribute::Gateway(RouteAddress::Inet(address)) => gateway = Some(address),
                RouteAttribute::EncapType(_) => return vec![None],
                _ => {}
            }
        }
        Vec::from_iter(link.map(|link| Some(Uplink { link, gateway, alias: None })))
    }

    /// The kernel takes a next hop out of its groups when its link goes down.
    fn hops_of_object(&self, id: u32) -> Vec<Option<Uplink>> {
        let uplink = |object: HashMap<u16, Vec<u8>>| {
            let word = |kind| <[u8; 4]>::try_from(&object.get(&kind)?[..]).ok();
            let (link, gateway) = (u32::from_ne_bytes(word(NHA_OIF)?), word(NHA_GATEWAY).map(Ipv4Addr::from));
            (!object.contains_key(&NHA_ENCAP_TYPE)).then_some(Uplink { link, gateway, alias: None })
        };
        let member = |entry: &[u8]| uplink(self.next_hop_object(u32::from_ne_bytes(*entry.first_chunk()?))?);
        let Some(object) = self.next_hop_object(id) else { return Vec::new() };
        match object.get(&NHA_GROUP) {
            Some(group) => group.chunks(GROUP_ENTRY_BYTES).map(member).collect(),
            None => vec![uplink(object)],
        }
    }

    /// Its attributes, by kind.
    fn next_hop_object(&self, id: u32) -> Option<HashMap<u16, Vec<u8>>> {
        let mut request = vec![0; NEXT_HOP_HEADER_BYTES];
        DefaultNla::new(NHA_ID, id.to_ne_bytes().into()).emit(&mut request).ok()?;
        let reply = self.ask(DefaultMessage::new(RTM_GETNEXTHOP, request))?;
        let attributes = NlasIterator::new(reply.payload().get(NEXT_HOP_HEADER_BYTES..)?).ok()?;
        Some(attributes.map(|it| (it.kind(), it.value().to_vec())).collect())
    }

    /// Each with a TOS.
    fn marks(&self) -> BTreeSet<(u32, u8)> {
        let mut request = RuleMessage::default();
        request.header.family = AddressFamily::Inet;
        let (mut marks, mut masks, mut bytes) = (BTreeSet::new(), Vec::new(), vec![0; DUMP_BYTES]);
        let mut by_tos = Vec::new();
        self.send(Message::GetRule(request), NLM_F_REQUEST | NLM_F_DUMP);
        // Each read makes the kernel queue the next part, until the last.
        while let Ok(length) = (&self.queries).read(&mut bytes) {
            let mut rest = &bytes[..length];
            while let Some(length) = rest.first_chunk().map(|&it| u32::from_ne_bytes(it) as usize) {
                if let Ok(NetlinkMessage {
                    payload: NetlinkPayload::InnerMessage(Message::NewRule(rule)),
                    ..
                }) = NetlinkMessage::deserialize(rest)
                {
                    let (mut mark, mut mask) = (None, None);
                    for attribute in rule.attributes {
                        match attribute {
                            RuleAttribute::FwMark(it) => mark = Some(it),
                            RuleAttribute::FwMask(it) => mask = Some(it),
                            _ => {}
                        }
                    }
                    marks.extend(mark);
                    by_tos.extend((rule.header.tos != 0).then_some((mark.unwrap_or(0), rule.header.tos)));
                    masks.extend(mask.filter(|_| mark.is_none()));
                }
                rest = rest.get(length.max(1).next_multiple_of(4)..).unwrap_or_default();
            }
        }
        // A rule that compares with zero names no mark, and any bits of its mask take the other way. An earlier rule
        // may catch those that it names, or every mark that lacks its own.
        let (named, all) = (marks.iter().fold(0, |a, b| a | b), masks.iter().fold(0, |a, b| a | b));
        marks.extend(masks.into_iter().chain([all]).flat_map(|it| [it, it & !named]).filter(|&it| it != 0));
        marks.into_iter().map(|mark| (mark, 0)).chain(by_tos).collect()
    }

    pub(super) fn own_mac(&self, link: u32) -> Option<[u8; 6]> {
        let mut request = LinkMessage::default();
        request.header.index = link;
        let Message::NewLink(reply) = self.ask(Message::GetLink(request))? else { return None };
        let is_ethernet = reply.header.link_layer_type == LinkLayerType::Ether;
        reply.attributes.into_iter().find_map(|attribute| match attribute {
            LinkAttribute::Address(mac) if is_ethernet => mac.try_into().ok(),
            _ => None,
        })
    }

    fn look_up(
        &self,
        from: Ipv4Addr,
        to: Ipv4Addr,
        tos: u8,
        flow: impl IntoIterator<Item = RouteAttribute>,
        flags: RouteFlags,
    ) -> Option<RouteMessage> {
        let mut request = RouteMessage::default();
        (request.header.address_family, request.header.flags) = (AddressFamily::Inet, flags);
        request.header.tos = tos;
        (request.header.source_prefix_length, request.header.destination_prefix_length) = (32, 32);
        request.attributes =
            vec![RouteAttribute::Source(from.into()), RouteAttribute::Destination(to.into())];
        request.attributes.extend(flow);
        let Message::NewRoute(reply) = self.ask(Message::GetRoute(request))? else { return None };
        Some(reply)
    }

    pub(super) fn neighbour(&self, link: u32, address: Ipv4Addr) -> Option<[u8; 6]> {
        let mut request = NeighbourMessage::default();
        (request.header.family, request.header.ifindex) = (AddressFamily::Inet, link);
        request.attributes = vec![NeighbourAttribute::Destination(NeighbourAddress::Inet(address))];
        let Message::NewNeighbour(reply) = self.ask(Message::GetNeighbour(request))? else { return None };
        let is_usable = reply.header.state.intersects(USABLE_NEIGHBOUR);
        reply.attributes.into_iter().find_map(|attribute| match attribute {
            NeighbourAttribute::LinkLayerAddress(mac) if is_usable => mac.try_into().ok(),
            _ => None,
        })
    }

    fn send(&self, request: impl NetlinkMessagePayload, flags: u16) -> Option<()> {
        let mut request = NetlinkMessage::new(Default::default(), NetlinkPayload::InnerMessage(request));
        request.header.flags = flags;
        let mut bytes = Vec::new();
        request.emit(&mut bytes).ok()?;
        (&self.queries).write_all(&bytes).ok()
    }

    /// The kernel answers within the call that asks, so the reply is there at once.
    fn ask<M: NetlinkMessagePayload + NetlinkDeserializable>(&self, request: M) -> Option<M> {
        self.send(request, NLM_F_REQUEST)?;
        let mut bytes = vec![0; 8192];
        let length = (&self.queries).read(&mut bytes).ok()?;
        match NetlinkMessage::deserialize(&bytes[..length]).ok()?.payload {
            NetlinkPayload::InnerMessage(reply) => Some(reply),
            _ => None,
        }
    }
}

impl AsFd for Routes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.changes.as_fd()
    }
}
