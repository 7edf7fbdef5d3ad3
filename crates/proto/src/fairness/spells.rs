//! Whether lateness keeps coming back. A lull then does not show that its cause has gone.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;

/// Spells this close together recur, and count for as long again.
const COUNTS_FOR: Duration = Duration::from_secs(30);
/// A hundredth of that span. Less says more about a stall or two than about a route.
const LEAST_LATE: Duration = Duration::from_millis(300);
/// Lateness after a lull of this length is a new spell.
const LULL: Duration = Duration::from_millis(200);
const LONGEST_SHARE: Duration = Duration::from_millis(100);

/// The time that one batch stands for, if it came `after` the one before. A busy flow thus counts as a slow one does.
pub(crate) fn share_of(after: Duration) -> Duration {
    after.min(LONGEST_SHARE)
}

#[derive(Default)]
pub(crate) struct Spells {
    /// When each recent spell ended, and how much of it was late. The oldest is first.
    recent: VecDeque<(Instant, Duration)>,
    /// When the first and the last of the latest spells that recurred ended.
    recurred: Option<(Instant, Instant)>,
}

impl Spells {
    pub fn add(&mut self, now: Instant, late: Duration) {
        while self.recent.pop_front_if(|it| now >= it.0 + COUNTS_FOR).is_some() {}
        let earlier = self.recent.pop_back_if(|it| now < it.0 + LULL).map_or(Duration::ZERO, |it| it.1);
        self.recent.push_back((now, earlier + late));
        if self.recent.len() > 1 && self.recent.iter().map(|it| it.1).sum::<Duration>() >= LEAST_LATE {
            self.recurred = Some((self.recent[0].0, now));
        }
    }

    /// Spells that are older than `age` do not count.
    pub fn recur(&self, now: Instant, age: Duration) -> bool {
        self.recurred.is_some_and(|(first, last)| now < last + COUNTS_FOR && now - first < age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds spells recur after the last, if each is late for `late_ms` and ends at one of `ends_s`.
    fn seconds_held(late_ms: u64, ends_s: &[u64]) -> usize {
        let (mut spells, at) = (Spells::default(), |s| Instant::ZERO + Duration::from_secs(s));
        for &end in ends_s {
            spells.add(at(end), Duration::from_millis(late_ms));
        }
        (ends_s[ends_s.len() - 1]..).take_while(|&s| spells.recur(at(s), Duration::MAX)).count()
    }

    #[test]
    fn one_long_spell_or_a_few_stalls_do_not_recur() {
        assert_eq!(seconds_held(5000, &[5]), 0);
        assert_eq!(seconds_held(5000, &[5, 40, 75]), 0);
        assert_eq!(seconds_held(20, &[1, 5, 9, 13, 17, 21, 25, 29]), 0);
        assert_eq!(seconds_held(150, &[5, 30]), 30);
    }
}
