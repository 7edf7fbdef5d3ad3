//! Which counters of the control lane have been seen. A catch-up sends hundreds of datagrams in a millisecond, so
//! one that overtakes the others leaves a [`ReplayWindow`](super::seal::ReplayWindow) far behind.
//!
//! This window lists the counters that are missing, so a path that keeps its order costs no memory.

use std::ops::Range;

/// A quarter of a second of the quickest catch-up. Anything older counts as seen.
const SPAN: u64 = 16_384;
/// Past this the oldest gap counts as seen.
const MOST_GAPS: usize = 256;

#[derive(Default)]
pub(super) struct WideWindow {
    /// One more than the highest counter seen.
    next: u64,
    /// In order, and none is empty.
    gaps: Vec<Range<u64>>,
}

impl WideWindow {
    pub fn is_new(&self, counter: u64) -> bool {
        (counter >= self.next && counter < u64::MAX) || self.gap_with(counter).is_some()
    }

    fn gap_with(&self, counter: u64) -> Option<usize> {
        let place = self.gaps.partition_point(|gap| gap.end <= counter);
        self.gaps
            .get(place)
            .is_some_and(|gap| gap.start <= counter && self.next - counter <= SPAN)
            .then_some(place)
    }

    /// `counter` must be new.
    pub fn insert(&mut self, counter: u64) {
        if let Some(place) = self.gap_with(counter) {
            let Range { start, end } = self.gaps[place];
            self.gaps.splice(
                place..=place,
                [start..counter, counter + 1..end].into_iter().filter(|it| !it.is_empty()),
            );
        } else {
            // A session's first counter is 1.
            self.gaps.extend(Some(self.next.max(1)..counter).filter(|gap| !gap.is_empty()));
            self.next = counter + 1;
        }
        let stale = self.gaps.iter().take_while(|gap| self.next - gap.end >= SPAN).count();
        self.gaps.drain(..stale.max(self.gaps.len().saturating_sub(MOST_GAPS)));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn passes(window: &mut WideWindow, counter: u64) -> bool {
        let is_new = window.is_new(counter);
        if is_new {
            window.insert(counter);
        }
        is_new
    }

    proptest! {
        #[test]
        fn a_counter_passes_once_and_only_while_recent(steps in prop::collection::vec((0..40u64, 1..4u64), 0..250)) {
            let (mut window, mut passed) = (WideWindow::default(), Vec::<u64>::new());
            for counter in steps.into_iter().map(|(far, near)| far * 512 + near) {
                let is_recent = passed.iter().all(|&other| other < counter + SPAN);
                let is_new = passes(&mut window, counter);
                prop_assert_eq!(is_new, is_recent && !passed.contains(&counter));
                passed.extend(is_new.then_some(counter));
            }
        }
    }

    #[test]
    fn nothing_is_lost_when_one_datagram_in_twenty_overtakes_a_thousand() {
        let mut counters: Vec<u64> = (1..50_000).collect();
        counters.sort_by_key(|&counter| counter + if counter % 20 == 0 { 0 } else { 1000 });
        let mut window = WideWindow::default();
        assert!(counters.iter().all(|&counter| passes(&mut window, counter)));
        assert!(window.gaps.is_empty() && counters.iter().all(|&counter| !window.is_new(counter)));
    }

    #[test]
    fn a_peer_that_skips_counters_takes_bounded_memory() {
        let mut window = WideWindow::default();
        assert!((1..5000).all(|step| passes(&mut window, 2 * step)));
        assert_eq!(window.gaps.len(), MOST_GAPS);
        assert_eq!(
            [u64::MAX - 1, u64::MAX - 1, u64::MAX].map(|it| passes(&mut window, it)),
            [true, false, false]
        );
    }
}
