//! Where a driver keeps datagrams that come faster than the core takes them.
//!
//! A copy that waits here makes only this node late. A shard that waits makes its whole group late, so
//! shards from publishers pass the others.

use std::collections::VecDeque;

use evencast_types::Now;

use crate::wire::{Datagram, Lane};

/// A third of a second of the core's work, in at most 32 MiB.
pub const INTAKE_DATAGRAMS: usize = 24_576;

pub(super) fn passes_others(datagram: &[u8]) -> bool {
    matches!(Datagram::decode(datagram), Some(Datagram::Sealed(envelope)) if envelope.lane == Lane::Body)
}

/// Each datagram with its time of arrival, which is `T`.
pub struct Intake<T = Now> {
    shards: VecDeque<Waiting<T>>,
    others: VecDeque<Waiting<T>>,
    pushed: u64,
    /// Shards pass only every other time, since anyone can mark a datagram as one.
    has_just_passed: bool,
}

struct Waiting<T> {
    place: u64,
    arrived: T,
    datagram: Box<[u8]>,
}

impl<T> Default for Intake<T> {
    fn default() -> Self {
        Self { shards: VecDeque::new(), others: VecDeque::new(), pushed: 0, has_just_passed: false }
    }
}

impl<T> Intake<T> {
    pub fn len(&self) -> usize {
        self.shards.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, arrived: T, datagram: &[u8]) {
        let queue = if passes_others(datagram) { &mut self.shards } else { &mut self.others };
        queue.push_back(Waiting { place: self.pushed, arrived, datagram: datagram.into() });
        self.pushed += 1;
    }

    /// Nothing ever passes a shard, so no key overtakes its body.
    pub fn pop(&mut self) -> Option<(T, Box<[u8]>)> {
        let [shard, other] =
            [&self.shards, &self.others].map(|it| it.front().map_or(u64::MAX, |it| it.place));
        self.has_just_passed = other < shard && !self.shards.is_empty() && !self.has_just_passed;
        let queue = if shard < other || self.has_just_passed { &mut self.shards } else { &mut self.others };
        queue.pop_front().map(|it| (it.arrived, it.datagram))
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::NodeId;

    use super::*;
    use crate::wire::Envelope;
    use crate::wire::Lane::{Body, Control, Timed};

    fn order_of(lanes: &[Lane]) -> Vec<usize> {
        let mut intake = Intake::default();
        for (place, lane) in lanes.iter().copied().enumerate() {
            let envelope = Envelope { lane, from: NodeId(1), counter: 1 }.encode();
            intake.push(place, &[&envelope[..], &[0; 40]].concat());
        }
        std::iter::from_fn(|| intake.pop()).map(|(place, _)| place).collect()
    }

    #[test]
    fn shards_pass_other_datagrams_but_cannot_starve_them() {
        assert_eq!(order_of(&[Timed, Control, Timed, Body, Body]), [3, 0, 4, 1, 2]);
    }

    #[test]
    fn no_key_passes_its_shards() {
        assert_eq!(order_of(&[Body, Body, Body, Timed]), [0, 1, 2, 3]);
    }
}
