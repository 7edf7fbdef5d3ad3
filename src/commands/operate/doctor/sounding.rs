//! Sends a few probes of each kind that a node sends, and watches what comes in on both sides of the host's firewall.

use std::collections::{BTreeMap, HashSet};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

use etherparse::{IpNumber, Ipv4HeaderSlice, UdpHeaderSlice};
use evencast_distance::listed::SOURCE_PORTS;
use evencast_distance::packet::{Reply, ReplyKind, Tag, echo_probe, parse_reply, udp_probe};
use evencast_proto::wire::Datagram;
use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use evencast_types::{Instant, NodeId};
use nix::sys::socket::{AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, socket};
use rand::seq::IndexedRandom;

/// A Linux router sends one error a second, and a running node may take some of those.
const ROUND: Duration = Duration::from_millis(1050);
const FEWEST_ROUNDS: usize = 2;
/// A node that is pressing on through silence can win several in a row.
const MOST_ROUNDS: usize = 12;
/// A flow that seems to stop is tried this often in a round, to win those errors.
const RETRIES: u32 = 15;
/// One reply to the node's own probes can match half of a tag by chance.
const TELLING_NEAR_MISSES: usize = 4;
const MOST_HOPS: u8 = 20;
const FULL_TTL: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    OwnPort,
    SourcePort,
    Echo,
}

pub const FLOWS: [Flow; 3] = [Flow::OwnPort, Flow::SourcePort, Flow::Echo];

pub struct Plan {
    /// What the node binds.
    pub local: SocketAddrV4,
    pub peers: HashSet<Ipv4Addr>,
    /// The peers that are traced to.
    pub targets: Vec<SocketAddrV4>,
    /// The routers of this host's own site.
    pub routers: Vec<Ipv4Addr>,
}

pub struct Probe {
    pub flow: Flow,
    pub target: Ipv4Addr,
    pub ttl: u8,
    tag: Tag,
    /// None if this host refused to send it.
    left: Option<Instant>,
    /// As the interface saw it, before the firewall.
    pub reply: Option<Reply>,
    /// Set if the reply passed the firewall.
    pub round_trip: Option<Duration>,
}

impl Probe {
    /// The quoted checksum is not the one that was sent.
    pub fn was_rewritten(&self) -> bool {
        self.reply.is_some_and(|reply| reply.tag != self.tag)
    }
}

/// Members' datagrams for the node's port.
#[derive(Clone, Copy, Default)]
pub struct Datagrams {
    pub at_interface: usize,
    pub past_firewall: usize,
}

#[derive(Default)]
pub struct Sounding {
    pub targets: Vec<Ipv4Addr>,
    pub probes: Vec<Probe>,
    pub from_own_ports: Datagrams,
    pub from_source_ports: Datagrams,
    /// Where each member's latest hello came from. Nothing has checked who sent it.
    pub hellos: BTreeMap<NodeId, SocketAddrV4>,
    /// The most routers that a member's datagram had passed.
    routers_passed: u8,
    /// The routers that have reported others' probes from this host as expired, with their depths on the way back.
    /// A running node may win all of a router's errors, and each shows just as well that they get through.
    overheard: HashSet<(u8, Ipv4Addr)>,
    /// Replies that match only the upper half of a tag.
    near_misses: usize,
}

