//! What real Linux routers do with each kind of packet, recorded so that virtual time can replay it.
//!
//! The first time that a machine gets a packet of some destination, flow and kind, with or without TTL to spare, its
//! kernel is handed that packet, and what it does is kept. Every later one is answered from the record. So no
//! estimator's sequence of probes is built in, and the machine's load has no say in any answer or delay.
//!
//! What the kernel does by its clock is left to the caller, who has the virtual one: the limits on errors, and the
//! wait for a neighbour that does not answer ARP.

use std::collections::{HashMap, HashSet};
use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use evencast_colluders::Response;
use evencast_netmodel::packet::{IcmpError, Quote, echo_reply, error, set_ttl};
use evencast_netns::{FrameRing, FrameSender, LinkIndex, Netlink, allowed_cores, pin_thread};

use crate::packets::{self, FULL_TTL, address_at};
use crate::plan::{MachineId, Plan, Port};
use crate::rig::Machines;
use crate::wires::Jack;
use crate::world::{PORT, World};

/// An EtherType for local experiments.
const MARKER: [u8; 2] = [0x88, 0xb5];

/// What became of a host's packet.
#[derive(Clone, Debug, Default)]
pub struct Journey {
    /// The kernel that answered it, if one did.
    pub answer: Option<KernelReply>,
    /// What reached a host in the end, and after how long: the reply, or a datagram for a node.
    pub arrival: Option<(Vec<u8>, Duration)>,
}

#[derive(Clone, Copy, Debug)]
pub struct KernelReply {
    pub by: MachineId,
    pub after: Duration,
    /// The address for which ARP must first fail.
    pub awaits: Option<Ipv4Addr>,
}

/// All of a packet that Linux decides by.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Question {
    at: Jack,
    expires: bool,
    flow: Vec<u8>,
}

#[derive(Clone, Copy)]
enum Act {
    Forwards(Hop),
    /// With an error from this address, or else with an echo reply.
    Answers(Hop, Option<(IcmpError, Ipv4Addr)>),
    HasNoRoute(IcmpError),
    HasNoNeighbour,
    Keeps,
}

#[derive(Clone, Copy)]
struct Hop {
    from: Jack,
    to: Jack,
}

pub struct Recording {
    plan: Plan,
    machines: Machines,
    ring: FrameRing,
    sender: FrameSender,
    acts: HashMap<Question, Act>,
    /// Addresses for which a machine has asked by ARP in vain.
    unanswered: HashSet<(MachineId, Ipv4Addr)>,
    markers: u64,
    /// Each member's host has a node on its port, so it sends no error for that.
    _nodes: Vec<UdpSocket>,
}

