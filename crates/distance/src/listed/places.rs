//! The roster's sites, grouped into places, and the routers that are timed for them.

use std::net::Ipv4Addr;

use evencast_types::{Anchor, Instant, LATE_AFTER, NodeId, PrefixNote};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::Listed;
use super::branches::Flows;
use super::fall::Fall;
use super::rivals::Rivals;
use super::shortcut::Hearsay;
use super::table::Rare;
use super::walk::{Walk, Way};
use super::watch::Finding;
use crate::gauge::{Census, Gauge};
use crate::probe::Query;
use crate::{Micros, Ttl, level};

/// There and back.
const LONG_LINK: Micros = Micros(2000);
/// An error may come back by another branch each time. So many all take the slower of two once in 1,000 times.
const ERRORS_TO_RISE: u8 = 10;

/// A place goes by the address of its gateway, and a station by that of its router.
pub(super) type Key = Ipv4Addr;

/// What the roster says of the members of one place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Facts {
    /// False where the roster names no gateway. The place is then one member, whose own answer is its cap.
    pub has_gateway: bool,
    pub anchors: SmallVec<[Anchor; 2]>,
    pub last_link: Micros,
    /// How late the router that is timed for it answers.
    pub slow_hop: Micros,
    /// If one of its router and this host's is on the other's way out, the vouched round trip between them.
    pub in_line: Option<Micros>,
    /// It is the lower of the two, and its last link is stated, so the hop before its gateway shows its distance too.
    pub is_below: bool,
    /// With no anchor: the outermost router with members on its way in, and the vouched round trip from there.
    pub under: Option<(Ipv4Addr, Micros)>,
    /// The way to it does not pass the link that this host checks for a queue.
    pub is_inside: bool,
    /// It is behind this host's own anchor, and so may be behind its router.
    pub shares_anchor: bool,
}

impl Facts {
    /// Signers measure a slowness afresh for each subnet, so those of one router differ by noise.
    pub fn are_like(&self, other: &Self) -> bool {
        (self.slow_hop - other.slow_hop).abs() <= Micros::NOISE
            && *self == Self { slow_hop: self.slow_hop, ..other.clone() }
    }
}

/// The least of the last `N` samples, or of up to twice as many.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Least<const N: u8 = 6> {
    halves: [Option<Micros>; 2],
    samples: u8,
    latest: [Micros; level::TO_RECUR],
    /// The way may have grown since, so the next sample replaces them.
    pub is_outdated: bool,
}

impl<const N: u8> Least<N> {
    pub fn sample(&mut self, rtt: Micros) {
        if self.is_outdated {
            *self = Self::default();
        }
        if self.samples == N {
            (self.halves, self.samples) = ([None, self.halves[0]], 0);
        }
        self.halves[0] = Some(self.halves[0].map_or(rtt, |least| least.min(rtt)));
        self.samples += 1;
    }

    /// The same, but a level that recurs, and that makes its members plainly late, replaces the least at once.
    pub fn sample_or_rise(&mut self, rtt: Micros) {
        self.latest.rotate_left(1);
        self.latest[0] = rtt;
        let is_far = self.get().is_some_and(|least| (rtt - least).one_way() > LATE_AFTER);
        self.is_outdated |= is_far && level::recurs(rtt, &self.latest);
        self.sample(rtt);
    }

    pub fn get(&self) -> Option<Micros> {
        self.halves.into_iter().flatten().min()
    }
}

