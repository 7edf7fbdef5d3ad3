//! Some hosts and routers, which one thread at a time takes through a step.

use std::vec::Drain;

use evencast_measure::ProbeCounter;
use evencast_netmodel::RouterState;
use evencast_proto::crypto::Suite;
use evencast_types::Instant;
use rustc_hash::FxHashMap;

use crate::host::Host;
use crate::outbox::{Notes, Origin, Outbox, Step};
use crate::post::{Content, Inbox, Letter, Post, TICK_NS, trim};
use crate::world::World;

/// So many letters' worth of state is fetched from memory at once.
const READ_AHEAD: usize = 64;

pub(crate) struct Router {
    origin: Origin,
    state: RouterState,
    pub honest_probes: ProbeCounter,
}

pub(crate) struct Shard<S: Suite> {
    index: usize,
    pub hosts: Vec<Host<S>>,
    /// Each host's next timer, side by side so that idle hosts cost no cache miss.
    wakes_ns: Vec<u64>,
    pub routers: FxHashMap<u32, Router>,
    pub outbox: Outbox<S>,
    pub inbox: Inbox<S>,
    letters: Vec<Letter<S>>,
    /// The first of `wakes_ns`.
    wake_ns: u64,
    /// The first arrival of what it has sent since its last step began.
    sent_ns: u64,
    /// How many letters and timers it has handled.
    pub events: u64,
}

impl<S: Suite> Shard<S> {
    pub fn new(index: usize, hosts: Vec<Host<S>>, shards: usize) -> Self {
        Self {
            index,
            wakes_ns: vec![u64::MAX; hosts.len()],
            hosts,
            routers: FxHashMap::default(),
            outbox: Outbox { letters: (0..shards).map(|_| Vec::new()).collect(), notes: Notes::default() },
            letters: Vec::new(),
            wake_ns: u64::MAX,
            sent_ns: u64::MAX,
            inbox: Inbox::new(TICK_NS),
            events: 0,
        }
    }

    /// No step that ends by then has anything to do on its account.
    pub fn next_ns(&self) -> u64 {
        self.wake_ns.min(self.sent_ns).min(self.inbox.next_ns())
    }

    /// Changes a host between steps.
    pub fn change<T>(
        &mut self,
        place: usize,
        world: &World,
        post: &Post<S>,
        now_ns: u64,
        change: impl FnOnce(&mut Host<S>, &mut Step<S>) -> T,
    ) -> T {
        let host = &mut self.hosts[place];
        host.machine.now_ns = now_ns;
        let result = change(host, &mut Step { world, post, outbox: &mut self.outbox });
        self.wakes_ns[place] = host.wake_ns();
        self.wake_ns = self.wake_ns.min(self.wakes_ns[place]);
        self.flush(post);
        result
    }

    /// Handles every letter and timer before `until_ns`.
    pub fn step(&mut self, world: &World, post: &Post<S>, until_ns: u64) {
        post.collect(self.index, &mut self.inbox);
        self.sent_ns = u64::MAX;
        self.inbox.take(until_ns, &mut self.letters);
        if self.letters.is_empty() && self.wake_ns >= until_ns {
            return;
        }
        self.events += self.letters.len() as u64;
        trim(&mut self.letters);
        self.letters.sort_unstable_by_key(|letter| (letter.to, letter.at_ns, letter.from, letter.serial));
        let mut letters = self.letters.drain(..);
        let step = &mut Step { world, post, outbox: &mut self.outbox };

        let first = self.index as u32 * post.nodes_per_shard;
        let mut unread = letters.len();
        for ((place, wake_ns), number) in self.wakes_ns.iter_mut().enumerate().zip(first..) {
            if *wake_ns < until_ns || is_next_for(&letters, number) {
                if letters.len() <= unread {
                    for letter in letters.as_slice().iter().take(READ_AHEAD) {
                        let Some(host) = self.hosts.get((letter.to - first) as usize) else { break };
                        host.read_ahead(letter);
                    }
                    unread = letters.len().saturating_sub(READ_AHEAD);
                }
                let host = &mut self.hosts[place];
                self.events += run_host(host, number, &mut letters, until_ns, step);
                *wake_ns = host.wake_ns();
            }
        }
        for letter in letters {
            let empty = || Router {
                origin: Origin { number: letter.to, serial: 0 },
                state: RouterState::default(),
                honest_probes: ProbeCounter::default(),
            };
            self.routers.entry(letter.to).or_insert_with(empty).receive(letter, step);
        }
        self.wake_ns = self.wakes_ns.iter().copied().min().unwrap_or(u64::MAX);
        self.flush(post);
    }

    fn flush(&mut self, post: &Post<S>) {
        for (shard, letters) in self.outbox.letters.iter_mut().enumerate() {
            if let Some(first_ns) = letters.iter().map(|letter| letter.at_ns).min() {
                self.sent_ns = self.sent_ns.min(first_ns);
                trim(letters);
                post.send(shard, letters);
            }
        }
    }
}

fn is_next_for<S: Suite>(letters: &Drain<Letter<S>>, number: u32) -> bool {
    letters.as_slice().first().is_some_and(|letter| letter.to == number)
}

/// Returns how many timers it ran.
fn run_host<S: Suite>(
    host: &mut Host<S>,
    number: u32,
    letters: &mut Drain<Letter<S>>,
    until_ns: u64,
    step: &mut Step<S>,
) -> u64 {
    let mut timers = 0;
    while is_next_for(letters, number)
        && let Some(letter) = letters.next()
    {
        timers += host.run_timers(letter.at_ns, step);
        host.receive(letter, step);
    }
    timers + host.run_timers(until_ns, step)
}

impl Router {
    fn receive<S: Suite>(&mut self, letter: Letter<S>, step: &mut Step<S>) {
        let Content::Visit(visiting) = letter.content else { return };
        if visiting.is_honest_probe {
            self.honest_probes.count(Instant::from_nanos(letter.at_ns));
        }
        let reply =
            step.world.network.answer(&visiting.visit, &visiting.packet, letter.at_ns, &mut self.state);
        if let Some(reply) = reply {
            step.travel(&mut self.origin, reply.host, letter.at_ns, reply.trip, || {
                Content::Packet(reply.packet[..].into())
            });
        }
    }
}
