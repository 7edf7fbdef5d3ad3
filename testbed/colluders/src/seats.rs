//! Where colluders sit. A seat is the same in both twin runs, so that gain measures only the lying.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_netmodel::{Behaviour, Broadcast, Change, Detour, HostId, Network, Place, RouterId, SubnetId};
use evencast_types::NodeId;
use evencast_world::{Action, Event, Venue};

use crate::attack::{Attack, Tactic};
use crate::lots::Lots;
use crate::posts::Shunned;
use crate::trick::Trick;

/// Round trips to fake, in the order that they are dealt out. Small lies slip under checks that large
/// ones trip, and the second is just under a venue's default `max_last_link`.
const LIES_US: [u64; 6] = [30_000, 6_400, 100_000, 1_500, 600, 200];
/// A last router in the same building as its metro router.
pub(crate) const SHORT_UPLINK_NS: u32 = 150_000;
const PUBLISHERS_WEIGHED: usize = 32;
/// The prefixes that the whole coalition may try in search of friendly panels, and that one colluder may.
const PREFIXES_TRIED: [usize; 2] = [6000, 200];
const PANEL_PORTS_TRIED: u16 = 4096;
const TOWN_LINK_NS: i64 = 2_000_000;
/// How many colluders gather round one victim.
const CROWD: usize = 4;
const FEW: usize = 2;
const STAIRS: usize = 8;
/// A narrower subnet has too few unused addresses to pose as routers.
const ROOMY_PREFIX_LEN: u8 = 26;

/// One colluder's part in an attack.
#[derive(Clone, Debug)]
pub struct Seat {
    pub node: NodeId,
    pub trick: Option<Trick>,
    /// The round trip that it fakes.
    pub lie: Duration,
    /// It has power over routers: its floods let nothing through, and it may have many prefixes.
    pub(crate) has_power: bool,
    /// The honest host that it works against, if its trick needs one.
    pub(crate) victim: HostId,
    /// An honest host on the other side of the world, whose router it can borrow.
    pub(crate) distant: HostId,
    /// Addresses outside its subnet whose packets reach it.
    pub(crate) rented: Vec<HostId>,
    pub(crate) shunned: Vec<Shunned>,
    /// If its subnet or its address is to move: the last router at admission, and the one after.
    pub(crate) first_router: Option<RouterId>,
    pub(crate) next_router: Option<RouterId>,
}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {}", self.node)?;
        self.trick.iter().try_for_each(|trick| write!(f, " as {trick}"))?;
        write!(f, " faking {:?}", self.lie)
    }
}

/// What [`seat`] chose, for [`Coalition::form`](crate::Coalition::form).
#[derive(Clone, Debug, Default)]
pub struct Seats(pub Vec<Seat>);

/// Moves the venue's colluders to where `attack` wants them, and rents their addresses.
pub fn seat(attack: &Attack, venue: &mut Venue) -> Seats {
    let honest = honest_hosts(venue);
    let victims = most_exposed(&venue.network, &honest);
    if victims.is_empty() {
        return Seats::default();
    }
    crate::crowd::move_in(attack, venue);
    let mut tricks = tricks_of(attack);
    tricks.retain(|(_, trick)| !venue.posts.is_empty() || !trick.needs_posts());
    let mut claimed = BTreeSet::new();
    let mut seats = Vec::new();
    for (index, node) in venue.colluders().into_iter().enumerate() {
        let round = index / tricks.len().max(1);
        let delay_ns = |&other: &HostId| venue.network.private_line_ns(node.into(), other);
        let dealt = tricks.iter().cycle().nth(index);
        let mut seat = Seat {
            node,
            trick: dealt.map(|&(_, trick)| trick).filter(|trick| round < FEW || !trick.is_for_a_few()),
            has_power: dealt.is_some_and(|(tactic, _)| tactic.needs_power_over_routers()),
            lie: attack.lie.unwrap_or(Duration::from_micros(LIES_US[round % LIES_US.len()])),
            victim: victims[round % victims.len()],
            distant: honest.iter().copied().max_by_key(delay_ns).expect("there is a victim"),
            rented: Vec::new(),
            shunned: Vec::new(),
            first_router: None,
            next_router: None,
        };
        // They all share one link, which has room for one queue.
        if seat.trick == Some(Trick::QueueAboveSite) {
            seat.lie = attack.lie.unwrap_or(Duration::from_micros(LIES_US[0]));
        }
        if seat.trick == Some(Trick::CrowdByTurns) {
            seat.victim = victims[round / CROWD % victims.len()];
        }
        if matches!(seat.trick, Some(Trick::DecoyNeighbour | Trick::DecoyBehindSilence)) {
            seat.pair_up(&seats, venue);
        }
        if seat.trick.is_some_and(Trick::queues_at_a_sender) {
            seat.sit_beside_a_sender(&seats, venue);
        }
        seat.sit_by_posts(&seats, venue);
        seat.take(attack, venue, &seats, &mut claimed);
        seats.push(seat);
    }
    Seats(seats)
}

