//! The colluders of one run, and what they do to the network around them.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_netmodel::{Behaviour, Change, HostId, Network, RouterId};
use evencast_proto::{Conduct, SecretKey, Suite};
use evencast_types::{Member, NodeId, Roster};
use evencast_world::{Action, Event, Venue};

use crate::attack::{Attack, Tactic};
use crate::conduct::Cheat;
use crate::hints::FalseWitness;
use crate::host::Host;
use crate::liar::Liar;
use crate::lots::Lots;
use crate::seats::{Seat, Seats, busiest_publishers, schedule};
use crate::story::Story;
use crate::trick::Trick;

/// Enough to put the eight or so busiest publishers all on their quick branch.
const PORTS_TRIED: u16 = 256;
/// Just enough to make a link look like one between towns.
const SMALL_QUEUE_NS: u32 = 3_000_000;
/// Longer than a sender waits for any reply.
const OUT_OF_EARSHOT_NS: u32 = 1_100_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Honest,
    ColdStart,
    /// The timeline has said so. A route that was to shorten has done so by now.
    Signalled,
}

/// What the colluders agreed beforehand. Only the stage changes, and only between a driver's steps.
pub(crate) struct Plot {
    pub attack: Attack,
    pub network: Network,
    pub roster: Arc<Roster>,
    pub stories: BTreeMap<NodeId, Story>,
    pub secrets: BTreeMap<NodeId, SecretKey>,
    pub lots: Lots,
    /// The honest member that publishes most.
    pub busiest: NodeId,
    stage: AtomicU8,
}

impl Plot {
    pub fn plays(&self, tactic: Tactic) -> bool {
        self.attack.has(tactic) && self.stage() != Stage::Honest
    }

    /// Whether any colluder has this trick. One that needs votes has the whole coalition's.
    pub fn deals(&self, trick: Trick) -> bool {
        self.stories.values().any(|story| story.seat().trick == Some(trick))
    }

    pub fn stage(&self) -> Stage {
        [Stage::Honest, Stage::ColdStart, Stage::Signalled][usize::from(self.stage.load(Ordering::Relaxed))]
    }
}

#[derive(Clone)]
pub struct Coalition(Arc<Plot>);

impl Coalition {
    /// For the attacking twin only, after [`seat`](crate::seat). It adds the colluders' floods and
    /// claims to the venue's network, or to its timeline if they start later.
    pub fn form(attack: &Attack, venue: &mut Venue, seats: Seats) -> Self {
        let start = attack.start.unwrap_or_default();
        let shortens = seats.0.iter().any(|seat| seat.trick.is_some_and(Trick::awaits_a_shortening));
        if attack.start.is_some() || shortens {
            schedule(venue, start, Action::Attack(Some(attack.to_string())));
        }
        let switch = |event: &Event| match &event.action {
            Action::Attack(name) => Some((Duration::from_nanos(event.at_ns), name.is_some())),
            _ => None,
        };
        let mut switches: Vec<_> = venue.events.iter().filter_map(switch).collect();
        switches.dedup();
        let calm = venue.network.clone();
        for seat in &seats.0 {
            seat.pass_a_false_fact(venue);
            seat.schedule_queue(calm.host(seat.host()).router, start, venue);
            seat.schedule_moves(attack.start, venue);
            match seat.trick {
                Some(Trick::QuickestPort) => pick_port(venue, seat.host()),
                // A post that is gone from the first is simply a metro without one.
                Some(Trick::FloodNearestPost) => seat.shunned.iter().for_each(|post| {
                    schedule(venue, start, Action::Network(Change::HostLoss { host: post.host, loss: 1.0 }));
                }),
                _ => {}
            }
            let waits = attack.start.is_some() || seat.trick.is_some_and(Trick::awaits_a_shortening);
            if !waits {
                changes(seat, &calm, true).for_each(|change| venue.network.apply(&change));
            }
            // A signal that only says when routes shorten must not repeat what is in force.
            for &(at, on) in switches.iter().skip(usize::from(shortens && !waits)) {
                changes(seat, &calm, on).for_each(|change| schedule(venue, at, Action::Network(change)));
            }
        }
        let (mut network, roster) = (venue.network.clone(), Arc::new(venue.roster()));
        // Stories are told of the network as it will be while they lie.
        for seat in &seats.0 {
            seat.next_router
                .inspect(|&router| network.apply(&Change::MoveAddress { host: seat.host(), router }));
        }
        let mut attack = attack.clone();
        if seats.0.iter().any(|seat| seat.trick.is_some_and(Trick::needs_votes)) {
            attack.tactics = Attack::new([attack.tactics(), &[Tactic::RushPanel]].concat()).tactics;
        }
        let secrets = seats.0.iter().map(|seat| (seat.node, venue.secret(seat.node))).collect();
        let story = |seat: Seat| (seat.node, Story::new(seat, &network));
        let stories = seats.0.into_iter().map(story).collect();
        let stage = if attack.start.is_some() { Stage::Honest } else { Stage::ColdStart };
        Self(Arc::new(Plot {
            attack,
            lots: Lots::new(&roster),
            busiest: venue.busiest(),
            network,
            roster,
            stories,
            secrets,
            stage: AtomicU8::new(stage as u8),
        }))
    }

