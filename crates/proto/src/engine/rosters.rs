//! Notes about signed rosters. The core only carries them: checking a roster is slow work, for another thread.

use evencast_types::{Instant, NodeId};

use super::Core;
use crate::admission::cost;
use crate::crypto::Suite;
use crate::store::Store;
use crate::wire::Frame;

/// More than one turn of a driver can bring.
const MOST_WAITING: usize = 256;

impl<S: Suite, L: Store> Core<S, L> {
    pub(super) fn handle_roster_note(&mut self, from: NodeId, note: &[u8]) {
        if self.roster_notes.len() < MOST_WAITING {
            self.roster_notes.push_back((from, note.to_vec()));
        }
    }

    /// A note that a peer, or a post under an id that is no member's, has sent with [`Core::send_roster_note`].
    pub fn poll_roster_note(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.roster_notes.pop_front()
    }

    /// The signers that this node knows have signed a roster with this number, which it has not taken.
    pub fn handle_signed_roster(&mut self, number: u32) {
        self.anti_entropy.rosters.signed = number;
    }

    /// Most notes are answers, so each is charged to the peer that it goes to, unless it `is_granted`.
    pub fn send_roster_note(&mut self, now: Instant, to: NodeId, note: &[u8], is_granted: bool) {
        if self.context.is_up(to) {
            if !is_granted {
                self.charge(now, to, cost::of_roster_note(note));
            }
            self.context.send(to, &Frame::Roster { note });
        } else {
            self.fleet.send_roster_note(now, self.context.me, to, note);
        }
    }
}
