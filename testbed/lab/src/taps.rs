//! Finds out when each host could read each order, from the datagrams that the hub handed to it.
//!
//! The nodes are not asked. A tap holds a host's key and opens copies of its datagrams, well behind the
//! hub, using the times that the hub wrote down.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_proto::batch::Batch;
use evencast_proto::wire::Datagram;
use evencast_proto::{Production, Tap};
use evencast_types::{Instant, NodeId};
use evencast_world::Order;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cores::Cores;
use crate::hosted::Hosted;
use crate::hub::{Arrival, CaptureFeed};
use crate::script::Cast;
use crate::times::Times;

const IDLE_PAUSE: Duration = Duration::from_millis(20);

/// Where the taps write.
#[derive(Clone)]
pub(crate) struct Readings {
    /// When the host's interface had received enough.
    pub read: Times,
    /// The same, had the hub been exactly on time.
    pub read_if_punctual: Times,
}

/// An order that a host could read only once some other peer than its publisher had sent something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Detour {
    pub node: NodeId,
    pub order: u64,
}

pub(crate) struct Taps {
    threads: Vec<JoinHandle<Vec<Detour>>>,
}

impl Taps {
    pub fn start(
        cast: &Cast,
        hosted: &Hosted,
        cores: &Cores,
        feeds: Vec<CaptureFeed>,
        orders: &Arc<[Order]>,
        readings: &Readings,
    ) -> std::io::Result<Self> {
        let (roster, stride) = (Arc::new(cast.roster(cast.venue.ids())), feeds.len());
        let venue = &cast.venue;
        let members = venue.ids().map(|node| (node.into(), node));
        let hosts = members.chain(venue.posts.iter().map(|post| (post.host, post.owner)));
        let senders: FxHashMap<_, _> =
            hosts.map(|(host, member)| (venue.network.host(host).address, member)).collect();
        let start = |(index, feed)| {
            let tap = |node| Tap::new(node, cast.venue.secret(node), roster.clone());
            let watcher = Watcher {
                taps: hosted.nodes().skip(index).step_by(stride).map(tap).collect(),
                hosted: hosted.clone(),
                stride,
                senders: senders.clone(),
                owners: venue.owners(),
                orders: orders.clone(),
                readings: readings.clone(),
                greeted: FxHashSet::default(),
                unopened: Vec::new(),
                detours: Vec::new(),
            };
            let cores = cores.clone();
            std::thread::Builder::new().name("lab-taps".into()).spawn(move || watcher.run(feed, &cores))
        };
        Ok(Self { threads: feeds.into_iter().enumerate().map(start).collect::<Result<_, _>>()? })
    }

    /// Call it once the hub has stopped.
    pub fn finish(self) -> Vec<Detour> {
        self.threads.into_iter().flat_map(crate::join).collect()
    }
}

/// The taps of one round's hosts.
struct Watcher {
    taps: Vec<Tap<Production>>,
    hosted: Hosted,
    stride: usize,
    /// The member that each host sends for. A sender picks a port for each peer, so ports tell nothing.
    senders: FxHashMap<Ipv4Addr, NodeId>,
    owners: Vec<NodeId>,
    orders: Arc<[Order]>,
    readings: Readings,
    /// Hosts, and who has sent each a hello and nothing since.
    greeted: FxHashSet<(NodeId, Ipv4Addr)>,
    /// The first datagram of each of the start's sessions.
    unopened: Vec<(Arrival, Box<[u8]>)>,
    detours: Vec<Detour>,
}

impl Watcher {
    fn run(mut self, mut feed: CaptureFeed, cores: &Cores) -> Vec<Detour> {
        // A tap that falls behind in the start misses hellos, so it gives way only once orders flow.
        let mut gives_way = false;
        while !feed.is_finished() {
            if feed.next(|arrival, datagram| self.take(arrival, datagram)) {
                if !gives_way && self.readings.read.had_begun(u64::MAX) {
                    cores.hold_back(0);
                    gives_way = true;
                }
            } else if let Some((arrival, datagram)) = self.unopened.pop() {
                self.open(arrival, &datagram);
            } else {
                std::thread::sleep(IDLE_PAUSE);
            }
        }
        self.detours
    }

    /// A session's first datagram costs a key agreement, which is best paid before orders flow but not in the
    /// rush of the start. Nothing else of the start matters, but for the keys that owners give out for posts.
    fn take(&mut self, arrival: Arrival, datagram: &[u8]) {
        let is_owners = || self.senders.get(&arrival.from).is_some_and(|sender| self.owners.contains(sender));
        if self.readings.read.had_begun(arrival.handed_ns) || is_owners() {
            self.open(arrival, datagram);
        } else if matches!(Datagram::decode(datagram), Some(Datagram::Hello(_))) {
            self.greeted.insert((arrival.host, arrival.from));
            self.open(arrival, datagram);
        } else if self.greeted.remove(&(arrival.host, arrival.from)) {
            self.unopened.push((arrival, datagram.into()));
        }
    }

    fn open(&mut self, arrival: Arrival, datagram: &[u8]) {
        let Self { taps, hosted, stride, senders, orders, readings, detours, .. } = self;
        let (node, sender) = (arrival.host, senders.get(&arrival.from));
        let Some(tap) = taps.get_mut(hosted.rank(node) / *stride) else { return };
        tap.handle(Instant::from_nanos(arrival.handed_ns), datagram, |batch: &Batch| {
            let publisher = batch.header().publisher;
            let direct = sender == Some(&publisher);
            let known = batch.orders().filter_map(|order| orders.get(usize::try_from(order.id.0).ok()?));
            for order in known.filter(|order| order.publisher == publisher) {
                readings.read_if_punctual.set(node, order, arrival.due_ns);
                if readings.read.set(node, order, arrival.handed_ns) && !direct {
                    detours.push(Detour { node, order: order.index });
                }
            }
        });
    }
}
