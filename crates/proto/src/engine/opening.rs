//! This node's own chain and the tape. Every start is taken to be from an old disk, since a node cannot tell that it is
//! not. So it signs an empty opening, and takes no order until that is final. It then has all of its chain that stands,
//! and no earlier process can add to it.

use std::time::Duration;

use evencast_types::{Instant, Now, Sequence};
use rand::Rng;

use super::Core;
use crate::crypto::Suite;
use crate::finality::FinalPlace;
use crate::publish::publisher::MAX_UNCONFIRMED;
use crate::store::Store;
use crate::wire::batch::{Batch, Place};

/// How far an opening jumps at least. That clears the numbers that a lost disk took with it.
const OPENING_JUMP: u64 = 2 * MAX_UNCONFIRMED;
const HIGHEST_GUESS: Sequence = Sequence(Sequence::LIMIT.0 / 2);
/// By then the farthest member has the opening too, so the first order finds no hole.
const SPREADS_IN: Duration = Duration::from_millis(150);
/// After so many offers, no clerk has the batches that this node has lost.
const HOPELESS_TRIES: u32 = 12;

#[derive(Default)]
pub(super) enum Start {
    #[default]
    Unsigned,
    Offered(Batch),
    /// The opening is final, and the node opens once it has read its ids and that time has come.
    Final(Place, Instant),
    Open,
    /// The tape has taken a batch that this process did not sign, so its unconfirmed orders will never be confirmed.
    Superseded,
}

impl<S: Suite, L: Store> Core<S, L> {
    /// Another process has published with this node's key. It takes no more orders until it is restarted.
    pub fn is_superseded(&self) -> bool {
        matches!(self.start, Start::Superseded)
    }

    /// The tape has an opening that this process signed.
    pub fn has_opened(&self) -> bool {
        matches!(self.start, Start::Final(..) | Start::Open)
    }

    /// While it does not, it signs no opening and takes no order, since the time dates both and starts every expiry.
    pub fn set_knows_time(&mut self, is_so: bool) {
        self.knows_time = is_so;
    }

    /// Its opening is final, so it has had a block that was made after its start. A barred node has no such proof.
    pub(super) fn has_reached_the_tip(&self) -> bool {
        !matches!(self.start, Start::Unsigned | Start::Offered(_))
            || self.streams.is_barred(self.context.me) && self.offers.has_heard()
    }

    /// For a simulation of a venue that has long been running. A node with no chain then opens with its first order.
    #[cfg(feature = "testbed")]
    pub fn skip_first_opening(&mut self) {
        self.skips_first_opening = true;
    }

    pub(super) fn settle_own(&mut self, now: Now, link: &FinalPlace) {
        let (me, before) = (self.context.me, self.streams.final_head(self.context.me).end);
        for batch in self.publisher.unsent_up_to(link.place) {
            let earlier = FinalPlace { publisher: me, place: batch.receipt().place(), batch: Some(batch) };
            self.streams.settle::<S>(now, &mut self.context, &earlier);
        }
        self.streams.settle::<S>(now, &mut self.context, link);
        let (end, head) = (link.place.end, self.streams.head(me));
        if end <= before {
            return;
        }
        if matches!(self.start, Start::Open) {
            if end <= head.end && self.publisher.builds_on(head) || self.publisher.is_sending(link.place) {
                self.confirmed = end;
            } else {
                self.start = Start::Superseded;
            }
        }
        self.offers.handle_progress(now.mono, end, end < head.end || matches!(self.start, Start::Offered(_)));
    }

    pub(super) fn tend_own_chain(&mut self, now: Now) {
        self.publisher.end_rest();
        if !self.publisher.is_open() {
            self.publisher.aged_at_peers.ask(now.mono, &mut self.context);
            self.try_to_open(now);
        }
        // An overloaded node gets blocks late, and an offer would only add to the load.
        let has_opening = matches!(self.start, Start::Offered(_));
        let is_held_back = self.publisher.is_open() && self.is_behind() && !self.offers.is_stuck(now.mono);
        if self.offers.is_due(now.mono, has_opening) && !is_held_back && self.may_publish() {
            self.offer(now);
        }
        self.is_confirming = !self.offers.is_overdue(now.mono)
            && (self.skips_first_opening || self.offers.is_tape_moving(now.mono));
    }

