//! Puts a moment of this host's into the node's time, by its heartbeats alone. The two clocks need not agree.

use std::ops::Range;
use std::time::Duration;

use evencast_types::WallTime;
use tokio::time::Instant;

/// This host's clock is taken to gain at most one part in so many on the node's.
const DRIFT: u32 = 1000;
/// The pause between two heartbeats that have not waited for a stall to end.
const ON_THE_BEAT: Range<Duration> = Duration::from_millis(400)..Duration::from_millis(600);

/// It errs early, since a heartbeat is read only after it was written.
#[derive(Clone, Copy)]
pub struct Deadlines {
    heard: Instant,
    /// The node's clock had reached this at `heard`.
    reached: WallTime,
    last_beat: WallTime,
}

impl Deadlines {
    pub fn after_heartbeat(known: Option<Self>, now: Instant, time: WallTime) -> Self {
        // A heartbeat that was held up says less than the ones before it. So do all after the node's clock is slowed, so
        // while they come on the beat, only the last one counts beside this.
        let reckoned = known.filter(|it| it.last_beat <= time).map(|it| {
            let reached = if ON_THE_BEAT.contains(&(now - it.heard)) { it.last_beat } else { it.reached };
            Self { reached, ..it }.at_node(now)
        });
        Self { heard: now, reached: reckoned.unwrap_or(time).max(time), last_beat: time }
    }

    pub fn at_node(self, moment: Instant) -> WallTime {
        let wait = moment - self.heard;
        self.reached + (wait - wait / DRIFT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_outlasts_a_late_heartbeat_and_follows_a_step_of_the_nodes_clock() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut known = None;
        for (local_s, node_s, due_s) in [(0, 500, 520), (9, 501, 520), (10, 900, 910), (11, 100, 109)] {
            let deadlines =
                Deadlines::after_heartbeat(known, start + seconds(local_s), WallTime::ZERO + seconds(node_s));
            let early_ns =
                (WallTime::ZERO + seconds(due_s)).nanos_after(deadlines.at_node(start + seconds(20)));
            assert!((0..=20_000_000).contains(&early_ns), "{local_s}: {early_ns}");
            known = Some(deadlines);
        }
    }

    #[test]
    fn a_clock_that_is_set_back_a_little_is_followed_after_two_heartbeats() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let hear = |known, (local_ms, node_ms)| {
            Some(Deadlines::after_heartbeat(known, start + ms(local_ms), WallTime::ZERO + ms(node_ms)))
        };
        let deadlines = [(0, 0), (500, 100), (1000, 600)].into_iter().fold(None, hear).unwrap();
        assert_eq!(deadlines.at_node(start + ms(1000)), WallTime::ZERO + ms(600));

        let after_a_stall = [(0, 0), (1400, 500), (1400, 1000)].into_iter().fold(None, hear).unwrap();
        assert!(after_a_stall.at_node(start + ms(1400)) > WallTime::ZERO + ms(1398));
    }
}
