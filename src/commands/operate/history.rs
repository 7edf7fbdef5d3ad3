//! Whether a roster removes the only members that hold some of the venue's history. Nobody can fetch from a removed
//! member.
//!
//! Only two things show that a block stays: a node which stays and says that it has all that the others could give it,
//! or enough of the clerks who signed the block. How long a member has been in the venue says nothing of its disk.

use evencast_config::NodeConfig;
use evencast_node::status::TapeStatus;
use evencast_tape::{quorum_of, third_of};
use evencast_types::{NodeId, Roster};

use super::objections::Objection;
use super::setup::{peers_at, status_in};

/// A node that has run for less may not have met a peer that is up.
const MEETING_S: u64 = 5;

pub fn objection(node: Option<&NodeConfig>, now: &Roster, next: &Roster) -> Option<Objection> {
    let leaving = Vec::from_iter(now.ids().iter().copied().filter(|&id| next.member(id).is_none()));
    if leaving.is_empty() {
        return None;
    }
    let seen = node.and_then(|node| status_in(node, now).zip(peers_at(node)));
    let risk = "whatever the other members have yet to fetch from those that this removes would be lost";
    let Some((own, peers)) = seen.filter(|it| next.member(it.0.node).is_some()) else {
        return (!keeps_signers(now, next)).then(|| {
            Objection::Unknown(format!(
                "{risk}; run this beside the running node of a member that stays, or name its config with --config"
            ))
        });
    };
    let is_up = |id: &NodeId| peers.iter().any(|it| it.id == *id && it.info.up);
    let (up, silent): (Vec<_>, Vec<_>) = leaving.into_iter().partition(is_up);
    let (me, may_gain) = (own.node, may_gain_from(&own.tape, own.fetching, own.health.caught_up, &up));
    if may_gain && (!up.is_empty() || own.uptime_s < MEETING_S) {
        return Some(Objection::Shown(format!(
            "{risk}; node {me} is still catching up, or asking its peers for earlier blocks, so try again later"
        )));
    }
    // A node that gets no blocks cannot know of those that it lacks. What it has given up may be what a silent member holds.
    let is_current = own.health.confirming && own.tape.stopped_because.is_none();
    let may_lack = !is_current || !silent.is_empty() && (may_gain || !own.tape.missing.is_empty());
    let cause = match Vec::from_iter(silent.iter().map(NodeId::to_string)).join(", ") {
        silent if silent.is_empty() => "gets no blocks".to_owned(),
        silent => format!("cannot reach these members: {silent}"),
    };
    (may_lack && !keeps_signers(now, next)).then(|| {
        Objection::UnlessGone(format!(
            "{risk}; node {me} may lack some of the history, and {cause}. Try again once that has passed. If the leaving \
             members are gone for good, pass --gone"
        ))
    })
}

/// A node of release 0.5.0 says only whether it has `caught_up`.
fn may_gain_from(tape: &TapeStatus, fetching: Option<bool>, caught_up: bool, leaving: &[NodeId]) -> bool {
    [tape.behind, fetching].iter().any(|it| it.unwrap_or(!caught_up))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// 204.1.
    #[test]
    fn a_node_may_gain_until_it_has_both_the_tape_and_the_log() {
        let level = TapeStatus { behind: Some(false), ..TapeStatus::default() };
        assert!(may_gain_from(&level, Some(true), true, &[]));
        assert!(!may_gain_from(&level, Some(false), false, &[]));
        assert!(may_gain_from(&TapeStatus { behind: Some(true), ..level.clone() }, Some(false), true, &[]));
        assert!(may_gain_from(&level, None, false, &[]));
    }
}