pub(super) struct Place {
    pub facts: Facts,
    pub members: SmallVec<[NodeId; 8]>,
    /// The first place of its router if that is another, or else how many others the router has.
    pub first_subnet: Option<Key>,
    pub other_subnets: u8,
    /// Which of its anchors is timed. Past the last, each sender traces to the gateway.
    pub anchor: u8,
    pub station: Option<Key>,
    /// The place of the router that it is under, and those that are under its own.
    pub upper: Option<Key>,
    pub lower: Vec<Key>,
    pub gateway: Least,
    pub flows: Rare<Flows>,
    /// How far away the gateway has seemed at its nearest.
    pub depth: Option<Ttl>,
    /// Whether its next probe is an echo, and whether the last that it answered was.
    pub by_echo: bool,
    pub answered_echo: Option<bool>,
    /// If it answers nothing: the depth of the hop before it, by what a member has said, once one has been asked.
    pub hint: Option<Option<Ttl>>,
    pub turns: u8,
    pub misses: u8,
    /// When its gateway, or a router that is known to be near it, last answered.
    pub heard_at: Instant,
    pub way: Option<Way>,
    /// While its gateway has never answered: whether a trace has met any router before it.
    pub is_past_a_router: Option<bool>,
    /// Where its last trace reached the gateway, whose replies may come back past more routers.
    pub traced_depth: Option<Ttl>,
    /// The silent depth right before the gateway, if that way ends short of it.
    pub hidden: Option<Ttl>,
    /// The depth of a hop that the way has left, where the next trace starts, and whether that has yet to end.
    pub left_at: Option<Ttl>,
    pub awaits_a_hop: bool,
    pub fall: Fall,
    pub finding: Finding,
    pub rivals: Rare<Rivals>,
    pub trace: Option<Box<Walk>>,
    /// It has a turn in the sweep of traces.
    pub awaits_trace: bool,
    /// The last one met a router with no route to its gateway.
    pub was_refused: bool,
    /// The last one ran into a routing loop.
    pub has_looped: bool,
    /// How often one has ended without reaching its gateway.
    pub short_traces: u8,
    /// Its gateway's silence does not begin the search for a hop afresh until then.
    pub afresh_at: Instant,
    /// Its members' early answers do not bring its gateway's turn forward until then.
    pub doubt_at: Instant,
    /// A gateway that is far nearer than its station may have left it. It caps the station for the other places only
    /// until that has had this many samples, or for good once watchers have shown that it is still behind it.
    pub caps_until: u32,
    pub is_hastened: bool,
    pub standing: super::standing::Standing,
}

impl Place {
    /// Stands for the number of the anchor while the place holds no station open.
    const CLOSED: u8 = u8::MAX;

    /// Copies to it pass no queue that the uplink's checks meet, or none that is known to lie before it.
    pub fn is_inside(&self) -> bool {
        self.facts.is_inside || self.standing.is_beside || self.is_past_a_router == Some(false)
    }

    /// Whether its members' nodes stand in for its gateway as caps.
    pub fn is_capped_by_nodes(&self) -> bool {
        self.misses > 0 || self.fall.may_be_cut()
    }

    /// The round trip to its gateway, by the quickest branch that has been met.
    pub fn cap(&self) -> Option<Micros> {
        self.gateway.get().into_iter().chain(self.flows.least()).min()
    }

    pub fn anchor(&self) -> Option<&Anchor> {
        self.facts.anchors.get(usize::from(self.anchor))
    }

    /// The anchors that are not timed for it. Each is a cap, which shows if the router that is timed is slow to answer.
    pub fn other_anchors(&self) -> impl Iterator<Item = &Anchor> {
        let is_other = |it: &(u8, _)| it.0 != self.anchor && self.anchor != Self::CLOSED;
        (0..).zip(&self.facts.anchors).filter(is_other).map(|it| it.1)
    }

    /// The vouched way on from its station.
    pub fn length(&self) -> Micros {
        let last_link = if self.has_unseen_link() { Micros::ZERO } else { self.facts.last_link };
        self.anchor().map_or(last_link, |anchor| Micros::there_and_back(anchor.length))
    }

    pub fn length_before_last_link(&self) -> Micros {
        (self.length() - self.facts.last_link).max(Micros::ZERO)
    }

