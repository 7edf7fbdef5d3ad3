//! One way in which two first rosters differ, however their files are laid out.

use std::collections::{BTreeMap, BTreeSet};

use evencast_types::{NodeId, Roster};

pub fn differing_member(one: &Roster, other: &Roster) -> Option<String> {
    let [ours, theirs] = [one, other].map(|it| BTreeSet::from_iter(it.retired_ids()));
    let differs =
        |id: &&NodeId| (one.member(**id), one.key_spans(**id)) != (other.member(**id), other.key_spans(**id));
    let mut ids = one.ids().iter().chain(other.ids()).filter(differs);
    let id = ids.next().or(ours.symmetric_difference(&theirs).next().copied())?;
    Some(format!("member {id} differs"))
}

/// All but the members.
pub fn differing_terms(one: &Roster, other: &Roster) -> Option<String> {
    let [ours, theirs] = [one, other].map(|it| {
        let sites: BTreeMap<_, _> = it.prefixes().iter().map(|note| (note.prefix, note)).collect();
        (
            it.name(),
            it.seed(),
            it.rules(),
            it.tape(),
            it.wire(),
            it.clerks(),
            it.lenders(),
            it.departures(),
            sites,
        )
    });
    (ours != theirs).then(|| "a lender, a site, a rule, a clerk or the seed differs".into())
}
