//! Nodes on a line, a wire between each two, and a disk that takes half a millisecond.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Estimator, FixedDelays};
use evencast_ideal::Tape;
use evencast_proto::batch::Batch;
use evencast_proto::notice::Notice;
use evencast_proto::wire::Release;
use evencast_proto::{
    BurstId, Core, MAX_DATAGRAM_BYTES, Mark, Output, Production, Record, RoutePolicy, SecretKey, Setup, Tap,
    WireCosts,
};
use evencast_types::{Instant, Member, NodeId, Now, OrderId, Refusal, Roster, Rules, Sequence, WallTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::memory_store::MemoryStore;
use crate::taping::succeeding;

const TAPE_STEP: Duration = ms(25);
/// A log syncs this often when nothing waits for it.
const LAZY_SYNC: Duration = ms(500);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}

pub fn key(node: usize) -> SecretKey {
    SecretKey::from_bytes(blake3::hash(&node.to_le_bytes()).into())
}

pub fn member(node: usize) -> Member {
    let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1000 + node as u16);
    Member { id: id(node), name: node.to_string(), keys: vec![key(node).public()], address, gateway: None }
}

pub fn roster(members: Vec<Member>, rules: Rules) -> Arc<Roster> {
    Arc::new(
        Roster::new("test".into(), [7; 32], rules, members, Vec::new())
            .unwrap()
            .with_wire(evencast_types::WireSwitch::NEWEST),
    )
}

enum Event {
    Leave { to: usize, datagram: Vec<u8> },
    Arrive { datagram: Vec<u8> },
    Durable(Mark),
    Sent(BurstId),
}

pub struct Node {
    pub core: Option<Core<Production, MemoryStore>>,
    pub secret: SecretKey,
    /// What a start finds. Tests cut it to lose a disk.
    pub disk: Vec<Record>,
    pub clock_step_ns: i64,
    /// What its next start runs.
    pub release: Release,
    /// When each batch became readable at this host.
    pub reads: Vec<(Instant, Batch)>,
    /// Those that its clerk has had, with when each came.
    pub notices: Vec<(Now, Notice)>,
    pub(crate) tap: Tap<Production>,
    restored: usize,
    /// How many records its disk has been given, and how many its clerk has seen.
    pub(crate) synced: usize,
    pub(crate) observed: usize,
    run: u32,
}

pub struct Net {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub roster: Arc<Roster>,
    pub route: RoutePolicy,
    /// Without it no reads are seen, and sessions are as in production.
    pub is_tapped: bool,
    pub sync_time: Duration,
    /// One node whose syncs take this long instead.
    pub slow_disk: Option<(usize, Duration)>,
    /// What nodes are told of their links. The wires are no slower for it.
    pub link_mbit_s: u32,
    /// How much of the way to each peer earns no credit.
    pub uncredited: Duration,
    /// What a node's estimator is, given those credits.
    pub estimator: Box<dyn Fn(FixedDelays) -> Box<dyn Estimator>>,
    pub loss: f64,
    /// The share of datagrams that also come a second time, up to 10 ms later.
    pub duplication: f64,
    /// Whether datagrams pass from one node to another.
    pub passes: Box<dyn Fn(usize, usize) -> bool>,
    /// If set, every datagram that arrives is kept here with its receiver.
    pub recording: Option<Vec<(usize, Vec<u8>)>>,
    pub rng: ChaCha8Rng,
    pub places_us: Vec<u64>,
    /// How much slower than half the round trip the way in to each node is, and how much quicker the way out.
    pub lopsided_us: Vec<u64>,
    /// When a datagram comes out of any queue on its way, given its sender, its receiver and when it would have come.
    pub queued_until: Box<dyn Fn(usize, usize, Instant) -> Instant>,
    /// If set, it says in place of `passes` whether clerks and replicas hear each other.
    pub tape_passes: Option<Box<dyn Fn(usize, usize) -> bool>>,
    /// Both are there from the first start on.
    pub(crate) tape: Option<Tape>,
    pub(crate) newest_roster: Option<Arc<Roster>>,
    tape_at: Instant,
    lazy_sync_at: Instant,
    events: BTreeMap<(Instant, u64), (usize, u32, Event)>,
    count: u64,
}