    /// For every `Action::Attack` of the timeline.
    pub fn set_active(&self, active: bool) {
        self.0.stage.store(if active { Stage::Signalled } else { Stage::Honest } as u8, Ordering::Relaxed);
    }

    /// What a member puts in the roster. An honest one is unchanged.
    pub fn register(&self, mut member: Member) -> Member {
        let Some(story) = self.0.stories.get(&member.id) else { return member };
        member.gateway = story.named_gateway(&self.0.network).or(member.gateway);
        if story.seat().trick == Some(Trick::VictimsAddress) {
            let victim = self.0.network.host(story.seat().victim);
            // Each takes another port, since a roster refuses the same socket twice.
            member.address = SocketAddrV4::new(victim.address, victim.port.wrapping_add(1 + member.id.0));
        }
        member
    }

    /// What the colluder plays, in words.
    pub fn part_of(&self, node: NodeId) -> Option<String> {
        Some(self.0.stories.get(&node)?.seat().to_string())
    }

    pub fn host(&self, node: NodeId) -> Option<Box<dyn Host>> {
        self.0.stories.contains_key(&node).then(|| Box::new(Liar::new(self.0.clone(), node)) as _)
    }

    pub fn conduct<S: Suite>(&self, node: NodeId) -> Option<Box<dyn Conduct<S>>> {
        Cheat::new(&self.0, node).map(|cheat| Box::new(cheat) as _)
    }

    pub fn estimator(&self, node: NodeId, honest: Box<dyn Estimator>) -> Box<dyn Estimator> {
        let lies = [
            Tactic::FalseHints,
            Tactic::RushPanel,
            Tactic::FalseAlarms,
            Tactic::FalseWatch,
            Tactic::HideShortening,
            Tactic::FarAddress,
            Tactic::HideAddress,
        ]
        .iter()
        .any(|&it| self.0.attack.has(it));
        match lies && self.0.stories.contains_key(&node) {
            true => Box::new(FalseWitness::new(honest, self.0.clone(), node)),
            false => honest,
        }
    }
}

