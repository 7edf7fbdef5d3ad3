//! What only this node can find out: who is on its own link, and what lies on its own way out.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;
use rand::Rng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::{Discovery, Purpose};

const PATIENCE: Duration = Duration::from_secs(1);
/// A member that seems to be next door and takes longer than this is at the far end of a tunnel, or answers late.
const AFAR: Micros = Micros(2400);
/// One that has not answered from nearby is greeted again after this long.
const GREETING_GAP: Duration = Duration::from_secs(5);
/// The hop after the one that the uplink's checks ask, and how many routes are tried there.
const PAST_EXIT: (Ttl, u8) = (Ttl(3), 3);

#[derive(Default)]
pub(super) struct Home {
    /// Of the link that this host's address is on. Behind address translation it knows none.
    pub subnet: Option<Ipv4Net>,
    neighbours: FxHashMap<NodeId, Neighbour>,
    pub past_exit: Option<Micros>,
    routes_tried: u8,
    try_at: Instant,
}

#[derive(Default)]
struct Neighbour {
    least: Option<Micros>,
    is_greeted: bool,
    greet_at: Instant,
}

impl Home {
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

    pub fn handle_way_out(&mut self, heard: Option<Heard>) {
        self.past_exit =
            heard.filter(Heard::expired).map(|it| it.rtt).into_iter().chain(self.past_exit).min();
    }
}

impl Discovery {
    pub(super) fn look_around(&mut self) {
        let now = self.now;
        let is_due = |it: &Neighbour| now >= it.greet_at && it.least.is_none_or(|least| least > AFAR);
        for (&id, neighbour) in self.home.neighbours.iter_mut().filter(|it| is_due(it.1)) {
            neighbour.greet_at = now + GREETING_GAP;
            let query = self.roster.member(id).map(|it| Query::echo(*it.address.ip()));
            query.into_iter().for_each(|query| self.prober.send(now, query, PATIENCE, Purpose::Greeting(id)));
        }
        if self.home.routes_tried <= PAST_EXIT.1 && now >= self.home.try_at {
            // Hundreds of senders may share that hop, and start together.
            self.home.try_at = now + (self.turn * 6).mul_f64(self.rng.random());
            if let Some(blind) = self.any_blind_address() {
                self.home.routes_tried += 1;
                self.prober.send(
                    now,
                    Query::closed_port(blind, 0).at(PAST_EXIT.0),
                    PATIENCE,
                    Purpose::WayOut,
                );
            }
        }
    }

    fn any_blind_address(&mut self) -> Option<Ipv4Addr> {
        let sites = self.roster.ids().iter().filter_map(|&id| self.sites.site(id));
        sites.filter_map(|it| it.gateway).choose(&mut self.rng)
    }
}