    /// Its last link is long, and nothing shows that this host's way crosses it. One that enters a border router from
    /// inside its site does not, and a tenant that answers late would gain the whole link.
    pub fn has_unseen_link(&self) -> bool {
        let is_mute = self.facts.has_gateway && self.answered_echo.is_none() && self.cap().is_none();
        is_mute && self.anchor().is_none() && self.facts.in_line.is_none() && self.facts.last_link > LONG_LINK
    }
}

/// A router that is timed for the places behind it.
#[derive(Default)]
pub(super) struct Station {
    pub places: Vec<Key>,
    /// The places for which it is an anchor that is not timed.
    pub capped: Vec<Key>,
    pub gauge: Option<Gauge>,
    pub flows: Rare<Flows>,
    /// It ignores echoes, or has a private address, so it is timed by probes that expire there.
    pub by_expiry: bool,
    /// Whether it still answers echoes, if it ever has.
    pub echoes: Option<bool>,
    pub turns: u32,
    pub samples: u32,
    pub turned_at: Instant,
    pub misses: u8,
    /// How many of those misses came while a place that it caps was heard, so that no cut explains them.
    pub lone_misses: u8,
    pub missed_at: Instant,
    /// Datagrams in a row that it has not answered.
    pub port_misses: u8,
    /// Samples in a row during which this node's uplink changed.
    pub spoilt: u8,
    /// Its last round trip was shorter than the queue that it should have met.
    pub has_beaten_queue: bool,
    /// Or it was plainly longer than its shortest.
    pub has_grown: bool,
    /// Its shortest round trip ever, with no queue taken off.
    pub nearest: Option<Micros>,
    /// The same since the route last changed, by an echo that can be repeated.
    pub quickest_echo: Option<(Micros, Query)>,
    pub quickest_datagram: Option<(Micros, Query)>,
    /// How many of its latest replies have been to repeats of those, and how many the gauge may count.
    repeated: u8,
    pub repeats: u8,
    pub steadiness: super::steady::Steadiness,
    /// The fewest routers that a reply has passed since the route last changed.
    pub hops_back: Option<u8>,
    /// The most that a probe has passed on its way there, by its errors.
    pub depth: Option<Ttl>,
    /// Whether a probe gets there through fewer, once that is known.
    pub is_lopsided: Option<bool>,
    pub hearsay: Hearsay,
    /// Its members are not searched again until then.
    pub scout_at: Instant,
    pub is_hastened: bool,
}

impl Station {
    /// By the quickest branch that has been met.
    pub fn floor(&self) -> Option<Micros> {
        let floor = self.gauge?.floor;
        Some(self.flows.least().map_or(floor, |least| least.min(floor)))
    }

    /// The same, less what a quicker branch may save.
    pub fn round_trip(&self, census: &Census) -> Option<Micros> {
        self.floor().min(self.gauge.map(|gauge| gauge.floor - gauge.doubt(census)))
    }

    /// The same for a site that has left its listed route. Echoes miss the branches that are picked by ports, so its members
    /// would gain one by flooding the router.
    pub fn least_round_trip(&self, census: &Census) -> Option<Micros> {
        let has_answered = self.quickest_datagram.is_some() || self.flows.least().is_some();
        let unmet = self.floor().filter(|_| !has_answered || self.port_misses > 1);
        unmet.map(|floor| floor - census.widest(floor)).into_iter().chain(self.round_trip(census)).min()
    }

    /// A probe that was about as quick as the floor, while the gauge wants one repeated.
    pub fn repeat(&self) -> Option<Query> {
        let gauge = self.gauge.filter(Gauge::wants_a_repeat)?;
        let is_late = gauge.late_run() > 0;
        let most = gauge.floor + if is_late { Micros::there_and_back(LATE_AFTER) } else { Micros::NOISE };
        let mut quickest = self.quickest_echo.into_iter().chain(self.quickest_datagram.filter(|_| is_late));
        quickest.find(|it| it.0 <= most).map(|it| it.1)
    }