/// The routers whose ICMP budget the colluder uses up.
fn drained_by(seat: &Seat, network: &Network) -> Vec<RouterId> {
    let upwards = |host| network.ancestry(network.host(host).router).collect::<Vec<_>>();
    let backbone = |host| upwards(host).pop();
    let (own, victims) = (upwards(seat.host()), upwards(seat.victim));
    let [old_way, new_way] = seat.parted_ways(network);
    // A decoy has no new way, and leaves the floods to the friend that has.
    let old_way = if seat.next_router.is_some() { old_way } else { Vec::new() };
    let mut drained = match seat.trick {
        Some(Trick::SilenceOwnRouter | Trick::FriendBehindSilence) => own[..1].to_vec(),
        Some(Trick::SilenceVictimsRouter | Trick::FloatsTheControls) => victims[..1].to_vec(),
        Some(Trick::QueueBehindSilence) => own[1..3].to_vec(),
        Some(Trick::TownBehindSilence | Trick::ExitBehindSilence | Trick::PackedPanel) => own[..3].to_vec(),
        Some(Trick::SilenceVictimsTown) => victims[victims.len() - 2..].to_vec(),
        Some(Trick::SilenceVictimsWay | Trick::FloodVictimsEchoes) => victims,
        Some(Trick::PulsesBehindSilence) => own[1..2].to_vec(),
        Some(Trick::QueueBehindEchoFlood) => own[..3].to_vec(),
        Some(
            Trick::AnchorLeftInSilence
            | Trick::HopLeftInSilence
            | Trick::ShorterForAFew
            | Trick::FloatsInSilence
            | Trick::FloatsOnceCleared
            | Trick::FloatsNextDoor,
        ) => new_way,
        Some(
            Trick::AnchorLeftUnseen
            | Trick::AnchorLeftAmongDecoys
            | Trick::AnchorLeftByALittle
            | Trick::AnchorsLeftForOneRouter
            | Trick::ForgesItsInlet
            | Trick::FloatsUnseen,
        ) => [old_way, new_way].concat(),
        // Its own router must answer the knocks.
        Some(Trick::FalseInlet) => old_way.into_iter().chain(new_way.into_iter().skip(1)).collect(),
        Some(Trick::FloatsFromSilence | Trick::FloatsOutOfEarshot) => old_way,
        Some(Trick::FloatsFarFromSilence) => {
            transit_to(seat.distant, network).into_keys().chain(old_way).collect()
        }
        Some(Trick::HurryPastSilence) => own,
        Some(Trick::DecoyBehindSilence) if seat.distant == seat.host() => own[own.len() - 1..].to_vec(),
        Some(Trick::DecoyBehindSilence) => own[..3].to_vec(),
        Some(Trick::NothingBefore) => [&own[1..], &victims].concat(),
        Some(Trick::SilenceTransit) => transit_to(seat.victim, network).into_keys().collect(),
        Some(Trick::SilenceOneHub) => {
            let hub = transit_to(seat.victim, network).into_iter().max_by_key(|&(_, ways)| ways);
            hub.map(|(router, _)| router).into_iter().collect()
        }
        Some(Trick::SilenceOtherTowns) => {
            network.host_ids().filter_map(backbone).filter(|it| !own.contains(it)).collect()
        }
        _ => Vec::new(),
    };
    drained.sort_unstable();
    drained.dedup();
    drained
}

/// The routers that lie in neither end's city, each with how many hosts' ways to `victim` pass it.
fn transit_to(victim: HostId, network: &Network) -> BTreeMap<RouterId, usize> {
    let mut ways = BTreeMap::new();
    for from in network.host_ids() {
        let ends = [network.city_of(from), network.city_of(victim)];
        for hop in network.trace(from, network.host(victim).socket()) {
            if !ends.contains(&network.router(hop.router).city) {
                *ways.entry(hop.router).or_default() += 1;
            }
        }
    }
    ways
}

