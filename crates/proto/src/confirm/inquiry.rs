//! Asks a publisher's witnesses where its ended keys closed.
//!
//! An honest node holds only what was signed in good time. So a batch that a third of the witnesses name is
//! genuine, and so is all before it. A confirmed order is on the disks of that many honest ones.
//!
//! The chain of a member that has left is final once two thirds of them hold nothing more. The node notes that in its
//! log, and never asks again. A member that stays needs no such note, because two thirds agree to its next opening.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use rand::seq::IndexedRandom;

use crate::confirm::jury::{believable, decisive, elders_of, witnesses_of};
use crate::context::{Context, quorum};
use crate::crypto::Suite;
use crate::session::seal::first_word;
use crate::store::{Store, Unreadable};
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::batch::Place;
use crate::wire::{Closing, Frame, Question};

/// Longer than the farthest round trip.
const PATIENCE: Duration = Duration::from_millis(450);
/// The witnesses' chains differ if a key ended with orders in flight. They are then asked for an earlier batch.
const MOST_QUESTIONS: u8 = 4;

pub(crate) struct Inquiry {
    publisher: NodeId,
    /// This node's head. Only a later place is of use.
    after: Sequence,
    until: Sequence,
    questions: u8,
    unanswered: Vec<NodeId>,
    needed: usize,
    places: Vec<Place>,
    /// How many more must say that the chain is final.
    short_of_final: usize,
    jury: Jury,
    /// When to call [`Self::conclude`].
    pub due: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Jury {
    /// A leaver's fellow members, who are asked first where later ones are most of the venue.
    Elders,
    /// The chain cannot be final while enough elders to name a closing have not said that it is.
    Present { may_be_final: bool },
    /// A barred member's chain has two versions, so it takes enough witnesses to rule the other out.
    OfBarred,
}

pub(crate) enum Finding {
    Closed(Place),
    /// The witnesses stand behind nothing past the head.
    Unclosed,
    /// Nor will they ever.
    Final,
    Unanswered,
}

impl Inquiry {
    pub fn open<L: Store>(
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        publisher: NodeId,
    ) -> Self {
        let jury = if streams.is_barred(publisher) { Jury::OfBarred } else { Jury::Elders };
        Self::ask(now, context, jury, publisher, streams.head(publisher).end, Sequence::MAX)
    }

    fn ask(
        now: Instant,
        context: &mut Context,
        jury: Jury,
        publisher: NodeId,
        after: Sequence,
        until: Sequence,
    ) -> Self {
        let elders = if jury == Jury::Elders { elders_of(&context.roster, publisher) } else { None };
        let (jury, needed, short_of_final, mut unanswered) = if let Some((elders, needed)) = elders {
            let others = elders.iter().filter(|&&elder| elder != context.me).count();
            (jury, needed, (others + 1).saturating_sub(needed), elders)
        } else {
            let jury = if jury == Jury::Elders { Jury::Present { may_be_final: true } } else { jury };
            let witnesses = witnesses_of(&context.roster, publisher);
            let needed = if jury == Jury::OfBarred { decisive } else { believable };
            (jury, needed(witnesses.len()).max(1), quorum(witnesses.len()).max(1), witnesses)
        };
        unanswered.retain(|&witness| witness != context.me);
        let question = Question { publisher, after, until, keys: print_of_keys(context, publisher) };
        context.send_to_all(unanswered.iter().copied(), &Frame::Inquire { question });
        Self {
            publisher,
            after,
            until,
            questions: 1,
            unanswered,
            needed,
            places: Vec::new(),
            short_of_final,
            jury,
            due: now + PATIENCE,
        }
    }

    /// True if there is no more to wait for.
    pub fn handle_closing(&mut self, context: &Context, from: NodeId, closing: Closing) -> bool {
        let Closing { until, place, roster: theirs, is_final, .. } = closing;
        let seat = self.unanswered.iter().position(|&witness| witness == from);
        let Some(seat) = seat.filter(|_| until == self.until && place.end <= until) else { return false };
        self.unanswered.swap_remove(seat);
        self.short_of_final = self.short_of_final.saturating_sub(is_final.into());
        // The batch may be a new holder's, and subscribers can be told so only once this node knows its key.
        if theirs <= newest_roster(context, self.publisher) {
            self.places.push(place);
        }
        self.unanswered.is_empty() || self.is_agreed(place)
    }

    fn is_agreed(&self, place: Place) -> bool {
        place.end > self.after && self.places.iter().filter(|&&other| other == place).count() >= self.needed
    }

    /// None if the witnesses have been asked again.
    pub fn conclude(&mut self, now: Instant, context: &mut Context) -> Option<Finding> {
        let finding = self.conclude_with_this_jury(now, context)?;
        if self.jury != Jury::Elders || matches!(finding, Finding::Closed(_)) {
            return Some(finding);
        }
        let jury = Jury::Present { may_be_final: self.short_of_final == 0 };
        *self = Self::ask(now, context, jury, self.publisher, self.after, Sequence::MAX);
        None
    }

    fn conclude_with_this_jury(&mut self, now: Instant, context: &mut Context) -> Option<Finding> {
        self.places.sort_unstable_by_key(|place| std::cmp::Reverse(place.end));
        if let Some(&closing) = self.places.iter().find(|&&place| self.is_agreed(place)) {
            return Some(Finding::Closed(closing));
        }
        if self.short_of_final == 0
            && self.jury == (Jury::Present { may_be_final: true })
            && has_left(context, self.publisher)
        {
            return Some(Finding::Final);
        }
        let Some(reached) = self.places.get(self.needed - 1..).filter(|it| !it.is_empty()) else {
            return Some(Finding::Unanswered);
        };
        // Enough have come as far as each of these. The farthest is right unless chains have branched or witnesses lie.
        let reached = &reached[..reached.partition_point(|place| place.end > self.after)];
        let next = if self.questions == 1 { reached.first() } else { reached.choose(&mut context.rng) };
        let Some(next) = next.filter(|_| self.questions < MOST_QUESTIONS) else {
            return Some(Finding::Unclosed);
        };
        let until = next.end.min(self.until - 1);
        *self = Self {
            questions: self.questions + 1,
            ..Self::ask(now, context, self.jury, self.publisher, self.after, until)
        };
        None
    }
}

/// The number of the last signed roster that this node knows of. It is zero in a venue with no signers.
fn newest_roster(context: &Context, publisher: NodeId) -> u32 {
    context.roster.replacements(publisher).map(|it| it.roster).fold(context.roster.number(), u32::max)
}

/// Its id is retired, and its last keys no longer hold here.
fn has_left(context: &Context, publisher: NodeId) -> bool {
    context.roster.retired_ids().contains(&publisher) && context.leaver(publisher).is_none()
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
    let end = if after >= released {
        Sequence::ZERO
    } else if keys == print_of_keys(context, publisher) && !streams.is_barred(publisher) {
        streams.closing::<S>(&context.roster, publisher, after)?
    } else {
        // One of the two lacks the newest roster, or the member is barred. So the asker may be able to trust no signature.
        released
    };
    let place = streams.place_by(publisher, end.min(until).min(released))?;
    let is_final = is_level && has_left(context, publisher) && streams.head(publisher).end <= after;
    Ok(Closing { publisher, until, place, roster: newest_roster(context, publisher), is_final })
}
