//! Every other member's word that it has no more blocks, for a clerk whom no other clerk can vouch for.

use std::collections::BTreeMap;

use evencast_types::NodeId;

/// In one round, blocks could pass to a member that has answered from one that then loses them.
const ROUNDS: u8 = 2;

#[derive(Default)]
pub(super) struct Canvass {
    /// Where each member last said that its tape ends, in this round.
    ends: BTreeMap<NodeId, u64>,
    rounds: u8,
}

impl Canvass {
    pub fn handle_end(&mut self, from: NodeId, next: u64) {
        self.ends.insert(from, next);
    }

    /// True if each of the `others` has answered, and none has more than `blocks`. The next round then begins.
    pub fn ends_round(&mut self, mut others: impl Iterator<Item = NodeId>, blocks: u64) -> bool {
        let is_over = others.all(|id| self.ends.get(&id).is_some_and(|&next| next <= blocks));
        if is_over {
            *self = Self { ends: BTreeMap::new(), rounds: ROUNDS.min(self.rounds + 1) };
        }
        is_over
    }

    pub fn awaits(&self, id: NodeId) -> bool {
        !self.ends.contains_key(&id)
    }

    pub fn has_heard_everyone(&self) -> bool {
        self.rounds == ROUNDS
    }
}

#[test]
fn blocks_that_pass_to_a_member_which_has_answered_are_not_missed() {
    let (mut canvass, others) = (Canvass::default(), [NodeId(2), NodeId(3)]);
    // Member 2 answers and then takes three blocks from member 3, which loses them. The clerk fetches them at last.
    let heard = [([5, 0], 5), ([8, 0], 5), ([8, 0], 8)].map(|(ends, blocks)| {
        others.into_iter().zip(ends).for_each(|(id, next)| canvass.handle_end(id, next));
        canvass.ends_round(others.into_iter(), blocks) && canvass.has_heard_everyone()
    });
    assert_eq!(heard, [false, false, true]);
}
