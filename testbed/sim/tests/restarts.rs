//! A publisher that starts with stale estimates, or with none, judged by when its orders truly arrive.

use std::collections::BTreeMap;

use evencast_distance::Readiness;
use evencast_netmodel::{Change, Detour, Network, Place};
use evencast_proto::Record;
use evencast_proto::fairness::Reason;
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::{NodeId, OrderId, Refusal};
use evencast_world::{Action, Disk, RunOptions, Venue, Vouch};

const PUBLISHER: NodeId = NodeId(0);
const ORDER_GAP_NS: u64 = 10_000_000;
const SECOND_NS: u64 = 1_000_000_000;
/// The most that an estimate may be too high.
const EARLY_LIMIT_US: i64 = 250;
/// The longest last link, which earns nothing unless it is vouched for, and the host's own.
const SPREAD_LIMIT_US: i64 = 3500;

/// Every link of the way to a member in another city, from the publisher's own on.
fn links(network: &Network) -> [Place; 4] {
    let home = network.city_of(PUBLISHER.into());
    let peer = network.host_ids().find(|&host| network.city_of(host) != home).unwrap();
    let (city, router) = (network.city_of(peer), network.host(peer).router);
    [
        Place::Uplink(network.host(PUBLISHER.into()).router),
        Place::Trunk(home.min(city), home.max(city)),
        Place::Uplink(network.router(router).parent.unwrap()),
        Place::Uplink(router),
    ]
}

/// Also whether every node has said `fair`.
fn warmed_up(venue: Venue) -> (Simulation<StandIn>, bool) {
    let mut config = Config { keeps_records: true, ..Config::new(&venue) };
    config.costs.stalls.clear();
    let mut simulation = Simulation::new(venue, None, config);
    let start = simulation.warm_up(300, |_, _| ());
    assert!(start.warm_up_s < 300.0);
    (simulation, start.all_fair_s.is_some())
}

fn started(venue: Venue) -> Simulation<StandIn> {
    let (simulation, is_fair) = warmed_up(venue);
    assert!(is_fair);
    simulation
}

fn venue(nodes: usize, vouch: Vouch) -> Venue {
    Venue::build(&RunOptions { nodes, vouch, colluders: 0.0, ..RunOptions::default() }).unwrap()
}

struct Trade {
    refusals: Vec<Refusal>,
    /// How long before its instant the earliest copy of any order arrived.
    earliest_us: i64,
    /// From an order's first arrival to its last. It is the 99th percentile, since a few copies are lost.
    spread_us: i64,
}

/// Offers the publisher an order every 10 ms.
fn trade(simulation: &mut Simulation<StandIn>, seconds: u64) -> Trade {
    let (mut refusals, mut lags_us) = (Vec::new(), BTreeMap::<u64, Vec<i64>>::new());
    let mut read = Vec::from_iter(simulation.nodes().map(|it| simulation.disk(it).records().len()));
    for _ in 0..seconds * SECOND_NS / ORDER_GAP_NS {
        let id = OrderId(simulation.now_ns().into());
        refusals.extend(simulation.submit(PUBLISHER, id, b"buy").unwrap().err());
        simulation.run_until(simulation.now_ns() + ORDER_GAP_NS);
        for node in simulation.nodes().filter(|&node| node != PUBLISHER) {
            // Two clocks drift apart by under 40 us while an order is held.
            let ahead_ns = simulation.clocks(node).wall.nanos_after(simulation.clocks(PUBLISHER).wall);
            let records = simulation.disk(node).records();
            for record in &records[std::mem::replace(&mut read[node.index()], records.len())..] {
                if let Record::Batch { batch, arrived, .. } = record {
                    let lag_us = (arrived.nanos_after(batch.header().instant) - ahead_ns) / 1000;
                    lags_us.entry(batch.header().end().0).or_default().push(lag_us);
                }
            }
        }
    }
    let spread = |lags: &Vec<i64>| lags.iter().max().unwrap() - lags.iter().min().unwrap();
    let mut spreads_us: Vec<_> = lags_us.values().map(spread).collect();
    spreads_us.sort_unstable();
    let earliest_us = -lags_us.values().flatten().min().expect("some order is taken");
    Trade { refusals, earliest_us, spread_us: spreads_us[spreads_us.len() * 99 / 100] }
}

