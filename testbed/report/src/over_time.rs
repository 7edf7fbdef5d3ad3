//! The head start through the run, and in each phase.

use evencast_measure::Report;
use evencast_measure::report::Slice;
use maud::{Markup, html};

use crate::chart::{Chart, FULL_WIDTH};
use crate::scale::{Scale, Unit};
use crate::widgets::{count, legend, p99, percent, quantile, section, table};

type Figure = fn(&Slice) -> Option<f64>;

const LINES: [(&str, &str, Figure); 3] = [
    ("honest", "head start, p99", |slice| slice.head_start_us.p99),
    ("typical", "head start, p50", |slice| slice.head_start_us.p50),
    ("floor", "floor, p99", |slice| slice.floor_us.p99),
];

pub(crate) fn over_time(report: &Report) -> Markup {
    let steps: Vec<_> = report.series.iter().filter(|slice| slice.head_start_us.count > 0).collect();
    let values = steps.iter().flat_map(|slice| LINES.iter().filter_map(|(_, _, figure)| figure(slice)));
    let mut chart =
        Chart::new(FULL_WIDTH, Scale::up_to(Unit::Seconds, report.seconds), Scale::logarithmic(values));
    for (index, phase) in report.phases.iter().enumerate() {
        chart.band(phase.from_s, phase.until_s, &phase.name, index % 2 == 1);
    }
    let middle = |slice: &Slice| (slice.from_s + slice.until_s) / 2.0;
    for (class, _, figure) in LINES.iter().rev() {
        chart.line(class, steps.iter().map(|slice| (middle(slice), figure(slice))));
    }
    chart.dots("honest", 5.0, steps.iter().map(|slice| (middle(slice), slice.head_start_us.p99)));

    let mut entries = LINES.map(|(class, name, _)| (class, name)).to_vec();
    if steps.iter().any(|slice| slice.head_start_us.p99.is_none()) {
        entries.push(("infinite", "infinite: copies went missing"));
    }
    let same_steps = |a: &[Slice], b: &[Slice]| a.iter().map(middle).eq(b.iter().map(middle));
    let body = html! {
        .scroll.wide { (chart.svg("Head start of the orders submitted in each step", "logarithmic scale", "time into the run")) }
        (legend(&entries))
        (slices("Phase", &report.phases))
        @if !same_steps(&report.phases, &report.five_minutes) { (slices("Five minutes", &report.five_minutes)) }
    };
    let about = "The floor is what an ideal sender would get on the same links: one that knows each true round \
                 trip, halves it, and sends in no time.";
    section("Head start over time", about, body)
}

fn slices(kind: &str, slices: &[Slice]) -> Markup {
    if slices.is_empty() {
        return html! {};
    }
    let headings = [
        kind,
        "Orders",
        "Refused",
        "Missing copies",
        "Head start p50",
        "p90",
        "p99",
        "Hand-over p99",
        "Floor p99",
        "Added delay p99",
        "Copies over 1 ms early",
    ];
    let row = |slice: &Slice| {
        let head_start = &slice.head_start_us;
        html! { tr {
            th scope="row" {
                (slice.name)
                small { (slice.from_s) "–" (slice.until_s) " s" }
                @if !slice.counts && slice.orders > 0 { small.bad { "does not count" } }
            }
            td { (count(slice.orders)) }
            td.bad[slice.refused > 0] { (count(slice.refused)) }
            td.bad[slice.missing > 0] { (count(slice.missing)) }
            @for figure in [head_start.p50, head_start.p90, head_start.p99] { td { (quantile(head_start, figure)) } }
            td { (p99(&slice.hand_over_us.unwrap_or_default())) }
            td { (p99(&slice.floor_us)) }
            td { (p99(&slice.added_delay_us)) }
            td { (percent(slice.early_copies_share)) }
        } }
    };
    table(&headings, slices.iter().map(row))
}
