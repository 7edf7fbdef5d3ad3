//! What a replica tells its operator.

use evencast_tape::Rejection;

/// Why the tape does not grow here, though the clerks may be making blocks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("the disk does not take its blocks: {0}")]
    Disk(String),
    #[error("its next clerks were named by a roster that this node does not have yet")]
    RosterBehind,
    #[error(
        "the clerks have certified a block {0} that does not follow this node's last, so a third of them have lied or lost their disks"
    )]
    Fork(u64),
    #[error(
        "the signers have restarted it after a block that is not on this node's tape; if they named the right one, stop the node, move its folder `tape` to a safe place, and start it again"
    )]
    OtherTape,
    #[error(
        "its clerks were named by another roster than this node has under that number; that roster must stand, so move `rosters.toml` to a safe place and start the node with a venue file that has it"
    )]
    OtherRoster,
}

impl Trouble {
    pub(super) fn of(why: Rejection, wanted: u64) -> Option<Self> {
        match why {
            Rejection::Fork => Some(Self::Fork(wanted)),
            Rejection::RosterBehind => Some(Self::RosterBehind),
            Rejection::Astray => Some(Self::OtherTape),
            _ => None,
        }
    }
}
