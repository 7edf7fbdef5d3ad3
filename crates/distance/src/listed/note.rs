//! What the estimators of a listed venue say to each other. No note sets an estimate.

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::ways::{Mark, Parting};

/// The survey's notes begin with another byte.
const KIND: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// I have timed my peers, so a newcomer may have my part of the newcomers' probes.
    Started,
    /// Your copies have begun to arrive earlier or later than they did.
    Alarm,
    /// My way to this member no longer passes its anchor, so yours may not.
    Outdated(NodeId),
    /// I have a proof that the way to this member is not the way to its subnet, or most of its auditors' ballots say so.
    Astray(NodeId, Parting),
    /// To a member's auditors: these routers are on only one of my ways to it and to its subnet.
    Ballot(NodeId, Vec<Mark>),
    /// One of several that left together, each from another source port. None is my own.
    Runner { round: u8, port: Option<u16> },
    /// This one of yours came first.
    Winner { round: u8, port: Option<u16> },
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(KIND, self)).expect("a note is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[KIND])?).ok()
    }
}