impl Sounding {
    /// It needs `CAP_NET_RAW`.
    pub fn take(plan: &Plan) -> io::Result<Self> {
        let open = |family, kind, protocol| socket(family, kind, SockFlag::SOCK_NONBLOCK, protocol);
        let interface = open(AddressFamily::Packet, SockType::Datagram, SockProtocol::EthIp)?;
        let inside = open(AddressFamily::Inet, SockType::Raw, SockProtocol::Udp)?;
        let mut prober = ProbeSocket::open()?;
        let mut this = Self { targets: plan.targets.iter().map(|it| *it.ip()).collect(), ..Self::default() };
        for round in 0..MOST_ROUNDS {
            let short: Vec<_> =
                FLOWS.into_iter().filter(|&flow| this.falls_short(flow, 1).is_some()).collect();
            let is_in_doubt = !short.is_empty() || this.darkness().is_some();
            if round >= FEWEST_ROUNDS && !is_in_doubt {
                break;
            }
            // A flow that stays one router short is shown to be dropped only if the others get farther.
            let is_stuck = round >= MOST_ROUNDS / 2 && short.iter().any(|&flow| this.stop_of(flow).is_none());
            let (flows, tries) = match round < FEWEST_ROUNDS {
                true => (&FLOWS[..], 1),
                false if is_stuck => (&FLOWS[..], RETRIES),
                false if short.is_empty() => (&FLOWS[..1], RETRIES),
                false => (&short[..], RETRIES),
            };
            for _ in 0..tries {
                this.send(plan, &mut prober, flows, tries > 1)?;
                let deadline = clock::mono() + ROUND / tries;
                while clock::mono() < deadline {
                    wait_readable([interface.as_fd(), inside.as_fd(), prober.as_fd()], deadline)?;
                    read(&interface, |packet| this.handle_at_interface(plan, packet));
                    read(&inside, |packet| this.count(plan, packet, |it| &mut it.past_firewall));
                    prober.receive(|arrived, packet| {
                        if let Some(probe) = this.answered(packet) {
                            probe.round_trip = probe.left.map(|left| arrived - left);
                        } else {
                            this.overhear(packet);
                        }
                    })?;
                }
            }
        }
        Ok(this)
    }

