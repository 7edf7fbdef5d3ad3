//! Carries frames between namespaces, and keeps each one's time.
//!
//! A router's kernel forwards or answers a frame within the call that hands it over. So what comes out
//! inherits the time at which its cause was due, and a packet crosses all its routers at once. It waits only
//! before its last host, whose [`Inlet`] gives it that time. This thread's lateness is thus in no stamp.
//!
//! Routes never change, so a router's kernel is asked only once where each flow between two nodes goes next. Their
//! clerks send more than one thread could hand to every router. Probes and their replies always pass through the kernels.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_colluders::Response;
use evencast_netns::{FrameRing, FrameSender, Inlet, LinkIndex, Mac};
use evencast_sys::host::clock;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::packets::{self, NodeFlow};
use crate::plan::{Flood, MachineId, Plan, Port, Segment};

const OVERDUE_NS: u64 = 50_000_000;
const LONGEST_SLEEP_NS: u64 = 50_000_000;

static OVERDUE: AtomicU64 = AtomicU64::new(0);

/// How many frames the wires of this process have delivered so late that a daemon may have ignored them.
pub fn overdue_frames() -> u64 {
    OVERDUE.load(Ordering::Relaxed)
}

/// A port, by its segment's place in the plan and its own in the segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Jack(pub usize, pub usize);

impl Jack {
    pub fn all_of(plan: &Plan, machine: MachineId) -> impl Iterator<Item = Self> {
        let place = move |segment: &Segment| segment.ports.iter().position(|port| port.machine == machine);
        plan.segments
            .iter()
            .enumerate()
            .filter_map(move |(index, segment)| Some(Self(index, place(segment)?)))
    }

    pub fn mac(self) -> Mac {
        let [high, low] = (self.0 as u16).to_be_bytes();
        [0x02, 0xed, 0, high, low, self.1 as u8]
    }
}

/// A frame as it leaves a port.
struct Sent {
    from: Jack,
    wall_ns: u64,
    frame: Vec<u8>,
}

/// A frame that has just been handed to a machine.
#[derive(Clone, Copy)]
struct Cause {
    machine: MachineId,
    due_ns: u64,
    handed_ns: u64,
}

pub struct Carrier {
    plan: Plan,
    ring: FrameRing,
    sender: FrameSender,
    links: HashMap<Jack, LinkIndex>,
    jacks: HashMap<LinkIndex, Jack>,
    inlets: HashMap<MachineId, Inlet>,
    /// What a frame causes goes to the front. So ARP is over before a router sees another packet, which
    /// would else be released with the first one's time.
    sent: VecDeque<Sent>,
    waiting: BinaryHeap<Reverse<(u64, MachineId, Vec<u8>)>>,
    /// When each of the plan's floods next sends.
    floods_ns: Vec<u64>,
    /// For each router, the latest time at which a frame that it was handed was due.
    latest_due_ns: HashMap<MachineId, u64>,
    /// By which port each router's kernel has sent each flow between nodes on, and to whom.
    next_hops: FxHashMap<(MachineId, NodeFlow), (Jack, Mac)>,
    lots: ChaCha8Rng,
    toll: Toll,
}

/// What the rig itself did to the traffic.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Toll {
    pub delivered: u64,
    /// These came so long after their stamps that a daemon may have ignored the stamp.
    pub overdue: u64,
    pub lost: u64,
}

/// Carries frames until it is dropped.
pub struct Wires {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<Toll>>,
}

impl Wires {
    pub fn start(mut carrier: Carrier) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = std::thread::spawn(move || {
            // A daemon drops a reply that comes long after its stamp, so wires that wait for a core lose probes.
            clock::ask_for_short_turns();
            while !stopped.load(Ordering::Relaxed) {
                carrier.turn();
            }
            Toll { lost: carrier.toll.lost + carrier.ring.take_dropped().unwrap_or(0), ..carrier.toll }
        });
        Self { stop, thread: Some(thread) }
    }

    pub fn stop(&mut self) -> Toll {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.take().and_then(|thread| thread.join().ok()).unwrap_or_default()
    }
}

impl Drop for Wires {
    fn drop(&mut self) {
        self.stop();
    }
}

fn wall_ns() -> u64 {
    clock::now().wall.as_nanos()
}

fn nanos(span: Duration) -> u64 {
    span.as_nanos() as u64
}

impl Carrier {
    /// Call it from inside the namespace that holds `links`.
    pub fn new(
        plan: Plan,
        links: HashMap<Jack, LinkIndex>,
        inlets: HashMap<MachineId, Inlet>,
    ) -> std::io::Result<Self> {
        Ok(Self {
            ring: FrameRing::open(None, 8192)?,
            sender: FrameSender::open()?,
            jacks: links.iter().map(|(&jack, &link)| (link, jack)).collect(),
            floods_ns: vec![0; plan.floods.len()],
            latest_due_ns: HashMap::new(),
            next_hops: FxHashMap::default(),
            sent: VecDeque::new(),
            waiting: BinaryHeap::new(),
            lots: ChaCha8Rng::seed_from_u64(0),
            toll: Toll::default(),
            plan,
            links,
            inlets,
        })
    }

    fn turn(&mut self) {
        self.collect(None);
        self.flood();
        self.carry_all();
        while self.waiting.peek().is_some_and(|Reverse((due_ns, ..))| *due_ns <= wall_ns()) {
            let Reverse((due_ns, machine, packet)) = self.waiting.pop().expect("one is due");
            let handed_ns = wall_ns();
            self.toll.delivered += 1;
            if handed_ns > due_ns + OVERDUE_NS {
                self.toll.overdue += 1;
                OVERDUE.fetch_add(1, Ordering::Relaxed);
            }
            self.toll.lost += u64::from(!self.inlets[&machine].deliver(&packet, due_ns));
            self.collect(Some(Cause { machine, due_ns, handed_ns }));
            self.carry_all();
        }
        let due_ns = self.waiting.peek().map(|Reverse((due_ns, ..))| due_ns);
        let next_ns = self.floods_ns.iter().chain(due_ns).min().copied().unwrap_or(u64::MAX);
        self.ring.wait(Duration::from_nanos(next_ns.saturating_sub(wall_ns()).min(LONGEST_SLEEP_NS)));
    }

