//! Whether a proposal restarts the tape where one running node's copy ends.

use std::cmp::Ordering;

use anyhow::bail;
use evencast_config::NodeConfig;
use evencast_types::{Roster, TapeEnd};

use super::setup::status_in;

/// Fails if `roster` restarts it anywhere else. It passes if no node of the venue answers.
pub fn check(node: Option<&NodeConfig>, roster: &Roster) -> anyhow::Result<()> {
    let committee = roster.committees().last().filter(|it| it.from == roster.number());
    let Some(TapeEnd { next, parent }) = committee.and_then(|it| it.restart) else { return Ok(()) };
    let continues = committee.and_then(|it| it.continues);
    let status = node.and_then(|node| status_in(node, roster));
    let Some(tape) = status.map(|it| it.tape) else { return Ok(()) };
    // A node that knows of no clerks for its next block is not on the tape that the last restart began.
    let earlier = roster.committees().iter().rev().skip(1).find_map(|it| it.restart);
    let is_given_up = tape.quorum == 0 && earlier.is_some_and(|it| it.next < tape.next);
    let fault = match next.cmp(&tape.next) {
        Ordering::Less => "gives up the last final blocks",
        Ordering::Greater => "is beyond the end",
        Ordering::Equal if hex::encode(parent) != tape.hash => "names another hash than that",
        Ordering::Equal if is_given_up => bail!(
            "this restart takes back blocks that an earlier one gave up, and so gives up every block since that \
             one; do not sign it until that has been explained"
        ),
        Ordering::Equal if continues.zip(tape.committee).is_some_and(|(named, own)| named != own) => {
            "names another committee than that"
        }
        Ordering::Equal => return Ok(()),
    };
    bail!(
        "this restart {fault} of this node's tape, which would go on by `{}`; do not sign it until that \
         has been explained",
        tape.restart_command()
    )
}