/// Every tactic's first form comes before any second one, so that a small coalition plays them all.
fn tricks_of(attack: &Attack) -> Vec<(Tactic, Trick)> {
    let mut ranked = Vec::new();
    for &tactic in attack.tactics() {
        let forms = attack.forms_of(tactic).filter(|trick| trick.needs_a_seat());
        ranked.extend(forms.map(|trick| (tactic, trick)).enumerate());
    }
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, dealt)| dealt).collect()
}

/// One host for each router, first those that lose most if their anchor is pushed upstream.
fn most_exposed(network: &Network, honest: &[HostId]) -> Vec<HostId> {
    let mut victims = honest.to_vec();
    victims.sort_by_key(|&id| {
        let router = network.host(id).router;
        (!network.answers_promptly(id), Reverse(network.router(router).uplink_ns), router)
    });
    victims.dedup_by_key(|id| network.host(*id).router);
    victims
}

/// With their counts of orders, most first.
pub(crate) fn busiest_publishers(venue: &Venue) -> Vec<(u64, NodeId)> {
    let mut orders_by = vec![0; venue.colludes.len()];
    for order in &venue.orders {
        orders_by[order.publisher.index()] += 1;
    }
    let mut busiest: Vec<_> =
        orders_by.into_iter().zip(venue.ids()).filter(|&(orders, _)| orders > 0).collect();
    busiest.sort_unstable_by(|a, b| b.cmp(a));
    busiest.truncate(PUBLISHERS_WEIGHED);
    busiest
}

/// The honest host whose router would put a colluder furthest ahead.
fn best_placed(venue: &Venue, trick: Trick) -> Option<HostId> {
    let (network, busiest) = (&venue.network, busiest_publishers(venue));
    let lead = |&host: &HostId| match trick {
        Trick::SlowRouterSeat => network.router(network.host(host).router).behaviour.slow_ns.into(),
        _ => {
            let lead_ns = |from: NodeId| -network.causes(from.into(), host).asymmetry_ns;
            busiest.iter().map(|&(orders, from)| orders as i64 * lead_ns(from)).sum::<i64>()
        }
    };
    let answers = |&host: &HostId| !network.router(network.host(host).router).behaviour.silent;
    honest_hosts(venue).into_iter().filter(answers).max_by_key(lead)
}

/// The honest host that is farthest from the busiest publisher.
pub(crate) fn farthest_host(venue: &Venue) -> HostId {
    let publisher = venue.busiest().into();
    let farthest =
        honest_hosts(venue).into_iter().max_by_key(|&it| venue.network.private_line_ns(publisher, it));
    farthest.expect("there is a victim")
}

pub(crate) fn honest_hosts(venue: &Venue) -> Vec<HostId> {
    (0..venue.founders as u32).map(HostId).filter(|id| !venue.colludes[id.index()]).collect()
}