/// The link loses 13 ms, and maybe a hop, while the publisher is down.
fn restarted_after_a_shortening(mut venue: Venue, link: usize, extra_hop: bool) -> Simulation<StandIn> {
    let place = links(&venue.network)[link];
    let route = |detour| Change::Route { place, detour };
    venue.network.apply(&route(Detour { extra_ns: 13_000_000, extra_hop }));
    // Nothing vouches for those 13 ms. In these two links they can make over a fifth of forty members late.
    let makes_many_late = venue.roster().ids().len() == 40 && [0, 2].contains(&link);
    // And members that share them as their uplink hold each other back.
    let behind = venue.network.hosts().iter().filter(|host| place == Place::Uplink(host.router));
    let may_be_degraded = makes_many_late || behind.count() > 1;
    let (mut simulation, is_fair) = warmed_up(venue);
    assert!(is_fair || may_be_degraded);
    let reasons = simulation.nodes().flat_map(|node| simulation.core(node).unwrap().reasons());
    assert_eq!(
        reasons.filter(|it| !matches!(it, Reason::Withheld | Reason::ManyLate)).collect::<Vec<_>>(),
        []
    );
    simulation.apply(&Action::Kill(PUBLISHER));
    simulation.apply(&Action::Network(route(Detour::default())));
    simulation.run_until(simulation.now_ns() + SECOND_NS);
    simulation.apply(&Action::Restart { node: PUBLISHER, disk: Disk::Kept });
    simulation
}

#[test]
fn a_route_that_shortened_while_the_publisher_was_down_makes_no_copy_early() {
    for (nodes, vouch) in [(7, Vouch::None), (7, Vouch::All), (40, Vouch::None), (40, Vouch::All)] {
        for (link, extra_hop) in (0..4).flat_map(|link| [(link, false), (link, true)]) {
            let Trade { refusals, earliest_us, spread_us } =
                trade(&mut restarted_after_a_shortening(venue(nodes, vouch), link, extra_hop), 10);
            let case = format!("{nodes} nodes, {vouch:?}, link {link}, {extra_hop}");
            println!("{case}: {} refused, {earliest_us} us early, spread {spread_us} us", refusals.len());
            assert!(earliest_us <= EARLY_LIMIT_US, "{case}");
            assert!(refusals.len() as u64 * ORDER_GAP_NS <= 5 * SECOND_NS, "{case}");
            assert!(spread_us <= SPREAD_LIMIT_US, "{case}");
        }
    }
}

fn after_a_queue_of(span_ns: u64) -> Simulation<StandIn> {
    let mut simulation = restarted_after_a_shortening(venue(40, Vouch::None), 1, false);
    let router = simulation.network().host(PUBLISHER.into()).router;
    let queue = |up_ns| Action::Network(Change::Queue { router, up_ns, down_ns: 0 });
    simulation.apply(&queue(30_000_000));
    simulation.run_until(simulation.now_ns() + span_ns);
    simulation.apply(&queue(0));
    simulation
}

fn earliest_us_after_a_queue_of(span_ns: u64) -> i64 {
    trade(&mut after_a_queue_of(span_ns), 10).earliest_us
}

#[test]
fn half_a_second_after_a_queue_that_outlasted_the_start_no_peer_is_early() {
    let trades = [3, 10, 30].map(|seconds| {
        let mut simulation = after_a_queue_of(seconds * SECOND_NS);
        simulation.run_until(simulation.now_ns() + SECOND_NS / 2);
        [trade(&mut simulation, 10).earliest_us, trade(&mut simulation, 2).spread_us]
    });
    assert!(trades.iter().all(|it| it[0] <= EARLY_LIMIT_US && it[1] <= SPREAD_LIMIT_US), "{trades:?}");
}

/// About one phase in four shows it.
#[test]
#[should_panic(expected = "open bug 163.4")]
fn half_a_second_after_such_a_queue_no_peer_is_early_whenever_it_ends() {
    for ms in (3710..6500).step_by(130) {
        let mut simulation = after_a_queue_of(ms * 1_000_000);
        simulation.run_until(simulation.now_ns() + SECOND_NS / 2);
        let early_us = trade(&mut simulation, 3).earliest_us;
        assert!(early_us <= EARLY_LIMIT_US, "open bug 163.4: {early_us} us early after {ms} ms");
    }
}

#[test]
fn slow_first_replies_make_no_copy_early() {
    let earliest_us = earliest_us_after_a_queue_of(SECOND_NS / 2);
    assert!(earliest_us <= EARLY_LIMIT_US, "{earliest_us} us early");
}

#[test]
#[should_panic(expected = "open bug 5.2")]
fn a_queue_that_outlasts_the_start_makes_no_copy_early() {
    let earliest_us = [1_500, 3_000, 10_000].map(|ms| earliest_us_after_a_queue_of(ms * 1_000_000));
    assert!(earliest_us.iter().all(|&us| us <= EARLY_LIMIT_US), "open bug 5.2: {earliest_us:?} us early");
}

#[test]
fn a_publisher_with_no_estimates_refuses_orders_until_it_can_send_them_fairly() {
    for nodes in [7, 40] {
        let mut simulation = started(venue(nodes, Vouch::None));
        simulation.apply(&Action::Restart { node: PUBLISHER, disk: Disk::Wiped });
        let Trade { refusals, earliest_us, spread_us } = trade(&mut simulation, 60);
        println!("{nodes} nodes: {} refused, {earliest_us} us early, spread {spread_us} us", refusals.len());
        assert!(refusals.contains(&Refusal::Surveying));
        assert!(refusals.iter().all(|reason| matches!(reason, Refusal::Surveying | Refusal::CatchingUp)));
        assert!(earliest_us <= EARLY_LIMIT_US && spread_us <= SPREAD_LIMIT_US);
    }
}

