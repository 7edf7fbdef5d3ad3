//! What it costs a node to share a rented virtual machine with others, as in a lab that spans machines.

use crate::costs::{Costs, Stall};

/// An eight-core machine leaves a node this many sending threads.
const MOST_THREADS: u32 = 5;
/// How often a thread loses its core, and for how long, in microseconds. Fitted to a lone sending thread on
/// such a machine, whose copies were over 0.25, 0.5, 1 and 5 ms late for 9, 4, 1.5 and 0.05% of them.
const STALLS_US: [(u64, u64); 4] = [(5_000, 550), (50_000, 1_200), (200_000, 3_000), (6_000_000, 8_000)];
/// With several threads copies were hardly less late, so the second is taken to come too late to help.
const WATCH_NS: u32 = 10_000_000;

impl Costs {
    pub(crate) fn share_host(&mut self) {
        self.wire.threads = self.wire.threads.min(MOST_THREADS);
        self.watch_ns = WATCH_NS;
        let stall = |(every_us, lasts_us)| Stall { every_ns: every_us * 1000, lasts_ns: lasts_us * 1000 };
        self.stalls = STALLS_US.map(stall).into();
    }
}
