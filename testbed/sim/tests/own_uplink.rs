//! A neighbour fills a publisher's uplink. Each order is judged by when it truly arrives, and by what its publisher says then.

use std::collections::BTreeMap;

use evencast_netmodel::{Change, HostId};
use evencast_proto::Record;
use evencast_proto::fairness::Claim;
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::{NodeId, OrderId, Refusal};
use evencast_world::{Action, RunOptions, Venue, Vouch};

const PUBLISHER: NodeId = NodeId(0);
const NEIGHBOUR: NodeId = NodeId(1);
const MS: u64 = 1_000_000;
/// It shares no factor with any pulse's period.
const ORDER_GAP_MS: u64 = 47;
/// The longest last link, which earns nothing unless it is vouched for, and the host's own.
const EARLY_US: i64 = 3500;

/// The depth of the queue on the way out, by the time. Both are in milliseconds.
type Pulses = fn(u64) -> u64;

const FLICKER: Pulses = |ms| 10 * u64::from(ms % 50 < 20);
const QUICK: Pulses = |ms| 30 * u64::from(ms % 1000 < 200);
/// A burst fills the link at once, and then drains.
const BURSTS: Pulses = |ms| 30u64.saturating_sub(ms % 400);
const RARE: Pulses = |ms| (10 + ms * 7 / 25 % 31) * u64::from(ms % 6000 < 120);

#[derive(Clone, Copy, Debug)]
struct Sender {
    vouch: Vouch,
    /// A publisher that hears no other's orders takes its own for a small share of the flow.
    is_busy: bool,
    /// Or else whoever fills the link is no member.
    has_neighbour: bool,
    seed: u64,
    /// The pulses begin this much later, and so meet other checks.
    phase_ms: u64,
}

#[derive(Debug)]
struct Order {
    /// When its median peer read it.
    at_ms: u64,
    is_called_fair: bool,
    /// How long the first peer read before nine in ten had, and the neighbour before the median.
    early_us: i64,
    neighbour_us: i64,
}

fn started(Sender { vouch, seed, has_neighbour, .. }: Sender) -> Simulation<StandIn> {
    let (nodes, pin_subnets) = (20, vouch == Vouch::All);
    let options = RunOptions { nodes, vouch, pin_subnets, seed, colluders: 0.0, ..RunOptions::default() };
    let mut venue = Venue::build(&options).unwrap();
    let network = &mut venue.network;
    let (moved, router) = match has_neighbour {
        true => (NEIGHBOUR, network.host(PUBLISHER.into()).router),
        false => (PUBLISHER, network.add_last_hop(network.city_of(PUBLISHER.into()), 300_000)),
    };
    let subnet = network.add_subnet(router);
    network.move_host(HostId::from(moved), subnet);
    let mut config = Config { keeps_records: true, ..Config::new(&venue) };
    config.costs.stalls.clear();
    let mut simulation = Simulation::new(venue, None, config);
    assert!(simulation.warm_up(300, |_, _| ()).all_fair_s.is_some());
    simulation
}

/// Runs for a millisecond. Returns the publisher's answer, if it was offered an order.
fn step(simulation: &mut Simulation<StandIn>, sender: Sender) -> Option<Result<u64, Refusal>> {
    let ms = simulation.now_ns() / MS;
    let mut offer = |node| simulation.submit(node, OrderId(ms.into()), b"buy").unwrap();
    if ms.is_multiple_of(500) && sender.is_busy {
        offer(NodeId(2)).unwrap();
    }
    let answer = ms.is_multiple_of(ORDER_GAP_MS).then(|| offer(PUBLISHER));
    simulation.run_until(simulation.now_ns() + MS);
    answer
}

