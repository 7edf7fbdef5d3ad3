//! A node's status in Prometheus's text format. No text of a user's goes into it.

use std::ops::Range;

use evencast_distance::Readiness;
use evencast_proto::Counters;
use evencast_proto::fairness::Claim;
use evencast_proto::fairness::Summary;
use evencast_proto::wire::Release;
use evencast_types::WallTime;
use num_traits::AsPrimitive;
use prometheus::TextEncoder;
use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use serde::Serialize;

use crate::status::{LATENESS_BOUNDS_US, Lateness, Status, TimeToFinal};

pub fn render(status: &Status) -> String {
    let Status { health, totals, tape, .. } = status;
    let mut page = Page::default();
    let flags = [
        ("taking_orders", "1 unless every new order is refused", health.refusal.is_none()),
        (
            "fair",
            "1 while the node knows its peers' distances and sends on time, and members report no spread",
            health.fairness == Readiness::Fair,
        ),
        (
            "fairness_unknown",
            "1 while the node cannot tell whether it is fair",
            status.claim == Claim::Unknown,
        ),
        (
            "caught_up",
            "1 while the node has what the venue has published, and reads it on time",
            health.caught_up,
        ),
        ("roster_agreed", "0 while a third of its peers hold another roster", health.roster_agreed),
        ("cut_off", "1 while the node cannot reach enough of the venue", health.cut_off),
        ("confirming", "1 while the tape moves, and keeps up with its orders", health.confirming),
        ("disk_ok", "1 while the disk serves the log, the tape and the clerk", health.disk_ok),
        (
            "served_late",
            "1 if peers say that they cannot prove its distance",
            status.served.late_because.is_some(),
        ),
        (
            "uneven",
            "1 while members with good clocks read its orders over 2 ms apart",
            status.spread.is_uneven,
        ),
        ("roster_signed", "1 if the venue names signers", status.roster_number.is_some()),
        (
            "roster_alarm",
            "1 after a fork among signed rosters, or while they cannot be kept",
            status.roster_alarm.is_some(),
        ),
        ("roster_stale", "1 while the venue file on disk cannot be used", status.roster_error.is_some()),
    ];
    for (name, help, is_set) in flags {
        page.gauge(name, help, u8::from(is_set));
    }
    page.build(status.uptime_s);
    page.certificate(status.certificate_expiry_s);
    page.gauge("roster_number", "Of the roster in force", status.roster_number.unwrap_or(0));
    page.tape(tape.first..tape.next, tape.lag_ms, status.oldest.tape_ns);
    page.timestamp("log_oldest", "When the oldest batch of orders in the log arrived", status.oldest.log_ns);
    page.histogram(
        "time_to_final_seconds",
        "From each order's instant until this node had its block",
        TimeToFinal::BOUNDS_MS.map(|ms| f64::from(ms) / 1e3),
        &tape.time_to_final.orders,
        tape.time_to_final.sum_s,
    );
    page.gauge("clerks", "Clerks in office", tape.clerks);
    page.gauge(
        "clerks_up",
        "Clerks in office that have answered this node lately",
        tape.clerks - tape.clerks_down.len(),
    );
    page.gauge("clerks_needed", "How many clerks must sign a block", tape.quorum);
    page.gauge("hold_seconds", "From a batch's close until its instant", status.tape.hold_us as f64 / 1e6);
    page.gauge(
        "clerk_idle",
        "1 while the node is a clerk and does not vote",
        u8::from(status.tape.clerk.as_ref().is_some_and(|it| !it.voting)),
    );
    page.gauge("members", "In the roster, this node included", status.members);
    page.gauge(
        "members_surveyed",
        "Members that are surveyed, for want of a listed gateway",
        status.members_surveyed,
    );
    page.gauge("members_barred", "Members that have signed two versions of a batch", status.members_barred);
    page.gauge(
        "spread_seconds",
        "Two honest members read its orders at least this far apart, or NaN if too few can tell",
        status.spread.proven_us.map_or(f64::NAN, |us| f64::from(us) / 1e6),
    );
    page.gauge("peers_up", "Peers that answered when they were last asked", status.peers_up);
    page.gauge("peers_narrow", "Peers behind a path whose MTU is under 1,280", status.peers_narrow);
    page.gauge("peers_estimated", "Peers whose distance earns them some credit", status.peers_estimated);
    page.gauge("farthest_one_way_seconds", "The longest estimate", status.farthest_one_way_us as f64 / 1e6);
    let Summary { clock_us, fair, late, early, wrong_clock, unclear, unknown, most_behind_us, .. } =
        status.arrivals;
    page.gauge("publishers_fair", "Publishers whose orders reach this node with the first readers", fair);
    page.gauge("publishers_late", "Publishers whose orders reach it over 1 ms later", late);
    page.gauge("publishers_early", "Publishers whose orders reach it over 1 ms sooner", early);
    page.gauge("publishers_wrong_clock", "Publishers that are fair, with a clock over 1 ms off", wrong_clock);
    page.gauge(
        "publishers_unclear",
        "Publishers whose lateness cannot be told from a clock's error",
        unclear,
    );
    page.gauge("publishers_unknown", "Publishers on which too few peers have reported", unknown);
    page.gauge(
        "most_behind_seconds",
        "The most that any publisher's orders trail the first readers here",
        f64::from(most_behind_us) / 1e6,
    );
    if let Some(us) = clock_us {
        page.gauge("clock_offset_seconds", "This node's clock against the venue's", f64::from(us) / 1e6);
    }
    page.gauge("api_connections", "Clients connected", status.connections);
    page.gauge("api_subscribers", "Clients subscribed", status.subscribers);
    page.gauge("sender_threads", "Sending threads that have been needed", totals.sending_threads);
    page.gauge("log_retained_bytes", "The log's size on disk", totals.log.retained_bytes);
    page.gauge("log_pending_bytes", "Appended, and not yet on disk", totals.log.pending_bytes);

    let mut by_firm = |name, help, value: fn(&evencast_api::Usage) -> f64| {
        let firms = totals.usage.iter().flatten();
        // A sum over an idle venue is then zero, and not missing.
        let idle = firms.clone().next().is_none().then(|| sample(&[], 0.0));
        let samples = firms.map(|it| sample(&[("firm", &it.firm), ("name", &it.name)], value(it)));
        page.table(name, help, samples.chain(idle));
    };
    by_firm("firm_orders_per_second", "Of each of the heaviest firms", |it| it.orders_per_s);
    by_firm("firm_bytes_per_second", "Of each of the heaviest firms", |it| it.bytes_per_s);
    // The core does not see those that the API refuses, as for a token's own rate.
    page.counters("", &Counters { orders_refused: totals.api.orders_refused, ..totals.protocol.clone() });
    page.counters("sender_", &totals.sender);
    page.counters("socket_", &totals.sockets);
    page.counters("api_", &totals.api);
    page.counter("log_records", totals.log.records);
    page.counter("log_commits", totals.log.commits);
    page.counter("log_commit_seconds", totals.log.commit_time_ns as f64 / 1e9);
    page.counter("log_failed_commits", totals.log.failed_commits);
    page.counter("log_damaged_reads", totals.log.damaged_reads);
    page.lateness(&totals.lateness);
    page.fleet(&status.fleet, status.posts_error.is_some());
    page.finish()
}

