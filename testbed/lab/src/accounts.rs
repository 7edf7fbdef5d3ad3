//! The lab's own figures in a report: how late it was, and what the nodes cost.

use std::time::Duration;

use evencast_measure::report::{EstimateError, ProbeRates};
use evencast_measure::{EstimateErrors, Micros, Report, Spread};
use evencast_node::status::{PeerStatus, Status};
use evencast_types::NodeId;
use evencast_world::Action;
use hdrhistogram::Histogram;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json};

use crate::hub::Record;
use crate::lab::Lab;
use crate::traders::{Book, Outcome as Told};

/// In a large venue, estimates are taken from about this many nodes.
const MOST_ASKED: usize = 200;
/// A hub that is later than this at p99 has a visible share in the head start.
const NOTABLE_LATENESS_NS: u64 = 250_000;

/// What each node's processes have used.
pub(crate) struct Costs {
    cpu: Vec<Duration>,
    resident_bytes: Vec<u64>,
}

impl Costs {
    pub fn so_far(lab: &Lab) -> Self {
        Self {
            cpu: lab.venue().ids().map(|node| lab.cpu_time(node)).collect(),
            resident_bytes: lab.venue().ids().filter_map(|node| lab.resident_bytes(node)).collect(),
        }
    }

    pub fn since(mut self, before: &Self) -> Self {
        self.cpu.iter_mut().zip(&before.cpu).for_each(|(cpu, before)| *cpu = cpu.saturating_sub(*before));
        self
    }
}

/// What only the nodes know.
pub(crate) struct Asked {
    estimate_error: EstimateError,
    /// Their own counters, summed. No measure rests on these.
    totals: Value,
}

pub(crate) fn ask(lab: &Lab, actions: &[(u64, Action)]) -> Asked {
    let (venue, mut errors, mut totals) = (lab.venue(), EstimateErrors::default(), Value::Null);
    let mut network = venue.network.clone();
    for (_, action) in actions {
        if let Action::Network(change) = action {
            network.apply(change);
        }
    }
    let peers = evencast_measure::Plan::of(venue, Default::default(), false).peers;
    for node in honest(lab, MOST_ASKED) {
        for peer in get::<Vec<PeerStatus>>(lab, node, "/peers").unwrap_or_default() {
            let estimate = peer.verdict.one_way_us.map(Duration::from_micros);
            errors.add_in(&network, node, peer.id, &peers[peer.id.index()], estimate);
        }
    }
    for status in honest(lab, usize::MAX).filter_map(|node| get::<Status>(lab, node, "/status")) {
        add_up(&mut totals, json!(status.totals));
    }
    Asked { estimate_error: errors.report(), totals }
}

/// Over all the estimates of about `senders` nodes. It rises as their surveys get on.
pub(crate) fn mean_estimate_us(lab: &Lab, senders: usize) -> f64 {
    let asked = honest(lab, senders).filter_map(|node| get::<Vec<PeerStatus>>(lab, node, "/peers"));
    let estimates_us: Vec<_> = asked.flatten().map(|peer| peer.verdict.one_way_us.unwrap_or(0)).collect();
    estimates_us.iter().sum::<u64>() as f64 / estimates_us.len().max(1) as f64
}

/// At most `most` of the honest nodes that are running.
fn honest(lab: &Lab, most: usize) -> impl Iterator<Item = NodeId> {
    let venue = lab.venue();
    let all = venue.ids().filter(|&node| lab.is_running(node) && !venue.colludes[node.index()]);
    all.step_by(venue.colludes.len().div_ceil(most))
}

pub(crate) fn get<T: DeserializeOwned>(lab: &Lab, node: NodeId, path: &str) -> Option<T> {
    serde_json::from_str(&evencast_client::http::get(&lab.target(node), path).ok()?.body).ok()
}

fn add_up(sum: &mut Value, part: Value) {
    match (sum, part) {
        (Value::Object(sum), Value::Object(part)) => {
            part.into_iter().for_each(|(name, part)| add_up(sum.entry(name).or_insert(Value::Null), part));
        }
        (Value::Array(sum), Value::Array(part)) => {
            sum.iter_mut().zip(part).for_each(|(sum, part)| add_up(sum, part))
        }
        (sum, part) => {
            *sum = sum.as_u64().zip(part.as_u64()).map_or(part, |(a, b)| a.saturating_add(b).into())
        }
    }
}

pub(crate) struct Accounts<'a> {
    pub lab: &'a Lab,
    pub book: &'a Book,
    pub record: &'a Record,
    pub costs: Costs,
    pub asked: Option<Asked>,
    /// The same run, with each datagram counted from when it was due.
    pub punctual: Report,
    pub ready: Duration,
    pub start: Duration,
    /// Copies that a subscriber was handed but that no tap saw.
    pub untapped: u64,
}

