//! Packets in flight, sorted by the step in which their receiver takes them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use evencast_netmodel::Visit;
use evencast_proto::crypto::{Suite, TAG_BYTES};
use evencast_proto::wire::MAX_DATAGRAM_BYTES;
use rustc_hash::FxHashMap;

use crate::sender::Shared;

/// No packet goes from one host to another in less, in either profile. So within a tick no node can
/// affect another, and all can run at once.
pub const TICK_NS: u64 = 250_000;

const UNPADDED_BYTES: usize = 128;
const PADDING: [u8; MAX_DATAGRAM_BYTES - UNPADDED_BYTES - TAG_BYTES] = [0; _];
/// Room for this many letters is never given back.
const LEAST_ROOM: usize = 32;

pub(crate) enum Content<S: Suite> {
    /// A datagram of a burst. It is sealed only when it arrives, which saves gigabytes in flight.
    Copy { burst: Arc<Shared<S>>, payload: u16 },
    /// Any other datagram between two nodes' own sockets.
    Datagram(Box<[u8]>),
    /// A datagram of the largest size, without the zeros that fill it. A start has millions of such hellos and pings.
    Padded(Box<[u8]>),
    /// A whole IPv4 packet.
    Packet(Box<[u8]>),
    /// Over the colluders' private line.
    Whisper(Box<[u8]>),
    /// The same, for the colluder's node.
    Shares(Box<[evencast_proto::wire::Share]>),
    /// For a router.
    Visit(Box<Visiting>),
    /// A trader submits the venue's order with this index.
    Order(u32),
}

impl<S: Suite> Content<S> {
    pub fn of_datagram(datagram: &[u8]) -> Self {
        if datagram.len() == MAX_DATAGRAM_BYTES
            && let Some(tag) = datagram[UNPADDED_BYTES..].strip_prefix(&PADDING)
        {
            return Self::Padded([&datagram[..UNPADDED_BYTES], tag].concat().into());
        }
        Self::Datagram(datagram.into())
    }

    /// As its receiver gets it.
    pub fn whole(self) -> Self {
        match self {
            Self::Padded(ends) => {
                let (head, tag) = ends.split_at(UNPADDED_BYTES);
                Self::Datagram([head, &PADDING, tag].concat().into())
            }
            other => other,
        }
    }
}

pub(crate) struct Visiting {
    pub visit: Visit,
    pub packet: Vec<u8>,
    pub is_honest_probe: bool,
}

/// Hosts and routers are numbered together: first the venue's nodes, then the routers.
pub(crate) struct Letter<S: Suite> {
    pub at_ns: u64,
    pub to: u32,
    pub from: u32,
    /// Counts the sender's letters, so that ties are broken alike on any number of threads.
    pub serial: u32,
    pub content: Content<S>,
}

/// Gives back some of a list's room if it holds far less, so that a start's rush does not cost
/// memory for the rest of the run.
pub(crate) fn trim<T>(list: &mut Vec<T>) {
    if list.capacity() > LEAST_ROOM && list.len() < list.capacity() / 8 {
        list.shrink_to(list.capacity() / 2);
    }
}

/// Letters for one shard, in a pile for each step.
pub(crate) struct Inbox<S: Suite> {
    step_ns: u64,
    /// By the time at which their step begins.
    piles: FxHashMap<u64, Vec<Letter<S>>>,
    starts_ns: BinaryHeap<Reverse<u64>>,
}

impl<S: Suite> Inbox<S> {
    pub fn new(step_ns: u64) -> Self {
        Self { step_ns, piles: FxHashMap::default(), starts_ns: BinaryHeap::new() }
    }

    pub fn set_step(&mut self, step_ns: u64) {
        if step_ns != self.step_ns {
            let piles = std::mem::replace(self, Self::new(step_ns)).piles;
            piles.into_values().flatten().for_each(|letter| self.put(letter));
        }
    }

    /// When the first pile's step begins.
    pub fn next_ns(&self) -> u64 {
        self.starts_ns.peek().map_or(u64::MAX, |start| start.0)
    }

    /// How many letters the step that begins at `start_ns` has so far.
    pub fn count(&self, start_ns: u64) -> usize {
        self.piles.get(&start_ns).map_or(0, Vec::len)
    }

    /// Moves out every letter that arrives before `until_ns`.
    pub fn take(&mut self, until_ns: u64, out: &mut Vec<Letter<S>>) {
        while self.next_ns() < until_ns {
            let start_ns = self.next_ns();
            let Entry::Occupied(mut pile) = self.piles.entry(start_ns) else {
                unreachable!("it has a start")
            };
            if start_ns + self.step_ns > until_ns {
                return out.extend(pile.get_mut().extract_if(.., |letter| letter.at_ns < until_ns));
            }
            out.append(&mut pile.remove());
            self.starts_ns.pop();
        }
    }

    pub fn put(&mut self, letter: Letter<S>) {
        let start_ns = letter.at_ns - letter.at_ns % self.step_ns;
        let open = || {
            self.starts_ns.push(Reverse(start_ns));
            Vec::new()
        };
        self.piles.entry(start_ns).or_insert_with(open).push(letter);
    }
}

/// Letters posted to a shard during a step. It sorts them into its inbox itself, in its own cache.
#[repr(align(128))]
struct Slot<S: Suite>(Mutex<Vec<Letter<S>>>);

/// Carries letters between shards, and knows who lives in which.
pub(crate) struct Post<S: Suite> {
    /// For each shard, two that take turns: one fills during a step while the other is emptied.
    slots: Vec<[Slot<S>; 2]>,
    turn: AtomicUsize,
    pub nodes: u32,
    pub nodes_per_shard: u32,
}

impl<S: Suite> Post<S> {
    pub fn new(nodes: usize, wanted_shards: usize) -> Self {
        let nodes_per_shard = nodes.div_ceil(wanted_shards);
        let empty = |_| [(); 2].map(|()| Slot(Mutex::default()));
        let slots = (0..nodes.div_ceil(nodes_per_shard)).map(empty).collect();
        Self {
            slots,
            turn: AtomicUsize::new(0),
            nodes: nodes as u32,
            nodes_per_shard: nodes_per_shard as u32,
        }
    }

    pub fn shards(&self) -> usize {
        self.slots.len()
    }

    pub fn shard_of(&self, receiver: u32) -> usize {
        match receiver.checked_sub(self.nodes) {
            None => (receiver / self.nodes_per_shard) as usize,
            Some(router) => router as usize % self.shards(),
        }
    }

    /// Call it before each step.
    pub fn take_turn(&self) {
        self.turn.fetch_xor(1, Relaxed);
    }

    pub fn send(&self, shard: usize, letters: &mut Vec<Letter<S>>) {
        self.slots[shard][self.turn.load(Relaxed)].0.lock().expect("no thread has panicked").append(letters);
    }

    /// Every shard must do this in every step.
    pub fn collect(&self, shard: usize, inbox: &mut Inbox<S>) {
        let mut letters =
            self.slots[shard][self.turn.load(Relaxed) ^ 1].0.lock().expect("no thread has panicked");
        trim(&mut letters);
        letters.drain(..).for_each(|letter| inbox.put(letter));
    }
}
