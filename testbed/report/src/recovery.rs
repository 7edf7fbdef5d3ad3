//! How soon the venue was fair again after each join, restart and route change.

use evencast_measure::Report;
use maud::{Markup, html};
use serde_json::Value;

use crate::widgets::{section, span, table, text};

/// Where the simulator leaves these figures, among the report's extras.
pub(crate) const KEY: &str = "recovery";

const FIGURES: [(&str, &str); 8] = [
    ("takes_orders_s", "The node takes orders"),
    ("own_estimates_fair_s", "Its own estimates are fair"),
    ("busy_senders_told_s", "Busy senders have told their traders"),
    ("busy_senders_fair_s", "Busy senders are fair"),
    ("most_flow_fair_s", "Senders of 80% of the flow are fair"),
    ("all_senders_fair_s", "All senders are fair"),
    ("most_early_us", "The most that it was over-credited meanwhile"),
    ("most_ahead_of_a_neighbour_us", "The same, less what an older member behind its router was"),
];

pub(crate) fn recovery(report: &Report) -> Markup {
    let Some(Value::Array(groups)) = report.extra.get(KEY) else { return html! {} };
    let rows = groups.iter().flat_map(|group| {
        let figures = FIGURES.iter().filter_map(|&(key, name)| Some((key, name, group["figures"].get(key)?)));
        figures.enumerate().map(move |(index, (key, name, figure))| {
            let shown = |value: &Value| match value.as_f64() {
                None => "not by the end".into(),
                Some(micros) if key.ends_with("_us") => span(micros),
                Some(seconds) => format!("{seconds:.2} s"),
            };
            html! { tr {
                th scope="row" { @if index == 0 { (text(&group["event"])) ", in “" (text(&group["phase"])) "”" } }
                td.words { (name) }
                td { (text(&figure["events"])) }
                @for value in [&figure["p50"], &figure["max"]] { td.bad[value.is_null()] { (shown(value)) } }
            } }
        })
    });
    let about = "Time from the event. A sender is fair once its estimate of each honest, ordinary peer that the event \
                 touched is at most 250 µs too high and 1 ms too low. A busy sender has 5% of the flow or more.";
    section("Recovery", about, table(&["Event", "", "Events", "Median", "Worst"], rows))
}
