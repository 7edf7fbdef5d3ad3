//! Bars whose proof was signed by a key that has since ended.
//!
//! A thief of that key could make such a proof up, so the bar rests on the word of a third of the member's witnesses.
//! A node that lacks the bar takes it from so many. One that has it lifts it if so many cannot be found.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use rustc_hash::FxHashMap;

use crate::confirm::jury::{believable, witnesses_of};
use crate::context::Context;
use crate::crypto::Suite;
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::fork::Fork;
use crate::wire::{Frame, Question};

const ASK_EVERY: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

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

/// One round of questions about a bar of this node's.
#[derive(Default)]
struct Check {
    unanswered: Vec<NodeId>,
    /// How many more must bar the member for the bar to stand, and how many more must not for it to be lifted.
    short_of_standing: usize,
    short_of_lifting: usize,
    pause: Duration,
    due: Instant,
}

/// A node may have met the proof while it lacked the roster that ended the key.
#[derive(Default)]
pub(crate) struct BarChecks(BTreeMap<NodeId, Check>);

impl BarChecks {
    pub fn follow_roster<S: Suite, L: Store>(&mut self, context: &Context, streams: &Streams<L>) {
        let is_doubtful = |(id, fork): &(&NodeId, &Fork)| {
            streams.word(**id).bars && context.has_chain(**id) && !fork.is_signed::<S>(&context.roster)
        };
        self.0 = streams.forks().iter().filter(is_doubtful).map(|(&id, _)| (id, Check::default())).collect();
    }

    pub fn timeout(&self) -> Instant {
        self.0.values().map(|check| check.due).fold(Instant::NEVER, Instant::min)
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        for (&publisher, check) in self.0.iter_mut().filter(|(_, check)| check.due <= now) {
            let mut unanswered = witnesses_of(&context.roster, publisher);
            let (all, needed) = (unanswered.len(), believable(unanswered.len()).max(1));
            unanswered.retain(|&witness| witness != context.me);
            let pause = (2 * check.pause).clamp(ASK_EVERY, LONGEST_PAUSE);
            context.send_to_all(unanswered.iter().copied(), &Frame::AskBar { publisher });
            *check = Check {
                short_of_standing: needed,
                short_of_lifting: all + 1 - needed,
                unanswered,
                pause,
                due: now + pause,
            };
        }
    }

    pub fn handle_answer<L: Store>(
        &mut self,
        streams: &mut Streams<L>,
        from: NodeId,
        publisher: NodeId,
        bars: bool,
    ) {
        let Some(check) = self.0.get_mut(&publisher) else { return };
        let Some(seat) = check.unanswered.iter().position(|&witness| witness == from) else { return };
        check.unanswered.swap_remove(seat);
        let short = if bars { &mut check.short_of_standing } else { &mut check.short_of_lifting };
        *short -= 1;
        if *short == 0 {
            self.0.remove(&publisher);
            if !bars {
                streams.lift_bar(publisher);
            }
        }
    }
}
