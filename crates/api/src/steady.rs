//! One connection's time of day, which no time daemon steps or slews. See `journal/steady-clocks.md`.

use evencast_types::{Instant, Now, WallTime};

/// A smaller change is not worth a frame.
const LEAST_CHANGE_NS: i64 = 100_000;
/// A smaller fall lengthens an expiry too little to be worth a new connection.
const LEAST_FALL_NS: i64 = 10_000_000;

/// It begins at the wall clock's time, and goes on by the monotonic clock.
#[derive(Clone, Copy)]
pub struct SteadyClock {
    began: Now,
    /// How far the wall clock is ahead of this one, as the client was last told.
    skew_ns: i64,
}

impl SteadyClock {
    pub fn new(began: Now) -> Self {
        Self { began, skew_ns: 0 }
    }

    pub fn time(&self, now: Now) -> WallTime {
        self.began.wall_at(now.mono)
    }

    /// When it shows `deadline`, by each of the host's clocks. Only the wall clock counts a suspension of the host.
    pub fn deadline(&self, deadline: WallTime) -> (Instant, WallTime) {
        let by_wall = WallTime::from_nanos(deadline.as_nanos().saturating_add_signed(self.skew_ns));
        (self.began.mono + (deadline - self.began.wall), by_wall)
    }

    /// Whether the wall clock is well behind what the client reckons, so that its expiries come out too long.
    pub fn has_fallen(&self, now: Now) -> bool {
        self.skew_ns.saturating_sub(now.wall.nanos_after(self.time(now))) > LEAST_FALL_NS
    }

    /// The skew, if the client must be told it anew. A fall would make orders that arrived before it seem fresh, so
    /// it is not told ahead of orders.
    pub fn poll_skew(&mut self, now: Now, may_fall: bool) -> Option<i64> {
        let skew_ns = now.wall.nanos_after(self.time(now));
        let rise_ns = skew_ns - self.skew_ns;
        (rise_ns > LEAST_CHANGE_NS || may_fall && -rise_ns > LEAST_CHANGE_NS).then(|| {
            self.skew_ns = skew_ns;
            skew_ns
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(mono_ms: u64, wall_ms: u64) -> Now {
        Now {
            mono: Instant::ZERO + Duration::from_millis(mono_ms),
            wall: WallTime::ZERO + Duration::from_millis(wall_ms),
        }
    }

    /// The wall clock is slewed back by a twentieth, as chrony may do, or is set back or forward.
    #[test]
    fn neither_a_slew_nor_a_step_changes_a_timeout() {
        for wall_ms in [9475, 2000, 70_000] {
            let (mut clock, now) = (SteadyClock::new(at(0, 9000)), at(500, wall_ms));
            clock.poll_skew(now, true);
            let due = at(1500, wall_ms + 1000);
            assert_eq!(clock.deadline(clock.time(now) + Duration::from_secs(1)), (due.mono, due.wall));
        }
    }

    #[test]
    fn a_rise_is_told_at_once_and_a_fall_only_with_a_heartbeat() {
        let mut clock = SteadyClock::new(at(0, 9000));
        let readings = [
            (at(1, 9001), true),
            (at(2, 9005), false),
            (at(3, 9006), true),
            (at(4, 9003), false),
            (at(5, 9004), true),
        ];
        let told = readings.map(|(now, may_fall)| clock.poll_skew(now, may_fall));
        assert_eq!(told, [None, Some(3_000_000), None, None, Some(-1_000_000)]);
    }

    #[test]
    fn only_a_fall_of_over_ten_milliseconds_outdates_what_the_client_was_told() {
        let clock = SteadyClock::new(at(0, 29_000));
        let has_fallen = |wall_ms| clock.has_fallen(at(1, wall_ms));
        assert_eq!([9001, 28_990, 28_992, 49_000].map(has_fallen), [true, true, false, false]);
    }
}
