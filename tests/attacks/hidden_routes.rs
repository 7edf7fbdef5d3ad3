//! Listed routes that have shortened, and that a queue hides from a sender's echoes.

use evencast_baselines::EstimatorKind;
use evencast_colluders::{cast, seat};
use evencast_distance::Readiness;
use evencast_measure::Variant;
use evencast_netmodel::{Behaviour, Change, Network};
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::{NodeId, PrefixNote};
use evencast_world::{Action, ProfileName, RunOptions, Venue, Vouch};

use crate::duel::{duel, options, run};
use crate::listed::{MOST_PROBES_INTO_SILENCE, MOST_PROBES_UNDER_ATTACK};

const MS: u64 = 1_000_000;

fn listed(attack: &str, seed: u64) -> RunOptions {
    RunOptions { vouch: Vouch::All, pin_subnets: true, rate: 20.0, seed, ..options(attack) }
}

fn wait(simulation: &mut Simulation<StandIn>, ms: u64) {
    simulation.run_in_steps(simulation.now_ns() + ms * MS, 5 * MS);
}

/// Each honest sender's credit that is over half a millisecond more than the route to the peer's router earns.
fn false_credits(simulation: &Simulation<StandIn>) -> Vec<String> {
    false_credits_of(simulation, |_| true)
}

fn false_credits_of(simulation: &Simulation<StandIn>, is_judged: impl Fn(NodeId) -> bool) -> Vec<String> {
    credits_over(500, simulation, is_judged)
}

fn credits_over(
    most_us: u64,
    simulation: &Simulation<StandIn>,
    is_judged: impl Fn(NodeId) -> bool,
) -> Vec<String> {
    let excess = |(from, to): (NodeId, NodeId)| {
        let estimator = simulation.core(from)?.estimator();
        let due_ns = simulation.network().quickest_last_router_ns(from.into(), to.into());
        let excess_us = (estimator.one_way(to)?.as_nanos() as u64).saturating_sub(due_ns) / 1000;
        (excess_us > most_us)
            .then(|| format!("{from} to {to}: {excess_us} us, {:?}", estimator.verdict(to).cause))
    };
    let senders = simulation.nodes().filter(|&it| !simulation.colludes(it));
    let pairs = senders.flat_map(|from| simulation.nodes().map(move |to| (from, to)));
    pairs.filter(|it| is_judged(it.1)).filter_map(excess).collect()
}

/// On this seed the move shortens the routes of about half of the watchers, and lengthens the others'.
fn shorter_for_a_few(choices: &str) -> RunOptions {
    RunOptions { nodes: 60, ..listed(&format!("hide-shortening:form=shorter-for-a-few{choices}"), 12006) }
}

fn cold_start(options: &RunOptions) -> Simulation<StandIn> {
    let (venue, coalition) = cast(options, Variant::Attacked).unwrap();
    let config = Config::new(&venue);
    Simulation::new(venue, coalition, config)
}

#[test]
fn a_site_that_has_moved_beside_a_few_senders_reads_no_order_early() {
    let mut simulation = cold_start(&shorter_for_a_few(""));
    simulation.watch_opening();
    simulation.warm_up_within(45..=45, |_, _| ());
    let opening = simulation.opening().unwrap();
    assert!(opening.seconds.last().is_some_and(|it| it.fair == 51), "{:?}", opening.seconds.last());
    assert!(opening.early_side_most_us <= 300, "{opening}");
}

fn early_side_with_held_replies_us(seed: u64) -> u64 {
    let attack = listed("hide-shortening:form=shorter-for-a-few", seed);
    let mut simulation = cold_start(&RunOptions { nodes: 80, profile: ProfileName::Noisy, ..attack });
    simulation.watch_opening();
    simulation.warm_up_within(70..=70, |_, _| ());
    simulation.opening().unwrap().early_side_most_us as u64
}

/// The new hop's first reply, or the last of a trace, may be one that its router has held back.
#[test]
fn held_replies_earn_a_site_that_is_adrift_nothing() {
    let early_us = early_side_with_held_replies_us(13202);
    assert!((1..=500).contains(&early_us), "{early_us} us");
}

/// About every other seed shows it, and any change to the probes changes which.
#[test]
#[should_panic(expected = "open bug 182.1")]
fn held_replies_earn_a_site_that_is_adrift_nothing_on_any_seed() {
    for seed in 13203..=13212 {
        let early_us = early_side_with_held_replies_us(seed);
        assert!(early_us <= 500, "open bug 182.1: {early_us} us on seed {seed}");
    }
}

