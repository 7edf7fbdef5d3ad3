//! Findings in words.

use evencast_node::status::{FairnessReport, PublisherStanding};
use evencast_proto::fairness::{Finding, Standing, Summary, TOLERANCE_US};

use crate::commands::operate::text::counted;

const NAMES_SHOWN: usize = 5;

pub fn label(finding: Finding) -> &'static str {
    match finding {
        Finding::Undercredited => "late: too little credit",
        Finding::Late => "late",
        Finding::Early => "early",
        Finding::WrongClock => "fair: its clock is wrong",
        Finding::Fair => "fair",
        Finding::Unknown => "not known yet",
    }
}

pub fn offset(micros: Option<i32>) -> String {
    micros.map_or("-".into(), |us| format!("{:+.3} ms", f64::from(us) / 1e3))
}

pub fn headline(
    &Summary { fair, late, early, wrong_clock, unknown, most_behind_us, .. }: &Summary,
) -> String {
    let all = fair + late + early + wrong_clock + unknown;
    if all == 0 {
        return "no publisher has been heard lately".into();
    }
    let parts = [
        (late, format!("LATE here, by up to {}", offset(Some(most_behind_us)))),
        (early, "early".into()),
        (fair + wrong_clock, "on time".into()),
        (unknown, "not known yet".into()),
    ];
    let parts: Vec<_> =
        parts.iter().filter(|(count, _)| *count > 0).map(|(count, text)| format!("{count} {text}")).collect();
    let clocks = if wrong_clock > 0 {
        format!("; a wrong clock or a slow sender makes {wrong_clock} look otherwise")
    } else {
        String::new()
    };
    format!("of {}, {}{clocks}", counted(all, "publisher"), parts.join(", "))
}

pub fn own_clock(summary: &Summary) -> Option<String> {
    let us = summary.clock_us.filter(|us| us.unsigned_abs() > TOLERANCE_US as u32)?;
    Some(format!(
        "This node's clock is {} against the venue's. That changes how orders are labelled, and not when they come. \
         Check its time source.",
        offset(Some(us))
    ))
}

/// Each piece of advice once, with the publishers that it concerns.
pub fn advice(report: &FairnessReport) -> Vec<(String, String)> {
    let mut all: Vec<(Vec<&str>, String)> = Vec::new();
    for PublisherStanding { name, standing } in &report.publishers {
        let Some(text) = advice_on(standing) else { continue };
        match all.iter_mut().find(|(_, known)| *known == text) {
            Some((names, _)) => names.push(name),
            None => all.push((vec![name], text)),
        }
    }
    let whom = |names: Vec<&str>| match names.split_at_checked(NAMES_SHOWN) {
        Some((first, rest)) if !rest.is_empty() => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    };
    all.into_iter().map(|(names, text)| (whom(names), text)).collect()
}

fn advice_on(standing: &Standing) -> Option<String> {
    let is_shared = standing.behind_neighbours_us.is_some_and(|us| us.unsigned_abs() <= TOLERANCE_US as u32);
    let text = match (standing.finding, standing.cause) {
        (Finding::Undercredited, Some(cause)) => {
            return Some(format!("The publisher says of this node that {}.", cause.advice()));
        }
        (Finding::Undercredited, None) => {
            "It credits less than half the round trip. A route may just have lengthened. If this lasts, the rest lies \
             past this node's last proven router: `evencast venue suggest` names the fact that the venue file lacks."
        }
        (Finding::Late, _) if is_shared => {
            "This node's neighbours are as late, so the way to this metro is slower than the way back. The publisher \
             can mend that with a post here."
        }
        (Finding::Late, _) => {
            "The credit is right, so the way to this node is slower than the way back, or holds a queue. Check this \
             host's link, and ask its provider which way the publisher's packets come."
        }
        (Finding::Early, _) => {
            "The way here is quicker than the way back, or a route has just shortened. The publisher can mend the first \
             with a post in this metro."
        }
        (Finding::WrongClock, _) => {
            "Its orders come with everyone else's, but every peer sees the same offset from their instants. Its clock \
             is wrong, or all its copies leave late. Ask it to check its time source."
        }
        (Finding::Fair | Finding::Unknown, _) => return None,
    };
    Some(text.to_owned())
}
