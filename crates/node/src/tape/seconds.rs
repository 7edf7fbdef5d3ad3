//! A block that one clerk has signed alone is on one disk. Its node shows it, and confirms its orders, once another member has it too.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_replica::{Form, Note};
use evencast_types::{Instant, NodeId, Roster};

use super::{Desk, Voice};

const MOST_ASKED: usize = 4;
/// A member that is more blocks behind than this when it first asks is still catching up.
const NEAR: u64 = 40;
const ASK_EVERY: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(super) struct Seconds {
    /// The members that have asked for blocks most lately. One that has never caught up is not waited for.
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
            Note::Ask { number, .. } if number.abs_diff(own) <= NEAR && !self.followers.contains(&from) => {
                self.followers.push_front(from);
                self.followers.truncate(MOST_ASKED);
            }
            _ => {}
        }
    }

    /// The first block to withhold, if there is a member to wait for. It asks about those up to this node's `own` end.
    pub fn withheld(&mut self, now: Instant, own: u64, roster: &Roster, desk: &Desk) -> Option<u64> {
        self.followers.retain(|&id| roster.member(id).is_some());
        if self.followers.is_empty() {
            self.blocks = own;
            return None;
        }
        if self.blocks < own && now >= self.asked_at + ASK_EVERY {
            self.asked_at = now;
            let ask = Note::Ask { number: own, offset: u32::MAX, form: Form::Bare, follow: false }.encode();
            desk.send(Voice::Replica, self.followers.iter().map(|&to| (to, ask.clone().into())));
        }
        Some(self.blocks)
    }
}
