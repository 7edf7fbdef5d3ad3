//! Who keeps the tape, and on what terms.

use std::time::Duration;

use serde::Serialize;

use crate::{Member, NodeId, PublicKey, WallTime};

/// A roster that names no clerks has its founders for them, up to this many, the lowest ids first.
pub const USUAL_CLERKS: usize = 31;
/// If they are fewer than this, which can bear one fault, the earliest joiners make up the number.
pub const ENOUGH_CLERKS: usize = 4;
/// The most that a roster may name. Each clerk sends its votes to every other.
pub const MAX_CLERKS: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clerk {
    pub id: NodeId,
    /// One key, or the old and the new while it rotates.
    pub keys: Vec<PublicKey>,
}

impl From<&Member> for Clerk {
    fn from(member: &Member) -> Self {
        Self { id: member.id, keys: member.keys.clone() }
    }
}

/// The clerks and their keys, from one roster until the next that changes either, or restarts the tape.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    /// The number of the first roster that has them.
    pub from: u32,
    /// In order of id. It is never empty.
    pub clerks: Vec<Clerk>,
    /// Present if the signers put these clerks in office there, without the last ones' certificate.
    pub restart: Option<TapeEnd>,
    /// The committee that made the block which the restart names, if the signers have said so.
    pub continues: Option<u32>,
}

/// Where a tape ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TapeEnd {
    /// The number of the next block, and the hash that it names as its parent.
    pub next: u64,
    pub parent: [u8; 32],
}

/// The terms of the tape, which hold for the whole venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TapeRules {
    /// How long before its instant a batch's receipt must reach the clerks.
    pub receipt_lead: Duration,
    /// How long every publisher holds an order. None if the roster leaves that to the nodes to work out.
    pub hold: Option<Duration>,
    /// The step of the grid on which instants lie. Zero if the venue has no auctions.
    pub auction: Duration,
}

impl TapeRules {
    /// No term is longer, so that a slip of the unit cannot stop a venue for hours.
    pub const LONGEST_MS: u32 = 5000;
    /// A longer auction would make no race fairer, since no hold on Earth comes near it.
    pub const LONGEST_AUCTION_MS: u32 = 1000;
    /// How long after its instant a batch may reach a clerk and still be on time. It must cover honest copies' lateness.
    pub const GRACE: Duration = Duration::from_millis(25);

    /// The first instant from `time` on that lies on the grid, which counts from the Unix epoch.
    pub fn next_auction(&self, time: WallTime) -> WallTime {
        let step = (self.auction.as_nanos() as u64).max(1);
        WallTime::from_nanos(time.as_nanos().checked_next_multiple_of(step).unwrap_or(u64::MAX))
    }
}

impl Default for TapeRules {
    fn default() -> Self {
        Self { receipt_lead: Duration::from_millis(10), hold: None, auction: Duration::ZERO }
    }
}
