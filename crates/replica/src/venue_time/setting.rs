//! Turns a reading of the host's clocks into the venue's time.

use std::time::Duration;

use evencast_types::Now;

use super::FADE;

/// The kernel lets a time daemon change a clock's rate by a tenth, which is under one part in this many of either clock.
const SLEW: u32 = 8;
const LEAST_STEP: Duration = Duration::from_millis(1);
/// Less may be an error in reading the two clocks.
const LEAST_GAP_NS: i64 = 100_000;
/// A setting is older than this only if its node has stalled.
const LONGEST_SLEW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct ClockSetting {
    /// What the host's clocks read when it was made.
    pub read: Now,
    /// What to add to the host's wall clock.
    pub offset_ns: i64,
    /// The same, as far as another clerk's time backs it. None while no other clerk is heard.
    pub(super) backed_ns: Option<i64>,
}

impl ClockSetting {
    pub fn new(read: Now, offset_ns: i64) -> Self {
        Self { read, offset_ns, backed_ns: None }
    }

    /// The setting to save. A restart may turn it into a lead, so it must not rest on this host's clock alone.
    pub fn backed(self) -> Option<Self> {
        self.backed_ns.map(|offset_ns| Self { offset_ns, ..self })
    }

    /// It leaves out any step since the setting was made, which the clerks' answers have yet to be held against.
    pub fn time(&self, host: Now) -> Now {
        host.shifted(self.offset_ns.saturating_sub(self.step_ns(host)))
    }

    /// The same, but a step ahead counts, since the host may have been suspended for that long.
    pub fn latest_time(&self, host: Now) -> Now {
        self.time(host).shifted(self.step_ns(host).max(0))
    }

    /// How far the wall clock has moved against the raw one, as a step or else as a gap that opened slowly.
    pub(super) fn change(&self, host: Now) -> Change {
        let moved_ns = self.moved_ns(host);
        if is_step(moved_ns, self.age(host)) {
            return Change { step_ns: moved_ns, gap_ns: 0 };
        }
        let is_gap = moved_ns.abs() > LEAST_GAP_NS + self.age(host).as_nanos() as i64 / FADE;
        Change { step_ns: 0, gap_ns: if is_gap { moved_ns } else { 0 } }
    }

    pub(super) fn moved_ns(&self, host: Now) -> i64 {
        host.wall.nanos_after(self.read.wall_at(host.mono))
    }

    pub(super) fn age(&self, host: Now) -> Duration {
        Duration::from_nanos(host.mono.nanos_after(self.read.mono).unsigned_abs())
    }

    /// What a reading leaves out until the next review.
    fn step_ns(&self, host: Now) -> i64 {
        let moved_ns = self.moved_ns(host);
        if is_step(moved_ns, self.age(host).min(LONGEST_SLEW)) { moved_ns } else { 0 }
    }
}

pub(super) struct Change {
    pub step_ns: i64,
    /// It is zero if it opened more slowly than a lead fades.
    pub gap_ns: i64,
}

fn is_step(moved_ns: i64, span: Duration) -> bool {
    Duration::from_nanos(moved_ns.unsigned_abs()) > LEAST_STEP + span / SLEW
}
