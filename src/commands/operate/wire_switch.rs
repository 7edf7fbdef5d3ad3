//! Whether a roster suits the wire that is in force, and the releases that the members run, as one running node sees them.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use evencast_config::NodeConfig;
use evencast_proto::wire::Release;
use evencast_roster::{Amendment, Chain, Change};
use evencast_tape::quorum_of;
use evencast_types::{Firms, NodeId, Roster};

use super::objections::Objection;
use super::setup::{peers_at, status_in};
use super::text::plain;

const MOST_NAMED: usize = 20;

/// Whether the rosters show that the members can read what needs `wire`, or the node's tape does.
pub fn is_known_readable(node: Option<&NodeConfig>, chain: &Chain, roster: &Roster, wire: u8) -> bool {
    let blocks = if wire_to_read(chain) >= wire { Some(u64::MAX) } else { blocks_at(node, roster) };
    roster.wire().is_in_force(wire, blocks.unwrap_or(0))
}

/// The wire that a node must speak to have read the rosters so far.
fn wire_to_read(chain: &Chain) -> u8 {
    chain.amendments().iter().flat_map(|it| &it.change).filter_map(Change::least_wire).max().unwrap_or(0)
}

/// Until a switch's block the venue is on the wire before it, and has members that speak no later one.
pub fn objection(
    node: Option<&NodeConfig>,
    chain: &Chain,
    now: &Roster,
    next: &Roster,
    amendment: &Amendment,
) -> Option<Objection> {
    let (old, new) = (now.wire(), next.wire());
    let waiting = [new, old].into_iter().find(|it| it.block() > 0)?;
    let read = wire_to_read(chain);
    let needs = |change: &Change| match change {
        Change::SetFirm { .. } => Firms::need_notice(new).then_some((Firms::WIRE_OF_NOTICE, vec![new])),
        // A node must be able to read this roster before it can obey any switch in it.
        _ => change.least_wire().filter(|&it| it > read).map(|wire| (wire, vec![old, new])),
    };
    let needed = Vec::from_iter(amendment.change.iter().filter_map(needs));
    if needed.is_empty() && new == old {
        return None;
    }
    let blocks = blocks_at(node, now);
    let known = blocks.unwrap_or(0);
    let (present, meanwhile) = (old.wire_after(known), new.wire_after(known));
    if new.block() > 0 && meanwhile < present {
        return Some(Objection::Shown(format!(
            "the venue is on wire {present} already, and this would take it back to wire {meanwhile} until block {}",
            new.block()
        )));
    }
    let (wire, _) =
        needed.iter().find(|(wire, switches)| !switches.iter().all(|it| it.is_in_force(*wire, known)))?;
    let cause = format!(
        "a firm, a share, a provider or an inlet must wait until wire {wire} is in force, which is after block {}",
        waiting.block()
    );
    Some(match blocks {
        Some(blocks) => Objection::Shown(format!("{cause}; the tape has {blocks} blocks")),
        None => Objection::Unknown(format!(
            "{cause}; run this beside a running node, which knows that, or name its config with --config"
        )),
    })
}

fn blocks_at(node: Option<&NodeConfig>, roster: &Roster) -> Option<u64> {
    Some(status_in(node?, roster)?.tape.next)
}

/// Fails if `next` would leave too few members or clerks running. Otherwise it names those that would stop, if any would.
/// A member that is down counts as ready only if the switch `was_checked` before.
pub fn check_members_can_follow(
    node: Option<&NodeConfig>,
    was_checked: bool,
    now: &Roster,
    next: &Roster,
) -> anyhow::Result<()> {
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
    let running: BTreeSet<_> = releases.iter().map(|it| it.0).collect();
    let counts = |id: &&NodeId| ready.contains(id) || was_checked && !running.contains(id);
    // The clerks in office must hand over to the new ones.
    for (ids, who) in [(now.clerks(), "clerks"), (next.clerks(), "clerks"), (next.ids(), "members")] {
        let (count, needed) = (ids.iter().filter(counts).count(), quorum_of(ids.len()));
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
    let own = status_in(node, roster)?;
    let peers = peers_at(node)?;
    let running = peers.into_iter().filter(|it| it.info.up).map(|it| (it.id, it.info.release));
    Some(running.chain([(own.node, own.release)]).filter_map(|(id, it)| Some((id, it?))).collect())
}
