//! Attacks against estimators.

use evencast_colluders::table::{GAIN_TARGET_US, HARM_TARGET_US, PAIR_TARGET_US, Row, Score, Table};
use evencast_world::{EstimatorName, ProfileName};
use maud::{Markup, html};

use crate::widgets::{count, document, percent, section, span, table};

const BASELINES: [EstimatorName; 3] =
    [EstimatorName::LastHop, EstimatorName::DirectPing, EstimatorName::None];

pub(crate) fn page(attacks: &Table) -> Markup {
    let body = html! {
        p.kicker { "Evencast attack table · Simulated" }
        h1 { "What each lie is worth" }
        (attack_table(attacks))
    };
    document("Evencast attack table", body)
}

pub(crate) fn attack_table(attacks: &Table) -> Markup {
    let about = format!(
        "How much further ahead of the honest median the colluders read when they attack. Simulated with {} nodes, \
         {} colluding, at {} orders/s for {} s, with no stalls; each figure is the worst of {} seed(s). Red marks \
         a gain over {}, a pair's gain over {}, or harm over {}.",
        count(attacks.nodes as u64),
        percent(attacks.colluders),
        attacks.rate,
        attacks.seconds,
        attacks.seeds(),
        span(GAIN_TARGET_US),
        span(PAIR_TARGET_US),
        span(HARM_TARGET_US)
    );
    let body = html! {
        @for profile in [ProfileName::Clean, ProfileName::Internet] {
            @let rows: Vec<_> = attacks.rows.iter().filter(|row| row.profile == profile).collect();
            @if !rows.is_empty() { h3 { "Profile " (profile) } (profile_table(&rows)) }
        }
    };
    section("The attacks", &about, body)
}

/// One line for each attack: the production estimator in full, then the gain against each baseline.
fn profile_table(rows: &[&Row]) -> Markup {
    let baselines: Vec<_> =
        BASELINES.into_iter().filter(|&it| rows.iter().any(|row| row.estimator == it)).collect();
    let against: Vec<_> = baselines.iter().map(|estimator| format!("Gain against {estimator}")).collect();
    let headings = ["Attack", "Gain against anchor", "Coalition", "Best pair in 10 s", "Harm", "Noise"];
    let headings: Vec<_> = headings.into_iter().chain(against.iter().map(String::as_str)).collect();

    let is_first =
        |&(index, row): &(usize, &&Row)| rows[..index].iter().all(|other| other.attack != row.attack);
    let lines = rows.iter().enumerate().filter(is_first).map(|(_, first)| {
        let find = |name| rows.iter().copied().find(|row| row.attack == first.attack && row.estimator == name);
        let anchor = find(EstimatorName::Anchor);
        let missing: u64 = anchor.iter().flat_map(|row| &row.scores).map(|score| score.missing).sum();
        html! { tr {
            th scope="row" { (first.attack) @if missing > 0 { small.bad { (count(missing)) " copies missing" } } }
            (cell(anchor, |score| Some(score.gain_us), GAIN_TARGET_US))
            (cell(anchor, |score| Some(score.coalition_us), GAIN_TARGET_US))
            (cell(anchor, |score| Some(score.pair_us), PAIR_TARGET_US))
            (cell(anchor, |score| Some(score.harm_us), HARM_TARGET_US))
            (cell(anchor, |score| score.noise_us, f64::INFINITY))
            @for &baseline in &baselines { (cell(find(baseline), |score| Some(score.gain_us), GAIN_TARGET_US)) }
        } }
    });
    table(&headings, lines)
}

fn cell(row: Option<&Row>, figure: fn(&Score) -> Option<f64>, limit_us: f64) -> Markup {
    match row.iter().flat_map(|row| &row.scores).filter_map(figure).reduce(f64::max) {
        Some(worst) => html! { td.bad[worst > limit_us] { (span(worst)) } },
        None => html! { td { "–" } },
    }
}
