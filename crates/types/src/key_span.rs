//! The rosters for which a key was valid.

use std::fmt;

use serde::Serialize;

use crate::{NodeId, PublicKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeySpan {
    pub member: NodeId,
    pub key: PublicKey,
    /// The first roster that lists the key.
    pub from: u32,
    /// None while the key may sign.
    pub end: Option<KeyEnd>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct KeyEnd {
    /// The first roster that no longer lists the key.
    pub roster: u32,
    pub cause: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// The member changed to another key.
    Rotated,
    /// The signers gave the member another key, without its signature.
    Replaced,
    /// The member left, or was expelled.
    Removed,
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Rotated => "the member changed to another key",
            Self::Replaced => "the signers replaced it",
            Self::Removed => "the member was removed",
        })
    }
}

impl KeySpan {
    pub fn open(member: NodeId, key: PublicKey, from: u32) -> Self {
        Self { member, key, from, end: None }
    }
}