/// A gauge's value under these labels.
pub fn sample(labels: &[(&str, &dyn ToString)], value: impl AsPrimitive<f64>) -> Metric {
    let mut gauge = Gauge::default();
    gauge.set_value(value.as_());
    let mut metric = Metric::from_gauge(gauge);
    let pairs = labels.iter().map(|(name, value)| {
        let mut pair = LabelPair::default();
        pair.set_name((*name).into());
        pair.set_value(value.to_string());
        pair
    });
    metric.set_label(pairs.collect());
    metric
}

#[derive(Default)]
pub struct Page(Vec<MetricFamily>);

impl Page {
    pub fn finish(self) -> String {
        TextEncoder.encode_to_string(&self.0).expect("each family has a name and a sample")
    }

    fn add(&mut self, name: &str, kind: MetricType, help: &str, samples: Vec<Metric>) {
        if samples.is_empty() {
            return;
        }
        let family = self.0.push_mut(MetricFamily::default());
        family.set_name(format!("evencast_{name}"));
        family.set_help(format!("{help}."));
        family.set_field_type(kind);
        family.set_metric(samples);
    }

    /// One gauge, with a [`sample`] for each set of labels.
    pub fn table(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = Metric>) {
        self.add(name, MetricType::GAUGE, help, samples.into_iter().collect());
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl AsPrimitive<f64>) {
        self.table(name, help, [sample(&[], value)]);
    }

