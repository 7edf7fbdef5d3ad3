//! The page of one run: the headline first, then the evidence.

use evencast_colluders::table::Table;
use evencast_measure::Report;
use maud::{Markup, html};

use crate::arrivals::arrivals;
use crate::attacks::attack_table;
use crate::over_time::over_time;
use crate::widgets::{count, definitions, document, p99, percent, quantile, section, span, text};
use crate::{places, recovery, tables};

pub(crate) fn page(report: &Report, attacks: Option<&Table>) -> Markup {
    let body = html! {
        (header(report))
        (tiles(report))
        ul.notes { @for note in &report.notes { li { (note) } } }
        (arrivals(report))
        (over_time(report))
        (recovery::recovery(report))
        (tables::twins(report))
        @if let Some(attacks) = attacks { (attack_table(attacks)) }
        (tables::measures(report))
        (tables::estimates(report))
        (places::by_city(report))
        (places::by_node(report))
        (section("Parameters", "The same options and seed give the same network, colluders and orders.", html! {
            (definitions(&report.parameters))
            (extras(report))
        }))
    };
    document(&format!("Evencast: head start {} at p99", p99(&report.head_start_us)), body)
}

pub(crate) fn driver(report: &Report) -> &str {
    match report.driver.as_str() {
        "sim" => "Simulated",
        "lab" => "Real nodes in the lab",
        other => other,
    }
}

pub(crate) fn parameter(report: &Report, name: &str) -> Option<String> {
    report.parameters.get(name).filter(|value| !value.is_null()).map(text)
}

fn extras(report: &Report) -> Markup {
    let mut extra = report.extra.clone();
    extra.remove(recovery::KEY);
    html! { @if !extra.is_empty() { details { summary { "The driver's own figures" } (definitions(&extra)) } } }
}

fn header(report: &Report) -> Markup {
    let settings = ["profile", "estimator", "attack", "scenario", "seed"];
    let refused_share = report.refused as f64 / (report.refused + report.orders).max(1) as f64;
    html! {
        p.kicker { "Evencast fairness report · " (driver(report)) }
        h1 {
            @match report.head_start_us.p99 {
                _ if report.orders == 0 => "No order was measured",
                None => "Over 1% of orders did not reach the venue",
                Some(head_start) => { "The head start was at most " (span(head_start)) " for 99% of orders" },
            }
        }
        p.about {
            (count(report.nodes as u64)) " nodes, " (count(report.colluders as u64)) " of them colluding · "
            (count(report.orders)) " honest orders in " (report.seconds) " s"
            @for name in settings { @if let Some(value) = parameter(report, name) { " · " (name) " " b { (value) } } }
        }
        @if !report.counts {
            p.warning {
                b { "These fairness figures do not count. " }
                "They count only if under 0.1% of orders are refused and the added delay is at most 15 ms at p99. Here "
                (percent(refused_share)) " were refused, and the added delay was " (p99(&report.added_delay_us)) "."
            }
        }
    }
}

fn tiles(report: &Report) -> Markup {
    let tile = |name: &str, figure: String, bad: bool, detail: String| {
        html! { .tile { (name) b.bad[bad] { (figure) } small { (detail) } } }
    };
    let (head_start, copies) = (&report.head_start_us, &report.deliveries);
    let faults = copies.missing + copies.duplicate + copies.wrong;
    html! { .tiles {
        (tile("Head start, p99", p99(head_start), head_start.p99.is_none(), format!(
            "floor {}; p50 {}; hand-over {}",
            p99(&report.floor_us), quantile(head_start, head_start.p50), p99(&report.hand_over_us.unwrap_or_default())
        )))
        @match &report.gain_us {
            Some(gain) => (tile("Best gain from lying", span(gain.best_colluder), false, format!(
                "coalition {}; noise {}", span(gain.coalition), gain.noise.map_or("not measured".into(), span)
            ))),
            None => (tile(
                "Best colluder's lead", report.bias_us.best_colluder.map_or("no colluder".into(), span), false,
                "on the honest median, by its seat and its lies together".into()
            )),
        }
        (tile("Added delay, p99", p99(&report.added_delay_us), false, format!("{} orders refused", count(report.refused))))
        (tile("Copies missing or wrong", count(faults), faults > 0, match faults {
            0 => format!("of {}", count(copies.expected)),
            _ => format!("{} missing, {} doubled, {} altered, of {}", count(copies.missing), count(copies.duplicate), count(copies.wrong), count(copies.expected)),
        }))
    } }
}
