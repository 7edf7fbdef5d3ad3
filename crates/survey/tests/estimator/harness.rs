//! A venue of estimators on the network model, in virtual time, with probes and notes but no orders.
#![allow(dead_code, reason = "each test binary uses a part")]

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Estimator, Output, Readiness};
use evencast_estimator::Distances;
use evencast_netmodel::{Fate, HostId, Map, Network, Profile, RouterState, Visit, packet};
use evencast_survey::note::Note;
use evencast_types::{Instant, Member, NodeId, PrefixNote, PublicKey, Roster, Rules};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Wake,
    Icmp(Vec<u8>),
    Visit(Vec<u8>),
    Note(NodeId, Vec<u8>),
    /// A probe has reached the host, with this TTL left.
    Probe(Vec<u8>, u8),
}

/// What a host sends back, and how much later, for a probe that reached it with some TTL left.
pub type Host = Box<dyn FnMut(HostId, &[u8], u8) -> Option<(Vec<u8>, Duration)>>;

pub struct Venue {
    pub network: Network,
    pub roster: Arc<Roster>,
    pub nodes: Vec<Option<Distances>>,
    pub routers: Vec<RouterState>,
    pub now: Instant,
    pub fair_at: Vec<Option<Instant>>,
    pub probes: Vec<u64>,
    pub busiest_node_second: u32,
    pub notes: u64,
    pub votes: usize,
    pub host: Host,
    /// Nodes whose notes are all dropped.
    pub mute: Vec<bool>,
    /// Nodes whose firewall drops ICMP.
    pub deaf: Vec<bool>,
    wakes: Vec<Instant>,
    seconds: Vec<(u64, u32)>,
    events: BinaryHeap<Reverse<(Instant, u64, u32, Event)>>,
    serial: u64,
    visits: HashMap<u64, Visit>,
}

pub fn network(profile: Profile, nodes: usize, seed: u64) -> Network {
    Network::generate(Map::built_in(), profile, nodes, seed)
}

/// It vouches for every subnet and its last link, so members are credited as far as their last routers.
pub fn roster(network: &Network, ids: impl IntoIterator<Item = usize>) -> Arc<Roster> {
    roster_vouching(network, ids, true)
}

/// It names only the clouds' landmarks, so no last link is credited.
pub fn bare_roster(network: &Network, ids: impl IntoIterator<Item = usize>) -> Arc<Roster> {
    roster_vouching(network, ids, false)
}

fn roster_vouching(network: &Network, ids: impl IntoIterator<Item = usize>, pinned: bool) -> Arc<Roster> {
    let member = |index: usize| {
        let key = PublicKey(*blake3::hash(&index.to_le_bytes()).as_bytes());
        let gateway = Some(network.subnet_of(HostId(index as u32)).gateway);
        let address = network.host(HostId(index as u32)).socket();
        Member { id: NodeId(index as u16), name: index.to_string(), keys: vec![key], address, gateway }
    };
    let noted = network.subnets().iter().filter(|subnet| pinned || subnet.landmark.is_some());
    let notes = noted.map(|subnet| {
        let router = network.router(subnet.router);
        // A detour's own router becomes the hop before.
        let extra_ns = if router.detour.extra_hop { 0 } else { router.detour.extra_ns };
        let last_link = pinned.then(|| Duration::from_nanos((router.uplink_ns + extra_ns).into()));
        PrefixNote {
            prefix: subnet.prefix,
            pinned,
            last_link,
            anchors: Vec::from_iter(subnet.landmark.map(evencast_types::Anchor::beside)),
            ..PrefixNote::default()
        }
    });
    let members = ids.into_iter().map(member).collect();
    Arc::new(Roster::new("test".into(), [7; 32], Rules::default(), members, notes.collect()).unwrap())
}

impl Venue {
    /// No node runs yet.
    pub fn idle(network: Network, roster: Arc<Roster>) -> Self {
        let hosts = network.hosts().len();
        Self {
            routers: vec![RouterState::default(); network.routers().len()],
            network,
            roster,
            nodes: (0..hosts).map(|_| None).collect(),
            now: Instant::from_nanos(1_000_000_000),
            fair_at: vec![None; hosts],
            probes: vec![0; hosts],
            busiest_node_second: 0,
            notes: 0,
            votes: 0,
            host: Box::new(|_, probe, _| Some((packet::host_reply(probe)?, Duration::ZERO))),
            mute: vec![false; hosts],
            deaf: vec![false; hosts],
            wakes: vec![Instant::NEVER; hosts],
            seconds: vec![(0, 0); hosts],
            events: BinaryHeap::new(),
            serial: 0,
            visits: HashMap::new(),
        }
    }