/// The orders that land in the `seconds` after the pulses begin.
fn trade(sender: Sender, pulses: Pulses, seconds: u64) -> Vec<Order> {
    let calm_ms = 5000 + sender.phase_ms;
    let mut simulation = started(sender);
    let router = simulation.network().host(PUBLISHER.into()).router;
    let (mut claims, mut reads_us) = (Vec::new(), BTreeMap::<u64, BTreeMap<NodeId, i64>>::new());
    let (mut read, mut depth) = (vec![0; simulation.nodes().count()], 0);
    for ms in 0..calm_ms + seconds * 1000 {
        let up_ns = (ms.checked_sub(calm_ms).map_or(0, pulses) * MS) as u32;
        if std::mem::replace(&mut depth, up_ns) != up_ns {
            simulation.apply(&Action::Network(Change::Queue { router, up_ns, down_ns: 0 }));
        }
        step(&mut simulation, sender).transpose().unwrap();
        claims.push(simulation.core(PUBLISHER).unwrap().claim());
        for node in simulation.nodes().filter(|&node| node != PUBLISHER) {
            let records = simulation.disk(node).records();
            for record in &records[std::mem::replace(&mut read[node.index()], records.len())..] {
                if let Record::Batch { batch, arrived, .. } = record
                    && batch.header().publisher == PUBLISHER
                {
                    let at_ns = ((ms + 1) * MS) as i64 - simulation.clocks(node).wall.nanos_after(*arrived);
                    reads_us.entry(batch.header().end().0).or_default().insert(node, at_ns / 1000);
                }
            }
        }
    }
    let judge = |reads_us: BTreeMap<NodeId, i64>| {
        let mut sorted = Vec::from_iter(reads_us.values().copied());
        sorted.sort_unstable();
        let median_us = sorted[sorted.len() / 2];
        Some(Order {
            at_ms: (median_us as u64 / 1000).checked_sub(calm_ms)?,
            is_called_fair: *claims.get(median_us as usize / 1000)? == Claim::Fair,
            early_us: sorted[sorted.len() * 9 / 10] - sorted[0],
            neighbour_us: median_us - reads_us[&NEIGHBOUR],
        })
    };
    reads_us.into_values().filter(|it| it.len() == read.len() - 1).filter_map(judge).collect()
}

fn senders(is_busy: bool) -> [Sender; 2] {
    [Vouch::All, Vouch::None].map(|vouch| Sender {
        vouch,
        is_busy,
        has_neighbour: true,
        seed: 2,
        phase_ms: 0,
    })
}

/// The busy ones on other seeds, each with a phase of its own.
fn other_senders(seeds: impl IntoIterator<Item = u64>) -> impl Iterator<Item = Sender> {
    seeds
        .into_iter()
        .flat_map(|seed| senders(true).map(|it| Sender { seed, phase_ms: seed * 37 % 200, ..it }))
}

fn assert_is_told_within(sender: Sender, pulses: Pulses, seconds: u64) {
    let orders = trade(sender, pulses, seconds + 13);
    let apart: Vec<_> =
        orders.iter().filter(|it| it.at_ms > seconds * 1000 && it.early_us > EARLY_US).collect();
    assert!(!apart.is_empty(), "{sender:?}: the pulses part no copies");
    assert!(
        apart.iter().all(|it| !it.is_called_fair),
        "{sender:?}: {:?}",
        apart.iter().rfind(|it| it.is_called_fair)
    );
}

#[test]
fn a_busy_publisher_does_not_say_fair_after_two_seconds_of_pulses_of_any_shape() {
    for sender in senders(true) {
        [FLICKER, QUICK, BURSTS, RARE]
            .into_iter()
            .for_each(|pulses| assert_is_told_within(sender, pulses, 2));
    }
}

fn assert_second_pulse_is_not_called_fair(seeds: impl IntoIterator<Item = u64>) {
    let false_claim = |sender| {
        let mut orders = trade(sender, RARE, 7).into_iter();
        Some((sender, orders.find(|it| it.at_ms > 2000 && it.early_us > EARLY_US && it.is_called_fair)?))
    };
    let claims: Vec<_> = other_senders(seeds).filter_map(false_claim).collect();
    assert!(claims.is_empty(), "{claims:#?}");
}

/// On these seeds, the first pulse makes too few onsets for a margin at one sender or the other.
#[test]
fn one_pulse_ends_fair() {
    assert_second_pulse_is_not_called_fair([21_001, 21_004, 21_020, 21_021, 21_022, 21_025]);
}

#[test]
#[ignore = "it takes ten minutes"]
fn one_pulse_ends_fair_on_a_hundred_seeds() {
    assert_second_pulse_is_not_called_fair(21_001..=21_100);
}

#[test]
fn a_quiet_publisher_sees_them_too() {
    for sender in senders(false) {
        for (pulses, seconds) in [(QUICK, 3), (BURSTS, 10), (RARE, 25)] {
            assert_is_told_within(sender, pulses, seconds);
        }
    }
}

#[test]
fn so_does_one_that_shares_its_uplink_with_no_member() {
    for sender in senders(true) {
        assert_is_told_within(Sender { has_neighbour: false, ..sender }, FLICKER, 10);
        assert_is_told_within(Sender { has_neighbour: false, ..sender }, BURSTS, 60);
    }
}

