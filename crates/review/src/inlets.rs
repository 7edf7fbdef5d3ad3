//! Checks the addresses by which the last router shows that a probe has come straight from the first anchor.

use std::net::Ipv4Addr;

use evencast_types::{PrefixNote, is_local};

use super::Review;
use super::entrance::Entrance;
use super::finding::Outcome::{Agrees, Suspect, Unsettled};
use super::finding::{Fact, Finding};
use super::site::Seen;

impl Entrance<'_> {
    /// Rules on those that are stated, or else proposes some. `seen` has the site's anchors and its last router's replies.
    pub fn check_inlets(&self, note: &PrefixNote, seen: &mut Seen) {
        let first = seen.anchors.first().filter(|it| note.anchors.first() == Some(&it.anchor));
        // An anchor that the review itself proposes is the hop before the last router.
        let place = first.and_then(|it| it.place).or(seen.review.anchor.map(|_| self.depth - 1));
        let between = place.map(|place| (self.depth - 1).hops_past(place.min(self.depth - 1)));
        let mut names: Vec<_> = seen.router.iter().map(|it| it.from).collect();
        names.sort_unstable();
        names.dedup();
        for &inlet in &note.inlets {
            let ruling = match (between, names.first()) {
                // The route to the anchor may have taken an ECMP branch with one router fewer.
                (Some(2..), _) => {
                    (Suspect, format!("other routers lie between the first anchor and the inlet {inlet}"))
                }
                (Some(0), _) if names.contains(&inlet) => (
                    Agrees,
                    format!("the last router comes right after the anchor, and answers from {inlet}"),
                ),
                (_, Some(other)) if !names.contains(&inlet) => {
                    (Suspect, format!("the last router answers from {other}, and not from the inlet {inlet}"))
                }
                (_, Some(_)) => {
                    (Unsettled, format!("the first anchor is not seen right before the inlet {inlet}"))
                }
                (_, None) => {
                    (Unsettled, format!("the last router is silent, so the inlet {inlet} is of no use"))
                }
            };
            seen.review.findings.push(Finding::on(Fact::Inlet(inlet), ruling));
        }
        let is_sound = first.is_none_or(|it| it.ruling.0 == Agrees)
            && seen.review.findings.iter().all(|it| !it.objects());
        if note.inlets.is_empty() && between == Some(0) && is_sound {
            names.retain(|it| !note.prefix.contains(it) && (!is_local(*it) || is_local(note.prefix.addr())));
            seen.review.inlets = names;
        }
    }
}

/// An address that no signer has seen could be that of the router to which the site means to move.
pub fn is_borne_out(inlet: Ipv4Addr, reviews: &[&Review]) -> bool {
    let findings = reviews.iter().flat_map(|review| &review.findings);
    let count = |outcome| {
        findings.clone().filter(|it| (it.fact, it.outcome) == (Fact::Inlet(inlet), outcome)).count()
    };
    count(Agrees) >= count(Suspect).max(1)
}
