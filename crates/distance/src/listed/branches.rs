//! Looks for a quicker ECMP branch to each station than its echoes take.
//!
//! Linux sends every echo to one router by one branch, so only datagrams find the others. A large venue mixes them with
//! its echoes, and its many ways tell a branch from a change of route. A tiny one has too few ways for that, but it can
//! afford to send datagrams besides, and their round trips are only ever a cap.

use std::sync::LazyLock;
use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;
use rand::seq::SliceRandom;

use super::places::{Key, Least, Place, Station};
use super::scouts::NEWS;
use super::table::Blank;
use super::{Listed, PATIENCE, Task};
use crate::Micros;
use crate::probe::{Heard, Query};

/// With two branches on each of two stretches, this many flows all miss the quickest way once in 300 times.
const FLOWS: u8 = 20;
/// A third stretch takes this many, so they go on after the node says `fair`.
const ALL_FLOWS: u8 = 44;
/// Linux saves up a few errors, and little else asks a gateway for them.
const FIRST_BURST: usize = 4;
/// A router that is sounded, or that answers no datagrams, gets one in so many seconds.
const RESTING: u32 = 8;
/// A router is taken to answer no datagrams after so many seconds. The traces of a start can take its errors for half as long.
const MOST_MISSES: u8 = 12;
/// Each second's datagrams leave at random within this time.
const SPREAD: Duration = Duration::from_millis(400);
/// After so long a node stops holding back `fair` for this, since a member can fake the signs of a branch.
pub(super) const LONGEST_SEARCH: Duration = Duration::from_secs(28);

/// What datagrams to one router have shown.
#[derive(Default)]
pub(super) struct Flows {
    least: Least<ALL_FLOWS>,
    lone: Option<Lone>,
    most: Micros,
    count: u8,
    /// How many have differed from the echoes.
    deviant: u8,
    /// In how many seconds in a row they have drawn nothing. A router that is short of errors misses a whole burst.
    misses: u8,
    missed_at: Instant,
    /// How many have drawn nothing in all.
    lost: u8,
}

/// A round trip that is plainly quicker than any other. It is a branch, or a route that was shorter for a moment.
#[derive(Clone, Copy)]
struct Lone {
    rtt: Micros,
    query: Query,
    /// How often the same datagram has since been slower. Its reply may take another branch.
    slower: u8,
}

impl Blank for Flows {
    fn blank() -> &'static Self {
        static BLANK: LazyLock<Flows> = LazyLock::new(Flows::default);
        &BLANK
    }
}

impl Flows {
    pub fn least(&self) -> Option<Micros> {
        self.least.get().into_iter().chain(self.lone.map(|it| it.rtt)).min()
    }

    /// The cap rests on one round trip, which its flow has not shown again.
    pub fn is_in_doubt(&self) -> bool {
        self.lone.is_some_and(|it| it.slower >= 2)
    }

    /// The datagram to repeat, once the search for other branches can spare the errors.
    fn repeat(&self) -> Option<Query> {
        self.lone.filter(|_| self.count >= FLOWS && self.misses < MOST_MISSES).map(|it| it.query)
    }

    fn keep_least(&mut self, query: Query, rtt: Micros, by_echo: Option<Micros>) {
        if self.least().into_iter().chain(by_echo).min().is_some_and(|least| rtt + NEWS < least) {
            let outdone = self.lone.replace(Lone { rtt, query, slower: 0 });
            return outdone.into_iter().for_each(|it| self.least.sample(it.rtt));
        }
        let borne_out = self.lone.take_if(|it| rtt <= it.rtt + NEWS);
        self.least.sample(borne_out.map_or(rtt, |it| it.rtt.min(rtt)));
        self.lone.iter_mut().for_each(|it| it.slower += u8::from(it.query == query));
        self.lone.take_if(|it| it.slower >= FLOWS);
    }

    pub fn sample(&mut self, query: Query, rtt: Micros, by_echo: Option<Micros>) {
        self.keep_least(query, rtt, by_echo);
        self.most = self.most.max(rtt);
        (self.count, self.misses) = (self.count.saturating_add(1), 0);
        let differs = by_echo.is_some_and(|floor| (rtt - floor).abs() > Micros::NOISE);
        self.deviant = self.deviant.saturating_add(differs.into());
    }

