//! Finds the first block that ends after some time, by halving. Each step reads one entry, so no client waits long.

use std::ops::Range;

use evencast_replica::ReadError;
use evencast_types::WallTime;

use crate::blocks::Blocks;

pub struct Seek {
    since: WallTime,
    /// Each block before these has ended by then, and each held one after them has not. None before the first step.
    left: Option<Range<u64>>,
}

impl Seek {
    pub fn new(since: WallTime) -> Self {
        Self { since, left: None }
    }

    /// The block, once it is found. If the time lies in blocks that the tape lacks, that is the first of those.
    pub fn step(&mut self, tape: &impl Blocks) -> Option<u64> {
        let left = self.left.get_or_insert(0..tape.end());
        if left.is_empty() {
            return Some(left.start);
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
            let mut seek = Seek::new(WallTime::from_nanos(since));
            (0..8).find_map(|_| seek.step(&&tape)).unwrap()
        };
        assert!((0..450).all(|since| find(since) == (since / 10).min(40)));
        tape.first.set(7);
        tape.awaited.set(Some(19));
        assert_eq!([5, 79, 80, 189, 195, 205, 210].map(find), [0, 0, 8, 18, 19, 19, 21]);
    }
}
