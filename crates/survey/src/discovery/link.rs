//! The members that seem to be on this node's own link. A tunnel hides every router, so they may be far away.

use std::time::Duration;

use evencast_distance::Micros;
use evencast_distance::probe::{Heard, Query};
use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;
use rustc_hash::FxHashMap;

use super::{Discovery, Purpose};

const PATIENCE: Duration = Duration::from_secs(1);
/// A member that seems to be next door and takes longer than this is at the far end of a tunnel, or answers late.
const AFAR: Micros = Micros(2400);
/// One that has not answered from nearby is greeted again after this long.
const GREETING_GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Link {
    /// Of the link that this host's address is on. Behind address translation it knows none.
    pub subnet: Option<Ipv4Net>,
    neighbours: FxHashMap<NodeId, Neighbour>,
}

#[derive(Default)]
struct Neighbour {
    least: Option<Micros>,
    is_greeted: bool,
    greet_at: Instant,
}

impl Link {
    pub fn set_neighbours(&mut self, ids: impl Iterator<Item = NodeId>) {
        self.neighbours = ids.map(|id| (id, self.neighbours.remove(&id).unwrap_or_default())).collect();
    }

    pub fn is_neighbour(&self, id: NodeId) -> bool {
        self.neighbours.contains_key(&id)
    }

    pub fn answers_from_afar(&self, id: NodeId) -> bool {
        self.neighbours.get(&id).is_some_and(|it| it.least > Some(AFAR))
    }

    pub fn count_afar(&self) -> usize {
        self.neighbours.keys().filter(|&&id| self.answers_from_afar(id)).count()
    }

    pub fn has_greeted_all(&self) -> bool {
        self.neighbours.values().all(|it| it.is_greeted)
    }

    pub fn handle_greeting(&mut self, id: NodeId, heard: Option<Heard>) {
        if let Some(neighbour) = self.neighbours.get_mut(&id) {
            neighbour.least =
                heard.filter(Heard::arrived).map(|it| it.rtt).into_iter().chain(neighbour.least).min();
            neighbour.is_greeted = true;
        }
    }
}

impl Discovery {
    pub(super) fn greet_neighbours(&mut self) {
        let now = self.now;
        let is_due = |it: &Neighbour| now >= it.greet_at && it.least.is_none_or(|least| least > AFAR);
        for (&id, neighbour) in self.link.neighbours.iter_mut().filter(|it| is_due(it.1)) {
            neighbour.greet_at = now + GREETING_GAP;
            let query = self.roster.member(id).map(|it| Query::echo(*it.address.ip()));
            query.into_iter().for_each(|query| self.prober.send(now, query, PATIENCE, Purpose::Greeting(id)));
        }
    }
}
