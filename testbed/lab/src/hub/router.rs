//! The router takes every frame that a host sends, and asks the model what becomes of it.
//!
//! Delays count from the kernel's timestamp of the frame, so this thread's own lag does not move a
//! delivery unless it outlasts the whole trip.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use evencast_colluders::{Fate as Choice, Host as Colluder, HostOutput};
use evencast_measure::ProbeCounter;
use evencast_netmodel::{Change, Fate, HostId, Network, RouterState, Trip, Visit, Wire, packet};
use evencast_netns::{ETHERNET_HEADER_BYTES, FrameRing, LinkIndex, wall_minus_monotonic_ns};
use evencast_types::{Instant, NodeId};
use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;

use super::agenda::Agenda;
use super::capture::Datagram;
use super::courier::Counter;
use super::{LONGEST_SLEEP_NS, Shared};

const FRAMES_PER_TURN: usize = 32;
const CLOCK_CHECK_NS: u64 = 100_000_000;
const MOST_LOSSES: usize = 1 << 22;
const ICMP: u8 = 1;
const UDP: u8 = 17;
const ECHO_REQUEST: u8 = 8;

enum Event {
    AtRouter { visit: Visit, honest: bool, packet: Vec<u8> },
    AtColluder { node: NodeId, packet: Vec<u8> },
    Whisper { node: NodeId, packet: Vec<u8> },
    Alarm(NodeId),
}

/// What the model knows of one member's attachment.
#[derive(Default)]
pub(super) struct Port {
    pub colludes: bool,
    /// Set while it attacks below the protocol.
    pub colluder: Option<Box<dyn Colluder>>,
    pub alarm_ns: Option<u64>,
    pub uplink: Wire,
    pub packets_sent: u64,
}

/// One of the venue's datagrams that the model lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Loss {
    pub from: NodeId,
    pub to: NodeId,
    pub sent_ns: u64,
}

pub(crate) struct Tally {
    /// From the kernel's timestamp until this thread read the frame.
    pub lag_ns: Histogram<u64>,
    pub dropped: u64,
    pub measured_bytes: u64,
    pub losses: Vec<Loss>,
    pub probes_by_node: Vec<ProbeCounter>,
    pub probes_by_router: Vec<ProbeCounter>,
}

pub(super) struct Router {
    shared: Arc<Shared>,
    network: Network,
    ports: Vec<Port>,
    routers: Vec<RouterState>,
    couriers: Vec<Counter>,
    agenda: Agenda<Event>,
    tally: Tally,
}

impl Router {
    pub fn new(shared: Arc<Shared>, network: Network, ports: Vec<Port>, couriers: Vec<Counter>) -> Self {
        let tally = Tally {
            lag_ns: super::lateness_histogram(),
            dropped: 0,
            measured_bytes: 0,
            losses: Vec::new(),
            probes_by_node: vec![ProbeCounter::default(); ports.len()],
            probes_by_router: Vec::new(),
        };
        let mut router =
            Self { shared, network, ports, routers: Vec::new(), couriers, agenda: Agenda::new(), tally };
        router.fit_to_network();
        router
    }

    pub fn run(mut self, mut ring: FrameRing, links: &[LinkIndex], changes: &Receiver<Change>) -> Tally {
        let clock = self.shared.clock;
        let senders: FxHashMap<LinkIndex, NodeId> = links.iter().copied().zip((0..).map(NodeId)).collect();
        let (mut wall_offset_ns, mut checked_ns) = (wall_minus_monotonic_ns(), clock.now_ns());
        for node in (0..self.ports.len() as u16).map(NodeId) {
            self.drain_colluder(node, checked_ns);
        }
        while !self.shared.stopping.load(Ordering::Relaxed) {
            let now_ns = clock.now_ns();
            let mut frames = 0;
            while frames < FRAMES_PER_TURN
                && let Some(()) = ring.next(|frame| {
                    let sent_ns = clock.at_monotonic(frame.wall_ns.wrapping_sub(wall_offset_ns));
                    if let Some(&from) = senders.get(&frame.link) {
                        self.take_in(from, sent_ns, now_ns, &frame.bytes[ETHERNET_HEADER_BYTES..]);
                    }
                })
            {
                frames += 1;
            }
            while let Some((at_ns, event)) = self.agenda.take_due(now_ns) {
                self.handle(at_ns, event);
            }
            for change in changes.try_iter() {
                self.network.apply(&change);
                self.fit_to_network();
            }
            if now_ns > checked_ns + CLOCK_CHECK_NS {
                (wall_offset_ns, checked_ns) = (wall_minus_monotonic_ns(), now_ns);
            }
            if frames == 0 && !self.shared.spin {
                ring.wait(clock.until(self.agenda.next_ns()).min(Duration::from_nanos(LONGEST_SLEEP_NS)));
            }
        }
        self.tally.dropped += ring.take_dropped().unwrap_or(0);
        self.tally
    }

    /// A detour adds routers.
    fn fit_to_network(&mut self) {
        let count = self.network.routers().len();
        self.routers.resize_with(count, RouterState::default);
        self.tally.probes_by_router.resize_with(count, ProbeCounter::default);
    }

    fn take_in(&mut self, from: NodeId, sent_ns: u64, now_ns: u64, packet: &[u8]) {
        if self.shared.is_measuring(sent_ns) {
            self.tally.lag_ns.saturating_record(now_ns.saturating_sub(sent_ns));
            self.tally.measured_bytes += packet.len() as u64;
        }
        if is_probe(packet) {
            self.tally.probes_by_node[from.index()].count(Instant::from_nanos(sent_ns));
        }
        self.route(from, sent_ns, packet);
    }

