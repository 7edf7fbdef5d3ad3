//! The restarts that this node has seen since its own start, including those that have been given up since.

use std::collections::VecDeque;

use evencast_proto::MAX_UNCONFIRMED;
use evencast_proto::batch::Header;
use evencast_proto::jumps::Jump;
use evencast_types::{NodeId, Sequence};
use rustc_hash::FxHashMap;

/// For each publisher. A client remembers as many.
const KEPT: usize = 16;

#[derive(Default)]
pub struct Restarts(FxHashMap<NodeId, VecDeque<Jump>>);

impl Restarts {
    pub fn handle_opening(&mut self, opening: &Header) {
        let jumps = self.0.entry(opening.publisher).or_default();
        jumps.push_back(Jump { from: opening.previous.end, to: opening.first });
        jumps.drain(..jumps.len().saturating_sub(KEPT));
    }

    /// Where whoever has come to `position` stood at each restart on its way that may yet be given up, the latest first.
    pub fn on_the_way_to(&self, publisher: NodeId, mut position: Sequence) -> impl Iterator<Item = u64> {
        self.0.get(&publisher).into_iter().flatten().rev().filter_map(move |jump| {
            let has_led_there = jump.to <= position && position.since(jump.to) <= MAX_UNCONFIRMED;
            has_led_there.then(|| {
                position = jump.from;
                position.0
            })
        })
    }
}
