//! Posts: a publisher's own hosts in other metros, which make the timed leg short.
//!
//! The owner keeps a `channel` with each post, and `haul`s every batch to it at once. Its `fleet` decides who
//! serves which peer, and gives each such pair a key. The peer holds that as a `lease`, and the post as a
//! duty of its `service`. So a post never shakes hands with a member, and is nothing without its owner.
//! A publisher with no posts can `split` its keys among those of others.

mod channel;
pub(crate) mod clock;
mod detour;
mod drift;
mod feed;
pub(crate) mod fleet;
pub(crate) mod handshake;
pub(crate) mod haul;
mod host;
pub(crate) mod lease;
mod message;
mod mirror;
mod punctuality;
mod service;
pub(crate) mod siblings;
pub mod siting;
pub(crate) mod split;
mod status;
mod timings;
pub(crate) mod unsealed;
pub(crate) mod way_out;

pub use clock::{ClockState, MOST_CLOCK_ERROR, TIGHT_CLOCK_ERROR};
pub use fleet::{Delegation, Fallback, FleetPlan};
pub use handshake::is_call;
pub use host::{Post, PostOutput, PostSetup};
pub use split::{CHOSEN_LENDERS, LEAST_LENDERS, MOST_LENDERS, needed as needed_lenders};
pub use status::{Fitness, FleetStatus, LenderStatus, Lending, PostCounters, PostStatus, ServiceStatus};

use std::time::Duration;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::wire::WIRE_VERSION;

pub const MOST_POSTS: usize = 127;
const MARK: u8 = 0x80;
/// A host whose own link holds a longer queue makes its peers late.
pub const MOST_QUEUE: Duration = Duration::from_millis(1);
/// Each side gives a sign of life this often.
const BEAT: Duration = Duration::from_millis(100);

/// A post's place in its owner's fleet, below [`MOST_POSTS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PostNumber(pub(crate) u8);

impl PostNumber {
    pub(crate) fn index(self) -> usize {
        self.0.into()
    }

    /// What its owner's driver calls it, among the senders of notes about rosters.
    pub(crate) fn alias(self) -> NodeId {
        NodeId(u16::MAX - u16::from(self.0))
    }

    /// A post's datagrams carry its number in place of the wire version, which the seal still covers.
    pub(crate) fn mark(self, datagram: &mut [u8]) {
        datagram[0] = MARK | self.0;
    }

    /// If `datagram` is a post's, makes it an ordinary one and says whose it was.
    pub(crate) fn unmark(datagram: &mut [u8]) -> Option<Self> {
        let first = datagram.first_mut().filter(|first| **first & MARK != 0)?;
        Some(Self(std::mem::replace(first, WIRE_VERSION) & !MARK))
    }
}
