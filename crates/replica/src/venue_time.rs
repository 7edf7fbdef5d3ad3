//! The venue's time of day, which is what its clerks' clocks say.
//!
//! An answer only bounds a clerk's clock, by its round trip, since the two directions may differ. So a member keeps
//! its own clock unless the bounds prove it wrong. A clock that NTP keeps is then never made worse.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, WallTime};

const ASK_EVERY: Duration = Duration::from_secs(4);
/// For clerks that have yet to answer.
const ASK_AGAIN: Duration = Duration::from_millis(250);
/// Three rounds, so that two lost questions do not count against a clerk.
const HEARD_FOR: Duration = Duration::from_secs(13);
const ANSWER_LIFE: Duration = Duration::from_secs(30);
/// Two clocks drift apart by less than one part in this many.
const DRIFT: i64 = 10_000;
/// A clock that is wrong by less is left alone.
const TOLERANCE_NS: i64 = 1_000_000;

/// A clerk's wall clock, less this node's monotonic one.
#[derive(Clone, Copy)]
struct Bounds {
    low_ns: i64,
    high_ns: i64,
    at: Instant,
}

#[derive(Default)]
pub struct VenueTime {
    answers: BTreeMap<NodeId, Bounds>,
    asked_all: Instant,
    asked_some: Instant,
    offset_ns: i64,
    is_known: bool,
}

impl VenueTime {
    /// The clerks that are to be asked now.
    pub fn poll_asks(&mut self, now: Instant, me: NodeId, clerks: &[NodeId]) -> Vec<NodeId> {
        if now < self.asked_some + ASK_AGAIN {
            return Vec::new();
        }
        self.asked_some = now;
        self.answers.retain(|id, answer| clerks.contains(id) && now < answer.at + ANSWER_LIFE);
        let is_round = now >= self.asked_all + ASK_EVERY;
        if is_round {
            self.asked_all = now;
        }
        clerks
            .iter()
            .copied()
            .filter(|id| *id != me && (is_round || !self.answers.contains_key(id)))
            .collect()
    }

    pub fn handle_answer(
        &mut self,
        now: Instant,
        clerk: NodeId,
        asked: Instant,
        [arrived, answered]: [WallTime; 2],
    ) {
        let less = |wall: WallTime, mono: Instant| wall.as_nanos().wrapping_sub(mono.as_nanos()) as i64;
        let bounds = Bounds { low_ns: less(answered, now), high_ns: less(arrived, asked), at: now };
        if bounds.low_ns <= bounds.high_ns {
            self.answers.insert(clerk, bounds);
        }
    }

    /// Whether most clerks have been heard since the start.
    pub fn is_known(&self) -> bool {
        self.is_known
    }

    pub fn hears(&self, now: Instant, clerk: NodeId) -> bool {
        self.answers.get(&clerk).is_some_and(|answer| now < answer.at + HEARD_FOR)
    }

