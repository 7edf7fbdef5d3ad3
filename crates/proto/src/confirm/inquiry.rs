//! Asks a publisher's witnesses where its ended keys closed.
//!
//! An honest node holds only what was signed in good time. So a batch that a third of the witnesses name is
//! genuine, and so is all before it. A confirmed order is on the disks of that many honest ones, or else of that many
//! of the [elders](super::elders).
//!
//! The chain of a member that has left is final once two thirds of them hold nothing more. The node notes that in its
//! log, and never asks again. A member that stays needs no such note, because two thirds agree to its next opening.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_types::{Instant, NodeId, PublicKey, Sequence};
use rand::seq::IndexedRandom;

use crate::confirm::elders::{Elders, earlier_elders_of, elders_of, keys_of};
use crate::confirm::jury::{believable, blocking, decisive, witnesses_of};
use crate::context::{Context, quorum};
use crate::crypto::Suite;
use crate::session::seal::first_word;
use crate::store::{Store, Unreadable};
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::batch::{Place, Receipt};
use crate::wire::{Closing, Frame, Question};

/// Longer than the farthest round trip.
const PATIENCE: Duration = Duration::from_millis(450);
/// The witnesses' chains differ if a key ended with orders in flight. They are then asked for an earlier batch.
const MOST_QUESTIONS: u8 = 4;
/// Enough to halve any span of numbers down to one.
const MOST_QUESTIONS_OF_A_SPLIT: u8 = 72;

pub(crate) struct Inquiry {
    publisher: NodeId,
    /// This node's head. Only a later place is of use.
    after: Sequence,
    round: Round,
    /// This node and the publisher once ran together.
    was_there: bool,
    /// Who is asked next, the last first, if these name no closing.
    juries: Vec<Jury>,
    /// What the present witnesses found, once others are being asked.
    finding: Option<Finding>,
    changes_of_key: Vec<(NodeId, Sequence)>,
    /// The present witnesses have shown that nothing past this node's head was confirmed.
    pub finds_no_more_confirmed: bool,
    /// When to call [`Self::conclude`].
    pub due: Instant,
}

#[derive(Clone)]
enum Jury {
    Present,
    /// A barred member's chain has two versions, so it also takes enough witnesses to rule the other out.
    OfBarred(Split),
    Elders(Elders),
}

/// The search for a batch of a barred member's whose rivals cannot have been confirmed.
#[derive(Clone, Default)]
struct Split {
    decisive: usize,
    /// The witnesses that hold nothing past this node's head, so that they have acknowledged no rival. It may be one.
    neutral: Vec<NodeId>,
    /// Too few hold a batch past the head that ends by `low`, and the versions have parted by `high`.
    low: Sequence,
    high: Sequence,
}

/// One question to one jury.
struct Round {
    jury: Jury,
    until: Sequence,
    questions: u8,
    unanswered: Vec<NodeId>,
    needed: usize,
    answers: Vec<(NodeId, Closing)>,
    /// How many more must say that the chain is final.
    short_of_final: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Finding {
    Closed(Place),
    /// The witnesses stand behind nothing past the head.
    Unclosed,
    /// Nor will they ever.
    Final,
    Unanswered,
}

impl Split {
    /// Nothing was agreed by `until`, where enough had `reached` some end past the head, or none. Returns what to ask next.
    /// It goes back in growing steps, and by halves once it has gone too far.
    fn narrow(&mut self, until: Sequence, reached: Option<Sequence>, questions: u8) -> Option<Sequence> {
        match reached {
            Some(end) => self.high = end.min(until - 1),
            None => self.low = until,
        }
        let half = self.high.since(self.low) / 2;
        let step = 8_u64.saturating_pow(questions.into()) / 8 - 1;
        (self.low < self.high && questions < MOST_QUESTIONS_OF_A_SPLIT).then(|| self.high - step.min(half))
    }
}

impl Round {
    fn ask(context: &mut Context, jury: Jury, publisher: NodeId, after: Sequence, until: Sequence) -> Self {
        let (mut unanswered, needed, short_of_final) = match &jury {
            // The chain cannot be final while enough to name a closing have not said that it is.
            Jury::Elders(Elders { ids, needed, .. }) => {
                let others = ids.iter().filter(|&&elder| elder != context.me).count();
                (ids.clone(), *needed, (others + 1).saturating_sub(*needed))
            }
            Jury::Present | Jury::OfBarred(_) => {
                let witnesses = witnesses_of(&context.roster, publisher);
                let count = witnesses.len();
                (witnesses, believable(count).max(1), quorum(count).max(1))
            }
        };
        unanswered.retain(|&witness| witness != context.me);
        let question = Question { publisher, after, until, keys: print_of_keys(context, publisher) };
        context.send_to_all(unanswered.iter().copied(), &Frame::Inquire { question });
        Self { jury, until, questions: 1, unanswered, needed, answers: Vec::new(), short_of_final }
    }

