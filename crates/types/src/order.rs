//! What traders and nodes both say about an order.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::WallTime;

pub const MAX_ORDER_BYTES: usize = 4096;
/// An order that the trader gets this long after its instant is flagged late. The instant is signed before the
/// sync and the calendar, which can move a whole burst by a few milliseconds.
pub const LATE_AFTER: Duration = Duration::from_millis(5);

/// Chosen by the client. Submitting one id twice to one node publishes one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OrderId(pub u128);

/// How an order reached this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    /// By its timed copy, near its instant.
    OnTime,
    /// By its timed copy, but the trader has it only well after its instant.
    Late,
    /// From another peer, because its timed copy had not come.
    Repaired,
    /// From history: this node or this subscriber was away.
    Replayed,
}

impl Arrival {
    /// What this has become by `now`, on the node's clock. The time of arrival counts too, since a publisher whose
    /// clock is ahead would otherwise have its orders wait unnoticed.
    pub fn when_had(self, now: WallTime, instant: WallTime, arrived: WallTime) -> Self {
        if self == Self::OnTime && now - instant.min(arrived) > LATE_AFTER { Self::Late } else { self }
    }
}

/// Why a node will not take an order. A refused submission publishes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("the order is over {MAX_ORDER_BYTES} bytes")]
    TooLarge,
    #[error("this order id was already used for different bytes")]
    IdReused,
    #[error("the node is still catching up with the venue")]
    CatchingUp,
    #[error("the node does not yet know its peers' distances")]
    Surveying,
    #[error("the node cannot reach enough of the venue")]
    CutOff,
    #[error("the venue or this node is overloaded")]
    Overloaded,
    #[error("the order would take this node over the venue's rate, or its token over its own")]
    OverRate,
    #[error("the node's disk is full or failing")]
    Disk,
    #[error("the roster does not list this node's key, or the key has signed two versions of a batch")]
    Barred,
    #[error(
        "this order id is old, or another token's or node's, so the node cannot tell a retry from a new order"
    )]
    OldId,
    #[error("it came too late to be published")]
    Expired,
    #[error("the order that it was to follow was refused")]
    OutOfTurn,
    #[error("the token does not have the scope `publish`, or may not be that writer")]
    Forbidden,
    #[error("this is an archive, which takes no orders")]
    ReadOnly,
}
