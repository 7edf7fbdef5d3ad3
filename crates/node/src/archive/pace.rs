//! When an archive asks all its sources for blocks, and not just the one that it follows.
//!
//! A source may give each entry in good time and still be slower than the venue, so that the nodes retire what the archive
//! lacks. The sources then **race**. If the archive's own link is the slow one, they share it, so a race is short.

use std::time::Duration;

use evencast_types::{Instant, Now, WallTime};

/// A race begins once the archive has lost this much ground.
const MOST_SLIP: Duration = Duration::from_secs(1);
/// Long enough for a far source to connect, and to pass the blocks that have come meanwhile.
const RACE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub struct Pace {
    next_due: Instant,
    race_ends: Instant,
    /// When the entry came that lagged least since the last race, and when its last block ended.
    best: Option<Now>,
}

impl Pace {
    /// When the other sources are asked too.
    pub fn overdue_at(&self, now: Instant) -> Instant {
        if self.is_racing(now) { now } else { self.next_due }
    }

    /// Whether a source goes on though another has been quicker.
    pub fn is_racing(&self, now: Instant) -> bool {
        now < self.race_ends
    }

    /// An entry has come whose last block ended at `end`. The next is due within `patience`.
    pub fn handle_entry(&mut self, now: Instant, end: WallTime, patience: Duration) {
        self.next_due = now + patience;
        let slip = self.best.map_or(Duration::ZERO, |best| best.wall + (now - best.mono) - end);
        if slip > MOST_SLIP {
            (self.race_ends, self.best) = (now + RACE, None);
        } else if slip.is_zero() && !self.is_racing(now) {
            self.best = Some(Now { mono: now, wall: end });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: Duration = Duration::from_millis(50);

    /// For each of 200 blocks that take so long to come, whether the other sources are being asked just after it.
    fn asks(takes_ms: impl Fn(u32) -> u64) -> Vec<bool> {
        let (mut pace, mut now) = (Pace::default(), Instant::ZERO);
        let ask = |block| {
            now += Duration::from_millis(takes_ms(block));
            pace.handle_entry(now, WallTime::ZERO + BLOCK * block, 4 * BLOCK);
            pace.overdue_at(now) <= now
        };
        (0..200).map(ask).collect()
    }

    /// 117.1.
    #[test]
    fn a_source_that_is_a_little_slower_than_the_venue_is_raced_but_not_all_the_time() {
        let asks = asks(|_| 60);
        assert_eq!(asks.iter().position(|&it| it), Some(101));
        assert_eq!(asks.iter().filter(|&&it| it).count(), 34);
    }

    #[test]
    fn one_that_keeps_up_or_gains_is_left_alone() {
        assert!(!asks(|block| [10, 90][block as usize % 2]).contains(&true));
        assert!(!asks(|_| 45).contains(&true));
    }

    #[test]
    fn ground_that_was_gained_does_not_excuse_a_source_that_turns_slow() {
        assert_eq!(asks(|block| if block < 100 { 1 } else { 150 }).iter().position(|&it| it), Some(110));
    }
}
