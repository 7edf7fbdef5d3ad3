//! Turns a reading of the host's clocks into the venue's time.

use std::time::Duration;

use evencast_types::Now;

use super::FADE;

/// chrony slews a clock by up to one part in this many.
const SLEW: u32 = 12;
const LEAST_STEP: Duration = Duration::from_millis(1);
/// Less may be an error in reading the two clocks.
const LEAST_SLEW_NS: i64 = 100_000;
/// A setting is older than this only if its node has stalled.
const LONGEST_SLEW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct ClockSetting {
    /// What the host's clocks read when it was made.
    pub read: Now,
    /// What to add to the host's wall clock.
    pub offset_ns: i64,
}

impl ClockSetting {
    /// It leaves out any step since the setting was made, which the clerks' answers have yet to be held against.
    pub fn time(&self, host: Now) -> Now {
        host.shifted(self.offset_ns.saturating_sub(self.step_ns(host)))
    }

    /// The same, but a step ahead counts, since the host may have been suspended for that long.
    pub fn latest_time(&self, host: Now) -> Now {
        self.time(host).shifted(self.step_ns(host).max(0))
    }

    /// How far the host's wall clock has gone back, by a step or by a slew that is quicker than a lead fades.
    pub(super) fn fall_ns(&self, host: Now) -> i64 {
        let least_ns = LEAST_SLEW_NS + host.mono.nanos_after(self.read.mono) / FADE;
        Some(-self.moved_ns(host)).filter(|&it| it > least_ns).unwrap_or(0)
    }

    pub(super) fn moved_ns(&self, host: Now) -> i64 {
        host.wall.nanos_after(self.read.wall_at(host.mono))
    }

    pub(super) fn step_ns(&self, host: Now) -> i64 {
        let age = Duration::from_nanos(host.mono.nanos_after(self.read.mono).unsigned_abs());
        let moved_ns = self.moved_ns(host);
        let is_step =
            Duration::from_nanos(moved_ns.unsigned_abs()) > LEAST_STEP + age.min(LONGEST_SLEW) / SLEW;
        if is_step { moved_ns } else { 0 }
    }
}
