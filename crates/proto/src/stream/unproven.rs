//! Fetched batches that no key in the roster has signed. Nothing shows them until they are proven.

use evencast_types::{NodeId, Now, Sequence};

use super::{Checked, Streams};
use crate::context::Context;
use crate::crypto::{Signature, Suite};
use crate::store::Store;
use crate::wire::batch::{Batch, Place, Receipt};

impl<L: Store> Streams<L> {
    pub fn has_unproven(&self, publisher: NodeId) -> bool {
        self.unproven.has_any(publisher)
    }

    pub fn holds_unproven(&self, batch: &Batch) -> bool {
        let header = batch.header();
        self.unproven.get(header.publisher, header.end()).is_some_and(|held| held.batch == *batch)
    }

    pub fn hold_unproven(&mut self, context: &mut Context, checked: Checked) {
        context.counters.dropped_no_room += self.unproven.insert(checked);
    }

    pub fn forget_unproven(&mut self, publisher: NodeId) {
        self.unproven.forget(publisher);
    }

    pub fn held_receipt(&self, publisher: NodeId, end: Sequence) -> Option<Receipt> {
        self.held_batch(publisher, end).map(|it| it.batch.receipt())
    }

    fn held_batch(&self, publisher: NodeId, end: Sequence) -> Option<&Checked> {
        self.waiting.get(publisher, end).or_else(|| self.unproven.get(publisher, end))
    }

    /// The first of them, up to the last that builds on it with no hole between. Genuine batches may lie
    /// between, from when the key was still in the roster.
    pub fn unproven_run(&self, publisher: NodeId) -> Option<Vec<Place>> {
        let mut unproven = self.unproven.iter(publisher).peekable();
        let mut run = vec![unproven.next()?.place()];
        let (mut length, mut waiting) = (1, self.waiting.after(publisher, run[0].end).peekable());
        while unproven.peek().is_some() {
            let follows = |it: &&Checked| Some(&it.batch.header().previous) == run.last();
            let next = unproven.next_if(follows).inspect(|_| length = run.len() + 1);
            let Some(next) = waiting.next_if(follows).or(next) else { break };
            run.push(next.place());
        }
        run.truncate(length);
        Some(run)
    }

    /// The batch at `place` is genuine, and so are those that it builds on. It takes on `signature`, if there is
    /// one, so that its publisher can be held to it. False if that proves nothing new.
    pub fn prove<S: Suite>(
        &mut self,
        now: Now,
        context: &mut Context,
        publisher: NodeId,
        mut place: Place,
        mut signature: Option<Signature>,
    ) -> bool {
        let lowest = self.unproven.iter(publisher).next().map_or(Sequence::MAX, |it| it.place().end);
        let has_any = lowest <= place.end;
        while lowest <= place.end
            && let Some(held) = self.held_batch(publisher, place.end).filter(|it| it.place() == place)
        {
            let end = std::mem::replace(&mut place, held.batch.header().previous).end;
            let (signature, unproven) = (signature.take(), self.unproven.remove(publisher, end));
            let Some(mut checked) = unproven else { continue };
            if let Some(signature) = signature {
                checked.batch = checked.batch.with_signature(&signature);
            }
            if !self.has(publisher, end) {
                context.counters.batches_testified += 1;
                self.charge(now, context, &checked);
                context.counters.dropped_no_room += self.waiting.insert(checked);
            }
        }
        self.drain::<S>(now, context, publisher);
        has_any
    }
}
