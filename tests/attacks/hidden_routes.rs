//! Listed routes that have shortened, and that a queue hides from a sender's echoes.

use evencast_colluders::{cast, seat};
use evencast_distance::Readiness;
use evencast_measure::Variant;
use evencast_netmodel::Change;
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::NodeId;
use evencast_world::{Action, RunOptions, Venue, Vouch};

use crate::duel::{options, run};

const MS: u64 = 1_000_000;

fn listed(attack: &str, seed: u64) -> RunOptions {
    RunOptions { vouch: Vouch::All, pin_subnets: true, rate: 20.0, seed, ..options(attack) }
}

fn wait(simulation: &mut Simulation<StandIn>, ms: u64) {
    simulation.run_in_steps(simulation.now_ns() + ms * MS, 5 * MS);
}

/// Each honest sender's credit that is over half a millisecond more than the route to the peer's router earns.
fn false_credits(simulation: &Simulation<StandIn>) -> Vec<String> {
    let excess = |(from, to): (NodeId, NodeId)| {
        let estimator = simulation.core(from)?.estimator();
        let due_ns = simulation.network().quickest_last_router_ns(from.into(), to.into());
        let excess_us = (estimator.one_way(to)?.as_nanos() as u64).saturating_sub(due_ns) / 1000;
        (excess_us > 500)
            .then(|| format!("{from} to {to}: {excess_us} us, {:?}", estimator.verdict(to).cause))
    };
    let senders = simulation.nodes().filter(|&it| !simulation.colludes(it));
    senders.flat_map(|from| simulation.nodes().map(move |to| (from, to))).filter_map(excess).collect()
}

#[test]
fn a_queue_that_swings_from_the_first_hides_no_shorter_route() {
    let options =
        RunOptions { nodes: 80, colluders: 0.05, ..listed("hide-shortening:form=shorter-for-a-few", 6121) };
    let (venue, coalition) = cast(&options, Variant::Attacked).unwrap();
    let attack = options.attack.as_ref().unwrap().parse().unwrap();
    let seats = seat(&attack, &mut Venue::build(&options).unwrap()).0;
    let config = Config::new(&venue);
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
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

#[test]
fn a_second_subnet_of_one_router_cannot_move_behind_a_queue() {
    let options = RunOptions { attack: None, colluders: 0.0, seconds: 1.0, ..listed("", 1) };
    let mut simulation = run(&options, Variant::Honest, |_| ()).1;
    let network = simulation.network();
    let is_second = |&(nth, it): &(usize, &evencast_netmodel::Host)| {
        network.hosts()[..nth]
            .iter()
            .find(|first| first.router == it.router)
            .is_some_and(|first| first.subnet != it.subnet)
    };
    let (nth, mover) = network.hosts().iter().enumerate().find(is_second).expect("a router has two subnets");
    let far =
        network.host_ids().max_by_key(|&it| network.round_trip_ns(NodeId(nth as u16).into(), it)).unwrap();
    let (subnet, router) = (mover.subnet, network.host(far).router);
    for change in
        [Change::Queue { router, up_ns: 400 * MS as u32, down_ns: 0 }, Change::MoveSubnet { subnet, router }]
    {
        simulation.apply(&Action::Network(change));
    }
    wait(&mut simulation, 30_000);
    let mut credits = false_credits(&simulation);
    credits.retain(|it| it.contains(&format!("to {nth}:")));
    assert_eq!(credits, [""; 0]);
}
