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
        "the signers have restarted it without this node's last blocks; if they mean to give those up, stop the node and delete its folder `tape`"
    )]
    GivenUp,
    #[error(
        "its clerks were named by another roster than this node has under that number; that roster must stand, so delete `rosters.toml` and start the node with a venue file that has it"
    )]
    OtherRoster,
}

impl Trouble {
    pub(super) fn of(why: Rejection, wanted: u64) -> Option<Self> {
        match why {
            Rejection::Fork => Some(Self::Fork(wanted)),
            Rejection::RosterBehind => Some(Self::RosterBehind),
            Rejection::Astray => Some(Self::GivenUp),
            _ => None,
        }
    }
}
