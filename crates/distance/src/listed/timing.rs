//! Each station's and each gateway's turn, and what their replies change.

use std::time::Duration;

use evencast_types::{Instant, LATE_AFTER};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::branches::Flows;
use super::places::{Key, Place, Station};
use super::queue::During;
use super::scouts::NEWS;
use super::uplink::{Sight, Uplink, choose_witness};
use super::walk::{Way, is_local, probe_of};
use super::{Listed, PATIENCE, Task};
use crate::gauge::{Census, Gauge, RUN_TO_DOUBT, Shift};
use crate::probe::{Heard, Query, Sweep};
use crate::{Micros, Ttl};

/// A station that misses this many echoes in a row is given up, and half as many if it never answered.
pub(super) const MOST_MISSES: u8 = 6;
/// One of a station's turns in this many checks that the way to a place still passes it.
const TURNS_TO_A_CHECK: u32 = 8;
/// A gateway that has missed this many probes in a row is asked only in every fourth turn.
const DEAF_AFTER: u8 = 6;
const MOST_SPOILT: u8 = 3;
/// About this many stations get their second sample early, to learn whether this node's ways have ECMP branches.
const FOR_THE_CENSUS: usize = 36;

/// A station's reply that waits for the uplink's next check.
pub(super) struct Held {
    station: Key,
    rtt: Micros,
    arrived: Instant,
}

/// A station past the exit answers sooner than the queue that the checks show. So they take a detour, as when the way
/// out no longer passes this host's own anchor, and only as much as that station's round trip can be in every other.
#[derive(Clone, Copy)]
pub(super) struct Detour {
    station: Key,
    queue: Micros,
    length: Micros,
}

impl Listed {
    pub(super) fn hasten_station(&mut self, key: Key, spread: Duration) {
        let is_sooner = spread < self.sweeps.stations.period;
        if let Some(station) = self.stations.get_mut(&key).filter(|it| is_sooner && !it.is_hastened) {
            station.is_hastened = true;
            self.sweeps.stations.out_of_turn.insert((self.now + spread.mul_f64(self.rng.random()), key));
        }
    }

    pub(super) fn hasten_gateway(&mut self, key: Key, spread: Duration) {
        let is_sooner = spread < self.sweeps.gateways.period;
        if let Some(place) = self.places.get_mut(&key).filter(|it| is_sooner && !it.is_hastened) {
            place.is_hastened = true;
            self.sweeps.gateways.out_of_turn.insert((self.now + spread.mul_f64(self.rng.random()), key));
        }
    }

    /// The way on which probes expire at the station, if that is how it is timed.
    pub(super) fn way_to(&self, key: Key) -> Option<Way> {
        self.traced_way(key).filter(|_| self.stations[&key].by_expiry)
    }

    /// A way that ends at the station. That of a place for which it is an anchor may end anywhere.
    fn traced_way(&self, key: Key) -> Option<Way> {
        let mut places = self.stations.get(&key)?.places.iter().map(|key| &self.places[key]);
        places.find(|place| place.anchor().is_none())?.way
    }

