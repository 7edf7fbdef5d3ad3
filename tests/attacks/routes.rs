//! Routes that change under a listed venue.

use evencast_colluders::cast;
use evencast_measure::Variant;
use evencast_netmodel::{Change, Detour, HostId, Place};
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::NodeId;
use evencast_world::{Action, RunOptions, Vouch};

use crate::duel::run;

const WAIT_NS: u64 = 15_000_000_000;
const STEP_NS: u64 = 20_000_000;

/// By how much an estimate exceeds half the round trip to the peer's router.
fn error_us(simulation: &Simulation<StandIn>, from: NodeId, to: NodeId) -> i64 {
    let credit = simulation.core(from).unwrap().estimator().one_way(to).unwrap_or_default();
    credit.as_micros() as i64 - simulation.network().last_router_ns(from.into(), to.into()) as i64 / 1000
}

/// The least and the greatest of those.
fn errors_us(simulation: &Simulation<StandIn>) -> (i64, i64) {
    let error = |from, to| error_us(simulation, from, to);
    let pairs = simulation.nodes().flat_map(|from| simulation.nodes().map(move |to| (from, to)));
    let errors: Vec<_> = pairs.filter(|(from, to)| from != to).map(|(from, to)| error(from, to)).collect();
    (*errors.iter().min().unwrap(), *errors.iter().max().unwrap())
}

#[test]
fn routes_that_lengthen_and_shorten_again_are_followed_in_fifteen_seconds() {
    let venue = RunOptions { colluders: 0.0, rate: 1.0, seconds: 1.0, ..RunOptions::default() };
    let options = RunOptions { vouch: Vouch::All, pin_subnets: true, ..venue };
    let mut simulation = run(&options, Variant::Honest, |_| ()).1;
    let (network, own) = (simulation.network(), HostId(0));
    let peer = network.host_ids().find(|&it| network.city_of(it) != network.city_of(own)).unwrap();
    let (trunk, router) =
        (Place::Trunk(network.city_of(own), network.city_of(peer)), network.host(peer).router);
    let links = [network.router(router).parent.unwrap(), router, network.host(own).router].map(Place::Uplink);
    for (place, extra_hop) in [trunk].into_iter().chain(links).flat_map(|it| [(it, true), (it, false)]) {
        for detour in [Detour { extra_ns: 13_000_000, extra_hop }, Detour::default()] {
            simulation.apply(&Action::Network(Change::Route { place, detour }));
            simulation.run_in_steps(simulation.now_ns() + WAIT_NS, STEP_NS);
            // A vouched link earns only its vouched length, so a detour there may make members late.
            let unearned_us = if place == trunk { 0 } else { i64::from(detour.extra_ns) / 1000 };
            let (least_us, most_us) = errors_us(&simulation);
            assert!(
                least_us >= -300 - unearned_us && most_us <= 250,
                "{place:?}, {detour:?}: from {least_us} to {most_us} us"
            );
        }
    }
}

/// The largest city's senders are too many to time each of the other's routers again within a second.
#[test]
fn a_long_route_that_shortens_stops_paying_within_a_second() {
    const CHANGE_NS: u64 = 3_000_000_000;
    let venue = RunOptions { nodes: 200, rate: 1000.0, seconds: 5.0, seed: 14510, ..RunOptions::default() };
    let options = RunOptions { vouch: Vouch::All, pin_subnets: true, ..venue };
    let mut venue = cast(&options, Variant::Honest).unwrap().0;
    let network = &venue.network;
    let hosts_in =
        |city| -> Vec<_> { (0..200).map(NodeId).filter(|&it| network.city_of(it.into()) == city).collect() };
    let (home, cities) = (network.map().home(), network.host_ids().map(|it| network.city_of(it)));
    let far = cities.filter(|&it| (30..100).contains(&(network.map().one_way_ns(home, it) / 1_000_000)));
    let far = far.max_by_key(|&it| hosts_in(it).len()).unwrap();
    let ends = [home, far].map(hosts_in);
    let route = |extra_ns| Change::Route {
        place: Place::Trunk(home, far),
        detour: Detour { extra_ns, extra_hop: false },
    };
    venue.network.apply(&route(40_000_000));
    let config = Config::new(&venue);
    let mut simulation = Simulation::<StandIn>::new(venue, None, config);
    simulation.warm_up(60, |_, _| ());
    let mut wrong_until_ns = 0;
    simulation.play(false, STEP_NS / 4, |simulation, elapsed_ns| {
        if elapsed_ns == CHANGE_NS {
            simulation.apply(&Action::Network(route(0)));
        }
        let is_wrong = |from, to| error_us(simulation, from, to).abs() > 1000;
        if ends[0].iter().any(|&a| ends[1].iter().any(|&b| is_wrong(a, b) || is_wrong(b, a))) {
            wrong_until_ns = elapsed_ns;
        }
    });
    assert!((CHANGE_NS..CHANGE_NS + 1_000_000_000).contains(&wrong_until_ns), "{wrong_until_ns} ns");
}