    /// How far apart its branches lie, if it has shown any.
    pub fn width(&self) -> Micros {
        if self.deviant >= 2 { self.spread() } else { Micros::ZERO }
    }

    /// From its quickest round trip to its slowest.
    pub fn spread(&self) -> Micros {
        self.least().map_or(Micros::ZERO, |least| self.most - least)
    }

    pub fn are_wanted(&self) -> bool {
        self.count < FLOWS && self.misses < MOST_MISSES
    }

    /// Too few have come back to show the branches, and the latest or most have drawn nothing.
    pub fn are_unanswered(&self) -> bool {
        (usize::from(self.count) < FIRST_BURST && self.misses >= MOST_MISSES / 4)
            || (self.count < FLOWS / 2 && self.lost > self.count + 2)
    }

    /// How many are sent in this second.
    fn due(&self, is_gateway: bool, rng: &mut impl Rng) -> usize {
        match (self.count, self.misses) {
            (0, 0) if is_gateway => FIRST_BURST,
            _ if self.are_wanted() || self.repeat().is_some() => 1,
            (..ALL_FLOWS, ..MOST_MISSES) => rng.random_ratio(1, 2).into(),
            _ => rng.random_ratio(1, RESTING).into(),
        }
    }

    /// A cut may have caused its misses.
    pub fn pardon(&mut self) {
        self.misses = 0;
    }

    fn miss(&mut self, now: Instant) {
        self.lost = self.lost.saturating_add(1);
        if now > self.missed_at + SPREAD {
            (self.misses, self.missed_at) = (self.misses.saturating_add(1), now);
        }
        // One that cannot be tried again ages like any other.
        self.lone
            .take_if(|_| self.misses >= MOST_MISSES)
            .into_iter()
            .for_each(|it| self.least.sample(it.rtt));
    }
}

impl Listed {
    /// A datagram to the station, on a flow that is drawn at random.
    pub(super) fn new_flow(&mut self, key: Key) -> Query {
        let flow = self.rng.random();
        match self.way_to(key) {
            Some(way) => Query::closed_port(*way.query.to.ip(), flow).repeated(flow % 16).at(way.depth),
            None => Query::closed_port(key, flow).repeated(flow % 16),
        }
    }

    /// Once a second, which is as often as Linux makes an error. A start needs those errors more, and so does an audit that
    /// holds back `fair`.
    pub(super) fn sound_branches(&mut self) {
        let yields = self.pace.is_tiny() && self.watch.has_grave_audit && self.rng.random_ratio(3, 4);
        if !self.pace.is_tiny() || !self.takes_turns() || yields {
            return;
        }
        self.seek_hidden_hops();
        let is_busy =
            |it: &Station| it.by_expiry || it.places.iter().any(|key| self.places[key].trace.is_some());
        let stations =
            self.stations.iter().filter(|it| it.1.gauge.is_some() && (self.has_started || !is_busy(it.1)));
        let mut turns: Vec<_> =
            stations.map(|(&key, it)| (key, it.flows.due(false, &mut self.rng), false)).collect();
        // A flooded station answers no datagram, and no flow to an address on one cable takes another.
        if self.has_branches() {
            for (&key, place) in self.places.iter() {
                if self.has_flows_of_its_own(place) {
                    turns.push((key, place.flows.due(true, &mut self.rng), true));
                }
            }
        }
        let mut seekers: Vec<_> = self
            .places
            .iter()
            .filter(|it| it.1.seeks_rivals() && !it.1.fall.may_be_cut())
            .map(|it| *it.0)
            .collect();
        seekers.shuffle(&mut self.rng);
        for key in seekers {
            let is_its_turn = |it: &(Key, _, bool)| Some(it.0) == self.places[&key].station && !it.2;
            if let Some(nth) = turns.iter().position(is_its_turn) {
                turns.swap_remove(nth);
                self.seek_rivals(key);
            }
        }
        for (key, due, is_gateway) in turns {
            for _ in 0..due {
                let (query, task) = match is_gateway {
                    true => (Query::closed_port(key, self.rng.random()), Task::GatewayFlow(key)),
                    false => (self.new_flow(key), Task::StationFlow(key)),
                };
                let flows = if is_gateway { &self.places[&key].flows } else { &self.stations[&key].flows };
                let query = flows.repeat().unwrap_or(query);
                // One that kept step with a router's errors would take them all, from traces and from `doctor` alike.
                let wait = SPREAD.mul_f64(self.rng.random());
                self.prober.send_after(self.now, wait, query, PATIENCE, task);
            }
        }
    }