    pub(super) fn take_station_turn(&mut self, key: Key, is_hastened: bool) {
        let Some(station) = self.stations.get_mut(&key) else { return };
        station.is_hastened &= !is_hastened;
        if station.by_expiry && self.now < station.turned_at + Sweep::SHORTEST {
            return;
        }
        (station.turns, station.turned_at) = (station.turns + 1, self.now);
        let is_settled = self.has_started && station.gauge.is_some_and(|it| it.is_sounded(&self.census, 8));
        let port_gap = if station.port_misses < MOST_MISSES && !is_settled { 2 } else { TURNS_TO_A_CHECK };
        // A flooded router answers no datagram, so each would cost it a retry from every sender.
        let seeks_branches = !self.has_started && (self.pace.is_small() || !self.census.is_even());
        let tries_a_port = ((!is_hastened && !self.pace.is_rushed()) || seeks_branches)
            && station.turns % port_gap == 0
            && !self.pace.is_tiny();
        let place = station.places.choose(&mut self.rng).copied();
        // Datagrams need most of the errors that it will make.
        let is_sounded = self.pace.is_tiny() && self.has_started && station.flows.are_wanted();
        if station.by_expiry
            && is_sounded
            && !is_hastened
            && !station.steadiness.is_rising
            && station.turns % 3 != 0
        {
            return;
        }
        let query = station.repeat().unwrap_or_else(|| match self.way_to(key) {
            _ if tries_a_port => self.new_flow(key),
            Some(way) => way.query.at(way.depth),
            // Some routers pick a branch by an echo's checksum.
            None => Query::echo(key).repeated(self.rng.random()),
        });
        if let Some(place) = place.filter(|_| self.rng.random_ratio(1, TURNS_TO_A_CHECK)) {
            self.begin_trace(place);
        }
        if !is_hastened {
            self.glance_at_gateways(key);
        }
        if !is_hastened && (!self.pace.is_rushed() || self.pace.is_busy()) {
            self.check_own_route(key);
        }
        if self.uplink.is_wary(self.now) && self.uplink.needs_watching(self.now) {
            self.uplink.demand();
        }
        match self.uplink.is_worth_waiting_for(self.now) {
            true => self.escorted.push((key, query)),
            false => self.send(query, Task::Station(key)),
        }
    }

    /// A subnet that has moved nearer shows first at its gateway, whose own turn comes only every few seconds.
    /// In a small venue a busy sender can afford to echo it with each turn of its station.
    fn glance_at_gateways(&mut self, station: Key) {
        if self.pace.is_small() && self.pace.is_busy() && self.has_started && self.me.is_some() {
            let is_wanted = |key: &Key| self.places[key].facts.has_gateway && self.places[key].by_echo;
            for key in self.stations[&station].places.iter().copied().filter(is_wanted).collect::<Vec<_>>() {
                if !self.spares_its_router(key) {
                    self.send(Query::echo(key), Task::Glance(key));
                }
            }
        }
    }

    /// Only a fall counts, since more samples would shorten the time for which a cap is remembered.
    pub(super) fn handle_glance(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let cap = self.places.get(&key).and_then(Place::cap);
        if heard.filter(Heard::arrived).zip(cap).is_some_and(|(heard, cap)| heard.rtt + NEWS < cap) {
            self.handle_gateway(key, query, heard);
        }
    }

    pub(super) fn is_from_station(&self, key: Key, query: Query, heard: &Heard) -> bool {
        let way = self.traced_way(key);
        let is_its_hop = |way: Way| way.hop == heard.from || (is_local(way.hop) && is_local(heard.from));
        if query.ttl == Ttl::FULL { heard.arrived() } else { heard.expired() && way.is_some_and(is_its_hop) }
    }

    pub(super) fn handle_station(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let own = heard.filter(|heard| self.is_from_station(key, query, heard));
        let way = self.traced_way(key);
        let Some(station) = self.stations.get_mut(&key) else { return };
        // Another flow may meet other routers, or none that answers.
        if !query.echo && way.is_none_or(|way| query != way.query.at(way.depth)) {
            station.port_misses = if heard.is_some() { 0 } else { station.port_misses.saturating_add(1) };
            if own.is_none() {
                return self.retry_station(key);
            }
        }
        let Some(heard) = own else { return self.handle_miss(key) };
        let misses = station.misses;
        station.count_reply(query, heard.rtt);
        station.by_expiry &= way.is_some();
        station.nearest = Some(station.nearest.map_or(heard.rtt, |nearest| nearest.min(heard.rtt)));
        station.echoes = (query.echo && heard.arrived()).then_some(true).or(station.echoes);
        (station.misses, station.lone_misses, station.depth) = (0, 0, station.depth.max(heard.depth));
        for key in &station.places {
            // A cut would have stopped it short of the distance that the place is credited.
            let is_past = |it: &Place| it.standing.credit.is_some_and(|credit| credit + NEWS < heard.rtt);
            let is_near = |it: &&mut Place| {
                it.anchor().is_some() || it.way.is_some_and(|way| way.is_last) || is_past(it)
            };
            self.places.get_mut(key).filter(is_near).into_iter().for_each(|place| place.heard_at = self.now);
        }
        station.hops_back = Some(station.hops_back.map_or(heard.hops_back, |it| it.min(heard.hops_back)));
        let is_inside = station.places.iter().chain(&station.capped).any(|it| self.places[it].is_inside());
        if query.ttl == Ttl::FULL && query.echo && !is_inside {
            self.offer_to_uplink(query, heard);
        }
        self.take_reply(key, heard.rtt);
        self.compare_ways(key, heard);
        if heard.arrived() {
            self.return_to(key);
            self.notice_healing(query, misses);
        }
    }

