//! How a borrower learns that a lender withholds: it asks random peers whose shares they got.
//!
//! The questions are sealed, so a lender cannot serve just the peers that are asked. The answers change only what
//! the borrower says of itself, and it takes half of them, which colluders are too few to give.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::context::Context;

const EVERY: Duration = Duration::from_millis(500);
const PEERS_ASKED: usize = 8;
/// With 15% colluding, half of so many answers are false three times in a million.
const ANSWERS_KEPT: usize = 32;

#[derive(Default)]
pub(super) struct Audit {
    due: Instant,
    /// Each peer that has yet to answer, and the print that it was asked about.
    open: VecDeque<(NodeId, u64)>,
    /// A bit for the place of each lender whose share came.
    answers: VecDeque<u16>,
}

impl Audit {
    /// The peers to ask about the batch whose first share has this print.
    pub fn draw(&mut self, now: Instant, context: &Context, print: u64, rng: &mut impl Rng) -> Vec<NodeId> {
        if now < self.due {
            return Vec::new();
        }
        self.due = now + EVERY;
        let drawn = (0..PEERS_ASKED).filter_map(|_| context.roster.ids().choose(rng).copied());
        let peers: Vec<_> = drawn.filter(|&peer| context.is_up(peer)).collect();
        self.open.truncate(2 * PEERS_ASKED);
        peers.iter().for_each(|&peer| self.open.push_front((peer, print)));
        peers
    }

    pub fn handle_answer(&mut self, from: NodeId, print: u64, places: u16) {
        if let Some(asked) = self.open.iter().position(|&it| it == (from, print)) {
            self.open.remove(asked);
            self.answers.truncate(ANSWERS_KEPT - 1);
            self.answers.push_front(places);
        }
    }

    pub fn withholds(&self, place: usize) -> bool {
        self.answers.iter().filter(|&&places| places & (1 << place) == 0).count() * 2 >= ANSWERS_KEPT
    }

    /// A lender that could not be used was sent nothing, and starts afresh when it is back.
    pub fn excuse(&mut self, place: usize) {
        self.answers.iter_mut().for_each(|places| *places |= 1 << place);
    }
}
