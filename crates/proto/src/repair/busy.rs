//! Which sources have lately been too slow for a catch-up.
//!
//! A source serves all its askers with a small part of its thread. Neighbours that return together would fetch everything
//! through each other at that pace, while the rest of the venue had nothing to do.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

/// Longer than the farthest round trip, so that the chains which turn away have found other sources by then.
const FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Busy(FxHashMap<NodeId, Instant>);

impl Busy {
    pub fn handle_overdue(&mut self, now: Instant, source: NodeId) {
        self.0.insert(source, now + FOR);
    }

    pub fn has(&self, now: Instant, source: NodeId) -> bool {
        self.0.get(&source).is_some_and(|&until| now < until)
    }
}
