//! A map for keys that mostly come in rising order, and leave in the same order. A publisher has only a few at a time, and
//! a tree's nodes would cost a desk more misses of the cache than all its other work.

use std::collections::VecDeque;

/// The room that a backlog took is given back down to this.
const USUAL_ROOM: usize = 32;

pub(super) struct Sorted<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for Sorted<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: Ord, V> Sorted<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    fn find(&self, key: &K) -> Result<usize, usize> {
        match self.0.back() {
            Some(last) if last.0 >= *key => self.0.binary_search_by(|it| it.0.cmp(key)),
            _ => Err(self.0.len()),
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).ok().map(|at| &self.0[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).ok().map(|at| &mut self.0[at].1)
    }

    /// A key that is there already keeps its value.
    pub fn add(&mut self, key: K, value: V) {
        match self.find(&key) {
            Ok(_) => {}
            Err(at) if at < self.0.len() => self.0.insert(at, (key, value)),
            Err(_) => self.0.push_back((key, value)),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let at = if self.first()? == key { 0 } else { self.find(key).ok()? };
        let (_, value) = self.0.remove(at)?;
        if self.0.is_empty() {
            // The next key then goes where this one was, which may still be in the cache.
            self.0.clear();
        }
        if self.0.capacity() > USUAL_ROOM.max(8 * self.0.len()) {
            self.0.shrink_to(self.0.capacity() / 2);
        }
        Some(value)
    }

    pub fn first(&self) -> Option<&K> {
        self.0.front().map(|it| &it.0)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.0.iter()
    }

    pub fn from(&self, key: &K) -> impl Iterator<Item = &(K, V)> {
        self.0.range(self.0.partition_point(|it| it.0 < *key)..)
    }

    pub fn before(&self, key: &K) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.0.range(..self.0.partition_point(|it| it.0 < *key))
    }
}
