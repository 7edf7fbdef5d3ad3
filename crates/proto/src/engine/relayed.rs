//! The frames of a relayed batch, at its relays and receivers.

use evencast_types::{Instant, NodeId, Now};

use super::Core;
use crate::admission::Account;
use crate::crypto::Suite;
use crate::relay::supply::{Body, ask_for_spares};
use crate::store::Store;
use crate::wire::batch::Batch;
use crate::wire::{BodyKey, Frame, Shard};

impl<S: Suite, L: Store> Core<S, L> {
    /// The batch, if this shard completes one whose key has come.
    pub(super) fn assemble_shard(&mut self, arrived: Now, shard: &Shard<'_>) -> Option<Batch> {
        let batch = self.assembly.handle_shard(arrived.mono, shard)?;
        self.supplies.handle_late_body(arrived.mono, shard.publisher, batch.header().end());
        Some(batch)
    }

    /// The batch, if its body is here.
    pub(super) fn assemble_key(&mut self, now: Instant, publisher: NodeId, key: &BodyKey) -> Option<Batch> {
        let opened = self.assembly.handle_key(now, publisher, key);
        let body = match &opened {
            Some(opened) if opened.by_spares => Body::WholeBySpares,
            Some(_) => Body::Whole,
            None => Body::Short,
        };
        // A node that has just started has no sessions with its relays yet. One that is swamped
        // cannot judge them, since the same flow swamps them, and a bypass would outlast it.
        if self.has_started && !self.backlog.holds(now) {
            let requests = self.supplies.handle_key(now, publisher, key.end, body);
            if requests.bypass {
                self.ask_for_bypass(publisher);
            }
            if requests.spares && self.context.admission.has_plenty(now, publisher, Account::Relaying) {
                self.context.counters.spares_asked += 1;
                ask_for_spares(&mut self.context, publisher, self.spares.group(publisher));
            }
        }
        opened.map(|opened| opened.batch)
    }

    /// A publisher that has restarted has forgotten who bypasses its relays.
    pub(super) fn renew_bypass(&mut self, publisher: NodeId) {
        if self.supplies.is_bypassed(publisher) {
            self.ask_for_bypass(publisher);
        }
    }

    pub(super) fn give_up_overdue_bodies(&mut self, now: Instant) {
        while let Some(publisher) = self.supplies.poll_overdue(now) {
            self.ask_for_bypass(publisher);
        }
    }

    fn ask_for_bypass(&mut self, publisher: NodeId) {
        self.context.counters.bypasses_asked += 1;
        self.context.send(publisher, &Frame::Bypass {});
    }
}