    /// Takes note of a reply, before the gauge does.
    pub fn count_reply(&mut self, query: Query, rtt: Micros) {
        self.repeated = if self.repeat() == Some(query) { self.repeated.saturating_add(1) } else { 0 };
        self.repeats =
            if query.echo || self.repeated >= ERRORS_TO_RISE { self.repeated } else { self.repeated.min(1) };
        let quickest = if query.echo { &mut self.quickest_echo } else { &mut self.quickest_datagram };
        if query.ttl == Ttl::FULL && quickest.is_none_or(|it| rtt < it.0) {
            *quickest = Some((rtt, query));
        }
    }

    pub fn has_died(&self) -> bool {
        self.echoes == Some(false)
    }

    pub fn forget_samples(&mut self) {
        (self.gauge, self.flows) = Default::default();
    }
}

/// A member can load its own router and fill its uplink, so a router that has members is never timed for others.
pub(super) fn timed_anchors(
    site: &PrefixNote,
    last_routers: &FxHashSet<Ipv4Addr>,
) -> impl Iterator<Item = Anchor> {
    site.anchors
        .iter()
        .copied()
        .filter(|anchor| site.gateway.is_none() || !last_routers.contains(&anchor.address))
}

impl Listed {
    pub(super) fn place(&mut self, key: Key) -> &mut Place {
        self.places.get_mut(&key).expect("a station lists only places that exist")
    }

    fn facts_of(&self, site: &PrefixNote) -> Facts {
        let above = self.way_out.iter().find(|router| Some(router.address) == site.last_router);
        let own = self.site.as_ref().and_then(|own| own.last_router);
        let below = site.anchors.iter().find(|router| Some(router.address) == own && site.gateway.is_some());
        let in_line = above.or(below);
        let mut routers = site.anchors.iter().map(|router| router.address).chain(site.last_router);
        Facts {
            has_gateway: site.gateway.is_some(),
            anchors: timed_anchors(site, &self.last_routers).collect(),
            last_link: Micros::there_and_back(site.last_link.unwrap_or_default()),
            slow_hop: Micros::of(site.slow_hop.unwrap_or_default()),
            in_line: in_line.map(|router| Micros::there_and_back(router.length)),
            is_below: above.is_none() && below.is_some() && site.last_link.is_some(),
            under: (site.anchors.last().filter(|_| timed_anchors(site, &self.last_routers).next().is_none()))
                .map(|router| (router.address, Micros::there_and_back(router.length))),
            shares_anchor: site.anchors.iter().any(|it| Some(it.address) == self.exit.anchor),
            is_inside: in_line.is_some() || routers.any(|router| Some(router) == self.exit.router),
        }
    }

    /// Whether the way to the member stays behind this host's own router.
    pub(super) fn is_next_door(&self, address: Ipv4Addr, site: &PrefixNote) -> bool {
        let shares_router = |own: &PrefixNote| {
            (own.pinned && own.prefix == site.prefix)
                || (own.last_router.is_some() && own.last_router == site.last_router)
        };
        address.is_loopback() || address == *self.source.ip() || self.site.as_ref().is_some_and(shares_router)
    }

