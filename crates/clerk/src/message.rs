//! What clerks say to each other.

use bytes::Bytes;
use evencast_batch::batch::BATCH_OVERHEAD_BYTES;
use evencast_tape::slot::Slot;
use evencast_tape::{Doubt, Entry, MOST_SHORT_ROWS, Report, Row, RowName, Short, at_most, decode, encode};
use evencast_types::Sequence;
use serde::{Deserialize, Serialize};

use crate::clerk::Condition;
use crate::engine::{Channel, SignedVote};

/// The most rows in one request.
pub const MOST_WANTED: usize = 512;
/// An answer gets no further batch once it has so many bytes.
pub const MOST_ANSWER_BYTES: usize = 512 << 10;
const MOST_BATCHES: usize = MOST_ANSWER_BYTES / BATCH_OVERHEAD_BYTES + 1;

/// One committee's time in office. Each has an engine of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Office {
    pub epoch: u64,
    pub committee: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub office: Office,
    pub blocks: u64,
    /// How many publishers' chains from before the tape its log holds.
    pub old_chains: usize,
    /// The number that the sender drew at its start, for as long as it does not dare to vote.
    pub nonce: Option<u64>,
    /// The sender has forgotten nothing that it knows of, so its silence about a vote means something.
    pub is_witness: bool,
    /// The receiver's own nonce, and the latest vote that the sender has had from it.
    pub answer: Option<(u64, Option<SignedVote>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Hello(Hello),
    Report(Report),
    /// A leader lacks the receiver's reports from this slot on.
    WantReports(Slot),
    /// Each row's batch, and its ancestors that end after the sequence number.
    WantBatches(#[serde(deserialize_with = "at_most::<_, _, MOST_WANTED>")] Vec<(Row, Sequence)>),
    /// Each comes before its ancestors.
    Batches(#[serde(deserialize_with = "at_most::<_, _, MOST_BATCHES>")] Vec<Bytes>),
    Engine(Office, Channel, Bytes),
    /// Only wire 5 has this and the rest. It is a report or a proposal, with a number that its writer has drawn.
    Short(u32, Short),
    /// The batches with these names.
    WantNamed(#[serde(deserialize_with = "at_most::<_, _, MOST_WANTED>")] Vec<RowName>),
    /// The receiver's short message with that number could not be made out.
    Doubt(u32, Doubt),
    /// The answer to that.
    Rows(u32, #[serde(deserialize_with = "at_most::<_, _, MOST_SHORT_ROWS>")] Vec<(usize, Entry)>),
    /// It goes with each hello.
    Condition(Condition),
}

impl Message {
    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode(bytes)
    }
}
