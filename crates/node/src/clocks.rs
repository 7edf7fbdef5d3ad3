//! The node's clocks. Its wall clock is the host's, set right by the venue's time if the clerks prove it wrong.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use evencast_sys::host::clock;
use evencast_types::{Now, WallTime};

#[derive(Clone, Default)]
pub struct Clocks {
    /// The test network's, which stands for an error of the host's.
    step_ns: Option<Arc<AtomicI64>>,
    venue_offset_ns: Arc<AtomicI64>,
}

impl Clocks {
    pub fn new(step_ns: Option<Arc<AtomicI64>>) -> Self {
        Self { step_ns, ..Self::default() }
    }

    pub fn read(&self) -> Now {
        self.of_venue(clock::now())
    }

    /// `reading` is the kernel's.
    pub fn of_venue(&self, reading: Now) -> Now {
        shifted(self.of_host(reading), self.venue_offset_ns())
    }

    pub fn of_host(&self, reading: Now) -> Now {
        shifted(reading, self.step_ns.as_ref().map_or(0, |step_ns| step_ns.load(Ordering::Relaxed)))
    }

    pub fn venue_offset_ns(&self) -> i64 {
        self.venue_offset_ns.load(Ordering::Relaxed)
    }

    /// Returns the last one.
    pub fn set_venue_offset(&self, offset_ns: i64) -> i64 {
        self.venue_offset_ns.swap(offset_ns, Ordering::Relaxed)
    }
}

fn shifted(now: Now, by_ns: i64) -> Now {
    Now { wall: WallTime::from_nanos(now.wall.as_nanos().saturating_add_signed(by_ns)), ..now }
}
