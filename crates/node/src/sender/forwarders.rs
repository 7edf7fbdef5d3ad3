//! The threads that seal and send the shards which this node relays.
//!
//! In a wave of orders a relay has more to send than one thread can, and a shard that waits makes its whole group late.

use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_proto::{Core, Fanout, Production};
use evencast_store::Log;
use evencast_sys::host::{LinkSocket, clock, seat};
use evencast_types::Instant;

use super::outlet::{Fate, GROUP, Outlet, Wire};

/// A node with fewer sending threads has as few of these.
const MOST_THREADS: usize = 4;
const MOST_WAITING: usize = 1024;
/// A shard that has waited this long is of no use, since its group has fetched the batch. So a volley is soon over.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

struct Common {
    /// Each with when it was given.
    inbox: Mutex<Receiver<(Instant, Fanout<Production>)>>,
    unfinished: AtomicUsize,
    sent: AtomicU64,
    unsent: AtomicU64,
}

pub struct Forwarders {
    wire: Arc<Wire>,
    common: Arc<Common>,
    /// None once it is being dropped.
    fanouts: Option<SyncSender<(Instant, Fanout<Production>)>>,
    /// Another starts whenever all are busy.
    threads: Vec<JoinHandle<()>>,
}

impl Forwarders {
    pub fn new(wire: Arc<Wire>) -> Self {
        let ((fanouts, inbox), (unfinished, sent, unsent)) = (sync_channel(MOST_WAITING), Default::default());
        let common = Arc::new(Common { inbox: Mutex::new(inbox), unfinished, sent, unsent });
        Self { wire, common, fanouts: Some(fanouts), threads: Vec::new() }
    }

    /// Takes what the core has to relay. If no thread can be had, that stays among the core's outputs.
    pub fn take(&mut self, core: &mut Core<Production, Log>) {
        while core.has_fanout() {
            let unfinished = self.common.unfinished.load(Ordering::Relaxed);
            if self.threads.len() < self.wire.twins.len().clamp(1, MOST_THREADS).min(unfinished + 1) {
                let thread = self.start();
                self.threads.extend(thread);
            }
            let Some(fanouts) = self.fanouts.as_ref().filter(|_| !self.threads.is_empty()) else { return };
            let Some(fanout) = core.poll_fanout() else { return };
            let count = fanout.peers().len();
            self.common.unfinished.fetch_add(1, Ordering::Relaxed);
            if fanouts.try_send((clock::mono(), fanout)).is_err() {
                self.common.finish(0, count);
            }
        }
    }

    /// How many datagrams have left, and how many have not, for want of time or because the kernel refused them.
    pub fn counts(&self) -> [u64; 2] {
        [&self.common.sent, &self.common.unsent].map(|it| it.load(Ordering::Relaxed))
    }

    fn start(&self) -> io::Result<JoinHandle<()>> {
        let link = (!self.wire.queues.is_empty()).then(LinkSocket::open).transpose()?;
        // No transmit queue has this rank, so it is never in the way of a timed copy.
        let (mut outlet, common) =
            (Outlet::new(Arc::clone(&self.wire), usize::MAX, link), Arc::clone(&self.common));
        seat::spawn("evencast-relay", move || {
            while let Some((given, fanout)) = common.next() {
                let sent = if clock::mono() < given + LONGEST_WAIT { send(&mut outlet, &fanout) } else { 0 };
                common.finish(sent, fanout.peers().len());
            }
        })
    }
}

impl Common {
    fn next(&self) -> Option<(Instant, Fanout<Production>)> {
        self.inbox.lock().ok()?.recv().ok()
    }

    fn finish(&self, sent: usize, of: usize) {
        self.sent.fetch_add(sent as u64, Ordering::Relaxed);
        self.unsent.fetch_add((of - sent) as u64, Ordering::Relaxed);
        self.unfinished.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Returns how many datagrams left.
fn send(outlet: &mut Outlet, fanout: &Fanout<Production>) -> usize {
    let (count, mut sent, links) = (fanout.peers().len(), 0, outlet.links());
    (0..GROUP).for_each(|place| fanout.read_ahead(place));
    for (place, peer) in fanout.peers().enumerate() {
        fanout.read_ahead(place + GROUP);
        outlet.seal_one(&links, peer, None, |out| fanout.seal(place, out));
        if outlet.room() == 0 || place + 1 == count {
            let flushed = outlet.flush();
            sent += flushed.fates[..flushed.count].iter().filter(|&&it| it != Fate::Refused).count();
        }
    }
    sent
}

impl Drop for Forwarders {
    fn drop(&mut self) {
        self.fanouts = None;
        // A thread that panicked has said so itself.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
