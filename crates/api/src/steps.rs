//! Notices that the wall clock has been set back, which lengthens expiries, and the deadlines of clients that have
//! not asked for a steady clock.

use std::time::{Duration, Instant};

use evencast_types::WallTime;

/// The two clocks are slewed alike, so only a step parts them.
const LEAST_STEP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Steps {
    /// The wall clock had reached this time by this moment.
    last: Option<(WallTime, Instant)>,
}

impl Steps {
    /// Whether it has been set back since the last call. It showed `wall` between `before` and `after`.
    pub fn has_gone_back(&mut self, before: Instant, wall: WallTime, after: Instant) -> bool {
        self.last
            .replace((wall, after))
            .is_some_and(|(earlier, by)| wall + LEAST_STEP < earlier + (before - by))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_back_is_noticed_once_and_a_pause_is_not_taken_for_one() {
        let (mut steps, start, ms) = (Steps::default(), Instant::now(), Duration::from_millis);
        let readings =
            [(0, 900, 900), (1000, 1000, 5000), (5000, 5000, 5000), (5500, 5490, 5500), (6000, 5990, 6000)];
        let noticed = readings.map(|(before, wall, after)| {
            steps.has_gone_back(start + ms(before), WallTime::ZERO + ms(wall), start + ms(after))
        });
        assert_eq!(noticed, [false, false, false, true, false]);
    }
}