    /// Brings the places into line with the roster. One whose facts are the same keeps what has been measured, and
    /// any other keeps what has been found against it.
    pub(super) fn regroup(&mut self) {
        let roster = self.roster.clone();
        let mut groups: FxHashMap<Key, (Facts, SmallVec<[NodeId; 8]>)> = FxHashMap::default();
        let mut by_router: FxHashMap<Ipv4Addr, Key> = FxHashMap::default();
        self.peers.resize(self.peers.len().max(roster.id_limit()), Default::default());
        self.peers.iter_mut().for_each(|peer| (peer.place, peer.is_next_door) = (None, false));
        for member in roster.members().filter(|member| Some(member.id) != self.me) {
            let (id, address) = (member.id, *member.address.ip());
            let is_wanted = self.me.is_some() || self.peers[id.index()].is_followed;
            let Some(site) = roster.site(id).filter(|_| is_wanted) else { continue };
            if self.is_next_door(address, site) {
                self.peers[id.index()].is_next_door = true;
                continue;
            }
            let (facts, own) = (self.facts_of(site), site.gateway.unwrap_or(address));
            let router = site.last_router.filter(|_| facts.has_gateway);
            let shared = router.map(|router| *by_router.entry(router).or_insert(own));
            // With no anchor, a place for each subnet would cost every sender a trace for each. Audits compare those.
            let shared = shared.filter(|_| facts.anchors.is_empty());
            let key =
                shared.filter(|key| groups.get(key).is_some_and(|it| it.0.are_like(&facts))).unwrap_or(own);
            let slow_hop = facts.slow_hop;
            let (facts, members) = groups.entry(key).or_insert_with(|| (facts, SmallVec::new()));
            facts.slow_hop = facts.slow_hop.max(slow_hop);
            members.push(id);
            self.peers[id.index()].place = Some(key);
        }
        let is_gone = |(key, place): &(&Key, &Place)| groups.get(key).is_none_or(|it| it.0 != place.facts);
        let is_new = |(key, (facts, _)): &(&Key, &(Facts, _))| {
            let first = |facts: &Facts| facts.anchors.first().map(|it| it.address);
            !self.places.is_empty() && self.places.get(key).is_none_or(|it| first(&it.facts) != first(facts))
        };
        let (new, mut kept) = (Vec::from_iter(groups.iter().filter(is_new).map(|it| *it.0)), Vec::new());
        let firsts = Vec::from_iter(self.places.iter().map(|(&key, it)| (key, it.members[0])));
        for key in self.places.iter().filter(is_gone).map(|it| *it.0).collect::<Vec<_>>() {
            kept.extend(self.keep_finding(key));
            self.forget_finding(key);
            self.set_anchor(key, Place::CLOSED);
            self.places.remove(&key);
            self.sweeps.gateways.remove(key);
            self.sweeps.traces.remove(key);
        }
        for (key, (facts, members)) in groups {
            match self.places.get_mut(&key) {
                Some(place) => place.members = members,
                None => self.add_place(key, facts, members),
            }
        }
        self.link_places(&by_router);
        self.link_subnets(&by_router);
        let traced = self.places.values().filter(|place| place.facts.anchors.is_empty()).count();
        self.pace.traced_share = traced as f64 / self.places.len().max(1) as f64;
        self.recount();
        for (key, old) in firsts {
            self.pass_on_words(key, old);
        }
        for key in new {
            self.await_watchers_of(key);
        }
        for finding in kept {
            self.uphold(finding);
        }
        self.draw_watchers();
    }

    fn link_places(&mut self, by_router: &FxHashMap<Ipv4Addr, Key>) {
        let upper = |place: &Place| {
            by_router.get(&place.facts.under?.0).copied().filter(|it| self.places[it].facts.under.is_none())
        };
        let links: Vec<_> = self.places.iter().map(|(&key, place)| (key, upper(place))).collect();
        self.places.values_mut().for_each(|place| place.lower.clear());
        for (key, upper) in links {
            self.place(key).upper = upper;
            upper.into_iter().for_each(|upper| self.place(upper).lower.push(key));
        }
    }

