//! This node as a witness: it acknowledges what is on its disk, tells a publisher that has just started
//! how far its chain had come, and defends the orders that it has acknowledged.
//!
//! Each acknowledgement and each promise is in the log before it is sent. They share the sync that the batches need.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};
use rustc_hash::FxHashMap;

use crate::confirm::jury::{print_of, witnesses_of};
use crate::confirm::witnesses::{OPENING_JUMP, number_at};
use crate::context::Context;
use crate::repair::refill::Refills;
use crate::store::{Mark, Store, Unreadable, Word};
use crate::stream::Streams;
use crate::wire::batch::Header;
use crate::wire::{Frame, Recovered};

/// The least time between syncs. It is small beside the trip back to the publisher, and it bounds this node's syncs to 40 a second.
const SYNC_EVERY: Duration = Duration::from_millis(25);

/// What a witness keeps for one publisher.
#[derive(Default)]
struct Watch {
    /// The publisher's running process is known to build on the chain as it is here. Until then the head may be a
    /// stray from a lost disk, and to acknowledge that would bind this node to defend it.
    is_current: bool,
    /// A head that the running process has named, or zero.
    solicited: Sequence,
    /// Its last proposal and the head that it named, until they are answered.
    proposal: Option<(Sequence, Sequence)>,
    /// What acknowledgements say of its witnesses, once that has been worked out for this roster.
    jury: Option<u32>,
}

enum Answer {
    Ack { end: Sequence, whole_from: Sequence },
    Promise(Recovered),
}

#[derive(Default)]
pub(crate) struct Attester {
    owed: Vec<NodeId>,
    /// When the first of those was.
    owed_since: Option<Instant>,
    /// The next sync is no sooner.
    rest_until: Instant,
    /// To when the rest is cut short, if there is news that should not wait.
    short_rest_until: Instant,
    /// The rationer's pressure at the last round.
    pressure: Duration,
    /// Acknowledgements and promises that wait for the disk to reach `mark`.
    syncing: VecDeque<(NodeId, Answer)>,
    mark: Mark,
    watches: FxHashMap<NodeId, Watch>,
}

impl Attester {
    pub fn handle_advance(&mut self, now: Instant, publisher: NodeId, timed: bool) {
        if timed {
            self.watches.entry(publisher).or_default().is_current = true;
        }
        self.owe(now, publisher);
    }

    /// The publisher's chain has reached `end`, and `head` here.
    pub fn handle_solicit(&mut self, now: Instant, publisher: NodeId, end: Sequence, head: Sequence) {
        let watch = self.watches.entry(publisher).or_default();
        // A witness that lags would never reach a mark that moved on.
        if watch.solicited <= head {
            watch.solicited = end;
        }
        self.owe(now, publisher);
    }

    /// What is fetched next is no longer known to be what the running process builds on.
    pub fn handle_rewind(&mut self, publisher: NodeId) {
        self.watches.remove(&publisher);
    }

    pub fn follow_roster(&mut self) {
        self.watches.values_mut().for_each(|watch| watch.jury = None);
    }

    fn owe(&mut self, now: Instant, publisher: NodeId) {
        if let Err(place) = self.owed.binary_search(&publisher) {
            self.owed.insert(place, publisher);
        }
        self.owed_since.get_or_insert(now);
    }

    /// Publishers must soon hear of a ration that has begun, or has become much tighter.
    pub fn handle_pressure(&mut self, pressure: Duration) {
        if pressure > 2 * self.pressure {
            self.rest_until = self.short_rest_until;
        }
    }

    /// One sync is out at a time, so a slow disk builds no queue here.
    pub fn timeout(&self) -> Instant {
        let since = self.owed_since.filter(|_| self.syncing.is_empty());
        since.map_or(Instant::NEVER, |since| since.max(self.rest_until))
    }

