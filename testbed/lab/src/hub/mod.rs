//! The hub: the one namespace to which every host has a link, and the threads that play the model in it.
//!
//! ```text
//! hosts -> packet ring -> router -> rounds -> couriers -> hosts
//!                           ^ v                  `-> captures -> taps
//!                        exchange <-> other machines' hubs
//! ```

mod agenda;
mod capture;
mod courier;
mod exchange;
mod round;
mod router;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use evencast_colluders::Host as Colluder;
use evencast_measure::ProbeCounter;
use evencast_netmodel::Change;
use evencast_netns::{Fanout, FrameRing, FrameSender, Inlet, LinkIndex, Namespace, pin_thread};
use evencast_sys::host::clock::{ask_for_short_turns, tighten_timer_slack};
use evencast_world::Venue;
use serde::{Deserialize, Serialize};

pub(crate) use capture::Arrival;
pub(crate) use round::CaptureFeed;
pub(crate) use router::Loss;

use crate::clock::Clock;
use crate::cores::Cores;
use crate::hosted::Hosted;
use crate::machines::Machines;
use crate::spans::Spans;
use exchange::{Bundles, Exchange};
use round::Round;
use router::Router;

const LONGEST_SLEEP_NS: u64 = 10_000_000;
/// For each courier that spins. It can help with any that is not being served.
const ROUNDS_PER_COURIER: usize = 4;
const QUEUE_CHANGES: usize = 1024;
/// Enough for all that the hosts send while the router is stalled for a few milliseconds.
const RING_SLOTS_PER_MEMBER: usize = 256;
const RING_SLOTS: Range<usize> = 4096..1 << 17;

struct Shared {
    clock: Clock,
    hosted: Hosted,
    spin: bool,
    /// By a host's rank.
    inlets: Vec<Option<Inlet>>,
    are_timed: Vec<bool>,
    stopping: AtomicBool,
    measuring_ns: [AtomicU64; 2],
    /// As of the router's last look at the wall clock.
    sent: parking_lot::Mutex<Sent>,
}

impl Shared {
    fn is_measuring(&self, at_ns: u64) -> bool {
        let [from_ns, until_ns] = &self.measuring_ns;
        (from_ns.load(Ordering::Relaxed)..until_ns.load(Ordering::Relaxed)).contains(&at_ns)
    }
}

/// One member's link to the hub.
pub(crate) struct Attachment {
    pub link: LinkIndex,
    /// With one, the host gets its frames by this, and not by its link.
    pub inlet: Option<Inlet>,
    /// If not, the host gets the venue's datagrams in bunches, and no tap sees them.
    pub is_timed: bool,
    pub colluder: Option<Box<dyn Colluder>>,
}

/// How the hub did while the run was measured.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    /// That its hosts sent.
    pub bytes: u64,
    /// From the kernel's timestamp of a frame until the router read it.
    pub lag: Spans,
    /// From when a frame was due until its host had it.
    pub lateness: Spans,
    /// Frames that the lab lost by being too slow, and not because the model said so.
    pub dropped: u64,
    /// Datagrams that were delivered, but that the taps were too far behind to be shown.
    pub unobserved: u64,
    pub bundles: Bundles,
}

/// What a machine's hosts have sent, and what its hub has sent to the others.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Sent {
    pub packets: u64,
    pub bytes: u64,
    pub bytes_to_machines: u64,
}

impl Sent {
    pub fn since(self, before: Self) -> Self {
        Self {
            packets: self.packets - before.packets,
            bytes: self.bytes - before.bytes,
            bytes_to_machines: self.bytes_to_machines - before.bytes_to_machines,
        }
    }
}

/// What the hub saw.
#[derive(Default)]
pub(crate) struct Record {
    pub traffic: Traffic,
    pub lived_s: f64,
    /// Of datagrams for this machine's hosts, sorted.
    pub losses: Vec<Loss>,
    pub probes_by_node: Vec<ProbeCounter>,
    pub probes_by_router: Vec<ProbeCounter>,
}

pub(crate) struct Hub {
    shared: Arc<Shared>,
    changes: SyncSender<Change>,
    router: Option<JoinHandle<Record>>,
    couriers: Vec<JoinHandle<()>>,
    rounds: Vec<Arc<Round>>,
}

