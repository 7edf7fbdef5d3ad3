//! Nodes and posts on a line, along which the way east is a third quicker than the way west.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use evencast_distance::{Cause, Estimator, Output as Probing, Probe, ProbeId, Readiness, Verdict};
use evencast_ideal::{Habits, Observed, Tape, Venue};
use evencast_proto::post::{Delegation, FleetPlan, Post, PostOutput, PostSetup};
use evencast_proto::wire::Lane;
use evencast_proto::{
    Burst, Core, MAX_DATAGRAM_BYTES, Output, Production, Record, RoutePolicy, Setup, WireCosts,
};
use evencast_types::{Instant, NodeId, Now, OrderId, PrefixNote, Roster, Rules, WallTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::memory_store::MemoryStore;
use crate::net::{id, key, member, ms};
use crate::taping::observe;

pub const OWNER: usize = 0;
pub const NODES: usize = 6;
pub const MIDDLE_POST: usize = 6;
pub const FAR_POST: usize = 7;
pub const SPARE_POST: usize = 8;
pub const NEAR_POST: usize = 9;
pub const FAR_PEERS: [usize; 2] = [4, 5];
const PLACES_MS: [u32; 10] = [0, 0, 40, 40, 100, 100, 40, 100, 100, 0];
pub const COSTS: WireCosts = WireCosts { copy_ns: 1000, threads: 1, link_mbit_s: 25_000 };
const EPOCH_NS: u64 = 1_800_000_000_000_000_000;
const TICK: Duration = Duration::from_micros(100);
const TAPE_STEP_NS: u64 = 25_000_000;

fn delay(from: usize, to: usize) -> Duration {
    let (from, to) = (PLACES_MS[from], PLACES_MS[to]);
    Duration::from_micros(300) + ms(from.abs_diff(to).into()) * if from < to { 4 } else { 6 } / 5
}

/// What may change while hosts run, and which their estimators see.
#[derive(Default)]
pub struct Changes {
    /// The way from the first host to the second has this delay now.
    pub routes: BTreeMap<(usize, usize), Duration>,
    /// These hosts hear no answer to their probes, and keep the figures that they had at the start.
    pub deaf: BTreeSet<usize>,
    /// Every host times these peers as so much farther than they are.
    pub lies: BTreeMap<usize, Duration>,
    /// What owners tell their posts about how to time each peer.
    pub lead: Vec<u8>,
    /// Estimators know that every last link earns no credit.
    pub has_last_links: bool,
    /// The offset of the last timed copy that each host's estimator was told of.
    pub offsets_ns: BTreeMap<usize, i64>,
    revision: u64,
}

impl Changes {
    fn delay(&self, from: usize, to: usize) -> Duration {
        self.routes.get(&(from, to)).copied().unwrap_or_else(|| delay(from, to))
    }
}

/// Half of each true round trip, for the peers that it times.
struct Halves {
    me: usize,
    timed: BTreeSet<NodeId>,
    hidden: Option<NodeId>,
    is_rough: bool,
    queue: Duration,
    revision: u64,
    changes: Arc<Mutex<Changes>>,
}

impl Estimator for Halves {
    fn set_roster(&mut self, _: Instant, _: Arc<Roster>) {}
    fn handle_icmp(&mut self, _: Instant, _: &[u8]) {}
    fn handle_probe_sent(&mut self, _: ProbeId, _: Instant) {}
    fn handle_arrival(&mut self, _: Instant, _: NodeId, _: u16, offset_ns: i64) {
        self.changes.lock().unwrap().offsets_ns.insert(self.me, offset_ns);
    }
    fn handle_timeout(&mut self, _: Instant) {}
    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
    fn poll_output(&mut self) -> Option<Probing> {
        None
    }
    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        let is_timed = (self.me < NODES || self.timed.contains(&peer)) && self.hidden != Some(peer);
        let changes = self.changes.lock().unwrap();
        let delay = |from, to| {
            if changes.deaf.contains(&self.me) { delay(from, to) } else { changes.delay(from, to) }
        };
        let lie = changes.lies.get(&peer.index()).copied().unwrap_or_default();
        is_timed.then(|| (delay(self.me, peer.index()) + delay(peer.index(), self.me)) / 2 + lie)
    }
    fn uplink_queue(&self) -> Duration {
        self.queue
    }
    fn revision(&self) -> u64 {
        self.revision + self.changes.lock().unwrap().revision
    }
    fn readiness(&self) -> Readiness {
        Readiness::Fair
    }
    fn is_stale(&self, _: NodeId) -> bool {
        self.changes.lock().unwrap().deaf.contains(&self.me)
    }
    fn verdict(&self, _: NodeId) -> Verdict {
        Verdict {
            cause: self.changes.lock().unwrap().has_last_links.then_some(Cause::LastLink),
            ..Verdict::default()
        }
    }
    fn lead(&self, _: NodeId) -> Option<Vec<u8>> {
        Some(self.changes.lock().unwrap().lead.clone())
    }
    fn is_rough(&self, _: NodeId) -> bool {
        self.is_rough
    }
    fn follow(&mut self, _: Instant, peer: NodeId, lead: Option<&[u8]>) {
        self.revision +=
            u64::from(if lead.is_some() { self.timed.insert(peer) } else { self.timed.remove(&peer) });
    }
}

