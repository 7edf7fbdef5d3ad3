//! Learning of a bar whose proof was signed by a key that has since ended.
//!
//! A thief of that key could make such a proof up, so it takes the word of a third of the member's witnesses.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use rustc_hash::FxHashMap;

use crate::confirm::jury::{believable, witnesses_of};
use crate::context::Context;
use crate::crypto::Suite;
use crate::wire::fork::Fork;
use crate::wire::{Frame, Question};

const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Case {
    /// The proof that each witness has sent.
    proofs: Vec<(NodeId, Fork)>,
    next_question: Instant,
}

#[derive(Default)]
pub(crate) struct Hearsay(FxHashMap<NodeId, Case>);

impl Hearsay {
    /// Takes a proof of equivocation that no listed key has signed. Returns one to keep, once the bar is sure.
    pub fn handle_proof<S: Suite>(
        &mut self,
        now: Instant,
        context: &mut Context,
        from: NodeId,
        fork: &Fork,
    ) -> Option<Fork> {
        let publisher = context.roster.member(fork.publisher())?.id;
        let (witnesses, case) =
            (witnesses_of(&context.roster, publisher), self.0.entry(publisher).or_default());
        case.proofs.retain(|(other, _)| *other != from);
        case.proofs.push((from, fork.clone()));
        case.proofs.retain(|(other, _)| witnesses.binary_search(other).is_ok());
        if case.proofs.len() < believable(witnesses.len()).max(1) {
            if now >= case.next_question {
                case.next_question = now + ASK_EVERY;
                // A witness that bars the publisher sends its proof with any answer.
                let question = Question { publisher, after: Sequence::MAX, until: Sequence::ZERO, keys: 0 };
                context.send_to_all(witnesses, &Frame::Inquire { question });
            }
            return None;
        }
        // One of them is honest. Its proof can be told from the others' if the roster still names the key.
        let (roster, proofs) = (&context.roster, self.0.remove(&publisher)?.proofs);
        let keys = || roster.key_spans(publisher).iter().map(|span| &span.key);
        let holds =
            |fork: &Fork| fork.receipts().iter().all(|it| it.is_signed_by::<S>(roster.name(), keys()));
        Some(proofs.into_iter().map(|(_, fork)| fork).find(holds).unwrap_or_else(|| fork.clone()))
    }
}
