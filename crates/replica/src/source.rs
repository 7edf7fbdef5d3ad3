//! Asks one peer for old blocks, for as long as it brings something.

use std::time::Duration;

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_types::{Instant, NodeId, Roster};

use crate::Outbox;
use crate::follower::Peer;
use crate::note::Form;
use crate::transfer::{Piece, Transfer};
use crate::vetting::Signers;

/// Beyond two round trips, how long a peer may bring nothing.
const PATIENCE: Duration = Duration::from_secs(1);
/// Beyond a round trip, how long an answer may take.
const ANSWER_TIME: Duration = Duration::from_millis(50);

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Polled {
    Awaited,
    Entry(Bytes),
    /// With the peer's next block after the wanted one, if it has named that.
    Lack(Option<u64>),
    Silence,
}

pub(crate) struct Source {
    transfer: Transfer,
    /// Where the blocks begin that it has asked for in a row.
    wanted: u64,
    /// When it last brought something, and whether it has answered since.
    useful_at: Instant,
    has_answered: bool,
    /// The peer has none of the blocks from the first that it has not brought, up to this one.
    lacks_before: Option<u64>,
}

impl Source {
    pub fn new(now: Instant, peer: Peer) -> Self {
        let transfer = Transfer::new(peer.id, peer.round_trip);
        Self { transfer, wanted: 0, useful_at: now, has_answered: false, lacks_before: None }
    }

    pub fn peer(&self) -> NodeId {
        self.transfer.peer
    }

    pub fn handle_piece(&mut self, wanted: u64, piece: Piece<'_>) {
        self.transfer.handle_piece(wanted, piece);
    }

    /// One of the peer's answers is complete.
    pub fn handle_end(&mut self) {
        self.has_answered = true;
        if self.transfer.handle_end() {
            self.transfer.asked_at = Instant::ZERO;
        }
    }

    pub fn handle_too_old(&mut self, wanted: u64, first: u64) {
        if first > self.transfer.frontier(wanted) {
            self.lacks_before = Some(first);
        }
    }

    /// Asks for that block if it is time to.
    pub fn poll<S: Suite>(&mut self, now: Instant, wanted: u64, roster: &Roster, out: &mut Outbox) -> Polled {
        let transfer = &mut self.transfer;
        if wanted != self.wanted {
            if !(self.wanted..=transfer.frontier(self.wanted)).contains(&wanted) {
                (*transfer, self.lacks_before) = (Transfer::new(transfer.peer, transfer.round_trip), None);
            }
            (self.wanted, self.useful_at, self.has_answered) = (wanted, now, false);
        }
        if transfer.has_progress {
            (self.useful_at, self.has_answered) = (now, false);
        }
        if transfer.prove::<S>(wanted, Signers { roster, least_committee: 0 }).is_err() {
            return Polled::Silence;
        } else if let Some((_, bytes)) = transfer.ready(wanted) {
            return Polled::Entry(bytes);
        } else if self.lacks_before.is_some() {
            return Polled::Lack(self.lacks_before.take());
        } else if now >= self.useful_at + 2 * transfer.round_trip + PATIENCE {
            // A peer that awaits the block itself says only where its tape ends.
            return if self.has_answered { Polled::Lack(None) } else { Polled::Silence };
        }
        if now >= transfer.asked_at + transfer.round_trip + ANSWER_TIME {
            transfer.forget_before(wanted);
            let has_more = transfer.has_progress;
            transfer.ask(now, wanted, Form::Whole, false, out);
            transfer.expect_bytes(if has_more { u32::MAX } else { 0 });
        }
        transfer.ask_further(now, false, out);
        Polled::Awaited
    }
}
