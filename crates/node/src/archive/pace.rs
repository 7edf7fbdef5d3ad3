//! When an archive asks all its sources for blocks, and not just the one that it follows.
//!
//! A source may give each entry in good time and still be slower than the venue, so that the nodes retire what the archive
//! lacks. The sources then **race**. If the archive's own link is the slow one, they share it, so a race is short and rare.

use std::time::Duration;

use evencast_types::{Instant, Now, WallTime};

/// A race begins once the archive has lost this much ground.
const MOST_SLIP: Duration = Duration::from_secs(1);
/// Long enough for a far source to connect, and to pass the blocks that have come meanwhile.
const RACE: Duration = Duration::from_secs(2);
/// The pause after a race. A link that often stalls would otherwise spend on races the room that it needs to catch up.
const REST: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default)]
pub struct Pace {
    next_due: Instant,
    race_ends: Instant,
    rest_ends: Instant,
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
        if slip > MOST_SLIP && now >= self.rest_ends {
            (self.race_ends, self.rest_ends, self.best) = (now + RACE, now + RACE + REST, None);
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

    /// 128.3. The link stalls for 1.2 s in every 6 s, and carries 14% more than the venue needs, shared by four sources.
    #[test]
    fn an_archive_whose_own_link_often_stalls_keeps_up() {
        let (mut pace, mut now) = (Pace::default(), Instant::ZERO);
        let mut stalls_at = now;
        for block in 0..12_000 {
            let made = Instant::ZERO + BLOCK * block;
            now = now.max(made) + Duration::from_millis(if pace.is_racing(now) { 4 * 35 } else { 35 });
            if now > stalls_at {
                (now, stalls_at) = (now + Duration::from_millis(1200), stalls_at + Duration::from_secs(6));
            }
            pace.handle_entry(now, WallTime::ZERO + BLOCK * block, 4 * BLOCK);
            assert!(now - made < Duration::from_secs(5), "{block}");
        }
    }

    #[test]
    fn a_source_that_stays_slow_is_raced_again() {
        let races = asks(|_| 200).windows(2).filter(|it| it == &[false, true]).count();
        assert_eq!(races, 2);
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
