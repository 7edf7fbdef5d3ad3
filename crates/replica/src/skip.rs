//! Peers have retired the first of the blocks that this node has leapt over. It finds the earliest checkpoint from which
//! it can still fetch the rest.

use std::io;
use std::time::Duration;

use evencast_proto::Suite;
use evencast_tape::Ledger;
use evencast_types::{Instant, NodeId, Roster};

use crate::Outbox;
use crate::archive::Archive;
use crate::follower::Peer;
use crate::note::Form;
use crate::transfer::{Piece, Transfer};

const ASK_AGAIN: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Skip {
    /// Where each peer has said that its tape begins. The earliest is last.
    offers: Vec<(u64, Peer)>,
    /// The block whose checkpoint is being fetched, and when that last brought something.
    fetch: Option<(u64, Transfer, Instant)>,
    /// Some peer has answered, and has no checkpoint of any use.
    is_refused: bool,
}

impl Skip {
    pub fn handle_offer(&mut self, first: u64, peer: Peer) {
        self.offers.insert(self.offers.partition_point(|it| it.0 > first), (first, peer));
    }

    pub fn handle_piece(&mut self, from: NodeId, piece: Piece<'_>) {
        if let Some((_, transfer, _)) = self.fetch.as_mut().filter(|it| it.1.peer == from) {
            transfer.handle_piece(0, piece);
        }
    }

    /// False once it is done.
    pub fn advance<S: Suite>(
        &mut self,
        now: Instant,
        archive: &mut Archive,
        roster: &Roster,
        out: &mut Outbox,
    ) -> io::Result<bool> {
        let awaited = archive.reader().awaited();
        self.fetch.take_if(|(_, transfer, heard_at)| now >= *heard_at + PATIENCE + transfer.round_trip);
        let Some((number, transfer, heard_at)) = &mut self.fetch else {
            match self.offers.pop() {
                Some((first, peer)) if first < awaited.end => {
                    self.fetch = Some((first, Transfer::new(peer.id, peer.round_trip), now))
                }
                Some(_) => self.is_refused = true,
                None if self.is_refused => return archive.retire_before(awaited.end).map(|()| false),
                None => return Ok(false),
            }
            return Ok(true);
        };
        let Some(bytes) = transfer.checkpoint() else {
            if transfer.has_progress {
                *heard_at = now;
            }
            if now >= transfer.asked_at + transfer.round_trip + ASK_AGAIN {
                transfer.ask(now, *number, Form::Start, false, out);
            }
            return Ok(true);
        };
        let first = Ledger::decode(&bytes).filter(|it| it.is_genuine::<S>(roster)).map(|it| it.blocks());
        if let Some(first) = first.filter(|it| (awaited.start + 1..awaited.end).contains(it)) {
            archive.replace(first..first + 1, &archive.draft(first, &bytes)?)?;
            return archive.retire_before(first).map(|()| false);
        }
        // It may be of clerks who are no longer believed, while a later one is not.
        let peer = Peer { id: transfer.peer, round_trip: transfer.round_trip, is_clerk: false };
        let later = number.midpoint(awaited.end + 1);
        self.fetch = None;
        self.handle_offer(later, peer);
        Ok(true)
    }
}