    /// A router has answered `query` after so many misses. No flood stops echoes, so a cut may have ended, and the
    /// gateways that it made seem deaf are asked again.
    fn notice_healing(&mut self, query: Query, misses: u8) {
        if !query.echo || misses < 2 || self.now < self.recall_at {
            return;
        }
        self.recall_at = self.now + self.sweeps.gateways.period * 4;
        let flows = self.stations.values_mut().filter_map(|it| it.flows.if_used());
        flows.chain(self.places.values_mut().filter_map(|it| it.flows.if_used())).for_each(Flows::pardon);
        let silent = self.places.iter().filter(|it| it.1.misses > 0 && it.1.facts.has_gateway);
        for key in silent.map(|it| *it.0).collect::<Vec<_>>() {
            (self.place(key).misses, self.place(key).by_echo) =
                (1, self.places[&key].answered_echo != Some(false));
            self.hasten_gateway(key, self.pace.joiner_spread());
        }
    }

    /// Samples it, or holds it until the uplink has been checked.
    fn take_reply(&mut self, key: Key, rtt: Micros) {
        // The checks have begun afresh while it was away, so nothing says what queue it met.
        if !self.uplink.has_been_tried() {
            return;
        }
        let gauge = self.stations[&key].gauge;
        let is_rising = self.stations[&key].by_expiry && self.stations[&key].steadiness.is_rising;
        let confirms_a_rise = is_rising || gauge.is_some_and(|gauge| gauge.suspects_a_rise(&self.census));
        if confirms_a_rise || self.uplink.needs_watching(self.now) {
            self.uplink.demand();
            self.held.push(Held { station: key, rtt, arrived: self.now });
        } else {
            let floor = gauge.map_or(Micros::ZERO, |it| it.floor);
            self.sample(key, self.uplink.without_queue(self.now, rtt, floor));
        }
    }

    /// A node cannot start until a second sample has borne out each station.
    fn retry_station(&mut self, key: Key) {
        if self.stations[&key].gauge.is_none_or(|gauge| !gauge.is_borne_out()) {
            self.hasten_station(key, self.sweeps.stations.period / 4);
        }
    }

    fn handle_miss(&mut self, key: Key) {
        let station = self.stations.get_mut(&key).expect("the caller has found it");
        station.misses = station.misses.saturating_add(1);
        station.echoes = station.echoes.map(|echoes| echoes && station.misses < 2);
        let missed_at = std::mem::replace(&mut station.missed_at, self.now);
        let is_alone = station.capped.iter().any(|place| self.places[place].heard_at > missed_at);
        station.lone_misses = station.lone_misses.saturating_add(is_alone.into());
        let (misses, places) = (station.misses, station.places.clone());
        // Through a flood, the reply that found a hop may be all that there is for a while.
        let traced = places.first().map(|place| &self.places[place]).filter(|place| place.anchor().is_none());
        if let Some(rtt) = traced.and_then(|place| place.way?.rtt).filter(|_| misses >= 2) {
            station.gauge.get_or_insert(Gauge::new(rtt - self.uplink.queue(self.now)));
        }
        if (misses == 2 || (misses == 1 && !station.by_expiry)) && self.has_started {
            places.iter().for_each(|&key| self.look_soon(key));
        }
        self.review_station(key);
        let station = self.stations.get_mut(&key).expect("a review closes no station");
        if misses < if station.gauge.is_some() { MOST_MISSES } else { MOST_MISSES / 2 } {
            return self.retry_station(key);
        }
        if places.is_empty() {
            // A cap that cannot be renewed would outlive a route that grows. A cut must not lift it, though.
            if station.lone_misses >= MOST_MISSES {
                station.forget_samples();
            }
            return self.review_station(key);
        }
        let is_anchor = |place: &Key| self.places[place].anchor().is_some();
        let (anchored, traced): (Vec<_>, Vec<_>) = places.into_iter().partition(is_anchor);
        if traced.first().is_some_and(|place| self.places[place].way.is_some_and(|way| !is_local(way.hop))) {
            // A flood stops errors, and some routers ignore echoes, so the other kind gets its chance.
            (station.by_expiry, station.misses) = (!station.by_expiry, 0);
        }
        for place in anchored {
            self.use_anchor(place, self.places[&place].anchor + 1);
            self.review_place(place);
        }
    }

