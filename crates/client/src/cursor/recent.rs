//! The orders of one publisher that may yet be abandoned and retried.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize, Serializer};

use super::mark::{Mark, marks};
use crate::Order;

/// A retry comes within 90 s. The rest is for restarts and steps of the clock, which each begin a second.
const MAX_SECONDS: usize = 100;
/// The most that a publisher has out without confirmation.
pub const MAX_UNCONFIRMED: usize = 1 << 18;
/// Lets the oldest go, whatever the publisher's clock says.
const MAX_STRETCH_ORDERS: usize = MAX_UNCONFIRMED / 8;

/// Orders with consecutive numbers, whose instants are in one second. Those that a filter left out take no room.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Stretch {
    first: u64,
    second: u64,
    #[serde(with = "marks")]
    orders: Vec<Mark>,
}

impl Stretch {
    fn has_room_for(&self, sequence: u64) -> bool {
        sequence.checked_sub(self.first) == Some(self.orders.len() as u64)
            && self.orders.len() < MAX_STRETCH_ORDERS
    }
}

/// It counts only the seconds in which the publisher sent something, so it does not run out while that is
/// down, or when a clock steps.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<Stretch>")]
pub struct Recent {
    stretches: VecDeque<Stretch>,
    orders: usize,
    /// How many stretches are of another second than the one before.
    seconds: usize,
}

impl Recent {
    pub fn len(&self) -> usize {
        self.orders
    }

    pub fn stretches(&self) -> usize {
        self.stretches.len()
    }

    pub fn first(&self) -> Option<u64> {
        self.stretches.front().map(|stretch| stretch.first)
    }

    /// Whether it has an order with one of these numbers.
    pub fn has_any(&self, numbers: std::ops::Range<u64>) -> bool {
        let end = |it: &Stretch| it.first.saturating_add(it.orders.len() as u64);
        let mut later = self.stretches.iter().rev().take_while(|it| end(it) > numbers.start);
        later.any(|it| it.first.max(numbers.start) < end(it).min(numbers.end))
    }

    pub fn push(&mut self, order: &Order, mark: Mark) {
        let (mut second, mut likely_orders) = (order.instant.as_nanos() / 1_000_000_000, 1);
        let mut is_new_second = true;
        if let Some(last) = self.stretches.back_mut() {
            // A batch's instant can be a little before that of the batch before.
            is_new_second = !matches!(last.second.checked_sub(second), Some(0 | 1));
            if is_new_second {
                // Growing a busy publisher's list copies it and maps fresh pages, while an order waits.
                likely_orders = last.orders.len();
            } else if last.has_room_for(order.sequence) {
                self.orders += 1;
                return last.orders.push(mark);
            } else {
                second = last.second;
            }
            last.orders.shrink_to_fit();
        }
        let mut orders = Vec::new();
        while let Some(oldest) = self.stretches.front()
            && (self.seconds + usize::from(is_new_second) > MAX_SECONDS
                || self.orders - oldest.orders.len() >= MAX_UNCONFIRMED)
        {
            orders = self.pop_oldest();
        }
        orders.clear();
        orders.reserve_exact(likely_orders);
        orders.push(mark);
        self.append(Stretch { first: order.sequence, second, orders });
    }

    fn append(&mut self, stretch: Stretch) {
        self.orders += stretch.orders.len();
        self.seconds += usize::from(self.stretches.back().is_none_or(|it| it.second != stretch.second));
        self.stretches.push_back(stretch);
    }

    fn pop_oldest(&mut self) -> Vec<Mark> {
        let Some(oldest) = self.stretches.pop_front() else { return Vec::new() };
        self.orders -= oldest.orders.len();
        self.seconds -= usize::from(self.stretches.front().is_none_or(|it| it.second != oldest.second));
        oldest.orders
    }

    /// A copy of the orders numbered `from` and up.
    pub fn since(&self, from: u64) -> Self {
        let part = |it: &Stretch| {
            let orders = it.orders.get(from.saturating_sub(it.first) as usize..)?.to_vec();
            Some(Stretch { first: it.first.max(from), second: it.second, orders })
        };
        Self::from(Vec::from_iter(self.stretches.iter().filter_map(part)))
    }

    /// Takes out the orders numbered `from` and up.
    pub fn split_off(&mut self, from: u64) -> Vec<Mark> {
        let mut tail = Vec::new();
        while let Some(mut stretch) = self.stretches.pop_back_if(|stretch| from <= stretch.first) {
            self.seconds -= usize::from(self.stretches.back().is_none_or(|it| it.second != stretch.second));
            tail.append(&mut stretch.orders);
        }
        if let Some(Stretch { first, orders, .. }) = self.stretches.back_mut() {
            tail.extend(orders.drain((from - *first).min(orders.len() as u64) as usize..));
        }
        self.orders -= tail.len();
        tail
    }

    /// Joins stretches whose numbers follow one another, so that a quiet publisher does not take one for each order.
    /// They go by the later second.
    pub fn join_seconds(&mut self) {
        let mut stretches = Vec::from(std::mem::take(&mut self.stretches));
        stretches.dedup_by(|it, before| {
            let joins = before.has_room_for(it.first);
            if joins {
                before.orders.append(&mut it.orders);
                before.second = it.second;
            }
            joins
        });
        *self = Self::from(stretches);
    }

    /// Forgets the older half.
    pub fn halve(&mut self) {
        let kept = self.orders / 2;
        while self.stretches.front().is_some_and(|it| self.orders - it.orders.len() >= kept) {
            self.pop_oldest();
        }
        if let Some(oldest) = self.stretches.front_mut() {
            oldest.orders = oldest.orders.split_off(self.orders - kept);
            oldest.first = oldest.first.saturating_add((self.orders - kept) as u64);
            self.orders = kept;
        }
    }
}

impl From<Vec<Stretch>> for Recent {
    fn from(mut stretches: Vec<Stretch>) -> Self {
        stretches.retain(|it| !it.orders.is_empty());
        let mut recent = Self { stretches: VecDeque::with_capacity(stretches.len()), ..Self::default() };
        for stretch in stretches {
            recent.append(stretch);
        }
        recent
    }
}

impl Serialize for Recent {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        self.stretches.serialize(out)
    }
}
