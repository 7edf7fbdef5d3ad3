//! What estimators say to each other.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::Claim;

const VERSION: u8 = 3;
/// As many as always fit in [`MAX_NOTE_BYTES`](evencast_distance::MAX_NOTE_BYTES).
pub const MAX_VOTES: usize = 29;

/// A panel member's claim for the addresses from `first` to `last`, which lie in one /24.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub first: Ipv4Addr,
    pub last: Ipv4Addr,
    pub claim: Claim,
}

impl Vote {
    pub(crate) fn covers(&self, address: Ipv4Addr) -> bool {
        (self.first..=self.last).contains(&address)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// `fair` says that the sender has finished surveying, which leaves its probe budget to newcomers.
    Votes { fair: bool, votes: Vec<Vote> },
    /// Send your votes again.
    Ask,
    /// Your copies have begun to arrive earlier or later than they did.
    Alarm,
    /// My way to this member has shortened, so yours may have.
    Prompt(NodeId),
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(VERSION, self)).expect("a note is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[VERSION])?).ok()
    }
}
