//! The report as one page, with no script and nothing to fetch.

use evencast_node::status::{FairnessReport, PublisherStanding};
use evencast_proto::fairness::{Finding, TOLERANCE_US};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::advice::{advice, headline, own_clock};
use super::{HEADING, cells};

pub fn render(report: &FairnessReport) -> String {
    let behind = report.publishers.iter().filter_map(|it| it.standing.behind_venue_us);
    let scale_us = behind.map(i32::unsigned_abs).fold(2 * TOLERANCE_US as u32, u32::max);
    let advice = advice(report);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { "Fairness at " (report.name) }
            style { (PreEscaped(include_str!("page.css"))) }
            h1 { "How orders reach " (report.name) }
            p.venue { "Node " (report.node) " of " (report.venue) }
            p.headline { (headline(&report.summary)) "." }
            @if let Some(text) = own_clock(&report.summary) { p.note { (text) } }
            @if !advice.is_empty() { h2 { "What to do" } }
            @for (whom, text) in &advice { p.note { b { (whom) } br; (text) } }
            h2 { "Each publisher" }
            table {
                tr { @for heading in HEADING { th { (heading) } } th.bar { "sooner · venue's median · later" } }
                @for publisher in &report.publishers { (row(publisher, scale_us)) }
            }
            p.method {
                "A plus means that this node reads later than the median peer, or that a clock is ahead. The shaded band is "
                (TOLERANCE_US / 1000) " ms to each side. Medians come from random peers' reports, which change nothing but this page."
            }
        }
    };
    page.into_string()
}

fn row(publisher: &PublisherStanding, scale_us: u32) -> Markup {
    let percent = |us: i32| 50.0 * f64::from(us) / f64::from(scale_us);
    let (band, reach) = (percent(TOLERANCE_US), percent(publisher.standing.behind_venue_us.unwrap_or(0)));
    let class = match publisher.standing.finding {
        Finding::Undercredited | Finding::Late => "late",
        Finding::Early => "early",
        Finding::UnsureClocks | Finding::OffInstant | Finding::Unknown => "unclear",
        Finding::WrongClock | Finding::Fair => "fair",
    };
    html! {
        tr class=(class) {
            @for cell in cells(publisher) { td { (cell) } }
            td.bar {
                div {
                    span.band style={ "left:" (50.0 - band) "%;width:" (2.0 * band) "%" } {}
                    span.reach style={ "left:" (50.0 + reach.min(0.0)) "%;width:" (reach.abs()) "%" } {}
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_text() {
        let (venue, name) = ("<script>".to_owned(), "<img src=x>".to_owned());
        let report = FairnessReport {
            venue,
            node: Default::default(),
            name,
            summary: Default::default(),
            publishers: Vec::new(),
        };
        let page = render(&report);
        assert!(page.contains("&lt;img src=x&gt;") && !page.contains("<script") && !page.contains("<img"));
    }
}