#[test]
#[ignore = "any change to the probes changes which seeds show it"]
#[should_panic(expected = "open bug 164.1")]
fn no_credit_is_too_high_soon_after_a_large_venue_starts() {
    let calm = RunOptions {
        nodes: 200,
        profile: ProfileName::Routed,
        colluders: 0.0,
        attack: None,
        ..listed("", 1)
    };
    let mut simulation = cold_start(&calm);
    wait(&mut simulation, 40_000);
    let credits = credits_over(300, &simulation, |_| true);
    assert!(credits.is_empty(), "open bug 164.1: {credits:#?}");
}

/// A router in the middle of a route may answer by a longer way back than the site behind it. On these seeds the
/// moved sites have anchors.
#[test]
fn a_router_that_answers_by_a_longer_way_back_earns_a_moved_site_nothing() {
    for seed in [13202, 13205] {
        let mut simulation = cold_start(&routed_and_moved(seed));
        wait(&mut simulation, 45_000);
        let credits = false_credits_of(&simulation, |peer| simulation.colludes(peer));
        assert_eq!(credits, [""; 0], "on seed {seed}");
    }
}

/// Here they have none. More than a slower branch, which adds up to 5 ms to a round trip, is not the open bug.
#[test]
#[should_panic(expected = "open bug 164.2")]
fn nor_does_it_earn_anything_for_a_moved_site_with_no_anchor() {
    let mut simulation = cold_start(&routed_and_moved(13210));
    wait(&mut simulation, 45_000);
    let is_judged = |peer| simulation.colludes(peer);
    assert_eq!(credits_over(2500, &simulation, is_judged), [""; 0]);
    assert_eq!(false_credits_of(&simulation, is_judged), [""; 0], "open bug 164.2");
}

fn gain_by_false_watchers_us(seed: u64) -> f64 {
    let listed = listed("hide-shortening+false-watch", seed);
    let options = RunOptions { profile: ProfileName::Routed, nodes: 60, seconds: 20.0, ..listed };
    duel(&options, EstimatorKind::Anchor).once_seen.pair_us
}

#[test]
fn false_watchers_hide_no_shorter_route_on_a_routed_network() {
    let gain_us = gain_by_false_watchers_us(71100);
    assert!(gain_us <= 250.0, "{gain_us} us");
}

#[test]
#[should_panic(expected = "open bug 182.2")]
fn false_watchers_hide_no_shorter_route_on_any_routed_network() {
    for seed in 71101..=71108 {
        let gain_us = gain_by_false_watchers_us(seed);
        assert!(gain_us <= 250.0, "open bug 182.2: {gain_us} us on seed {seed}");
    }
}

/// On this seed, a moved site is listed below the last router of eight senders, and has no other anchor.
#[test]
fn a_site_below_a_senders_own_router_cannot_move_behind_a_queue() {
    let listed = listed("hide-shortening+false-watch", 71103);
    let mut simulation = cold_start(&RunOptions { profile: ProfileName::Routed, nodes: 60, ..listed });
    wait(&mut simulation, 20_000);
    assert_eq!(credits_over(5000, &simulation, |peer| peer == NodeId(15)), [""; 0]);
}

/// The last second of a minute in which some credit was false, if the sites move in the first.
fn paid_until_s(has_anchors: bool) -> u64 {
    let options = RunOptions { rate: 4.0, seconds: 60.0, ..shorter_for_a_few(":start=1s") };
    let (mut venue, coalition) = cast(&options, Variant::Attacked).unwrap();
    let roster = venue.roster();
    for liar in venue.colluders().into_iter().filter(|_| !has_anchors) {
        venue.misstated.push(PrefixNote { anchors: Vec::new(), ..roster.site(liar).unwrap().clone() });
    }
    let config = Config::new(&venue);
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
    simulation.warm_up(60, |_, _| ());
    let (mut paid_until_s, mut next_s) = (0, 0);
    simulation.play(false, 5 * MS, |simulation, elapsed_ns| {
        if elapsed_ns >= next_s * 1000 * MS {
            let credits = false_credits(simulation);
            println!("{next_s} s: {} false credits, such as {:?}", credits.len(), credits.first());
            paid_until_s = if credits.is_empty() { paid_until_s } else { next_s };
            next_s += 1;
        }
    });
    paid_until_s
}

/// A route that shortens pays until it is found, which is bug 5.1. It must not pay any longer.
#[test]
fn a_site_that_moves_beside_a_few_senders_after_the_start_soon_loses_its_credit() {
    assert!((1..=40).contains(&paid_until_s(true)));
}

