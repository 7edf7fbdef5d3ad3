//! Peers take turns to begin a large fetch, one in each round, so that none can fill this node's memory at will.

use std::collections::VecDeque;

use evencast_types::NodeId;

#[derive(Default)]
pub(super) struct Turns {
    /// The peer for which this round's turn is kept. Otherwise the first to come has it.
    kept_for: Option<NodeId>,
    is_taken: bool,
    /// Those that were turned away, each once, and the earliest first.
    waiting: VecDeque<NodeId>,
}

impl Turns {
    /// Says whether the turn is this peer's. If not, it waits for a later one.
    pub fn take(&mut self, peer: NodeId) -> bool {
        let is_its_turn = !self.is_taken && self.kept_for.is_none_or(|it| it == peer);
        self.is_taken |= is_its_turn;
        if !is_its_turn && !self.waiting.contains(&peer) {
            self.waiting.push_back(peer);
        }
        is_its_turn
    }

    /// Returns the peer whose turn has come, if any waits.
    pub fn next_round(&mut self) -> Option<NodeId> {
        (self.kept_for, self.is_taken) = (self.waiting.pop_front(), false);
        self.kept_for
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_always_comes_first_costs_another_one_round() {
        let (mut turns, [greedy, honest]) = (Turns::default(), [1, 2].map(NodeId));
        assert_eq!([greedy, honest, greedy, greedy].map(|it| turns.take(it)), [true, false, false, false]);
        assert_eq!(turns.next_round(), Some(honest));
        assert_eq!([greedy, honest, honest].map(|it| turns.take(it)), [false, true, false]);
        assert_eq!(turns.waiting, [greedy, honest]);
    }
}
