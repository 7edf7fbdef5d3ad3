//! A round is a share of the hosts, and the frames that wait to be handed to them. One courier at a time
//! works on it, so each host gets its frames in order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::Thread;

use evencast_netns::{ETHERNET_HEADER_BYTES, FrameSender, GATEWAY_MAC, HOST_MAC, LinkIndex};
use evencast_types::NodeId;
use parking_lot::Mutex;
use rtrb::{Consumer, Producer, RingBuffer};

use super::agenda::Agenda;
use super::capture::{Arrival, Capture, Datagram};
use super::router::is_probe;
use super::{LONGEST_SLEEP_NS, Shared};
use crate::spans::Spans;

const QUEUE_FRAMES: usize = 1 << 15;
/// An observer may fall this many captures behind, which is 512 MiB.
const QUEUE_CAPTURES: usize = 2048;
const CAPTURE_AGE_NS: u64 = 50_000_000;
const FAR_BEHIND_NS: u64 = 50_000_000;
/// Choosing a round costs as much as a frame, since every courier watches them all.
const FRAMES_PER_TURN: usize = 8;
const MOST_BACKLOG: usize = 1 << 15;
const MOST_BUNCHED: usize = 1 << 19;
/// Most of a frame's cost is in waking its host, so one that is not timed is woken this often at most. Its sockets see
/// when each frame was due. A relay is sent its shards four times as long before it passes them on.
const BUNCH_NS: u64 = 500_000;
const ETHERTYPE_IPV4: [u8; 2] = [0x08, 0x00];

struct Parcel {
    host: NodeId,
    due_ns: u64,
    /// It waits for the end of its bunch.
    is_bunched: bool,
    frame: Vec<u8>,
}

impl Parcel {
    fn hand_over_ns(&self) -> u64 {
        if self.is_bunched { self.due_ns.next_multiple_of(BUNCH_NS) } else { self.due_ns }
    }
}

/// The router's end of a round. Buffers go round in a loop, so that neither thread waits on the
/// allocator's lock.
pub(super) struct Counter {
    parcels: Producer<Parcel>,
    spare: Consumer<Vec<u8>>,
    round: Arc<Round>,
    shared: Arc<Shared>,
    /// Its courier, if that sleeps.
    pub sleeper: Option<Thread>,
}

impl Counter {
    /// Has the packet reach `host` at `due_ns`, after `edit` has changed it. False if the round is
    /// too far behind.
    #[must_use]
    pub fn post(&mut self, host: NodeId, due_ns: u64, packet: &[u8], edit: impl FnOnce(&mut [u8])) -> bool {
        let mut frame = self.spare.pop().unwrap_or_default();
        frame.clear();
        for part in [&HOST_MAC[..], &GATEWAY_MAC, &ETHERTYPE_IPV4, packet] {
            frame.extend_from_slice(part);
        }
        edit(&mut frame[ETHERNET_HEADER_BYTES..]);
        // The host's kernel answers a probe at once, whatever its stamp says.
        let is_bunched = !self.shared.are_timed[self.shared.hosted.rank(host)] && !is_probe(packet);
        let parcel = Parcel { host, due_ns, is_bunched, frame };
        let at_ns = parcel.hand_over_ns();
        let posted = self.parcels.push(parcel).is_ok();
        if at_ns < self.round.due_ns.fetch_min(at_ns, Ordering::AcqRel) {
            self.sleeper.iter().for_each(Thread::unpark);
        }
        posted
    }

    pub fn round(&self) -> &Round {
        &self.round
    }
}

/// An observer's end of a round.
pub(crate) struct CaptureFeed {
    full: Consumer<Capture>,
    spare: Producer<Capture>,
}

impl CaptureFeed {
    /// Shows the next run of arrivals to `observe`. False if there is none just now.
    pub fn next(&mut self, observe: impl FnMut(Arrival, &[u8])) -> bool {
        let Ok(mut capture) = self.full.pop() else { return false };
        capture.drain(observe);
        let _ = self.spare.push(capture);
        true
    }