    /// Echoes another router past the exit along with a check, if that needs a witness. Failing a station, it is any gateway.
    pub(super) fn send_witness(&mut self, sent: Instant) {
        let Self { stations, places, rng, uplink, .. } = self;
        let witness = uplink.call_witness(|checked| {
            let is_outside =
                |it: &&Station| it.places.iter().chain(&it.capped).all(|it| !places[it].is_inside());
            let answering = stations.values().filter(|it| it.echoes == Some(true)).filter(is_outside);
            let gateways =
                places.iter().filter(|it| it.1.facts.has_gateway && it.1.by_echo && !it.1.is_inside());
            let gateways = gateways.filter_map(|(&key, it)| Some((it.gateway.get()?, Query::echo(key))));
            choose_witness(answering.filter_map(|it| it.quickest_echo), checked, rng)
                .or_else(|| gateways.choose(rng))
        });
        if let Some((least, query)) = witness {
            self.prober.send_first(self.now, query, PATIENCE, Task::UplinkWitness(sent, least));
        }
    }

    /// Gives the uplink the end of a check or of its witness, and acts on the queue that it then shows.
    pub(super) fn weigh_check(&mut self, sent: Instant, end: impl FnOnce(&mut Uplink) -> Option<Sight>) {
        let was_wary = self.uplink.is_wary(self.now);
        if let Some(sight) = end(&mut self.uplink) {
            self.direction.handle_check(self.now, sent, sight.reading, sight.believed, self.pace.members);
        }
        if !was_wary && self.uplink.is_wary(self.now) {
            self.distrust_samples();
        }
        self.release_held();
        self.locate_delay();
    }

    pub(super) fn locate_delay(&mut self) {
        if self.uplink.locate() {
            self.forget_false_queue();
        }
    }

    /// Takes in the replies that waited to learn what the uplink had added to them.
    pub(super) fn release_held(&mut self) {
        for held in std::mem::take(&mut self.held) {
            let Held { station: key, rtt, arrived } = held;
            let during = match self.uplink.during(arrived - rtt.whole(), arrived) {
                During::Steady(queue) => During::Steady(self.without_detour(key, rtt, queue)),
                during => during,
            };
            let Some(station) = self.stations.get_mut(&key) else { continue };
            match during {
                // A probe can slip between two pulses, or be away while a queue turns from the way in to the way out.
                // So a fall that rests on its having met the queue must be seen twice.
                During::Steady(queue)
                    if queue > Micros::NOISE
                        && station.spoilt == 0
                        && station.gauge.is_some_and(|it| {
                            rtt - queue + Micros::NOISE < it.floor && rtt + Micros::NOISE > it.floor
                        }) =>
                {
                    station.spoilt = 1;
                    self.hasten_station(key, Duration::ZERO);
                }
                During::Unknown => self.held.push(held),
                During::Steady(queue) => self.sample(key, rtt - queue),
                // A queue only adds, so a fall is real. A station that never gets a steady sample is credited low.
                During::Changed(_) if station.gauge.is_some_and(|it| rtt < it.floor) => self.sample(key, rtt),
                During::Changed(queue)
                    if station.gauge.is_some_and(|it| (rtt - queue - it.floor).abs() <= Micros::NOISE) =>
                {
                    self.sample(key, rtt - queue)
                }
                During::Changed(_) if station.gauge.is_some_and(|it| it.samples >= 2) => {}
                During::Changed(queue) if station.spoilt >= MOST_SPOILT => self.sample(key, rtt - queue),
                During::Changed(_) => {
                    station.spoilt += 1;
                    self.hasten_station(key, self.sweeps.stations.period / 8);
                }
            }
        }
    }

