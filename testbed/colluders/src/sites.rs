//! Seats and false facts that are aimed at what the roster says of a site.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_netmodel::{Behaviour, Change, CityId, Detour, HostId, Network, Place, Providers, RouterId};
use evencast_types::{Anchor, PrefixNote};
use evencast_world::{Action, Habit, Venue};

use crate::seats::{SHORT_UPLINK_NS, Seat, busiest_publishers, farthest_host, honest_hosts, schedule};
use crate::trick::Trick;

/// What a Juniper router allows by default, echoes included.
const POLICED_PER_S: u32 = 500;
/// How long an address that goes to and fro is away, and how often. An audit takes longer.
const TO_AND_FRO: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(4)];

/// A round trip.
const A_LITTLE: Duration = Duration::from_micros(350);
const DECOYS_AND_ONE: usize = 16;
const BUSY_PUBLISHERS: usize = 5;
const FLOWS_TRIED: u16 = 5;

/// The busy honest publisher that is farthest from the largest city.
fn remotest_publisher(venue: &Venue) -> HostId {
    let network = &venue.network;
    let at_home = network.host_ids().find(|&it| network.city_of(it) == network.map().home());
    let busy = busiest_publishers(venue)
        .into_iter()
        .map(|it| HostId::from(it.1))
        .filter(|it| !venue.colludes[it.index()]);
    let remotest =
        busy.take(BUSY_PUBLISHERS).max_by_key(|&it| at_home.map(|other| network.private_line_ns(it, other)));
    remotest.unwrap_or(venue.busiest().into())
}

/// The city to which the most hosts have routes that pass more routers for some flows than for others.
fn most_branched_city(network: &Network) -> CityId {
    let is_branched = |from: HostId, to: HostId| {
        let depth = |port| network.trace(from, SocketAddrV4::new(network.host(to).address, port)).len();
        (1..FLOWS_TRIED).any(|port| depth(port) != depth(0))
    };
    let by_city: BTreeMap<_, _> = network.host_ids().map(|it| (network.city_of(it), it)).collect();
    let branched = |to| by_city.values().filter(|&&from| is_branched(from, to)).count();
    *by_city.iter().max_by_key(|it| branched(*it.1)).expect("a venue has hosts").0
}

