//! The core's part in the tape. It sends notices ahead and holds its batches for them. The rest it only carries,
//! since clerking and checking certificates are slow work, for other threads.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{NodeId, Now};

use super::Core;
use crate::crypto::Suite;
use crate::finality::Final;
use crate::store::Store;
use crate::wire::Frame;
use crate::wire::batch::Batch;
use crate::wire::notice::Notice;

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
pub(super) struct Carried(VecDeque<(Now, TapeNews)>);

impl Carried {
    fn push(&mut self, arrived: Now, news: TapeNews) {
        if self.0.len() < MOST_WAITING {
            self.0.push_back((arrived, news));
        }
    }
}

impl<S: Suite, L: Store> Core<S, L> {
    /// Gives the clerks, and the venue's longest one-way delay as the tape has agreed it, or zero until it has. From the
    /// first call on, the node sends notices, and holds every batch for that long and for the notice's lead.
    pub fn set_tape_terms(&mut self, clerks: Vec<NodeId>, reach: Duration) {
        (self.publisher.hold.clerks, self.publisher.hold.venue_reach) = (clerks, Some(reach));
    }

    /// Call it for every block, even an empty one. Batches that come while the log has no room must be fetched later.
    pub fn handle_final(&mut self, _now: Now, news: &Final) {
        news.links.iter().for_each(|link| self.streams.settle(link));
    }

    /// The members of whose equivocation this node holds proof, under a key that its roster lists.
    pub fn accused(&self) -> Vec<NodeId> {
        self.streams.forks().keys().copied().filter(|&id| self.streams.is_barred(id)).collect()
    }

    /// For a simulation of a venue that has long been running. A node with no chain then opens with its first order.
    #[cfg(feature = "testbed")]
    pub fn skip_first_opening(&mut self) {}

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
    pub fn has_posts(&self) -> bool {
        self.fleet.has_posts() || self.borrower.has_lenders()
    }

    pub fn poll_tape(&mut self) -> Option<(Now, TapeNews)> {
        if let Some((now, notice)) = self.publisher.hold.own_notices.pop_front() {
            return Some((now, TapeNews::Notice(notice)));
        }
        self.tape.0.pop_front()
    }

    pub fn send_tape_note(&mut self, to: NodeId, note: &[u8]) {
        self.context.send(to, &Frame::Tape { note });
    }

    pub fn send_clerk_note(&mut self, to: NodeId, note: &[u8]) {
        self.context.send(to, &Frame::Clerk { note });
    }

    fn is_clerk(&self, id: NodeId) -> bool {
        self.publisher.hold.clerks.contains(&id)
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
