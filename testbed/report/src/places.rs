//! Who is served first and last: by city, and by node.

use std::cmp::Reverse;

use evencast_measure::Report;
use evencast_measure::report::{City, Node};
use maud::{Markup, html};

use crate::chart::{Chart, FULL_WIDTH, dot_size};
use crate::scale::{Scale, Unit};
use crate::widgets::{bar, count, legend, long_table, p99, quantile, section, span, table};

const EXTREMES: usize = 5;

pub(crate) fn by_city(report: &Report) -> Markup {
    let mut cities: Vec<_> = report.by_city.iter().collect();
    cities.sort_by_key(|city| Reverse(city.nodes));
    let widest = cities.iter().filter_map(|city| city.head_start_us.p99).fold(1.0, f64::max);
    let row = |city: &&City| {
        let head_start = &city.head_start_us;
        html! { tr {
            th scope="row" { (city.name) }
            td { (count(city.nodes as u64)) }
            td { (city.lead_us.map_or("–".into(), span)) }
            td { (count(head_start.count)) }
            td { (quantile(head_start, head_start.p50)) }
            td { (p99(head_start)) }
            @if head_start.count > 0 { (bar(head_start.p99.unwrap_or(widest) / widest)) } @else { td {} }
            td { (p99(&city.floor_us)) }
        } }
    };
    let headings =
        ["City", "Nodes", "Lead as readers", "Orders sent", "Head start p50", "p99", "", "Floor p99"];
    let rows: Vec<_> = cities.iter().map(row).collect();
    let about = "The lead is how far ahead of the honest median a city's honest nodes read, on average. The head \
                 start is that of the orders published from it.";
    section("By city", about, long_table(&headings, &rows, "cities"))
}

pub(crate) fn by_node(report: &Report) -> Markup {
    let mut nodes: Vec<(&Node, f64)> =
        report.by_node.iter().filter_map(|node| Some((node, node.lead_us?))).collect();
    nodes.sort_by(|a, b| b.1.total_cmp(&a.1));
    let leads = Scale::linear(Unit::Micros, nodes.iter().map(|&(_, lead)| lead));
    let mut chart = Chart::new(FULL_WIDTH, Scale::up_to(Unit::Count, nodes.len() as f64), leads);
    for (class, colluder, size) in [("honest", false, 1.0), ("liar", true, 1.6)] {
        let ranked = nodes.iter().zip(1..).filter(|((node, _), _)| node.colluder == colluder);
        chart.dots(
            class,
            size * dot_size(nodes.len()),
            ranked.map(|(&(_, lead), rank)| (f64::from(rank), Some(lead))),
        );
    }
    let bias = &report.bias_us;
    let about = format!(
        "Each node's mean lead over the honest median shows who is always first or last. The largest honest \
         bias that a node's own access link does not explain is {}.{}",
        span(bias.beyond_access),
        bias.best_colluder
            .map_or(String::new(), |lead| format!(" The best-placed colluder leads by {}.", span(lead))),
    );
    let body = html! {
        .scroll.wide { (chart.svg("Mean lead of each node", "ahead of the honest median; below zero is behind", "nodes, from the earliest to the latest")) }
        (legend(&[("honest", "honest peer"), ("liar", "colluder")]))
        .pair {
            (node_table("Furthest ahead", nodes.iter().take(EXTREMES).map(|&(node, _)| node)))
            (node_table("Furthest behind", nodes.iter().rev().take(EXTREMES).map(|&(node, _)| node)))
        }
        details { summary { "Every node" } (node_table("Node", report.by_node.iter())) }
    };
    section("By node", &about, body)
}

fn node_table<'a>(heading: &str, nodes: impl Iterator<Item = &'a Node>) -> Markup {
    let row = |node: &Node| {
        html! { tr {
            th scope="row" {
                "Node " (node.id) ", " (node.city)
                small {
                    @if node.colluder { span.liar { "colluder" } } @else { "honest" }
                    @if let Some(obstacle) = &node.obstacle { ", " (obstacle) }
                }
            }
            td { (span(node.access_us)) }
            td { (node.lead_us.map_or("–".into(), span)) }
            td { (p99(&node.head_start_us)) }
        } }
    };
    table(&[heading, "Access link", "Lead", "Its orders' head start, p99"], nodes.map(row))
}
