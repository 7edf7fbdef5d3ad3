//! The kernel stamps packets with the wall clock, which can step. Fairness needs the monotonic one.
//!
//! The wall clock and `CLOCK_MONOTONIC` are slewed alike, so their difference is constant between steps. A stamp
//! can be mapped if the difference was the same before the packet came and after it was read. The slew is then
//! taken out of its age.

use std::time::Duration;

use evencast_types::{Instant, WallTime};

use super::clock::Reading;

/// A smaller change in the clocks' difference is noise in reading them.
const STEP_NS: u64 = 3_000;
/// A packet is stamped on its way up the stack, so it may reach the socket this much later.
const STACK_DELAY: Duration = Duration::from_millis(50);

/// Maps `stamp`, taken between two readings of the clocks. `None` if the wall clock stepped.
pub(super) fn between(before: Reading, stamp: WallTime, after: Reading) -> Option<Instant> {
    let span_ns = after.slewed_ns.saturating_sub(before.slewed_ns) as i64;
    if after.now.wall.nanos_after(before.now.wall).abs_diff(span_ns) > STEP_NS {
        return None;
    }
    let age_ns = after.now.wall.nanos_after(stamp);
    let gained_ns = span_ns - after.now.mono.nanos_after(before.now.mono);
    // Nothing is known of the slew before the first reading.
    let share = age_ns.clamp(0, span_ns) as f64 / span_ns.max(1) as f64;
    let true_age_ns = age_ns.saturating_sub((gained_ns as f64 * share).round() as i64);
    let at = after.now.mono - Duration::from_nanos(true_age_ns.max(0) as u64);
    (age_ns >= -(STEP_NS as i64) && at >= before.now.mono - STACK_DELAY).then_some(at)
}

#[cfg(test)]
mod tests {
    use evencast_types::Now;

    use super::*;

    const WALL_US: u64 = 1_800_000_000_000_000;

    fn wall(us: i64) -> WallTime {
        WallTime::from_nanos(WALL_US.strict_add_signed(us) * 1000)
    }

    fn reading(mono_us: u64, wall_us: i64) -> Reading {
        let mono = Instant::from_nanos(1_000_000_000 + mono_us * 1000);
        Reading { now: Now { mono, wall: wall(wall_us) }, slewed_ns: mono_us * 1000 }
    }

    #[test]
    fn a_slew_either_way_is_taken_out_of_a_stamps_age() {
        for us_per_ms in [917, 1083] {
            let after = Reading { slewed_ns: us_per_ms as u64 * 10_000, ..reading(10_000, us_per_ms * 10) };
            assert_eq!(between(reading(0, 0), wall(us_per_ms * 4), after), Some(reading(4000, 0).now.mono));
        }
    }

    #[test]
    fn noise_between_two_close_readings_is_not_taken_for_a_slew() {
        let after = Reading { slewed_ns: 2000, ..reading(1, 2) };
        let at = between(reading(0, 0), wall(-20_000), after);
        assert_eq!(at, Some(reading(0, 0).now.mono - Duration::from_millis(20)));
    }

    #[test]
    fn a_steady_clock_maps_exactly() {
        assert_eq!(between(reading(0, 0), wall(400), reading(1000, 1000)), Some(reading(400, 0).now.mono));
    }

    #[test]
    fn a_step_either_way_voids_the_stamp() {
        for step_us in [-3_600_000_000, -200, 10, 200, 3_600_000_000] {
            for stamp_us in [400, 400 + step_us] {
                assert_eq!(between(reading(0, 0), wall(stamp_us), reading(1000, 1000 + step_us)), None);
            }
        }
    }

    #[test]
    fn a_stamp_taken_between_a_step_and_its_undoing_is_void() {
        assert_eq!(between(reading(0, 0), wall(500_000), reading(1000, 1000)), None);
        assert_eq!(between(reading(0, 0), wall(-500_000), reading(1000, 1000)), None);
    }
}