/// Whether a datagram passes from one host to another.
type Filter = Box<dyn FnMut(usize, usize, &[u8]) -> bool>;
/// Whether it has left, its sender, its receiver and its bytes.
type Flight = (bool, usize, usize, Vec<u8>);

pub struct Line {
    pub now: Instant,
    pub nodes: Vec<Core<Production, MemoryStore>>,
    pub posts: BTreeMap<usize, Post<Production>>,
    pub paused: Option<usize>,
    pub clock_steps: BTreeMap<usize, Duration>,
    /// How far the venue's time, by which nodes go, is ahead of the hosts' clocks.
    pub venue_ahead: Duration,
    /// The owner's clock is this much behind, which the venue's time makes up for.
    pub owner_behind: Duration,
    /// The venue's time makes up for the owner's entry in `clock_steps` too.
    pub is_owners_step_known: bool,
    /// Both clocks of these hosts are behind by this much, as after a virtual machine has been moved.
    pub lost_time: BTreeMap<usize, Duration>,
    /// The far post sees this queue in its own link.
    pub queue: Duration,
    /// The far post gets no answer from this peer's anchor.
    pub hidden: Option<usize>,
    /// The far post cannot rule out a quicker branch to any peer.
    pub is_rough: bool,
    /// So many nodes, the first, own every post.
    pub owners: usize,
    /// The owner's own way to the far post is this much longer.
    pub slow_haul: Duration,
    /// A queue on the way from the owner to the far peers, which no probe sees.
    pub slow_town: Duration,
    /// So is every way out of the owner, and its estimator does not see that.
    pub slow_way_out: Duration,
    /// The way into and out of every other node is this much longer, and no estimator sees that.
    pub last_link: Duration,
    /// Nodes stall for this long before they hand a probe to the kernel.
    pub probes_wait: Duration,
    /// By true time, over all reads so far.
    pub soonest_after_instant_ns: i64,
    pub passes: Filter,
    /// The owner gets two datagrams of junk in each tick, and has time to read only one datagram.
    pub is_owner_flooded: bool,
    pub changes: Arc<Mutex<Changes>>,
    roster: Arc<Roster>,
    rng: ChaCha8Rng,
    /// By when it is due, in the order of sending.
    flights: BTreeMap<(Instant, u64), Flight>,
    sent: u64,
    /// When each node first had each order.
    reads: BTreeMap<(u128, usize), Instant>,
    submitted: BTreeMap<u128, Instant>,
    seen: [usize; NODES],
    observed: [usize; NODES],
    /// It is taken out during its own step.
    tape: Option<Tape>,
}

