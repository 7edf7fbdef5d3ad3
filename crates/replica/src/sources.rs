//! Asks peers for old blocks or a checkpoint, one peer at a time, for as long as that one brings something.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use crate::Outbox;
use crate::follower::Peer;
use crate::note::Form;
use crate::transfer::{Piece, Transfer};

/// A peer that brings nothing for so long is given up.
const PATIENCE: Duration = Duration::from_secs(1);
/// Beyond a round trip, how long an answer may take.
const ANSWER_TIME: Duration = Duration::from_millis(50);

pub(crate) struct Sources {
    /// The next is last.
    untried: Vec<Peer>,
    /// With when it last brought something.
    present: Option<(Transfer, Instant)>,
}

impl Sources {
    pub fn new(untried: Vec<Peer>) -> Self {
        Self { untried, present: None }
    }

    pub fn present(&self) -> Option<&Transfer> {
        self.present.as_ref().map(|it| &it.0)
    }

    fn transfer(&mut self, from: NodeId) -> Option<&mut Transfer> {
        self.present.as_mut().map(|it| &mut it.0).filter(|it| it.peer == from)
    }

    pub fn handle_piece(&mut self, from: NodeId, wanted: u64, piece: Piece<'_>) {
        if let Some(transfer) = self.transfer(from) {
            transfer.handle_piece(wanted, piece);
        }
    }

    /// The peer's answer is complete.
    pub fn handle_end(&mut self, from: NodeId) {
        if let Some(transfer) = self.transfer(from)
            && transfer.handle_end()
        {
            transfer.asked_at = Instant::ZERO;
        }
    }

    /// False if that peer was not being asked.
    pub fn give_up(&mut self, peer: NodeId) -> bool {
        self.present.take_if(|it| it.0.peer == peer).is_some()
    }

    /// False if no peer is left.
    pub fn ask(&mut self, now: Instant, wanted: u64, form: Form, out: &mut Outbox) -> bool {
        self.present.iter_mut().filter(|it| it.0.has_progress).for_each(|it| it.1 = now);
        if self.present.as_ref().is_none_or(|it| now >= it.1 + PATIENCE) {
            self.present = self.untried.pop().map(|peer| (Transfer::new(peer.id, peer.round_trip), now));
        }
        let Some((transfer, _)) = &mut self.present else { return false };
        if now >= transfer.asked_at + transfer.round_trip + ANSWER_TIME {
            if form != Form::Start {
                transfer.forget_before(wanted);
            }
            let has_more = form == Form::Whole && transfer.has_progress;
            transfer.ask(now, wanted, form, false, out);
            transfer.expect_bytes(if has_more { u32::MAX } else { 0 });
        }
        transfer.ask_further(now, false, out);
        true
    }
}
