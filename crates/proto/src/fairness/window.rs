//! The median of the latest few readings.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use smallvec::SmallVec;

/// An older reading says nothing of the present.
pub(super) const LIFE: Duration = Duration::from_secs(300);

/// Up to `N` readings in microseconds, each with the peer that it came from and the second in which it did.
#[derive(Default)]
pub(super) struct Window<const N: usize, Peer = NodeId>(SmallVec<[(i32, u32, Peer); 2]>);

impl<const N: usize, Peer: Copy + Eq> Window<N, Peer> {
    pub fn push(&mut self, now: Instant, from: Peer, micros: i32) {
        if self.0.len() == N {
            self.0.remove(0);
        }
        self.0.push((micros, second(now), from));
    }

    /// A peer has one voice, however often it is asked.
    pub fn replace(&mut self, now: Instant, from: Peer, micros: i32) {
        self.0.retain(|(_, _, peer)| *peer != from);
        self.push(now, from, micros);
    }

    /// With the number of readings behind it.
    pub fn median(&self, now: Instant) -> Option<(i32, usize)> {
        self.nth(now, |count| count / 2)
    }

    /// Of `count` readings, the one with `rank(count)` smaller ones, and that count.
    pub fn nth(&self, now: Instant, rank: impl FnOnce(usize) -> usize) -> Option<(i32, usize)> {
        let (mut fresh, mut count) = ([0; N], 0);
        for &(micros, ..) in
            self.0.iter().filter(|it| u64::from(second(now) - it.1.min(second(now))) <= LIFE.as_secs())
        {
            fresh[count] = micros;
            count += 1;
        }
        (count > 0).then(|| (*fresh[..count].select_nth_unstable(rank(count)).1, count))
    }
}

fn second(now: Instant) -> u32 {
    (now.as_nanos() / 1_000_000_000) as u32
}

pub(super) fn micros(nanos: i64) -> i32 {
    (nanos / 1000).clamp(i32::MIN.into(), i32::MAX.into()) as i32
}
