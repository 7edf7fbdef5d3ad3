//! A block that one clerk has signed alone is on one disk. Its node confirms the orders once another member has it too.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_replica::{Form, Note};
use evencast_types::{Instant, NodeId, Roster};

use super::{Desk, Voice};

const MOST_ASKED: usize = 4;
const ASK_EVERY: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(super) struct Seconds {
    /// The members that have asked for blocks most lately. One that has never run is not waited for.
    followers: VecDeque<NodeId>,
    /// The most blocks that any member has said it has.
    blocks: u64,
    asked_at: Instant,
}

impl Seconds {
    /// This node has `own` blocks.
    pub fn handle_note(&mut self, from: NodeId, note: Note<'_>, own: u64) {
        match note {
            Note::End { next, .. } => self.blocks = self.blocks.max(next.min(own)),
            Note::Ask { .. } if !self.followers.contains(&from) => {
                self.followers.push_front(from);
                self.followers.truncate(MOST_ASKED);
            }
            _ => {}
        }
    }

    /// How many of this node's `own` blocks are safe from the loss of its disk. It asks about the rest.
    pub fn safe(&mut self, now: Instant, own: u64, roster: &Roster, desk: &Desk) -> u64 {
        self.followers.retain(|&id| roster.member(id).is_some());
        if self.followers.is_empty() {
            return own;
        }
        if self.blocks < own && now >= self.asked_at + ASK_EVERY {
            self.asked_at = now;
            let ask = Note::Ask { number: own, offset: u32::MAX, form: Form::Bare, follow: false }.encode();
            desk.send(Voice::Replica, self.followers.iter().map(|&to| (to, ask.clone().into())));
        }
        self.blocks
    }
}