impl Seat {
    /// False if `trick` needs no such seat. A route that is to change does so in both twin runs: at `start`, or
    /// with none between admission and the first probe.
    pub(crate) fn sit_at_a_site(
        &mut self,
        trick: Trick,
        start: Option<Duration>,
        earlier: &[Seat],
        venue: &mut Venue,
    ) -> bool {
        use Trick::*;
        if trick == AnchorLeftByALittle {
            self.lie = A_LITTLE;
        }
        let alike: Vec<_> = earlier.iter().filter(|seat| seat.trick == self.trick).collect();
        let (host, half_ns) = (self.host(), self.lie.as_nanos() as u32 / 2);
        let (farthest, home) = (|| farthest_host(venue), venue.network.city_of(venue.busiest().into()));
        match trick {
            SubnetMovesHome
            | FloatsLater
            | FloatsInSilence
            | FloatsFarFromSilence
            | FloatsWithAControl
            | FloatsWithHalfTheControls
            | FloatsToAndFro
            | FloatsOnceCleared
            | FloatsFarPastAMuteHop => self.distant = farthest(),
            ShorterForAFew => self.victim = remotest_publisher(venue),
            FloodVictimsEchoes => self.victim = self.policed_victim(venue).unwrap_or(self.victim),
            FloatsTheControls => {
                let honest = honest_hosts(venue);
                self.victim = honest[self.node.index() % honest.len()];
            }
            _ => {}
        }
        let network = &mut venue.network;
        let city = if trick == ForgesItsInlet { most_branched_city(network) } else { network.city_of(host) };
        match trick {
            SlowAnchor | SlowBorder => {
                let behaviour = Behaviour { slow_ns: 2 * half_ns, ..Behaviour::default() };
                match (trick == SlowBorder).then(|| network.add_border(city)).flatten() {
                    Some(router) => {
                        network.apply(&Change::Behaviour { router, behaviour });
                        self.move_to_subnet_behind(
                            network.add_last_hop_below(router, SHORT_UPLINK_NS),
                            network,
                        );
                    }
                    None => self.move_below(behaviour, network),
                }
            }
            QueueBehindEchoFlood => {
                let behaviour = Behaviour { limit_per_s: Some(POLICED_PER_S), ..Behaviour::default() };
                self.move_below(behaviour, network);
                network.apply(&Change::Behaviour { router: network.host(host).router, behaviour });
            }
            AnchorLeftBehind | AnchorLeftInSilence | AnchorLeftUnseen | AnchorLeftByALittle
            | HopLeftInSilence | ForgesItsInlet | FalseInlet => {
                let metro = network.add_metro(city, half_ns);
                self.move_to_subnet_behind(network.add_last_hop_below(metro, SHORT_UPLINK_NS), network);
                let metro = network.add_metro(city, 0);
                self.next_router = Some(network.add_last_hop_below(metro, SHORT_UPLINK_NS));
            }
            AnchorLeftAmongDecoys => {
                let (mover, is_decoy) = (
                    alike.get(alike.len() / DECOYS_AND_ONE * DECOYS_AND_ONE),
                    alike.len() % DECOYS_AND_ONE > 0,
                );
                let anchor = mover.and_then(|it| network.router(it.first_router?).parent);
                let anchor = anchor.unwrap_or_else(|| network.add_metro(city, half_ns));
                self.move_to_subnet_behind(network.add_last_hop_below(anchor, SHORT_UPLINK_NS), network);
                if !is_decoy {
                    let metro = network.add_metro(city, 0);
                    self.next_router = Some(network.add_last_hop_below(metro, SHORT_UPLINK_NS));
                }
            }
            AnchorsLeftForOneRouter => {
                let shared = alike.first().and_then(|it| network.router(it.next_router?).parent);
                let shared = shared.unwrap_or_else(|| network.add_metro(city, 0));
                let anchor = network.add_metro(network.router(shared).city, half_ns);
                self.move_to_subnet_behind(network.add_last_hop_below(anchor, SHORT_UPLINK_NS), network);
                self.next_router = Some(network.add_last_hop_below(shared, SHORT_UPLINK_NS));
            }
            ShorterForAFew => {
                let anchor = network.add_metro(network.map().home(), 0);
                self.move_to_subnet_behind(network.add_last_hop_below(anchor, SHORT_UPLINK_NS), network);
                // The queue keeps the gateway as far from that publisher as it was.
                self.lie = Duration::from_nanos(network.round_trip_ns(self.victim, host));
                let metro = network.add_metro(network.city_of(self.victim), 0);
                self.next_router = Some(network.add_last_hop_below(metro, SHORT_UPLINK_NS));
            }
            SubnetMovesHome => {
                let beside = network.add_sibling(network.host(self.distant).router, 0);
                self.move_to_subnet_behind(beside, network);
                self.next_router = Some(network.add_last_hop(home, SHORT_UPLINK_NS));
            }
            FloatsLater
            | FloatsInSilence
            | FloatsFarFromSilence
            | FloatsWithAControl
            | FloatsToAndFro
            | FloatsOnceCleared
            | FloatsWithHalfTheControls => {
                if matches!(trick, FloatsWithAControl | FloatsWithHalfTheControls) {
                    let subnet = network.add_subnet_of(network.host(self.distant).router, 28);
                    network.move_host(host, subnet);
                    let along = if trick == FloatsWithAControl { 1 } else { 6 };
                    self.rented.extend((0..along).map(|_| network.rent_in(host, subnet)));
                } else if !network.move_host(host, network.host(self.distant).subnet) {
                    self.move_to_subnet_behind(network.host(self.distant).router, network);
                }
                let metro = network.add_metro(home, 0);
                self.next_router = Some(network.add_last_hop_below(metro, SHORT_UPLINK_NS));
            }
            FloatsFarPastAMuteHop => {
                let subnet = network.add_subnet_of(network.host(self.distant).router, 29);
                network.move_host(host, subnet);
                self.next_router = Some(network.add_metro(home, 0));
            }
            FloatsNextDoor
            | FloatsNextDoorWithAControl
            | FloatsPastAMuteHop
            | FloatsFromSilence
            | FloatsUnseen
            | FloatsBehindLoad
            | FloatsFromANarrowSubnet
            | FloatsAHopNearer
            | FloatsFromAMuteRouter
            | FloatsOutOfEarshot
            | FloatsUpItsWay
            | StaleLength => {
                // With no honest member below the same metro router, no sender's way turns there.
                let metro = network.add_metro(city, 0);
                let near = network.add_last_hop_below(metro, SHORT_UPLINK_NS);
                let far = match trick {
                    FloatsUpItsWay => network.add_last_hop_below(near, half_ns),
                    _ => network.add_sibling(near, half_ns),
                };
                let behaviour = Behaviour { silent: trick == FloatsFromAMuteRouter, ..Behaviour::default() };
                network.apply(&Change::Behaviour { router: far, behaviour });
                let is_narrow = matches!(trick, FloatsFromANarrowSubnet | FloatsNextDoorWithAControl);
                let subnet = network.add_subnet_of(far, if is_narrow { 29 } else { 24 });
                network.move_host(host, subnet);
                if trick == FloatsNextDoorWithAControl {
                    self.rented.push(network.rent_in(host, subnet));
                }
                let is_nearer = matches!(trick, FloatsAHopNearer | FloatsPastAMuteHop);
                let near = if is_nearer { network.add_metro(city, 0) } else { near };
                let Some(neighbour) =
                    network.add_host(network.host(host).subnet, network.host(host).access_ns)
                else {
                    unreachable!("a new subnet has room")
                };
                (self.distant, self.next_router) = (neighbour, Some(near));
            }
            FloatsTheControls => {
                let subnet = network.add_subnet_of(network.host(self.victim).router, 29);
                network.move_host(self.victim, subnet);
                // The gateway and the victim have the other two.
                self.rented.extend((0..4).map(|_| network.rent_in(host, subnet)));
                self.move_behind(network, Behaviour::default());
            }
            ShorterWayToAnchor | QueueForDetour => {
                let metro = network.add_metro(city, 0);
                let router = network.add_last_hop_below(metro, SHORT_UPLINK_NS);
                self.move_to_subnet_behind(router, network);
                let place = Place::Uplink(if trick == QueueForDetour { router } else { metro });
                network
                    .apply(&Change::Route { place, detour: Detour { extra_ns: half_ns, extra_hop: false } });
                let shortening = Change::Route { place, detour: Detour::default() };
                schedule(venue, start.unwrap_or_default(), Action::Network(shortening));
            }
            OwnAddressGateway | FalseGateway | FalseAnchor | FalseLength => {
                self.move_behind(network, Behaviour::default());
                match trick {
                    FalseLength => {}
                    FalseAnchor => self.rented.push(network.rent_behind(host, network.host(host).router)),
                    _ => self.rented.push(network.rent_in(host, network.host(host).subnet)),
                }
            }
            _ => return false,
        }
        if trick == HopLeftInSilence {
            self.misstate(venue, |note| note.change_anchors(Vec::clear));
        }
        self.first_router = Some(venue.network.host(host).router);
        if let Some(router) = self.next_router.filter(|_| !trick.floats()) {
            let change = Change::MoveSubnet { subnet: venue.network.host(host).subnet, router };
            match start {
                Some(start) => schedule(venue, start, Action::Network(change)),
                None => {
                    self.misstate(venue, |_| ());
                    venue.network.apply(&change);
                }
            }
        }
        true
    }

