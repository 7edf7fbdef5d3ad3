//! Two corrections that the estimator does not make, each given its best case and then attacked.
//!
//! Both run on the model's true delays, with no noise and no probe budget: `rejected [SEED]`.

use std::collections::BTreeMap;

use evencast_netmodel::{CityId, HostId, Map, Network, Profile, mix};

const NODES: usize = 1000;
const LIE_US: i64 = 20_000;
/// Colluders lie only about these senders. A lie told to all would pass for an error of their clocks.
const BUSY_SENDERS: usize = 50;

type Matrix = Vec<Vec<i64>>;

fn main() {
    let seed = std::env::args().nth(1).map_or(1, |text| text.parse().expect("a seed"));
    let network = Network::generate(Map::built_in(), Profile::INTERNET, NODES, seed);
    asymmetry(&network);
    neighbouring_gateways(&Network::generate(Map::built_in(), Profile::INTERNET, 4 * NODES, seed));
}

fn quantile(values: impl IntoIterator<Item = i64>, share: f64) -> i64 {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_unstable();
    values.get((values.len().saturating_sub(1) as f64 * share) as usize).copied().unwrap_or(0)
}

/// Receivers report when each sender's copies arrive, and a peer is corrected by the others in its city.
fn asymmetry(network: &Network) {
    let host = |index: usize| HostId(index as u32);
    let late_us =
        |from, to| (network.one_way_ns(from, to) as i64 - network.last_router_ns(from, to) as i64) / 1000;
    let lateness: Matrix =
        (0..NODES).map(|from| (0..NODES).map(|to| late_us(host(from), host(to))).collect()).collect();
    let mut cities: BTreeMap<CityId, Vec<usize>> = BTreeMap::new();
    (0..NODES).for_each(|node| cities.entry(network.city_of(host(node))).or_default().push(node));
    let mut cities: Vec<_> = cities.into_values().collect();

    // Colluders fill the small cities, but for one honest member in each.
    cities.sort_by_key(Vec::len);
    let seats = cities.iter().filter(|city| city.len() >= 4).flat_map(|city| &city[1..]);
    let colluders: Vec<usize> = seats.copied().take(NODES * 15 / 100).collect();

    println!("asymmetry, microseconds: head start of the median busy sender, greatest gain, greatest harm");
    for (name, most_credit_us) in [("none", None), ("both ways", Some(i64::MAX)), ("lower only", Some(0))] {
        let run = |lie_us| {
            let lie = |from, to| if from < BUSY_SENDERS && colluders.contains(&to) { lie_us } else { 0 };
            leads(&lateness, most_credit_us.map(|most| corrections(&lateness, &cities, lie, most)))
        };
        let (honest, claims_late, claims_early) = (run(0), run(LIE_US), run(-LIE_US));
        let spread = |leads: &Vec<i64>| quantile(leads.clone(), 1.0) - quantile(leads.clone(), 0.01);
        let pairs = |colluding: bool| {
            let peers = (0..NODES).filter(|to| colluders.contains(to) == colluding).collect::<Vec<_>>();
            (0..BUSY_SENDERS).flat_map(move |from| peers.clone().into_iter().map(move |to| (from, to)))
        };
        let gain = quantile(pairs(true).map(|(from, to)| claims_late[from][to] - honest[from][to]), 1.0);
        let harm = quantile(pairs(false).map(|(from, to)| honest[from][to] - claims_early[from][to]), 1.0);
        println!("  {name:<10} {:>6} {gain:>6} {harm:>6}", quantile(honest.iter().map(spread), 0.5));
    }
}

/// How much sooner than the median each peer reads each busy sender's orders.
fn leads(lateness: &Matrix, corrections: Option<Matrix>) -> Matrix {
    let of_sender = |from: usize| {
        let late = |to: usize| lateness[from][to] - corrections.as_ref().map_or(0, |it| it[from][to]);
        let median = quantile((0..NODES).map(late), 0.5);
        (0..NODES).map(|to| median - late(to)).collect()
    };
    (0..BUSY_SENDERS).map(of_sender).collect()
}

fn corrections(
    lateness: &Matrix,
    cities: &[Vec<usize>],
    lie: impl Fn(usize, usize) -> i64,
    most_us: i64,
) -> Matrix {
    // No clock is synchronized. Taking out each row's and each column's median takes out their errors.
    let clock_us = |node: usize| (mix(1, node as u64) % 1_000_000) as i64;
    let report = |from: usize, to: usize| lateness[from][to] + lie(from, to) + clock_us(to) - clock_us(from);
    let mut reports: Matrix =
        (0..NODES).map(|from| (0..NODES).map(|to| report(from, to)).collect()).collect();
    for _ in 0..4 {
        for row in &mut reports {
            let median = quantile(row.iter().copied(), 0.5);
            row.iter_mut().for_each(|value| *value -= median);
        }
        for to in 0..NODES {
            let median = quantile(reports.iter().map(|row| row[to]), 0.5);
            reports.iter_mut().for_each(|row| row[to] -= median);
        }
    }
    let mut corrections = vec![vec![0; NODES]; BUSY_SENDERS];
    for (from, row) in corrections.iter_mut().enumerate() {
        for (city, &to) in cities.iter().flat_map(|city| city.iter().map(move |to| (city, to))) {
            let others = city.iter().filter(|&&other| other != to).map(|&other| reports[from][other]);
            row[to] = quantile(others, 0.5).min(most_us);
        }
    }
    corrections
}

/// A silent last hop is stood in for by the gateway of the next /24, or by the hop before it.
fn neighbouring_gateways(network: &Network) {
    let link_us = |subnet| i64::from(network.router(network.subnet(subnet).router).uplink_ns) / 1000;
    let (mut by_neighbour, mut by_parent) = (Vec::new(), Vec::new());
    for host in network.hosts() {
        let router = network.router(host.router);
        let next_24 = network.subnet_at((host.address.to_bits() ^ 0x100).into());
        let neighbour = next_24.filter(|&it| network.subnet(it).router != host.router);
        if let Some(neighbour) = neighbour.filter(|_| router.behaviour.silent && !router.hidden) {
            by_neighbour.push(link_us(neighbour) - link_us(host.subnet));
            by_parent.push(-link_us(host.subnet));
        }
    }
    println!(
        "{} hosts behind silent last hops: within 1 ms, over 250 us too high, most too high",
        by_parent.len()
    );
    for (name, errors) in [("neighbour", by_neighbour), ("hop before", by_parent)] {
        let percent =
            |test: fn(&&i64) -> bool| 100 * errors.iter().filter(test).count() / errors.len().max(1);
        let (near, high) = (percent(|error| error.abs() <= 1000), percent(|error| **error > 250));
        println!("  {name:<10} {near:>4}% {high:>4}% {:>6} us", quantile(errors.iter().copied(), 1.0));
    }
}
