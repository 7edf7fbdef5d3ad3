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
        Finding::UnsureClocks => "cannot tell: clocks are loose",
        Finding::OffInstant => "cannot tell: off its instant",
        Finding::WrongClock => "fair: its clock is wrong",
        Finding::Fair => "fair",
        Finding::Unknown => "not known yet",
    }
}

pub fn offset(micros: Option<i32>) -> String {
    micros.map_or("-".into(), |us| format!("{:+.3} ms", f64::from(us) / 1e3))
}

pub fn headline(
    &Summary { fair, late, early, wrong_clock, unclear, unknown, most_behind_us, .. }: &Summary,
) -> String {
    let all = fair + late + early + wrong_clock + unclear + unknown;
    if all == 0 {
        return "no publisher has been heard lately".into();
    }
    let parts = [
        (late, format!("LATE here, by up to {}", offset(Some(most_behind_us)))),
        (early, "early".into()),
        (fair + wrong_clock, "on time".into()),
        (unclear, "that clocks leave in doubt".into()),
        (unknown, "not known yet".into()),
    ];
    let parts: Vec<_> =
        parts.iter().filter(|(count, _)| *count > 0).map(|(count, text)| format!("{count} {text}")).collect();
    let clocks = if wrong_clock > 0 {
        format!("; a wrong clock makes {wrong_clock} look otherwise")
    } else {
        String::new()
    };
    format!("of {}, {}{clocks}", counted(all, "publisher"), parts.join(", "))
}

pub fn own_clock(summary: &Summary) -> Option<String> {
    let us = summary.clock_us.filter(|us| us.unsigned_abs() > TOLERANCE_US as u32)?;
    let seems = format!("This node's clock seems to be {} against the venue's.", offset(Some(us)));
    Some(match summary.clock_bound_us {
        Some(bound_us) if bound_us < us.unsigned_abs() => format!(
            "{seems} Its time source allows only {bound_us} us, so the ways in and out differ by twice the rest, \
             unless that source or most peers' are wrong."
        ),
        _ if summary.has_sure_clock => format!("{seems} Check its time source."),
        _ => format!(
            "{seems} Either it is, or the ways in and out differ and this node really reads by that much later (+) \
             or sooner (-) than is shown below. Only a time source with a tight bound can tell which."
        ),
    })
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
            "Its orders come with everyone else's, and its clock is further off than the round trip could explain. \
             Ask it to check its time source."
        }
        (Finding::OffInstant, _) => {
            "Most peers read its orders when this node does, but not at their instant. Either its clock is wrong, or \
             most are served late and a few may read first. Ask it to check its time source and `evencast status`."
        }
        (Finding::UnsureClocks, _) => {
            "No lateness shows, but a way in that is slower than the way out looks just like a clock that is ahead. To \
             tell them apart, this node and most of its peers need time sources that show them right to within 1 ms."
        }
        (Finding::Fair | Finding::Unknown, _) => return None,
    };
    Some(text.to_owned())
}
