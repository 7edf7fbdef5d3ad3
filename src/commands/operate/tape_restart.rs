//! Whether a proposal restarts the tape where one running node's copy ends.

use std::cmp::Ordering;

use anyhow::bail;
use evencast_config::NodeConfig;
use evencast_types::{Roster, TapeEnd};

use super::setup::statuses_at;

/// Fails if `roster` restarts it anywhere else. It passes if no node of the venue answers.
pub fn check(node: Option<&NodeConfig>, roster: &Roster) -> anyhow::Result<()> {
    let committee = roster.committees().last().filter(|it| it.from == roster.number());
    let Some(TapeEnd { next, parent }) = committee.and_then(|it| it.restart) else { return Ok(()) };
    let status = node.and_then(|node| statuses_at(node).find(|it| it.venue == roster.name()));
    let Some(tape) = status.map(|it| it.tape) else { return Ok(()) };
    let fault = match next.cmp(&tape.next) {
        Ordering::Less => "gives up the last final blocks",
        Ordering::Greater => "is beyond the end",
        Ordering::Equal if hex::encode(parent) != tape.hash => "names another hash than that",
        Ordering::Equal => return Ok(()),
    };
    bail!(
        "this restart {fault} of this node's tape, which would go on by `restart-tape {} {}`; do not sign it until that \
         has been explained",
        tape.next,
        tape.hash
    )
}
