//! Finds the first block that ends after some time, by halving. Each step reads one entry, so no client waits long.

use std::ops::Range;

use evencast_replica::{Entry, ReadError};
use evencast_types::WallTime;

use crate::blocks::Blocks;

pub struct Seek {
    since: WallTime,
    /// Each block before these has ended by then, and each held one after them has not. None before the first step.
    left: Option<Range<u64>>,
    /// The time has passed, so the tape will have a block that covers it.
    is_past: bool,
    /// The search has come to a block that the node is still to get.
    awaited: Option<u64>,
}

impl Seek {
    pub fn new(since: WallTime, now: WallTime) -> Self {
        Self { since, left: None, is_past: since <= now, awaited: None }
    }

    pub fn can_step(&self, tape: &impl Blocks) -> bool {
        self.awaited.is_none_or(|it| tape.has_come(it))
    }

    /// The block, once it is found. If the time lies in blocks that the tape has lost, that is the first of those.
    pub fn step(&mut self, tape: &impl Blocks) -> Option<u64> {
        if let Some(start) = self.awaited.take() {
            self.left = Some(start..tape.end().max(start));
        }
        let left = self.left.get_or_insert(0..tape.end());
        if left.is_empty() {
            // A block that has come since the search began may have ended too early as well.
            let has_ended = |entry: Entry| {
                entry.certified.blocks.iter().any(|it| it.number == left.start && it.end <= self.since)
            };
            let is_unsure = || !tape.has_come(left.start) || tape.entry(left.start).is_ok_and(has_ended);
            self.awaited = (self.is_past && is_unsure()).then_some(left.start);
            return self.awaited.is_none().then_some(left.start);
        }
        let half = left.start.midpoint(left.end - 1);
        let held = Some(tape.next_held(half.max(tape.start()))).filter(|it| left.contains(it));
        match held.ok_or(ReadError::NotYet).and_then(|it| tape.entry(it)) {
            Ok(entry) => {
                let blocks = &entry.certified.blocks;
                match blocks.iter().rfind(|it| it.end <= self.since && it.number >= left.start) {
                    Some(ended) => left.start = ended.number + 1,
                    None => left.end = half,
                }
            }
            Err(_) => left.end = half,
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocks::stand_in::Tape;

    #[test]
    fn it_finds_the_block_that_covers_the_time_and_never_passes_over_one_that_is_missing() {
        let tape = Tape::default();
        (1..=40).for_each(|it| tape.push(WallTime::from_nanos(10 * it), 0, &[]));
        let find = |since| {
            let mut seek = Seek::new(WallTime::from_nanos(since), WallTime::ZERO);
            (0..8).find_map(|_| seek.step(&&tape)).unwrap()
        };
        assert!((0..450).all(|since| find(since) == (since / 10).min(40)));
        tape.first.set(7);
        tape.awaited.set(Some(19));
        assert_eq!([5, 79, 80, 189, 195, 205, 210].map(find), [0, 0, 8, 18, 19, 19, 21]);
    }

    /// 181.13.
    #[test]
    fn a_past_time_waits_for_the_blocks_that_the_node_is_still_to_get() {
        let tape = Tape::default();
        let grow = |ends: Range<u64>| ends.for_each(|it| tape.push(WallTime::from_nanos(10 * it), 0, &[]));
        grow(1..21);
        tape.awaited.set(Some(14));
        let mut seeks = [155, 305].map(|it| Seek::new(WallTime::from_nanos(it), WallTime::NEVER));
        let mut found = || seeks.each_mut().map(|it| (0..16).find_map(|_| it.step(&&tape)));
        assert_eq!(found(), [None, None]);
        tape.awaited.set(None);
        grow(21..41);
        assert_eq!(found(), [Some(15), Some(30)]);
    }
}