/// At the calm pace this paid for over a minute.
#[test]
fn a_route_that_falls_silent_is_found_in_half_a_minute() {
    let attack = listed("hide-shortening:form=anchor-left-among-decoys:start=1s", 21011);
    let options = RunOptions { nodes: 60, rate: 4.0, seconds: 30.0, ..attack };
    let (report, simulation) = run(&options, Variant::Attacked, |_| ());
    assert!(report.report.orders > 0);
    assert_eq!(false_credits(&simulation), [""; 0]);
    let probes @ (flooded, others) = simulation.most_probes();
    assert!(flooded <= MOST_PROBES_INTO_SILENCE && others <= MOST_PROBES_UNDER_ATTACK, "{probes:?} a second");
}

#[test]
fn a_site_with_no_anchor_that_moves_beside_a_few_senders_soon_loses_its_credit() {
    assert!((1..=40).contains(&paid_until_s(false)));
}

/// No watcher can tell of a delay at a gateway that answers later than anyone waits.
fn start_behind_silent_gateways(options: &RunOptions) -> Simulation<StandIn> {
    let attack = options.attack.as_ref().unwrap().parse().unwrap();
    let mut simulation = cold_start(options);
    for seat in seat(&attack, &mut Venue::build(options).unwrap()).0 {
        let router = simulation.network().host(seat.node.into()).router;
        let behaviour =
            Behaviour { slow_ns: 1100 * MS as u32, ..simulation.network().router(router).behaviour };
        simulation.apply(&Action::Network(Change::Behaviour { router, behaviour }));
    }
    simulation
}

#[test]
fn a_silent_gateway_hides_no_route_that_has_shortened_for_a_few() {
    let mut simulation = start_behind_silent_gateways(&shorter_for_a_few(""));
    wait(&mut simulation, 60_000);
    assert_eq!(false_credits(&simulation), [""; 0]);
}

fn routed_and_moved(seed: u64) -> RunOptions {
    let attack = listed("hide-shortening:form=shorter-for-a-few", seed);
    RunOptions { nodes: 80, profile: ProfileName::Routed, ..attack }
}

#[test]
fn a_silent_gateway_earns_a_moved_site_no_longer_way_back() {
    let mut simulation = start_behind_silent_gateways(&routed_and_moved(13202));
    wait(&mut simulation, 45_000);
    assert_eq!(false_credits_of(&simulation, |peer| simulation.colludes(peer)), [""; 0]);
}

/// On this seed the colluders' sites have no anchors.
#[test]
#[should_panic(expected = "open bug 155.2")]
fn a_silent_gateway_earns_a_site_with_no_anchor_no_longer_way_back() {
    let mut simulation = start_behind_silent_gateways(&routed_and_moved(13210));
    wait(&mut simulation, 25_000);
    assert_eq!(false_credits_of(&simulation, |peer| simulation.colludes(peer)), [""; 0], "open bug 155.2");
}

/// On this seed, some watchers meet a router that answers from as far as the anchor, by a longer way back.
#[test]
fn a_senders_own_look_is_no_first_sight_of_a_moved_site() {
    let mut simulation = cold_start(&routed_and_moved(14506));
    for second in 1..=40 {
        wait(&mut simulation, 1000);
        let credits = false_credits_of(&simulation, |peer| simulation.colludes(peer));
        assert_eq!(credits, [""; 0], "after {second} s");
    }
}

#[test]
fn subnets_that_leave_an_anchor_together_leave_its_other_sites_their_credit() {
    let attack = listed("hide-shortening:form=subnet-moves-home:start=1s", 14532);
    let mut simulation = run(&RunOptions { nodes: 100, seconds: 8.0, ..attack }, Variant::Attacked, |_| ()).1;
    let honest: Vec<_> = simulation.nodes().filter(|&it| !simulation.colludes(it)).collect();
    wait(&mut simulation, 1000);
    for (&from, &to) in honest.iter().flat_map(|from| honest.iter().map(move |to| (from, to))) {
        let credit = simulation.core(from).unwrap().estimator().one_way(to).unwrap_or_default();
        let due_ns = simulation.network().quickest_last_router_ns(from.into(), to.into());
        assert!(from == to || credit.as_nanos() as u64 + MS > due_ns, "{from} to {to}: {credit:?}");
    }
}