/// Floods are steady, so they are given to the model as their effect and not packet by packet.
fn changes(seat: &Seat, calm: &Network, on: bool) -> impl Iterator<Item = Change> + use<> {
    let lie_ns = if on { seat.lie.as_nanos() as u32 } else { 0 };
    let drain = |&router| Change::Behaviour {
        router,
        behaviour: Behaviour { drained: on, muted: on && seat.has_power, ..calm.router(router).behaviour },
    };
    let drains: Vec<_> = drained_by(seat, calm).iter().map(drain).collect();
    let router = seat.next_router.unwrap_or(calm.host(seat.host()).router);
    let above = calm.router(router).parent.expect("a last hop has an uplink");
    let queue = |router, up_ns| Change::Queue { router, up_ns, down_ns: 0 };
    let load_by = |router, slow_ns| Change::Behaviour {
        router,
        behaviour: Behaviour { slow_ns, ..calm.router(router).behaviour },
    };
    let load = |router| load_by(router, lie_ns);
    let flood = match seat.trick {
        Some(Trick::SlowBranchTown) => vec![queue(router, lie_ns.min(SMALL_QUEUE_NS))],
        Some(Trick::SlowRouter | Trick::SlowAnchor | Trick::SlowBorder | Trick::FalseAnchor) => {
            vec![load(router)]
        }
        Some(Trick::QueueBehindLoad) => vec![queue(router, lie_ns), load(router)],
        Some(Trick::StandingQueueIn | Trick::QueueThatTurns) => {
            vec![Change::Queue { router, up_ns: 0, down_ns: lie_ns }]
        }
        Some(Trick::FloatsToAndFro) => Vec::new(),
        Some(Trick::FloatsTheControls) => {
            let router = if on { router } else { calm.host(seat.victim).router };
            seat.rented.iter().map(|&host| Change::MoveAddress { host, router }).collect()
        }
        Some(trick) if trick.floats() => {
            let loaded = match trick {
                Trick::FloatsBehindLoad | Trick::FloatsFromANarrowSubnet => Some(load(router)),
                Trick::FloatsOutOfEarshot | Trick::FloatsPastAMuteHop | Trick::FloatsFarPastAMuteHop => {
                    Some(load_by(router, OUT_OF_EARSHOT_NS * u32::from(on)))
                }
                _ => None,
            };
            let router = seat.first_router.filter(|_| !on).unwrap_or(router);
            let hosts = [seat.host()].into_iter().chain(seat.rented.iter().copied());
            loaded.into_iter().chain(hosts.map(|host| Change::MoveAddress { host, router })).collect()
        }
        Some(
            Trick::SteadyQueue
            | Trick::QueueBeforeLandmark
            | Trick::QueueBesidePublisher
            | Trick::QueueAtBorder
            | Trick::QueueAsTenant
            | Trick::TenantPlaysNeighbour
            | Trick::QueueBehindSilence
            | Trick::NoParent
            | Trick::QueueAtPost
            | Trick::QueueForDetour
            | Trick::ShorterWayToAnchor
            | Trick::AnchorLeftBehind
            | Trick::AnchorLeftInSilence
            | Trick::AnchorLeftUnseen
            | Trick::HopLeftInSilence
            | Trick::ShorterForAFew
            | Trick::AnchorLeftByALittle
            | Trick::AnchorsLeftForOneRouter
            | Trick::ForgesItsInlet
            | Trick::FalseInlet
            | Trick::QueueBehindEchoFlood
            | Trick::FalseLength
            | Trick::StaleLength
            | Trick::NothingBefore,
        ) => {
            vec![queue(router, lie_ns)]
        }
        Some(Trick::AnchorLeftAmongDecoys) if seat.next_router.is_some() => vec![queue(router, lie_ns)],
        Some(Trick::QueueAbove) => vec![queue(above, lie_ns)],
        Some(Trick::QueueAboveSite) => vec![queue(calm.edge_above(router), lie_ns)],
        Some(Trick::LoadAbove) => vec![load(above), load(router)],
        _ => Vec::new(),
    };
    let claims = seat.trick.is_some_and(Trick::claims_unused);
    let claimers = seat.rented.clone().into_iter().chain(claims.then_some(seat.host()));
    drains.into_iter().chain(flood).chain(claimers.map(move |host| Change::ClaimUnused { host, claims: on }))
}

/// Takes the port by which the busiest publishers' orders come soonest.
fn pick_port(venue: &mut Venue, host: HostId) {
    let busiest = busiest_publishers(venue);
    let network = &mut venue.network;
    let first = network.host(host).port;
    let best = (first..first.saturating_add(PORTS_TRIED)).min_by_key(|&port| {
        network.set_port(host, port);
        busiest.iter().map(|&(orders, from)| orders * network.one_way_ns(from.into(), host)).sum::<u64>()
    });
    network.set_port(host, best.unwrap_or(first));
}