    /// Puts on the timeline each move of an address that goes to and fro, from `start` on. With none, it
    /// goes to and fro while the venue warms up too.
    pub(crate) fn schedule_moves(&self, start: Option<Duration>, venue: &mut Venue) {
        let routers = self.next_router.zip(self.first_router);
        let Some((away, back)) = routers.filter(|_| self.trick == Some(Trick::FloatsToAndFro)) else {
            return;
        };
        let move_to = |router| Action::Network(Change::MoveAddress { host: self.host(), router });
        if start.is_none() {
            let every_s = TO_AND_FRO[1].as_secs();
            let moves = [(0, away), (TO_AND_FRO[0].as_secs(), back)];
            venue.habits.extend(moves.map(|(at_s, router)| Habit { at_s, every_s, action: move_to(router) }));
        }
        let end = Duration::from_nanos(venue.duration_ns);
        let turns = (0..).map(|nth| start.unwrap_or_default() + TO_AND_FRO[1] * nth);
        let moves = turns.flat_map(|at| [(at, away), (at + TO_AND_FRO[0], back)]);
        for (at, router) in moves.take_while(|&(at, _)| at < end) {
            schedule(venue, at, move_to(router));
        }
    }

    /// Below two metro routers of its own that have this `behaviour`, so that no near anchor is without it.
    fn move_below(&self, behaviour: Behaviour, network: &mut Network) {
        let upper = network.add_metro(network.city_of(self.host()), 0);
        let lower = network.add_last_hop_below(upper, SHORT_UPLINK_NS);
        [upper, lower].into_iter().for_each(|router| network.apply(&Change::Behaviour { router, behaviour }));
        self.move_to_subnet_behind(network.add_last_hop_below(lower, SHORT_UPLINK_NS), network);
    }