    /// A retry asks only two routers, on one way: the last that other flows reach, or else the next.
    fn send(
        &mut self,
        plan: &Plan,
        prober: &mut ProbeSocket,
        flows: &[Flow],
        is_retry: bool,
    ) -> io::Result<()> {
        let mut wanted = Vec::new();
        for &flow in flows {
            let targets =
                plan.targets.choose_multiple(&mut rand::rng(), if is_retry { 1 } else { usize::MAX });
            for &target in targets {
                let known = self.deepest(Some(flow), *target.ip()).map_or(0, |(ttl, _)| ttl);
                let best = self.deepest(None, *target.ip()).map_or(0, |(ttl, _)| ttl);
                let ttls = match is_retry {
                    false => known + 1..=MOST_HOPS,
                    true if best > known => (best - 1).max(known + 1)..=best,
                    true => known + 1..=known + 2,
                };
                wanted.extend(ttls.map(|ttl| (flow, target, ttl)));
            }
        }
        let routers = plan.routers.iter().filter(|_| !is_retry);
        wanted.extend(routers.map(|&it| (Flow::Echo, SocketAddrV4::new(it, 0), FULL_TTL)));
        for (flow, target, ttl) in wanted {
            let mut from = plan.local;
            if from.ip().is_unspecified() {
                from.set_ip(ProbeSocket::source_for(*target.ip())?);
            }
            let tag = std::iter::repeat_with(|| Tag(rand::random())).find(|tag| {
                tag.survives_the_wire() && self.probes.iter().all(|it| it.tag.0 >> 16 != tag.0 >> 16)
            });
            let tag = tag.expect("the draws never end");
            let packet = match flow {
                Flow::OwnPort => udp_probe(from, target, ttl, tag),
                Flow::SourcePort => {
                    udp_probe(SocketAddrV4::new(*from.ip(), SOURCE_PORTS.start), target, ttl, tag)
                }
                Flow::Echo => echo_probe(*from.ip(), *target.ip(), ttl, tag),
            };
            let left = match prober.send(&packet) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => None,
                sent => Some(sent?),
            };
            self.probes.push(Probe {
                flow,
                target: *target.ip(),
                ttl,
                tag,
                left,
                reply: None,
                round_trip: None,
            });
        }
        Ok(())
    }

    /// The lower half of a tag is a checksum, which a translator may have changed.
    fn answered(&mut self, packet: &[u8]) -> Option<&mut Probe> {
        let reply = parse_reply(packet)?;
        let is_it =
            |probe: &&mut Probe| (probe.target, probe.tag.0 >> 16) == (reply.target, reply.tag.0 >> 16);
        let probe = self.probes.iter_mut().find(is_it)?;
        self.near_misses += usize::from(probe.tag != reply.tag);
        // Each reply is seen twice, once on either side of the firewall.
        (probe.tag == reply.tag || self.near_misses >= 2 * TELLING_NEAR_MISSES).then_some(())?;
        probe.reply = Some(reply);
        Some(probe)
    }

    fn overhear(&mut self, packet: &[u8]) {
        let Some(reply) = parse_reply(packet).filter(|it| it.kind == ReplyKind::Expired) else { return };
        self.overheard.insert((reply.hops_back() + 1, reply.from));
    }

    /// The last router that is heard on any way.
    pub fn farthest(&self) -> Option<(u8, Ipv4Addr)> {
        let is_new = |&(_, router): &(u8, Ipv4Addr)| self.replies().all(|(_, reply)| reply.from != router);
        self.overheard.iter().copied().filter(is_new).chain(self.deepest_of_all(None)).max()
    }

    fn handle_at_interface(&mut self, plan: &Plan, packet: &[u8]) {
        self.answered(packet);
        self.count(plan, packet, |it| &mut it.at_interface);
    }

    fn count(&mut self, plan: &Plan, packet: &[u8], side: fn(&mut Datagrams) -> &mut usize) {
        let Ok(ip) = Ipv4HeaderSlice::from_slice(packet) else { return };
        let Ok(udp) = UdpHeaderSlice::from_slice(&packet[ip.slice().len()..]) else { return };
        if (ip.protocol(), udp.destination_port()) == (IpNumber::UDP, plan.local.port())
            && plan.peers.contains(&ip.source_addr())
        {
            let is_picked = SOURCE_PORTS.contains(&udp.source_port());
            *side(if is_picked { &mut self.from_source_ports } else { &mut self.from_own_ports }) += 1;
            if let Some(Datagram::Hello(hello)) =
                Datagram::decode(&packet[ip.slice().len() + udp.slice().len()..])
            {
                self.hellos.insert(hello.from, SocketAddrV4::new(ip.source_addr(), udp.source_port()));
            }
            if self.targets.contains(&ip.source_addr()) {
                self.routers_passed = self.routers_passed.max(FULL_TTL.saturating_sub(ip.ttl()));
            }
        }
    }

    pub fn replies(&self) -> impl Iterator<Item = (&Probe, Reply)> {
        self.probes.iter().filter_map(|probe| Some((probe, probe.reply?)))
    }

    /// Whether this host would send no probe of the flow.
    pub fn refuses(&self, flow: Flow) -> bool {
        let mut probes = self.probes.iter().filter(|probe| probe.flow == flow).peekable();
        probes.peek().is_some() && probes.all(|probe| probe.left.is_none())
    }

    /// The last router that answered on the way to `target`, with its depth. With no flow, for any.
    fn deepest(&self, flow: Option<Flow>, target: Ipv4Addr) -> Option<(u8, Ipv4Addr)> {
        let of_flow = self.replies().filter(|(probe, _)| flow.is_none_or(|flow| flow == probe.flow));
        let expired =
            of_flow.filter(|(probe, reply)| probe.target == target && reply.kind == ReplyKind::Expired);
        expired.map(|(probe, reply)| (probe.ttl, reply.from)).max()
    }

    /// The least TTL at which `target` itself answered.
    fn hops_to(&self, target: Ipv4Addr) -> Option<u8> {
        let own = self.replies().filter(|(probe, reply)| probe.target == target && reply.from == target);
        own.map(|(probe, _)| probe.ttl).min()
    }

    fn deepest_of_all(&self, flow: Option<Flow>) -> Option<(u8, Ipv4Addr)> {
        self.targets.iter().filter_map(|&target| self.deepest(flow, target)).max()
    }

    /// Set if the flow is filtered. It holds the last router that the flow is seen to reach.
    pub fn stop_of(&self, flow: Flow) -> Option<Option<Ipv4Addr>> {
        // One router may just have had no error left for it.
        self.falls_short(flow, 2)
    }

    fn falls_short(&self, flow: Flow, by_routers: u8) -> Option<Option<Ipv4Addr>> {
        let arrives = self.replies().any(|(it, reply)| it.flow == flow && self.targets.contains(&reply.from));
        let [own, best] = [Some(flow), None].map(|flow| self.deepest_of_all(flow).unzip());
        (!self.refuses(flow) && !arrives && own.0.unwrap_or(0) + by_routers <= best.0.unwrap_or(0))
            .then_some(own.1)
    }

    /// Set if every way goes dark at one place, well before its end. It holds the last router that is heard.
    pub fn darkness(&self) -> Option<Option<Ipv4Addr>> {
        let end = self.deepest_of_all(None);
        let depth = end.map_or(0, |(ttl, _)| ttl);
        let is_dark = |&target: &Ipv4Addr| {
            let goes_on = match self.hops_to(target) {
                Some(hops) => hops > depth + 1,
                // The way back may be a router longer.
                None => self.routers_passed > depth + 1 || depth == 0,
            };
            goes_on && self.deepest(None, target).is_none_or(|it| it.0 < depth || Some(it) == end)
        };
        (!self.targets.is_empty() && self.farthest() == end && self.targets.iter().all(is_dark))
            .then_some(end.map(|(_, router)| router))
    }

    /// The quickest reply among the probes that `which` picks.
    pub fn least_round_trip(&self, which: impl Fn(&Probe) -> bool) -> Option<Duration> {
        self.probes.iter().filter(|probe| which(probe)).filter_map(|probe| probe.round_trip).min()
    }
}

