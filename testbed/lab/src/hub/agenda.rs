//! Things that fall due.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

/// Earliest first, and in order of insertion among equals.
pub(super) struct Agenda<T> {
    entries: BinaryHeap<Appointment<T>>,
    inserted: u64,
}

struct Appointment<T> {
    at_ns: u64,
    turn: u64,
    item: T,
}

impl<T> Agenda<T> {
    /// About a second of the heaviest traffic that one of the hub's threads can carry.
    const MOST: usize = 1 << 19;

    pub fn new() -> Self {
        Self { entries: BinaryHeap::with_capacity(1 << 14), inserted: 0 }
    }

    /// False if it is full.
    #[must_use]
    pub fn insert(&mut self, at_ns: u64, item: T) -> bool {
        let room = self.entries.len() < Self::MOST;
        if room {
            self.inserted += 1;
            self.entries.push(Appointment { at_ns, turn: self.inserted, item });
        }
        room
    }

    pub fn next_ns(&self) -> u64 {
        self.entries.peek().map_or(u64::MAX, |entry| entry.at_ns)
    }

    pub fn take_due(&mut self, now_ns: u64) -> Option<(u64, T)> {
        if self.next_ns() > now_ns {
            return None;
        }
        self.entries.pop().map(|entry| (entry.at_ns, entry.item))
    }
}

impl<T> Ord for Appointment<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at_ns, other.turn).cmp(&(self.at_ns, self.turn))
    }
}

impl<T> PartialOrd for Appointment<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Appointment<T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T> Eq for Appointment<T> {}