impl Venue for Line {
    type Suite = Production;
    type Store = MemoryStore;

    fn roster(&self) -> &Roster {
        &self.roster
    }

    fn core(&self, node: NodeId) -> Option<&Core<Production, MemoryStore>> {
        self.nodes.get(node.index()).filter(|_| self.paused != Some(node.index()))
    }

    fn passes(&self, _: NodeId, _: NodeId) -> bool {
        true
    }

    fn observe(&mut self, clerk: NodeId) -> Observed {
        let now = self.clock(clerk.index());
        observe(&mut self.nodes[clerk.index()], now, &mut self.observed[clerk.index()])
    }
}

pub fn plan(posts: &[usize]) -> FleetPlan {
    let delegation = |&post: &usize| Delegation {
        name: post.to_string(),
        key: key(post).public(),
        address: member(post).address,
        expires: WallTime::NEVER,
    };
    FleetPlan { posts: posts.iter().map(delegation).collect(), ..FleetPlan::default() }
}

impl Line {
    /// Nodes 0 and 1 both own every post that is started, but only node 0 has the `plan`.
    pub fn new(plan: FleetPlan, is_listed: bool) -> Self {
        let prefix = "127.0.0.0/24".parse().unwrap();
        let note = PrefixNote { pinned: is_listed, ..PrefixNote::on(prefix) };
        let roster = Roster::new(
            "test".into(),
            [7; 32],
            Rules::default(),
            (0..NODES).map(member).collect(),
            vec![note],
        )
        .unwrap()
        .with_wire(evencast_types::WireSwitch::NEWEST);
        let mut line = Self {
            now: Instant::from_nanos(1_000_000_000),
            nodes: Vec::new(),
            posts: BTreeMap::new(),
            paused: None,
            clock_steps: BTreeMap::new(),
            venue_ahead: Duration::ZERO,
            owner_behind: Duration::ZERO,
            is_owners_step_known: false,
            lost_time: BTreeMap::new(),
            queue: Duration::ZERO,
            hidden: None,
            slow_haul: Duration::ZERO,
            slow_town: Duration::ZERO,
            slow_way_out: Duration::ZERO,
            last_link: Duration::ZERO,
            probes_wait: Duration::ZERO,
            soonest_after_instant_ns: i64::MAX,
            owners: 2,
            is_owner_flooded: false,
            changes: Arc::default(),
            is_rough: false,
            passes: Box::new(|_, _, _| true),
            tape: Some(Tape::new(&roster, Habits::PROMPT, 0)),
            observed: [0; NODES],
            roster: Arc::new(roster),
            rng: ChaCha8Rng::seed_from_u64(1),
            flights: BTreeMap::new(),
            sent: 0,
            reads: BTreeMap::new(),
            submitted: BTreeMap::new(),
            seen: [0; NODES],
        };
        (0..NODES).for_each(|node| line.start_node(node));
        line.set_fleet(OWNER, plan);
        line
    }

    /// Starts every post, and runs until the owner takes orders.
    pub fn started(mut self) -> Self {
        (NODES..PLACES_MS.len()).for_each(|post| self.start_post(post));
        self.run(ms(5000));
        assert_eq!(self.nodes[OWNER].health().refusal, None);
        self
    }

    pub fn clock(&self, host: usize) -> Now {
        let ahead = self.venue_ahead * u32::from(host < NODES) + self.behind(host);
        let known = self.clock_steps.get(&host).filter(|_| host == OWNER && self.is_owners_step_known);
        self.host_clock(host).shifted(ahead.as_nanos() as i64 - known.map_or(0, |it| it.as_nanos() as i64))
    }

