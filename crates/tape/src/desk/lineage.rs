//! Which of a publisher's held batches lack an ancestor, or may come to. Each step looks only at the batches that it
//! changes, so those that can never attach cost nothing while they stand.

use std::collections::BTreeSet;

use evencast_batch::batch::Place;
use evencast_batch::crypto::Hash;
use evencast_types::Sequence;

/// A batch's end and hash.
pub(super) type Key = (Sequence, Hash);

pub(super) fn key_of(place: Place) -> Key {
    (place.end, place.hash)
}

pub(super) struct Lineage {
    /// They have an ancestor missing, and are not reported, since their row could not be decided.
    orphans: BTreeSet<Key>,
    /// By the end of what each builds on.
    openings: BTreeSet<(Sequence, Key)>,
    /// Parent and child, for every orphan and every descendant of an opening.
    children: BTreeSet<(Key, Key)>,
}

impl Lineage {
    pub const fn new() -> Self {
        Self { orphans: BTreeSet::new(), openings: BTreeSet::new(), children: BTreeSet::new() }
    }

    /// Every held batch has its ancestors, and will keep them.
    pub fn is_plain(&self) -> bool {
        self.orphans.is_empty() && self.openings.is_empty()
    }

    pub fn is_orphan(&self, key: &Key) -> bool {
        self.orphans.contains(key)
    }

    /// The batch is an orphan until it is [adopted](Self::adopt).
    pub fn add(&mut self, key: Key, previous: Place, is_opening: bool) {
        self.orphans.insert(key);
        self.children.insert((key_of(previous), key));
        self.openings.extend(is_opening.then_some((previous.end, key)));
    }

    pub fn remove(&mut self, key: Key, previous: Place) {
        self.orphans.remove(&key);
        self.children.remove(&(key_of(previous), key));
        self.openings.remove(&(previous.end, key));
    }

    /// The batch has all its ancestors. Returns the orphans that this ends, each before its children.
    pub fn adopt(&mut self, key: Key) -> Vec<Key> {
        Self::walk(&self.children, key, |it| self.orphans.remove(&it))
    }

    /// The batch has been dropped, so its descendants are orphans.
    pub fn disown(&mut self, gone: Key) {
        Self::walk(&self.children, gone, |it| it == gone || self.orphans.insert(it));
    }

    /// `first` and its descendants, as far as `visit` says true.
    fn walk(children: &BTreeSet<(Key, Key)>, first: Key, mut visit: impl FnMut(Key) -> bool) -> Vec<Key> {
        let (mut visited, mut next) = (Vec::from_iter(visit(first).then_some(first)), 0);
        while let Some(&parent) = visited.get(next) {
            let own = children.range((parent, Key::default())..).take_while(|it| it.0 == parent);
            visited.extend(own.map(|it| it.1).filter(|&it| visit(it)));
            next += 1;
        }
        visited
    }

    /// An opening that builds on something before `head`.
    pub fn lost_opening(&self, head: Place) -> Option<Key> {
        self.openings.first().filter(|it| it.0 < head.end).map(|it| it.1)
    }

    /// Forgets the parent of a batch that needs no ancestor beyond `head`, and returns that batch.
    pub fn take_reached(&mut self, head: Place) -> Option<Key> {
        self.children.first().filter(|it| it.0.0 <= head.end)?;
        self.children.pop_first().map(|it| it.1)
    }
}
