//! The core's part in the tape. It sends notices and offers to the clerks, and holds its chains to what is final. The
//! rest it only carries, since clerking and checking certificates are slow work, for other threads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Now, Sequence};

use super::Core;
use crate::admission::cost;
use crate::admission::tape_room::TapePace;
use crate::crypto::Suite;
use crate::finality::{Closure, Final, FinalPlace};
use crate::publish::offers;
use crate::repair::Grounds;
use crate::store::Store;
use crate::stream::Checked;
use crate::stream::ceiling::is_under_ceiling;
use crate::wire::batch::Batch;
use crate::wire::fork::Fork;
use crate::wire::notice::Notice;
use crate::wire::{Frame, Head, Piece};

/// More than one turn of a driver can bring.
const MOST_WAITING: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TapeNews {
    /// It comes only to a clerk, and only from its own publisher.
    Notice(Box<Notice>),
    /// A well-signed batch that is not final, from its publisher to a clerk. The clerk's log may never have it.
    Offer(Batch),
    /// What a peer has sent with [`Core::send_tape_note`].
    Note { from: NodeId, note: Bytes },
    /// What another clerk has sent with [`Core::send_clerk_note`].
    ClerkNote { from: NodeId, note: Bytes },
}

#[derive(Default)]
pub(super) struct Carried {
    news: VecDeque<(Now, TapeNews)>,
    /// The farthest that the tape has taken each chain, while that waits for a roster.
    deferred: BTreeMap<NodeId, FinalPlace>,
    closed: BTreeMap<NodeId, Closure>,
    /// The number of the newest roster that a final block has named.
    roster: u32,
}

impl Carried {
    /// A node that is far behind hears of the tape's end before the blocks that lead there.
    fn defer(&mut self, link: &FinalPlace) {
        if self.deferred.get(&link.publisher).is_none_or(|it| it.place.end <= link.place.end) {
            self.deferred.insert(link.publisher, link.clone());
        }
    }

    fn push(&mut self, arrived: Now, news: TapeNews) {
        if self.news.len() < MOST_WAITING {
            self.news.push_back((arrived, news));
        }
    }
}

impl<S: Suite, L: Store> Core<S, L> {
    /// Gives the clerks, and the venue's longest one-way delay as the tape has agreed it, or zero until it has. From the
    /// first call on, the node sends notices, and holds every batch for that long and for the notice's lead.
    pub fn set_tape_terms(&mut self, clerks: Vec<NodeId>, reach: Duration) {
        (self.publisher.hold.clerks, self.publisher.hold.venue_reach) = (clerks, Some(reach));
    }

    /// Gives the clerks in office, who are the roster's only once those have taken over.
    pub fn set_bench(&mut self, bench: Vec<NodeId>) {
        self.context.bench = bench;
    }

    pub(super) fn lacks_roster(&self) -> bool {
        self.tape.roster > self.context.roster.number()
    }

    /// Gives how long this node's notices take to reach `most` clerks and `each` other one, by the clerks' own word.
    pub fn set_notice_delay(&mut self, most: Duration, each: &[(NodeId, Duration)]) {
        let publisher = &mut self.publisher;
        publisher.hold.notice_delay =
            most.max(publisher.hold.way_to_quorum(each, &self.context, &publisher.planner));
    }

    /// Closes this node's batch if that is due, and says whether notices wait in [`Self::poll_untimed`]. Send them before
    /// anything that may wait for another thread or wake one, since each such wait lengthens the hold.
    pub fn close_batch(&mut self, now: Now) -> bool {
        #[cfg(feature = "testbed")]
        if self.conduct.is_some() {
            return false;
        }
        let (publisher, mut signing) = self.signing(now);
        publisher.close_if_due::<S, L>(&mut signing);
        self.publisher.hold.has_unsent()
    }

