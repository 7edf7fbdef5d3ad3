//! The measures, in full.

use evencast_measure::report::{Cause, EstimateGroup, Twin};
use evencast_measure::{Quantiles, Report};
use maud::{Markup, html};
use serde_json::{Map, Value};

use crate::widgets::{bar, count, definitions, p99, percent, quantile, section, span, table};

pub(crate) fn measures(report: &Report) -> Markup {
    let or_none = Option::unwrap_or_default;
    let rows: [(&str, &str, Quantiles); 10] = [
        (
            "Head start",
            "from the earliest read at any host to the 99th-percentile honest peer",
            report.head_start_us,
        ),
        ("Floor", "the head start of an ideal sender", report.floor_us),
        ("Early side", "from the earliest read to the honest median", report.early_side_us),
        ("Late side", "from the honest median to the 99th-percentile honest peer", report.late_side_us),
        ("Head start with no attack", "in the honest twin run", or_none(report.honest_head_start_us)),
        ("Added delay", "beyond the venue's longest one-way delay", report.added_delay_us),
        ("Hand-over", "from the read until the trader's client has the order", or_none(report.hand_over_us)),
        (
            "Age",
            "at the trader, from the soonest instant that the order could have had",
            or_none(report.age_us),
        ),
        ("Repair", "a lost copy, after the honest median, with an honest neighbour", report.repair_us),
        ("Repair alone", "the same with no honest neighbour in the city", report.lone_repair_us),
    ];
    let rows = rows.iter().filter(|(_, _, of)| of.count > 0).enumerate().map(|(index, (name, meaning, of))| {
        html! { tr.lead-row[index == 0] {
            th scope="row" { (name) small { (meaning) } }
            @for figure in [of.p50, of.p90, of.p99, of.p999, of.max] { td.bad[figure.is_none()] { (span(figure)) } }
            td { (count(of.count)) }
        } }
    });
    let cause = |cause: &Cause| {
        html! { tr {
            th scope="row" { (cause.name) } td { (span(cause.mean_us)) } td { (percent(cause.share)) } (bar(cause.share))
        } }
    };
    let body = html! {
        (table(&["Measure", "p50", "p90", "p99", "p99.9", "Maximum", "Samples"], rows))
        @if !report.causes.is_empty() {
            h3 { "What lies between the floor and the head start" }
            (table(&["Cause", "Mean over orders", "Share", ""], report.causes.iter().map(cause)))
        }
        h3 { "Counts" }
        (definitions(&counts(report)))
    };
    let about = "The test network takes every measure on its own clock, never from a node's account. A missing \
                 copy is infinitely late.";
    section("The measures", about, body)
}

fn counts(report: &Report) -> Map<String, Value> {
    let (copies, probes, overtaking) = (&report.deliveries, &report.probes_per_s, &report.overtaking);
    let always = [
        ("offered orders that were timely", percent(report.timely_share)),
        ("copies expected", count(copies.expected)),
        ("copies lost on their first way", count(copies.lost)),
        ("copies queued on a flooded link", count(copies.queued)),
        ("copies over 1 ms early", percent(report.early_copies_share)),
        ("orders whose publisher went down sending them", count(report.interrupted)),
        ("probes a second from a node, on average", format!("{:.1}", probes.node_mean)),
        ("probes in a second from any node", count(probes.node_max.into())),
        ("probes in a second to any router", count(probes.router_max.into())),
        ("peers who would read an unheld reaction first", percent(overtaking.unheld_reaction)),
    ];
    let overtaken = [
        ("peers who read a colluder's reaction first", overtaking.reaction),
        ("peers who read a colluder's later order first", overtaking.earlier_order),
    ];
    let overtaken = overtaken.into_iter().filter_map(|(name, share)| Some((name, percent(share?))));
    let refused =
        report.refused_by_reason.iter().map(|(why, &orders)| (format!("refused: {why}"), count(orders)));
    let named = always.into_iter().chain(overtaken).map(|(name, value)| (name.to_owned(), value));
    named.chain(refused).map(|(name, value)| (name, value.into())).collect()
}

pub(crate) fn twins(report: &Report) -> Markup {
    let Some(twin) = &report.twin else { return html! {} };
    type Figure = fn(&Twin) -> f64;
    let rows: [(&str, String, Figure); 5] = [
        ("Gain of the best-off colluder", node(twin.best_colluder), |twin| twin.best_colluder_us),
        ("Gain of the coalition", "its earliest reader of each order".into(), |twin| twin.coalition_us),
        ("Gain of the best pair", "one publisher and one colluder, in any 10 s".into(), |twin| {
            twin.best_pair_us
        }),
        ("Gain of the best busy pair", "with ten orders or more in those 10 s".into(), |twin| {
            twin.best_busy_pair_us
        }),
        ("Harm to the worst-off honest peer", node(twin.worst_off), |twin| twin.harm_us),
    ];
    let rows = rows.iter().map(|(name, who, figure)| {
        html! { tr {
            th scope="row" { (name) small { (who) } }
            td { b { (span(figure(twin))) } }
            td { (report.noise.as_ref().map_or("not measured".into(), |noise| span(figure(noise)))) }
        } }
    });
    let about = "The run was made twice with one seed: colluders honest, then attacking. Gain is how much further \
                 ahead of the honest median they read. Noise is the same figure between two honest runs.";
    section("Does lying pay?", about, table(&["", "Under attack", "Noise"], rows))
}

fn node(id: Option<impl std::fmt::Display>) -> String {
    id.map_or(String::new(), |id| format!("node {id}"))
}

pub(crate) fn estimates(report: &Report) -> Markup {
    let Some(error) = &report.estimate_error else { return html! {} };
    let groups =
        [("All peers", &error.all), ("Honest, with a last hop that answers promptly", &error.prompt)];
    let kinds = error.by_kind.iter().map(|(name, group)| (name.as_str(), group));
    let row = |(name, group): (&str, &EstimateGroup)| {
        let (high, low) = (&group.too_high_us, &group.too_low_us);
        html! { tr {
            th scope="row" { (name) }
            td { (percent(group.within_1ms_share)) }
            td { (percent(group.unknown_share)) }
            td { (quantile(high, high.p999)) }
            td { (quantile(high, high.max)) }
            td { (quantile(low, low.p50)) }
            td { (p99(low)) }
        } }
    };
    let headings =
        ["Peers", "Within 1 ms", "No estimate", "Too high, p99.9", "Maximum", "Too low, p50", "p99"];
    let about = "Each estimate, against half the true round trip to the peer's real last router. One that is too \
                 low makes that peer late. One that is too high cheats everyone else.";
    section("Estimates of distance", about, table(&headings, groups.into_iter().chain(kinds).map(row)))
}
