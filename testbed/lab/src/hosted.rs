//! Which members this machine runs.

use std::sync::Arc;

use evencast_types::NodeId;

/// Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Hosted {
    nodes: Arc<[NodeId]>,
    ranks: Arc<[Option<u16>]>,
}

impl Hosted {
    /// `machines` names each member's.
    pub fn new(machines: &[u16], place: u16) -> Self {
        let nodes: Arc<[_]> =
            (0..).map(NodeId).zip(machines).filter(|it| *it.1 == place).map(|it| it.0).collect();
        let mut ranks = vec![None; machines.len()];
        nodes.iter().zip(0..).for_each(|(node, rank)| ranks[node.index()] = Some(rank));
        Self { nodes, ranks: ranks.into() }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let nodes = self.nodes.clone();
        (0..nodes.len()).map(move |rank| nodes[rank])
    }

    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.ranks.get(node.index()).is_some_and(Option::is_some)
    }

    /// Its place among this machine's members.
    pub fn rank(&self, node: NodeId) -> usize {
        self.ranks[node.index()].expect("the node is on this machine").into()
    }
}
