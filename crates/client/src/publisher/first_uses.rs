//! When and where the orders under the trader's own ids were first sent, since those ids do not tell.

use std::collections::VecDeque;
use std::collections::hash_map::Entry::Vacant;
use std::time::Duration;

use evencast_types::{NodeId, OrderId, WallTime};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::entry::PendingOrder;
use super::ids::tells_its_age;

/// However old they are.
const KEPT: usize = 1 << 17;

/// An id, and the checksum of its order.
type Key = (OrderId, u32);

/// A submission, by both clocks, since the monotonic one stops while a host is suspended.
struct Use {
    at: (Instant, WallTime),
    /// How long before it the first attempt was.
    age: Duration,
    node: Option<NodeId>,
}

#[derive(Default)]
pub struct FirstUses {
    times: FxHashMap<Key, Use>,
    oldest_first: VecDeque<Key>,
}

impl FirstUses {
    pub fn note(&mut self, entry: &PendingOrder) {
        if let Some(key) = key(entry).filter(|_| !entry.is_unsent() && entry.knows_age)
            && let Vacant(slot) = self.times.entry(key)
        {
            slot.insert(Use {
                at: (entry.submitted, entry.submitted_at),
                age: entry.age,
                node: entry.submission.node,
            });
            self.oldest_first.push_back(key);
        }
        if let Some(oldest) = self.oldest_first.pop_front_if(|_| self.times.len() > KEPT) {
            self.times.remove(&oldest);
        }
    }

    /// How long before a retry its first attempt was, and where, if that is known.
    pub fn of(&self, entry: &PendingOrder) -> Option<(Duration, Option<NodeId>)> {
        let Use { at, age, node } = self.times.get(&key(entry).filter(|_| entry.submission.is_retry)?)?;
        Some((*age + (entry.submitted - at.0).max(entry.submitted_at - at.1), *node))
    }
}

fn key(PendingOrder { submission, .. }: &PendingOrder) -> Option<Key> {
    (!tells_its_age(submission.id)).then(|| (submission.id, crc32fast::hash(&submission.bytes)))
}
