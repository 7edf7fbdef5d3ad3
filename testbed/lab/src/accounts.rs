//! The lab's own figures in a report: how late it was, and what the nodes and machines cost.

use std::ffi::OsString;
use std::time::Duration;

use evencast_measure::report::{EstimateError, ProbeRates};
use evencast_measure::{EstimateErrors, Micros, Plan, Report, Spread};
use evencast_types::NodeId;
use evencast_world::{Action, Phase, Venue};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::cores::Load;
use crate::hub::Traffic;
use crate::machines::{ClockError, Outage};
use crate::nodes::{Asked, Costs, add_up};
use crate::reckon::{Both, Circle, Reckoning};
use crate::spans::Spans;
use crate::traders::Step;
use crate::warm_up::Started;

/// A hub that is later than this at p99 has a visible share in the head start.
const NOTABLE_LATENESS_US: f64 = 250.0;

/// One machine's figures.
#[derive(Serialize, Deserialize)]
pub(crate) struct Account {
    pub place: u16,
    pub cores: usize,
    pub cores_kept_by_hub: usize,
    pub crowded: bool,
    pub load: Load,
    pub clock: ClockError,
    pub traffic: Traffic,
    pub costs: Costs,
    pub own_cpu: Duration,
    pub asked: Asked,
    pub honest_nodes: usize,
    pub probes_per_s: (u32, f64, u32),
    pub handed: u64,
    pub duplicate: u64,
    pub wrong: u64,
    /// By phase, or one for the whole run.
    pub hand_over: Vec<Spans>,
    /// Copies that a subscriber was handed but that no tap saw.
    pub untapped: u64,
}

impl Account {
    /// Its host kept under a quarter of its time.
    pub fn is_steady(&self) -> bool {
        self.load.stolen < 0.25
    }
}

pub(crate) struct Accounts<'a> {
    pub machines: &'a [Account],
    pub seen: &'a Reckoning<'a>,
    pub peer: Option<&'a [OsString]>,
    pub started: Started,
}

