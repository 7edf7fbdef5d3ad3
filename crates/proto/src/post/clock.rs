//! Whether this host's wall clock can be trusted to name the same instant as its fleet's.

use std::fmt;
use std::time::Duration;

use evencast_types::{Instant, Now};
use serde::{Deserialize, Serialize};

/// A host whose time source admits to more than this stands down.
pub const MOST_CLOCK_ERROR: Duration = Duration::from_micros(500);
const LEAST_STEP_NS: u64 = 100_000;
/// A step is told from drift of one part in this many.
const DRIFT_PARTS: u64 = 5000;
/// Time daemons poll at least this often by default, so by then the source has seen the step.
const STEP_HOLD: Duration = Duration::from_secs(65);

pub(crate) fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockState {
    /// The time source's bound on its error. None if nothing keeps the clock.
    pub error_us: Option<u32>,
    /// It has lately stepped.
    pub stepped: bool,
}

impl ClockState {
    pub fn is_trusted(self) -> bool {
        !self.stepped && self.error_us.is_some_and(|us| u128::from(us) <= MOST_CLOCK_ERROR.as_micros())
    }
}

impl fmt::Display for ClockState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.error_us {
            _ if self.stepped => f.write_str("stepped"),
            Some(us) => write!(f, "within {us} us"),
            None => f.write_str("not kept by a time daemon"),
        }
    }
}

pub(crate) struct ClockWatch {
    last: Now,
    held_until: Instant,
    pub error: Option<Duration>,
}

impl ClockWatch {
    pub fn new(now: Now) -> Self {
        Self { last: now, held_until: Instant::ZERO, error: None }
    }

    /// Call it with every reading that an instant is converted by.
    pub fn observe(&mut self, now: Now) -> ClockState {
        let last = std::mem::replace(&mut self.last, now);
        let drift_ns = now.mono.nanos_after(last.mono).unsigned_abs() / DRIFT_PARTS;
        if now.wall.nanos_after(last.wall_at(now.mono)).unsigned_abs() > LEAST_STEP_NS + drift_ns {
            self.held_until = now.mono + STEP_HOLD;
        }
        self.state()
    }

    pub fn state(&self) -> ClockState {
        ClockState { error_us: self.error.map(micros), stepped: self.last.mono < self.held_until }
    }
}