    /// The first `members` hosts start together.
    pub fn cold(network: Network, members: usize) -> Self {
        let roster = roster(&network, 0..members);
        let mut venue = Self::idle(network, roster);
        venue.start_all(|anchors| anchors);
        venue
    }

    /// The same, with a venue file that vouches for nobody.
    pub fn bare(network: Network, members: usize) -> Self {
        let roster = bare_roster(&network, 0..members);
        let mut venue = Self::idle(network, roster);
        venue.start_all(|anchors| anchors);
        venue
    }

    pub fn start_all(&mut self, adapt: impl Fn(Distances) -> Distances) {
        let ids = self.roster.ids().to_vec();
        for &id in &ids {
            self.nodes[id.index()] = Some(adapt(self.fresh(id, None)));
        }
        for &id in &ids {
            self.input(id.index(), |node, now| {
                ids.iter().filter(|&&it| it != id).for_each(|&it| node.handle_peer_up(now, it))
            });
        }
    }

    fn fresh(&self, id: NodeId, saved: Option<&[u8]>) -> Distances {
        let seed = blake3::hash(format!("{id} {:?}", self.now).as_bytes());
        Distances::new(id, self.roster.clone(), *seed.as_bytes(), saved, self.now)
    }

    /// Starts or restarts one node in a running venue.
    pub fn start(&mut self, index: usize, saved: Option<&[u8]>) {
        let id = NodeId(index as u16);
        (self.nodes[index], self.fair_at[index]) = (Some(self.fresh(id, saved)), None);
        for other in self.running().into_iter().filter(|&other| other != index) {
            self.input(other, |node, now| node.handle_peer_up(now, id));
            self.input(index, |node, now| node.handle_peer_up(now, NodeId(other as u16)));
        }
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.roster = roster.clone();
        for index in self.running() {
            self.input(index, |node, now| node.set_roster(now, roster.clone()));
        }
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].is_some()).collect()
    }

    pub fn node(&self, index: usize) -> &Distances {
        self.nodes[index].as_ref().expect("the node is running")
    }

    fn schedule(&mut self, delay_ns: u64, host: HostId, event: Event) {
        self.serial += 1;
        self.events.push(Reverse((self.now + Duration::from_nanos(delay_ns), self.serial, host.0, event)));
    }

    pub fn input(&mut self, index: usize, input: impl FnOnce(&mut Distances, Instant)) {
        let Some(node) = self.nodes[index].as_mut() else { return };
        input(node, self.now);
        let from = HostId(index as u32);
        while let Some(output) = self.nodes[index].as_mut().and_then(|node| node.poll_output()) {
            match output {
                Output::NoteFrom { .. } | Output::SourcePort { .. } => {}
                Output::Probe(probe) => {
                    self.nodes[index].as_mut().unwrap().handle_probe_sent(probe.id, self.now);
                    let (second, count) = (self.now.as_nanos() / 1_000_000_000, &mut self.seconds[index]);
                    *count = (second, if count.0 == second { count.1 + 1 } else { 1 });
                    self.busiest_node_second = self.busiest_node_second.max(count.1);
                    self.probes[index] += 1;
                    self.transmit(from, probe.packet, 0, true);
                }
                Output::Note { to, bytes } => {
                    assert!(bytes.len() <= evencast_distance::MAX_NOTE_BYTES);
                    self.notes += 1;
                    if let Some(Note::Votes { votes, .. }) = Note::decode(&bytes) {
                        self.votes += votes.len();
                    }
                    let to = HostId(to.0.into());
                    if let Some(trip) = self.network.carry(from, to, self.notes).filter(|_| !self.mute[index])
                    {
                        self.schedule(trip.delay_ns, to, Event::Note(NodeId(index as u16), bytes));
                    }
                }
            }
        }
        if self.node(index).readiness() == Readiness::Fair {
            self.fair_at[index].get_or_insert(self.now);
        }
        if let Some(at) = self.node(index).poll_timeout().filter(|&at| at < self.wakes[index]) {
            self.wakes[index] = at.max(self.now);
            self.schedule((at - self.now).as_nanos() as u64, from, Event::Wake);
        }
    }

    fn transmit(&mut self, from: HostId, bytes: Vec<u8>, wait_ns: u64, is_probe: bool) {
        self.serial += 1;
        match self.network.send(from, &bytes, self.serial) {
            Fate::Host { host, trip, ttl } => {
                let mut bytes = bytes;
                packet::set_ttl(&mut bytes, ttl);
                let event = if is_probe { Event::Probe(bytes, ttl) } else { Event::Icmp(bytes) };
                self.schedule(wait_ns + trip.delay_ns, host, event);
            }
            Fate::Router(visit) => {
                self.schedule(wait_ns + visit.delay_ns, from, Event::Visit(bytes));
                self.visits.insert(self.serial, visit);
            }
            Fate::Dropped => {}
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.events.peek().is_some_and(|next| next.0.0 <= end) {
            let Reverse((at, serial, host, event)) = self.events.pop().unwrap();
            let index = host as usize;
            self.now = at;
            match event {
                Event::Wake if self.wakes[index] != at => {}
                Event::Wake => {
                    self.wakes[index] = Instant::NEVER;
                    self.input(index, |node, now| node.handle_timeout(now));
                }
                Event::Icmp(_) if self.deaf[index] => {}
                Event::Icmp(bytes) => self.input(index, |node, now| node.handle_icmp(now, &bytes)),
                Event::Visit(bytes) => {
                    let visit = self.visits.remove(&serial).unwrap();
                    let state = &mut self.routers[visit.router.index()];

                    if let Some(reply) = self.network.answer(&visit, &bytes, at.as_nanos(), state) {
                        self.schedule(reply.trip.delay_ns, reply.host, Event::Icmp(reply.packet));
                    }
                }
                Event::Note(from, bytes) => {
                    self.input(index, |node, now| node.handle_note(now, from, &bytes))
                }
                Event::Probe(bytes, ttl) => {
                    if let Some((reply, wait)) = (self.host)(HostId(host), &bytes, ttl) {
                        self.transmit(HostId(host), reply, wait.as_nanos() as u64, false);
                    }
                }
            }
        }
        self.now = end;
    }

    /// How long it took until `done`, looking ten times a second. `None` if not within `limit`.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Option<Duration> {
        let start = self.now;
        while !done(self) {
            if self.now - start >= limit {
                return None;
            }
            self.run(Duration::from_millis(100));
        }
        Some(self.now - start)
    }

    pub fn all_fair(&self) -> bool {
        self.nodes.iter().zip(&self.fair_at).all(|(node, at)| node.is_none() || at.is_some())
    }

    /// The estimate, less half the true round trip to the peer's last router.
    pub fn error_us(&self, from: usize, to: usize) -> i64 {
        let estimate = self.node(from).one_way(NodeId(to as u16)).unwrap_or_default();
        let truth_ns = self.network.last_router_ns(HostId(from as u32), HostId(to as u32));
        (estimate.as_nanos() as i64 - truth_ns as i64) / 1000
    }

    /// From every running node to each peer that `counts`, in ascending order.
    pub fn errors_us(&self, counts: impl Fn(HostId) -> bool) -> Vec<i64> {
        let peers: Vec<_> =
            self.roster.ids().iter().map(|id| id.index()).filter(|&to| counts(HostId(to as u32))).collect();
        let pairs = self.running().into_iter().flat_map(|from| peers.iter().map(move |&to| (from, to)));
        let mut errors: Vec<_> =
            pairs.filter(|(from, to)| from != to).map(|(from, to)| self.error_us(from, to)).collect();
        errors.sort_unstable();
        errors
    }

    pub fn busiest_router_second(&self) -> u32 {
        self.routers.iter().map(RouterState::busiest_second).max().unwrap_or(0)
    }
}

pub fn quantile<T: Copy>(sorted: &[T], share: f64) -> T {
    sorted[((sorted.len() - 1) as f64 * share) as usize]
}