    /// What to add to this host's wall clock. It stays as it was while half of the clerks are not heard.
    pub fn offset_ns(&mut self, now: Now, me: NodeId, clerks: &[NodeId]) -> i64 {
        let own_ns = now.wall.as_nanos().wrapping_sub(now.mono.as_nanos()) as i64;
        let against_own = |id: &NodeId| {
            if *id == me {
                return Some((0, 0));
            }
            let Bounds { low_ns, high_ns, at } = *self.answers.get(id)?;
            let drift_ns = (now.mono - at).as_nanos() as i64 / DRIFT;
            let [low_ns, high_ns] = [low_ns, high_ns].map(|ns| ns.saturating_sub(own_ns));
            Some((low_ns.saturating_sub(drift_ns), high_ns.saturating_add(drift_ns)))
        };
        let (mut lows, mut highs): (Vec<_>, Vec<_>) = clerks.iter().filter_map(against_own).unzip();
        if lows.len() * 2 <= clerks.len() {
            return self.offset_ns;
        }
        self.is_known = true;
        lows.sort_unstable_by(|a, b| b.cmp(a));
        highs.sort_unstable();
        // Each bound is backed by a third of the clerks, and by more while they contradict each other.
        let mut backed = lows.into_iter().zip(highs).skip((clerks.len() - 1) / 3);
        if let Some((low_ns, high_ns)) = backed.find(|(low_ns, high_ns)| low_ns <= high_ns) {
            let fits = |ns| {
                (low_ns.saturating_sub(TOLERANCE_NS)..=high_ns.saturating_add(TOLERANCE_NS)).contains(ns)
            };
            let before = self.offset_ns;
            self.offset_ns = *[0, before].iter().find(|ns| fits(*ns)).unwrap_or(&low_ns.midpoint(high_ns));
        }
        self.offset_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = 1_000_000;

    /// Each clerk is (its clock's error, the delay to it, the delay back), in ms. Member 0 is a clerk if it is listed.
    fn offset_ms(own_error_ms: i64, is_clerk: bool, others: &[(i64, i64, i64)]) -> i64 {
        offset_ms_beside(0, own_error_ms, is_clerk, others)
    }

    fn offset_ms_beside(silent: usize, own_error_ms: i64, is_clerk: bool, others: &[(i64, i64, i64)]) -> i64 {
        let mono = |ms: i64| Instant::from_nanos(((10_000 + ms) * MS) as u64);
        let wall = |ms: i64| WallTime::from_nanos(((1_800_000_000_000 + ms) * MS) as u64);
        let mut time = VenueTime::default();
        for (&(error, out, back), id) in others.iter().zip(1..) {
            time.handle_answer(mono(out + back), NodeId(id), mono(0), [wall(out + error); 2]);
        }
        let clerks: Vec<_> = (u16::from(!is_clerk)..=(others.len() + silent) as u16).map(NodeId).collect();
        let now = Now { mono: mono(400), wall: wall(400 + own_error_ms) };
        (time.offset_ns(now, NodeId(0), &clerks) as f64 / MS as f64).round() as i64
    }

    #[test]
    fn a_right_clock_is_kept_however_lopsided_the_routes() {
        assert_eq!(offset_ms(0, false, &[(0, 10, 90), (0, 20, 150), (0, 5, 60), (0, 70, 140)]), 0);
    }

    #[test]
    fn a_wrong_clock_is_set_by_the_clerks() {
        let clerks = [(0, 1, 1), (0, 2, 2), (0, 80, 80), (0, 150, 150)];
        assert_eq!([-3_600_000, -20, 20].map(|error| offset_ms(error, false, &clerks)), [3_600_000, 20, -20]);
        assert_eq!(offset_ms(5_000, true, &[(0, 1, 1), (0, 1, 1)]), -5_000);
    }

    /// Clerks with different times name a batch in different slots, so the tape needs them to agree.
    #[test]
    fn three_fast_clocks_of_seven_yield_unless_two_right_ones_are_down() {
        const FAST: i64 = 3_600_000;
        let clerks = [FAST, FAST, FAST, 0, 0, 0, 0].map(|error| (error, 1, 1));
        for (down, time) in [(0, 0), (2, FAST)] {
            let times = [0, FAST].map(|own| own + offset_ms_beside(down, own, false, &clerks[..7 - down]));
            assert_eq!(times, [time; 2]);
        }
    }

    #[test]
    fn a_minority_of_clerks_moves_no_clock() {
        for lie in [-9_000, -40, 40, 9_000] {
            assert_eq!(offset_ms(0, false, &[(lie, 0, 0), (0, 50, 50), (0, 80, 80), (0, 150, 150)]), 0);
            assert_eq!(offset_ms(0, true, &[(lie, 1, 1), (0, 1, 1)]), 0);
            assert_eq!(offset_ms(0, true, &[(lie, 1, 1)]), 0);
        }
    }
}
