//! A witness asks the others how much of a chain they have acknowledged, and keeps what it learns in its word.
//!
//! What over a third have acknowledged, no honest opening passes over. So a witness that got a chain by catching up
//! stands by that much too, though the publisher never asks it to. They must be enough to refuse an opening without it, or
//! it could be the one vote that a true opening lacks. If it has promised a later number, it may be one of the
//! quorum that let an opening pass over them, and others of that quorum may have left. It then takes two thirds.
//!
//! What a decisive number have acknowledged is *settled*: no opening in it withdrew a confirmed order. The witness
//! can then say so to a peer that holds a stray, however many of the others have since stopped or left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster, Sequence};

use crate::admission::pace::Pace;
use crate::confirm::jury::{decisive, defending, witnesses_of};
use crate::context::{Context, quorum};
use crate::store::{Store, Unreadable, Word};
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::{Canvassed, Frame};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// Drawing a chain's witnesses takes a while in a large venue, so chains are looked at one at a time.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// When many publishers start at once, their reviews keep to 500 questions a second.
const QUESTION_COST: Duration = Duration::from_millis(2);
const QUESTION_BURST: Duration = Duration::from_millis(500);
/// Long enough to look at every chain, and to ask a few times.
const FIRST_REVIEW: Duration = Duration::from_secs(2);
/// An honest publisher asks once for each start.
const REQUEST_COST: Duration = Duration::from_secs(10);
const REQUEST_BURST: Duration = Duration::from_secs(60);

struct Review {
    until: Sequence,
    /// It goes on until the chain is settled that far, and not only acknowledged.
    must_settle: bool,
    /// The present witnesses, and then those of the roster before.
    juries: Vec<Vec<NodeId>>,
    /// How far each has acknowledged the chain as it is here.
    reached: BTreeMap<NodeId, Sequence>,
    /// Those that have given its publisher neither an acknowledgement nor a promise.
    newcomers: BTreeSet<NodeId>,
    pause: Duration,
    due: Instant,
}

impl Review {
    fn new(until: Sequence, must_settle: bool, juries: Vec<Vec<NodeId>>, due: Instant) -> Self {
        Self {
            until,
            must_settle,
            juries,
            reached: BTreeMap::new(),
            newcomers: BTreeSet::new(),
            pause: FIRST_PAUSE,
            due,
        }
    }

    fn reached_by(&self, jury: &[NodeId], count: usize) -> Sequence {
        let mut ends: Vec<_> = jury.iter().filter_map(|id| self.reached.get(id).copied()).collect();
        ends.sort_unstable_by(|a, b| b.cmp(a));
        ends.get(count.saturating_sub(1)).copied().unwrap_or_default()
    }

    /// Where most witnesses are newcomers, the others are too few to be over a third. Ids rise as members join, so those
    /// who were there before are the longest run of low ids in which two thirds have acknowledged something, and
    /// which a newcomer follows.
    fn elders(&self, me: NodeId) -> &[NodeId] {
        let jury = &self.juries[0][..];
        let is_new = |id: &&NodeId| **id == me || self.newcomers.contains(id);
        if 2 * jury.iter().filter(is_new).count() <= jury.len() {
            return &[];
        }
        let has_acknowledged =
            |id: &&NodeId| **id != me && self.reached.get(id).is_some_and(|&end| end > Sequence::ZERO);
        // One that has only promised was there before too, wherever it stands.
        let has_only_promised = |id: &&NodeId| **id != me && self.reached.get(id) == Some(&Sequence::ZERO);
        let is_elders = |(run, rest): &(&[NodeId], &[NodeId])| {
            let there = run.len() + rest.iter().filter(has_only_promised).count();
            is_new(&&rest[0]) && run.iter().filter(has_acknowledged).count() >= quorum(there)
        };
        (1..jury.len()).rev().map(|length| jury.split_at(length)).find(is_elders).map_or(&[], |(run, _)| run)
    }

    /// Puts what is known so far in this node's word. True if nothing more is needed.
    fn conclude<L: Store>(&mut self, me: NodeId, streams: &mut Streams<L>, publisher: NodeId) -> bool {
        let word = streams.word(publisher);
        // Where members have left, one witness of two may be the holder of a stray.
        let reached =
            |jury: &[NodeId], count: fn(usize) -> usize| self.reached_by(jury, count(jury.len()).max(2));
        let juries = || self.juries.iter().map(Vec::as_slice);
        let by_a_third = juries().chain([self.elders(me)]).map(|jury| reached(jury, defending));
        let stood_by =
            by_a_third.filter(|&end| end >= word.promised).chain(juries().map(|it| reached(it, quorum)));
        let acknowledged = stood_by.fold(word.acknowledged, Sequence::max);
        self.reached.insert(me, acknowledged.min(self.until));
        let settled = word.settled.max(self.reached_by(&self.juries[0], decisive(self.juries[0].len())));
        streams.give_word(Word { acknowledged, settled, ..word });
        self.until <= if self.must_settle { settled } else { acknowledged }
    }
}

#[derive(Default)]
pub(crate) struct Reviews {
    all: BTreeMap<NodeId, Review>,
    /// The chains that have not been looked at since the start, or since the roster changed.
    unseen: Vec<NodeId>,
    former: Option<Arc<Roster>>,
    requests: BTreeMap<NodeId, Pace>,
    questions: Pace,
    next: Instant,
    /// The log was empty at the start. What an earlier disk had settled must be settled again.
    is_new_disk: bool,
    began: Option<Instant>,
}

impl Reviews {
    pub fn new(is_new_disk: bool) -> Self {
        Self { is_new_disk, ..Self::default() }
    }