    pub fn counter(&mut self, name: &str, value: impl AsPrimitive<f64>) {
        let (mut counter, mut metric) = (Counter::default(), Metric::default());
        counter.set_value(value.as_());
        metric.set_counter(counter);
        let help = format!("Since the start: {}", name.replace('_', " "));
        self.add(&format!("{name}_total"), MetricType::COUNTER, &help, vec![metric]);
    }

    /// One counter for each field.
    pub fn counters(&mut self, prefix: &str, fields: &impl Serialize) {
        let fields = serde_json::to_value(fields).expect("counters are plain numbers");
        for (name, value) in fields.as_object().into_iter().flatten() {
            self.counter(&format!("{prefix}{name}"), value.as_f64().unwrap_or(f64::NAN));
        }
    }

    pub fn build(&mut self, uptime_s: u64) {
        self.table(
            "build_info",
            "Always 1, with the release and its version of the wire as labels",
            [sample(&[("version", &env!("CARGO_PKG_VERSION")), ("wire", &Release::THIS.wire)], 1)],
        );
        self.gauge("uptime_seconds", "Since the start", uptime_s);
    }

    pub fn tape(&mut self, blocks: Range<u64>, lag_ms: u64, oldest: Option<WallTime>) {
        self.gauge("tape_lag_seconds", "How long ago the tape's last block ended", lag_ms as f64 / 1e3);
        self.gauge("tape_first_block", "The number of the oldest block that is held", blocks.start);
        self.gauge("tape_blocks", "The number of the tape's next block", blocks.end);
        self.timestamp("tape_oldest", "When the oldest block that is held ended", oldest);
    }

    pub(crate) fn certificate(&mut self, expiry_s: Option<i64>) {
        let expiry = expiry_s.map_or(f64::NAN, |it| it as f64);
        self.gauge(
            "certificate_expiry_timestamp_seconds",
            "When the API's certificate runs out, or NaN",
            expiry,
        );
    }

    fn timestamp(&mut self, name: &str, help: &str, time: Option<WallTime>) {
        let seconds = time.map_or(f64::NAN, |time| time.as_nanos() as f64 / 1e9);
        self.gauge(
            &format!("{name}_timestamp_seconds"),
            &format!("{help}, or NaN if there is none"),
            seconds,
        );
    }

    pub fn lateness(&mut self, lateness: &Lateness) {
        self.histogram(
            "sender_lateness_seconds",
            "How long after its booked time each timed copy had left",
            LATENESS_BOUNDS_US.map(|us| us as f64 / 1e6),
            &lateness.copies,
            lateness.sum_ns as f64 / 1e9,
        );
    }

    /// `counts` has one more than `bounds`, for the rest.
    fn histogram(
        &mut self,
        name: &str,
        help: &str,
        bounds: impl IntoIterator<Item = f64>,
        counts: &[u64],
        sum: f64,
    ) {
        let buckets = bounds.into_iter().enumerate().map(|(place, bound)| {
            let mut bucket = Bucket::default();
            bucket.set_upper_bound(bound);
            bucket.set_cumulative_count(counts.iter().take(place + 1).sum());
            bucket
        });
        let (mut histogram, mut metric) = (Histogram::default(), Metric::default());
        histogram.set_bucket(buckets.collect());
        histogram.set_sample_count(counts.iter().sum());
        histogram.set_sample_sum(sum);
        metric.set_histogram(histogram);
        self.add(name, MetricType::HISTOGRAM, help, vec![metric]);
    }
}
