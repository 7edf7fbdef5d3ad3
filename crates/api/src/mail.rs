//! What passes between the core thread and the server's.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use evencast_client::Terms;
use evencast_types::{Conditions, Instant, OrderId, Refusal};

use crate::access::Sender;
use crate::old_orders::Finding;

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
    /// Any answer shows that the core thread runs. It is empty, or names a trouble that the health does not show.
    Alive,
}

pub(crate) struct Submission {
    pub connection: usize,
    pub sender: Option<Sender>,
    pub id: OrderId,
    /// A refusal of the server's own takes its turn too, so that the orders that follow it are refused.
    pub order: Result<Bytes, Refusal>,
    pub terms: Terms,
    /// Its deadline by the monotonic clock, since the wall clock may be set or slewed back.
    pub expires: Option<Instant>,
    pub finding: Finding,
    /// The client has sent `retry`, and is to be told `retry_refused`.
    pub has_said_retry: bool,
    /// Whether the connection's last order was refused. Only the core thread uses it.
    pub was_refused: Arc<AtomicBool>,
}

/// What the core must know of an order's terms.
#[derive(Clone, Copy, Debug)]
pub struct Errand {
    /// An earlier order under its id is this one, however old that is.
    pub is_retry: bool,
    /// It may be found, but not published. If it is not found, the answer is `Expired`.
    pub only_asks: bool,
    /// If there is no room for it, it will be offered again, and its trader is not told.
    pub may_wait: bool,
    pub conditions: Conditions,
}

pub(crate) struct Answer {
    pub connection: usize,
    pub id: OrderId,
    pub outcome: Result<u64, Refusal>,
    pub has_said_retry: bool,
    /// It is refused, but may be a retry that does not say so, of the order from before this start with this number.
    pub may_repeat: Option<u64>,
    /// This attempt has published it, with these conditions.
    pub is_new: bool,
    pub conditions: Conditions,
}