    /// What is taken off a round trip to the station, during which the checks have shown `queue`.
    fn without_detour(&mut self, key: Key, rtt: Micros, queue: Micros) -> Micros {
        let is_alone = rtt + Micros::NOISE < queue && self.stations.values().all(|it| !it.has_grown);
        let Some(station) = self.stations.get_mut(&key) else { return queue };
        let is_inside = station.places.iter().chain(&station.capped).any(|it| self.places[it].is_inside());
        // One that has not grown at all may lie before the queue, or past another uplink, unless no other has grown either.
        let has_grown =
            station.nearest.is_some_and(|nearest| rtt > nearest + NEWS + self.census.widest(nearest));
        station.has_grown = has_grown && Some(key) != self.exit.anchor;
        // A trace that has met silence may end at this host's own router, which lies before every queue.
        let is_beyond = !is_inside && station.hops_back != Some(0);
        let is_shorter = rtt + Micros::NOISE < queue && (has_grown || is_alone) && is_beyond;
        // One probe can slip between two pulses.
        let is_sure = std::mem::replace(&mut station.has_beaten_queue, is_shorter) && is_shorter;
        let is_void = |it: &mut Detour| it.station == key || !self.stations.contains_key(&it.station);
        self.detour.take_if(|it| is_void(it) || queue + NEWS < it.queue);
        if is_sure && self.detour.is_none_or(|it| it.length < queue - rtt) {
            self.detour = Some(Detour { station: key, queue, length: queue - rtt });
        }
        queue - self.detour.map_or(Micros::ZERO, |it| it.length)
    }

    /// A queue that stands, and so is taken off every round trip, where no neighbour calls for a margin.
    pub(super) fn unmet_queue(&self) -> Micros {
        if self.has_neighbours() || !self.sends_alone() {
            return Micros::ZERO;
        }
        (self.uplink.standing_queue() - self.detour.map_or(Micros::ZERO, |it| it.length)).max(Micros::ZERO)
    }

    /// Where no check is answered, the nearest station past the exit shows a neighbour's queue as well.
    pub(super) fn find_stand_in(&mut self) {
        if !self.uplink.is_unchecked() || !self.tally.has_listed_neighbours() || self.me.is_none() {
            return;
        }
        let is_outside =
            |it: &Station| it.places.iter().chain(&it.capped).all(|it| !self.places[it].is_inside());
        let fit = self
            .stations
            .iter()
            .filter(|(_, it)| it.echoes == Some(true) && it.hops_back > Some(0) && is_outside(it));
        if let Some((least, router)) = fit.filter_map(|(&key, it)| Some((it.nearest?, key))).min() {
            self.uplink.stand_in(router, least);
        }
    }

    /// A router past the exit has answered.
    pub(super) fn offer_to_uplink(&mut self, query: Query, heard: Heard) {
        if self.uplink.handle_router(query, heard) {
            self.forget_false_queue();
        }
    }

    /// The uplink now goes by another router. The queue that the last one showed was taken out of every sample.
    pub(super) fn forget_false_queue(&mut self) {
        self.stations.values_mut().for_each(Station::forget_samples);
        for key in self.places.keys().copied().filter(|_| self.has_started).collect::<Vec<_>>() {
            self.place(key).rivals = Default::default();
            self.reopen(key, self.places[&key].standing.credit);
            self.renew_caps(key);
            self.trace_soon(key);
            self.review_place(key);
        }
        self.distrust_samples();
    }

    /// The place's way may have grown, and caps from before would hold its members late. But its gateway may also be
    /// all that exposes a slow hop, so that cap stays until it has been asked again.
    pub(super) fn renew_caps(&mut self, key: Key) {
        let place = self.place(key);
        std::mem::take(&mut place.flows).least().into_iter().for_each(|rtt| place.gateway.sample(rtt));
        place.gateway.is_outdated = true;
        place.finding.outdate_gateway();
        self.hasten_gateway(key, self.pace.joiner_spread());
    }