impl Hub {
    /// The hosted member of rank `i` is `members[i]`, and its arrivals come out of feed `i % feeds.len()`.
    pub fn start(
        namespace: &Namespace,
        (venue, hosted): (&Venue, &Hosted),
        mut members: Vec<Attachment>,
        (machines, clock): (&Machines, Clock),
        cores: &Cores,
    ) -> io::Result<(Self, Vec<CaptureFeed>)> {
        let (hosted, spin) = (hosted.clone(), cores.spin);
        let inlets = members.iter_mut().map(|member| member.inlet.take()).collect();
        let are_timed = members.iter().map(|member| member.is_timed).collect();
        let shared = Shared {
            clock,
            hosted,
            spin,
            inlets,
            are_timed,
            stopping: false.into(),
            measuring_ns: Default::default(),
            sent: Default::default(),
        };
        let shared = Arc::new(shared);
        let (changes, changes_out) = sync_channel(QUEUE_CHANGES);
        let mut hub =
            Self { shared: shared.clone(), changes, router: None, couriers: Vec::new(), rounds: Vec::new() };
        let links: Arc<[LinkIndex]> = members.iter().map(|member| member.link).collect();

        let (mut counters, mut feeds) = (Vec::new(), Vec::new());
        let couriers = cores.couriers;
        for _ in 0..couriers * if spin { ROUNDS_PER_COURIER } else { 1 } {
            let sender = namespace.run(FrameSender::open)??;
            let (round, counter, feed) = Round::new(shared.clone(), sender, links.clone());
            hub.rounds.push(round);
            counters.push(counter);
            feeds.push(feed);
        }
        for (place, counter) in counters.iter_mut().enumerate().take(couriers) {
            let (shared, rounds) = (shared.clone(), hub.rounds.clone());
            let work = move || courier::run(&shared, &rounds, (place, couriers));
            let thread = start_thread("lab-courier", cores.of_hub_thread(place), work)?;
            counter.sleeper = (!spin).then(|| thread.thread().clone());
            hub.couriers.push(thread);
        }

        let slots = (venue.colludes.len() * RING_SLOTS_PER_MEMBER).clamp(RING_SLOTS.start, RING_SLOTS.end);
        let ring = namespace.run(|| FrameRing::group(1, slots, Fanout::Link))??.remove(0);
        let exchange = Exchange::open(machines, clock.origin_ns())?;
        let colluders = members.into_iter().map(|member| member.colluder);
        let router = Router::new(shared, venue, colluders, counters, exchange);
        let route = move || router.run(ring, &links, &changes_out);
        hub.router = Some(start_thread("lab-router", cores.of_hub_thread(cores.couriers), route)?);
        Ok((hub, feeds))
    }

    pub fn change(&self, change: Change) {
        // The router is gone only if it panicked, which `stop` passes on.
        let _ = self.changes.send(change);
    }

    /// The hub's own lateness is kept for this span only, which leaves out the start.
    pub fn measure(&self, span_ns: Range<u64>) {
        let [from_ns, until_ns] = &self.shared.measuring_ns;
        from_ns.store(span_ns.start, Ordering::Relaxed);
        until_ns.store(span_ns.end, Ordering::Relaxed);
    }

    pub fn sent(&self) -> Sent {
        *self.shared.sent.lock()
    }

    pub fn stop(mut self) -> Record {
        self.shared.stopping.store(true, Ordering::Relaxed);
        let mut record = crate::join(self.router.take().expect("only `stop` takes the router"));
        record.losses.sort_unstable();
        record.lived_s = self.shared.clock.now_ns() as f64 / 1e9;
        self.couriers.drain(..).for_each(crate::join);
        let tallies: Vec<_> = self.rounds.iter().map(|round| round.finish()).collect();
        record.traffic.lateness = Spans::merged(tallies.iter().map(|tally| &tally.lateness));
        for tally in tallies {
            record.traffic.dropped += tally.dropped;
            record.traffic.unobserved += tally.unobserved;
        }
        record
    }
}

impl Drop for Hub {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
    }
}

fn start_thread<T: Send + 'static>(
    name: &str,
    cores: Vec<usize>,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    std::thread::Builder::new().name(name.into()).spawn(move || {
        // Unpinned, the hub is only later, and it reports how late it was.
        let _ = pin_thread(0, &cores);
        tighten_timer_slack();
        // To the nodes, a hub that waits for a core is a queue in every link.
        ask_for_short_turns();
        work()
    })
}
