//! Whether a roster removes the only members that hold the venue's history. Nobody can fetch from a removed member.

use std::collections::{BTreeMap, BTreeSet};

use evencast_config::NodeConfig;
use evencast_types::{NodeId, Roster};

use super::objections::Objection;
use super::setup::{peers_at, status_in};

/// It has none if the members that leave are down, since waiting for them would bring nothing.
pub fn objection(node: Option<&NodeConfig>, now: &Roster, next: &Roster) -> Option<Objection> {
    let stays = |id: NodeId| next.member(id).is_some();
    if now.ids().iter().all(|&id| stays(id)) {
        return None;
    }
    let seen = node.and_then(|node| status_in(node, now).zip(peers_at(node)));
    let running = seen.as_ref().map(|(own, peers)| {
        BTreeSet::from_iter(peers.iter().filter(|it| it.info.up).map(|it| it.id).chain([own.node]))
    });
    let runs = |id: &NodeId| running.as_ref().is_none_or(|it| it.contains(id));
    let joined = joinings(now);
    let eldest =
        |staying: bool| joined.iter().filter(|it| runs(it.0) && stays(*it.0) == staying).map(|it| it.1).min();
    let leaving = eldest(false)?;
    if eldest(true).is_some_and(|staying| staying <= leaving) {
        return None;
    }
    let risk = "this removes the last of the members that have been in the venue longest, and whatever the others have \
                yet to fetch from them would be lost";
    match seen.map(|it| it.0).filter(|own| stays(own.node)) {
        None => Some(Objection::Unknown(format!(
            "{risk}; run this beside the running node of a member that stays, or name its config with --config"
        ))),
        Some(own) if own.tape.awaited > 0 || !own.health.caught_up => Some(Objection::Shown(format!(
            "{risk}; wait until `evencast status` shows that node {} has caught up, and has no blocks left to fetch",
            own.node
        ))),
        Some(_) => None,
    }
}

/// The roster with which each member joined. A founding takes the rosters 0 and 1.
fn joinings(roster: &Roster) -> BTreeMap<NodeId, u32> {
    let mut joined = BTreeMap::new();
    for span in roster.all_key_spans().iter().filter(|it| roster.member(it.member).is_some()) {
        let since = joined.entry(span.member).or_insert(u32::MAX);
        *since = span.from.max(1).min(*since);
    }
    joined
}
