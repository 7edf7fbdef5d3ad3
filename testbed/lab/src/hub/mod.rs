//! The hub: the one namespace to which every host has a link, and the threads that play the model in it.
//!
//! ```text
//! hosts -> packet ring -> router -> couriers -> hosts
//!                                      `-> captures -> taps
//! ```

mod agenda;
mod capture;
mod courier;
mod router;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use evencast_colluders::Host as Colluder;
use evencast_netmodel::{Change, Network};
use evencast_netns::{Fanout, FrameRing, FrameSender, LinkIndex, Namespace, pin_thread};
use evencast_sys::host::clock::tighten_timer_slack;
use hdrhistogram::Histogram;

pub(crate) use capture::Arrival;
pub(crate) use courier::CaptureFeed;
pub(crate) use router::Loss;

use crate::clock::Clock;
use crate::cores::Cores;
use courier::Courier;
use router::{Port, Router};

const LONGEST_SLEEP_NS: u64 = 10_000_000;
const QUEUE_CHANGES: usize = 1024;
/// Enough for all that a host sends while the router is stalled for a few milliseconds.
const RING_SLOTS_PER_HOST: usize = 256;
const RING_SLOTS: Range<usize> = 4096..1 << 17;

struct Shared {
    clock: Clock,
    spin: bool,
    stopping: AtomicBool,
    measuring_ns: [AtomicU64; 2],
}

impl Shared {
    fn is_measuring(&self, at_ns: u64) -> bool {
        let [from_ns, until_ns] = &self.measuring_ns;
        (from_ns.load(Ordering::Relaxed)..until_ns.load(Ordering::Relaxed)).contains(&at_ns)
    }
}

fn lateness_histogram() -> Histogram<u64> {
    Histogram::new_with_max(60_000_000_000, 2).expect("the bounds are valid")
}

/// One member's link to the hub.
pub(crate) struct Attachment {
    pub link: LinkIndex,
    pub colludes: bool,
    pub colluder: Option<Box<dyn Colluder>>,
}

/// What the hub saw.
pub(crate) struct Record {
    pub router: router::Tally,
    pub lived_s: f64,
    /// From when a frame was due until its host had it.
    pub lateness_ns: Histogram<u64>,
    /// Frames that the lab lost by being too slow, and not because the model said so.
    pub dropped: u64,
    /// Datagrams that were delivered, but that the taps were too far behind to be shown.
    pub unobserved: u64,
}

pub(crate) struct Hub {
    shared: Arc<Shared>,
    changes: SyncSender<Change>,
    router: Option<JoinHandle<router::Tally>>,
    couriers: Vec<JoinHandle<courier::Tally>>,
}

impl Hub {
    /// Member `i` is `members[i]`, and its arrivals come out of feed `i % feeds.len()`.
    pub fn start(
        namespace: &Namespace,
        network: Network,
        members: Vec<Attachment>,
        clock: Clock,
        cores: &Cores,
    ) -> io::Result<(Self, Vec<CaptureFeed>)> {
        let shared =
            Shared { clock, spin: cores.spin, stopping: false.into(), measuring_ns: Default::default() };
        let shared = Arc::new(shared);
        let (changes, changes_out) = sync_channel(QUEUE_CHANGES);
        let mut hub = Self { shared: shared.clone(), changes, router: None, couriers: Vec::new() };
        let links: Arc<[LinkIndex]> = members.iter().map(|member| member.link).collect();

        let (mut counters, mut feeds) = (Vec::new(), Vec::new());
        for index in 0..cores.couriers {
            let sender = namespace.run(FrameSender::open)??;
            let (courier, mut counter, feed) = Courier::new(shared.clone(), sender, links.clone());
            let thread = start_thread("lab-courier", cores.of_hub_thread(index), move || courier.run())?;
            counter.thread = Some(thread.thread().clone());
            hub.couriers.push(thread);
            counters.push(counter);
            feeds.push(feed);
        }

        let slots = (members.len() * RING_SLOTS_PER_HOST).clamp(RING_SLOTS.start, RING_SLOTS.end);
        let ring = namespace.run(|| FrameRing::group(1, slots, Fanout::Link))??.remove(0);
        let port = |member: Attachment| Port {
            colludes: member.colludes,
            colluder: member.colluder,
            ..Port::default()
        };
        let router = Router::new(shared, network, members.into_iter().map(port).collect(), counters);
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

    pub fn stop(mut self) -> Record {
        self.shared.stopping.store(true, Ordering::Relaxed);
        let mut router = crate::join(self.router.take().expect("only `stop` takes the router"));
        router.losses.sort_unstable();
        let lived_s = self.shared.clock.now_ns() as f64 / 1e9;
        let mut record = Record {
            lateness_ns: lateness_histogram(),
            dropped: router.dropped,
            unobserved: 0,
            lived_s,
            router,
        };
        for tally in self.couriers.drain(..).map(crate::join) {
            record.lateness_ns += tally.lateness_ns;
            record.dropped += tally.dropped;
            record.unobserved += tally.unobserved;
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
        work()
    })
}
