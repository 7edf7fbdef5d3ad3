//! The router takes every frame that a host sends, and asks the model what becomes of it.
//!
//! Delays count from the kernel's timestamp of the frame, so this thread's own lag does not move a
//! delivery unless it outlasts the whole trip.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use evencast_colluders::{Fate as Choice, Host as Colluder, HostOutput};
use evencast_measure::ProbeCounter;
use evencast_netmodel::{Change, Fate, HostId, Network, RouterState, Trip, Visit, Wire, packet};
use evencast_netns::{ETHERNET_HEADER_BYTES, FrameRing, LinkIndex, wall_minus_monotonic_ns};
use evencast_types::{Instant, NodeId};
use evencast_world::Venue;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::agenda::Agenda;
use super::capture::Datagram;
use super::exchange::{Errand, Exchange};
use super::round::Counter;
use super::{LONGEST_SLEEP_NS, Record, Sent, Shared, courier};

const FRAMES_PER_TURN: usize = 32;
/// A router that sleeps is not woken for this long after its last work, so that one wake-up serves many packets. Stamps hide
/// that from the nodes, and most packets are for other machines, with milliseconds to spare.
const NAP: Duration = Duration::from_micros(200);
const CLOCK_CHECK_NS: u64 = 100_000_000;
const MOST_LOSSES: usize = 1 << 22;
const LARGEST_BUNDLE_BYTES: usize = 1 << 16;
/// One machine keeps each router's budget for replies. A probe that gets there sooner than this cannot
/// wait for that machine, so its sender's answers it from a copy of the budget.
const FAR_ROUTER_NS: u64 = 5_000_000;
const ICMP: u8 = 1;
const UDP: u8 = 17;
const ECHO_REQUEST: u8 = 8;

enum Event {
    AtRouter { visit: Visit, counts: bool, answers: bool, packet: Vec<u8> },
    AtColluder { node: NodeId, packet: Vec<u8> },
    Whisper { node: NodeId, packet: Vec<u8> },
    Alarm(NodeId),
}

/// What the model knows of one member's attachment.
#[derive(Default)]
struct Port {
    machine: u16,
    /// The member that it sends for.
    principal: NodeId,
    colludes: bool,
    /// Set while it attacks below the protocol, if it is on this machine.
    colluder: Option<Box<dyn Colluder>>,
    alarm_ns: Option<u64>,
    uplink: Wire,
    packets_sent: u64,
}

/// One of the venue's datagrams that the model lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub from: NodeId,
    pub to: NodeId,
    pub sent_ns: u64,
}

pub(super) struct Router {
    shared: Arc<Shared>,
    network: Network,
    ports: Vec<Port>,
    routers: Vec<RouterState>,
    rounds: Vec<Counter>,
    agenda: Agenda<Event>,
    exchange: Option<Exchange>,
    /// When this turn of the loop began.
    now_ns: u64,
    record: Record,
    sent: Sent,
}

impl Router {
    /// `colluders` has an entry for each hosted member.
    pub fn new(
        shared: Arc<Shared>,
        venue: &Venue,
        colluders: impl Iterator<Item = Option<Box<dyn Colluder>>>,
        rounds: Vec<Counter>,
        exchange: Option<Exchange>,
    ) -> Self {
        let port = |(&machine, id)| {
            let principal = venue.principal(NodeId(id));
            Port { machine, principal, colludes: venue.colludes[principal.index()], ..Port::default() }
        };
        let mut ports: Vec<_> = venue.machines.iter().zip(0..).map(port).collect();
        shared
            .hosted
            .nodes()
            .zip(colluders)
            .for_each(|(node, colluder)| ports[node.index()].colluder = colluder);
        let record =
            Record { probes_by_node: vec![ProbeCounter::default(); ports.len()], ..Record::default() };
        let (network, routers, agenda) = (venue.network.clone(), Vec::new(), Agenda::new());
        let mut router = Self {
            shared,
            network,
            ports,
            routers,
            rounds,
            agenda,
            exchange,
            now_ns: 0,
            record,
            sent: Sent::default(),
        };
        router.fit_to_network();
        router
    }