    fn host_clock(&self, host: usize) -> Now {
        let mono = self.now - self.lost(host);
        let wall = WallTime::from_nanos(EPOCH_NS + mono.as_nanos()) - self.behind(host);
        Now { mono, wall: wall + self.clock_steps.get(&host).copied().unwrap_or_default() }
    }

    fn behind(&self, host: usize) -> Duration {
        self.owner_behind * u32::from(host == OWNER)
    }

    fn lost(&self, host: usize) -> Duration {
        self.lost_time.get(&host).copied().unwrap_or_default()
    }

    pub fn set_clock_error(&mut self, host: usize, error: Option<Duration>) {
        match self.posts.get_mut(&host) {
            Some(post) => post.set_clock_error(error),
            None => self.nodes[host].set_clock_error(error),
        }
    }

    pub fn estimator(&self, me: usize) -> Box<dyn Estimator> {
        let hidden = self.hidden.filter(|_| me == FAR_POST).map(id);
        let is_rough = self.is_rough && me == FAR_POST;
        let queue = self.queue * u32::from(me == FAR_POST);
        Box::new(Halves {
            me,
            timed: BTreeSet::new(),
            hidden,
            is_rough,
            queue,
            revision: 0,
            changes: self.changes.clone(),
        })
    }

    pub fn change(&mut self, change: impl FnOnce(&mut Changes)) {
        let mut changes = self.changes.lock().unwrap();
        change(&mut changes);
        changes.revision += 1;
    }

    /// On an empty disk.
    pub fn start_node(&mut self, node: usize) {
        let (roster, seed, estimator) = (self.roster.clone(), self.rng.random(), self.estimator(node));
        let (me, secret, store) = (id(node), key(node), MemoryStore::holding(&[]));
        let setup =
            Setup { me, secret, roster, seed, costs: COSTS, route: RoutePolicy::Auto, estimator, store };
        let mut core = Core::new(setup, self.clock(node));
        core.set_clock_error(Some(Duration::ZERO));
        self.nodes.splice(node..self.nodes.len().min(node + 1), [core]);
        (self.seen[node], self.observed[node]) = (0, 0);
        let tape = self.tape.as_mut().unwrap();
        tape.handle_start(me);
        tape.roll_back(me, Instant::ZERO);
    }

    pub fn start_post(&mut self, post: usize) {
        let (roster, seed) = (self.roster.clone(), self.rng.random());
        let owners = (0..self.owners).map(|owner| (id(owner), self.estimator(post))).collect();
        let setup = PostSetup {
            secret: key(post),
            address: member(post).address,
            roster,
            owners,
            seed,
            costs: COSTS,
            route: RoutePolicy::Auto,
        };
        let mut running = Post::new(setup, self.clock(post));
        running.set_clock_error(Some(Duration::ZERO));
        self.posts.insert(post, running);
    }

    pub fn set_posts_roster(&mut self, members: usize) {
        let (members, notes) = ((0..members).map(member).collect(), self.roster.prefixes().to_vec());
        let roster = Arc::new(Roster::new("test".into(), [7; 32], Rules::default(), members, notes).unwrap());
        let now = self.clock(OWNER);
        self.posts.values_mut().for_each(|post| post.set_roster(now, roster.clone()));
    }

    pub fn set_fleet(&mut self, owner: usize, plan: FleetPlan) {
        let now = self.clock(owner);
        self.nodes[owner].set_fleet(now, plan);
    }

    pub fn send(&mut self, at: Instant, from: usize, to: SocketAddrV4, bytes: &[u8]) {
        self.sent += 1;
        self.flights.insert((at, self.sent), (false, from, usize::from(to.port() - 1000), bytes.into()));
    }

    fn send_burst(&mut self, from: usize, burst: &Burst<Production>) {
        for departure in &burst.departures {
            let mut out = [0; MAX_DATAGRAM_BYTES];
            let (to, length) = burst.seal(departure, &mut out);
            self.send(departure.at + self.lost(from), from, to, &out[..length]);
        }
    }