    fn count(&self, says: impl Fn(&Closing) -> bool) -> usize {
        self.answers.iter().filter(|(_, answer)| says(answer)).count()
    }
}

impl Inquiry {
    pub fn open<L: Store>(
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        publisher: NodeId,
    ) -> Self {
        let after = streams.head(publisher).end;
        let split = || {
            let witnesses = witnesses_of(&context.roster, publisher);
            let neutral = Vec::from_iter(witnesses.contains(&context.me).then_some(context.me));
            Split { decisive: decisive(witnesses.len()), neutral, low: after, high: Sequence::MAX }
        };
        let jury = if streams.is_barred(publisher) { Jury::OfBarred(split()) } else { Jury::Present };
        let round = Round::ask(context, jury, publisher, after, Sequence::MAX);
        Self {
            publisher,
            after,
            round,
            was_there: streams.word(publisher).was_there(),
            juries: Vec::new(),
            finding: None,
            changes_of_key: Vec::new(),
            finds_no_more_confirmed: false,
            due: now + PATIENCE,
        }
    }

    /// True if there is no more to wait for.
    pub fn handle_closing(&mut self, context: &Context, from: NodeId, closing: Closing) -> bool {
        let (Closing { until, place, roster: theirs, is_final, .. }, round) = (closing, &mut self.round);
        let seat = round.unanswered.iter().position(|&witness| witness == from);
        let Some(seat) = seat.filter(|_| until == round.until && place.end <= until) else { return false };
        round.unanswered.swap_remove(seat);
        round.short_of_final = round.short_of_final.saturating_sub(is_final.into());
        if let Jury::OfBarred(split) = &mut round.jury
            && until == Sequence::MAX
            && place.end <= self.after
            && !closing.goes_on
        {
            split.neutral.push(from);
        }
        if until == Sequence::MAX && closing.goes_on && place.end > self.after {
            self.changes_of_key.push((from, place.end));
        }
        // The batch may be a new holder's, and subscribers can be told so only once this node knows its key.
        if theirs <= newest_roster(context, self.publisher) {
            round.answers.push((from, closing));
        }
        // What elders say may yet fail for its signature, and a false one must not end the wait for the true.
        let is_checked = matches!(round.jury, Jury::Elders(Elders { keys: Some(_), .. }));
        self.round.unanswered.is_empty() || (!is_checked && self.is_agreed(place))
    }

    /// Where `witness` has said that the ended keys closed, if a listed key has built on that.
    pub fn change_of_key_at(&self, witness: NodeId) -> Option<Sequence> {
        self.changes_of_key.iter().find(|(from, _)| *from == witness).map(|&(_, end)| end)
    }

    fn is_agreed(&self, place: Place) -> bool {
        let Round { jury, answers, needed, .. } = &self.round;
        let naming = || answers.iter().filter(|(_, it)| it.place == place).map(|(from, _)| from);
        let is_unrivalled = match jury {
            Jury::OfBarred(Split { neutral, decisive, .. }) => {
                naming().filter(|id| !neutral.contains(id)).count() + neutral.len() >= *decisive
            }
            _ => true,
        };
        place.end > self.after && naming().count() >= *needed && is_unrivalled
    }

