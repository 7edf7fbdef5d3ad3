//! Whose turn it is, in a fetch of many rounds.
//!
//! A source can give just enough to seem of use, and only a try of another shows that. So no turn lasts long, and the
//! next goes to whoever has gone longest without one.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

pub(super) const TURN: Duration = Duration::from_secs(2);
/// More than are asked at once, so that none of those has two turns before another has had one.
const MOST_REMEMBERED: usize = 16;

#[derive(Default)]
pub(super) struct Turns {
    ends: Option<Instant>,
    /// Those that have helped in this turn.
    present: Vec<NodeId>,
    /// Those that have had one, the latest last.
    past: Vec<NodeId>,
}

impl Turns {
    /// False if that ends the turn.
    pub fn handle_help(&mut self, now: Instant, peer: NodeId) -> bool {
        if !self.present.contains(&peer) {
            self.present.push(peer);
        }
        if now < *self.ends.get_or_insert(now + TURN) {
            return true;
        }
        self.ends = None;
        self.past.retain(|it| !self.present.contains(it));
        self.past.append(&mut self.present);
        self.past.drain(..self.past.len().saturating_sub(MOST_REMEMBERED));
        false
    }

    /// The lowest is to be asked first.
    pub fn rank(&self, peer: NodeId) -> Option<usize> {
        self.past.iter().position(|&it| it == peer)
    }
}