impl Accounts<'_> {
    pub fn report(&self) -> evencast_measure::Outcome {
        let reckoned = self.seen.reckon();
        let Both { real: mut outcome, punctual } = reckoned.all;
        let report = &mut outcome.report;
        report.driver = "lab".into();
        report.describe(self.seen.venue);
        report.deliveries.duplicate += self.sum(|machine| machine.duplicate);
        report.deliveries.wrong += self.sum(|machine| machine.wrong);
        let hand_overs = Spans::merged(self.machines.iter().flat_map(|it| &it.hand_over));
        report.hand_over_us = Some(hand_overs.quantiles()).filter(|it| it.count > 0);
        report.probes_per_s = self.probe_rates();

        let mut extra = vec![
            ("lab", self.hubs(report.seconds, &punctual)),
            ("cost", self.cost(report.seconds)),
            ("traders", self.traders(&reckoned.last_subscriber)),
        ];
        extra.extend(reckoned.circles.into_iter().map(
            |Circle { name, left_out, reports: Both { real, punctual } }| {
                let figures = json!({
                    "orders": real.orders,
                    "refused": real.refused,
                    "missing": real.deliveries.missing,
                    "confirmation_us": self.confirmations(|node| !left_out[node.index()]).quantiles(),
                    "head_start_us": real.head_start_us,
                    "head_start_less_lateness_us": punctual.head_start_us,
                    "unqueued_head_start_us": real.unqueued_head_start_us,
                    "unqueued_head_start_less_lateness_us": punctual.unqueued_head_start_us,
                    "settled_head_start_us": real.settled_head_start_us,
                    "timely_share": real.timely_share,
                    "phases_us": by_phase(&real),
                    "phases_less_lateness_us": by_phase(&punctual),
                    "phases": real.phases,
                    "series": real.series,
                    "added_delay_us": real.added_delay_us,
                });
                (name, figures)
            },
        ));
        if self.seen.venue.machines.iter().any(|&machine| machine > 0) {
            extra.push(("machines", self.machines.iter().map(|it| of_machine(it, report.seconds)).collect()));
        }
        if self.peer.is_none() {
            let mut totals = Value::Null;
            for machine in self.machines {
                add_up(&mut totals, serde_json::from_str(&machine.asked.totals).unwrap_or_default());
            }
            extra.push(("nodes_own_totals", totals));
            report.estimate_error = Some(self.estimate_error());
        }
        report.extra.extend(extra.into_iter().map(|(name, value)| (name.to_owned(), value)));
        report.notes.extend(self.notes(&punctual));
        outcome
    }

    fn sum(&self, of: impl Fn(&Account) -> u64) -> u64 {
        self.machines.iter().map(of).sum()
    }

    fn merged(&self, of: impl Fn(&Account) -> &Spans) -> Spans {
        Spans::merged(self.machines.iter().map(of))
    }

    fn probe_rates(&self) -> ProbeRates {
        let honest = self.sum(|machine| machine.honest_nodes as u64).max(1) as f64;
        self.machines.iter().fold(ProbeRates::default(), |all, machine| {
            let (node_max, node_mean, router_max) = machine.probes_per_s;
            ProbeRates {
                node_max: all.node_max.max(node_max),
                node_mean: all.node_mean + node_mean * machine.honest_nodes as f64 / honest,
                router_max: all.router_max.max(router_max),
            }
        })
    }

    fn estimate_error(&self) -> EstimateError {
        let venue: &Venue = self.seen.venue;
        let (mut network, mut errors) = (venue.network.clone(), EstimateErrors::default());
        for (_, action) in self.seen.actions {
            if let Action::Network(change) = action {
                network.apply(change);
            }
        }
        let peers = Plan::of(venue, Default::default(), false).peers;
        for &(from, to, estimate_us) in self.machines.iter().flat_map(|machine| &machine.asked.estimates) {
            errors.add_in(&network, from, to, &peers[to.index()], estimate_us.map(Duration::from_micros));
        }
        errors.report()
    }

    fn hubs(&self, seconds: f64, punctual: &Report) -> Value {
        let lag = self.merged(|machine| &machine.traffic.lag);
        let clocks = || self.machines.iter().map(|machine| machine.clock);
        let outage = |outage: &Outage| {
            let from_start_s = |ns: u64| (ns as f64 - self.seen.start_ns as f64) / 1e9;
            json!({ "machine": outage.machine, "from_s": from_start_s(outage.from_ns), "until_s": outage.until_ns.map(from_start_s) })
        };
        let hand_over = |(index, phase): (usize, &Phase)| {
            (phase.name.clone(), json!(self.merged(|machine| &machine.hand_over[index]).quantiles()))
        };
        json!({
            "machines": self.machines.len(),
            "outages": self.seen.outages.iter().map(outage).collect::<Vec<_>>(),
            "timed_honest_nodes": self.seen.sample.honest().0,
            "cores": self.sum(|machine| machine.cores as u64),
            "cores_kept_by_hub": self.sum(|machine| machine.cores_kept_by_hub as u64),
            "greeted_after_s": self.started.greeted.map(|after| after.as_secs_f64()),
            "ready_after_s": self.started.ready.as_secs_f64(),
            "from_saved_estimates": self.started.was_warm,
            "unready": self.started.unready,
            "measured_from_s": self.seen.start_ns as f64 / 1e9,
            "packets_per_s": (lag.count() as f64 / seconds).round(),
            "mbit_per_s": mbit_per_s(self.sum(|machine| machine.traffic.bytes), seconds),
            "lateness_us": self.merged(|machine| &machine.traffic.lateness).quantiles(),
            "intake_lag_us": lag.quantiles(),
            "crossing_us": self.merged(|machine| &machine.traffic.bundles.crossing).quantiles(),
            "clock_error_us": clocks().map(|clock| clock.bound_ns / 1000).max(),
            "clock_slew_ppm": clocks().map(|clock| clock.ppm().round() as u64).max(),
            "frames_dropped": self.sum(|machine| machine.traffic.dropped),
            "bundles_lost": self.sum(|machine| machine.traffic.bundles.lost),
            "datagrams_not_tapped": self.sum(|machine| machine.traffic.unobserved),
            "copies_timed_at_subscriber": self.sum(|machine| machine.untapped),
            "head_start_less_lateness_us": punctual.head_start_us,
            "unqueued_head_start_less_lateness_us": punctual.unqueued_head_start_us,
            "settled_head_start_less_lateness_us": punctual.settled_head_start_us,
            "late_side_less_lateness_us": punctual.late_side_us,
            "added_delay_less_lateness_us": punctual.added_delay_us,
            "phases_less_lateness_us": by_phase(punctual),
            "phases_less_lateness": punctual.phases,
            "phases_hand_over_us": self.seen.venue.phases.iter().enumerate().map(hand_over).collect::<Map<_, _>>(),
        })
    }

    fn cost(&self, seconds: f64) -> Value {
        let cpu = || self.machines.iter().flat_map(|machine| &machine.costs.cpu);
        let resident = || self.machines.iter().flat_map(|machine| &machine.costs.resident_bytes).copied();
        let (cpu_s, mib) =
            (cpu().sum::<Duration>().as_secs_f64(), |bytes: u64| (bytes as f64 / 1_048_576.0).round());
        json!({
            "cores_used_by_nodes": cpu_s / seconds,
            "cores_used_by_busiest_node": cpu().max().map(|cpu| cpu.as_secs_f64() / seconds),
            "cores_used_by_lab": self.machines.iter().map(|it| it.own_cpu.as_secs_f64()).sum::<f64>() / seconds,
            "orders_per_core_s": (self.seen.sample.every == 1).then(|| (self.sum(|machine| machine.handed) as f64 / cpu_s).round()),
            "resident_mib_in_all": mib(resident().sum()),
            "resident_mib_of_largest_node": resident().max().map(mib),
        })
    }

    /// From submitting each order at one of these nodes until it was confirmed.
    fn confirmations(&self, counts: impl Fn(NodeId) -> bool) -> Spread {
        let mut spread = Spread::default();
        for (_, fate) in
            self.seen.venue.orders.iter().zip(self.seen.fates).filter(|it| counts(it.0.publisher))
        {
            if let (Some((at_ns, Step::Confirmed(_))), Some(submitted_ns)) = (fate.outcome, fate.submitted_ns)
            {
                spread.add(at_ns as i64 - submitted_ns as i64, 1);
            }
        }
        spread
    }

    fn traders(&self, last_subscriber: &Spread) -> Value {
        let (mut counts, confirmation) = (Map::new(), self.confirmations(|_| true));
        let mut add = |name: &str| add_up(counts.entry(name).or_insert(Value::Null), 1.into());
        for fate in self.seen.fates {
            add(match (fate.outcome, fate.submitted_ns) {
                (Some((_, Step::Confirmed(_))), Some(_)) => "confirmed",
                (Some((_, Step::Refused(_))), _) => "refused",
                (Some((_, Step::NotSent)), _) | (_, None) => "not_sent",
                _ => "unknown",
            });
        }
        counts.insert("confirmation_us".into(), json!(confirmation.quantiles()));
        counts.insert("last_subscriber_us".into(), json!(last_subscriber.quantiles()));
        counts.into()
    }

    fn notes(&self, punctual: &Report) -> Vec<String> {
        let mut notes = Vec::new();
        if let Some(peer) = self.peer {
            notes.push(format!(
                "The nodes ran `{}`, not Evencast. Read times are when each node's subscriber had the order.",
                peer.join(" ".as_ref()).display()
            ));
        }
        if self.seen.sample.every > 1 {
            let (timed, honest) = self.seen.sample.honest();
            notes.push(format!(
                "This is a sample. Reads were timed at {timed} of the {honest} honest nodes, and at every colluder. The \
                 other nodes had no subscriber, got their datagrams in bunches, and were checked by their last block."
            ));
        }
        if self.machines.iter().any(|machine| machine.crowded) {
            notes.push(
                "Other programs were using the lab's cores, so its timing is rougher than usual.".into(),
            );
        }
        if self.started.unready > 0 {
            notes.push(format!(
                "{} honest nodes were not ready when the first order went.",
                self.started.unready
            ));
        }
        notes.extend(self.seen.outages.iter().map(|Outage { machine, from_ns, until_ns, why }| {
            let back = until_ns.map_or("did not come back".into(), |ns| format!("came back {:.1} s later", (ns - from_ns) as f64 / 1e9));
            format!("Machine {machine} was lost, and {back}. Its nodes count as down, and its reads are left out. The cause: {why}")
        }));
        let lateness_us = self.merged(|machine| &machine.traffic.lateness).quantiles().p99;
        if lateness_us.is_some_and(|us| us > NOTABLE_LATENESS_US) {
            notes.push(format!(
                "The lab itself handed packets over {} late at p99, and the read times include that. Without it \
                 the head start is {} at p99.",
                Micros(lateness_us),
                Micros(punctual.head_start_us.p99),
            ));
        }
        let (dropped, lost) = (self.sum(|it| it.traffic.dropped), self.sum(|it| it.traffic.bundles.lost));
        if dropped > 0 {
            notes.push(format!("The lab could not keep up, and lost {dropped} packets of its own."));
        }
        if lost > 0 {
            notes.push(format!("{lost} bundles of packets were lost between the machines."));
        }
        let untapped = self.sum(|machine| machine.untapped);
        if untapped > 0 {
            notes.push(format!(
                "{untapped} copies were not seen on the wire, and count from when a subscriber had them."
            ));
        }
        notes
    }
}

