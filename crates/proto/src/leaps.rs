//! Keeps this node's own steps ahead out of the offsets that its estimator sees.
//!
//! Such a step raises every publisher's offset, just as a queue on the way in does, and would hide a queue on the way
//! out. A step that all members take then lowers every offset, which hides nothing.

use std::time::Duration;

use evencast_types::Now;

const LEAST_STEP: Duration = Duration::from_millis(1);
/// A time daemon changes a clock's rate by less than one part in this many.
const SLEW: u32 = 8;

#[derive(Default)]
pub(crate) struct Leaps {
    last: Option<Now>,
    sum_ns: i64,
}

impl Leaps {
    /// Returns the sum of all the steps ahead until `now`.
    pub fn observe(&mut self, now: Now) -> i64 {
        if let Some(last) = self.last.replace(now) {
            let span = Duration::from_nanos(now.mono.nanos_after(last.mono).unsigned_abs());
            let step = now.wall - last.wall_at(now.mono);
            if step > LEAST_STEP + span / SLEW {
                self.sum_ns = self.sum_ns.wrapping_add(step.as_nanos() as i64);
            }
        }
        self.sum_ns
    }
}