fn gains_by_bursts(sender: Sender) -> Vec<Order> {
    let mut orders = trade(sender, BURSTS, 20);
    assert!(orders.len() > 400, "{sender:?}");
    orders.retain(|it| it.at_ms > 5000 && it.neighbour_us > EARLY_US);
    orders
}

#[test]
fn bursts_that_have_been_seen_gain_the_neighbour_nothing() {
    for sender in senders(true) {
        let gains = gains_by_bursts(sender);
        assert!(gains.is_empty(), "{sender:?}: {gains:?}");
    }
}

/// About one sender in ten shows it.
#[test]
#[should_panic(expected = "open bug 163.4")]
fn bursts_that_have_been_seen_gain_the_neighbour_nothing_on_any_seed() {
    for sender in other_senders(21_020..=21_050) {
        let gains = gains_by_bursts(sender);
        assert!(gains.iter().all(|it| !it.is_called_fair), "{sender:?}: {gains:?}");
        assert!(gains.is_empty(), "open bug 163.4: {sender:?}: {gains:?}");
    }
}

#[test]
fn a_publisher_refuses_orders_just_while_a_queue_on_its_way_out_overflows() {
    for sender in [senders(true), senders(false)].concat() {
        let mut simulation = started(sender);
        let router = simulation.network().host(PUBLISHER.into()).router;
        let mut taken_percent = |up_ms: u64, loss| {
            let queue = Change::Queue { router, up_ns: (up_ms * MS) as u32, down_ns: 0 };
            simulation
                .apply_all(&[queue, Change::HostLoss { host: PUBLISHER.into(), loss }].map(Action::Network));
            let answers: Vec<_> =
                (0..7000).filter_map(|ms| step(&mut simulation, sender).filter(|_| ms > 3000)).collect();
            assert!(answers.iter().all(|it| matches!(it, Ok(_) | Err(Refusal::Overloaded))), "{answers:?}");
            answers.iter().flatten().count() * 100 / answers.len()
        };
        let taken =
            [(0, 0.3), (30, 0.0), (30, 0.5), (30, 0.0)].map(|(up_ms, loss)| taken_percent(up_ms, loss));
        assert!(matches!(taken, [100, 100, 0..=10, 100]), "{sender:?}: {taken:?}");
    }
}

/// How far apart two peers in the publisher's city read a large order, if its link carries 10 Mbit/s.
fn spread_us_on_a_slow_link(is_told: bool) -> i64 {
    let listed = RunOptions { vouch: Vouch::All, pin_subnets: true, colluders: 0.0, ..RunOptions::default() };
    let mut venue = Venue::build(&RunOptions { nodes: 3, ..listed }).unwrap();
    let network = &mut venue.network;
    for peer in [1, 2] {
        let router = network.add_last_hop(network.city_of(PUBLISHER.into()), 300_000);
        let subnet = network.add_subnet(router);
        network.move_host(HostId(peer), subnet);
    }
    let mut config = Config { keeps_records: true, ..Config::new(&venue) };
    config.costs.stalls.clear();
    config.costs.shaper_mbit_s = Some(10);
    if is_told {
        config.costs.wire.link_mbit_s = 10;
    }
    let mut simulation = Simulation::<StandIn>::new(venue, None, config);
    assert!(simulation.warm_up(300, |_, _| ()).all_fair_s.is_some());
    simulation.submit(PUBLISHER, OrderId(1), &[0; 4000]).unwrap().unwrap();
    simulation.run_until(simulation.now_ns() + 2000 * MS);
    let [first_ns, second_ns] = [1, 2].map(NodeId).map(|node| {
        let age_ns = |record: &Record| match record {
            Record::Batch { arrived, .. } => Some(simulation.clocks(node).wall.nanos_after(*arrived)),
            _ => None,
        };
        simulation.disk(node).records().iter().rev().find_map(age_ns).unwrap()
    });
    (first_ns - second_ns).abs() / 1000
}

#[test]
#[should_panic(expected = "open bug 5.4")]
fn peers_read_together_behind_a_link_that_is_slower_than_its_setting() {
    let [told_us, untold_us] = [true, false].map(spread_us_on_a_slow_link);
    assert!(told_us < 1000, "{told_us} us");
    assert!(untold_us < 1000, "open bug 5.4: {untold_us} us, against {told_us}");
}