    pub fn run(mut self, mut ring: FrameRing, links: &[LinkIndex], changes: &Receiver<Change>) -> Record {
        let clock = self.shared.clock;
        let senders: FxHashMap<LinkIndex, NodeId> =
            links.iter().copied().zip(self.shared.hosted.hosts()).collect();
        let (mut wall_offset_ns, mut checked_ns) = (wall_minus_monotonic_ns(), clock.now_ns());
        let mut bundle = vec![0; LARGEST_BUNDLE_BYTES];
        for node in self.shared.hosted.nodes() {
            self.drain_colluder(node, checked_ns);
        }
        let takes_naps = self.exchange.is_some() && self.shared.inlets.iter().all(Option::is_some);
        let mut has_worked = false;
        while !self.shared.stopping.load(Ordering::Relaxed) {
            let now_ns = clock.now_ns();
            self.now_ns = now_ns;
            let mut frames = 0;
            while frames < FRAMES_PER_TURN
                && let Some(()) = ring.next(|frame| {
                    let sent_ns = clock.at_monotonic(frame.wall_ns.wrapping_sub(wall_offset_ns));
                    if let Some(&from) = senders.get(&frame.link) {
                        self.take_in(from, sent_ns, &frame.bytes[ETHERNET_HEADER_BYTES..]);
                    }
                })
            {
                frames += 1;
            }
            while let Some((at_ns, event)) = self.agenda.take_due(now_ns) {
                self.handle(at_ns, event);
            }
            let had_bundle = self.trade_bundles(&mut bundle);
            for change in changes.try_iter() {
                self.network.apply(&change);
                self.fit_to_network();
            }
            if now_ns > checked_ns + CLOCK_CHECK_NS {
                (wall_offset_ns, checked_ns) = (wall_minus_monotonic_ns(), now_ns);
                self.sent.bytes_to_machines = self.exchange.as_ref().map_or(0, |it| it.bytes_sent);
                *self.shared.sent.lock() = self.sent;
            }
            let is_idle = frames == 0 && !had_bundle;
            has_worked |= !is_idle;
            if is_idle && self.shared.spin {
                courier::stand_in(self.rounds.iter().map(Counter::round), now_ns);
            } else if is_idle && takes_naps && std::mem::take(&mut has_worked) {
                std::thread::sleep(NAP);
            } else if is_idle {
                let next_ns = self
                    .exchange
                    .as_ref()
                    .map_or(u64::MAX, Exchange::next_send_ns)
                    .min(self.agenda.next_ns());
                let limit = clock.until(next_ns).min(Duration::from_nanos(LONGEST_SLEEP_NS));
                ring.wait_with(self.exchange.as_ref().map(AsFd::as_fd), limit);
            }
        }
        self.record.traffic.dropped += ring.take_dropped().unwrap_or(0);
        self.record.traffic.bundles = self.exchange.map(|exchange| exchange.tally).unwrap_or_default();
        self.record
    }

    /// False if no bundle has come.
    fn trade_bundles(&mut self, buffer: &mut [u8]) -> bool {
        let Some(exchange) = &mut self.exchange else { return false };
        exchange.is_measuring = self.shared.is_measuring(self.now_ns);
        exchange.send_due(self.now_ns);
        let Some(errands) = exchange.receive(self.now_ns, buffer) else { return false };
        errands.for_each(|(errand, packet)| self.run_errand(errand, packet, |_| {}));
        true
    }

