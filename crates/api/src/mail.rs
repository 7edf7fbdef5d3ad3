//! What passes between the core thread and the server's.

use bytes::Bytes;
use evencast_types::{OrderId, Refusal};

/// The most submissions that the core takes between two looks at the network. It is also how many
/// answers may gather before the server is woken for them.
pub const SUBMISSIONS_PER_TURN: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Answered with JSON.
    Status,
    /// Answered with JSON.
    Peers,
    /// Answered with JSON.
    Fairness,
    /// Answered with JSON.
    Sites,
    /// Answered in Prometheus's text format.
    Metrics,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Question {
    Node(Query),
    /// Any answer shows that the core thread runs.
    Alive,
}

pub(crate) struct Submission {
    pub connection: usize,
    pub id: OrderId,
    pub order: Bytes,
}

pub(crate) struct Answer {
    pub connection: usize,
    pub id: OrderId,
    pub outcome: Result<u64, Refusal>,
}
