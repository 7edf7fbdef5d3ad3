//! The tape's time never falls. If it followed clocks that leap an hour ahead for a moment, every order would be late for
//! that hour. So a clerk follows a leap only once it has lasted. See `journal/bugs/38.1-tape-stays-ahead-of-corrected-clocks.md`.

use std::time::Duration;

use evencast_types::{Instant, Now, WallTime};

const LEAP: Duration = Duration::from_secs(5);
/// Orders are late meanwhile, even if the leap has put the clocks right.
const LONGEST_DOUBT: Duration = Duration::from_secs(600);

pub struct Leaps {
    last: Now,
    doubted_since: Option<Instant>,
}

impl Leaps {
    pub fn new(now: Now) -> Self {
        Self { last: now, doubted_since: None }
    }

    /// `now`, without a leap that is in doubt. A clerk doubts none unless it votes, and its clock was the tape's.
    pub fn smooth(&mut self, now: Now, tape_end: WallTime, is_voting: bool) -> Now {
        let steady = self.last.wall + (now.mono - self.last.mono);
        let was_in_step = is_voting && self.last.wall < tape_end + LEAP;
        let leap = now.wall - steady;
        self.doubted_since = self.doubted_since.or(was_in_step.then_some(now.mono)).filter(|&since| {
            leap > LEAP && tape_end < steady + LEAP && now.mono < since + leap.min(LONGEST_DOUBT)
        });
        self.last = if self.doubted_since.is_some() { Now { wall: steady, ..now } } else { now };
        self.last
    }

    /// The same for a time that the node has just noted.
    pub fn arrival(&self, arrived: WallTime) -> WallTime {
        if arrived > self.last.wall + LEAP { self.last.wall } else { arrived }
    }
}