    /// A queue has been found in the uplink. What it has added to earlier samples would pass for ECMP.
    pub(super) fn distrust_samples(&mut self) {
        self.census = Census::default();
        if !self.has_started {
            self.stations.values_mut().for_each(Station::forget_samples);
        }
        self.review_all();
    }

    fn sample(&mut self, key: Key, rtt: Micros) {
        self.settle_hearsay(key, rtt);
        let Some(station) = self.stations.get_mut(&key) else { return };
        let (rtt, census) = (rtt.max(Micros::ZERO), self.census);
        (station.spoilt, station.samples) = (0, station.samples + 1);
        let Some(gauge) = &mut station.gauge else {
            station.gauge = Some(Gauge::new(rtt));
            if self.has_started {
                self.hasten_station(key, self.pace.joiner_spread());
            } else if self.rng.random_range(0..self.stations.len()) < FOR_THE_CENSUS
                && (self.pace.is_small() || !self.census.is_taken())
            {
                self.hasten_station(key, self.sweeps.stations.period / 4);
            }
            return self.review_station(key);
        };
        let before = *gauge;
        let step = station.by_expiry.then(|| station.steadiness.sample(rtt, gauge)).flatten();
        // A repeated echo may be of a slower branch than the datagram that gave the floor.
        let branch =
            station.quickest_echo.filter(|_| station.repeats > 0).map(|it| it.0.min(rtt) - gauge.floor);
        let rtt =
            rtt - branch.filter(|&it| it > Micros::NOISE && it.one_way() <= LATE_AFTER).unwrap_or_default();
        let shift = step.unwrap_or_else(|| gauge.sample_repeated(rtt, station.repeats, &census));
        self.census.count(&before, rtt, shift, gauge);
        if gauge.late_run() >= RUN_TO_DOUBT {
            self.count_moved(self.stations[&key].places.iter().map(|it| self.places[it].members.len()).sum());
        }
        match shift {
            Shift::None if rtt + NEWS < before.floor => self.uplink.suspect(),
            Shift::None => {}
            Shift::Suspected => {
                self.uplink.suspect();
                self.hasten_station(key, self.pace.urgent_spread().min(self.sweeps.stations.period / 4));
            }
            Shift::From(old) => self.handle_shift(key, old, rtt),
        }
        let has_scattered = !before.is_borne_out() && self.count_scatter((rtt - before.floor).abs());
        let is_surer = !self.pace.is_small() && self.census.is_ample() && !census.is_ample();
        if self.census.conclusion() == census.conclusion() && !has_scattered && !is_surer {
            self.review_station(key);
        } else {
            self.review_all();
        }
    }

    fn handle_shift(&mut self, key: Key, old: Micros, new: Micros) {
        let station = self.stations.get_mut(&key).expect("it has just been sampled");
        (station.hops_back, station.depth, station.is_lopsided) = (None, None, None);
        (station.flows, station.quickest_echo) =
            (Default::default(), station.quickest_echo.filter(|_| new < old));
        station.quickest_datagram.take_if(|_| new >= old);
        let (places, mut moved) = (station.places.clone(), 0);
        for key in places {
            let place = self.places.get_mut(&key).expect("a station lists only places that exist");
            for id in &place.members {
                let peer = &mut self.peers[id.index()];
                peer.race.reopen();
                peer.strikes *= u8::from(old <= new + NEWS);
            }
            moved += place.members.len();
            // Caps from a shorter route would hold its members late. The station's own samples may have missed that route.
            if new > old || place.standing.credit.is_some_and(|credit| credit + NEWS < new) {
                place.rivals = Default::default();
                place.way.iter_mut().for_each(|way| way.rtt = None);
                if new > old {
                    place.depth = None;
                    self.hasten_gateway(key, self.pace.joiner_spread().min(self.sweeps.gateways.period / 4));
                }
                self.renew_caps(key);
            }
        }
        if (new - old).abs() > NEWS {
            self.count_moved(moved);
            let member = self.members_at(key).next().filter(|_| new < old);
            match member {
                Some(member) => self.follow_fall(member, None, old, new),
                None => self.time_beside(old),
            }
        }
    }

