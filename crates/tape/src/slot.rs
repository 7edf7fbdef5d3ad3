//! The venue's time is cut into slots, which are numbered from the Unix epoch. A block covers one slot, and any empty
//! slots before it.

use std::time::Duration;

use evencast_types::WallTime;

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