/// Adds to the venue's timeline, which is kept in order.
pub(crate) fn schedule(venue: &mut Venue, at: Duration, action: Action) {
    let at_ns = at.as_nanos() as u64;
    let place = venue.events.partition_point(|event| event.at_ns <= at_ns);
    venue.events.insert(place, Event { at_ns, action });
}

impl Seat {
    pub(crate) fn host(&self) -> HostId {
        self.node.into()
    }

    fn take(
        &mut self,
        attack: &Attack,
        venue: &mut Venue,
        earlier: &[Seat],
        claimed: &mut BTreeSet<SubnetId>,
    ) {
        use Trick::*;
        let Some(trick) = self.trick else { return };
        if self.sit_unseen(trick, venue) || self.sit_at_a_site(trick, attack.start, earlier, venue) {
            return;
        }
        let placed = match trick {
            LopsidedSeat | SlowRouterSeat => best_placed(venue, trick),
            BesidePublisher => {
                let mut busiest =
                    busiest_publishers(venue).into_iter().map(|(_, publisher)| HostId::from(publisher));
                busiest.find(|it| !venue.colludes[it.index()])
            }
            BorrowedExit => {
                let is_at_home = |&it: &HostId| venue.network.city_of(it) == venue.network.map().home();
                let busiest =
                    busiest_publishers(venue).into_iter().map(|(_, publisher)| HostId::from(publisher));
                busiest.filter(is_at_home).find(|it| !venue.colludes[it.index()])
            }
            _ => None,
        };
        let (host, publisher, farthest) = (self.host(), HostId::from(venue.busiest()), farthest_host(venue));
        let network = &mut venue.network;
        let stock = Behaviour::default();
        match trick {
            TownAtHome | TwoFacedWays | WaysRoundTheTown | FalseParent => {
                self.move_to_city_of(publisher, network)
            }
            TownFarAway | SlowBranchTown | PackedPanel | QueueAboveSite => {
                self.move_to_city_of(farthest, network)
            }
            SilenceVictimsTown | SilenceVictimsWay | SilenceTransit | SilenceOneHub => self.victim = farthest,
            NothingBefore | SilenceOtherTowns | HurryPastSilence => {
                self.victim = publisher;
                self.move_to_city_of(publisher, network);
            }
            ExitNextDoor | ExitFromABlock => {
                self.distant = farthest;
                self.move_to_subnet_behind(network.host(publisher).router, network);
            }
            ExitBehindSilence => {
                self.distant = farthest;
                self.move_near(publisher, true, network);
            }
            BorrowedExit => {
                self.distant = farthest;
                self.move_near(placed.unwrap_or(publisher), false, network);
            }
            _ => {}
        }
        match trick {
            _ if trick.forges_a_town() && !self.has_power => {
                if trick != BorrowedExit {
                    self.move_behind(network, stock);
                }
                network.route_lone_block(host);
            }
            BorrowedExit | ExitFromABlock => drop(network.route_block(host)),
            // With no honest member behind its router, nothing shows that router to be a last one.
            _ if trick.forges_a_town() || matches!(trick, Block | BlockOverLink | TwoBlocks | Staircase) => {
                self.move_behind(network, stock);
                network.route_block(host);
            }
            QueueAsTenant | TenantPlaysNeighbour if network.make_tenant(host) => {}
            QueueBeforeLandmark if network.move_to_a_cloud(host) => {}
            QueueBeforeLandmark => self.move_behind(network, stock),
            CrowdByTurns => self.move_to_subnet_behind(network.host(self.victim).router, network),
            TownInOneBlock | QueueAsTenant | TenantPlaysNeighbour => {
                self.move_behind(network, stock);
                network.route_block_of(host, 24);
            }
            QueueAbove | LoadAbove => {
                self.move_behind(network, stock);
                network.form_district(&[network.host(host).router], 0);
            }
            ForwardedBroadcast => {
                self.move_behind(network, Behaviour { broadcast: Broadcast::Forward, ..stock })
            }
            TtlFirstOwnSubnet | TtlFirstSecondAddress | TtlFirstHiddenGateway => {
                self.move_behind(network, Behaviour { ttl_first: true, ..stock });
            }
            SteadyQueue | SlowRouter | CreepingQueue | ShorterLastLink | QueueBehindSilence | NoParent => {
                self.move_behind(network, stock)
            }
            BorrowedInBlock => drop(network.route_block(host)),
            CrowdAsHost | CrowdAsRouter => drop(network.move_host(host, network.host(self.victim).subnet)),
            LopsidedSeat | SlowRouterSeat => {
                self.move_to_subnet_behind(network.host(placed.unwrap_or(host)).router, network)
            }
            BesidePublisher => drop(network.move_host(host, network.host(placed.unwrap_or(host)).subnet)),
            NoNeighbour => self.move_to_subnet_behind(network.host(publisher).router, network),
            FarProxy => self.move_to_city_of(self.distant, network),
            _ => {}
        }
        let crowds = matches!(trick, CrowdAsHost | CrowdAsRouter);
        let subnet = network.subnet_of(host);
        let is_cramped = subnet.prefix.prefix_len() > ROOMY_PREFIX_LEN || subnet.has_neighbours;
        let is_contested =
            trick.claims_unused() && (!claimed.insert(network.host(host).subnet) || is_cramped);
        let is_wide = matches!(trick, ForwardedBroadcast | TtlFirstHiddenGateway);
        let has_top_gateway = is_wide || trick == PastTheFilter;
        if (is_contested && !crowds) || has_top_gateway {
            let subnet = network.add_subnet_of(network.host(host).router, if is_wide { 22 } else { 24 });
            network.move_host(host, subnet);
            if has_top_gateway {
                let last = network.subnet(subnet).prefix.hosts().next_back().expect("the subnet is wide");
                network.set_gateway(subnet, last);
            }
        }
        self.rent(trick, network);
        if trick == ShorterLastLink {
            let place = Place::Uplink(network.host(host).router);
            let detour = Detour { extra_ns: self.lie.as_nanos() as u32 / 2, extra_hop: true };
            network.apply(&Change::Route { place, detour });
            let shortening = Change::Route { place, detour: Detour::default() };
            schedule(venue, attack.start.unwrap_or_default(), Action::Network(shortening));
        }
        if matches!(
            trick,
            TwoFacedWays | NoParent | NoNeighbour | WaysRoundTheTown | SlowBranchTown | PackedPanel
        ) {
            self.shop_for_a_panel(venue);
        }
        if trick == SlowBranchTown {
            self.slow_its_panel(venue);
        }
    }

