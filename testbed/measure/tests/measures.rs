//! Each measure on a case small enough to work out by hand.

use std::time::Duration;

use evencast_measure::report::ProbeRates;
use evencast_measure::*;
use evencast_types::{Instant, NodeId, Refusal};

/// Hosts on a line, 10 ms apart. Copies from host 0 to `slow` take 2 ms longer than the way back.
#[derive(Default)]
struct Line {
    slow: Option<u16>,
    lost: Option<u16>,
}

impl Truth for Line {
    fn one_way(&self, from: NodeId, to: NodeId) -> Duration {
        let detour = if from.0 == 0 && Some(to.0) == self.slow { 2 } else { 0 };
        Duration::from_millis(u64::from(from.0.abs_diff(to.0)) * 10 + detour)
    }

    fn copy(&self, from: NodeId, to: NodeId, _key: u64) -> Option<Duration> {
        (Some(to.0) != self.lost).then(|| self.one_way(from, to))
    }
}

fn us(micros: u64) -> Instant {
    Instant::from_nanos(micros * 1000)
}

fn plan(nodes: usize, colluders: &[usize]) -> Plan {
    let peer = |index| Peer { colluder: colluders.contains(&index), prompt: true, ..Peer::default() };
    Plan {
        fleets: Default::default(),
        borrowers: Vec::new(),
        peers: (0..nodes).map(peer).collect(),
        span: us(0)..us(30_000_000),
        phases: Vec::new(),
        expected_orders: 100,
        keep_leads: true,
    }
}

/// One order from host 0. The other hosts read it 45 ms after submission, plus their offsets.
fn order(submitted_us: u64, offsets_us: &[i64]) -> Reads {
    let read = |offset: &i64| Read::at(us((submitted_us + 45_000).strict_add_signed(*offset)));
    let by_node = [Read::default()].into_iter().chain(offsets_us.iter().map(read)).collect();
    Reads { publisher: NodeId(0), submitted: vec![us(submitted_us)], by_node }
}

fn measure(plan: Plan, truth: &Line, batches: impl IntoIterator<Item = Reads>) -> Outcome {
    let mut meter = Meter::new(plan);
    batches.into_iter().for_each(|reads| meter.add(reads, truth));
    meter.finish()
}

#[test]
fn head_start_runs_from_any_host_to_the_late_honest_peer() {
    let report = measure(plan(5, &[4]), &Line::default(), [order(0, &[-10, 0, 70, -300])]).report;
    assert_eq!(report.head_start_us.max, Some(370.0));
    assert_eq!((report.early_side_us.max, report.late_side_us.max), (Some(300.0), Some(70.0)));
    assert_eq!(report.added_delay_us.max, Some(5000.0));
    assert_eq!((report.deliveries.expected, report.deliveries.missing), (3, 0));
    assert_eq!(report.bias_us.best_colluder, Some(300.0));
    assert_eq!(report.arrivals[0].points[3].after_median_us, Some(-300.0));
    assert!(report.counts);
}

#[test]
fn one_peer_in_a_hundred_may_be_late_but_not_two() {
    let mut offsets = [0; 100];
    offsets[7] = 900;
    let one = order(0, &offsets);
    offsets[8] = 400;
    let report = measure(plan(101, &[]), &Line::default(), [one, order(1000, &offsets)]).report;
    assert_eq!((report.head_start_us.p50, report.head_start_us.max), (Some(0.0), Some(400.0)));
}

#[test]
fn batches_weigh_as_their_orders() {
    let mut three = order(0, &[0, 0, 0, 100]);
    three.submitted = vec![us(0), us(1000), us(2000)];
    let report = measure(plan(5, &[]), &Line::default(), [three, order(5000, &[0, 0, 0, 10])]).report;
    assert_eq!((report.orders, report.head_start_us.p50), (4, Some(100.0)));
    assert_eq!(report.added_delay_us.p50, Some(4000.0));
}

#[test]
fn a_missing_copy_is_infinitely_late_unless_the_peer_was_away() {
    let mut reads = order(0, &[0, 0, 0, 0]);
    reads.by_node[2].at = None;
    let report = measure(plan(5, &[]), &Line::default(), [reads.clone()]).report;
    assert_eq!(report.deliveries.missing, 1);
    assert!(serde_json::to_value(&report).unwrap()["head_start_us"]["p50"].is_null());

    for (left_us, missing) in [(20_000, 0), (5_000_000, 1)] {
        let mut meter = Meter::new(plan(5, &[]));
        meter.leave(NodeId(2), us(left_us));
        meter.add(reads.clone(), &Line::default());
        assert_eq!(meter.finish().report.deliveries.missing, missing);
    }
}

