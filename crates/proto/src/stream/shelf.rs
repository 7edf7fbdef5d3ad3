//! Holds things for a short while, in bounded memory.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use ahash::HashMap;
use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

/// More than a 25 Gbit/s link can bring while a body waits for its key.
const SHELF_BYTES: usize = 32 << 20;
/// Each member may hold this much however full the shelf is.
const OWN_BYTES: usize = 128 << 10;
/// Counted for each entry, so that small ones are bounded too.
const ENTRY_BYTES: usize = 128;

struct Item<V> {
    value: V,
    holder: NodeId,
    born: Instant,
    bytes: usize,
}

struct Holding<K> {
    /// The oldest first. Some have been removed since.
    ages: VecDeque<(Instant, K)>,
    bytes: usize,
}

/// Each entry is held for the member that brought it. When the shelf is full, a member's new entries push out only
/// its own oldest, so no flood costs another member anything.
/// Peers choose the keys, hence a hasher with a secret seed; nothing depends on its order.
pub(crate) struct Shelf<K, V> {
    life: Duration,
    /// What an entry waits for may have arrived this long ago, and not have been read yet.
    pub unread: Duration,
    items: HashMap<K, Item<V>>,
    holdings: FxHashMap<NodeId, Holding<K>>,
    /// The holders take turns to be tidied, so that one that has fallen silent holds nothing for long.
    turns: VecDeque<NodeId>,
    bytes: usize,
}

impl<K: Copy + Eq + Hash, V> Shelf<K, V> {
    pub fn new(life: Duration) -> Self {
        Self {
            life,
            unread: Duration::ZERO,
            items: HashMap::default(),
            holdings: FxHashMap::default(),
            turns: VecDeque::new(),
            bytes: 0,
        }
    }

    /// The entry for `key`, which is about to grow by `bytes`. If it is new, it is `holder`'s.
    pub fn grow(
        &mut self,
        now: Instant,
        holder: NodeId,
        key: K,
        bytes: usize,
        new: impl FnOnce() -> V,
    ) -> &mut V {
        if let Some(next) = self.turns.pop_front() {
            match self.tidy(now, next, false) {
                0 => _ = self.holdings.remove(&next),
                _ => self.turns.push_back(next),
            }
        }
        self.tidy(now, holder, true);
        let item = self.items.entry(key).or_insert_with(|| {
            let holding = self.holdings.entry(holder).or_insert_with(|| {
                self.turns.push_back(holder);
                Holding { ages: VecDeque::new(), bytes: 0 }
            });
            holding.ages.push_back((now, key));
            (holding.bytes, self.bytes) = (holding.bytes + ENTRY_BYTES, self.bytes + ENTRY_BYTES);
            Item { value: new(), holder, born: now, bytes: 0 }
        });
        self.holdings.get_mut(&item.holder).expect("an entry has a holder").bytes += bytes;
        (item.bytes, self.bytes) = (item.bytes + bytes, self.bytes + bytes);
        &mut item.value
    }

    /// Drops `holder`'s old entries, and if it `wants_room` those that it has none for. Returns how many are left.
    fn tidy(&mut self, now: Instant, holder: NodeId, wants_room: bool) -> usize {
        let Some(holding) = self.holdings.get_mut(&holder) else { return 0 };
        while let Some(&(born, key)) = holding.ages.front()
            && (now - born > self.life + self.unread
                || (wants_room && self.bytes > SHELF_BYTES && holding.bytes > OWN_BYTES))
        {
            holding.ages.pop_front();
            let is_it = self.items.get(&key).is_some_and(|item| (item.holder, item.born) == (holder, born));
            let freed =
                ENTRY_BYTES + is_it.then(|| self.items.remove(&key)).flatten().map_or(0, |item| item.bytes);
            (holding.bytes, self.bytes) = (holding.bytes - freed, self.bytes - freed);
        }
        holding.ages.len()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.items.get_mut(key).map(|item| &mut item.value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let Item { value, holder, bytes, .. } = self.items.remove(key)?;
        self.holdings.get_mut(&holder).expect("an entry has a holder").bytes -= bytes;
        self.bytes -= bytes;
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_push_out_only_their_own_and_are_gone_after_their_life() {
        let (mut shelf, honest) = (Shelf::new(Duration::from_secs(1)), NodeId(600));
        shelf.grow(Instant::ZERO, honest, 0, 1200, || ());
        for key in 1..200_000u32 {
            shelf.grow(Instant::ZERO, NodeId((key % 600) as u16), key, 1200, || ());
        }
        assert!(shelf.get_mut(&0).is_some() && shelf.bytes < SHELF_BYTES + 601 * OWN_BYTES);
        for _ in 0..=601 {
            shelf.grow(Instant::ZERO + Duration::from_secs(2), honest, 0, 0, || ());
        }
        assert_eq!((shelf.items.len(), shelf.bytes), (1, ENTRY_BYTES));
    }
}