    /// Call it whenever the driver has sent all that the core gave it. A node that has lately waited for a processor
    /// between a batch's stamp and its notice holds its next batches that much longer, so that they keep their places.
    pub fn handle_sent(&mut self, now: impl FnOnce() -> Instant) {
        self.publisher.hold.handle_sent(now);
    }

    /// Call it for every block, even an empty one. Batches that come while the log has no room must be fetched later.
    pub fn handle_final(&mut self, now: Now, news: &Final) {
        self.offers.handle_blocks(now.mono);
        self.publisher.hold.forget_delays(now.mono);
        self.door.handle_blocks(now.mono);
        self.context.final_blocks = Some(news.blocks).filter(|&blocks| blocks > 0);
        self.tape.roster = self.tape.roster.max(news.roster);
        // Subscribers are told of a new holder before its first order, and only the roster knows of one.
        let lacks_roster = self.lacks_roster();
        while !lacks_roster && let Some((_, link)) = self.tape.deferred.pop_first() {
            self.streams.settle::<S>(now, &mut self.context, &link);
        }
        self.streams.add_seams(&news.seams);
        self.streams.read_links_ahead(&news.links);
        for link in &news.links {
            if link.publisher == self.context.me {
                self.settle_own(now, link);
            } else if news.roster > self.context.roster.number() {
                self.tape.defer(link);
            } else {
                self.streams.settle::<S>(now, &mut self.context, link);
            }
        }
        self.tape.closed.extend(news.closed.iter().copied());
        while !lacks_roster && let Some((publisher, closure)) = self.tape.closed.pop_first() {
            self.streams.close(publisher, closure);
        }
        self.streams.review::<S>(now, &mut self.context);
        self.follow_changes(now.mono);
        self.tend_own_chain(now);
    }

    /// A block that `peer` has sent names this batch, which the log lacks.
    pub fn handle_lacked(&mut self, now: Now, peer: NodeId, publisher: NodeId, end: Sequence) {
        self.handle_claim(now.mono, peer, Head { publisher, end }, Grounds::Fresh);
    }

    /// A node whose clerk starves rations publishers sooner.
    pub fn set_tape_pace(&mut self, pace: TapePace) {
        self.context.rationer.tape.pace = pace;
    }

    /// Since its start, some peer with its roster has answered, and the rest have had time to. It proves nothing.
    pub fn has_met_peers(&self) -> bool {
        !self.anti_entropy.is_sweeping()
    }

    /// Since when this node has been running and in touch with the venue. Only that time counts against a peer's silence.
    pub fn present_since(&self) -> Option<Instant> {
        self.streams.present_since
    }

    /// The members of whose equivocation this node holds proof, under a key that its roster lists.
    pub fn accused(&self) -> Vec<NodeId> {
        let is_accused =
            |id: &NodeId| self.has_started && self.context.has_chain(*id) && self.streams.is_barred(*id);
        self.streams.forks().keys().copied().filter(is_accused).collect()
    }

    /// This node's clerk holds both batches, which may have come as offers or from other clerks.
    pub fn handle_clerks_fork(&mut self, now: Now, fork: &Fork) {
        if self.streams.is_news(now.mono, fork)
            && self.streams.store.has_room()
            && self.streams.is_real::<S>(&self.context.roster, fork)
        {
            self.streams.record_fork(now.mono, &mut self.context, fork);
            self.follow_changes(now.mono);
        }
    }

    /// The part of the venue's reach that this node needs for its own copies.
    pub fn own_reach(&mut self) -> Duration {
        self.publisher.own_reach(&self.context, self.estimator.as_ref())
    }

    /// How long after its batch has closed an order's instant is, unless the wire needs longer.
    pub fn hold(&self) -> Duration {
        self.publisher.hold.length(&self.context, &self.publisher.planner)
    }

    /// The peers that have a session.
    pub fn round_trips(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        let ids = self.context.roster.ids().iter().copied();
        ids.filter(|&id| self.context.is_up(id)).map(|id| (id, self.context.rtt(id)))
    }