/// Reads some of the packets that are waiting.
fn read(socket: &OwnedFd, mut visit: impl FnMut(&[u8])) {
    let mut packet = [0; 1500];
    for _ in 0..256 {
        let Ok(length) = recv(socket.as_raw_fd(), &mut packet, MsgFlags::empty()) else { return };
        visit(&packet[..length]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rewritten_probe_is_told_from_a_chance_match() {
        let [here, there] =
            ["192.0.2.7:7400", "198.51.100.7:7400"].map(|it| it.parse::<SocketAddrV4>().unwrap());
        let (flow, target, tag) = (Flow::OwnPort, *there.ip(), Tag(0x1234_5678));
        let probe = Probe { flow, target, ttl: 2, tag, left: None, reply: None, round_trip: None };
        let mut sounding = Sounding { probes: vec![probe], ..Sounding::default() };
        let header = &echo_probe(Ipv4Addr::new(192, 0, 2, 1), *here.ip(), 60, tag)[..20];
        let error =
            [header, &[11, 0, 0, 0, 0, 0, 0, 0], &udp_probe(here, there, 1, Tag(0x1234_1111))].concat();
        let taken: Vec<_> = (0..8).map(|_| sounding.answered(&error).is_some()).collect();
        assert_eq!(taken.iter().position(|&it| it), Some(7));
        assert!(sounding.probes[0].was_rewritten());
    }

    #[test]
    fn an_error_that_the_node_has_won_shows_that_the_way_is_not_dark() {
        let [here, router, there] = [7, 8, 9].map(|it| Ipv4Addr::new(192, 0, 2, it));
        let mut sounding = Sounding { targets: vec![there], ..Sounding::default() };
        assert_eq!(sounding.darkness(), Some(None));
        let header = &echo_probe(router, here, 62, Tag(0x1234_5678))[..20];
        sounding.overhear(
            &[header, &[11, 0, 0, 0, 0, 0, 0, 0], &echo_probe(here, there, 1, Tag(0x1234_1111))].concat(),
        );
        assert_eq!((sounding.darkness(), sounding.farthest()), (None, Some((3, router))));
    }
}
