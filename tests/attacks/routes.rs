//! Routes that change under a listed venue in which no sender is busy, and nobody lies.

use evencast_measure::Variant;
use evencast_netmodel::{Change, Detour, HostId, Place};
use evencast_sim::{Simulation, StandIn};
use evencast_types::NodeId;
use evencast_world::{Action, RunOptions, Vouch};

use crate::duel::run;

const WAIT_NS: u64 = 15_000_000_000;
const STEP_NS: u64 = 20_000_000;

/// The least and the most by which any estimate exceeds half the round trip to the peer's router, in microseconds.
fn errors_us(simulation: &Simulation<StandIn>) -> (i64, i64) {
    let error = |from: NodeId, to: NodeId| {
        let credit = simulation.core(from).unwrap().estimator().one_way(to).unwrap_or_default();
        credit.as_micros() as i64 - simulation.network().last_router_ns(from.into(), to.into()) as i64 / 1000
    };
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