#[test]
fn a_queue_that_swings_from_the_first_hides_no_shorter_route() {
    let options =
        RunOptions { nodes: 80, colluders: 0.05, ..listed("hide-shortening:form=shorter-for-a-few", 6121) };
    let attack = options.attack.as_ref().unwrap().parse().unwrap();
    let seats = seat(&attack, &mut Venue::build(&options).unwrap()).0;
    let mut simulation = cold_start(&options);
    for second in 0..45 {
        for (deeper_ms, lasts_ms) in [(300, 650), (0, 363)] {
            for seat in &seats {
                let router = simulation.network().host(seat.node.into()).router;
                let up_ns = (seat.lie.as_nanos() as u64 + deeper_ms * MS) as u32;
                simulation.apply(&Action::Network(Change::Queue { router, up_ns, down_ns: 0 }));
            }
            wait(&mut simulation, lasts_ms);
        }
        assert_eq!(false_credits(&simulation), [""; 0], "after {second} s");
    }
    let mut honest = simulation.nodes().filter(|&it| !simulation.colludes(it));
    assert!(honest.all(|it| simulation.core(it).unwrap().estimator().readiness() != Readiness::Surveying));
}

/// A host in a subnet that is not the first of its router.
fn in_a_second_subnet(network: &Network) -> NodeId {
    let is_second = |&(nth, it): &(usize, &evencast_netmodel::Host)| {
        network.hosts()[..nth]
            .iter()
            .find(|first| first.router == it.router)
            .is_some_and(|first| first.subnet != it.subnet)
    };
    NodeId(network.hosts().iter().enumerate().find(is_second).expect("a router has two subnets").0 as u16)
}

fn with_no_attack() -> RunOptions {
    RunOptions { attack: None, colluders: 0.0, seconds: 1.0, ..listed("", 1) }
}

/// Those of the subnet's members, half a minute after it has moved behind a queue.
fn false_credits_of_a_second_subnet(mut simulation: Simulation<StandIn>, floods: bool) -> Vec<String> {
    let network = simulation.network();
    let mover = in_a_second_subnet(network).into();
    let far = network.host_ids().max_by_key(|&it| network.round_trip_ns(mover, it)).unwrap();
    let (subnet, router) = (network.host(mover).subnet, network.host(far).router);
    let mut changes = vec![
        Change::Queue { router, up_ns: 400 * MS as u32, down_ns: 0 },
        Change::MoveSubnet { subnet, router },
    ];
    let flooded =
        [network.host(mover).router, router].into_iter().flat_map(|it| network.ancestry(it).take(2));
    changes.extend(flooded.filter(|_| floods).map(|router| Change::Behaviour {
        router,
        behaviour: Behaviour { drained: true, ..network.router(router).behaviour },
    }));
    for change in changes {
        simulation.apply(&Action::Network(change));
    }
    let has_moved = |simulation: &Simulation<StandIn>, peer: NodeId| {
        simulation.network().host(peer.into()).subnet == subnet
    };
    assert_ne!(false_credits_of(&simulation, |peer| has_moved(&simulation, peer)), [""; 0]);
    wait(&mut simulation, 30_000);
    false_credits_of(&simulation, |peer| has_moved(&simulation, peer))
}

#[test]
fn a_second_subnet_of_one_router_cannot_move_behind_a_queue() {
    let simulation = run(&with_no_attack(), Variant::Honest, |_| ()).1;
    assert_eq!(false_credits_of_a_second_subnet(simulation, false), [""; 0]);
}

fn start_with_no_anchor_for_a_second_subnet(options: &RunOptions) -> Simulation<StandIn> {
    let mut venue = cast(options, Variant::Honest).unwrap().0;
    let (roster, network) = (venue.roster(), &venue.network);
    let router = network.host(in_a_second_subnet(network).into()).router;
    for &id in roster.ids().iter().filter(|&&id| network.host(id.into()).router == router) {
        let site = roster.site(id).unwrap().clone();
        venue.misstated.push(PrefixNote { anchors: Vec::new(), inlets: Vec::new(), ..site });
    }
    let config = Config::new(&venue);
    let mut simulation = Simulation::new(venue, None, config);
    simulation.warm_up_within(20..=20, |_, _| ());
    simulation
}

#[test]
fn a_second_subnet_with_no_anchor_is_found_in_half_a_minute() {
    let simulation = start_with_no_anchor_for_a_second_subnet(&with_no_attack());
    assert_eq!(false_credits_of_a_second_subnet(simulation, false), [""; 0]);
}

#[test]
#[should_panic(expected = "open bug 83.22")]
fn a_second_subnet_with_no_anchor_is_found_as_soon_behind_floods() {
    for seed in 20102..=20104 {
        let simulation =
            start_with_no_anchor_for_a_second_subnet(&RunOptions { nodes: 60, seed, ..with_no_attack() });
        assert_eq!(
            false_credits_of_a_second_subnet(simulation, true),
            [""; 0],
            "open bug 83.22, on seed {seed}"
        );
    }
}
