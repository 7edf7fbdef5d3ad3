//! The wire that the venue is on, and whether this release can take part in it.

use evencast_types::Instant;

use super::{Core, LONGEST_CATCH_UP};
use crate::crypto::Suite;
use crate::store::Store;
use crate::wire::Release;

/// Why a node must stop. Its peers and it would drop each other's frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongRelease {
    #[error("the venue has switched to wire {0}, which this release does not speak; upgrade this node")]
    TooOld(u8),
    #[error(
        "the venue is still on wire {0}, which this release no longer speaks; run the release before this one until \
         the signers have switched"
    )]
    TooNew(u8),
}

impl<S: Suite, L: Store> Core<S, L> {
    pub fn release(&self) -> Release {
        self.context.release
    }

    /// The wire that this node sends.
    pub fn wire(&self) -> u8 {
        self.context.wire()
    }

    /// Whether the frames and lanes of wire 5 may be sent.
    pub fn has_wire_5(&self) -> bool {
        self.context.has_wire_5()
    }

    pub fn check_release(&self, now: Instant) -> Result<(), WrongRelease> {
        let (release, wire) = (self.context.release, self.context.venue_wire());
        // Until its opening is final, a node's roster and its last block may be old ones.
        let is_current = self.publisher.is_open() || now > self.started + LONGEST_CATCH_UP;
        if release.speaks(wire) || !is_current || self.context.final_blocks.is_none() {
            Ok(())
        } else if wire > release.wire {
            Err(WrongRelease::TooOld(wire))
        } else {
            Err(WrongRelease::TooNew(wire))
        }
    }
}
