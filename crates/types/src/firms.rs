//! Which nodes are one firm's, and so share its writers.

use std::collections::BTreeMap;

use crate::NodeId;

/// A firm goes by the id of the first node that was named for it. A node that is in no firm is one by itself.
///
/// It covers every roster so far, since the clerks must judge a block by that block's roster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Firms(BTreeMap<(NodeId, u32), NodeId>);

impl Firms {
    /// The node's firm in the roster with that number.
    pub fn of(&self, node: NodeId, roster: u32) -> NodeId {
        self.0.range((node, 0)..=(node, roster)).next_back().map_or(node, |(_, &firm)| firm)
    }

    /// The nodes that go by another's id in that roster, each after its firm, in order.
    pub fn joined(&self, roster: u32) -> Vec<(NodeId, NodeId)> {
        let all = self.0.keys().map(|&(node, _)| (self.of(node, roster), node));
        let mut joined: Vec<_> = all.filter(|(firm, node)| firm != node).collect();
        joined.sort_unstable();
        joined.dedup();
        joined
    }

    /// From `roster` on, just these nodes are one firm. Any firm that went by the id of one of them ends, so no node
    /// ever shares a firm with another unless both were named together.
    pub fn name(&mut self, roster: u32, nodes: &[NodeId]) {
        let left = self.joined(roster).into_iter().filter(|(firm, _)| nodes.contains(firm));
        self.0.extend(left.map(|(_, node)| ((node, roster), node)));
        self.0.extend(nodes.iter().map(|&node| ((node, roster), nodes[0])));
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
