//! How long the latest signs of life took to come by one way, by the two wall clocks.

use std::collections::VecDeque;

use evencast_types::{Instant, Now, WallTime};
use smallvec::SmallVec;

use super::BEAT;

const KEPT: usize = 10;

#[derive(Default)]
pub(crate) struct Timings {
    latest_ns: VecDeque<i64>,
    pub heard: Instant,
}

impl Timings {
    pub fn add(&mut self, arrived: Now, sent: WallTime) {
        self.latest_ns.truncate(KEPT - 1);
        self.latest_ns.push_front(arrived.wall.nanos_after(sent));
        self.heard = arrived.mono;
    }

    pub fn forget(&mut self) {
        self.latest_ns.clear();
    }

    /// But for one, which may have met a stall of its sender. None once beats have stopped coming, since batches
    /// then have too.
    pub fn longest_ns(&self, now: Instant) -> Option<i64> {
        let mut sorted: SmallVec<[_; KEPT]> = self.latest_ns.iter().copied().collect();
        sorted.sort_unstable();
        sorted.get(sorted.len().saturating_sub(2)).copied().filter(|_| now <= self.heard + 3 * BEAT)
    }

    /// None until so many have come that one is likely to have met no queue.
    pub fn shortest_ns(&self) -> Option<i64> {
        self.latest_ns.iter().copied().min().filter(|_| self.latest_ns.len() == KEPT)
    }
}
