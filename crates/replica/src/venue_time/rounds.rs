//! Which clerks a member asks for the time in each round. In a large venue at rest it asks a few of them, in turn, so that
//! a clerk's load does not grow with the venue. Any change that most of those few show brings a whole round at once.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

pub const ASK_EVERY: Duration = Duration::from_secs(4);
/// A clerk is asked by about so many members in a round.
const ASKERS: usize = 500;
/// So that a part of 31 clerks has four.
const MOST_PARTS: usize = 8;

/// Over how many rounds a member at rest spreads its questions.
pub fn parts_among(members: usize) -> u32 {
    (members / ASKERS).clamp(1, MOST_PARTS) as u32
}

#[derive(Default)]
pub(super) struct Rounds {
    next_at: Instant,
    count: usize,
    /// Of the last round: whether it left clerks out, how many it asked, and how many answers have been news since.
    was_partial: bool,
    asked: usize,
    news: usize,
}

impl Rounds {
    pub fn handle_news(&mut self) {
        self.news += 1;
    }

    /// Those whose turn it is, if a round is due.
    pub fn poll(
        &mut self,
        now: Instant,
        is_eager: bool,
        me: NodeId,
        clerks: &[NodeId],
        parts: u32,
    ) -> Option<Vec<NodeId>> {
        let parts =
            if self.news * 2 > self.asked { 1 } else { clerks.len().div_ceil(4).clamp(1, parts as usize) };
        if now < self.next_at && !is_eager && !(self.was_partial && parts == 1) {
            return None;
        }
        let first = (self.count + me.index()) % parts;
        let asked = Vec::from_iter(clerks.iter().copied().skip(first).step_by(parts));
        let (next_at, count) = (now + ASK_EVERY, self.count + 1);
        *self = Self { next_at, count, was_partial: parts > 1, asked: asked.len(), news: 0 };
        Some(asked)
    }
}
