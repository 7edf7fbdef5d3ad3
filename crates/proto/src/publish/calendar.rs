//! The calendar of the wire: what is already booked on this node's sending threads and its link.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use evencast_types::Instant;
use serde::{Deserialize, Serialize};

pub(crate) const SLOT_NS: u64 = 16_000;
/// Ethernet's preamble, header, checksum and gap, and the IPv4 and UDP headers.
const FRAMING_BYTES: usize = 66;
/// Bodies leave the rest of each slot to timed copies that are booked after them.
const BODY_SHARE_NS: u32 = SLOT_NS as u32 * 96 / 100;
/// A burst that would queue no longer than this behind others is booked at once.
const HARMLESS_WAIT_NS: u64 = 16_000;
/// A burst is moved as far as it takes to queue no longer than this. The farther it has had to move, the more it
/// bears, up to the second figure: a busy stretch can fill the wire for longer than any order should wait.
const BEARABLE_WAIT_NS: u64 = 100_000;
const LONGEST_WAIT_NS: u64 = 300_000;
const STEP_SLOTS: u64 = 4;
const STEPS_PER_ROUND: u64 = 16;

/// What sending costs on this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireCosts {
    /// The CPU time to send one datagram on one thread.
    pub copy_ns: u32,
    pub threads: u32,
    pub link_mbit_s: u32,
}

/// How long a datagram fills the link.
#[inline]
pub(crate) fn link_ns(datagram_bytes: usize, link_mbit_s: u32) -> u32 {
    ((datagram_bytes + FRAMING_BYTES) as u32 * 8 * 1000).div_ceil(link_mbit_s.max(1))
}

impl WireCosts {
    #[inline]
    pub(crate) fn load(self, datagram_bytes: usize) -> Load {
        Load {
            cpu_ns: self.copy_ns.div_ceil(self.threads.max(1)),
            link_ns: link_ns(datagram_bytes, self.link_mbit_s),
        }
    }
}

/// Time taken on all the threads together, and on the link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Load {
    pub cpu_ns: u32,
    pub link_ns: u32,
}

impl Load {
    #[inline]
    pub fn plus(self, other: Self) -> Self {
        Self {
            cpu_ns: self.cpu_ns.saturating_add(other.cpu_ns),
            link_ns: self.link_ns.saturating_add(other.link_ns),
        }
    }

    pub fn times(self, count: u32) -> Self {
        Self { cpu_ns: self.cpu_ns.saturating_mul(count), link_ns: self.link_ns.saturating_mul(count) }
    }

    /// On a slow link one shard fills several slots.
    #[inline]
    pub fn body_slots(self) -> u32 {
        self.span_ns().div_ceil(BODY_SHARE_NS).max(1)
    }

    /// The two work side by side, so the slower sets the pace.
    #[inline]
    pub fn span_ns(self) -> u32 {
        self.cpu_ns.max(self.link_ns)
    }
}

#[inline]
pub(crate) fn slot_at_or_after(instant: Instant) -> u64 {
    instant.as_nanos().div_ceil(SLOT_NS)
}

#[inline]
pub(crate) fn slot_start(slot: u64) -> Instant {
    Instant::from_nanos(slot * SLOT_NS)
}

pub(crate) fn slots(span: Duration) -> u64 {
    (span.as_nanos() as u64).div_ceil(SLOT_NS)
}

#[derive(Clone, Default)]
pub(crate) struct Calendar {
    first_slot: u64,
    loads: VecDeque<Load>,
}

impl Calendar {
    pub fn forget_before(&mut self, slot: u64) {
        let past = slot.saturating_sub(self.first_slot);
        self.loads.drain(..self.loads.len().min(past as usize));
        self.first_slot += past;
    }

    /// A burst takes over 100 kB, which a node that seldom publishes would keep for good.
    pub fn forget_if_over(&mut self, now: Instant) {
        let slot = slot_at_or_after(now);
        if self.first_slot + self.loads.len() as u64 <= slot {
            *self = Self { first_slot: slot, loads: VecDeque::new() };
        }
    }

    #[inline]
    fn load(&self, slot: u64) -> Load {
        let index = slot.checked_sub(self.first_slot);
        index.and_then(|index| self.loads.get(index as usize)).copied().unwrap_or_default()
    }

    #[inline]
    fn add(&mut self, slot: u64, load: Load) {
        let index = slot.saturating_sub(self.first_slot) as usize;
        if index >= self.loads.len() {
            self.loads.resize(index + 1, Load::default());
        }
        self.loads[index] = self.loads[index].plus(load);
    }

    #[inline]
    pub fn has_room(&self, slot: u64, load: Load) -> bool {
        let booked = self.load(slot);
        booked == Load::default() || booked.plus(load).span_ns() <= BODY_SHARE_NS
    }

