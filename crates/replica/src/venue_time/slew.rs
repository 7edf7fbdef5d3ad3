//! Decides how much of a slow gap between a host's two clocks is laid to its wall clock.
//!
//! A time daemon that slews a wrong wall clock opens the same gap as one that keeps a right wall clock on a wrong
//! oscillator. Only a slew ends. So a gap counts as a slew only if its start was seen, and only up to an allowance,
//! which returns no faster than a lead fades. Slews therefore never put the venue's time ahead by more than that.

use std::time::Duration;

use super::FADE;

/// chrony takes 12 s to slew so far, and by then every member has noticed and asks the clerks often.
const ALLOWANCE_NS: i64 = 1_000_000_000;
/// Clocks that have kept together for so long show that the oscillator is right.
const CALM: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Slews {
    /// How long the two clocks have kept together.
    calm: Duration,
    /// What is left of the allowance. There is none before the first calm.
    left_ns: Option<i64>,
}

impl Slews {
    /// Returns the part of `gap_ns` that counts as a slew. The gap has opened during `span`.
    pub fn count(&mut self, gap_ns: i64, span: Duration) -> i64 {
        self.calm = if gap_ns == 0 { self.calm + span } else { Duration::ZERO };
        if self.calm >= CALM {
            let returned_ns = span.as_nanos() as i64 / FADE;
            self.left_ns = Some(self.left_ns.map_or(ALLOWANCE_NS, |it| ALLOWANCE_NS.min(it + returned_ns)));
        }
        let Some(left_ns) = &mut self.left_ns else { return 0 };
        let slew_ns = gap_ns.clamp(-*left_ns, *left_ns);
        *left_ns -= slew_ns.abs();
        slew_ns
    }
}