impl Net {
    /// Five cities of unequal size, up to 120 ms apart.
    pub fn new(nodes: usize, seed: u64) -> Self {
        let roster = roster((0..nodes).map(member).collect(), Rules::default());
        let node = |node| Node {
            core: None,
            secret: key(node),
            disk: Vec::new(),
            clock_step_ns: 0,
            release: Release::THIS,
            reads: Vec::new(),
            notices: Vec::new(),
            tap: Tap::new(id(node), key(node), roster.clone()),
            restored: 0,
            synced: 0,
            observed: 0,
            run: 0,
        };
        Self {
            now: Instant::from_nanos(1_000_000_000),
            nodes: (0..nodes).map(node).collect(),
            roster,
            route: RoutePolicy::Auto,
            is_tapped: true,
            sync_time: ms(1) / 2,
            slow_disk: None,
            link_mbit_s: 25_000,
            uncredited: Duration::ZERO,
            estimator: Box::new(|delays| Box::new(delays)),
            loss: 0.0,
            duplication: 0.0,
            passes: Box::new(|_, _| true),
            recording: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
            places_us: (0..nodes).map(|node| [0, 40_000, 0, 120_000, 7_000, 0, 75_000][node % 7]).collect(),
            lopsided_us: vec![0; nodes],
            queued_until: Box::new(|_, _, at| at),
            tape_passes: None,
            tape: None,
            newest_roster: None,
            tape_at: Instant::ZERO,
            lazy_sync_at: Instant::ZERO,
            events: BTreeMap::new(),
            count: 0,
        }
    }

    /// Starts every node, and runs until all take orders and know their neighbours.
    pub fn started(mut self) -> Self {
        (0..self.nodes.len()).for_each(|node| self.start(node));
        self.run(ms(3500));
        self.wait_until_open();
        self
    }

    pub fn wait_until_open(&mut self) {
        for _ in 0..200 {
            if self.nodes.iter().flat_map(|node| &node.core).all(|core| core.health().refusal.is_none()) {
                return;
            }
            self.run(ms(100));
        }
        panic!(
            "{:?}",
            self.nodes.iter().map(|node| node.core.as_ref().map(Core::health)).collect::<Vec<_>>()
        );
    }

    pub fn delay(&self, from: usize, to: usize) -> Duration {
        Duration::from_micros(
            self.places_us[from].abs_diff(self.places_us[to]) + 250 + (from + to) as u64 % 5 * 20,
        )
    }

    pub fn clock(&self, node: usize) -> Now {
        let wall = (1_800_000_000_000_000_000 + self.now.as_nanos())
            .saturating_add_signed(self.nodes[node].clock_step_ns);
        Now { mono: self.now, wall: WallTime::from_nanos(wall) }
    }

    pub fn start(&mut self, node: usize) {
        let setup = Setup {
            me: id(node),
            secret: self.nodes[node].secret.clone(),
            roster: self.roster.clone(),
            seed: self.rng.random(),
            costs: WireCosts { copy_ns: 1000, threads: 1, link_mbit_s: self.link_mbit_s },
            route: self.route,
            estimator: (self.estimator)(FixedDelays::ByPeer(
                (0..self.nodes.len())
                    .map(|to| self.delay(node, to).saturating_sub(self.uncredited))
                    .collect(),
            )),
            store: MemoryStore::holding(&self.nodes[node].disk),
        };
        self.start_tape(node);
        let Node { disk, restored, synced, observed, .. } = &mut self.nodes[node];
        [*restored, *synced, *observed] = [disk.len(); 3];
        let core = Core::new(setup, self.clock(node)).tapped(self.is_tapped);
        self.nodes[node].core = Some(core.of_release(self.nodes[node].release));
    }

    /// Cuts the power: what was not synced is lost.
    pub fn kill(&mut self, node: usize) {
        self.nodes[node].core = None;
        self.nodes[node].run += 1;
    }

    /// One with no history becomes the next signed roster.
    pub fn set_roster(&mut self, mut roster: Arc<Roster>) {
        if let Some(old) = &mut self.newest_roster {
            roster = if roster.has_signers() { roster } else { succeeding(old, &roster).into() };
            *old = roster.clone();
        }
        for node in 0..self.nodes.len() {
            let now = self.clock(node);
            self.nodes[node].core.iter_mut().for_each(|core| core.set_roster(now, roster.clone()));
        }
        self.roster = roster;
    }

    pub fn core(&mut self, node: usize) -> &mut Core<Production, MemoryStore> {
        self.nodes[node].core.as_mut().unwrap()
    }

