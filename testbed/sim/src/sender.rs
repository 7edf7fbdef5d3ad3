//! A node's sending threads and its link: when each datagram really leaves.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use evencast_netmodel::{Wire, mix};
use evencast_proto::crypto::Suite;
use evencast_proto::{Burst, Departure};
use evencast_types::Instant;

use crate::archive::BatchId;
use crate::costs::Stalls;
use crate::world::World;

/// The IPv4 and UDP headers.
pub(crate) const HEADER_BYTES: usize = 28;
/// As in the daemon.
const MOST_FORWARDERS: u32 = 4;
/// The daemon counts the work of its sending threads in slots this long.
const SLOT_NS: u64 = 32_768;
/// A thread with nothing to send for longer than this goes to sleep.
const WARM_FOR_NS: u64 = 85_000;
/// A datagram that its thread hands over later than this finds the link as it is then, not as it is now.
const LINK_HORIZON_NS: u64 = 100_000;

/// A burst, as the receivers of its copies hold it. The alignment keeps the count of references, which
/// every thread writes, off the cache line that every thread reads.
#[repr(align(128))]
pub(crate) struct Shared<S: Suite>(pub Burst<S>);

pub(crate) struct Sending<S: Suite> {
    pub burst: Arc<Shared<S>>,
    pub departures: VecDeque<Departure>,
    pub batch: Option<BatchId>,
    /// Names the burst to the network's luck, alike in twin runs.
    pub key: u64,
    /// When the sending threads were given it.
    pub given_ns: u64,
    pub last_left_ns: u64,
    /// When its copies are to arrive, and when its first shard did.
    pub instant_ns: u64,
    pub first_shard_ns: Option<u64>,
    /// Copies that were lost, and are sent a second time.
    pub lost_once: Vec<Departure>,
}

struct Thread {
    key: u64,
    free_ns: u64,
    stalls: Stalls,
}

pub(crate) struct Sender<S: Suite> {
    bursts: Vec<Option<Sending<S>>>,
    /// Each burst's next departure, and its place in `bursts`.
    due: BinaryHeap<Reverse<(Instant, usize)>>,
    vacant: Vec<usize>,
    threads: Vec<Thread>,
    slot: u64,
    copies_in_slot: u64,
    /// How many threads are called for this slot.
    crew: usize,
    /// A thread that a stall caught in a wave, the wave's time, and how many more it has in hand.
    caught: Option<(usize, u64, u32)>,
    link: Wire,
    /// When each thread that sends relayed shards is free.
    pub forwarders_ns: Vec<u64>,
}

impl<S: Suite> Sender<S> {
    pub fn new(key: u64, threads: u32) -> Self {
        let thread = |key: u64| Thread { key, free_ns: 0, stalls: Stalls::new(key) };
        Self {
            bursts: Vec::new(),
            due: BinaryHeap::new(),
            vacant: Vec::new(),
            threads: (0..threads).map(|rank| thread(mix(key, rank.into()))).collect(),
            slot: 0,
            copies_in_slot: 0,
            crew: 1,
            caught: None,
            link: Wire::default(),
            forwarders_ns: vec![0; threads.min(MOST_FORWARDERS) as usize],
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.due.peek().map(|due| due.0.0)
    }

    /// `at` is when its next wave is due, or else when its last datagram has left.
    pub fn queue(&mut self, at: Instant, sending: Sending<S>) {
        let place = self.vacant.pop().unwrap_or(self.bursts.len());
        self.bursts.resize_with(self.bursts.len().max(place + 1), || None);
        self.due.push(Reverse((at, place)));
        self.bursts[place] = Some(sending);
    }

    /// The burst whose wave is due first. Queue it again unless it is over.
    pub fn take_due(&mut self) -> Option<Sending<S>> {
        let Reverse((_, place)) = self.due.pop()?;
        self.vacant.push(place);
        self.bursts[place].take()
    }

    /// How long the link takes over a datagram from the core's thread. `None` if its queue is full.
    /// It takes its share of the link at `now_ns`, since the link is modelled in order of time.
    pub fn send_untimed(&mut self, world: &World, now_ns: u64, bytes: usize) -> Option<u64> {
        Some(self.pass_link(world, now_ns, now_ns, bytes)? - now_ns)
    }

    /// Calls as many threads as it takes to send, within their slot, the copies that are due in it.
    pub fn call_crew(&mut self, world: &World, due_ns: u64, copies: usize) {
        if std::mem::replace(&mut self.slot, due_ns / SLOT_NS) != self.slot {
            self.copies_in_slot = 0;
        }
        self.copies_in_slot += copies as u64;
        let copies_per_thread = (SLOT_NS / u64::from(world.costs.wire.copy_ns)).max(1);
        self.crew = self.copies_in_slot.div_ceil(copies_per_thread) as usize;
    }

    /// When a datagram of a burst has left. The first thread that is awake, free and running takes it.
    pub fn send_timed(&mut self, world: &World, due_ns: u64, bytes: usize) -> Option<u64> {
        let (costs, copy_ns) = (&world.costs, u64::from(world.costs.wire.copy_ns));
        let index = match &mut self.caught {
            Some((index, wave_ns, in_hand @ 1..)) if *wave_ns == due_ns => {
                *in_hand -= 1;
                *index
            }
            _ => self.first_ready(world, due_ns),
        };
        let thread = &mut self.threads[index];
        let done_ns = thread.free_ns.max(due_ns) + copy_ns;
        thread.free_ns = thread.stalls.resume(&costs.stalls, world.origin_ns, done_ns);
        let handed_ns = thread.free_ns;
        if handed_ns > done_ns {
            self.caught = Some((index, due_ns, costs.in_hand - 1));
        }
        self.pass_link(world, due_ns, handed_ns, bytes)
    }

    fn first_ready(&mut self, world: &World, due_ns: u64) -> usize {
        loop {
            let awake_ns = |(rank, thread): (usize, &Thread)| match rank {
                _ if rank < self.crew || thread.free_ns >= due_ns => Some((thread.free_ns.max(due_ns), rank)),
                1 => Some((due_ns + u64::from(world.costs.watch_ns), rank)),
                _ => None,
            };
            let (free_ns, index) = self
                .threads
                .iter()
                .enumerate()
                .filter_map(awake_ns)
                .min()
                .expect("the first thread is always called");
            let thread = &mut self.threads[index];
            if thread.free_ns + WARM_FOR_NS < free_ns {
                let key = mix(thread.key, free_ns.wrapping_sub(world.origin_ns));
                thread.free_ns = free_ns + world.costs.cold_time_ns(key);
                continue;
            }
            thread.free_ns = thread.stalls.resume(&world.costs.stalls, world.origin_ns, free_ns);
            if thread.free_ns == free_ns {
                return index;
            }
        }
    }

    fn pass_link(&mut self, world: &World, now_ns: u64, handed_ns: u64, bytes: usize) -> Option<u64> {
        let link = if handed_ns <= now_ns + LINK_HORIZON_NS { &mut self.link } else { &mut Wire::default() };
        link.pass(
            handed_ns,
            bytes + HEADER_BYTES,
            world.costs.shaper_mbit_s.unwrap_or(world.costs.wire.link_mbit_s),
        )
    }
}