    /// Whether it has posts, or borrows any.
    pub(super) fn has_posts(&self) -> bool {
        self.fleet.has_posts() || self.borrower.has_lenders()
    }

    pub fn poll_tape(&mut self) -> Option<(Now, TapeNews)> {
        if let Some((now, notice)) = self.publisher.hold.own_notices.pop_front() {
            return Some((now, TapeNews::Notice(notice)));
        }
        self.tape.news.pop_front()
    }

    /// The tape and the clerk pace their notes by it.
    pub fn spare_link(&self, traffic: crate::Traffic) -> crate::SpareLink {
        self.context.link.share_with(traffic)
    }

    pub fn send_tape_note(&mut self, to: NodeId, note: &[u8]) {
        self.context.send(to, &Frame::Tape { note });
    }

    pub fn send_clerk_note(&mut self, to: NodeId, note: &[u8]) {
        self.context.send(to, &Frame::Clerk { note });
    }

    pub(super) fn clerks(&self) -> &[NodeId] {
        let hold = &self.publisher.hold;
        if hold.venue_reach.is_some() { &hold.clerks } else { self.context.roster.clerks() }
    }

    pub(super) fn is_clerk(&self, id: NodeId) -> bool {
        self.clerks().contains(&id)
    }

    pub(super) fn send_offer(&mut self, now: Now, batches: Vec<Batch>) {
        let clerks = self.clerks().to_vec();
        for frames in offers::pack(&batches) {
            self.context.send_frames(clerks.iter().copied(), &frames);
        }
        if clerks.contains(&self.context.me) {
            batches.into_iter().for_each(|batch| self.tape.push(now, TapeNews::Offer(batch)));
        }
    }

    /// An offer counts against its publisher's rate, as a timed copy does.
    pub(super) fn handle_offer(&mut self, arrived: Now, piece: &Piece<'_>) {
        let (now, from) = (arrived.mono, piece.publisher);
        let fine = cost::of_bad_signature(true, piece.batch_bytes.into());
        if !self.is_clerk(self.context.me) || self.streams.is_barred(from) {
            return self.context.counters.dropped_unasked += 1;
        }
        if !(self.allows(now, from, fine.account) && self.streams.is_within_rate(now, from)) {
            return self.context.counters.dropped_over_rate += 1;
        }
        let last = self.streams.final_head(from).end;
        let batch = self.assembly.handle_piece(now, from, piece);
        let Some(batch) = batch.filter(|it| it.header().previous.end >= last) else { return };
        let (receipt, roster) = (batch.receipt(), &self.context.roster);
        if !(receipt.is_signed::<S>(roster) && is_under_ceiling(roster, from, piece.end)) {
            self.context.counters.dropped_bad_signature += 1;
            return self.charge(now, from, fine);
        }
        let checked = Checked { hash: receipt.hash(), batch, timed: true, is_final: false };
        self.streams.charge(arrived, &self.context, &checked);
        self.tape.push(arrived, TapeNews::Offer(checked.batch));
    }

    pub(super) fn handle_clerk_note(&mut self, arrived: Now, from: NodeId, note: &[u8]) {
        if self.is_clerk(self.context.me) && self.is_clerk(from) {
            self.tape.push(arrived, TapeNews::ClerkNote { from, note: Bytes::copy_from_slice(note) });
        }
    }

    pub(super) fn handle_notice(&mut self, arrived: Now, notice: Box<Notice>) {
        if self.is_clerk(self.context.me) {
            self.tape.push(arrived, TapeNews::Notice(notice));
        }
    }

    pub(super) fn handle_tape_note(&mut self, arrived: Now, from: NodeId, note: &[u8]) {
        if self.publisher.hold.venue_reach.is_some() {
            self.tape.push(arrived, TapeNews::Note { from, note: Bytes::copy_from_slice(note) });
        }
    }
}