    pub fn submit(&mut self, node: usize, order_id: u128, order: &[u8]) -> Result<Sequence, Refusal> {
        let now = self.clock(node);
        let outcome = self.core(node).submit(now, OrderId(order_id), order);
        self.drain(node);
        outcome
    }

    /// An order that says that it is a retry.
    pub fn retry(&mut self, node: usize, order_id: u128, order: &[u8]) -> Result<Sequence, Refusal> {
        self.core(node).recall(OrderId(order_id), order).unwrap_or_else(|| self.submit(node, order_id, order))
    }

    /// Batches and forks.
    pub fn records(&self, node: usize) -> &[Record] {
        &self.nodes[node].core.as_ref().unwrap().store().shown
    }

    /// The sequence numbers and ids of `publisher`'s orders in `node`'s log.
    pub fn handed_over(&self, node: usize, publisher: usize) -> Vec<(Sequence, u128)> {
        let batches = self.records(node).iter().filter_map(|record| match record {
            Record::Batch { batch, .. } if batch.header().publisher == id(publisher) => Some(batch),
            _ => None,
        });
        batches.flat_map(Batch::orders).map(|order| (order.sequence, order.id.0)).collect()
    }

    pub fn assert_everyone_has(&self, publisher: usize, orders: &[(Sequence, u128)]) {
        for node in (0..self.nodes.len()).filter(|&node| self.nodes[node].core.is_some()) {
            assert_eq!(self.handed_over(node, publisher), orders, "at node {node}");
        }
    }

    pub fn inject(&mut self, node: usize, sealed: Vec<u8>) {
        let now = self.clock(node);
        // As the daemon does it. The simulator and the other rigs leave the checks to the core.
        self.drain(node);
        self.core(node).end_whole_turn(now.mono);
        let (mut datagram, mut unchecked) = (Vec::new(), Vec::new());
        let arrived = self.core(node).keyring().open::<Production>(now, &sealed, &mut datagram);
        self.core(node).open_datagram(arrived, &mut datagram, &mut unchecked);
        let mut landing = self.core(node).landing();
        for signature in unchecked {
            signature.check::<Production>();
            landing.take(&signature);
        }
        drop(landing);
        if self.core(node).try_short_turn(now) {
            assert!(self.core(node).short_timeout() <= self.core(node).poll_timeout());
        }
        self.drain(node);
    }

    /// Sends frames of the test's own making, sealed by `from`.
    pub fn send_frames(&mut self, from: usize, to: usize, frames: &[u8]) {
        let mut out = [0; MAX_DATAGRAM_BYTES];
        if let Some((_, length)) = self.core(from).seal(id(to), frames, &mut out) {
            self.schedule(self.now, from, Event::Leave { to, datagram: out[..length].to_vec() });
        }
    }

    fn schedule(&mut self, at: Instant, node: usize, event: Event) {
        self.count += 1;
        self.events.insert((at, self.count), (node, self.nodes[node].run, event));
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        let timeout = |node: &Node| node.core.as_ref().map_or(Instant::NEVER, Core::poll_timeout);
        let mut timeouts: Vec<_> = self.nodes.iter().map(timeout).collect();
        loop {
            let (timer, mut node) = timeouts.iter().copied().zip(0..).min().unwrap();
            let event = self.events.first_key_value().map_or(Instant::NEVER, |((at, _), _)| *at);
            if self.tape_at <= timer.min(event).min(end) {
                self.now = self.now.max(self.tape_at);
                self.tape_at = self.now + TAPE_STEP;
                self.step_tape();
                self.sync_lazily();
                timeouts = self.nodes.iter().map(timeout).collect();
                continue;
            }
            self.now = self.now.max(timer.min(event).min(end));
            if timer.min(event) > end {
                return;
            }
            if timer < event {
                let now = self.clock(node);
                self.core(node).handle_timeout(now);
                self.drain(node);
                assert!(timeout(&self.nodes[node]) > self.now, "node {node} would spin");
            } else {
                let (run, event);
                (node, run, event) = self.events.pop_first().unwrap().1;
                if self.nodes[node].core.is_some()
                    && (run == self.nodes[node].run || matches!(event, Event::Arrive { .. }))
                {
                    self.handle(node, event);
                }
            }
            timeouts[node] = timeout(&self.nodes[node]);
        }
    }

