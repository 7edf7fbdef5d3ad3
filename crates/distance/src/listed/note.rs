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

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[KIND])?).ok()
    }
}
