//! Fetching a chain backwards from a final place, where signatures show nothing: its key has ended, its member is
//! barred, or the chain here is another version.
//!
//! A batch's hash covers all before it, so each batch is proven by the one after it. Nothing is handed over until the
//! walk reaches the head. A long past does not fit in memory, so the walk leaves milestones, and is made again from each.

use evencast_types::{NodeId, Now, Sequence};

use super::{Checked, Streams};
use crate::context::Context;
use crate::crypto::Suite;
use crate::store::Store;
use crate::wire::batch::{Batch, Header, Place};

const MILESTONE_EVERY_BYTES: usize = 2 << 20;
/// The most batches that are proven in one go, so that a filled hole does not hold up other publishers.
const MOST_STEPS: usize = 512;

pub(super) struct Walk {
    /// Places that are known to be in the chain: where it began first, and last the one that the walk has come to.
    milestones: Vec<Place>,
    bytes_since_milestone: usize,
}

impl Walk {
    fn step(&mut self, batch: &Batch) {
        if self.bytes_since_milestone > 0 {
            self.milestones.pop();
        }
        self.milestones.push(batch.header().previous);
        self.bytes_since_milestone += batch.bytes().len();
        if self.bytes_since_milestone >= MILESTONE_EVERY_BYTES {
            self.bytes_since_milestone = 0;
        }
    }

    /// Says whether there were any.
    fn drop_milestones_to(&mut self, end: Sequence) -> bool {
        let kept = self.milestones.partition_point(|milestone| milestone.end > end);
        let has_any = kept < self.milestones.len();
        if has_any {
            self.milestones.truncate(kept);
            self.bytes_since_milestone = 0;
        }
        has_any
    }
}

impl<L: Store> Streams<L> {
    /// `place` is final. False if the walk is from there already.
    pub fn walk_back_from(&mut self, publisher: NodeId, place: Place) -> bool {
        let is_new = self.walks.get(&publisher).is_none_or(|walk| walk.milestones.first() != Some(&place));
        if is_new {
            self.forget_walk(publisher);
            self.walks.insert(publisher, Walk { milestones: vec![place], bytes_since_milestone: 0 });
        }
        is_new
    }

    pub fn forget_walk(&mut self, publisher: NodeId) {
        self.walks.remove(&publisher);
        self.unproven.forget(publisher);
    }

    /// The end of the batch that the walk needs next, if there is a walk.
    pub fn frontier(&self, publisher: NodeId) -> Option<Sequence> {
        let ends = self.walks.get(&publisher)?.milestones.iter().rev().map(|milestone| milestone.end);
        ends.into_iter().find(|&end| end > self.head(publisher).end)
    }

    /// The batch that the walk needs next is past the venue's retention.
    pub fn give_up_frontier(&mut self, publisher: NodeId) {
        if let Some((frontier, walk)) = self.frontier(publisher).zip(self.walks.get_mut(&publisher)) {
            walk.drop_milestones_to(frontier);
        }
    }

    /// Whether this batch is to be proven by its hash, and not by its signature.
    pub fn is_walked(&self, header: &Header) -> bool {
        let top = self.walks.get(&header.publisher).and_then(|walk| walk.milestones.first());
        top.is_some_and(|top| header.end() <= top.end)
    }

    /// Takes a fetched batch that [`Self::is_walked`].
    pub fn take_walked<S: Suite>(&mut self, now: Now, context: &mut Context, batch: Batch) {
        let (publisher, end) = (batch.header().publisher, batch.header().end());
        let Some(frontier) = self.frontier(publisher).filter(|&frontier| end <= frontier) else { return };
        let checked = Checked { hash: batch.receipt().hash(), batch, timed: false, is_final: false };
        if end < frontier {
            context.counters.dropped_no_room += self.unproven.insert(checked);
        } else {
            self.walk_on::<S>(now, context, publisher, Some(checked));
        }
    }

    /// Walks back over the batches that are here, of which `arrived` is the next. True if it can go farther at once.
    pub fn walk_on<S: Suite>(
        &mut self,
        now: Now,
        context: &mut Context,
        publisher: NodeId,
        mut arrived: Option<Checked>,
    ) -> bool {
        let Some(mut walk) = self.walks.remove(&publisher) else { return false };
        let head = self.head(publisher).end;
        walk.drop_milestones_to(head);
        let (mut steps, mut has_reached_head) = (0, false);
        while steps < MOST_STEPS
            && !has_reached_head
            && let Some(&frontier) = walk.milestones.last()
            && let Some(batch) = self.prove(context, publisher, frontier, arrived.take())
        {
            walk.step(&batch);
            (steps, has_reached_head) = (steps + 1, walk.drop_milestones_to(head));
        }
        if walk.milestones.is_empty() {
            self.unproven.forget(publisher);
        } else {
            self.walks.insert(publisher, walk);
        }
        if has_reached_head { self.drain::<S>(now, context, publisher) } else { steps == MOST_STEPS }
    }

    /// The batch that ends at `place`, if it is here. From now on it waits as any genuine batch does.
    fn prove(
        &mut self,
        context: &mut Context,
        publisher: NodeId,
        place: Place,
        arrived: Option<Checked>,
    ) -> Option<Batch> {
        let is_next = |checked: &Checked| checked.place() == place;
        let unproven = arrived.or(self.unproven.remove(publisher, place.end));
        if let Some(known) = self.waiting.remove(publisher, place.end).filter(is_next) {
            let batch = known.batch.clone();
            self.waiting.insert(Checked { is_final: true, ..known });
            return Some(batch);
        }
        // One that the walk has passed, or that is not the one named, shows a false source. The rest may be from it too.
        if self.unproven.after(publisher, place.end).chain(&unproven).any(|it| !is_next(it)) {
            self.unproven.forget(publisher);
        }
        let checked = unproven.filter(is_next)?;
        let batch = checked.batch.clone();
        context.counters.batches_testified += 1;
        // What goes for want of room is fetched again from its milestone.
        self.waiting.insert(Checked { is_final: true, ..checked });
        Some(batch)
    }
}