    fn sync_lazily(&mut self) {
        if self.now < self.lazy_sync_at {
            return;
        }
        self.lazy_sync_at = self.now + LAZY_SYNC;
        for node in 0..self.nodes.len() {
            let Node { core: Some(core), restored, synced, .. } = &self.nodes[node] else { continue };
            if core.store().records.len() > *synced {
                self.sync(node, Mark((core.store().records.len() - restored) as u64));
            }
        }
    }

    fn sync(&mut self, node: usize, mark: Mark) {
        let takes = self.slow_disk.filter(|it| it.0 == node).map_or(self.sync_time, |it| it.1);
        self.schedule(self.now + takes, node, Event::Durable(mark));
    }

    fn handle(&mut self, node: usize, event: Event) {
        let now = self.clock(node);
        match event {
            Event::Leave { to, datagram } if (self.passes)(node, to) && !self.rng.random_bool(self.loss) => {
                let lean = |node: usize| Duration::from_micros(self.lopsided_us[node]);
                let at = self.now + (self.delay(node, to) + lean(to)).saturating_sub(lean(node));
                let at = (self.queued_until)(node, to, at);
                if self.rng.random_bool(self.duplication) {
                    let again = at + Duration::from_micros(self.rng.random_range(0..10_000));
                    self.schedule(again, to, Event::Arrive { datagram: datagram.clone() });
                }
                self.schedule(at, to, Event::Arrive { datagram });
            }
            Event::Leave { .. } => {}
            Event::Arrive { datagram } => {
                let Node { tap, reads, .. } = &mut self.nodes[node];
                tap.handle(now.mono, &datagram, |batch| reads.push((now.mono, batch.clone())));
                self.recording.iter_mut().for_each(|recording| recording.push((node, datagram.clone())));
                self.inject(node, datagram);
            }
            Event::Durable(mark) => {
                let Node { core, disk, restored, synced, .. } = &mut self.nodes[node];
                let core = core.as_mut().unwrap();
                *synced = disk.len().max(*restored + mark.0 as usize);
                disk.extend_from_slice(&core.store().records[disk.len()..*synced]);
                core.handle_durable(now, mark);
            }
            Event::Sent(burst) => self.core(node).handle_burst_sent(now, burst),
        }
        self.drain(node);
    }

    pub(crate) fn drain(&mut self, node: usize) {
        let now = self.clock(node);
        let to = |address: SocketAddrV4| usize::from(address.port() - 1000);
        while let Some(output) = self.core(node).poll_output(now) {
            match output {
                Output::Datagram { to: address, bytes } => {
                    self.schedule(self.now, node, Event::Leave { to: to(address), datagram: bytes });
                }
                Output::Frames { to, frames } => self.send_frames(node, to.index(), &frames),
                Output::Burst(burst) => {
                    let mut out = [0; MAX_DATAGRAM_BYTES];
                    for departure in &burst.departures {
                        assert!(departure.at >= self.now);
                        let (address, length) = burst.seal(departure, &mut out);
                        self.schedule(
                            departure.at,
                            node,
                            Event::Leave { to: to(address), datagram: out[..length].to_vec() },
                        );
                    }
                    self.schedule(
                        burst.departures.last().map_or(self.now, |last| last.at),
                        node,
                        Event::Sent(burst.id),
                    );
                }
                Output::Sync(mark) => self.sync(node, mark),
                Output::Probe(_) | Output::Accepted(_) | Output::Confirmed(_) | Output::Health(_) => {}
            }
        }
    }

    /// Submits `count` orders of `bytes` bytes, one each `every`, and returns their numbers and ids.
    pub fn publish(
        &mut self,
        node: usize,
        count: usize,
        bytes: usize,
        every: Duration,
    ) -> Vec<(Sequence, u128)> {
        let one = |_| {
            let order_id: u128 = self.rng.random();
            let sequence = self.submit(node, order_id, &vec![order_id as u8; bytes]).unwrap();
            self.run(every);
            (sequence, order_id)
        };
        (0..count).map(one).collect()
    }

    /// For each batch that `node` read, how long after the first reader it did.
    pub fn lags(&self, node: usize) -> Vec<Duration> {
        let mut first = BTreeMap::new();
        let name = |batch: &Batch| (batch.header().publisher, batch.header().end());
        for (at, batch) in self.nodes.iter().flat_map(|node| &node.reads) {
            first
                .entry(name(batch))
                .and_modify(|first: &mut Instant| *first = (*first).min(*at))
                .or_insert(*at);
        }
        self.nodes[node].reads.iter().map(|(at, batch)| *at - first[&name(batch)]).collect()
    }
}
