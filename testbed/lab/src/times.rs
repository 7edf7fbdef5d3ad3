//! A time for every order at every node of this machine that is timed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use evencast_types::NodeId;
use evencast_world::Order;

use crate::hosted::Hosted;

/// A cell counts these from when its order was due, which gives it a range of over nine minutes.
pub(crate) const TICK_NS: u64 = 128;

/// Any thread may fill in any cell, once. Clones share the cells.
#[derive(Clone)]
pub(crate) struct Times {
    hosted: Hosted,
    orders: usize,
    /// When the first order was due.
    start_ns: Arc<AtomicU64>,
    /// Each node's cells lie together, so that the threads of different nodes share no cache line.
    cells: Arc<[AtomicU32]>,
}

impl Times {
    pub fn new(hosted: &Hosted, orders: usize, start_ns: Arc<AtomicU64>) -> Self {
        let cells = (0..hosted.len() * orders).map(|_| AtomicU32::new(0)).collect();
        Self { hosted: hosted.clone(), orders, start_ns, cells }
    }

    /// False if the cell was filled already.
    pub fn set(&self, node: NodeId, order: &Order, at_ns: u64) -> bool {
        let ticks = (at_ns / TICK_NS).saturating_sub(self.due_ticks(order)).clamp(1, u32::MAX.into()) as u32;
        self.cell(node, order).compare_exchange(0, ticks, Ordering::Relaxed, Ordering::Relaxed).is_ok()
    }

    /// A whole number of ticks, so orders that were read together have equal times.
    pub fn get(&self, node: NodeId, order: &Order) -> Option<u64> {
        let ticks = self.cell(node, order).load(Ordering::Relaxed);
        (ticks > 0).then(|| (self.due_ticks(order) + u64::from(ticks)) * TICK_NS)
    }

    /// Whether the first order was due by `at_ns`.
    pub fn had_begun(&self, at_ns: u64) -> bool {
        (1..=at_ns).contains(&self.start_ns.load(Ordering::Relaxed))
    }

    fn due_ticks(&self, order: &Order) -> u64 {
        (self.start_ns.load(Ordering::Relaxed) + order.at_ns) / TICK_NS
    }

    fn cell(&self, node: NodeId, order: &Order) -> &AtomicU32 {
        &self.cells[self.hosted.rank(node) * self.orders + order.index as usize]
    }
}
