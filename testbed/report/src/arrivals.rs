//! When one order reached each peer, against the peer's distance.

use evencast_measure::Report;
use evencast_measure::report::{Arrivals, Point};
use maud::{Markup, PreEscaped, html};

use crate::chart::{Chart, HALF_WIDTH, HEIGHT, STYLE, dot_size};
use crate::page::{driver, parameter};
use crate::scale::{Scale, Unit};
use crate::widgets::{count, legend, p99, section, span};

/// Keeps a fair order's level line off the top of the plot.
const HEADROOM: f64 = 1.08;
const DISTANCE: &str = "true one-way delay from the publisher";
const SINCE_SUBMISSION: &str = "from submission until the peer can read the order";

pub(crate) fn arrivals(report: &Report) -> Markup {
    let orders = by_spread(report);
    let (Some(typical), Some(worst)) = (orders.get(orders.len() / 2), orders.last()) else { return html! {} };
    let about = format!(
        "Each dot is one peer. In a fair venue the dots form a level line, whatever the distance, and no \
         colluder lies below it. Of {} orders drawn at random, this is the one with the middle spread.",
        orders.len()
    );
    let body = html! {
        (order(report, typical))
        @if orders.len() > 2 { details { summary { "The drawn order with the widest spread" } (order(report, worst)) } }
    };
    section("When an order reaches each peer", &about, body)
}

/// The drawn orders, the most even first.
fn by_spread(report: &Report) -> Vec<&Arrivals> {
    let spread = |order: &Arrivals| {
        let reads = || order.points.iter().map(|point| point.read_us.unwrap_or(f64::MAX));
        reads().fold(0.0, f64::max) - reads().fold(f64::MAX, f64::min)
    };
    let mut orders: Vec<_> = report.arrivals.iter().collect();
    orders.sort_by(|a, b| spread(a).total_cmp(&spread(b)));
    orders
}

fn order(report: &Report, order: &Arrivals) -> Markup {
    let city = report.by_node.iter().find(|node| node.id == order.publisher).map_or("", |node| &node.city);
    let title = format!("An order of node {}, {city}", order.publisher);
    let (distance, reads) = scales(&[order]);
    let whole = plot(order, distance, reads, |point| point.read_us, true);
    let offsets = Scale::linear(Unit::Micros, order.points.iter().filter_map(|point| point.after_median_us));
    let close = plot(order, distance, offsets, |point| point.after_median_us, false);
    let mut entries = vec![("honest", "honest peer"), ("liar", "colluder")];
    if order.points.iter().any(|point| point.read_us.is_none()) {
        entries.push(("infinite", "never read it"));
    }
    html! {
        .pair {
            (whole.svg(&title, SINCE_SUBMISSION, DISTANCE))
            (close.svg("The same order, close up", "after the honest median; below zero is early", DISTANCE))
        }
        (legend(&entries))
    }
}

fn scales(orders: &[&Arrivals]) -> (Scale, Scale) {
    let points = || orders.iter().flat_map(|order| &order.points);
    let reads = points().filter_map(|point| Some(point.read_us? * HEADROOM));
    let distances = points().map(|point| point.distance_us);
    (Scale::linear(Unit::Micros, distances.clone()), Scale::linear(Unit::Micros, reads.chain(distances)))
}

fn plot(order: &Arrivals, x: Scale, y: Scale, value: fn(&Point) -> Option<f64>, guide: bool) -> Chart {
    let mut chart = Chart::new(HALF_WIDTH, x, y);
    if guide {
        let end = x.most().min(y.most());
        chart.line("guide", [(0.0, Some(0.0)), (end, Some(end))]);
        chart.label(end / 2.0, end / 2.0 + y.most() / 40.0, "if sent at once");
    }
    let size = dot_size(order.points.len());
    for (class, colluder, size) in [("honest", false, size), ("liar", true, size * 1.6)] {
        let points = order.points.iter().filter(|point| point.colluder == colluder);
        chart.dots(class, size, points.map(|point| (point.distance_us, value(point))));
    }
    chart
}

/// Two runs side by side, as an SVG file: one order of each, from the same publisher. `None` if the runs
/// drew no publisher in common.
pub fn picture(left: &Report, right: &Report) -> Option<String> {
    let twin = |order: &Arrivals| left.arrivals.iter().find(|other| other.publisher == order.publisher);
    let pairs: Vec<_> =
        by_spread(right).into_iter().filter_map(|order| Some([twin(order)?, order])).collect();
    let orders = *pairs.get(pairs.len() / 2)?;
    let (x, y) = scales(&orders);
    let (width, height) = (2.0 * HALF_WIDTH + 24.0, HEIGHT + 50.0);
    let attack = parameter(right, "attack")
        .map_or("colluder".into(), |name| format!("colluder, running {}", name.replace(',', " and ")));
    let farthest = orders[1].points.iter().map(|point| point.distance_us).fold(0.0, f64::max);
    let svg = html! {
        svg.chart xmlns="http://www.w3.org/2000/svg" viewBox={ "0 0 " (width) " " (height) } role="img" {
            title { "When one order reaches each peer, against the peer's distance" }
            style { (PreEscaped(STYLE)) }
            rect.paper width="100%" height="100%" rx="8" {}
            @for ((report, order), left) in [left, right].into_iter().zip(orders).zip([12.0, 12.0 + HALF_WIDTH]) {
                @let estimator = parameter(report, "estimator").unwrap_or_default();
                @let name = match estimator.as_str() { "none" => "Sent at once", "anchor" => "Evencast", other => other };
                @let head_start = &report.head_start_us;
                @let title = format!("{name}: head start {} (p99 {})", span(head_start.p50), p99(head_start));
                g transform={ "translate(" (left) " 12)" } {
                    (plot(order, x, y, |point| point.read_us, false).group(&title, SINCE_SUBMISSION, DISTANCE))
                }
            }
            g transform={ "translate(24 " (height - 16.0) ")" } {
                path.dots.honest stroke-width="8" d="M0 -4h0" {} text x="10" { "honest peer" }
                path.dots.liar stroke-width="8" d="M104 -4h0" {} text x="114" { (attack) }
                text.faint.end x=(width - 62.0) {
                    (driver(right)) ", " (count(right.nodes as u64)) " nodes up to " (span(farthest)) " away, profile "
                    (parameter(right, "profile").unwrap_or_default())
                }
            }
        }
    };
    Some(svg.into_string() + "\n")
}
