//! What a desk holds of each publisher, by id.

use evencast_types::NodeId;

use super::pending::Pending;
use crate::slot::Slot;

#[derive(Default)]
pub(super) struct Publishers {
    by_id: Vec<Option<Pending>>,
    /// Each one's [`Pending::quiet_until`]. Every report looks at all of these, and at few of the publishers.
    quiet_until: Vec<Slot>,
    len: usize,
    bytes: usize,
}

impl Publishers {
    /// How many the desk has heard of.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, id: NodeId) -> Option<&Pending> {
        self.by_id.get(id.index())?.as_ref()
    }

    /// For changes to its notices alone.
    pub fn entry(&mut self, id: NodeId) -> &mut Pending {
        if self.by_id.len() <= id.index() {
            self.by_id.resize_with(id.index() + 1, || None);
            self.quiet_until.resize(id.index() + 1, Slot::MAX);
        }
        self.len += usize::from(self.by_id[id.index()].is_none());
        self.by_id[id.index()].get_or_insert_default()
    }

    pub fn change<T>(&mut self, id: NodeId, change: impl FnOnce(&mut Pending) -> T) -> T {
        let pending = self.entry(id);
        let (before, outcome) = (pending.bytes(), change(pending));
        let (after, quiet_until) = (pending.bytes(), pending.quiet_until());
        (self.bytes, self.quiet_until[id.index()]) = (self.bytes - before + after, quiet_until);
        outcome
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Pending)> {
        (0..=u16::MAX).map(NodeId).zip(&self.by_id).filter_map(|(id, it)| Some((id, it.as_ref()?)))
    }

    /// Those that may have a late row, if `taped` is the first slot that the tape has not decided.
    pub fn restless(&self, taped: Slot) -> Vec<NodeId> {
        let places = self.quiet_until.iter().enumerate().filter(|it| *it.1 <= taped);
        places.map(|it| NodeId(it.0 as u16)).collect()
    }
}