#[test]
fn orders_of_a_publisher_that_died_while_sending_are_set_apart() {
    let mut meter = Meter::new(plan(5, &[]));
    meter.leave(NodeId(0), us(110_000));
    meter.add(order(0, &[0; 4]), &Line::default());
    meter.add(order(100_000, &[9000, 0, 0, 0]), &Line::default());
    let report = meter.finish().report;
    assert_eq!((report.orders, report.interrupted, report.head_start_us.max), (1, 1, Some(0.0)));
    // The histogram rounds up, by at most 0.1%.
    let head_start_us = report.interrupted_head_start_us.max.unwrap();
    assert!((9000.0..=9009.0).contains(&head_start_us), "{head_start_us} us");
}

#[test]
fn the_floor_shows_asymmetry_and_repair() {
    let floor = |truth| measure(plan(5, &[]), &truth, [order(0, &[0; 4])]).report.floor_us.max;
    assert_eq!(floor(Line::default()), Some(0.0));
    assert_eq!(floor(Line { slow: Some(2), lost: None }), Some(1000.0));
    assert_eq!(floor(Line { slow: None, lost: Some(3) }), Some(20_000.0));
}

#[test]
fn causes_add_up_to_the_head_start_over_the_floor() {
    let mut plan = plan(5, &[]);
    plan.peers[4].obstacle = Some("silent last hop".into());
    plan.peers[4].access = Duration::from_micros(100);
    let report = measure(plan, &Line::default(), [order(0, &[0, 0, 0, 3100])]).report;
    let causes: Vec<_> = report.causes.iter().map(|cause| (&*cause.name, cause.mean_us)).collect();
    assert_eq!(causes[..2], [("silent last hop", 3000.0), ("access links", 100.0)]);
    assert_eq!(causes.iter().map(|cause| cause.1).sum::<f64>(), 3100.0);
    assert_eq!(report.bias_us.beyond_access, 3000.0);
}

#[test]
fn figures_do_not_count_with_refusals_or_a_long_hold() {
    let slow = measure(plan(5, &[]), &Line::default(), [order(0, &[10_001; 4])]).report;
    assert!(!slow.counts);

    let mut meter = Meter::new(plan(5, &[4]));
    meter.add(order(0, &[0; 4]), &Line::default());
    meter.refuse(NodeId(4), us(5), Refusal::OverRate);
    meter.refuse(NodeId(1), us(5), Refusal::Overloaded);
    let report = meter.finish().report;
    assert_eq!((report.refused, report.refused_by_reason["overloaded"], report.counts), (1, 1, false));
}

#[test]
fn phases_are_shown_apart() {
    let mut plan = plan(5, &[]);
    let phase = |name: &str, span| Phase { name: name.into(), span };
    plan.phases = vec![phase("calm", us(0)..us(1000)), phase("storm", us(1000)..us(2000))];
    let report =
        measure(plan, &Line::default(), [order(1000, &[0, 0, 0, -1500]), order(999, &[0; 4])]).report;
    let shown: Vec<_> = report.phases.iter().map(|p| (p.head_start_us.max, p.early_copies_share)).collect();
    assert_eq!(shown, [(Some(0.0), 0.0), (Some(1500.0), 0.25)]);
}

#[test]
fn twins_show_gain_and_harm_but_not_the_seat() {
    let run = |offsets: fn(u64) -> [i64; 6]| {
        let orders = (0..20).map(|second| order(second * 1_000_000, &offsets(second)));
        measure(plan(7, &[5, 6]), &Line::default(), orders)
    };
    let honest = run(|_| [0, 0, 0, 0, -500, 0]);
    let mut attacked = run(|second| [0, 0, 0, 40, -500, if (5..10).contains(&second) { -800 } else { 0 }]);
    let rejittered = run(|_| [0, 0, 0, 0, -503, 0]);
    attacked.report.compare(&attacked.leads, &honest.leads, Some(&rejittered.leads));
    let gain = attacked.report.gain_us.unwrap();
    assert_eq!((gain.best_colluder, gain.coalition, gain.best_pair), (200.0, 75.0, 400.0));
    assert_eq!((gain.noise, attacked.report.harm_us), (Some(3.0), Some(40.0)));
    assert_eq!(attacked.report.twin.unwrap().best_pair, Some((NodeId(0), NodeId(6))));
}

#[test]
fn lost_copies_are_counted_apart_but_never_excuse_an_early_colluder() {
    let honest = measure(plan(5, &[4]), &Line::default(), [order(0, &[0; 4])]);
    let mut reads = order(0, &[0, 0, 7000, -900]);
    reads.by_node[3].mishap = Some(Mishap::Lost);
    reads.by_node[4].mishap = Some(Mishap::Lost);
    let attacked = measure(plan(5, &[4]), &Line::default(), [reads]);
    let twin = attacked.leads.since(&honest.leads);
    assert_eq!((twin.harm_us, twin.best_colluder_us), (0.0, 900.0));
    assert_eq!(attacked.report.deliveries.lost, 1);
    assert!((7000.0..7007.0).contains(&attacked.report.repair_us.max.unwrap()));
}

