//! When the orders under the trader's own ids were first sent, since those ids do not tell.

use std::collections::VecDeque;
use std::collections::hash_map::Entry::Vacant;
use std::time::Duration;

use evencast_types::OrderId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::entry::Entry;
use super::ids::tells_its_age;

/// However old they are.
const KEPT: usize = 1 << 17;

/// An id, and the checksum of its order.
type Key = (OrderId, u32);

#[derive(Default)]
pub struct FirstUses {
    times: FxHashMap<Key, Instant>,
    oldest_first: VecDeque<Key>,
}

impl FirstUses {
    pub fn note(&mut self, entry: &Entry) {
        if let Some(key) = key(entry).filter(|_| !entry.is_unsent())
            && let Vacant(slot) = self.times.entry(key)
        {
            slot.insert(entry.submitted);
            self.oldest_first.push_back(key);
        }
        if let Some(oldest) = self.oldest_first.pop_front_if(|_| self.times.len() > KEPT) {
            self.times.remove(&oldest);
        }
    }

    /// How long before a retry its first attempt was. Zero if that is not known.
    pub fn age_of(&self, entry: &Entry) -> Duration {
        let first = key(entry).filter(|_| entry.submission.is_retry).and_then(|it| self.times.get(&it));
        first.map_or(Duration::ZERO, |&first| entry.submitted - first)
    }
}

fn key(Entry { submission, .. }: &Entry) -> Option<Key> {
    (!tells_its_age(submission.id)).then(|| (submission.id, crc32fast::hash(&submission.bytes)))
}