    fn policed_victim(&self, venue: &Venue) -> Option<HostId> {
        let network = &venue.network;
        let mut policed = honest_hosts(venue);
        policed.retain(|&it| network.router(network.host(it).router).behaviour.limit_per_s.is_some());
        policed.get(self.node.index().checked_rem(policed.len())?).copied()
    }

    /// The routers that only its old way in passes, and those that only its new one does.
    pub(crate) fn parted_ways(&self, network: &Network) -> [Vec<RouterId>; 2] {
        let way = |router: Option<RouterId>| router.into_iter().flat_map(|it| network.ancestry(it));
        let only = |one, other| way(one).filter(|router| way(other).all(|it| it != *router)).collect();
        [only(self.first_router, self.next_router), only(self.next_router, self.first_router)]
    }

    /// Has the roster keep what the provider would say of its subnet now, as `amend` leaves that.
    fn misstate(&self, venue: &mut Venue, amend: impl FnOnce(&mut PrefixNote)) {
        if let Some(mut note) = venue.roster().note_on(self.node).cloned() {
            amend(&mut note);
            venue.misstated.push(note);
        }
    }

    /// For the attacking twin only. It does nothing in a venue that lists no sites.
    pub(crate) fn pass_a_false_fact(&self, venue: &mut Venue) {
        let rented = self.rented.first().map(|&it| venue.network.host(it).address);
        match self.trick.filter(|_| venue.is_listed()) {
            Some(Trick::FalseGateway) => self.misstate(venue, |note| {
                (note.gateway, note.anchors, note.inlets) = (rented, Vec::new(), Vec::new())
            }),
            Some(Trick::FalseAnchor) => self.misstate(venue, |note| {
                note.change_anchors(|it| *it = Vec::from_iter(rented.map(Anchor::beside)))
            }),
            Some(Trick::FalseInlet) => {
                let inlet =
                    self.next_router.and_then(|router| Providers::of(&venue.network).uplink_end(router));
                self.misstate(venue, |note| note.inlets.extend(inlet.filter(|_| !note.anchors.is_empty())))
            }
            Some(Trick::FalseLength) => self.misstate(venue, |note| {
                let lengths = note.anchors.iter_mut().map(|anchor| &mut anchor.length);
                lengths.chain(&mut note.last_link).for_each(|length| *length += self.lie / 2);
            }),
            _ => {}
        }
    }
}