/// The head start in each.
fn by_phase(report: &Report) -> Map<String, Value> {
    report.phases.iter().map(|phase| (phase.name.clone(), json!(phase.head_start_us))).collect()
}

fn of_machine(machine: &Account, seconds: f64) -> Value {
    let (traffic, hundredths) = (&machine.traffic, |figure: f64| (figure * 100.0).round() / 100.0);
    json!({
        "place": machine.place,
        "nodes": machine.costs.cpu.len(),
        "cores": machine.cores,
        "cores_used_by_nodes": hundredths(machine.costs.cpu.iter().sum::<Duration>().as_secs_f64() / seconds),
        "busy_share": hundredths(machine.load.busy),
        "stolen_share": hundredths(machine.load.stolen),
        "packets_sent_per_s": (traffic.lag.count() as f64 / seconds).round(),
        "packets_received_per_s": (traffic.lateness.count() as f64 / seconds).round(),
        "mbit_per_s_out": mbit_per_s(traffic.bundles.bytes_out, seconds),
        "mbit_per_s_in": mbit_per_s(traffic.bundles.bytes_in, seconds),
        "lateness_p99_us": traffic.lateness.quantiles().p99,
        "intake_lag_p99_us": traffic.lag.quantiles().p99,
        "crossing_p99_us": traffic.bundles.crossing.quantiles().p99,
        "hand_over_p99_us": Spans::merged(&machine.hand_over).quantiles().p99,
        "clock_error_us": machine.clock.bound_ns / 1000,
        "frames_dropped": traffic.dropped,
        "bundles_lost": traffic.bundles.lost,
    })
}

fn mbit_per_s(bytes: u64, seconds: f64) -> f64 {
    (bytes as f64 * 8e-6 / seconds).round()
}
