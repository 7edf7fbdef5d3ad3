//! The lab's own clock, on which every measure is taken.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use evencast_netns::{monotonic_ns, wall_minus_monotonic_ns};

/// Counts nanoseconds from the start of one lab, alike on all its machines. On any but the first it may
/// step back by a few microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin_ns: u64,
    offset_ns: &'static AtomicI64,
}

impl Clock {
    pub(crate) fn new(origin_ns: u64, offset_ns: &'static AtomicI64) -> Self {
        Self { origin_ns, offset_ns }
    }

    pub(crate) fn origin_ns(self) -> u64 {
        self.origin_ns
    }

    pub fn now_ns(self) -> u64 {
        self.at_monotonic(monotonic_ns())
    }

    /// What this clock reads when the machine's monotonic clock reads `ns`.
    pub fn at_monotonic(self, ns: u64) -> u64 {
        ns.saturating_add_signed(self.offset_ns.load(Ordering::Relaxed)).saturating_sub(self.origin_ns)
    }

    /// What the machine's wall clock reads when this one reads `at_ns`.
    pub(crate) fn wall_ns_at(self, at_ns: u64) -> u64 {
        let monotonic_ns =
            (at_ns + self.origin_ns).saturating_sub_signed(self.offset_ns.load(Ordering::Relaxed));
        monotonic_ns.wrapping_add(wall_minus_monotonic_ns())
    }

    pub fn until(self, at_ns: u64) -> Duration {
        Duration::from_nanos(at_ns.saturating_sub(self.now_ns()))
    }

    pub fn sleep_until(self, at_ns: u64) {
        std::thread::sleep(self.until(at_ns));
    }
}
