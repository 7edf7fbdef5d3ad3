//! Whether enough members speak the wire that a roster would switch to, as one running node sees them.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use evencast_config::NodeConfig;
use evencast_node::status::PeerStatus;
use evencast_proto::wire::Release;
use evencast_tape::quorum_of;
use evencast_types::{NodeId, Roster};

use super::setup::{pages_at, statuses_at};
use super::text::plain;

const MOST_NAMED: usize = 20;

/// Fails if `next` would leave too few members or clerks running. Otherwise it names those that would stop, if any would.
pub fn check(node: Option<&NodeConfig>, now: &Roster, next: &Roster) -> anyhow::Result<()> {
    let (switch, wire) = (next.wire(), next.wire().wire());
    if switch == now.wire() {
        return Ok(());
    }
    let releases = node.and_then(|node| releases_seen_by(node, now));
    // A switch that has stopped every node can still be taken back.
    if releases.is_none() && wire < now.wire().wire() {
        return Ok(());
    }
    let releases = releases.context(
        "only a running node knows which wires the members speak; run this beside one, or name its config with --config",
    )?;
    let can_follow = |release: &Release| release.speaks(wire) && release.speaks(switch.wire_after(0));
    let ready: BTreeSet<_> = releases.iter().filter(|(_, it)| can_follow(it)).map(|&(id, _)| id).collect();

    let behind: Vec<_> = next.members().filter(|it| !ready.contains(&it.id)).collect();
    let mut names: Vec<_> = behind.iter().take(MOST_NAMED).map(|it| format!("{:?}", it.name)).collect();
    names.extend((behind.len() > MOST_NAMED).then(|| format!("and {} more", behind.len() - MOST_NAMED)));
    let warning = plain(&format!(
        "these members are down or do not speak wire {wire}, and would stop until they do: {}",
        names.join(", ")
    ));
    // The clerks in office must hand over to the new ones.
    for (ids, who) in [(now.clerks(), "clerks"), (next.clerks(), "clerks"), (next.ids(), "members")] {
        let (count, needed) = (ids.iter().filter(|id| ready.contains(id)).count(), quorum_of(ids.len()));
        ensure!(
            count >= needed,
            "only {count} of the {} {who} are ready for wire {wire}, and the venue needs {needed}; {warning}",
            ids.len()
        );
    }
    if !behind.is_empty() {
        eprintln!("note: {warning}");
    }
    Ok(())
}

/// The node's own release, and that of each peer which is up.
fn releases_seen_by(node: &NodeConfig, roster: &Roster) -> Option<Vec<(NodeId, Release)>> {
    let own = statuses_at(node).find(|it| it.venue == roster.name())?;
    let peers: Vec<PeerStatus> = serde_json::from_str(&pages_at(node, "/peers").next()?).ok()?;
    let running = peers.into_iter().filter(|it| it.info.up).map(|it| (it.id, it.info.release));
    Some(running.chain([(own.node, own.release)]).filter_map(|(id, it)| Some((id, it?))).collect())
}
