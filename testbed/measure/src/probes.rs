//! How many probes a node sends, or a router must answer, in its busiest second.

use evencast_types::Instant;

use crate::quantiles::share;
use crate::report::ProbeRates;

const SLOTS: u64 = 10;
const SLOT_NS: u64 = 1_000_000_000 / SLOTS;

/// Counts the probes of one honest node, or honest nodes' probes at one router. Its second slides in
/// steps of 100 ms, so a spike cannot hide by straddling two seconds.
#[derive(Clone, Debug, Default)]
pub struct ProbeCounter {
    slots: [u32; SLOTS as usize],
    newest: u64,
    in_second: u32,
    peak: u32,
    total: u64,
}

impl ProbeCounter {
    /// Calls may be a little out of order.
    pub fn count(&mut self, at: Instant) {
        let slot = at.as_nanos() / SLOT_NS;
        for passed in (self.newest + 1..=slot).take(SLOTS as usize) {
            self.in_second -= std::mem::take(&mut self.slots[(passed % SLOTS) as usize]);
        }
        self.newest = self.newest.max(slot);
        self.slots[(slot % SLOTS) as usize] += 1;
        self.in_second += 1;
        self.peak = self.peak.max(self.in_second);
        self.total += 1;
    }

    pub fn peak_per_s(&self) -> u32 {
        self.peak
    }

    pub fn total(&self) -> u64 {
        self.total
    }
}

impl ProbeRates {
    /// `seconds` is how long the counters ran, cold start included.
    pub fn of<'a>(
        nodes: impl IntoIterator<Item = &'a ProbeCounter>,
        routers: impl IntoIterator<Item = &'a ProbeCounter>,
        seconds: f64,
    ) -> Self {
        let nodes: Vec<_> = nodes.into_iter().collect();
        let total = nodes.iter().map(|node| node.total).sum();
        Self {
            node_max: nodes.iter().map(|node| node.peak).max().unwrap_or(0),
            node_mean: share(total, nodes.len() as u64) / seconds.max(1.0),
            router_max: routers.into_iter().map(|router| router.peak).max().unwrap_or(0),
        }
    }
}
