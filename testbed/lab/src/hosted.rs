//! Which members and posts this machine runs.

use std::sync::Arc;

use evencast_types::NodeId;
use evencast_world::Venue;

/// Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Hosted {
    /// The members, and then the posts.
    hosts: Arc<[NodeId]>,
    members: usize,
    ranks: Arc<[Option<u16>]>,
}

impl Hosted {
    pub fn new(venue: &Venue, place: u16) -> Self {
        Self::of(venue, |host| venue.machines[host.index()] == place)
    }

    pub fn of(venue: &Venue, is_among: impl Fn(NodeId) -> bool) -> Self {
        let machines = &venue.machines;
        let hosts: Arc<[_]> = (0..).map(NodeId).take(machines.len()).filter(|&it| is_among(it)).collect();
        let mut ranks = vec![None; machines.len()];
        hosts.iter().zip(0..).for_each(|(node, rank)| ranks[node.index()] = Some(rank));
        Self {
            members: hosts.partition_point(|&host| venue.post_at(host).is_none()),
            hosts,
            ranks: ranks.into(),
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.hosts().take(self.members)
    }

    pub fn hosts(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let hosts = self.hosts.clone();
        (0..hosts.len()).map(move |rank| hosts[rank])
    }

    pub fn len(&self) -> usize {
        self.members
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.ranks.get(node.index()).is_some_and(Option::is_some)
    }

    /// Its place among this machine's hosts.
    pub fn rank(&self, node: NodeId) -> usize {
        self.ranks[node.index()].expect("the node is on this machine").into()
    }
}