    /// The hub has stopped, and everything has been shown.
    pub fn is_finished(&self) -> bool {
        self.full.is_abandoned() && self.full.is_empty()
    }
}

#[derive(Default)]
pub(super) struct Tally {
    pub lateness: Spans,
    pub dropped: u64,
    pub unobserved: u64,
}

#[repr(align(128))]
pub(super) struct Round {
    /// When it next needs a courier.
    due_ns: AtomicU64,
    /// Apart from `due_ns`, which every courier watches.
    bag: Mutex<Box<Bag>>,
}

struct Bag {
    shared: Arc<Shared>,
    sender: FrameSender,
    links: Arc<[LinkIndex]>,
    parcels: Consumer<Parcel>,
    spare_frames: Producer<Vec<u8>>,
    agenda: Agenda<Parcel>,
    backlog: VecDeque<Parcel>,
    /// By when each is handed over. Its frames go only while no others are due.
    bunches: BTreeMap<u64, Vec<Parcel>>,
    bunch: VecDeque<Parcel>,
    capture: Capture,
    captures: Producer<Capture>,
    spare_captures: Consumer<Capture>,
    tally: Tally,
}

impl Round {
    pub fn new(
        shared: Arc<Shared>,
        sender: FrameSender,
        links: Arc<[LinkIndex]>,
    ) -> (Arc<Self>, Counter, CaptureFeed) {
        let (parcels_in, parcels) = RingBuffer::new(QUEUE_FRAMES);
        let (spare_frames, spare_frames_out) = RingBuffer::new(QUEUE_FRAMES);
        let (captures, captures_out) = RingBuffer::new(QUEUE_CAPTURES);
        let (spare_captures_in, spare_captures) = RingBuffer::new(QUEUE_CAPTURES);
        let bag = Bag {
            shared: shared.clone(),
            sender,
            links,
            parcels,
            spare_frames,
            agenda: Agenda::new(),
            backlog: VecDeque::new(),
            bunches: BTreeMap::new(),
            bunch: VecDeque::new(),
            capture: Capture::new(),
            captures,
            spare_captures,
            tally: Tally::default(),
        };
        let round = Arc::new(Self { due_ns: AtomicU64::new(0), bag: Mutex::new(Box::new(bag)) });
        let counter = Counter {
            parcels: parcels_in,
            spare: spare_frames_out,
            round: round.clone(),
            shared,
            sleeper: None,
        };
        (round, counter, CaptureFeed { full: captures_out, spare: spare_captures_in })
    }

    /// Never, while a courier is on it.
    pub fn due_ns(&self) -> u64 {
        if self.bag.is_locked() { u64::MAX } else { self.due_ns.load(Ordering::Relaxed) }
    }

    /// Hands over a few frames that are due, if no other courier has come first.
    pub fn take_turn(&self, now_ns: u64) {
        if let Some(mut bag) = self.bag.try_lock() {
            // Either this turn sees a parcel, or its posting lowers the time again.
            self.due_ns.swap(u64::MAX, Ordering::AcqRel);
            self.due_ns.fetch_min(bag.take_turn(now_ns), Ordering::AcqRel);
        }
    }

    /// Call it once the couriers have stopped.
    pub fn finish(&self) -> Tally {
        let mut bag = self.bag.lock();
        bag.pass_on_capture();
        std::mem::take(&mut bag.tally)
    }
}

