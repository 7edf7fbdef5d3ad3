//! Which counters of the control lane have been seen. A catch-up sends hundreds of datagrams in a millisecond, so
//! one that overtakes the others leaves a [`ReplayWindow`](super::seal::ReplayWindow) far behind.
//!
//! This window lists the counters that are missing, so a path that keeps its order costs no memory.

use std::ops::Range;

use smallvec::SmallVec;

/// A quarter of a second of the quickest catch-up. Anything older counts as seen.
const SPAN: u64 = 16_384;
/// Past this the oldest gap counts as seen.
const MOST_GAPS: usize = 256;

#[derive(Default)]
pub(super) struct WideWindow {
    /// One more than the highest counter seen.
    next: u64,
    /// In order, and none is empty. All lie within the span, so the low bits of a counter name it.
    gaps: Option<Box<SmallVec<[Range<u16>; 4]>>>,
}

impl WideWindow {
    pub fn is_new(&self, counter: u64) -> bool {
        (counter >= self.next && counter < u64::MAX) || self.gap_with(counter).is_some()
    }

    fn gap_with(&self, counter: u64) -> Option<usize> {
        let gaps = self.gaps.as_ref().filter(|_| counter < self.next && self.next - counter <= SPAN)?;
        let place = gaps.partition_point(|gap| widen(gap.end, self.next) <= counter);
        (widen(gaps.get(place)?.start, self.next) <= counter).then_some(place)
    }

    /// `counter` must be new.
    pub fn insert(&mut self, counter: u64) {
        let (place, next) = (self.gap_with(counter), self.next);
        self.next = next.max(counter + 1);
        // A session's first counter is 1.
        let oldest = self.next.saturating_sub(SPAN).max(1);
        let skipped = next.max(oldest)..counter;
        if self.gaps.is_none() && skipped.is_empty() {
            return;
        }
        let gaps = self.gaps.get_or_insert_default();
        if let Some(place) = place {
            let Range { start, end } = gaps.remove(place);
            let parts = [start..counter as u16, (counter + 1) as u16..end];
            gaps.insert_many(place, parts.into_iter().filter(|it| it.start != it.end));
        } else {
            let stale = gaps.iter().take_while(|gap| widen(gap.end, next) <= oldest).count();
            gaps.drain(..stale);
            if let Some(first) = gaps.first_mut() {
                first.start = widen(first.start, next).max(oldest) as u16;
            }
            gaps.extend((!skipped.is_empty()).then_some(skipped.start as u16..skipped.end as u16));
        }
        gaps.drain(..gaps.len().saturating_sub(MOST_GAPS));
        self.gaps.take_if(|gaps| gaps.is_empty());
    }
}

/// The last counter up to `next` that has these low bits.
fn widen(low: u16, next: u64) -> u64 {
    next - u64::from((next as u16).wrapping_sub(low))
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
        fn a_counter_passes_once_and_only_while_recent(
            first in 0..200_000u64,
            steps in prop::collection::vec((0..40u64, 1..4u64), 0..250),
        ) {
            let (mut window, mut passed) = (WideWindow::default(), Vec::<u64>::new());
            for counter in steps.into_iter().map(|(far, near)| first + far * 512 + near) {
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
        assert!(window.gaps.is_none() && counters.iter().all(|&counter| !window.is_new(counter)));
    }

    #[test]
    fn a_peer_that_skips_counters_takes_bounded_memory() {
        let mut window = WideWindow::default();
        assert!((1..5000).all(|step| passes(&mut window, 2 * step)));
        assert_eq!(window.gaps.as_ref().unwrap().len(), MOST_GAPS);
        assert_eq!(
            [u64::MAX - 1, u64::MAX - 1, u64::MAX].map(|it| passes(&mut window, it)),
            [true, false, false]
        );
    }
}
