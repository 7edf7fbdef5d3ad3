//! Bars whose proof was signed by a key that has since ended.
//!
//! A thief of that key could make such a proof up, so the bar rests on the word of a third of the member's witnesses.
//! A node that lacks the bar takes it from so many. One that has it lifts it if so many cannot be found.
//! Members that joined later cannot know, so two thirds of the [elders](super::elders) do as well.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use evencast_types::{Instant, NodeId, PublicKey, Roster, Sequence};
use rustc_hash::FxHashMap;

use crate::confirm::elders::{Elders, elders_of, keys_of};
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
        let (roster, case) = (&context.roster, self.0.entry(publisher).or_default());
        let juries = juries_of(roster, publisher);
        case.proofs.retain(|(other, _)| *other != from);
        case.proofs.push((from, fork.clone()));
        case.proofs.retain(|(other, _)| juries.iter().any(|jury| jury.ids.contains(other)));
        let holds = |fork: &Fork, keys: &[PublicKey]| {
            fork.receipts().iter().all(|it| it.is_signed_by::<S>(roster.name(), keys.iter()))
        };
        // One of them is honest. Its proof can be told from the others' if the roster still names the key.
        let proof_by = |Elders { ids, needed, keys }: &Elders| {
            let proofs = || case.proofs.iter().filter(|(from, _)| ids.contains(from)).map(|(_, fork)| fork);
            proofs().nth(needed - 1)?;
            let named: Vec<_> = keys_of(roster, publisher).collect();
            let proof = proofs().find(|it| holds(it, keys.as_ref().unwrap_or(&named)));
            proof.or(keys.is_none().then_some(fork)).cloned()
        };
        let proof = juries.iter().find_map(proof_by);
        if proof.is_some() {
            self.0.remove(&publisher);
        } else if now >= case.next_question {
            case.next_question = now + ASK_EVERY;
            // A witness that bars the publisher sends its proof with any answer.
            let question = Question { publisher, after: Sequence::MAX, until: Sequence::ZERO, keys: 0 };
            context.send_to_all(members_of(&juries), &Frame::Inquire { question });
        }
        proof
    }
}

/// One round of questions about a bar of this node's.
#[derive(Default)]
struct Check {
    juries: Vec<Elders>,
    /// Whether each that has answered bars the member.
    answers: BTreeMap<NodeId, bool>,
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
            let juries = juries_of(&context.roster, publisher);
            let pause = (2 * check.pause).clamp(ASK_EVERY, LONGEST_PAUSE);
            context.send_to_all(members_of(&juries), &Frame::AskBar { publisher });
            *check = Check { juries, answers: BTreeMap::new(), pause, due: now + pause };
        }
    }

    pub fn handle_answer<L: Store>(
        &mut self,
        streams: &mut Streams<L>,
        from: NodeId,
        publisher: NodeId,
        bars: bool,
    ) {
        let Some(Check { juries, answers, .. }) = self.0.get_mut(&publisher) else { return };
        if !juries.iter().any(|jury| jury.ids.contains(&from)) {
            return;
        }
        answers.entry(from).or_insert(bars);
        let saying =
            |jury: &Elders, bars| jury.ids.iter().filter(|id| answers.get(id) == Some(&bars)).count();
        if juries.iter().any(|jury| saying(jury, true) >= jury.needed) {
            self.0.remove(&publisher);
        } else if juries.iter().all(|jury| saying(jury, false) + jury.needed > jury.ids.len()) {
            self.0.remove(&publisher);
            streams.lift_bar(publisher);
        }
    }
}

/// Each of these can bar `publisher`: its witnesses, and the elders of its ended keys.
fn juries_of(roster: &Roster, publisher: NodeId) -> Vec<Elders> {
    let ids = witnesses_of(roster, publisher);
    let present = Elders { needed: believable(ids.len()).max(1), ids, keys: None };
    // Every honest member hears of a true bar, so more can be asked of the elders than for an order.
    elders_of(roster, publisher).into_iter().map(Elders::by_two_thirds).chain([present]).collect()
}

fn members_of(juries: &[Elders]) -> BTreeSet<NodeId> {
    juries.iter().flat_map(|jury| jury.ids.iter().copied()).collect()
}
