//! Whether this host keeps up, which the protocol core cannot see.

use std::time::Duration;

use evencast_distance::Readiness;
use evencast_proto::Health;
use evencast_types::Instant;

use crate::sender::{LATENESS_BOUNDS_US, Lateness, SenderCounters};

const WINDOW: Duration = Duration::from_millis(500);
/// Far longer than any burst of orders keeps a datagram waiting.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// The node is unfair while one in this many of its copies leaves over `LATE_US` late.
const LATE_ONE_IN: u64 = 10;
const LATE_US: u64 = 1_000;
/// Fewer say more about one stall than about the host.
const FEWEST_COPIES: u64 = 200;

#[derive(Default)]
pub struct Overload {
    window_end: Instant,
    longest_wait: Duration,
    /// The sender's totals when they were last judged, and at the last window's end.
    judged: Lateness,
    seen: Lateness,
    reads_late: bool,
    sends_late: bool,
}

impl Overload {
    /// A datagram lay this long in the socket.
    pub fn note_wait(&mut self, wait: Duration) {
        self.longest_wait = self.longest_wait.max(wait);
    }

    /// Cheap until a window has ended.
    pub fn judge(&mut self, now: Instant, totals: impl FnOnce() -> (SenderCounters, Lateness)) {
        if now < self.window_end {
            return;
        }
        self.window_end = now + WINDOW;
        self.reads_late = std::mem::take(&mut self.longest_wait) > LONGEST_WAIT;

        let (counters, mut lateness) = totals();
        // A copy that never left is as late as can be.
        lateness.copies[LATENESS_BOUNDS_US.len()] += counters.copies_refused_by_kernel;
        let since = |first_bucket: usize| {
            let sum = |totals: &Lateness| totals.copies[first_bucket..].iter().sum::<u64>();
            sum(&lateness) - sum(&self.judged)
        };
        let (all, late) = (since(0), since(LATENESS_BOUNDS_US.partition_point(|&bound| bound <= LATE_US)));
        // A node that has stopped sending is unfair to nobody.
        if all >= FEWEST_COPIES || lateness == self.seen {
            self.sends_late = all >= FEWEST_COPIES && late * LATE_ONE_IN >= all;
            self.judged = lateness.clone();
        }
        self.seen = lateness;
    }

    pub fn apply(&self, health: Health) -> Health {
        let is_degraded = self.sends_late && health.fairness == Readiness::Fair;
        Health {
            caught_up: health.caught_up && !self.reads_late,
            fairness: if is_degraded { Readiness::Degraded } else { health.fairness },
            ..health
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: Health = Health {
        refusal: None,
        fairness: Readiness::Fair,
        caught_up: true,
        roster_agreed: true,
        cut_off: false,
        confirming: true,
        disk_ok: true,
    };

    #[test]
    fn a_long_wait_shows_for_one_window() {
        let mut overload = Overload::default();
        let caught_up = [(1, 50), (2, 150), (3, 1)].map(|(window, wait_ms)| {
            overload.note_wait(Duration::from_millis(wait_ms));
            overload.judge(Instant::ZERO + WINDOW * window, Default::default);
            overload.apply(GOOD).caught_up
        });
        assert_eq!(caught_up, [true, false, true]);
    }

    #[test]
    fn copies_that_the_kernel_refuses_degrade_the_node() {
        let (mut overload, refused) = (Overload::default(), FEWEST_COPIES);
        let counters = SenderCounters { copies_refused_by_kernel: refused, ..Default::default() };
        overload.judge(Instant::ZERO, || (counters, Lateness::default()));
        assert_eq!(overload.apply(GOOD).fairness, Readiness::Degraded);
    }

    #[test]
    fn many_late_copies_degrade_the_node_until_it_recovers_or_stops_sending() {
        let (mut overload, mut totals, mut now) = (Overload::default(), Lateness::default(), Instant::ZERO);
        let windows = [(1000, 50), (1000, 200), (1000, 0), (0, 150), (0, 150), (0, 0), (0, 20), (0, 0)];
        let degraded = windows.map(|(prompt, late)| {
            // The buckets up to 1 ms, and up to 5 ms.
            totals.copies[6] += prompt;
            totals.copies[7] += late;
            now += WINDOW;
            overload.judge(now, || (SenderCounters::default(), totals.clone()));
            u8::from(overload.apply(GOOD).fairness == Readiness::Degraded)
        });
        assert_eq!(degraded, [0, 1, 0, 0, 1, 0, 0, 0]);
    }
}