impl Accounts<'_> {
    pub fn enter_in(self, report: &mut Report) {
        let (record, cores) = (self.record, &self.lab.cores);
        let (venue, router) = (self.lab.venue(), &record.router);
        report.driver = "lab".into();
        report.describe(venue);
        let honest = venue.ids().filter(|node| !venue.colludes[node.index()]);
        let by_node = honest.map(|node| &router.probes_by_node[node.index()]);
        report.probes_per_s = ProbeRates::of(by_node, &router.probes_by_router, record.lived_s);
        let hub = json!({
            "cores": cores.count,
            "cores_kept_by_hub": if cores.spin { cores.hub.len() } else { 0 },
            "ready_after_s": self.ready.as_secs_f64(),
            "measured_from_s": self.start.as_secs_f64(),
            "packets_per_s": (record.router.lag_ns.len() as f64 / report.seconds).round(),
            "mbit_per_s": (record.router.measured_bytes as f64 * 8e-6 / report.seconds).round(),
            "lateness_us": quantiles(&record.lateness_ns),
            "intake_lag_us": quantiles(&record.router.lag_ns),
            "frames_dropped": record.dropped,
            "datagrams_not_tapped": record.unobserved,
            "copies_timed_at_subscriber": self.untapped,
            "head_start_less_lateness_us": self.punctual.head_start_us,
        });
        let extra = [("lab", hub), ("cost", self.cost(report.seconds)), ("traders", self.traders())];
        report.extra.extend(extra.map(|(name, value)| (name.to_owned(), value)));
        report.notes.extend(self.notes());
        if let Some(asked) = self.asked {
            report.estimate_error = Some(asked.estimate_error);
            report.extra.insert("nodes_own_totals".into(), asked.totals);
        }
    }

    fn cost(&self, seconds: f64) -> Value {
        let cpu_s = self.costs.cpu.iter().sum::<Duration>().as_secs_f64();
        let handed: u64 =
            self.book.desks.iter().map(|desk| desk.handed.load(std::sync::atomic::Ordering::Relaxed)).sum();
        let mib = |bytes: u64| (bytes as f64 / f64::from(1 << 20)).round();
        json!({
            "cores_used_by_nodes": cpu_s / seconds,
            "cores_used_by_busiest_node": self.costs.cpu.iter().max().map(|cpu| cpu.as_secs_f64() / seconds),
            "orders_per_core_s": (handed as f64 / cpu_s).round(),
            "resident_mib_in_all": mib(self.costs.resident_bytes.iter().sum()),
            "resident_mib_of_largest_node": self.costs.resident_bytes.iter().copied().max().map(mib),
        })
    }

    fn traders(&self) -> Value {
        let (mut counts, mut confirmation) = (Map::new(), Spread::default());
        let mut add = |name: &str| add_up(counts.entry(name).or_insert(Value::Null), 1.into());
        for slip in &self.book.slips {
            add(match (slip.outcome.get(), slip.submitted_ns.get()) {
                (Some(&Told::Confirmed { at_ns }), Some(&submitted_ns)) => {
                    confirmation.add((at_ns - submitted_ns) as i64, 1);
                    "confirmed"
                }
                (Some(Told::Refused(_)), _) => "refused",
                (Some(Told::NotSent), _) => "not_sent",
                _ => "unknown",
            });
        }
        counts.insert("confirmation_us".into(), json!(confirmation.quantiles()));
        counts.insert("last_subscriber_us".into(), json!(self.last_subscriber().quantiles()));
        counts.into()
    }

    /// From each order's submission until the last honest subscriber to get it had it.
    fn last_subscriber(&self) -> Spread {
        let (venue, mut spread) = (self.lab.venue(), Spread::default());
        for (order, slip) in venue.orders.iter().zip(&self.book.slips) {
            let honest = venue.ids().filter(|node| !venue.colludes[node.index()]);
            let last_ns = honest.filter_map(|node| self.book.handed.get(node, order)).max();
            if let Some((last_ns, &submitted_ns)) = last_ns.zip(slip.submitted_ns.get()) {
                spread.add(last_ns.saturating_sub(submitted_ns) as i64, 1);
            }
        }
        spread
    }

    fn notes(&self) -> Vec<String> {
        let (record, mut notes) = (self.record, Vec::new());
        if let Some(peer) = &self.lab.peer {
            let command = peer.join(" ".as_ref());
            notes.push(format!(
                "The nodes ran `{}`, not Evencast. Read times are when each node's subscriber had the order.",
                command.display()
            ));
        }
        if self.lab.cores.crowded {
            notes.push(
                "Other programs were using the lab's cores, so its timing is rougher than usual.".into(),
            );
        }
        let lateness_ns = record.lateness_ns.value_at_quantile(0.99);
        if lateness_ns > NOTABLE_LATENESS_NS {
            notes.push(format!(
                "The lab itself handed packets over {} late at p99, and the read times include that. Without it \
                 the head start is {} at p99.",
                Micros(Some(lateness_ns as f64 / 1e3)),
                Micros(self.punctual.head_start_us.p99),
            ));
        }
        if record.dropped > 0 {
            notes.push(format!("The lab could not keep up, and lost {} packets of its own.", record.dropped));
        }
        if self.untapped > 0 {
            notes.push(format!(
                "{} copies were not seen on the wire, and count from when a subscriber had them.",
                self.untapped
            ));
        }
        notes
    }
}

fn quantiles(nanos: &Histogram<u64>) -> Value {
    let at = |quantile| (nanos.value_at_quantile(quantile) as f64 / 100.0).round() / 10.0;
    json!({ "p50": at(0.5), "p99": at(0.99), "p999": at(0.999), "max": at(1.0) })
}
