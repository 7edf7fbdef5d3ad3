//! What estimators say to each other.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::Claim;

/// The listed estimator hears every note too, and its own begin with another byte.
const KIND: u8 = 2;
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
        postcard::to_stdvec(&(KIND, self)).expect("a note is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[KIND])?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both once began with 3, so an alarm about a listed site had the survey send all its votes again.
    #[test]
    fn notes_begin_as_the_wire_format_says_and_none_of_the_listed_estimators_is_read() {
        assert_eq!(Note::Ask.encode(), [2, 1]);
        assert_eq!(Note::decode(&[3, 1]), None);
    }
}