    fn port(&self, jack: Jack) -> &Port {
        &self.plan.segments[jack.0].ports[jack.1]
    }

    /// Takes in what the machines have sent.
    fn collect(&mut self, cause: Option<Cause>) {
        while let Some((link, wall_ns, frame)) = self.ring.next(|it| (it.link, it.wall_ns, it.bytes.to_vec()))
        {
            let from = self.jacks[&link];
            let (id, is_answer) = (self.port(from).machine, packets::is_own_answer(&frame));
            let machine = &self.plan[id];
            if is_answer && machine.is_silent {
                continue;
            }
            if let Some(flow) = packets::node_flow(&frame).filter(|_| machine.is_router) {
                self.next_hops.insert((id, flow), (from, packets::addressee(&frame)));
            }
            let making_ns = if is_answer { nanos(machine.icmp_delay) } else { 0 };
            // A host's programs send in their own time.
            let is_kernels = machine.is_router || is_answer || packets::packet_in(&frame).is_none();
            let is_caused = |cause: &Cause| is_kernels && cause.machine == id && cause.handed_ns <= wall_ns;
            match cause.filter(is_caused) {
                Some(cause) => self.sent.push_front(Sent { from, wall_ns: cause.due_ns + making_ns, frame }),
                // The kernel may put a frame off until after the call that handed it over. Its own time would
                // leave out the way there, and no real reply is ever early.
                None => {
                    let wall_ns = wall_ns.max(self.latest_due_ns.get(&id).copied().unwrap_or(0)) + making_ns;
                    self.sent.push_back(Sent { from, wall_ns, frame });
                }
            }
        }
    }

    fn flood(&mut self) {
        for index in 0..self.plan.floods.len() {
            let now_ns = wall_ns();
            if self.floods_ns[index] > now_ns {
                continue;
            }
            let Flood { router, sources, toward, gap } = self.plan.floods[index].clone();
            // Uneven gaps, or a prober with a steady pace would always get through, or never.
            self.floods_ns[index] = now_ns + nanos(gap.mul_f64(self.lots.random_range(0.5..1.5)));
            let to = Jack::all_of(&self.plan, router).next().expect("a router has a link");
            for source in sources {
                let packet = packets::echo(source, toward, 1, 0);
                self.hand_over(to, now_ns, &packets::frame(to.mac(), packets::NOBODY, &packet));
            }
        }
    }

    fn carry_all(&mut self) {
        while let Some(Sent { from, wall_ns, frame }) = self.sent.pop_front() {
            for to in (0..self.plan.segments[from.0].ports.len()).map(|place| Jack(from.0, place)) {
                if to != from && packets::is_for(&frame, to.mac()) {
                    match packets::packet_in(&frame) {
                        Some(packet) => self.carry_packet(from, to, wall_ns, &frame, packet),
                        None => self.carry_arp(to, wall_ns, &frame),
                    }
                }
            }
        }
    }

    /// ARP takes no time, as if every table were warm.
    fn carry_arp(&mut self, to: Jack, wall_ns: u64, frame: &[u8]) {
        let claim = self.port(to).liar.as_ref().and_then(|_| packets::claim(frame, to.mac()));
        match claim.filter(|(address, _)| !self.plan.segments[to.0].has(*address)) {
            Some((_, frame)) => self.sent.push_front(Sent { from: to, wall_ns, frame }),
            None => self.hand_over(to, wall_ns, frame),
        }
    }

    fn carry_packet(&mut self, from: Jack, to: Jack, left_ns: u64, frame: &[u8], packet: &[u8]) {
        let (source, port) = (self.port(from), self.port(to));
        let due_ns = left_ns + nanos(source.queue_at(left_ns) + source.delay + port.delay);
        if self.plan[port.machine].is_router {
            return match packets::node_flow(frame).and_then(|it| self.next_hops.get(&(port.machine, it))) {
                Some(&(from, next)) => {
                    let frame = packets::forwarded(next, from.mac(), packet);
                    self.sent.push_front(Sent { from, wall_ns: due_ns, frame })
                }
                None => self.hand_over(to, due_ns, frame),
            };
        }
        match port.liar.as_ref().map_or(Response::Pass, |liar| liar.respond(packet)) {
            Response::Pass => self.waiting.push(Reverse((due_ns, port.machine, packet.to_vec()))),
            Response::Swallow => {}
            // A liar's port holds back what its daemon sends. These replies have their own lateness.
            Response::Reply { packet, after } => self.sent.push_front(Sent {
                from: to,
                wall_ns: due_ns + nanos(after) - nanos(port.queue),
                frame: packets::frame(from.mac(), to.mac(), &packet),
            }),
        }
    }

    fn hand_over(&mut self, to: Jack, due_ns: u64, frame: &[u8]) {
        let cause = Cause { machine: self.port(to).machine, due_ns, handed_ns: wall_ns() };
        if self.plan[cause.machine].is_router {
            let latest_ns = self.latest_due_ns.entry(cause.machine).or_default();
            *latest_ns = due_ns.max(*latest_ns);
        }
        self.toll.lost += self.sender.send([(self.links[&to], frame)]) as u64;
        self.collect(Some(cause));
    }
}
