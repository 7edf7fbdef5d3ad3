//! The part of a host that outlives its node's process: clocks, counters, and the core's thread.

use evencast_measure::ProbeCounter;
use evencast_netmodel::mix;
use evencast_proto::{Burst, Departure, Suite};
use evencast_types::{NodeId, Now};

use crate::clock::Clock;
use crate::costs::{Costs, Stalls};
use crate::outbox::Origin;
use crate::world::World;

/// The daemon takes its inputs in turns, so an order or a timer waits for one turn's datagrams at
/// most. The rest wait in the socket's buffer.
const LONGEST_TURN_NS: u64 = 1_000_000;
/// With this much work in hand, the core's thread wakes others to read its socket and check signatures.
const WORTH_HELP_NS: u64 = 200_000;

/// What has crossed a host's interface, in IP bytes, and what its node has checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub datagrams_in: u64,
    pub datagrams_out: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub hellos: u64,
    pub batches: u64,
    pub copies_planned: u64,
    /// Datagrams that found the socket's buffer full.
    pub overflowed: u64,
}

pub(crate) struct Machine {
    pub origin: Origin,
    /// Seeds all that is random about it.
    pub key: u64,
    /// The time of the latest input. It never goes back, even for a letter that was taken late.
    pub now_ns: u64,
    /// How far the core's thread has got, which is later by its waking, its work and its stalls.
    core_ns: u64,
    core_stalls: Stalls,
    pub slowdown: u32,
    /// When the latest burst was planned.
    pub planned_ns: u64,
    pub clock: Clock,
    pub colludes: bool,
    pub usage: Usage,
    pub probes: ProbeCounter,
    /// For a sample of what it has fed to posts, how long before its instant that got there.
    pub fed_ahead_ns: Vec<i64>,
    /// For each of its bodies, how long before the instant the first shard reached a peer.
    pub size_leads_ns: Vec<i64>,
}

impl Machine {
    pub fn new(id: NodeId, seed: u64, colludes: bool) -> Self {
        let key = mix(seed, id.0.into());
        Self {
            origin: Origin { number: id.0.into(), serial: 0 },
            key,
            now_ns: 0,
            core_ns: 0,
            planned_ns: 0,
            slowdown: 1,
            core_stalls: Stalls::new(mix(key, u64::MAX)),
            clock: Clock::new(key),
            colludes,
            usage: Usage::default(),
            probes: ProbeCounter::default(),
            fed_ahead_ns: Vec::new(),
            size_leads_ns: Vec::new(),
        }
    }

    pub fn id(&self) -> NodeId {
        NodeId(self.origin.number as u16)
    }

    pub fn core_ns(&self) -> u64 {
        self.core_ns.max(self.now_ns)
    }

    /// What the core's thread reads on the clocks.
    pub fn core_now(&self) -> Now {
        self.clock.read(self.core_ns())
    }

    /// The core's thread turns to the latest input, waking first if it was idle.
    pub fn attend(&mut self, world: &World) {
        if self.core_ns < self.now_ns {
            self.core_ns = self.now_ns + u64::from(world.costs.wake_ns);
        }
        self.core_ns = self.core_stalls.resume(&world.costs.stalls, world.origin_ns, self.core_ns);
    }

    pub fn work(&mut self, cost_ns: u32) {
        self.core_ns = self.core_ns() + u64::from(cost_ns) * u64::from(self.slowdown);
    }

    /// From when the core's thread has room in its turn for another datagram.
    pub fn has_room_ns(&self) -> u64 {
        self.core_ns.saturating_sub(LONGEST_TURN_NS)
    }

    pub fn check_batch(&mut self, costs: &Costs) {
        self.usage.batches += 1;
        self.work(self.with_help(costs.check_batch_ns, costs.helped_check_percent));
    }

    pub fn receive_ns(&self, costs: &Costs) -> u32 {
        self.with_help(costs.receive_ns, costs.helped_receive_percent)
    }

    fn with_help(&self, cost_ns: u32, percent: u32) -> u32 {
        if self.core_ns > self.now_ns + WORTH_HELP_NS { cost_ns * percent / 100 } else { cost_ns }
    }

    pub fn plan<S: Suite>(&mut self, costs: &Costs, burst: &Burst<S>) {
        self.usage.copies_planned += burst.departures.len() as u64;
        let each_ns = |it: &Departure| if it.timed { costs.plan_copy_ns } else { costs.plan_shard_ns };
        let cost_ns = burst.departures.iter().map(each_ns).sum::<u32>()
            + costs.plan_payload_ns * burst.payloads.len() as u32;
        self.planned_ns = self.planned_ns.max(self.core_ns()) + u64::from(cost_ns);
        if !costs.plans_apart {
            self.work(cost_ns);
        }
    }

    pub fn count_sent(&mut self, ip_bytes: usize) {
        self.usage.datagrams_out += 1;
        self.usage.bytes_out += ip_bytes as u64;
    }

    pub fn count_received(&mut self, ip_bytes: usize) {
        self.usage.datagrams_in += 1;
        self.usage.bytes_in += ip_bytes as u64;
    }
}
