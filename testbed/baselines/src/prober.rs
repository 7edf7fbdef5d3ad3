//! The baselines that believe what they measure: `direct-ping` and `last-hop`.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::packet::{ReplyKind, Tag, echo_probe, parse_reply};
use evencast_distance::{Estimator, Output, Probe, ProbeId, Readiness, Verdict};
use evencast_types::{Instant, NodeId, Roster};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::trace::{Method, Timing, Trace, TraceReply};

/// The probe rates are those that the product is held to: 500 a second at most, and 50 on average.
const FIRST_ROUND_GAP: Duration = Duration::from_millis(2);
const LATER_GAP: Duration = Duration::from_millis(20);
/// Lets a Linux router, which answers a prober once a second, refill its budget between rounds.
const REST: Duration = Duration::from_secs(6);
const PATIENCE: Duration = Duration::from_secs(1);

struct Peer {
    address: Ipv4Addr,
    trace: Trace,
    timing: Option<Timing>,
    measured_once: bool,
}

struct InFlight {
    peer: NodeId,
    left: Instant,
}

/// Measures every peer over and over. A peer is in one place at a time (`waiting`, `resting` or
/// `in_flight`), so the roster bounds them all.
pub(crate) struct Prober {
    method: Method,
    me: NodeId,
    address: Ipv4Addr,
    rng: ChaCha8Rng,
    sequence: u32,
    peers: FxHashMap<NodeId, Peer>,
    waiting: VecDeque<NodeId>,
    resting: VecDeque<(Instant, NodeId)>,
    in_flight: FxHashMap<u32, InFlight>,
    deadlines: VecDeque<(Instant, u32)>,
    next_probe: Instant,
    output: Option<Probe>,
    unmeasured: usize,
    readiness: Readiness,
    revision: u64,
}

impl Prober {
    pub fn new(method: Method, me: NodeId, roster: Arc<Roster>, seed: [u8; 32], now: Instant) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let mut prober = Self {
            method,
            me,
            address: Ipv4Addr::UNSPECIFIED,
            sequence: rng.random(),
            rng,
            peers: FxHashMap::default(),
            waiting: VecDeque::new(),
            resting: VecDeque::new(),
            in_flight: FxHashMap::default(),
            deadlines: VecDeque::new(),
            next_probe: now,
            output: None,
            unmeasured: 0,
            readiness: Readiness::Surveying,
            revision: 0,
        };
        prober.set_roster(now, roster);
        prober
    }

    fn handle_answer(&mut self, now: Instant, id: NodeId, answer: TraceReply) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.trace.handle_answer(answer);
        if peer.trace.next_ttl().is_some() {
            self.waiting.push_back(id);
            return;
        }
        peer.timing = peer.trace.best().or(peer.timing);
        peer.trace = Trace::new(self.method);
        self.revision += 1;
        self.resting.push_back((now + REST, id));
        if !std::mem::replace(&mut peer.measured_once, true) {
            self.unmeasured -= 1;
        }
        if self.unmeasured == 0 {
            self.readiness = Readiness::Fair;
        }
    }

    fn send_probe(&mut self, now: Instant) {
        let Some(id) = self.waiting.pop_front() else { return };
        let peer = &self.peers[&id];
        let ttl = peer.trace.next_ttl().expect("a finished trace is replaced at once");
        // Ping and traceroute number their probes, so anyone who sees one can guess the next.
        self.sequence = self.sequence.wrapping_add(1);
        let tag = Tag(self.sequence);
        let packet = echo_probe(self.address, peer.address, ttl, tag);
        self.output = Some(Probe { id: ProbeId(tag.0.into()), packet });
        self.in_flight.insert(tag.0, InFlight { peer: id, left: now });
        self.deadlines.push_back((now + PATIENCE, tag.0));
        self.next_probe = now + if self.unmeasured > 0 { FIRST_ROUND_GAP } else { LATER_GAP };
    }
}

impl Estimator for Prober {
    fn set_roster(&mut self, _now: Instant, roster: Arc<Roster>) {
        let mut known = std::mem::take(&mut self.peers);
        for member in roster.members() {
            let address = *member.address.ip();
            if member.id == self.me {
                self.address = address;
                continue;
            }
            let peer = known.remove(&member.id).filter(|peer| peer.address == address);
            let fresh =
                || Peer { address, trace: Trace::new(self.method), timing: None, measured_once: false };
            self.peers.insert(member.id, peer.unwrap_or_else(fresh));
        }
        self.waiting = roster.ids().iter().copied().filter(|&id| id != self.me).collect();
        self.waiting.make_contiguous().shuffle(&mut self.rng);
        self.resting.clear();
        self.in_flight.clear();
        self.unmeasured = self.peers.values().filter(|peer| !peer.measured_once).count();
        if self.unmeasured == 0 {
            self.readiness = Readiness::Fair;
        }
        self.revision += 1;
    }

    fn handle_icmp(&mut self, arrived: Instant, packet: &[u8]) {
        let Some(reply) = parse_reply(packet) else { return };
        let Entry::Occupied(probe) = self.in_flight.entry(reply.tag.0) else { return };
        if self.peers[&probe.get().peer].address != reply.target {
            return;
        }
        let probe = probe.remove();
        let timing = Timing { round_trip: arrived - probe.left, from: reply.from };
        let answer = match reply.kind {
            ReplyKind::Echo => TraceReply::Target { timing, ttl_left: reply.ttl },
            ReplyKind::Expired => TraceReply::Router(timing),
            ReplyKind::Unreachable(_) => TraceReply::Silence,
        };
        self.handle_answer(arrived, probe.peer, answer);
    }

    fn handle_probe_sent(&mut self, id: ProbeId, left: Instant) {
        if let Some(probe) = self.in_flight.get_mut(&(id.0 as u32)) {
            probe.left = left;
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, tag)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if let Some(probe) = self.in_flight.remove(&tag) {
                self.handle_answer(now, probe.peer, TraceReply::Silence);
            }
        }
        // The first round goes first, so that a large venue becomes ready.
        while self.unmeasured == 0 || self.waiting.is_empty() {
            let Some((_, id)) = self.resting.pop_front_if(|(until, _)| *until <= now) else { break };
            self.waiting.push_back(id);
        }
        if self.next_probe <= now && self.output.is_none() {
            self.send_probe(now);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let work = match self.waiting.is_empty() {
            true => self.resting.front().map(|(until, _)| *until),
            false => Some(self.next_probe),
        };
        work.into_iter().chain(self.deadlines.front().map(|(deadline, _)| *deadline)).min()
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.output.take().map(Output::Probe)
    }

    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        Some(self.peers.get(&peer)?.timing?.round_trip / 2)
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn readiness(&self) -> Readiness {
        self.readiness
    }

    fn verdict(&self, peer: NodeId) -> Verdict {
        Verdict {
            one_way_us: self.one_way(peer).map(|delay| delay.as_micros() as u64),
            anchor: self.peers.get(&peer).and_then(|peer| peer.timing).map(|timing| timing.from),
            evidence: "it answered, and nothing was checked".into(),
            ..Verdict::default()
        }
    }
}
