//! Whether this host keeps up, which the protocol core cannot see.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_proto::fairness::{Host, UplinkDoubt};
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
/// A host that sends too few is judged over this long, once so many windows have had a copy over `STALL_US` late.
const QUIET_SPAN: Duration = Duration::from_secs(20);
const FEWEST_STALLS: usize = 5;
const STALL_US: u64 = 5_000;
/// The node is unfair for this long after copies have queued for the link.
const AFTER_A_QUEUE: Duration = Duration::from_secs(5);

/// The copies of one window.
struct Sample {
    at: Instant,
    all: u64,
    stalled: u64,
}

fn copies_over(bound_us: u64, before: &Lateness, after: &Lateness) -> u64 {
    let first_bucket = LATENESS_BOUNDS_US.partition_point(|&bound| bound <= bound_us);
    let sum = |totals: &Lateness| totals.copies[first_bucket..].iter().sum::<u64>();
    sum(after) - sum(before)
}

#[derive(Default)]
pub struct Overload {
    window_end: Instant,
    longest_wait: Duration,
    /// The sender's totals when they were last judged, and at the last window's end.
    judged: Lateness,
    seen: Lateness,
    /// The windows of the last `QUIET_SPAN` whose copies were too few to be judged.
    unjudged: VecDeque<Sample>,
    /// How many queues for the link there have been, and until when the last counts.
    link_queues: (u64, Option<Instant>),
    pub reads_late: bool,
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
        if counters.link_queues > self.link_queues.0 {
            if self.link_queues.1.is_none() {
                tracing::warn!(
                    "copies queue for this host's link: check `sender.link_mbit_s`, and what else it sends"
                );
            }
            self.link_queues = (counters.link_queues, Some(now + AFTER_A_QUEUE));
        }
        self.link_queues.1.take_if(|until| now >= *until);
        // A copy that never left is as late as can be.
        lateness.copies[LATENESS_BOUNDS_US.len()] += counters.copies_refused_by_kernel;
        let [all, late] = [0, LATE_US].map(|bound_us| copies_over(bound_us, &self.judged, &lateness));
        self.unjudged.retain(|it| all < FEWEST_COPIES && now < it.at + QUIET_SPAN);
        if all < FEWEST_COPIES {
            let [all, stalled] = [0, STALL_US].map(|bound_us| copies_over(bound_us, &self.seen, &lateness));
            self.unjudged.push_back(Sample { at: now, all, stalled });
        }
        // A node that has stopped sending is unfair to nobody.
        if all >= FEWEST_COPIES || lateness == self.seen {
            self.sends_late = all >= FEWEST_COPIES && late * LATE_ONE_IN >= all;
            self.judged = lateness.clone();
        }
        self.seen = lateness;
    }

    fn keeps_stalling(&self) -> bool {
        let sum = |of: fn(&Sample) -> u64| self.unjudged.iter().map(of).sum::<u64>();
        self.unjudged.iter().filter(|it| it.stalled > 0).count() >= FEWEST_STALLS
            && sum(|it| it.stalled) * LATE_ONE_IN >= sum(|it| it.all)
    }

    pub fn host(&self, uplink_doubt: Option<UplinkDoubt>) -> Host {
        Host {
            sends_late: self.sends_late || self.keeps_stalling(),
            queues_for_link: self.link_queues.1.is_some(),
            uplink_doubt,
        }
    }

    /// Copies leave this host later than they were booked for.
    pub fn is_late(&self) -> bool {
        self.host(None) != Host::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_shows_for_one_window() {
        let mut overload = Overload::default();
        let caught_up = [(1, 50), (2, 150), (3, 1)].map(|(window, wait_ms)| {
            overload.note_wait(Duration::from_millis(wait_ms));
            overload.judge(Instant::ZERO + WINDOW * window, Default::default);
            !overload.reads_late
        });
        assert_eq!(caught_up, [true, false, true]);
    }

    #[test]
    fn copies_that_the_kernel_refuses_degrade_the_node() {
        let (mut overload, refused) = (Overload::default(), FEWEST_COPIES);
        let counters = SenderCounters { copies_refused_by_kernel: refused, ..Default::default() };
        overload.judge(Instant::ZERO, || (counters, Lateness::default()));
        assert!(overload.is_late());
    }

    #[test]
    fn a_queue_for_the_link_degrades_the_node_for_five_seconds() {
        let (mut overload, counters) =
            (Overload::default(), SenderCounters { link_queues: 1, ..Default::default() });
        let degraded = (0..20).filter(|&window| {
            overload.judge(Instant::ZERO + WINDOW * window, || (counters.clone(), Lateness::default()));
            overload.is_late()
        });
        assert_eq!(Vec::from_iter(degraded), Vec::from_iter(0..10));
    }

    #[test]
    fn a_quiet_sender_that_keeps_stalling_is_degraded_for_twenty_seconds() {
        let (mut overload, mut totals) = (Overload::default(), Lateness::default());
        let mut degraded = Vec::new();
        for window in 0..100 {
            // For ten seconds an order a second, whose second copy leaves up to 25 ms late.
            if window < 20 && window % 2 == 0 {
                totals.copies[0] += 1;
                totals.copies[8] += 1;
            }
            overload.judge(Instant::ZERO + WINDOW * window, || (SenderCounters::default(), totals.clone()));
            degraded.extend(overload.is_late().then_some(window));
        }
        assert_eq!(degraded, Vec::from_iter(8..50));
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
            u8::from(overload.is_late())
        });
        assert_eq!(degraded, [0, 1, 0, 0, 1, 0, 0, 0]);
    }
}
