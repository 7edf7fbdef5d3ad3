//! An order to publish, and what can become of it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{NodeId, OrderId, Refusal};

use super::ids::{first_node, naming, new_id};
use crate::node_clock::wall_clock;

/// An order to publish.
#[derive(Clone, Debug)]
pub struct Submission {
    pub(super) id: OrderId,
    pub(super) bytes: Bytes,
    pub(super) timeout: Duration,
    pub(super) expiry: Option<Duration>,
    pub(super) spacing: Duration,
    pub(super) is_retry: bool,
    /// What the caller has said of a retry's first attempt.
    pub(super) age: Option<Duration>,
    /// Where the first attempt went, if that is known. For an order that has yet to be sent, the node that its id names.
    pub(super) node: Option<NodeId>,
    pub(super) is_id_chosen: bool,
    /// The id that was drawn, once it has been submitted or read. Clones share it.
    drawn: Arc<OnceLock<OrderId>>,
}

impl Submission {
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
    /// A retry that begins within 90 s so ends while the node still knows its id.
    pub const MAX_TIMEOUT: Duration = Duration::from_secs(60);
    pub const MAX_EXPIRY: Duration = Duration::from_secs(86_400);

    /// With a new id.
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        Self {
            id: new_id(wall_clock()),
            bytes: bytes.into(),
            timeout: Self::DEFAULT_TIMEOUT,
            expiry: None,
            spacing: Duration::ZERO,
            is_retry: false,
            age: None,
            node: None,
            is_id_chosen: false,
            drawn: Arc::default(),
        }
    }

    /// With an id that has never been submitted to this node. A writer takes none.
    pub fn with_id(self, id: OrderId) -> Self {
        Self { id, is_retry: self.age.is_some() || self.node.is_some(), is_id_chosen: true, ..self }
    }

    /// With the id of an earlier submission whose outcome is unknown. If that one was published, this
    /// one only learns its sequence number, provided that it is submitted within 90 s. A publisher with several nodes
    /// asks them all, and never publishes a retry.
    pub fn retry_of(self, id: OrderId) -> Self {
        Self { id, is_retry: true, is_id_chosen: true, ..self }
    }

    /// Makes it a retry whose first attempt was at most this long ago. Without that, a retry under an id of the
    /// caller's own that another publisher first sent ends as unknown, unless the node can rule out every attempt.
    pub fn with_age(self, age: Duration) -> Self {
        Self { age: Some(age.min(Self::MAX_EXPIRY)), is_retry: true, ..self }
    }

    /// Makes it a retry whose first attempt went to this node, as [`Publisher::node`](super::Publisher::node) told. No
    /// other node publishes it. Without that, a retry that another publisher first sent is only looked up, unless that
    /// publisher drew the id and had one endpoint.
    pub fn with_node(self, node: NodeId) -> Self {
        Self { node: Some(node), is_retry: true, ..self }
    }

    /// How long to wait for a connection and an answer. The node does not take the order any later. It is at most [`MAX_TIMEOUT`](Self::MAX_TIMEOUT).
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(Self::MAX_TIMEOUT), ..self }
    }

    /// The order is void unless its time on the tape is at most this long after its submission. That must allow for
    /// the venue's hold. The wait for the outcome is still the timeout's.
    pub fn expires_in(self, expiry: Duration) -> Self {
        Self { expiry: Some(expiry.min(Self::MAX_EXPIRY)), ..self }
    }

    /// How long the next order waits behind this one, so that orders which were held up do not go out in a burst.
    /// Such an order is not begun in the last second of its timeout, or in the last quarter if that is less.
    pub fn with_spacing(self, spacing: Duration) -> Self {
        Self { spacing, ..self }
    }

    /// A writer gives the order another, which [`Pending::id`](super::Pending::id) tells. An id that is read before its
    /// order is submitted cannot name the node, so note that too, for [`with_node`](Self::with_node).
    pub fn id(&self) -> OrderId {
        if self.is_id_chosen { self.id } else { *self.drawn.get_or_init(|| self.id) }
    }

    /// Has a drawn id name `node`, unless the caller knows the id already.
    pub(super) fn settle_id(&mut self, node: Option<NodeId>) {
        if !self.is_id_chosen {
            self.id = *self.drawn.get_or_init(|| node.map_or(self.id, |it| naming(self.id, it)));
            self.node = self.node.or(first_node(self.id).filter(|&it| Some(it) == node));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Published {
    pub id: OrderId,
    /// The node whose sequence number this is.
    pub publisher: NodeId,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    /// The order was not published, and never will be.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The order was not published, and never will be.
    #[error("not sent: the node could not be reached, or the order went stale first")]
    NotSent,
    /// The order is on the tape, which marks it as void.
    #[error("expired: the tape has it as sequence {sequence}, but too late to count")]
    Expired { sequence: u64 },
    /// The order's writer had ended, so it does not count, and never will.
    #[error("fenced: its writer has been opened again, or its lease has lapsed")]
    Fenced,
    /// Nothing could tell whether an earlier writer had used that id.
    #[error("not sent: a writer chooses its orders' ids itself")]
    ChosenId,
    /// The order may have been published. [`Submission::retry_of`] finds out.
    #[error("unknown: order {:032x} may have been published{}", id.0, last_word(*last_refusal))]
    Unknown { id: OrderId, last_refusal: Option<Refusal> },
}

fn last_word(refusal: Option<Refusal>) -> String {
    refusal.map(|refusal| format!("; its last retry was refused, because {refusal}")).unwrap_or_default()
}

pub(super) type Outcome = Result<Published, PublishError>;
