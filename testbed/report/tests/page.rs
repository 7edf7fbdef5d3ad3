//! What the page shows of a report, and what it must never do with one.

use evencast_colluders::table::{Row, Score, Table};
use evencast_measure::report::{Arrivals, City, Node, Point, Slice};
use evencast_measure::{Quantiles, Report};
use evencast_report::{picture, render, write, write_attacks};
use evencast_types::NodeId;
use evencast_world::RunOptions;

fn report(text: &str, p99: Option<f64>) -> Report {
    let figures = Quantiles { count: 10, p50: Some(90.0), p90: Some(120.0), p99, p999: p99, max: p99 };
    let slice = Slice { name: text.into(), until_s: 1.0, head_start_us: figures, ..Slice::default() };
    let point = |colluder, distance_us| Point { colluder, distance_us, read_us: p99, ..Point::default() };
    let node =
        Node { city: text.into(), obstacle: Some(text.into()), lead_us: Some(-3.0), ..Node::default() };
    Report {
        driver: text.into(),
        parameters: [text, "attack", "estimator"]
            .map(|name| (name.into(), text.into()))
            .into_iter()
            .collect(),
        notes: vec![text.into()],
        orders: 10,
        seconds: 1.0,
        counts: true,
        head_start_us: figures,
        phases: vec![slice.clone()],
        series: vec![slice],
        by_city: vec![City { name: text.into(), ..City::default() }],
        by_node: vec![node],
        arrivals: vec![Arrivals {
            points: vec![point(false, 100.0), point(true, 9e4)],
            ..Arrivals::default()
        }],
        ..Report::default()
    }
}

#[test]
fn the_headline_is_the_head_start_and_colluders_are_marked() {
    let page = render(&report("plain", Some(431.0)), None);
    assert!(page.contains("at most 431\u{a0}µs for 99% of orders"));
    assert!(page.contains("class=\"dots liar\"") && page.contains("class=\"dots honest\""));
    assert!(!page.contains("do not count"));
}

#[test]
fn failures_are_shown_and_not_smoothed_over() {
    let page = render(&Report { counts: false, refused: 10, ..report("plain", None) }, None);
    for shown in ["did not reach the venue", "do not count", "50.0% were refused", "class=\"line infinite\""]
    {
        assert!(page.contains(shown), "{shown}");
    }
    let empty = render(&Report::default(), None);
    assert!(empty.contains("No order was measured") && !empty.contains("NaN") && !page.contains("NaN"));
}

#[test]
fn users_text_stays_text_and_nothing_is_fetched() {
    let hostile = report("\"></style><script>alert(1)</script>", Some(1.0));
    let page = render(&hostile, None);
    assert!(page.contains("&lt;script&gt;") && !page.contains("src=") && !page.contains("href="));
    assert!(!page.contains("<script") && !picture(&hostile, &hostile).unwrap().contains("<script"));
}

#[test]
fn a_picture_needs_one_publisher_in_both_runs() {
    let (left, mut right) = (report("none", Some(1e5)), report("anchor", Some(200.0)));
    assert!(picture(&left, &right).unwrap().contains("Evencast: head start 90\u{a0}µs (p99 200\u{a0}µs)"));
    right.arrivals[0].publisher = NodeId(9);
    assert_eq!(picture(&left, &right), None);
}

#[test]
fn an_attack_table_in_the_directory_joins_the_page() {
    let (dir, options) = (tempfile::tempdir().unwrap(), RunOptions::default());
    let mut paid = report("plain", Some(1.0));
    paid.twin.get_or_insert_default().best_colluder_us = 777.0;
    let attack = "slow-replies".parse().unwrap();
    let scores = vec![Score::measure(&options, &attack, &|_| Ok(paid.clone())).unwrap()];
    let row = Row { attack, profile: options.profile, estimator: options.estimator, scores };
    write_attacks(dir.path(), &Table { rows: vec![row], ..Table::new(&options) }).unwrap();
    let page = std::fs::read_to_string(write(dir.path(), &Report::default()).unwrap()).unwrap();
    assert!(page.contains("slow-replies") && page.contains("<td class=\"bad\">777\u{a0}µs</td>"));
}