    pub(super) fn take_gateway_turn(&mut self, key: Key, is_hastened: bool) {
        if !self.places.contains_key(&key) || (!is_hastened && self.spares_its_router(key)) {
            return;
        }
        let place = self.place(key);
        place.is_hastened &= !is_hastened;
        place.turns = place.turns.wrapping_add(1);
        let (is_mute, is_asked) =
            (place.misses > 1, place.misses < DEAF_AFTER || place.turns.is_multiple_of(4));
        if is_asked {
            let query = probe_of(key, place.by_echo, self.rng.random());
            self.send(query, Task::Gateway(key));
        }
        if is_mute && self.places[&key].facts.has_gateway {
            self.ask_members(key);
        }
        // Only a trace can then show that the subnet has moved.
        if is_mute && self.has_started && (self.pace.is_tiny() || (self.pace.is_small() && is_asked)) {
            self.begin_trace(key);
        }
    }

    pub(super) fn handle_gateway(&mut self, key: Key, query: Query, heard: Option<Heard>) {
        let Some(place) = self.places.get_mut(&key) else { return };
        let Some(heard) = heard.filter(Heard::arrived) else {
            place.misses = place.misses.saturating_add(1);
            if place.gateway.is_outdated && place.misses > 2 {
                (place.gateway, place.flows) = Default::default();
            }
            // A member's closed port would tell nothing that its echo does not.
            let is_telling = query.echo == place.by_echo && (place.depth.is_none() || place.misses > 1);
            place.by_echo ^= place.facts.has_gateway && is_telling;
            return match place.station.filter(|_| place.other_subnets > 0) {
                Some(station) => self.review_places(station),
                None => self.review_place(key),
            };
        };
        let is_news = |known: Option<Micros>| known.is_some_and(|known| heard.rtt + NEWS < known);
        let has_fallen = is_news(place.gateway.get());
        let credit = place.standing.credit.filter(|&it| has_fallen && is_news(Some(it)));
        let is_nearer = place.depth.is_some_and(|depth| heard.place() < depth);
        let before = place.gateway.get();
        place.gateway.sample_or_rise(heard.rtt);
        let samples = place.station.map_or(0, |station| self.stations[&station].samples);
        place.standing.exposure.handle_gateway(self.now, samples, heard.rtt, place.standing.contradiction);
        // Its datagrams are remembered for far longer than its echoes, and took the same shorter route.
        if before.zip(place.gateway.get()).is_some_and(|(before, after)| before + NEWS < after) {
            place.flows = Default::default();
        }
        self.sample_gateway(key, heard.rtt);
        let place = self.places.get_mut(&key).expect("it has just been found");
        place.heard_at = self.now;
        (place.by_echo, place.answered_echo) = (query.echo, Some(query.echo));
        let misses = place.misses;
        (place.depth, place.misses) =
            (Some(place.depth.map_or(heard.place(), |it| it.min(heard.place()))), 0);
        let station = place.station;
        let was_unplaced = place.is_past_a_router.take() == Some(false);
        if is_nearer && place.facts.has_gateway && place.way.is_some_and(|way| way.depth >= heard.place()) {
            self.want_trace(key);
        }
        if was_unplaced {
            self.recount();
        }
        if misses > 0 {
            self.trace_afresh(key);
        }
        for id in self.places[&key].members.clone() {
            self.handle_member(id, None);
        }
        self.notice_healing(query, misses);
        self.check_if_behind(key, has_fallen.then_some(heard.rtt));
        match station {
            Some(station) => self.review_places(station),
            None => self.review_place(key),
        }
        if let Some(old) = credit.filter(|_| self.has_started) {
            self.confirm_fall(key, old, heard.rtt);
        }
    }

    /// An error says how far its probe went. An echo does not, so a post asks again with one hop too few for the way back.
    fn compare_ways(&mut self, key: Key, heard: Heard) {
        let Some(station) = self.stations.get_mut(&key) else { return };
        match heard.depth {
            Some(depth) => station.is_lopsided = Some(depth <= Ttl(heard.hops_back)),
            None if self.me.is_none() && station.is_lopsided.is_none() && heard.hops_back > 0 => {
                station.is_lopsided = Some(false);
                self.send(Query::echo(key).at(Ttl(heard.hops_back)), Task::Outrun(key));
            }
            None => {}
        }
    }
}
