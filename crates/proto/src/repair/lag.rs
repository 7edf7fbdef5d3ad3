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
const CHAINS: usize = 8;
const PEERS: usize = 12;
/// A fetch from past every end brings nothing but the head.
const BEYOND: Sequence = Sequence::MAX;

struct Question {
    publisher: NodeId,
    unanswered: Vec<NodeId>,
    heads: Vec<Sequence>,
}

#[derive(Default)]
pub(super) struct Lag {
    questions: Vec<Question>,
    /// The chains on which the last questions found this node behind.
    pub behind: Vec<NodeId>,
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
        streams: &Streams<L>,
        wanted: impl Iterator<Item = (NodeId, Instant)>,
    ) {
        let is_behind = |Question { publisher, unanswered, heads }: &Question| {
            let ahead = heads.iter().filter(|&&head| head > streams.head(*publisher).end).count();
            2 * ahead > heads.len() && 3 * ahead > heads.len() + unanswered.len()
        };
        self.behind = self.questions.drain(..).filter(is_behind).map(|it| it.publisher).collect();
        self.due = now + EVERY;
        let most = if context.lag.is_zero() { CHAINS } else { 1 };
        let slow = wanted.filter(|(id, since)| *since + EVERY / 2 < now && !self.behind.contains(id));
        let others =
            slow.map(|(id, _)| id).choose_multiple(&mut context.rng, most.saturating_sub(self.behind.len()));
        for publisher in self.behind.iter().copied().chain(others) {
            let unanswered = context.sample(PEERS);
            let fetch = Fetch { publisher, after: BEYOND, until: BEYOND, limit_bytes: 0 };
            context.send_to_all(unanswered.iter().copied(), &Frame::Fetch { fetch });
            self.questions.push(Question { publisher, unanswered, heads: Vec::new() });
        }
    }
}
