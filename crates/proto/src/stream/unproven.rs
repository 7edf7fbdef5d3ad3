//! Fetched batches that no key in the roster has signed. Nothing shows them until they are proven.

use evencast_types::{NodeId, Now};

use super::{Checked, Streams};
use crate::context::Context;
use crate::crypto::{Signature, Suite};
use crate::store::Store;
use crate::wire::batch::{Place, Receipt};

impl<L: Store> Streams<L> {
    pub fn has_unproven(&self, publisher: NodeId) -> bool {
        self.unproven.has_any(publisher)
    }

    pub fn hold_unproven(&mut self, context: &mut Context, checked: Checked) {
        context.counters.dropped_no_room += self.unproven.insert(checked);
    }

    pub fn forget_unproven(&mut self, publisher: NodeId) {
        self.unproven.forget(publisher);
    }

    pub fn unproven(&self, publisher: NodeId, end: u64) -> Option<Receipt> {
        self.unproven.get(publisher, end).map(|it| it.batch.receipt())
    }

    /// The end of the first run of them in which each names the one before.
    pub fn unproven_run_end(&self, publisher: NodeId) -> Option<u64> {
        let mut batches = self.unproven.iter(publisher);
        let mut top = batches.next()?.place();
        for next in batches {
            if next.batch.header().previous != top {
                break;
            }
            top = next.place();
        }
        Some(top.end)
    }

    /// The batch at `end` is genuine, and so are those that it builds on. It takes on `signature`, if there is
    /// one, so that its publisher can be held to it. False if there is no such batch.
    pub fn prove<S: Suite>(
        &mut self,
        now: Now,
        context: &mut Context,
        publisher: NodeId,
        end: u64,
        mut signature: Option<Signature>,
    ) -> bool {
        let Some(mut place): Option<Place> = self.unproven.get(publisher, end).map(Checked::place) else {
            return false;
        };
        while let Some(mut checked) =
            self.unproven.remove(publisher, place.end).filter(|it| it.place() == place)
        {
            place = checked.batch.header().previous;
            if let Some(signature) = signature.take() {
                checked.batch = checked.batch.with_signature(&signature);
            }
            if !self.has(publisher, checked.batch.header().end()) {
                context.counters.batches_testified += 1;
                self.charge(now, context, &checked);
                context.counters.dropped_no_room += self.waiting.insert(checked);
            }
        }
        self.drain::<S>(now, context, publisher);
        true
    }
}
