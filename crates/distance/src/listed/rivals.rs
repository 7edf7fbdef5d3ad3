//! Looks for a nearer hop before a gateway than the one that its trace has met.
//!
//! A trace keeps to one flow. That may pass a slow router beside prompt ones, or meet the hop under the address of its
//! slower cable, by which Linux then sends every reply. A prompt gateway caps both, so only other places are searched.
//! What is found is only ever a cap.

use std::net::Ipv4Addr;
use std::sync::LazyLock;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::places::{Key, Least, Place, Station};
use super::table::Blank;
use super::{Listed, PATIENCE, Task};
use crate::probe::{Heard, Query};
use crate::{Micros, Ttl};

/// So many flows all miss one of two branches once in 4,000 times.
const FLOWS: u8 = 12;
/// Probes a second from the whole venue at a hop that is flooded, or short of errors.
const FLOOD_POOL: usize = 120;
/// A flood that lets one probe in a hundred through stops this many in a row once in 150 times.
const MOST_TRIES: u16 = 500;
/// The router after a rival is asked this often before it is taken to be silent.
const LOOKS_BEYOND: u8 = 4;
/// So many places whose last hop is hidden are tried on a new flow each second.
const HIDDEN_AT_ONCE: usize = 2;

#[derive(Default)]
pub(super) struct Rivals {
    /// The round trip to the nearest hop that has been seen to be the last on its way.
    pub least: Least<FLOWS>,
    sent: u16,
    heard: u8,
    /// A flow that has met a nearer router, that router's reply, and how often the next has been asked.
    candidate: Option<(Query, Heard, u8)>,
    /// The router that only silence has shown to be the last, and one that has been found not to be.
    presumed: Option<Ipv4Addr>,
    refuted: Option<Ipv4Addr>,
}

impl Blank for Rivals {
    fn blank() -> &'static Self {
        static BLANK: LazyLock<Rivals> = LazyLock::new(Rivals::default);
        &BLANK
    }
}

impl Place {
    /// The depth of a hop that is hidden, if the credit depends on it.
    pub fn wanted_hop(&self) -> Option<Ttl> {
        self.hidden.filter(|_| self.facts.in_line.is_none() && !self.standing.is_beside)
    }

    pub fn seeks_rivals(&self) -> bool {
        let Rivals { sent, heard, candidate, .. } = *self.rivals;
        // A gateway that answers only echoes may have been met by the slower cable too.
        let is_borne_out = !self.flows.are_unanswered()
            && self.cap().zip(self.standing.credit).is_some_and(|it| it.0 <= it.1 + Micros::NOISE);
        let is_open =
            self.way.is_some() && self.anchor().is_none() && self.facts.in_line.is_none() && !is_borne_out;
        is_open && (candidate.is_some() || (heard < FLOWS && sent < MOST_TRIES))
    }
}

impl Listed {
    /// Once a second, in place of a datagram to the place's station.
    pub(super) fn seek_rivals(&mut self, key: Key) {
        let Place { rivals, hidden, .. } = &self.places[&key];
        let is_starved = rivals.sent >= 4 * (u16::from(rivals.heard) + 1);
        let is_flooded = (is_starved || self.is_flooded(key)) && hidden.is_none();
        let volley = if is_flooded { (FLOOD_POOL / self.pace.members).max(2) as u16 } else { 2 };
        let place = self.place(key);
        let (Some(way), rivals) = (place.way, &mut place.rivals) else { return };
        if let Some((query, ..)) = rivals.candidate {
            self.look_beyond(key, query);
        }
        self.place(key).rivals.sent += volley;
        for nth in 0..volley {
            let query = Query::closed_port(key, self.rng.random()).at(way.depth);
            // A router that is short of errors gives each to the first probe that comes, so a burst would get no more than one probe does.
            let wait =
                Duration::from_secs_f64((f64::from(nth) + self.rng.random::<f64>()) / f64::from(volley));
            self.prober.send_after(self.now, wait, query, PATIENCE, Task::Rival(key));
        }
    }