impl Bag {
    /// Returns when the next is due.
    fn take_turn(&mut self, now_ns: u64) -> u64 {
        while let Ok(parcel) = self.parcels.pop() {
            match parcel.is_bunched {
                true => self.bunches.entry(parcel.hand_over_ns()).or_default().push(parcel),
                false => self.tally.dropped += u64::from(!self.agenda.insert(parcel.due_ns, parcel)),
            }
        }
        if self.backlog.is_empty() && self.agenda.next_ns() < now_ns.saturating_sub(FAR_BEHIND_NS) {
            self.gather_backlog(now_ns);
        }
        for _ in 0..FRAMES_PER_TURN {
            let next = self.backlog.pop_front().or_else(|| self.agenda.take_due(now_ns).map(|it| it.1));
            let Some(parcel) = next.or_else(|| self.take_bunched(now_ns)) else { break };
            let is_bunched = parcel.is_bunched;
            self.hand_over(parcel);
            if is_bunched && self.agenda.next_ns() <= self.shared.clock.now_ns() {
                break;
            }
        }
        if self.capture.oldest_ns().is_some_and(|oldest_ns| now_ns > oldest_ns + CAPTURE_AGE_NS) {
            self.pass_on_capture();
        }
        let next_ns = self.backlog.front().map_or(self.agenda.next_ns(), |it| it.due_ns);
        let bunch_ns = self.bunch.front().map(|it| it.due_ns).or(self.bunches.keys().next().copied());
        next_ns.min(bunch_ns.unwrap_or(u64::MAX)).min(now_ns + LONGEST_SLEEP_NS)
    }

    fn take_bunched(&mut self, now_ns: u64) -> Option<Parcel> {
        if self.bunch.is_empty() {
            while let Some(bunch) = self.bunches.first_entry().filter(|it| *it.key() <= now_ns) {
                self.bunch.extend(bunch.remove());
            }
            self.tally.dropped += self.bunch.drain(self.bunch.len().min(MOST_BUNCHED)..).len() as u64;
            self.bunch.make_contiguous().sort_by_key(|parcel| (parcel.host, parcel.due_ns));
        }
        self.bunch.pop_front()
    }

    /// Far behind, the way to catch up is to wake each host once for all its frames.
    fn gather_backlog(&mut self, now_ns: u64) {
        self.backlog
            .extend(std::iter::from_fn(|| self.agenda.take_due(now_ns)).map(|it| it.1).take(MOST_BACKLOG));
        self.backlog.make_contiguous().sort_by_key(|parcel| parcel.host);
    }

    /// One frame to a call, so that each has a time of its own. The call is a twentieth of the cost.
    fn hand_over(&mut self, parcel: Parcel) {
        let (at_ns, Parcel { host, due_ns, frame, .. }) = (parcel.hand_over_ns(), parcel);
        let rank = self.shared.hosted.rank(host);
        let refused = match &self.shared.inlets[rank] {
            Some(inlet) => {
                let wall_ns = self.shared.clock.wall_ns_at(due_ns);
                usize::from(!inlet.deliver(&frame[ETHERNET_HEADER_BYTES..], wall_ns))
            }
            None => self.sender.send([(self.links[rank], &frame[..])]),
        };
        let handed_ns = self.shared.clock.now_ns().max(at_ns);
        self.tally.dropped += refused as u64;
        if self.shared.is_measuring(due_ns) {
            self.tally.lateness.add(handed_ns - at_ns);
        }
        if refused == 0
            && self.shared.are_timed[rank]
            && !self.captures.is_abandoned()
            && let Some(datagram) = Datagram::parse(&frame[ETHERNET_HEADER_BYTES..])
        {
            self.capture.push(Arrival { host, from: datagram.from, due_ns, handed_ns }, datagram.payload);
            if self.capture.is_full() {
                self.pass_on_capture();
            }
        }
        let _ = self.spare_frames.push(frame);
    }

    fn pass_on_capture(&mut self) {
        let next = self.spare_captures.pop().unwrap_or_else(|_| Capture::new());
        let capture = std::mem::replace(&mut self.capture, next);
        let arrivals = capture.len() as u64;
        if self.captures.push(capture).is_err() {
            self.tally.unobserved += arrivals;
        }
    }
}