    /// Has the hub of `machine`, which may be this one, run the errand by `due_ns`.
    fn dispatch(
        &mut self,
        machine: u16,
        due_ns: u64,
        errand: Errand,
        packet: &[u8],
        edit: impl FnOnce(&mut [u8]),
    ) {
        match self.exchange.as_mut().filter(|exchange| exchange.place() != machine) {
            Some(exchange) => exchange.post(machine, (self.now_ns, due_ns), errand, packet, edit),
            None => self.run_errand(errand, packet, edit),
        }
    }

    fn run_errand(&mut self, errand: Errand, packet: &[u8], edit: impl FnOnce(&mut [u8])) {
        match errand {
            Errand::Deliver { host, due_ns } => self.deliver(HostId(host), due_ns, packet, edit),
            Errand::Visit { from, key, left_ns, answers } => {
                if from.index() < self.ports.len()
                    && let Fate::Router(visit) = self.network.send(from.into(), packet, key)
                {
                    let counts = !self.ports[from.index()].colludes;
                    self.schedule(
                        left_ns + visit.delay_ns,
                        Event::AtRouter { visit, counts, answers, packet: packet.into() },
                    );
                }
            }
            Errand::Whisper { node, due_ns } if self.shared.hosted.has(node) => {
                self.schedule(due_ns, Event::Whisper { node, packet: packet.into() });
            }
            Errand::Lost(loss) if self.record.losses.len() < MOST_LOSSES => self.record.losses.push(loss),
            Errand::Whisper { .. } | Errand::Lost(_) => {}
        }
    }

    /// A detour adds routers.
    fn fit_to_network(&mut self) {
        let count = self.network.routers().len();
        self.routers.resize_with(count, RouterState::default);
        self.record.probes_by_router.resize_with(count, ProbeCounter::default);
    }

    fn take_in(&mut self, from: NodeId, sent_ns: u64, packet: &[u8]) {
        self.sent.packets += 1;
        self.sent.bytes += packet.len() as u64;
        if self.shared.is_measuring(sent_ns) {
            self.record.traffic.lag.add(self.now_ns.saturating_sub(sent_ns));
            self.record.traffic.bytes += packet.len() as u64;
        }
        if is_probe(packet) {
            self.record.probes_by_node[from.index()].count(Instant::from_nanos(sent_ns));
        }
        self.route(from, sent_ns, packet);
    }

    fn route(&mut self, from: NodeId, sent_ns: u64, packet: &[u8]) {
        let port = &mut self.ports[from.index()];
        port.packets_sent += 1;
        // Each sender has its own luck, so an attacker's traffic does not shift an honest node's.
        let key = port.packets_sent << 16 | u64::from(from.0);
        let Some(left_ns) = port.uplink.pass(sent_ns, packet.len(), self.network.profile().host_mbit_s)
        else {
            return self.note_loss(from, sent_ns, packet);
        };
        match self.network.send(from.into(), packet, key) {
            Fate::Host { host, trip, ttl } => self.carry(host, left_ns, trip, packet, Some(ttl)),
            Fate::Router(visit) => self.visit(from, key, left_ns, visit, packet),
            Fate::Dropped => self.note_loss(from, sent_ns, packet),
        }
    }

    fn visit(&mut self, from: NodeId, key: u64, left_ns: u64, visit: Visit, packet: &[u8]) {
        let (port, at_ns) = (&self.ports[from.index()], left_ns + visit.delay_ns);
        let keeper = (visit.router.index() % self.exchange.as_ref().map_or(1, Exchange::machines)) as u16;
        // A router does not go down with the machine that keeps its budget.
        let is_kept_elsewhere =
            keeper != port.machine && self.exchange.as_ref().is_some_and(|it| it.hears(keeper, self.now_ns));
        let counts = !port.colludes && !is_kept_elsewhere;
        // An answer that needs no budget must not wait for a machine that may be starved.
        let answers_there = visit.delay_ns >= FAR_ROUTER_NS && self.network.is_rationed(&visit, packet);
        if is_kept_elsewhere {
            let errand = Errand::Visit { from, key, left_ns, answers: answers_there };
            self.dispatch(keeper, if answers_there { at_ns } else { u64::MAX }, errand, packet, |_| {});
        }
        if !is_kept_elsewhere || !answers_there {
            self.schedule(at_ns, Event::AtRouter { visit, counts, answers: true, packet: packet.into() });
        }
    }

