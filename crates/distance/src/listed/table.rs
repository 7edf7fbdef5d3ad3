//! Containers that keep a node's state for a thousand places small.

use std::ops::{Deref, DerefMut, Index};

use rustc_hash::FxHashMap;

use super::places::Key;

/// A map of large values. Up to half of a hash table's slots are empty, so each slot holds only a pointer.
pub(super) struct Table<V>(FxHashMap<Key, Box<V>>);

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<V> Table<V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_key(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn get(&self, key: &Key) -> Option<&V> {
        self.0.get(key).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut V> {
        self.0.get_mut(key).map(Box::as_mut)
    }

    pub fn get_or_default(&mut self, key: Key) -> &mut V
    where
        V: Default,
    {
        self.0.entry(key).or_default()
    }

    pub fn insert(&mut self, key: Key, value: V) {
        self.0.insert(key, Box::new(value));
    }

    pub fn remove(&mut self, key: &Key) {
        self.0.remove(key);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Key, &V)> + Clone {
        self.0.iter().map(|(key, value)| (key, &**value))
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = &Key> + Clone {
        self.0.keys()
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &V> + Clone {
        self.0.values().map(Box::as_ref)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.values_mut().map(Box::as_mut)
    }
}

impl<V> Index<&Key> for Table<V> {
    type Output = V;

    fn index(&self, key: &Key) -> &V {
        &self.0[key]
    }
}

/// A value that takes no room until it is first borrowed mutably, which in a large venue is seldom.
#[derive(Default)]
pub(super) struct Rare<T>(Option<Box<T>>);

pub(super) trait Blank: Default + 'static {
    /// The default, which all share.
    fn blank() -> &'static Self;
}

impl<T> Rare<T> {
    pub fn if_used(&mut self) -> Option<&mut T> {
        self.0.as_deref_mut()
    }
}

impl<T: Blank> Deref for Rare<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or_else(|| T::blank())
    }
}

impl<T: Blank> DerefMut for Rare<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}