    fn add_place(&mut self, key: Key, facts: Facts, members: SmallVec<[NodeId; 8]>) {
        let place = Place {
            facts,
            members,
            first_subnet: None,
            other_subnets: 0,
            anchor: Place::CLOSED,
            station: None,
            upper: None,
            lower: Vec::new(),
            gateway: Least::default(),
            flows: Rare::default(),
            depth: None,
            by_echo: true,
            answered_echo: None,
            hint: None,
            turns: 0,
            misses: 0,
            heard_at: Instant::ZERO,
            way: None,
            is_past_a_router: None,
            traced_depth: None,
            hidden: None,
            left_at: None,
            awaits_a_hop: false,
            fall: Fall::default(),
            finding: Finding::default(),
            rivals: Rare::default(),
            trace: None,
            awaits_trace: false,
            was_refused: false,
            has_looped: false,
            short_traces: 0,
            afresh_at: Instant::ZERO,
            doubt_at: Instant::ZERO,
            caps_until: 0,
            is_hastened: false,
            standing: Default::default(),
        };
        self.places.insert(key, place);
        self.sweeps.gateways.insert(self.now, self.rng.random(), key);
        self.use_anchor(key, 0);
        if self.has_started {
            self.hasten_gateway(key, self.pace.joiner_spread());
            let station = self.places[&key].station.filter(|it| self.stations[it].gauge.is_none());
            station.into_iter().for_each(|station| self.hasten_station(station, self.pace.joiner_spread()));
        }
    }

    /// Times the place at its `nth` anchor, or if there is none by a trace.
    pub(super) fn use_anchor(&mut self, key: Key, nth: u8) {
        let facts = &self.places[&key].facts;
        // With no gateway to trace to, its anchors are all that can be tried.
        let nth = if usize::from(nth) < facts.anchors.len() || facts.has_gateway { nth } else { 0 };
        self.set_anchor(key, nth);
        let place = self.place(key);
        if place.anchor().is_none() {
            return self.want_trace(key);
        }
        (place.way, place.hidden, place.fall, place.awaits_a_hop) = Default::default();
        self.end_tracing(key);
    }

    /// The anchor has answered, so the places that gave it up for its silence are timed at it again.
    pub(super) fn return_to(&mut self, anchor: Key) {
        let given_up = |&key: &Key| {
            let place = &self.places[&key];
            Some((key, (0..place.anchor).zip(&place.facts.anchors).find(|it| it.1.address == anchor)?.0))
        };
        for (key, nth) in self.stations[&anchor].capped.iter().filter_map(given_up).collect::<Vec<_>>() {
            self.use_anchor(key, nth);
            self.review_place(key);
        }
    }

    /// No station that the place needs both before and after is closed in between, which would lose its samples.
    fn set_anchor(&mut self, key: Key, nth: u8) {
        let others = |place: &Place| place.other_anchors().map(|it| it.address).collect::<Vec<_>>();
        let old = others(self.place(key));
        self.place(key).anchor = nth;
        for station in others(self.place(key)) {
            self.open_station(station).capped.push(key);
        }
        self.time_at(key, self.places[&key].anchor().map(|anchor| anchor.address));
        for station in old {
            self.leave_station(station, key, |station| &mut station.capped);
        }
    }

    /// Moves the place to another station.
    pub(super) fn time_at(&mut self, key: Key, station: Option<Key>) {
        let old = std::mem::replace(&mut self.place(key).station, station);
        if old != station {
            self.place(key).rivals = Rare::default();
            station.into_iter().for_each(|station| self.open_station(station).places.push(key));
            old.into_iter().for_each(|old| self.leave_station(old, key, |station| &mut station.places));
        }
    }

    pub(super) fn open_station(&mut self, key: Key) -> &mut Station {
        if !self.stations.contains_key(&key) {
            self.sweeps.stations.insert(self.now, self.rng.random(), key);
        }
        self.stations.get_or_default(key)
    }

    /// A station lasts while a place needs it.
    pub(super) fn leave_station(
        &mut self,
        key: Key,
        place: Key,
        list: impl Fn(&mut Station) -> &mut Vec<Key>,
    ) {
        let Some(station) = self.stations.get_mut(&key) else { return };
        if let Some(nth) = list(station).iter().position(|&it| it == place) {
            list(station).remove(nth);
        }
        if station.places.is_empty() && station.capped.is_empty() {
            self.stations.remove(&key);
            self.sweeps.stations.remove(key);
        }
    }
}