    fn note_loss(&mut self, from: NodeId, sent_ns: u64, packet: &[u8]) {
        if let Some(datagram) = Datagram::parse(packet)
            && let Some(host) = self.network.host_at(*datagram.to.ip())
        {
            let to = self.member_at(host);
            self.dispatch(
                self.ports[to.index()].machine,
                u64::MAX,
                Errand::Lost(Loss { from: self.ports[from.index()].principal, to, sent_ns }),
                &[],
                |_| {},
            );
        }
    }

    fn member_at(&self, host: HostId) -> NodeId {
        NodeId(self.network.host(host).owner.0 as u16)
    }

    fn carry(&mut self, host: HostId, left_ns: u64, trip: Trip, packet: &[u8], ttl: Option<u8>) {
        let machine = self.ports[self.member_at(host).index()].machine;
        let age = |packet: &mut [u8]| ttl.into_iter().for_each(|ttl| packet::set_ttl(packet, ttl));
        for due_ns in [Some(trip.delay_ns), trip.duplicate_ns].into_iter().flatten().map(|ns| left_ns + ns) {
            self.dispatch(machine, due_ns, Errand::Deliver { host: host.0, due_ns }, packet, age);
        }
    }

    fn deliver(&mut self, host: HostId, due_ns: u64, packet: &[u8], edit: impl FnOnce(&mut [u8])) {
        if host.index() >= self.network.hosts().len() || !self.shared.hosted.has(self.member_at(host)) {
            return;
        }
        let node = self.member_at(host);
        // The venue's own datagrams take the same way to colluders as to anyone, or this thread's lag
        // would count against colluders alone.
        let intercepted = self.ports[node.index()].colluder.is_some()
            && Datagram::parse(packet).is_none_or(|datagram| datagram.to != self.network.host(host).socket());
        if intercepted {
            let mut packet = packet.to_vec();
            edit(&mut packet);
            self.schedule(due_ns, Event::AtColluder { node, packet });
        } else {
            self.post(node, due_ns, packet, edit);
        }
    }

    fn post(&mut self, node: NodeId, due_ns: u64, packet: &[u8], edit: impl FnOnce(&mut [u8])) {
        let round = self.shared.hosted.rank(node) % self.rounds.len();
        self.record.traffic.dropped += u64::from(!self.rounds[round].post(node, due_ns, packet, edit));
    }

    fn schedule(&mut self, at_ns: u64, event: Event) {
        self.record.traffic.dropped += u64::from(!self.agenda.insert(at_ns, event));
    }

    fn handle(&mut self, at_ns: u64, event: Event) {
        let at = Instant::from_nanos(at_ns);
        match event {
            Event::AtRouter { visit, counts, answers, packet } => {
                let router = visit.router.index();
                if counts {
                    self.record.probes_by_router[router].count(at);
                }
                if let Some(reply) = self.network.answer(&visit, &packet, at_ns, &mut self.routers[router])
                    && answers
                {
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
                    let due_ns = at_ns + self.network.private_line_ns(node.into(), to.into());
                    self.dispatch(
                        self.ports[to.index()].machine,
                        due_ns,
                        Errand::Whisper { node: to, due_ns },
                        &packet,
                        |_| {},
                    );
                }
            }
        }
    }
}

pub(super) fn is_probe(packet: &[u8]) -> bool {
    match packet.get(9) {
        Some(&ICMP) => packet.get(usize::from(packet[0] & 0xf) * 4) == Some(&ECHO_REQUEST),
        Some(&UDP) => Datagram::parse(packet).is_none(),
        _ => false,
    }
}
