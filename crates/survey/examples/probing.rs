//! Measures a cold start with probes and notes alone: `probing PROFILE NODES SEED [EXTRA_SECONDS [vouched]]`.

#[path = "../tests/estimator/harness.rs"]
mod harness;

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_distance::{Estimator, Verdict};
use evencast_netmodel::{HostId, Profile};
use evencast_types::Instant;
use harness::{Venue, quantile};

const LIMIT: Duration = Duration::from_secs(700);

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let number = |index: usize| args.get(index).map(|text| text.parse::<u64>().expect("a number"));
    let profile = match args.get(1).map(String::as_str) {
        Some("internet") => Profile::INTERNET,
        Some("routed") => Profile::ROUTED,
        Some("crowded") => Profile::CROWDED,
        _ => Profile::CLEAN,
    };
    let nodes = number(2).unwrap_or(100) as usize;
    let start = if args.get(5).is_some_and(|it| it == "vouched") { Venue::cold } else { Venue::bare };
    let mut venue = start(harness::network(profile, nodes, number(3).unwrap_or(1)), nodes);
    let start = venue.now;
    let step = Duration::from_secs((nodes as u64 / 100).max(2));
    while venue.run_until(step, |venue| venue.all_fair()).is_none() && venue.now - start < LIMIT {
        let (fair, busiest) = (venue.fair_at.iter().flatten().count(), venue.busiest_router_second());
        let probes: u64 = venue.probes.iter().sum();
        eprintln!(
            "{:.0?}: {fair} fair, {probes} probes, busiest second at a router {busiest}",
            venue.now - start
        );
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
    print_verdicts(&venue);
}

/// What the last node to be fair says of its peers, and the pairs that are furthest off.
fn print_verdicts(venue: &Venue) {
    let mut by_cause = BTreeMap::new();
    let last = (0..venue.fair_at.len())
        .max_by_key(|&node| venue.fair_at[node].unwrap_or(Instant::NEVER))
        .unwrap_or(0);
    for &peer in venue.roster.ids() {
        let verdict = venue.node(last).verdict(peer);
        let proof: String = verdict.evidence.chars().take(24).collect();
        *by_cause.entry((proof, verdict.cause)).or_insert(0) += 1;
    }
    by_cause.iter().for_each(|(cause, peers)| println!("{peers:>6} {cause:?}"));
    let senders = venue.running().into_iter().take(100);
    let pairs = senders.flat_map(|from| venue.roster.ids().iter().map(move |&to| (from, to)));
    let mut errors: Vec<_> =
        pairs.filter(|it| it.0 != it.1.index()).map(|it| (venue.error_us(it.0, it.1.index()), it)).collect();
    errors.sort_unstable();
    for share in [0.0, 0.002, 0.01, 0.03, 0.997, 0.999, 1.0] {
        let (error_us, (from, to)) = quantile(&errors, share);
        let Verdict { anchor, cause, gateway, last_link_us, .. } = venue.node(from).verdict(to);
        let hops = venue.network.trace(HostId(from as u32), venue.network.host(to.into()).socket());
        let short = hops.iter().rev().position(|hop| Some(hop.address) == anchor);
        let obstacles: Vec<_> = venue.network.obstacles(to.into()).collect();
        println!(
            "{from} to {to}: {error_us} us, {cause:?}, anchor {anchor:?} is {short:?} short, gateway {gateway:?}, link {last_link_us:?}, {obstacles:?}"
        );
    }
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
    let pairs = venue
        .running()
        .into_iter()
        .take(100)
        .flat_map(|from| network.host_ids().map(move |to| (HostId(from as u32), to)));
    let gaps: Vec<_> = pairs
        .filter(|it| it.0 != it.1)
        .map(|(from, to)| network.last_router_ns(from, to).abs_diff(network.oracle_ns(from, to)))
        .collect();
    let near = gaps.iter().filter(|&&gap_ns| gap_ns <= 1_000_000).count();
    println!("{:>18}: within 1 ms {:6.2}%", "oracle", 100.0 * near as f64 / gaps.len() as f64);
    print("all", &|_| true);
    print("prompt", &|host| network.answers_promptly(host));
    print("not slow", &|host| network.router(network.subnet_of(host).router).behaviour.slow_ns == 0);
    let obstacles: std::collections::BTreeSet<_> =
        network.host_ids().map(|host| network.obstacle(host)).collect();
    for obstacle in obstacles {
        print(obstacle.map_or("no obstacle", |it| it.name()), &|host| network.obstacle(host) == obstacle);
    }
}
