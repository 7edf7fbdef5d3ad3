//! Batches whose key has left the roster are taken on the word of their publisher's witnesses.
//!
//! Such a key may be in any hands, so its signature shows nothing. But an honest node holds only what was
//! signed in good time, and a batch's hash covers all before it. So if a third of the witnesses hold a batch,
//! it and its past are genuine. What too few hold, the publisher can sign again with its present key.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Now};
use rustc_hash::FxHashMap;

use crate::confirm::jury::{believable, witnesses_of};
use crate::context::Context;
use crate::crypto::{SecretKey, Suite};
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::batch::{Place, Receipt};
use crate::wire::{Frame, Head};

/// Longer than the farthest round trip.
const PATIENCE: Duration = Duration::from_millis(450);

struct Inquiry {
    /// The batches that are asked about. Each names the one before, so to hold one is to hold all before it.
    run: Vec<Place>,
    unanswered: Vec<NodeId>,
    needed: usize,
    /// How far into the run each witness holds it, the farthest first.
    held: Vec<usize>,
    /// How far the publisher holds it.
    publishers: Option<Place>,
    countersigned: Option<Receipt>,
    has_helped: bool,
    until: Instant,
}

#[derive(Default)]
pub(crate) struct Inquiries(FxHashMap<NodeId, Inquiry>);

impl Inquiries {
    /// Asks about the first run of `publisher`'s unproven batches. Returns when the answer will be in.
    pub fn open<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        publisher: NodeId,
    ) -> Option<Instant> {
        let run = streams.unproven_run(publisher)?;
        let unanswered = witnesses_of(&context.roster, publisher);
        let asked = unanswered.iter().copied().chain([publisher]);
        context.send_to_all(asked, &Frame::Inquire { head: Head { publisher, end: run.last()?.end } });
        let inquiry = Inquiry {
            run,
            needed: believable(unanswered.len()).max(1),
            unanswered,
            held: Vec::new(),
            publishers: None,
            countersigned: None,
            has_helped: false,
            until: now + PATIENCE,
        };
        Some(self.0.entry(publisher).insert_entry(inquiry).get().until)
    }

    pub fn is_open(&self, publisher: NodeId) -> bool {
        self.0.contains_key(&publisher)
    }

    pub fn forget(&mut self, publisher: NodeId) {
        self.0.remove(&publisher);
    }

    /// True if this proves all that was asked about.
    pub fn handle_testimony<S: Suite, L: Store>(
        &mut self,
        now: Now,
        context: &mut Context,
        streams: &mut Streams<L>,
        from: NodeId,
        receipt: &Receipt,
    ) -> bool {
        let (publisher, place) = (receipt.header.publisher, receipt.place());
        let Some(inquiry) = self.0.get_mut(&publisher) else { return false };
        let seat = inquiry.unanswered.iter().position(|&witness| witness == from);
        let is_witness = seat.map(|seat| inquiry.unanswered.swap_remove(seat)).is_some();
        let depth = inquiry.run.partition_point(|it| it.end < place.end);
        // The signature must match too, or a source could spoil good ones and have them taken.
        if !(is_witness || from == publisher)
            || inquiry.run.get(depth) != Some(&place)
            || streams.held_receipt(publisher, place.end) != Some(*receipt)
        {
            return false;
        }
        if !is_witness {
            inquiry.publishers = Some(place);
            return false;
        }
        inquiry.held.insert(inquiry.held.partition_point(|&other| other >= depth), depth);
        let Some(&proven) = inquiry.held.get(inquiry.needed - 1) else { return false };
        inquiry.has_helped |= streams.prove::<S>(now, context, publisher, inquiry.run[proven], None);
        proven + 1 == inquiry.run.len()
    }

    pub fn handle_countersigned(&mut self, from: NodeId, receipt: Receipt) {
        if let Some(inquiry) = self.0.get_mut(&from).filter(|_| from == receipt.header.publisher) {
            inquiry.countersigned = Some(receipt);
        }
    }

    /// Takes the publisher's word where the witnesses gave none, and drops what nobody stands behind. Says whether
    /// anything was proven, if an inquiry was open.
    pub fn close<S: Suite, L: Store>(
        &mut self,
        now: Now,
        context: &mut Context,
        streams: &mut Streams<L>,
        publisher: NodeId,
    ) -> Option<bool> {
        let mut inquiry = self.0.remove(&publisher)?;
        if let Some(receipt) = inquiry.countersigned
            && inquiry.publishers == Some(receipt.place())
            && receipt.is_signed::<S>(&context.roster)
        {
            inquiry.has_helped |=
                streams.prove::<S>(now, context, publisher, receipt.place(), Some(receipt.signature));
        }
        if !inquiry.has_helped {
            streams.forget_unproven(publisher);
        }
        Some(inquiry.has_helped)
    }
}

/// How often the signers have replaced `publisher`'s key, as far as this node knows.
pub(crate) fn replacements(context: &Context, publisher: NodeId) -> u32 {
    context.roster.replacements(publisher).count() as u32
}

/// Answers with the batch that ends at `head`, or with the last one if the chain is shorter here.
pub(crate) fn testify<S: Suite, L: Store>(
    now: Instant,
    context: &mut Context,
    streams: &Streams<L>,
    secret: &SecretKey,
    to: NodeId,
    Head { publisher, end }: Head,
) {
    let end = end.min(streams.released(now, publisher, embargo_for(context.rtt(to))));
    let Some(receipt) = streams.batch_ending(publisher, end).map(|batch| batch.receipt()) else { return };
    let replacements = replacements(context, publisher);
    context.send(to, &Frame::Testimony { receipt: Box::new(receipt), replacements });
    if publisher == context.me {
        let signature = S::sign(secret, &receipt.digest(context.roster.name()));
        context.send(to, &Frame::Countersigned { receipt: Box::new(Receipt { signature, ..receipt }) });
    }
}