    pub fn run(&mut self, span: Duration) {
        for _ in 0..span.as_micros() / TICK.as_micros() {
            self.now += TICK;
            for node in 0..NODES {
                let host = self.host_clock(node);
                self.nodes[node].set_host_clock(host);
            }
            while let Some(flight) = self.flights.first_entry().filter(|it| it.key().0 <= self.now) {
                let ((at, number), (has_left, from, to, mut bytes)) = flight.remove_entry();
                let is_up =
                    |host| self.paused != Some(host) && (host < NODES || self.posts.contains_key(&host));
                let arrived = self.clock(to);
                if !has_left && is_up(from) && (self.passes)(from, to, &bytes) {
                    let extra = match (from, to) {
                        (OWNER, FAR_POST) => self.slow_haul,
                        (OWNER, _) if FAR_PEERS.contains(&to) => self.slow_town,
                        _ => Duration::ZERO,
                    };
                    let extra = extra + if from == OWNER { self.slow_way_out } else { Duration::ZERO };
                    let last_links = [from, to].into_iter().filter(|host| (1..NODES).contains(host));
                    let extra = extra + self.last_link * last_links.count() as u32;
                    let delay = self.changes.lock().unwrap().delay(from, to);
                    self.flights.insert((at + delay + extra, number), (true, from, to, bytes));
                } else if has_left && self.paused == Some(to) {
                    self.flights.insert((self.now + ms(10), number), (true, from, to, bytes));
                } else if let Some(post) = self.posts.get_mut(&to).filter(|_| has_left) {
                    post.handle_datagram(arrived, &mut bytes);
                } else if has_left && to == OWNER && self.is_owner_flooded {
                    self.nodes[OWNER].queue_datagram(arrived, &bytes);
                } else if let Some(node) = self.nodes.get_mut(to).filter(|_| has_left) {
                    node.handle_datagram(arrived, &mut bytes);
                }
            }
            if self.is_owner_flooded {
                self.flood_owner();
            }
            if self.now.as_nanos().is_multiple_of(TAPE_STEP_NS) {
                self.turn_tape();
            }
            (0..NODES).for_each(|node| self.turn_node(node));
            (NODES..PLACES_MS.len()).for_each(|post| _ = self.turn_post(post));
        }
    }

    fn flood_owner(&mut self) {
        let (now, owner) = (self.clock(OWNER), &mut self.nodes[OWNER]);
        // It is marked as the second post's.
        let junk = [&[0x81, Lane::Control as u8, OWNER as u8, 0][..], &[9; 60]].concat();
        (0..2).for_each(|_| _ = owner.queue_datagram(now, &junk));
        owner.poll_queued().into_iter().for_each(|(arrived, mut it)| owner.handle_datagram(arrived, &mut it));
    }

    fn turn_tape(&mut self) {
        let mut tape = self.tape.take().unwrap();
        tape.step(self.now, self);
        for node in 0..NODES {
            let now = self.clock(node);
            tape.news_for(id(node)).for_each(|news| self.nodes[node].handle_final(now, news));
        }
        self.tape = Some(tape);
    }

