//! The venue's time is cut into slots, which are numbered from the Unix epoch. A block covers one slot, and any empty
//! slots before it.

use std::time::Duration;

use evencast_types::{TapeRules, WallTime};

pub type Slot = u64;

pub const LENGTH: Duration = Duration::from_millis(50);
const NANOS: u64 = LENGTH.as_nanos() as u64;

pub fn of(time: WallTime) -> Slot {
    time.as_nanos() / NANOS
}

pub fn start(slot: Slot) -> WallTime {
    WallTime::from_nanos(slot.saturating_mul(NANOS))
}

pub fn end(slot: Slot) -> WallTime {
    start(slot.saturating_add(1))
}

pub const GRACE: Duration = TapeRules::GRACE;

/// A clerk with nothing to report still reports once in so many slots, so that an idle tape has a block each 500 ms.
pub const HEARTBEAT: Slot = 10;

/// A tape that is so many slots behind the clock is stuck.
pub const STUCK: Slot = 40;

/// When the last batch that can be on time in that slot has come.
pub fn due(slot: Slot) -> WallTime {
    end(slot) + GRACE
}

/// The first slot that a clerk cannot yet report on.
pub fn open(now: WallTime) -> Slot {
    of(now - GRACE)
}