    pub fn first_room(&self, mut among: Range<u64>, load: Load) -> Option<u64> {
        among.find(|&slot| self.has_room(slot, load))
    }

    #[inline]
    pub fn add_body(&mut self, first: u64, load: Load) {
        match load.body_slots() {
            1 => self.add(first, load),
            parts => {
                let part = Load { cpu_ns: load.cpu_ns / parts, link_ns: load.link_ns / parts };
                (first..first + u64::from(parts)).for_each(|slot| self.add(slot, part));
            }
        }
    }

    /// Books one shard in the first slot with room, from `earliest` on, and returns that slot.
    pub fn book_body(&mut self, earliest: u64, load: Load) -> u64 {
        let slot = self.first_room(earliest..u64::MAX, load).expect("the far future is free");
        self.add_body(slot, load);
        slot
    }

    /// Books a burst whose `waves` leave the given numbers of slots before its instant, the most first.
    /// Returns the instant's slot, which is `earliest` or later.
    pub fn book_waves(&mut self, earliest: u64, waves: &[(u64, Load)]) -> u64 {
        let (mut best, mut slot, mut step) = ((u64::MAX, earliest), earliest, STEP_SLOTS);
        for round in 1.. {
            for _ in 0..STEPS_PER_ROUND {
                best = best.min((self.wait_ns(slot, waves, best.0), slot));
                if best.0 <= HARMLESS_WAIT_NS {
                    break;
                }
                slot += step;
            }
            if best.0 <= LONGEST_WAIT_NS.min(BEARABLE_WAIT_NS * round) {
                break;
            }
            step *= 2;
        }
        for &(before, load) in waves {
            self.add(best.1 - before, load);
        }
        best.1
    }

    /// The longest queue that the burst and what is booked would make together, or any figure over `enough`.
    fn wait_ns(&self, instant: u64, waves: &[(u64, Load)], enough: u64) -> u64 {
        let (mut queue_ns, mut longest, mut last) = (0u64, 0, 0);
        for &(before, load) in waves {
            let slot = instant - before;
            let booked = self.load(slot);
            // What the burst would wait for even on an empty calendar is no reason to move it.
            let room_ns = SLOT_NS.max(load.span_ns().into());
            queue_ns = queue_ns.saturating_sub((slot - last).saturating_sub(1) * SLOT_NS);
            queue_ns = (queue_ns + u64::from(booked.plus(load).span_ns())).saturating_sub(room_ns);
            (longest, last) = (longest.max(queue_ns), slot);
            if longest > enough {
                break;
            }
        }
        longest
    }
}

/// Moves `due_ns`, which rises, as little as it can so that neighbours are `spacing_ns` apart.
/// A crowd is spread evenly to both sides of its time. This is isotonic regression, by pooling.
pub(crate) fn spread(due_ns: &[i64], spacing_ns: i64) -> Vec<i64> {
    let mut pools: Vec<(i64, i64)> = Vec::new();
    for (&due, rank) in due_ns.iter().zip(0..) {
        let (mut sum, mut count) = (due - rank * spacing_ns, 1);
        while let Some((other_sum, other_count)) = pools.pop_if(|&mut (s, c)| s * count > sum * c) {
            (sum, count) = (sum + other_sum, count + other_count);
        }
        pools.push((sum, count));
    }
    let starts = pools.into_iter().flat_map(|(sum, count)| std::iter::repeat_n(sum / count, count as usize));
    starts.zip(0..).map(|(start, rank)| start + rank * spacing_ns).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Load = Load { cpu_ns: SLOT_NS as u32, link_ns: 0 };

    #[test]
    fn a_crowd_spreads_to_both_sides_and_loners_stay() {
        assert_eq!(spread(&[0, 1000, 1000, 1000, 5000], 100), [0, 900, 1000, 1100, 5000]);
    }

    #[test]
    fn a_burst_moves_whole_to_clear_another() {
        let waves: Vec<_> = (0..20).rev().map(|before| (before, FULL)).collect();
        let mut calendar = Calendar::default();
        assert_eq!(calendar.book_waves(100, &waves), 100);
        assert_eq!(calendar.book_waves(100, &waves), 120);
    }

    #[test]
    fn bursts_whose_waves_miss_each_other_share_their_instant() {
        let mut calendar = Calendar::default();
        assert_eq!(calendar.book_waves(100, &[(50, FULL), (10, FULL)]), 100);
        assert_eq!(calendar.book_waves(100, &[(40, FULL), (0, FULL)]), 100);
    }

    #[test]
    fn bodies_leave_room_in_each_slot() {
        let mut calendar = Calendar::default();
        let shard = Load { cpu_ns: 100, link_ns: 4000 };
        assert_eq!([(); 5].map(|()| calendar.book_body(7, shard)), [7, 7, 7, 8, 8]);
    }
}
