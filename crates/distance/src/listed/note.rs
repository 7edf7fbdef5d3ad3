//! What the estimators of a listed venue say to each other. No note adds to a credit.

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::watch::word::Page;

/// The survey's notes begin with another byte.
const KIND: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// I have timed my peers, so a newcomer may have my part of the newcomers' probes.
    Started,
    /// Your copies have begun to arrive earlier or later than they did.
    Alarm,
    /// What I have seen of the lots that I watch.
    Watched(Vec<Page>),
    /// To the other watchers of this member's site: an answer has come through a flood, at its own router or the hop before.
    Leak { site: NodeId, is_last: bool },
    /// One of several that left together, each from another source port. None is my own.
    Runner { round: u8, port: Option<u16> },
    /// This one of yours came first.
    Winner { round: u8, port: Option<u16> },
    /// To the senders that may check the same router for a queue: I take a part of its checks too.
    Checks,
    /// To my neighbours: my route to this member has just shortened, so yours may have.
    Nearer(NodeId),
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(KIND, self)).expect("a note is plain data")
    }

    /// The same, followed by the number of its author's roster. Release 0.5.0 reads past that.
    pub fn encode_under(&self, roster: u32) -> Vec<u8> {
        postcard::to_stdvec(&(KIND, self, roster)).expect("a note is plain data")
    }

    /// With the number of its author's roster, if it has one.
    pub fn decode_with_roster(bytes: &[u8]) -> Option<(Self, Option<u32>)> {
        let (note, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[KIND])?).ok()?;
        Some((note, postcard::from_bytes(rest).ok()))
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Some(Self::decode_with_roster(bytes)?.0)
    }
}
