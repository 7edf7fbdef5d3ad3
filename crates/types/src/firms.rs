//! Which nodes are one firm's, and so share its writers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{NodeId, WireSwitch};

/// A firm goes by the id of the first node that was named for it. A node that is in no firm is one by itself.
///
/// It covers every roster so far, since the clerks must judge a block by that block's roster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Firms {
    /// By node, and the roster from which it holds.
    named: BTreeMap<(NodeId, u32), NodeId>,
    rosters: BTreeSet<u32>,
    /// Those of the rosters whose firms take effect only after [`Self::NOTICE`].
    on_notice: BTreeSet<u32>,
}

impl Firms {
    /// A change of firm takes effect so long after the end of the first block that has its roster. A node whose tape is
    /// less than this behind therefore knows the firms of the present. See `journal/notice-of-a-firm.md`.
    pub const NOTICE: Duration = Duration::from_secs(3);

    /// The clerks of earlier wires know of no notice.
    pub const WIRE_OF_NOTICE: u8 = 5;

    /// Whether a roster with that switch gives notice of its firms. What a signed roster means cannot depend on when it is
    /// read, so that holds before the switch's block too, and the signers' commands name no firm until then.
    pub fn need_notice(wire: WireSwitch) -> bool {
        wire.is_in_force(Self::WIRE_OF_NOTICE, u64::MAX)
    }

    pub fn give_notice(&mut self, roster: u32) {
        self.on_notice.insert(roster);
    }

    /// The roster whose firms hold while `now` is in force, if `then` was in force [`Self::NOTICE`] earlier.
    pub fn in_effect(&self, then: u32, now: u32) -> u32 {
        self.on_notice.range(then..).find(|&&it| it > then).map_or(now, |it| now.min(it - 1))
    }

    /// The node's firm in the roster with that number.
    pub fn of(&self, node: NodeId, roster: u32) -> NodeId {
        self.named.range((node, 0)..=(node, roster)).next_back().map_or(node, |(_, &firm)| firm)
    }

    /// Whether any roster so far has named the node for a firm. Otherwise it has never shared a writer with another.
    pub fn has_named(&self, node: NodeId) -> bool {
        self.named.range((node, 0)..=(node, u32::MAX)).next().is_some()
    }

    /// The nodes that go by another's id in that roster, each after its firm, in order.
    pub fn joined(&self, roster: u32) -> Vec<(NodeId, NodeId)> {
        let all = self.named.keys().map(|&(node, _)| (self.of(node, roster), node));
        let mut joined: Vec<_> = all.filter(|(firm, node)| firm != node).collect();
        joined.sort_unstable();
        joined.dedup();
        joined
    }

    /// Whether a roster after `first`, and up to `last`, names a firm.
    pub fn change_between(&self, first: u32, last: u32) -> bool {
        self.rosters.range(..=last).next_back().is_some_and(|&it| first < it)
    }

    /// Every firm that, in the rosters `first..=last`, had this node or one that shared a firm with it in any of them.
    pub fn aliases(&self, node: NodeId, first: u32, last: u32) -> Vec<NodeId> {
        let changes = |node| {
            let later = self.named.range((node, first)..=(node, last)).map(|(&(_, roster), _)| roster);
            [first].into_iter().chain(later)
        };
        let is_mate = |&other: &NodeId| {
            changes(node).chain(changes(other)).any(|it| self.of(node, it) == self.of(other, it))
        };
        let nodes = BTreeSet::from_iter(self.named.keys().map(|it| it.0).chain([node]));
        let firms =
            nodes.into_iter().filter(is_mate).flat_map(|mate| changes(mate).map(move |it| self.of(mate, it)));
        BTreeSet::from_iter(firms).into_iter().collect()
    }

    /// From `roster` on, just these nodes are one firm. Any firm that went by the id of one of them ends, so no node
    /// ever shares a firm with another unless both were named together.
    pub fn name(&mut self, roster: u32, nodes: &[NodeId]) {
        self.rosters.insert(roster);
        let left = self.joined(roster).into_iter().filter(|(firm, _)| nodes.contains(firm));
        self.named.extend(left.map(|(_, node)| ((node, roster), node)));
        self.named.extend(nodes.iter().map(|&node| ((node, roster), nodes[0])));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_share_a_firm_only_if_they_were_last_named_together_and_old_rosters_stay_as_they_were() {
        let mut firms = Firms::default();
        for (roster, nodes) in (1..).zip([&[1, 2][..], &[3, 1], &[3]]) {
            firms.name(roster, &Vec::from_iter(nodes.iter().copied().map(NodeId)));
        }
        let by_roster = [0, 1, 2, 3].map(|roster| [1, 2, 3].map(|node| firms.of(NodeId(node), roster).0));
        assert_eq!(by_roster, [[1, 2, 3], [1, 1, 3], [3, 2, 3], [1, 2, 3]]);
    }
}