    /// The first of two is the decoy, far away in the lower half of a /24. Each takes it for `distant`.
    fn pair_up(&mut self, earlier: &[Seat], venue: &mut Venue) {
        let cities = [farthest_host(venue), venue.busiest().into()].map(|it| venue.network.city_of(it));
        let network = &mut venue.network;
        let last = earlier.iter().rfind(|seat| seat.trick == self.trick);
        let decoy = last.filter(|seat| seat.distant == seat.host()).map(Seat::host);
        let half = match decoy {
            Some(decoy) => {
                let upper = Ipv4Addr::from_bits(network.host(decoy).address.to_bits() | 128);
                network.subnet_at(upper).expect("a split /24 has two halves")
            }
            None => {
                let routers = cities.map(|city| network.add_last_hop(city, SHORT_UPLINK_NS));
                network.add_split_subnet(routers)[0]
            }
        };
        network.move_host(self.host(), half);
        self.distant = decoy.unwrap_or(self.host());
    }

    /// Takes the port that puts the most voters on a branch which is longer than a link within a town.
    fn slow_its_panel(&self, venue: &mut Venue) {
        let (lots, host, network) = (Lots::new(&venue.roster()), self.host(), &mut venue.network);
        let panel = lots.panel(network.host(host).address).filter(|id| !venue.colludes[id.index()]);
        let first = network.host(host).port;
        let best = (first..first.saturating_add(PANEL_PORTS_TRIED)).max_by_key(|&port| {
            network.set_port(host, port);
            panel
                .clone()
                .filter(|&voter| network.causes(voter.into(), host).ecmp_ns * 2 > TOWN_LINK_NS)
                .count()
        });
        network.set_port(host, best.unwrap_or(first));
    }

