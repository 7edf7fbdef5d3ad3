//! How many peers run, but do not get this node's datagrams, and so read its orders late by repair.
//!
//! A peer that is off is not late, and a venue with such members must still be able to say `fair`. This node cannot tell
//! it from one that is behind a filter, so it asks random peers which of its silent ones they hear. It goes by the middle of
//! their answers, which no few liars can move.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Note, PAGE, send};
use crate::context::Context;

const ASK_EVERY: Duration = Duration::from_millis(500);
const ANSWERS_KEPT: usize = 7;

/// What a node's echoes show of its path to a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reach {
    #[default]
    Whole,
    /// The path's MTU is too small.
    Narrow,
    Silent,
}

#[derive(Default)]
pub(crate) struct Unreached {
    /// In order of id.
    silent: Vec<NodeId>,
    narrow: Vec<NodeId>,
    /// The latest questions first: each one's serial, who was asked, and about how many.
    open: VecDeque<(u32, NodeId, usize)>,
    /// How many of the silent run, by each of the latest answers.
    answers: VecDeque<usize>,
    due: Instant,
}

impl Unreached {
    pub fn review(
        &mut self,
        now: Instant,
        context: &mut Context,
        rng: &mut impl Rng,
        reach: impl Fn(NodeId) -> Reach,
    ) {
        if now < self.due {
            return;
        }
        self.due = now + ASK_EVERY;
        let (mut whole, mut narrow, mut silent) = (Vec::new(), Vec::new(), Vec::new());
        for &peer in context.roster.ids().iter().filter(|&&id| id != context.me) {
            match if context.is_up(peer) { reach(peer) } else { Reach::Silent } {
                Reach::Whole => whole.push(peer),
                Reach::Narrow => narrow.push(peer),
                Reach::Silent => silent.push(peer),
            }
        }
        (self.narrow, self.silent) = (narrow, silent);
        if self.silent.is_empty() {
            self.answers.clear();
        } else if let Some(&witness) = whole.choose(rng) {
            let (serial, peers): (_, Vec<_>) =
                (rng.random(), self.silent.choose_multiple(rng, PAGE).copied().collect());
            self.open.truncate(ANSWERS_KEPT - 1);
            self.open.push_front((serial, witness, peers.len()));
            send(context, witness, &Note::Seek { serial, peers });
        }
    }

    /// How many of `peers` this node hears.
    pub fn count_heard(&self, context: &Context, peers: &[NodeId]) -> usize {
        peers.iter().filter(|&&peer| context.is_up(peer) && self.silent.binary_search(&peer).is_err()).count()
    }

    pub fn handle_answer(&mut self, from: NodeId, serial: u32, heard: usize) {
        let place = self.open.iter().position(|it| (it.0, it.1) == (serial, from));
        if let Some((.., asked)) = place.and_then(|place| self.open.remove(place)) {
            self.answers.truncate(ANSWERS_KEPT - 1);
            self.answers.push_front(self.silent.len() * heard.min(asked) / asked);
        }
    }

    pub fn has(&self, peer: NodeId) -> bool {
        [&self.silent, &self.narrow].iter().any(|peers| peers.binary_search(&peer).is_ok())
    }

    /// Answers that are yet to come count as none.
    pub fn running(&self) -> usize {
        let is_borne_out =
            |&&count: &&usize| self.answers.iter().filter(|&&it| it >= count).count() > ANSWERS_KEPT / 2;
        let middle = self.answers.iter().filter(is_borne_out).max().copied().unwrap_or(0);
        self.narrow.len() + middle.min(self.silent.len())
    }
}