    /// Returns the mark that the disk must reach.
    pub fn handle_timeout<L: Store>(
        &mut self,
        Now { mono: now, wall }: Now,
        context: &Context,
        streams: &mut Streams<L>,
        refills: &Refills,
    ) -> Option<Mark> {
        if now < self.timeout() {
            return None;
        }
        let damaged = if streams.store.is_whole() { Vec::new() } else { streams.store.holes() };
        for publisher in self.owed.drain(..) {
            let (watch, end) = (self.watches.entry(publisher).or_default(), streams.head(publisher).end);
            let word = streams.word(publisher);
            watch.is_current = watch.is_current || streams.batch_ending(publisher, watch.solicited).is_some();
            if let Some((proposal, after)) = watch.proposal.take() {
                let promised =
                    if proposal >= word.promised + OPENING_JUMP { proposal } else { word.promised };
                streams.give_word(Word { promised, ..word });
                let answer = Recovered {
                    proposal,
                    head: end,
                    promised,
                    after,
                    next: streams.successor(publisher, after).unwrap_or_default(),
                    guess: number_at(wall),
                };
                self.syncing.push_back((publisher, Answer::Promise(answer)));
            }
            if watch.is_current && end > Sequence::ZERO {
                let damaged = damaged
                    .iter()
                    .filter(|hole| hole.is_damage && hole.publisher == publisher)
                    .map(|hole| hole.last.end);
                let whole_from = damaged.fold(refills.whole_from(&word), Sequence::max);
                streams.give_word(streams.word(publisher).acknowledging(end));
                self.syncing.push_back((publisher, Answer::Ack { end, whole_from }));
            }
        }
        self.rest_until = now + SYNC_EVERY.max(context.rest_after(self.syncing.len()));
        self.short_rest_until = now + SYNC_EVERY.max(context.rest());
        (self.owed_since, self.mark, self.pressure) = (None, streams.appended, context.rationer.pressure());
        (!self.syncing.is_empty()).then_some(self.mark)
    }

    pub fn handle_durable(&mut self, context: &mut Context, durable: Mark) {
        if durable >= self.mark {
            for (publisher, answer) in self.syncing.drain(..) {
                let frame = match answer {
                    Answer::Ack { end, whole_from } => {
                        let jury =
                            *self.watches.entry(publisher).or_default().jury.get_or_insert_with(|| {
                                let witnesses = witnesses_of(&context.roster, publisher);
                                if witnesses.contains(&context.me) { print_of(&witnesses) } else { 0 }
                            });
                        Frame::Ack { end, whole_from, ration: context.rationer.ration(publisher), jury }
                    }
                    Answer::Promise(answer) => Frame::Recovered { answer },
                };
                context.send(publisher, &frame);
            }
        }
    }

    /// The publisher has started, with its chain at `head`. It is answered with the next sync.
    pub fn handle_recover(&mut self, now: Instant, publisher: NodeId, proposal: Sequence, head: Sequence) {
        let watch = self.watches.entry(publisher).or_default();
        (watch.is_current, watch.solicited, watch.proposal) = (false, Sequence::ZERO, Some((proposal, head)));
        self.rest_until = self.short_rest_until;
        self.owe(now, publisher);
    }
}

/// Whether `opening` passes over a batch, up to `limit`, that this node has acknowledged.
pub(crate) fn objects_to<L: Store>(
    streams: &Streams<L>,
    opening: &Header,
    limit: Sequence,
) -> Result<bool, Unreadable> {
    let (publisher, built_on) = (opening.publisher, opening.previous.end);
    let defended = streams.word(publisher).acknowledged.min(limit);
    let Some(first) = streams.try_batch_after(publisher, built_on)?.map(|batch| *batch.header()) else {
        return Ok(false);
    };
    // An acknowledgement covers all before it, even what is behind a gap or past retention here.
    let passed = if first.previous.end > built_on { first.end().min(defended) } else { first.end() };
    Ok(passed <= defended && opening.passes_over(passed))
}
