//! The orders of one publisher that may yet be abandoned and retried.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::mark::{Mark, marks};
use crate::Order;

/// A retry comes within 90 s. The rest is for restarts and steps of the clock, which each begin a stretch.
const MAX_STRETCHES: usize = 100;
/// The most that a publisher has out without confirmation.
pub const MAX_UNCONFIRMED: usize = 1 << 18;
/// Lets the oldest go, whatever the publisher's clock says.
const MAX_STRETCH_ORDERS: usize = MAX_UNCONFIRMED / 8;

/// Orders with consecutive numbers, whose instants are in one second. One that a filter left out has a mark of zeros.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Stretch {
    first: u64,
    second: u64,
    #[serde(with = "marks")]
    orders: Vec<Mark>,
}

/// It counts only the seconds in which the publisher sent something, so it does not run out while that is
/// down, or when a clock steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent(VecDeque<Stretch>);

impl Recent {
    pub fn len(&self) -> usize {
        self.0.iter().map(|stretch| stretch.orders.len()).sum()
    }

    pub fn first(&self) -> Option<u64> {
        self.0.front().map(|stretch| stretch.first)
    }

    pub fn push(&mut self, order: &Order, mark: Mark) {
        let second = order.instant.as_nanos() / 1_000_000_000;
        if let Some(last) = self.0.back_mut() {
            // A batch's instant can be a little before that of the batch before.
            if matches!(last.second.checked_sub(second), Some(0 | 1))
                && let Some(place) = order.sequence.checked_sub(last.first)
                && (last.orders.len() as u64..MAX_STRETCH_ORDERS as u64).contains(&place)
            {
                last.orders.resize(place as usize, Mark::default());
                return last.orders.push(mark);
            }
            last.orders.shrink_to_fit();
        }
        // Growing a busy publisher's list copies it and maps fresh pages, while an order waits.
        let (likely_orders, mut orders) = (self.0.back().map_or(1, |last| last.orders.len()), Vec::new());
        while let Some(oldest) = self.0.front()
            && (self.0.len() >= MAX_STRETCHES || self.len() - oldest.orders.len() >= MAX_UNCONFIRMED)
        {
            orders = self.0.pop_front().map_or(orders, |oldest| oldest.orders);
        }
        orders.clear();
        orders.reserve_exact(likely_orders);
        orders.push(mark);
        self.0.push_back(Stretch { first: order.sequence, second, orders });
    }

    /// A copy of the orders numbered `from` and up.
    pub fn since(&self, from: u64) -> Self {
        let part = |it: &Stretch| {
            let orders = it.orders.get(from.saturating_sub(it.first) as usize..)?.to_vec();
            (!orders.is_empty()).then(|| Stretch { first: it.first.max(from), second: it.second, orders })
        };
        Self(self.0.iter().filter_map(part).collect())
    }

    /// Takes out the orders numbered `from` and up.
    pub fn split_off(&mut self, from: u64) -> Vec<Mark> {
        let mut tail = Vec::new();
        while let Some(mut stretch) = self.0.pop_back_if(|stretch| from <= stretch.first) {
            tail.append(&mut stretch.orders);
        }
        if let Some(Stretch { first, orders, .. }) = self.0.back_mut() {
            tail.extend(orders.drain((from - *first).min(orders.len() as u64) as usize..));
        }
        tail
    }
}
