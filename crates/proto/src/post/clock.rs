//! How far ahead of true time this host's wall clock may be. A host sends that much late, and so never early.

use std::fmt;
use std::time::Duration;

use evencast_types::{Instant, Now};
use serde::{Deserialize, Serialize};

/// A host that would be later than this stands down, since a stand-in on another continent does as well.
pub const MOST_CLOCK_ERROR: Duration = Duration::from_millis(100);
/// A host that is later than this still serves, and its owner is degraded.
pub const TIGHT_CLOCK_ERROR: Duration = Duration::from_millis(1);
const LEAST_STEP_NS: u64 = 100_000;
/// A step is told from drift of one part in this many.
const DRIFT_PARTS: u64 = 5000;
/// By then the time source has usually seen a step, and the delays between owner and post certainly have.
const STEP_HOLD: Duration = Duration::from_secs(65);

pub(crate) fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}

/// Zero if `ns` is negative.
pub(crate) fn span_of(ns: i64) -> Duration {
    Duration::from_nanos(ns.max(0) as u64)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockState {
    /// The time source's bound on its error. None if there is no source, or it gives no bound.
    pub error_us: Option<u32>,
    /// How far it has been seen to move ahead, which its source may not know yet.
    pub ahead_us: u32,
}

impl ClockState {
    /// How late the host sends. None if it must not send at all.
    pub fn lateness(self) -> Option<Duration> {
        let us = u64::from(self.error_us?) + u64::from(self.ahead_us);
        Some(Duration::from_micros(us)).filter(|&lateness| lateness <= MOST_CLOCK_ERROR)
    }

    pub fn is_usable(self) -> bool {
        self.lateness().is_some()
    }

    pub fn is_tight(self) -> bool {
        self.lateness().is_some_and(|lateness| lateness <= TIGHT_CLOCK_ERROR)
    }

    /// Another witness has seen it move ahead. That may be the same move, so the two are not added.
    pub(crate) fn seen_ahead(self, ahead_us: u32) -> Self {
        Self { ahead_us: self.ahead_us.max(ahead_us), ..self }
    }
}

impl fmt::Display for ClockState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.error_us, self.ahead_us) {
            (None, _) => f.write_str("no bound on its error"),
            (Some(us), 0) => write!(f, "within {us} us"),
            (Some(us), ahead_us) => write!(f, "said to be within {us} us, but has moved {ahead_us} us ahead"),
        }
    }
}

pub(crate) struct ClockWatch {
    last: Now,
    /// The sum of the recent steps.
    stepped_ns: i64,
    held_until: Instant,
    /// How much farther steps have put it behind since that was last asked.
    untold_loss_ns: i64,
    pub error: Option<Duration>,
    /// How often the time source has measured it.
    pub checks: u32,
    /// How far other hosts' clocks show that this one has moved ahead.
    pub moved_us: u32,
}

impl ClockWatch {
    pub fn new(now: Now) -> Self {
        Self {
            last: now,
            stepped_ns: 0,
            held_until: Instant::ZERO,
            untold_loss_ns: 0,
            error: None,
            checks: 0,
            moved_us: 0,
        }
    }

    /// Call it with every reading that an instant is converted by.
    pub fn observe(&mut self, now: Now) -> ClockState {
        let last = std::mem::replace(&mut self.last, now);
        let drift_ns = now.mono.nanos_after(last.mono).unsigned_abs() / DRIFT_PARTS;
        let step_ns = now.wall.nanos_after(last.wall_at(now.mono));
        if now.mono >= self.held_until {
            self.stepped_ns = 0;
        }
        if step_ns.unsigned_abs() > LEAST_STEP_NS + drift_ns {
            let stepped_ns = self.stepped_ns.saturating_add(step_ns);
            let loss_ns = self.stepped_ns.min(0).saturating_sub(stepped_ns.min(0));
            self.untold_loss_ns = self.untold_loss_ns.saturating_add(loss_ns);
            (self.stepped_ns, self.held_until) = (stepped_ns, now.mono + STEP_HOLD);
        }
        self.state()
    }

    /// A host waits for its own step ahead, but only the other hosts can wait for its step back.
    pub fn take_loss_ns(&mut self) -> i64 {
        std::mem::take(&mut self.untold_loss_ns)
    }

    /// How far behind true time it may be, if other hosts' clocks show that it has gained so much.
    pub fn most_behind(&self, gained_ns: i64) -> Duration {
        self.error.unwrap_or_default() + span_of(self.stepped_ns.min(gained_ns).saturating_neg())
    }

    pub fn state(&self) -> ClockState {
        ClockState { error_us: self.error.map(micros), ahead_us: micros(span_of(self.stepped_ns)) }
            .seen_ahead(self.moved_us)
    }
}
