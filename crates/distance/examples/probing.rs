//! Measures a cold start with probes and notes alone: `probing PROFILE NODES SEED [EXTRA_SECONDS [vouched]]`.

#[path = "../tests/estimator/harness.rs"]
mod harness;

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_netmodel::{HostId, Profile};
use harness::{Venue, quantile};

const LIMIT: Duration = Duration::from_secs(1800);

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let number = |index: usize| args.get(index).map(|text| text.parse::<u64>().expect("a number"));
    let profile =
        if args.get(1).is_some_and(|it| it == "internet") { Profile::INTERNET } else { Profile::CLEAN };
    let nodes = number(2).unwrap_or(100) as usize;
    let start = if args.get(5).is_some_and(|it| it == "vouched") { Venue::cold } else { Venue::bare };
    let mut venue = start(harness::network(profile, nodes, number(3).unwrap_or(1)), nodes);
    let start = venue.now;
    let step = Duration::from_secs((nodes as u64 / 100).max(2));
    while venue.run_until(step, |venue| venue.all_fair()).is_none() && venue.now - start < LIMIT {
        let (fair, busiest) = (venue.fair_at.iter().flatten().count(), venue.busiest_router_second());
        eprintln!("{:.0?}: {fair} fair, busiest second at a router {busiest}", venue.now - start);
    }
    let mut times: Vec<_> =
        venue.fair_at.iter().map(|at| at.map_or(Duration::MAX, |at| at - start)).collect();
    times.sort_unstable();
    println!(
        "fair: first {:.1?}, median {:.1?}, last {:.1?}",
        times[0],
        quantile(&times, 0.5),
        times[nodes - 1]
    );
    venue.run(Duration::from_secs(number(4).unwrap_or(0)));
    print_load(&venue, (venue.now - start).as_secs_f64());
    print_errors(&venue);
    print_anchors(&venue);
}

/// What kind of router stands in for each peer of node 0.
fn print_anchors(venue: &Venue) {
    let mut by_role = BTreeMap::new();
    for &peer in &venue.roster.ids()[1..] {
        let (network, anchor) = (&venue.network, venue.node(0).verdict(peer).anchor);
        let traces =
            network.host_ids().flat_map(|from| network.trace(from, network.host(peer.into()).socket()));
        let hop = traces.take(4000).find(|hop| Some(hop.address) == anchor);
        let role = hop.map_or("other".into(), |hop| format!("{:?}", network.router(hop.router).role));
        *by_role.entry(if anchor.is_some() { role } else { "none".into() }).or_insert(0) += 1;
    }
    println!("anchors: {by_role:?}");
}

fn print_load(venue: &Venue, seconds: f64) {
    let mut by_role = BTreeMap::new();
    for (router, state) in venue.network.routers().iter().zip(&venue.routers) {
        let busiest = by_role.entry(format!("{:?}", router.role)).or_insert(0);
        *busiest = state.busiest_second().max(*busiest);
    }
    println!("busiest second at a router: {by_role:?}");
    let nodes = venue.probes.len() as f64;
    let mean = venue.probes.iter().sum::<u64>() as f64 / nodes / seconds;
    let notes = venue.notes as f64 / nodes;
    println!("a node: {mean:.1} probes/s, at most {}, {notes:.0} notes", venue.busiest_node_second);
}

fn print_errors(venue: &Venue) {
    let print = |name: &str, counts: &dyn Fn(HostId) -> bool| {
        let errors = venue.errors_us(counts);
        if errors.is_empty() {
            return;
        }
        let share = |test: fn(i64) -> bool| {
            100.0 * errors.iter().filter(|&&it| test(it)).count() as f64 / errors.len() as f64
        };
        let points = [0.0, 0.01, 0.5, 0.99, 0.999, 1.0].map(|share| quantile(&errors, share));
        let (near, high) = (share(|error| error.abs() <= 1000), share(|error| error > 250));
        println!(
            "{name:>18}: within 1 ms {near:6.2}%, over 250 us high {high:6.3}%, min p1 p50 p99 p99.9 max {points:?}"
        );
    };
    let network = &venue.network;
    print("all", &|_| true);
    print("prompt", &|host| network.answers_promptly(host));
    print("not slow", &|host| network.router(network.subnet_of(host).router).behaviour.slow_ns == 0);
    let obstacles: std::collections::BTreeSet<_> =
        network.host_ids().map(|host| network.obstacle(host)).collect();
    for obstacle in obstacles {
        print(obstacle.map_or("no obstacle", |it| it.name()), &|host| network.obstacle(host) == obstacle);
    }
}