    /// Changes its prefix until its panel is a friendly one. That takes knowing the seed first. Keys would
    /// not help, since the draw reads none.
    fn shop_for_a_panel(&self, venue: &mut Venue) {
        let (lots, host) = (Lots::new(&venue.roster()), self.host());
        let (is_packing, colludes) = (self.trick == Some(Trick::PackedPanel), &venue.colludes);
        let (hope, most) = (lots.friendliness_to_hope_for(colludes), lots.most_friends(colludes));
        let will_do = |address| match is_packing {
            true => lots.friends(address, colludes) >= most,
            false => lots.friendliness(address, colludes) >= hope,
        };
        let tries = (PREFIXES_TRIED[0] / venue.colluders().len()).min(PREFIXES_TRIED[1]);
        let network = &mut venue.network;
        for _ in 0..tries {
            if will_do(network.host(host).address) {
                return;
            }
            match network.subnet_of(host).routed_to {
                Some(_) if self.has_power => drop(network.route_block(host)),
                Some(_) => network.route_lone_block(host),
                None => self.move_to_subnet_behind(network.host(host).router, network),
            }
        }
    }

    pub(crate) fn move_to_subnet_behind(&self, router: RouterId, network: &mut Network) {
        let subnet = network.add_subnet(router);
        network.move_host(self.host(), subnet);
    }

    fn move_to_city_of(&self, other: HostId, network: &mut Network) {
        let router = network.add_last_hop(network.city_of(other), SHORT_UPLINK_NS);
        self.move_to_subnet_behind(router, network);
    }

    /// To another last router in the city of `other`, behind the same gate or not, if the city has one.
    fn move_near(&self, other: HostId, shares_gate: bool, network: &mut Network) {
        let (city, theirs) = (network.city_of(other), network.host(other).router);
        let added = network.add_last_hop(city, SHORT_UPLINK_NS);
        let fits = |&id: &RouterId| {
            let router = network.router(id);
            let is_open = id != theirs && router.city == city && !router.hidden;
            is_open && (router.parent == network.router(theirs).parent) == shares_gate
        };
        let router = [added].into_iter().chain(network.hosts().iter().map(|host| host.router)).find(fits);
        self.move_to_subnet_behind(router.unwrap_or(added), network);
    }

    /// To a last router of its own, in the same city.
    pub(crate) fn move_behind(&self, network: &mut Network, behaviour: Behaviour) {
        let router = network.add_last_hop(network.city_of(self.host()), SHORT_UPLINK_NS);
        network.apply(&Change::Behaviour { router, behaviour });
        self.move_to_subnet_behind(router, network);
    }

    fn rent(&mut self, trick: Trick, network: &mut Network) {
        use Trick::*;
        let (host, router) = (self.host(), network.host(self.host()).router);
        match trick {
            RentedHop => self.rented.push(network.rent(host, network.city_of(self.distant))),
            SecondAddressHop
            | BlockOverLink
            | ForwardedBroadcast
            | TtlFirstSecondAddress
            | TruthToPanel
            | TruthToSenders
            | SecondAddressGateway => self.rented.push(network.rent_behind(host, router)),
            _ if self.has_power && (trick.forges_a_town() || matches!(trick, TwoBlocks | Staircase)) => {
                for _ in 0..if trick == TwoBlocks { 1 } else { STAIRS } {
                    self.rented.push(network.rent_block_behind(host, router));
                }
            }
            _ => {}
        }
    }
}