/// Of one order: by how much the publisher's own subscribers are shown it before any peer's, and stamp it sooner.
fn own_lead_us(simulation: &mut Simulation<StandIn>) -> [i64; 2] {
    let is_batch = |it: &&Record| matches!(it, Record::Batch { .. });
    let mut unread: BTreeMap<_, _> =
        simulation.nodes().map(|it| (it, simulation.disk(it).records().len())).collect();
    simulation.submit(PUBLISHER, OrderId(simulation.now_ns().into()), b"buy").unwrap().unwrap();
    let (mut own, mut first) = (None, None);
    while own.is_none() || first.is_none() {
        simulation.run_until(simulation.now_ns() + 100_000);
        unread.retain(|&node, from| {
            let Some(Record::Batch { arrived, .. }) =
                simulation.disk(node).records()[*from..].iter().find(is_batch)
            else {
                return true;
            };
            let shown_ns = simulation.now_ns() as i64;
            let stamp_ns = shown_ns - simulation.clocks(node).wall.nanos_after(*arrived);
            if node == PUBLISHER { &mut own } else { &mut first }.get_or_insert([shown_ns, stamp_ns]);
            false
        });
    }
    [0, 1].map(|it| (first.unwrap()[it] - own.unwrap()[it]) / 1000)
}

/// The publisher has no neighbour, which would call for a margin.
fn started_alone(vouch: Vouch) -> Simulation<StandIn> {
    let is_alone = |Venue { network, .. }: &Venue| {
        let home = network.city_of(PUBLISHER.into());
        network.host_ids().filter(|&it| network.city_of(it) == home).count() == 1
    };
    let options = |seed| RunOptions { nodes: 20, seed, vouch, colluders: 0.0, ..RunOptions::default() };
    started((1..).map(|seed| Venue::build(&options(seed)).unwrap()).find(is_alone).unwrap())
}

#[test]
#[should_panic(expected = "open bug 35.5")]
fn a_queue_into_a_publishers_site_does_not_hold_its_own_subscribers_back() {
    let mut simulation = started_alone(Vouch::All);
    let router = simulation.network().host(PUBLISHER.into()).router;
    simulation.apply(&Action::Network(Change::Queue { router, up_ns: 0, down_ns: 28_000_000 }));
    simulation.run_until(simulation.now_ns() + 15 * SECOND_NS);
    let leads_us = own_lead_us(&mut simulation);
    assert!(leads_us.iter().all(|&us| us > -2000), "open bug 35.5: {leads_us:?}");
}

#[test]
fn own_subscribers_wait_for_an_uplink_that_has_grown_and_their_node_is_not_fair() {
    for vouch in [Vouch::None, Vouch::All] {
        let mut simulation = started_alone(vouch);
        let place = links(simulation.network())[0];
        for (extra_ns, fairness) in [(13_000_000, Readiness::Degraded), (0, Readiness::Fair)] {
            let detour = Detour { extra_ns, extra_hop: false };
            simulation.apply(&Action::Network(Change::Route { place, detour }));
            simulation.run_until(simulation.now_ns() + 15 * SECOND_NS);
            let leads_us = own_lead_us(&mut simulation);
            assert!(leads_us.iter().all(|us| us.abs() < 2000), "{vouch:?}, {extra_ns}: {leads_us:?}");
            assert_eq!(simulation.core(PUBLISHER).unwrap().estimator().readiness(), fairness, "{vouch:?}");
        }
    }
}

#[test]
fn an_uplink_that_grew_while_the_publisher_was_down_is_credited() {
    let mut simulation = started(venue(7, Vouch::None));
    let farthest_us = |simulation: &Simulation<StandIn>| {
        let estimator = simulation.core(PUBLISHER).unwrap().estimator();
        simulation.nodes().filter_map(|peer| estimator.one_way(peer)).max().unwrap().as_micros()
    };
    let (before_us, place) = (farthest_us(&simulation), links(simulation.network())[0]);
    simulation.apply(&Action::Kill(PUBLISHER));
    let detour = Detour { extra_ns: 13_000_000, extra_hop: false };
    simulation.apply(&Action::Network(Change::Route { place, detour }));
    simulation.apply(&Action::Restart { node: PUBLISHER, disk: Disk::Kept });
    simulation.run_until(simulation.now_ns() + 20 * SECOND_NS);
    let after_us = farthest_us(&simulation);
    assert!(after_us.abs_diff(before_us + 13_000) < 500, "from {before_us} us to {after_us}");
}
