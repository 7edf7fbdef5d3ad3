//! The orders that ended unknown, so that a later order under one of their ids is handled safely.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{NodeId, OrderId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Longer than a node remembers an id.
const KEPT_FOR: Duration = Duration::from_secs(300);

#[derive(Clone, Copy)]
pub struct Doubt {
    /// The node that it was last sent to.
    pub node: Option<NodeId>,
    /// Where its first attempt went, if that is known. A retry may have gone elsewhere.
    pub first_node: Option<NodeId>,
    /// Which of the publisher's connections may still bring answers to it.
    pub connection: u64,
    pub checksum: u32,
    /// No later than its first attempt.
    pub submitted: Instant,
}

#[derive(Default)]
pub struct Doubts {
    by_id: FxHashMap<OrderId, (Doubt, Instant)>,
    ages: VecDeque<(Instant, OrderId)>,
}

impl Doubts {
    pub fn get(&self, id: OrderId) -> Option<Doubt> {
        self.by_id.get(&id).map(|&(doubt, _)| doubt)
    }

    pub fn insert(&mut self, now: Instant, id: OrderId, doubt: Doubt) {
        while let Some((noted, old)) = self.ages.pop_front_if(|(noted, _)| *noted + KEPT_FOR < now) {
            if self.by_id.get(&old).is_some_and(|&(_, last_noted)| last_noted == noted) {
                self.by_id.remove(&old);
            }
        }
        self.by_id.insert(id, (doubt, now));
        self.ages.push_back((now, id));
    }
}