    /// A promise makes it harder to stand by a chain, so a witness that has just come by one does not give it at once.
    pub fn holds_up_promise(&self, now: Instant, word: Word, head: Sequence) -> bool {
        word.is_blank() && head > Sequence::ZERO && self.began.is_none_or(|began| now < began + FIRST_REVIEW)
    }

    pub fn follow_roster(&mut self, now: Instant, context: &Context, former: Option<Arc<Roster>>) {
        self.all.retain(|&publisher, review| {
            review.juries[0] = witnesses_of(&context.roster, publisher);
            review.must_settle && review.juries[0].contains(&context.me)
        });
        (self.unseen, self.former, self.next) =
            ([context.roster.retired_ids(), context.roster.ids()].concat(), former, now);
    }

    /// More of a chain has come, for which its publisher will solicit nothing.
    pub fn look_again(&mut self, now: Instant, publisher: NodeId) {
        if !self.unseen.contains(&publisher) {
            self.unseen.push(publisher);
        }
        self.next = self.next.min(now + FIRST_PAUSE);
    }

    /// `publisher` has started while some of its witnesses were away, and its opening ends at `end`.
    pub fn handle_request(
        &mut self,
        now: Instant,
        context: &Context,
        publisher: NodeId,
        end: Sequence,
        word: Word,
    ) {
        let pace = self.requests.entry(publisher).or_default();
        let is_known = end <= word.settled
            || self.all.get(&publisher).is_some_and(|it| it.must_settle && it.until == end);
        if is_known || !pace.allows(now, REQUEST_BURST) {
            return;
        }
        pace.charge(now, REQUEST_COST);
        let jury = witnesses_of(&context.roster, publisher);
        if jury.contains(&context.me) {
            self.all.insert(publisher, Review::new(end, true, vec![jury], now));
            self.next = self.next.min(now);
        }
    }

    pub fn timeout(&self) -> Instant {
        self.next
    }

    pub fn handle_timeout<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
    ) {
        if now < self.next {
            return;
        }
        self.began.get_or_insert(now);
        self.look_at_a_chain(now, context, streams);
        self.is_new_disk &= !self.unseen.is_empty();
        self.all.retain(|&publisher, review| {
            if now < review.due {
                return true;
            }
            if review.conclude(context.me, streams, publisher) {
                return false;
            }
            // A node that is behind has orders to read first.
            if !(self.questions.allows(now, QUESTION_BURST) && context.lag.is_zero()) {
                review.due = now + QUESTION_BURST;
                return true;
            }
            let until = review.until;
            let mut behind = review.juries.concat();
            behind.sort_unstable();
            behind.dedup();
            behind.retain(|id| review.reached.get(id).is_none_or(|&end| end < until));
            let answer_time = behind.iter().map(|&id| context.rtt(id)).min().unwrap_or_default();
            self.questions.charge(now, QUESTION_COST * behind.len() as u32);
            context.send_to_all(behind, &Frame::Canvass { publisher, until });
            review.due = now + answer_time + context.slowness() + review.pause;
            review.pause = (2 * review.pause).min(LONGEST_PAUSE);
            true
        });
        let look = if self.unseen.is_empty() { Instant::NEVER } else { now + LOOK_EVERY };
        self.next = self.all.values().map(|review| review.due).fold(look, Instant::min);
    }

    fn look_at_a_chain<L: Store>(&mut self, now: Instant, context: &Context, streams: &Streams<L>) {
        let known = |word: Word| if self.is_new_disk { word.settled } else { word.acknowledged };
        let is_undefended = |&id: &NodeId| id != context.me && streams.head(id).end > known(streams.word(id));
        let Some(publisher) = std::iter::from_fn(|| self.unseen.pop()).find(is_undefended) else { return };
        let mut juries = vec![witnesses_of(&context.roster, publisher)];
        if juries[0].contains(&context.me) {
            juries.extend(self.former.iter().map(|roster| witnesses_of(roster, publisher)));
            let review = Review::new(streams.head(publisher).end, self.is_new_disk, juries, now);
            match self.all.get_mut(&publisher) {
                Some(open) if open.must_settle || open.until >= review.until => {}
                Some(open) => (open.until, open.due) = (review.until, open.due.min(now + FIRST_REVIEW)),
                None => drop(self.all.insert(publisher, review)),
            }
        }
    }

    pub fn handle_answer<L: Store>(
        &mut self,
        me: NodeId,
        streams: &mut Streams<L>,
        from: NodeId,
        Canvassed { publisher, place, is_new }: Canvassed,
    ) {
        let is_asked = |review: &&mut Review| review.juries.iter().any(|jury| jury.contains(&from));
        let Some(review) = self.all.get_mut(&publisher).filter(is_asked) else { return };
        let is_news = if is_new {
            review.newcomers.insert(from)
        } else {
            let is_farther = review.reached.get(&from).is_none_or(|&end| end < place.end)
                && place.end <= review.until
                && streams.is_in_chain(publisher, place) == Ok(true);
            review.reached.extend(is_farther.then_some((from, place.end)));
            is_farther
        };
        if is_news && review.conclude(me, streams, publisher) {
            self.all.remove(&publisher);
        }
    }
}

/// The last batch by `until` that this node has acknowledged.
pub(crate) fn answer<L: Store>(
    now: Instant,
    context: &Context,
    streams: &Streams<L>,
    to: NodeId,
    publisher: NodeId,
    until: Sequence,
) -> Result<Canvassed, Unreadable> {
    let released = streams.released(now, publisher, embargo_for(context.rtt(to)));
    let word = streams.word(publisher);
    let receipt = streams.receipt_by(publisher, until.min(released).min(word.acknowledged))?;
    let place = receipt.map(|it| it.place()).unwrap_or_default();
    Ok(Canvassed { publisher, place, is_new: word.is_blank() })
}
