//! What a desk holds of each publisher, by id.

use evencast_types::NodeId;

use super::pending::Pending;

#[derive(Default)]
pub(super) struct Publishers {
    by_id: Vec<Option<Pending>>,
    len: usize,
}

impl Publishers {
    /// How many the desk has heard of.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, id: NodeId) -> Option<&Pending> {
        self.by_id.get(id.index())?.as_ref()
    }

    pub fn entry(&mut self, id: NodeId) -> &mut Pending {
        self.by_id.resize_with(self.by_id.len().max(id.index() + 1), || None);
        self.len += usize::from(self.by_id[id.index()].is_none());
        self.by_id[id.index()].get_or_insert_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Pending)> {
        (0..=u16::MAX).map(NodeId).zip(&self.by_id).filter_map(|(id, it)| Some((id, it.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Pending)> {
        (0..=u16::MAX).map(NodeId).zip(&mut self.by_id).filter_map(|(id, it)| Some((id, it.as_mut()?)))
    }
}