    fn route(&mut self, from: NodeId, sent_ns: u64, packet: &[u8]) {
        let port = &mut self.ports[from.index()];
        port.packets_sent += 1;
        // Each sender has its own luck, so an attacker's traffic does not shift an honest node's.
        let key = port.packets_sent << 16 | u64::from(from.0);
        let honest = !port.colludes;
        let Some(left_ns) = port.uplink.pass(sent_ns, packet.len(), self.network.profile().host_mbit_s)
        else {
            return self.note_loss(from, sent_ns, packet);
        };
        match self.network.send(from.into(), packet, key) {
            Fate::Host { host, trip, ttl } => self.carry(host, left_ns, trip, packet, Some(ttl)),
            Fate::Router(visit) => {
                self.schedule(
                    left_ns + visit.delay_ns,
                    Event::AtRouter { visit, honest, packet: packet.into() },
                );
            }
            Fate::Dropped => self.note_loss(from, sent_ns, packet),
        }
    }

    fn note_loss(&mut self, from: NodeId, sent_ns: u64, packet: &[u8]) {
        if let Some(datagram) = Datagram::parse(packet)
            && let Some(host) = self.network.host_at(*datagram.to.ip())
            && self.tally.losses.len() < MOST_LOSSES
        {
            self.tally.losses.push(Loss { from, to: self.member_at(host), sent_ns });
        }
    }

    fn member_at(&self, host: HostId) -> NodeId {
        NodeId(self.network.host(host).owner.0 as u16)
    }

    fn carry(&mut self, host: HostId, left_ns: u64, trip: Trip, packet: &[u8], ttl: Option<u8>) {
        let node = self.member_at(host);
        let age = |packet: &mut [u8]| ttl.into_iter().for_each(|ttl| packet::set_ttl(packet, ttl));
        // The venue's own datagrams take the same way to colluders as to anyone, or this thread's lag
        // would count against colluders alone.
        let intercepted = self.ports[node.index()].colluder.is_some()
            && Datagram::parse(packet).is_none_or(|datagram| datagram.to != self.network.host(host).socket());
        for due_ns in [Some(trip.delay_ns), trip.duplicate_ns].into_iter().flatten().map(|ns| left_ns + ns) {
            if intercepted {
                let mut packet = packet.to_vec();
                age(&mut packet);
                self.schedule(due_ns, Event::AtColluder { node, packet });
            } else {
                self.post(node, due_ns, packet, age);
            }
        }
    }

    fn post(&mut self, node: NodeId, due_ns: u64, packet: &[u8], edit: impl FnOnce(&mut [u8])) {
        let courier = node.index() % self.couriers.len();
        self.tally.dropped += u64::from(!self.couriers[courier].post(node, due_ns, packet, edit));
    }

    fn schedule(&mut self, at_ns: u64, event: Event) {
        self.tally.dropped += u64::from(!self.agenda.insert(at_ns, event));
    }

    fn handle(&mut self, at_ns: u64, event: Event) {
        let at = Instant::from_nanos(at_ns);
        match event {
            Event::AtRouter { visit, honest, packet } => {
                let router = visit.router.index();
                if honest {
                    self.tally.probes_by_router[router].count(at);
                }
                if let Some(reply) = self.network.answer(&visit, &packet, at_ns, &mut self.routers[router]) {
                    self.carry(reply.host, at_ns, reply.trip, &reply.packet, None);
                }
            }
            Event::AtColluder { node, packet } => {
                let colluder = self.ports[node.index()].colluder.as_mut();
                if colluder.is_none_or(|colluder| colluder.handle_packet(at, &packet) == Choice::Pass) {
                    self.post(node, at_ns, &packet, |_| {});
                }
                self.drain_colluder(node, at_ns);
            }
            Event::Whisper { node, packet } => {
                if let Some(colluder) = &mut self.ports[node.index()].colluder {
                    colluder.handle_whisper(at, packet);
                }
                self.drain_colluder(node, at_ns);
            }
            Event::Alarm(node) => {
                if self.ports[node.index()].alarm_ns.take_if(|alarm_ns| *alarm_ns == at_ns).is_some() {
                    self.drain_colluder(node, at_ns);
                }
            }
        }
    }

    fn drain_colluder(&mut self, node: NodeId, at_ns: u64) {
        let Some(mut colluder) = self.ports[node.index()].colluder.take() else { return };
        let outputs: Vec<_> =
            std::iter::from_fn(|| colluder.poll_output(Instant::from_nanos(at_ns))).collect();
        let wanted_ns = colluder.poll_timeout().map(|wanted| wanted.as_nanos().max(at_ns + 1));
        let port = &mut self.ports[node.index()];
        port.colluder = Some(colluder);
        if let Some(wanted_ns) = wanted_ns
            && port.alarm_ns.is_none_or(|alarm_ns| wanted_ns < alarm_ns)
        {
            port.alarm_ns = Some(wanted_ns);
            self.schedule(wanted_ns, Event::Alarm(node));
        }
        for output in outputs {
            match output {
                HostOutput::Packet(packet) => self.route(node, at_ns, &packet),
                HostOutput::Whisper { to, packet } => {
                    let line_ns = self.network.private_line_ns(node.into(), to.into());
                    self.schedule(at_ns + line_ns, Event::Whisper { node: to, packet });
                }
            }
        }
    }
}

fn is_probe(packet: &[u8]) -> bool {
    match packet.get(9) {
        Some(&ICMP) => packet.get(usize::from(packet[0] & 0xf) * 4) == Some(&ECHO_REQUEST),
        Some(&UDP) => Datagram::parse(packet).is_none(),
        _ => false,
    }
}
