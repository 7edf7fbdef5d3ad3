//! Whether the tape places this node's orders late, so that answers can pass them.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::Instant;

const WINDOW: Duration = Duration::from_secs(5);
/// A lost datagram makes a batch late now and then.
const BEARABLE_PERCENT: usize = 10;

/// The node's own recent batches: when each became final, and whether it was late.
#[derive(Default)]
pub(super) struct Lateness(VecDeque<(Instant, bool)>);

impl Lateness {
    pub fn add(&mut self, now: Instant, is_late: bool) {
        self.0.push_back((now, is_late));
    }

    pub fn is_too_high(&mut self, now: Instant) -> bool {
        while self.0.pop_front_if(|it| it.0 + WINDOW < now).is_some() {}
        let late = self.0.iter().filter(|it| it.1).count();
        late > 1 && late * 100 > self.0.len() * BEARABLE_PERCENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_late_batches_count_for_a_while_and_a_few_do_not() {
        for (late, all, counts) in [(1, 1, false), (10, 100, false), (2, 2, true), (11, 100, true)] {
            let (mut lateness, now) = (Lateness::default(), Instant::ZERO);
            (0..all).for_each(|nth| lateness.add(now, nth < late));
            assert_eq!([now, now + WINDOW * 2].map(|at| lateness.is_too_high(at)), [counts, false]);
        }
    }
}