    /// Once a second. The trace's flow may pass a silent router beside others that answer.
    pub(super) fn seek_hidden_hops(&mut self) {
        let hidden = self.places.iter().filter_map(|(&key, it)| Some((key, it.wanted_hop()?)));
        for (key, depth) in hidden.choose_multiple(&mut self.rng, HIDDEN_AT_ONCE) {
            let (query, wait) = (Query::closed_port(key, self.rng.random()).at(depth), self.rng.random());
            self.prober.send_after(
                self.now,
                Duration::from_secs_f64(wait),
                query,
                PATIENCE,
                Task::Hidden(key),
            );
        }
    }

    pub(super) fn handle_hidden(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let is_current = self.places.get(&key).is_some_and(|it| it.hidden == Some(query.ttl));
        if let Some(heard) = heard.filter(|it| it.expired() && is_current) {
            self.resume_trace(key, query, heard);
        }
    }

    pub(super) fn handle_rival(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let is_current =
            |it: &&mut Place| it.anchor().is_none() && it.way.is_some_and(|way| way.depth == query.ttl);
        let Some(place) = self.places.get_mut(&key).filter(is_current) else { return };
        let floor = place.station.and_then(|station| self.stations[&station].floor());
        let rivals = &mut place.rivals;
        let Some(heard) = heard else { return };
        rivals.heard = rivals.heard.saturating_add(1);
        let known =
            floor.into_iter().chain(rivals.least.get()).chain(rivals.candidate.map(|it| it.1.rtt)).min();
        // The hop itself needs no look beyond it.
        if let Some(station) = place.station.filter(|&it| it == heard.from && heard.expired()) {
            self.handle_station_flow(station, query, Some(heard));
        } else if heard.expired() && known.is_some_and(|known| heard.rtt + Micros::NOISE < known) {
            rivals.candidate = Some((query, heard, 0));
            self.look_beyond(key, query);
        }
    }

    /// At the depth where the trace's own flow reaches the gateway, which is past any silent hops.
    fn look_beyond(&mut self, key: Key, query: Query) {
        let place = &self.places[&key];
        let gateway =
            place.traced_depth.or(place.depth).filter(|_| place.way.is_some_and(|way| !way.is_last));
        self.send(query.at(gateway.unwrap_or_default().max(query.ttl + 1)), Task::BeyondRival(key));
    }

    /// A branch with more routers makes a probe expire early, so a rival counts only if the gateway is no farther on.
    pub(super) fn handle_beyond_rival(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get_mut(&key) else { return };
        let is_asked = |it: &&mut (Query, _, _)| it.0.to == query.to;
        let Some((_, rival, looks)) = place.rivals.candidate.as_mut().filter(is_asked) else {
            return;
        };
        *looks += 1;
        if heard.is_none() && *looks < LOOKS_BEYOND {
            return;
        }
        // A member can flood its gateway to hide a quicker cable, and anybody can flood a router between the two. So
        // where the gateway answers at all, silence will do only for as much as a cable may save.
        let station = place.station.map(|it| &self.stations[&it]);
        let Heard { from, rtt, .. } = *rival;
        // A held reply can make a router that is far nearer seem to lie at the end of a cable.
        let is_a_cable = station.and_then(Station::floor).is_some_and(|hop| (hop - rtt) * 5 <= hop)
            && place.rivals.refuted != Some(from);
        let rivals = &mut *place.rivals;
        if heard.map_or(place.depth.is_none() || is_a_cable, |heard| heard.arrived()) {
            rivals.least.sample(rtt);
            rivals.presumed = heard.is_none().then_some(from);
        } else {
            rivals.refuted = Some(from);
            if rivals.presumed.take_if(|it| *it == from).is_some() {
                rivals.least = Least::default();
            }
        }
        place.rivals.candidate = None;
        self.review_place(key);
    }
}
