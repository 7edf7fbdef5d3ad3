//! Whether a roster removes the only members that hold some of the venue's history. Nobody can fetch from a removed
//! member.
//!
//! Only two things show that a block stays: a node which stays and says that it has all that the others could give it,
//! or enough of the clerks who signed the block. How long a member has been in the venue says nothing of its disk.

use evencast_config::NodeConfig;
use evencast_node::status::Status;
use evencast_tape::{quorum_of, third_of};
use evencast_types::{NodeId, Roster};

use super::objections::Objection;
use super::setup::{peers_at, status_in};

/// A node that has run for less may not have met a peer that is up.
const MEETING_S: u64 = 5;

/// It has none if the members that leave are down, since waiting for them would bring nothing.
pub fn objection(node: Option<&NodeConfig>, now: &Roster, next: &Roster) -> Option<Objection> {
    let mut leaving = Vec::from_iter(now.ids().iter().copied().filter(|&id| next.member(id).is_none()));
    if leaving.is_empty() {
        return None;
    }
    let seen = node.and_then(|node| status_in(node, now).zip(peers_at(node)));
    if let Some((own, peers)) = seen.as_ref().filter(|it| it.0.uptime_s >= MEETING_S) {
        leaving.retain(|&id| id == own.node || peers.iter().any(|it| it.id == id && it.info.up));
    }
    let risk = "whatever the other members have yet to fetch from those that this removes would be lost";
    match seen.map(|it| it.0).filter(|own| next.member(own.node).is_some()) {
        _ if leaving.is_empty() => None,
        Some(own) => may_gain_from(&own, &leaving).then(|| {
            Objection::Shown(format!(
                "{risk}; node {} is still catching up, or asking its peers for earlier blocks, so try again later",
                own.node
            ))
        }),
        None => (!keeps_signers(now, next)).then(|| {
            Objection::Unknown(format!(
                "{risk}; run this beside the running node of a member that stays, or name its config with --config"
            ))
        }),
    }
}

fn may_gain_from(Status { tape, health, .. }: &Status, leaving: &[NodeId]) -> bool {
    tape.behind.unwrap_or(!health.caught_up)
        || tape.awaited > 0
        || tape.yet_to_ask.iter().any(|id| leaving.contains(id))
}

/// Whether more of each block's signers stay than may have failed. One may always be getting a new disk.
fn keeps_signers(now: &Roster, next: &Roster) -> bool {
    now.committees().iter().all(|committee| {
        let seats = committee.clerks.len();
        let gone = committee.clerks.iter().filter(|it| next.member(it.id).is_none()).count();
        quorum_of(seats) >= gone + third_of(seats).max(2)
    })
}