impl Recording {
    /// Call [`evencast_netns::isolate`] first.
    pub fn begin(world: &World) -> anyhow::Result<Self> {
        let machines = Machines::build(&world.plan)?;
        for namespace in &machines.namespaces {
            namespace.set_sysctl("ipv4/icmp_ratemask", "0")?;
        }
        Netlink::open(&machines.hub)?.set_up(LinkIndex::LOOPBACK)?;
        let bind = |host: MachineId| {
            machines.namespaces[host.0].run(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, PORT))).flatten()
        };
        Ok(Self {
            plan: world.plan.clone(),
            ring: machines.hub.run(|| FrameRing::open(None, 1024))??,
            sender: machines.hub.run(FrameSender::open)??,
            _nodes: world.members.iter().map(|member| bind(member.host)).collect::<Result<_, _>>()?,
            acts: HashMap::new(),
            unanswered: HashSet::new(),
            markers: 0,
            machines,
        })
    }

    /// How many different things the kernels have been asked.
    pub fn questions(&self) -> usize {
        self.acts.len()
    }

    /// Follows a packet from `host`, and whatever answers it.
    pub fn follow(&mut self, host: MachineId, packet: &[u8]) -> Journey {
        let mut journey = Journey::default();
        journey.arrival = self.walk(host, packet.to_vec(), &mut journey.answer);
        journey
    }

    fn walk(
        &mut self,
        host: MachineId,
        mut packet: Vec<u8>,
        answer: &mut Option<KernelReply>,
    ) -> Option<(Vec<u8>, Duration)> {
        let mut hop = self.first_hop(host, address_at(&packet, 16))?;
        let (mut after, mut is_reply, mut is_forged) = (Duration::ZERO, false, false);
        loop {
            let (source, port) = (self.port(hop.from), self.port(hop.to));
            // A liar's port holds back what its daemon sends. Its forged replies have their own lateness.
            let queue = if std::mem::take(&mut is_forged) { Duration::ZERO } else { source.queue };
            after += queue + source.delay + port.delay;
            let (by, inbound) = (port.machine, port.addresses[0]);
            let is_router = self.plan[by].is_router;
            if !is_router && is_reply {
                return Some((packet, after));
            }
            match port.liar.as_ref().map_or(Response::Pass, |liar| liar.respond(&packet)) {
                Response::Pass => {}
                Response::Swallow => return None,
                Response::Reply { packet: reply, after: late } => {
                    (packet, after, is_reply, is_forged) = (reply, after + late, true, true);
                    hop = Hop { from: hop.to, to: hop.from };
                    continue;
                }
            }
            let (kind, awaits) = match self.act(hop.to, &packet) {
                Act::Keeps => return (!is_router).then_some((packet, after)),
                Act::Forwards(next) => {
                    let ttl = packet[8];
                    set_ttl(&mut packet, ttl - 1);
                    hop = next;
                    continue;
                }
                _ if is_reply => return None,
                Act::Answers(next, with) => {
                    (*answer, is_reply) = (Some(KernelReply { by, after, awaits: None }), true);
                    (packet, hop) = (reply_to(&packet, with)?, next);
                    after += self.plan[by].icmp_delay;
                    continue;
                }
                Act::HasNoRoute(kind) => (kind, None),
                Act::HasNoNeighbour => (IcmpError::HostUnreachable, Some(address_at(&packet, 16))),
            };
            (*answer, is_reply) = (Some(KernelReply { by, after, awaits }), true);
            packet = reply_to(&packet, Some((kind, inbound)))?;
            let Act::Forwards(next) = self.act(hop.to, &packet) else { return None };
            (hop, after) = (next, after + self.plan[by].icmp_delay);
        }
    }

    /// To the gateway, or to whoever on the host's LAN answers ARP for `to`.
    fn first_hop(&self, host: MachineId, to: Ipv4Addr) -> Option<Hop> {
        let from = Jack::all_of(&self.plan, host).next()?;
        let lan = &self.plan.segments[from.0];
        let claims = |port: &Port| port.liar.is_some() && to != lan.prefix.broadcast();
        let place = match lan.prefix.contains(&to) {
            true => (lan.ports.iter().position(|port| port.addresses.contains(&to)))
                .or_else(|| lan.ports.iter().position(claims))?,
            false => 0,
        };
        Some(Hop { from, to: Jack(from.0, place) })
    }

    fn port(&self, jack: Jack) -> &Port {
        &self.plan.segments[jack.0].ports[jack.1]
    }

    fn act(&mut self, at: Jack, packet: &[u8]) -> Act {
        let question = Question { at, expires: packet[8] <= 1, flow: packets::flow_of(packet) };
        if let Some(&act) = self.acts.get(&question) {
            return act;
        }
        let act = self.ask(at, packet);
        self.acts.insert(question, act);
        act
    }

    fn ask(&mut self, at: Jack, packet: &[u8]) -> Act {
        let (machine, to) = (self.port(at).machine, address_at(packet, 16));
        if let Some(kind) = self.route_error(machine, to).filter(|_| self.plan[machine].is_router) {
            return Act::HasNoRoute(kind);
        }
        // A flood elsewhere on this machine can fill the kernel's backlog, so silence must come twice.
        let Some((hop, sent)) = self.hand_over(at, packet).or_else(|| self.hand_over(at, packet)) else {
            return if self.unanswered.contains(&(machine, to)) { Act::HasNoNeighbour } else { Act::Keeps };
        };
        if sent[12..] == packet[12..] {
            return Act::Forwards(hop);
        }
        let kind = match (sent[20], sent[21]) {
            (0, 0) => None,
            (3, 3) => Some(IcmpError::PortUnreachable),
            (11, 0) => Some(IcmpError::TimeExceeded),
            other => panic!("no replay can make an ICMP message of type and code {other:?}"),
        };
        let with = kind.map(|kind| (kind, address_at(&sent, 12)));
        let replayed = reply_to(packet, with).expect("the kernel has answered it");
        assert_eq!(
            (sent[8], &sent[12..]),
            (FULL_TTL, &replayed[12..]),
            "the replay differs from Linux's answer"
        );
        Act::Answers(hop, with)
    }

    /// Linux limits errors for want of a route by a setting that no namespace can lift. So its table is asked instead.
    fn route_error(&self, router: MachineId, to: Ipv4Addr) -> Option<IcmpError> {
        let connect = || UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?.connect((to, PORT));
        match self.machines.namespaces[router.0]
            .run(connect)
            .expect("it can be entered")
            .err()?
            .raw_os_error()?
        {
            libc::ENETUNREACH => Some(IcmpError::NetUnreachable),
            libc::EHOSTUNREACH => Some(IcmpError::HostUnreachable),
            _ => None,
        }
    }

    /// The packet that a machine sends on getting this one, once its ARP has been carried.
    fn hand_over(&mut self, at: Jack, packet: &[u8]) -> Option<(Hop, Vec<u8>)> {
        let cores = allowed_cores().expect("a thread has cores");
        let core = nix::sched::sched_getcpu().expect("a thread has a core");
        pin_thread(0, &[core]).expect("it is allowed");
        let (mut frames, mut sent) = (vec![(at, packets::frame(at.mac(), packets::NOBODY, packet))], None);
        while let Some((to, frame)) = frames.pop() {
            self.sender.send([(self.machines.links[&to], &frame[..])]);
            for (from, frame) in [self.frames_so_far(), self.frames_so_far()].concat() {
                let receivers = (0..self.plan.segments[from.0].ports.len()).map(|place| Jack(from.0, place));
                let mut receivers = receivers.filter(|&to| to != from && packets::is_for(&frame, to.mac()));
                match packets::packet_in(&frame) {
                    // Redirects, and errors of earlier ARP that has failed by now, are not about this packet.
                    Some(it) if it[12..] != packet[12..] && matches!(it[20..], [5, ..] | [3, 1, ..]) => {}
                    Some(it) => sent = receivers.next().map(|to| (Hop { from, to }, it.to_vec())),
                    None => frames.extend(self.carry_arp(from, receivers.collect(), &frame)),
                }
            }
        }
        pin_thread(0, &cores).expect("they are allowed");
        sent
    }

    fn carry_arp(&mut self, from: Jack, receivers: Vec<Jack>, frame: &[u8]) -> Vec<(Jack, Vec<u8>)> {
        let segment = &self.plan.segments[from.0];
        let is_free =
            |address| !segment.has(address) && segment.second_prefix.is_none_or(|it| it.addr() != address);
        let Some((wanted, _)) = packets::claim(frame, packets::NOBODY).filter(|it| is_free(it.0)) else {
            return receivers.into_iter().map(|to| (to, frame.to_vec())).collect();
        };
        let liar = receivers.into_iter().find(|&to| self.port(to).liar.is_some());
        if liar.is_none() {
            self.unanswered.insert((self.port(from).machine, wanted));
        }
        Vec::from_iter(liar.and_then(|liar| Some((from, packets::claim(frame, liar.mac())?.1))))
    }

    /// A core's frames pass the kernel in turn, though a busy one puts them off. So once a marker has come back,
    /// the frame before it has been handled, and once a second has, whatever that frame caused is here.
    fn frames_so_far(&mut self) -> Vec<(Jack, Vec<u8>)> {
        self.markers += 1;
        let marker = [&[0; 12][..], &MARKER, &self.markers.to_be_bytes()].concat();
        let mut frames = Vec::new();
        loop {
            self.sender.send([(LinkIndex::LOOPBACK, &marker[..])]);
            self.ring.wait(Duration::from_millis(100));
            while let Some((link, frame)) = self.ring.next(|it| (it.link, it.bytes.to_vec())) {
                if frame == marker {
                    return frames;
                }
                frames.extend(self.machines.links.iter().find(|it| *it.1 == link).map(|it| (*it.0, frame)));
            }
        }
    }
}

fn reply_to(packet: &[u8], with: Option<(IcmpError, Ipv4Addr)>) -> Option<Vec<u8>> {
    with.map_or_else(|| echo_reply(packet), |(kind, from)| error(kind, from, packet, Quote::Full))
}