    /// None if another question has been asked.
    pub fn conclude<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        unknown: &mut BTreeSet<NodeId>,
    ) -> Option<Finding> {
        self.due = now + PATIENCE;
        if self.finding.is_none() && self.round.questions == 1 {
            self.finds_no_more_confirmed = self.shows_no_more_confirmed(context);
            // That shows only until they get a first part of the chain, so it is remembered.
            let (round, publisher) = (&self.round, self.publisher);
            let knowing = round.count(|it| !it.is_new || holds_some(it));
            let is_unknown = knowing < round.needed && round.answers.len() - knowing >= round.needed;
            if is_unknown && self.after == Sequence::ZERO {
                unknown.insert(publisher);
            }
            self.juries = self.other_juries::<S>(
                context,
                streams.head_receipt(publisher),
                unknown.contains(&publisher),
            );
        }
        let found = self.conclude_with_this_jury::<S>(context)?;
        let finding = match (self.finding, found) {
            (None, _) | (_, Finding::Closed(_)) => found,
            (Some(Finding::Final), Finding::Unclosed | Finding::Unanswered) => Finding::Unclosed,
            (Some(finding), _) => finding,
        };
        let Some(jury) = self.juries.pop().filter(|_| !matches!(finding, Finding::Closed(_))) else {
            return Some(finding);
        };
        self.finding = Some(finding);
        self.round = Round::ask(context, jury, self.publisher, self.after, Sequence::MAX);
        None
    }

    /// Too many ran with the publisher and hold nothing more. Against a lone holder, one is too many.
    fn shows_no_more_confirmed(&self, context: &Context) -> bool {
        let round = &self.round;
        let witnesses = witnesses_of(&context.roster, self.publisher);
        let others = witnesses.len() - usize::from(witnesses.contains(&context.me));
        let may_hold = others.saturating_sub(round.count(|it| !holds_some(it)));
        let needed = if may_hold <= 1 { 1 } else { blocking(witnesses.len()) };
        round.count(|it| !it.is_new && !holds_some(it)) >= needed
    }

    /// How few may hold a confirmed order, if that is too few for the present witnesses to name it. They are two thirds
    /// of those that ran with the publisher.
    fn fewest_holders(&self, context: &Context) -> Option<usize> {
        let round = &self.round;
        let is_witness = witnesses_of(&context.roster, self.publisher).contains(&context.me);
        let there = round.count(|it| !it.is_new) + usize::from(self.was_there && is_witness);
        let holders = quorum(there).max(2);
        (holders < round.needed && round.count(|it| it.is_new) >= round.needed).then_some(holders)
    }

    /// Whom to ask if the present witnesses, who have just answered, name no closing.
    fn other_juries<S: Suite>(
        &self,
        context: &Context,
        head: Option<Receipt>,
        is_unknown: bool,
    ) -> Vec<Jury> {
        let (roster, publisher, round) = (&*context.roster, self.publisher, &self.round);
        // Silence is no sign that no later key has built on the chain. A node that has just started reaches few.
        if round.count(|it| it.goes_on) + round.unanswered.len() >= round.needed {
            return Vec::new();
        }
        let mut elders = elders_of(roster, publisher);
        let may_have_ended = || !head.is_some_and(|head| head.is_signed::<S>(roster));
        let holders =
            if is_unknown { Some(1) } else { self.fewest_holders(context).filter(|_| may_have_ended()) };
        // A first part spreads among the present witnesses only if a third of them ran with the publisher.
        let floor = if is_unknown { 1 } else { quorum(round.needed) };
        if let Some(holders) = holders {
            // It may also have come from an earlier roster, before a restart. Then it takes two thirds of that.
            let raise = |it: Elders| {
                let needed = holders.max(floor.min(quorum(it.ids.len())));
                it.by_at_least(needed)
            };
            elders.extend(earlier_elders_of(roster, publisher).into_iter().map(raise));
        }
        // An ended key signs nothing after a later one.
        let is_past = |keys: &Vec<PublicKey>| {
            let later: Vec<_> = keys_of(roster, publisher).filter(|key| !keys.contains(key)).collect();
            head.is_some_and(|head| head.is_signed_by::<S>(roster.name(), later.iter()))
        };
        elders.retain(|it| !it.keys.as_ref().is_some_and(is_past));
        // Where many know the publisher, a third of an earlier roster is not believed. It can still keep the chain from being final.
        if !is_unknown && roster.member(publisher).is_none() {
            let unbelieved = |it| Elders { keys: Some(Vec::new()), ..it };
            elders.extend(earlier_elders_of(roster, publisher).into_iter().map(unbelieved));
        }
        if matches!(round.jury, Jury::OfBarred(_)) {
            elders = elders.into_iter().map(Elders::by_two_thirds).collect();
        }
        elders.into_iter().map(Jury::Elders).rev().collect()
    }

