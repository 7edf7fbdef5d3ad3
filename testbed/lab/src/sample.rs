//! Which nodes a large run times. The rest cost the lab far less, and are checked by their last block.

use evencast_types::NodeId;
use evencast_world::Venue;

/// Every colluder is timed, since any one of them may be the earliest.
#[derive(Clone)]
pub(crate) struct Sample {
    pub every: usize,
    /// By id: the honest nodes that are timed. Each has a subscriber.
    honest: Vec<bool>,
    colludes: Vec<bool>,
}

impl Sample {
    /// One honest node in `every`, spread evenly over the machines, and so over the cities.
    pub fn of(venue: &Venue, every: usize) -> Self {
        let mut ids = Vec::from_iter(venue.ids().filter(|node| !venue.colludes[node.index()]));
        ids.sort_by_key(|node| venue.machines[node.index()]);
        let mut honest = vec![false; venue.colludes.len()];
        for node in ids.into_iter().step_by(every) {
            honest[node.index()] = true;
        }
        Self { every, honest, colludes: venue.colludes.clone() }
    }

    /// Whether the host's packets are handed over each at its own time, and tapped. A post's always are.
    pub fn is_timed(&self, host: NodeId) -> bool {
        self.honest.get(host.index()).is_none_or(|&is_drawn| is_drawn || self.colludes[host.index()])
    }

    pub fn has_subscriber(&self, node: NodeId) -> bool {
        self.every == 1 || self.honest[node.index()]
    }

    /// How many honest nodes are timed, and how many there are.
    pub fn honest(&self) -> (usize, usize) {
        (self.honest.iter().filter(|&&it| it).count(), self.colludes.iter().filter(|&&it| !it).count())
    }
}