    fn may_publish(&self) -> bool {
        self.has_started && self.listed && !self.streams.is_barred(self.context.me) && !self.is_superseded()
    }

    fn try_to_open(&mut self, now: Now) {
        let me = self.context.me;
        let (head, last) = (self.streams.head(me), self.streams.final_head(me));
        if !(self.may_publish() && self.streams.store.has_room()) {
            return;
        }
        match &self.start {
            Start::Offered(opening) if opening.receipt().place() == last && head == last => {
                self.offers.handle_progress(now.mono, last.end, false);
                self.start = Start::Final(last, now.mono + SPREADS_IN.min(self.hold()));
                self.try_to_open(now);
            }
            Start::Offered(opening) if opening.header().previous == head && last.end <= head.end => {
                self.give_up_broken_tail(last);
            }
            // A peer has had the block first, and has passed the opening on. Another would only begin the wait anew.
            Start::Offered(opening) if opening.receipt().place() == head && last.end < head.end => {}
            &Start::Final(opening, at) if opening == head => {
                if !self.repair.is_fetching_final()
                    && !self.lacks_roster()
                    && self.publisher.read_past(now, me, &self.streams)
                    && self.publisher.rest_until(now.mono, at)
                {
                    self.publisher.open(opening, opening.end);
                    (self.start, self.confirmed) = (Start::Open, opening.end);
                }
            }
            _ if self.skips_first_opening && head.end.max(last.end) == Sequence::ZERO => {
                let first = self.first_number(now, head.end);
                self.publisher.open(head, first);
                self.start = Start::Open;
            }
            _ => {
                self.start = Start::Unsigned;
                if self.offers.has_heard() && self.knows_time && last.end <= head.end {
                    self.sign_opening(now, head);
                }
            }
        }
    }

    /// What the log has held back goes first, since the opening would pass over it.
    fn sign_opening(&mut self, now: Now, head: Place) {
        if !self.publisher.is_idle() {
            return;
        }
        if self.publisher.holds_back_after(head) {
            if !self.is_surveying() {
                let (publisher, mut signing) = self.signing(now);
                publisher.send_held_back::<S, L>(&mut signing, head);
            }
            return;
        }
        let first = self.first_number(now, head.end.max(self.publisher.unsent_end()));
        self.start = Start::Offered(self.publisher.sign_opening::<S>(now.wall, &self.context, head, first));
        self.offers.handle_released(now.mono);
        self.offer(now);
    }

    /// The time in microseconds keeps numbers rising even when every disk in the venue is lost. The lot tells apart
    /// two starts that know the same, so that one opening cannot serve both.
    fn first_number(&mut self, now: Now, signed: Sequence) -> Sequence {
        let guess = Sequence(now.wall.as_nanos() / 1000).min(HIGHEST_GUESS);
        guess.max(signed + OPENING_JUMP) + self.context.rng.random_range(0..OPENING_JUMP / 4)
    }

    /// Damage has taken a batch that is not final, so none after it can ever be.
    fn give_up_broken_tail(&mut self, last: Place) {
        let me = self.context.me;
        if self.offers.tries() >= HOPELESS_TRIES
            && last.end > Sequence::ZERO
            && self.streams.batch_after(me, last.end).is_some_and(|next| next.header().previous != last)
        {
            self.streams.rewind(me, last);
        }
    }

    fn offer(&mut self, now: Now) {
        let (me, clerks) = (self.context.me, self.clerks().len());
        let after = self.streams.final_head(me).end;
        let kept = self.offers.choose(now.mono, &self.streams.store, me, after, clerks);
        let batches = match &self.start {
            Start::Offered(opening) => {
                let signed = kept.iter().map(|batch| self.publisher.sign_again::<S>(&self.context, batch));
                signed.chain((!self.offers.is_cut_short()).then(|| opening.clone())).collect()
            }
            Start::Open => kept,
            _ => return,
        };
        self.send_offer(now, batches);
    }
}
