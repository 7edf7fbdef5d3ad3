//! What the watchers of unlisted members tell the venue.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::Claim;

/// The tracker hears every note too, and its own begin with another byte.
const KIND: u8 = 2;
/// As many as always fit in [`MAX_NOTE_BYTES`](evencast_distance::MAX_NOTE_BYTES).
pub const MAX_WORDS: usize = 18;

/// A watcher's claim for the addresses from `first` to `last`, which lie in one /24.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    pub first: Ipv4Addr,
    pub last: Ipv4Addr,
    pub claim: Claim,
}

impl Word {
    pub(crate) fn covers(&self, address: Ipv4Addr) -> bool {
        (self.first..=self.last).contains(&address)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Found(Vec<Word>),
    /// I lack a finding for these members. Tell me your words again, and survey them if you have none.
    Wanted(Vec<Ipv4Addr>),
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

    #[test]
    fn notes_begin_as_the_wire_format_says_and_none_of_the_trackers_is_read() {
        assert_eq!(Note::Wanted(Vec::new()).encode(), [2, 1, 0]);
        assert_eq!(Note::decode(&[3, 1, 0]), None);
    }
}