    /// A router's subnets would take each other's errors, and the first one's flows cap them all.
    fn has_flows_of_its_own(&self, place: &Place) -> bool {
        place.facts.has_gateway && self.first_subnet(place).is_none()
    }

    pub(super) fn handle_station_flow(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let heard = heard.filter(|heard| self.is_from_station(key, query, heard));
        let Some(station) = self.stations.get_mut(&key) else { return };
        let Some(heard) = heard else { return station.flows.miss(self.now) };
        // No queue is taken off, since a cap that was once too low would stay so.
        let by_echo = station.gauge.filter(|_| !self.uplink.needs_watching(self.now));
        station.flows.sample(
            query,
            heard.rtt,
            by_echo.map(|gauge| gauge.floor + self.uplink.queue(self.now)),
        );
        self.review_station(key);
    }

    pub(super) fn handle_gateway_flow(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get_mut(&key) else { return };
        let Some(heard) = heard.filter(Heard::arrived) else { return place.flows.miss(self.now) };
        place.flows.sample(query, heard.rtt, None);
        match place.station {
            Some(station) => self.review_places(station),
            None => self.review_place(key),
        }
    }

    /// How much slower than the quickest branch the trace went that met the place's `hop`. Its gateway's flows differ by the
    /// branches, however late it answers. Members can vary that lateness, so no more counts than some station has shown.
    pub(super) fn detour_of_trace(&self, place: &Place, hop: Micros) -> Micros {
        let by_echo = place.gateway.get().filter(|_| place.way.is_some_and(|way| way.query.echo));
        let gap = by_echo.zip(place.flows.least()).map(|(by_echo, quickest)| by_echo - quickest);
        // The branches of a long last link lie past the hop.
        let gap = gap.filter(|&gap| gap > place.facts.last_link + Micros::NOISE && gap * 5 <= hop);
        let widest = || self.stations.values().map(|it| it.flows.width()).max();
        gap.and_then(|gap| Some(gap.min(widest()?))).unwrap_or_default()
    }

    pub(super) fn has_branches(&self) -> bool {
        self.has_changed_a_port() || self.routers_show_branches()
    }

    /// No member can fake this sign.
    pub(super) fn routers_show_branches(&self) -> bool {
        self.pace.is_tiny() && self.stations.values().any(|station| station.flows.deviant >= 2)
    }

    /// Some way has shown branches, and the quickest may not have been found on all.
    pub(super) fn seeks_branches(&self) -> bool {
        if !self.pace.is_tiny() {
            return false;
        }
        let gateways = self.places.values().filter(|it| self.has_flows_of_its_own(it)).map(|it| &it.flows);
        let stations = self.stations.values().filter(|it| it.gauge.is_some() || !it.places.is_empty());
        let mut flows = stations.map(|it| &it.flows).chain(gateways);
        let is_open = self.has_branches() && (flows.any(|it| it.are_wanted()) || self.has_open_races());
        is_open || self.places.values().any(Place::seeks_rivals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_router_is_given_up_by_seconds_of_silence_and_not_by_bursts() {
        let (mut flows, second) =
            (Flows::default(), |nth: u8| Instant::ZERO + Duration::from_secs(nth.into()));
        for nth in 1..=MOST_MISSES {
            assert!(flows.are_wanted(), "after {nth} s");
            (0..FIRST_BURST).for_each(|_| flows.miss(second(nth)));
        }
        assert!(!flows.are_wanted());
    }
}
