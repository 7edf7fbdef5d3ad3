//! Asks one peer for old blocks, for as long as it brings them at a fair pace.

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
/// The pace that keeps a source its turn, in whole entries. Bytes of an unfinished one may be junk, and must come faster.
const FAIR_BYTES_PER_S: f64 = (128 << 10) as f64;
const FAIR_UNPROVEN_BYTES_PER_S: f64 = (2 << 20) as f64;

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Polled {
    Awaited,
    Entry(Bytes),
    /// With the peer's next block after the wanted one, if it has named that.
    Lack(Option<u64>),
    Silence,
    /// It brings something, but too little.
    Slowness,
}

pub(crate) struct Source {
    transfer: Transfer,
    /// Where the blocks begin that it has asked for in a row.
    wanted: u64,
    /// When it last brought something, and whether it has answered since.
    useful_at: Instant,
    has_answered: bool,
    has_brought: bool,
    /// The peer has none of the blocks from the first that it has not brought, up to this one.
    lacks_before: Option<u64>,
    /// When its turn ends, which what it brings puts off to at most `turn` from now.
    turn_ends: Instant,
    turn: Duration,
}

impl Source {
    pub fn new(now: Instant, peer: Peer, turn: Duration) -> Self {
        let transfer = Transfer::new(peer.id, peer.round_trip);
        let turn = turn + 4 * peer.round_trip;
        Self {
            transfer,
            wanted: 0,
            useful_at: now,
            has_answered: false,
            has_brought: false,
            lacks_before: None,
            turn_ends: now + turn,
            turn,
        }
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
            (self.useful_at, self.has_answered, self.has_brought) = (now, false, true);
        }
        if transfer.prove::<S>(wanted, Signers { roster, least_committee: 0 }).is_err() {
            return Polled::Silence;
        } else if let Some((_, bytes)) = transfer.ready(wanted) {
            let earned = Duration::from_secs_f64(bytes.len() as f64 / FAIR_BYTES_PER_S);
            self.turn_ends = (self.turn_ends + earned).min(now + self.turn);
            return Polled::Entry(bytes);
        } else if self.lacks_before.is_some() {
            return Polled::Lack(self.lacks_before.take());
        } else if now >= self.useful_at + 2 * transfer.round_trip + PATIENCE {
            // A peer that awaits the block itself says only where its tape ends.
            return if self.has_answered { Polled::Lack(None) } else { Polled::Silence };
        }
        let begun = Duration::from_secs_f64(transfer.bytes_begun(wanted) as f64 / FAIR_UNPROVEN_BYTES_PER_S);
        if now >= self.turn_ends + begun && self.has_brought {
            return Polled::Slowness;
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