    fn turn_node(&mut self, node: usize) {
        let now = self.clock(node);
        if self.paused == Some(node) {
            return;
        }
        if self.nodes[node].poll_timeout() <= now.mono {
            self.nodes[node].handle_timeout(now);
        }
        while let Some(output) = self.nodes[node].poll_output(now) {
            let mut out = [0; MAX_DATAGRAM_BYTES];
            match output {
                Output::Datagram { to, bytes } => self.send(self.now, node, to, &bytes),
                Output::Frames { to, frames } => {
                    let sealed = self.nodes[node].seal(to, &frames, &mut out);
                    sealed.into_iter().for_each(|(to, length)| self.send(self.now, node, to, &out[..length]));
                }
                Output::Burst(burst) => {
                    self.send_burst(node, &burst);
                    self.nodes[node].handle_burst_sent(now, burst.id);
                }
                Output::Sync(mark) => self.nodes[node].handle_durable(now, mark),
                // These estimators send none, so it is a sounding.
                Output::Probe(Probe { id, packet }) => {
                    let (headers, datagram) = packet.split_at(28);
                    let to = usize::from(u16::from_be_bytes([headers[22], headers[23]]) - 1000);
                    self.nodes[node].handle_probe_sent(id, now.mono + self.probes_wait);
                    self.send(self.now + self.probes_wait, node, member(to).address, datagram);
                }
                _ => {}
            }
        }
        let records = &self.nodes[node].store().records;
        for record in &records[std::mem::replace(&mut self.seen[node], records.len())..] {
            let Record::Batch { batch, .. } = record else { continue };
            batch.orders().for_each(|order| _ = self.reads.entry((order.id.0, node)).or_insert(self.now));
            let after_ns = (EPOCH_NS + self.now.as_nanos()) as i64 - batch.header().instant.as_nanos() as i64;
            self.soonest_after_instant_ns = self.soonest_after_instant_ns.min(after_ns);
        }
    }

    fn turn_post(&mut self, post: usize) -> Option<()> {
        let now = self.clock(post);
        let running = self.posts.get_mut(&post).filter(|_| self.paused != Some(post))?;
        if running.poll_timeout() <= now.mono {
            running.handle_timeout(now);
        }
        loop {
            match self.posts.get_mut(&post)?.poll_output(now)? {
                PostOutput::Datagram { to, bytes } => self.send(self.now, post, to, &bytes),
                PostOutput::Burst(burst) => self.send_burst(post, &burst),
                PostOutput::Probe(_) => {}
            }
        }
    }

    /// Submits an order of 3,000 bytes every 20 ms for `span`, and returns their ids.
    pub fn trade(&mut self, publisher: usize, span: Duration) -> Vec<u128> {
        let one = |_| {
            let (order, now) = (self.rng.random(), self.clock(publisher));
            self.nodes[publisher].submit(now, OrderId(order), &[1; 3000]).unwrap();
            self.submitted.insert(order, self.now);
            self.run(ms(20));
            order
        };
        (0..span.as_millis() / 20).map(one).collect()
    }

    /// Waits for `orders`. Returns the most that any peer read one before, and after, the peer beside the
    /// publisher, in microseconds. It panics if a peer lacks one.
    pub fn spread_us(&mut self, publisher: usize, orders: &[u128]) -> (i64, i64) {
        self.run(ms(1500));
        let after_us = |(&order, peer)| {
            self.reads[&(order, peer)].nanos_after(self.reads[&(order, 1 - publisher)]) / 1000
        };
        let all: Vec<_> =
            orders.iter().flat_map(|order| (2..NODES).map(move |peer| (order, peer))).map(after_us).collect();
        (-all.iter().min().unwrap(), *all.iter().max().unwrap())
    }

    /// Waits for `orders`, and returns the least time that any took to reach any of `peers`. It panics if one lacks any.
    pub fn soonest_read(&mut self, peers: &[usize], orders: &[u128]) -> Duration {
        self.run(ms(1500));
        let pairs = peers.iter().flat_map(|&peer| orders.iter().map(move |&order| (order, peer)));
        pairs.map(|pair| self.reads[&pair] - self.submitted[&pair.0]).min().unwrap()
    }

    /// How long after the peer beside the owner `peer` read the owner's `order`.
    pub fn lag(&self, order: u128, peer: usize) -> Duration {
        self.reads[&(order, peer)] - self.reads[&(order, 1)]
    }

    pub fn try_out(&mut self, publisher: usize) -> (i64, i64) {
        let orders = self.trade(publisher, ms(200));
        self.spread_us(publisher, &orders)
    }
}