    fn conclude_with_this_jury<S: Suite>(&mut self, context: &mut Context) -> Option<Finding> {
        self.round.answers.sort_unstable_by_key(|(_, answer)| std::cmp::Reverse(answer.place.end));
        let Round { jury, answers, needed, questions, until, short_of_final, .. } = &self.round;
        let is_signed = |Closing { place, signature, .. }: &Closing| match jury {
            Jury::Elders(Elders { keys: Some(keys), .. }) => {
                keys.iter().any(|key| S::verify(key, &place.digest(context.roster.name()), signature))
            }
            _ => true,
        };
        if let Some((_, closing)) = answers.iter().find(|(_, it)| self.is_agreed(it.place) && is_signed(it)) {
            return Some(Finding::Closed(closing.place));
        }
        if *short_of_final == 0 && !matches!(jury, Jury::OfBarred(_)) && has_left(context, self.publisher) {
            return Some(Finding::Final);
        }
        let Some(reached) = answers.get(needed - 1..).filter(|it| !it.is_empty()) else {
            return Some(Finding::Unanswered);
        };
        // Enough have come as far as each of these. The farthest is right unless chains have branched or witnesses lie.
        let reached = &reached[..reached.partition_point(|(_, it)| it.place.end > self.after)];
        let mut jury = jury.clone();
        let next = match &mut jury {
            Jury::OfBarred(split) if answers.len() + 1 >= split.decisive => {
                split.narrow(*until, reached.first().map(|(_, it)| it.place.end), *questions)
            }
            Jury::OfBarred(_) => None,
            _ if *questions == MOST_QUESTIONS => None,
            _ => if *questions == 1 { reached.first() } else { reached.choose(&mut context.rng) }
                .map(|(_, it)| it.place.end.min(*until - 1)),
        };
        let Some(until) = next else { return Some(Finding::Unclosed) };
        self.round = Round {
            questions: questions + 1,
            ..Round::ask(context, jury, self.publisher, self.after, until)
        };
        None
    }
}

/// Whether an answer tells of anything past the asker's head.
fn holds_some(answer: &Closing) -> bool {
    answer.goes_on || answer.place.end > Sequence::ZERO
}

/// The number of the last signed roster that this node knows of. It is zero in a venue with no signers.
fn newest_roster(context: &Context, publisher: NodeId) -> u32 {
    context.roster.replacements(publisher).map(|it| it.roster).fold(context.roster.number(), u32::max)
}

/// Its id is retired, and its last keys no longer hold here.
fn has_left(context: &Context, publisher: NodeId) -> bool {
    context.roster.retired_ids().contains(&publisher) && true
}

fn print_of_keys(context: &Context, publisher: NodeId) -> u64 {
    let keys = context.roster.member(publisher).into_iter().flat_map(|member| &member.keys);
    first_word(&blake3::hash(&keys.flat_map(|key| key.0).collect::<Vec<_>>()))
}

/// This node's answer, as a witness, to an inquiry from `to`. It `is_level` if it has started, and lacks nothing that peers then had.
pub(crate) fn answer<S: Suite, L: Store>(
    now: Instant,
    context: &Context,
    streams: &mut Streams<L>,
    to: NodeId,
    Question { publisher, after, until, keys }: Question,
    is_level: bool,
) -> Result<Closing, Unreadable> {
    let released = streams.released(now, publisher, embargo_for(context.rtt(to)));
    // If one of the two lacks the newest roster, or the member is barred, the asker may be able to trust no signature.
    let has_same_keys = keys == print_of_keys(context, publisher) && !streams.is_barred(publisher);
    let end = if after >= released {
        Sequence::ZERO
    } else if has_same_keys {
        streams.closing::<S>(&context.roster, publisher, after)?
    } else {
        released
    };
    let receipt = streams.receipt_by(publisher, end.min(until).min(released))?;
    Ok(Closing {
        publisher,
        until,
        place: receipt.map(|it| it.place()).unwrap_or_default(),
        signature: receipt.map_or([0; 64], |it| it.signature),
        roster: newest_roster(context, publisher),
        is_final: is_level && has_left(context, publisher) && streams.head(publisher).end <= after,
        goes_on: after.max(end) < released,
        is_new: !streams.word(publisher).was_there(),
    })
}
