//! Whether this node is behind the venue now. Neither a liar's heads nor a batch that its publisher withholds
//! may say so: it takes most of a random draw of peers to hold what this node still lacks a second later.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use rand::seq::IteratorRandom;

use crate::context::Context;
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::{Fetch, Fetched, Frame};

const EVERY: Duration = Duration::from_secs(1);
pub(super) const REMEMBERED: Duration = Duration::from_secs(3);
const CHAINS: usize = 8;
const PEERS: usize = 12;
/// A fetch from past every end brings nothing but the head.
const BEYOND: Sequence = Sequence::MAX;

struct Question {
    publisher: NodeId,
    unanswered: Vec<NodeId>,
    heads: Vec<Sequence>,
    /// What the last question about this chain found.
    held_before: Sequence,
}

impl Question {
    /// How much of the chain most of those that answered hold, if they are over a third of those asked.
    /// A node that is catching up may lose the answers, and their loss does not show that it is level.
    fn held_by_most(&mut self) -> Option<Sequence> {
        self.heads.sort_unstable();
        let too_few = (self.heads.len() / 2).max((self.heads.len() + self.unanswered.len()) / 3);
        self.heads.iter().rev().nth(too_few).copied()
    }
}

#[derive(Default)]
pub(super) struct Lag {
    questions: Vec<Question>,
    /// The chains on which the last questions found this node behind.
    pub behind: Vec<NodeId>,
    /// A little after the last questions that found it behind on any, or that too few answered.
    pub remembered_until: Instant,
    pub due: Instant,
}

impl Lag {
    pub fn handle_fetched(&mut self, from: NodeId, fetched: Fetched) {
        let is_asked = |it: &&mut Question| fetched.after == BEYOND && it.publisher == fetched.publisher;
        if let Some(question) = self.questions.iter_mut().find(is_asked)
            && let Some(place) = question.unanswered.iter().position(|&peer| peer == from)
        {
            question.unanswered.swap_remove(place);
            question.heads.push(fetched.head);
        }
    }

    /// `wanted` are the chains that are being fetched, each with since when.
    pub fn handle_timeout<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
        wanted: impl Iterator<Item = (NodeId, Instant)>,
    ) {
        let mut behind = Vec::new();
        for mut question in self.questions.drain(..) {
            let found = question.held_by_most();
            let held = found.unwrap_or(question.held_before);
            streams.set_held_by_most(question.publisher, held);
            if held > streams.head(question.publisher).end {
                behind.push((question.publisher, held));
            }
            if found.is_none_or(|held| held > streams.head(question.publisher).end) {
                self.remembered_until = now + REMEMBERED;
            }
        }
        self.behind = behind.iter().map(|&(publisher, _)| publisher).collect();
        self.due = now + EVERY;
        let most = if context.lag.is_zero() { CHAINS } else { 1 };
        let slow = wanted.filter(|(id, since)| *since + EVERY / 2 < now && !self.behind.contains(id));
        let others =
            slow.map(|(id, _)| id).choose_multiple(&mut context.rng, most.saturating_sub(self.behind.len()));
        for (publisher, held_before) in
            behind.into_iter().chain(others.into_iter().map(|id| (id, Sequence::ZERO)))
        {
            let unanswered = context.sample(PEERS);
            let fetch = Fetch { publisher, after: BEYOND, until: BEYOND, limit_bytes: 0, gap_us: 0 };
            context.send_to_all(unanswered.iter().copied(), &Frame::Fetch { fetch });
            self.questions.push(Question { publisher, unanswered, heads: Vec::new(), held_before });
        }
    }
}