#[test]
fn a_member_that_shares_a_queued_link_is_harmed_by_copies_that_met_no_queue() {
    let measure_with = |reads: Reads| {
        let mut plan = plan(5, &[4]);
        (plan.peers[3].shares_queue, plan.peers[3].has_inward_queue) = (true, true);
        measure(plan, &Line::default(), [reads]).leads
    };
    let (honest, mut reads) = (measure_with(order(0, &[0; 4])), order(0, &[0, 0, 7000, 0]));
    let twin = measure_with(reads.clone()).since(&honest);
    assert_eq!((twin.harm_us, twin.held_back_us, twin.others_harm_us), (7000.0, 7000.0, 0.0));
    reads.by_node[3].mishap = Some(Mishap::Queued);
    let twin = measure_with(reads).since(&honest);
    assert_eq!((twin.harm_us, twin.queued_us), (0.0, 7000.0));
}

#[test]
fn copies_that_queued_in_their_publishers_uplink_count_as_harm() {
    let measure_with = |reads: Reads| {
        let mut plan = plan(5, &[4]);
        plan.peers[0].shares_queue = true;
        measure(plan, &Line::default(), [reads])
    };
    let (honest, mut reads) = (measure_with(order(0, &[0; 4])), order(0, &[0, 0, 7000, 0]));
    reads.by_node[3].mishap = Some(Mishap::Queued);
    let mut attacked = measure_with(reads);
    attacked.report.compare(&attacked.leads, &honest.leads, None);
    let twins = [attacked.report.twin, attacked.report.unqueued_twin];
    assert_eq!(twins.map(|twin| twin.unwrap().harm_us), [7000.0, 0.0]);
}

#[test]
fn a_reaction_overtakes_where_it_is_read_first() {
    // The colluder reads at 15 ms and reacts at 16 ms. Its neighbours have the reaction by 26 and 36 ms.
    let honest = order(0, &[0, 0, 0, -30_000]);
    let by_node = [56_000, 46_000, 36_000, 26_000, 0].map(|at| Read::at(us(at))).to_vec();
    let reaction = Reads { publisher: NodeId(4), submitted: vec![us(16_000)], by_node };
    let report = measure(plan(5, &[4]), &Line::default(), [honest, reaction]).report;
    assert_eq!(report.orders, 1);
    assert_eq!(report.overtaking.reaction, Some(2.0 / 3.0));
    assert_eq!(report.overtaking.earlier_order, Some(2.0 / 3.0));
    assert_eq!(report.overtaking.unheld_reaction, 2.0 / 3.0);
}

#[test]
fn estimate_error_is_against_half_the_round_trip() {
    let prompt = Peer { prompt: true, ..Peer::default() };
    let silent = Peer { obstacle: Some("silent".into()), ..Peer::default() };
    let round_trip = Duration::from_millis(20);
    let (mut errors, mut more) = (EstimateErrors::default(), EstimateErrors::default());
    errors.add(&prompt, Some(Duration::from_nanos(10_001_500)), round_trip, Duration::from_millis(8));
    more.add(&silent, None, round_trip, Duration::from_micros(9500));
    errors.merge(&more);
    let report = errors.report();
    assert_eq!(report.all.too_high_us.max, Some(1.5));
    assert_eq!((report.all.within_1ms_share, report.prompt.within_1ms_share), (0.5, 1.0));
    assert_eq!(report.by_kind["silent"].unknown_share, 1.0);
    assert_eq!((report.all.oracle_within_1ms_share, report.prompt.oracle_within_1ms_share), (0.5, 0.0));
    assert_eq!(report.prompt.below_oracle_us.max, Some(0.0));
}

#[test]
fn a_spike_of_probes_cannot_hide_across_two_seconds() {
    let mut counter = ProbeCounter::default();
    for at_ms in [0, 1900, 1950, 2000, 2100, 9000] {
        counter.count(us(at_ms * 1000));
    }
    let rates = ProbeRates::of([&counter, &ProbeCounter::default()], [&counter], 10.0);
    assert_eq!((rates.node_max, rates.router_max, rates.node_mean), (4, 4, 0.3));
}

#[test]
fn an_order_is_timely_where_its_subscriber_has_it_by_an_age_of_100_ms() {
    // The farthest host is 40 ms away, so the order's age counts from then.
    let mut reads = order(0, &[0; 4]);
    reads.by_node[1].handed = Some(us(140_000));
    reads.by_node[2].handed = Some(us(141_000));
    let mut meter = Meter::new(plan(5, &[]));
    meter.add(reads, &Line::default());
    meter.refuse(NodeId(0), us(1000), Refusal::Overloaded);
    let report = meter.finish().report;
    assert_eq!((report.timely_share, report.head_start_us.max), (0.375, Some(0.0)));
    let near = |figure: Option<f64>, due: f64| (due..due * 1.002).contains(&figure.unwrap());
    assert!(near(report.hand_over_us.unwrap().max, 96_000.0) && near(report.age_us.unwrap().max, 101_000.0));
    assert_eq!(report.by_node[0].refused, 1);
}
