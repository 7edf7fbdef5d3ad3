//! What a client and its node say to each other, in either encoding.

use std::collections::BTreeMap;

use bytes::Bytes;
use evencast_types::{Arrival, Conditions, NodeId, OrderId, Refusal, WallTime, WriterName};
use serde::{Deserialize, Serialize};

use crate::spelling::{base64_bytes, hex_id, order_body};
use crate::{BatchHash, History, TapeMessage, Wanted};

/// The next sequence number of each publisher. It means the same on every node and after any crash.
pub type Positions = BTreeMap<NodeId, u64>;

pub const VERSION: u16 = 1;
/// Room for a cursor over every possible publisher.
pub const MAX_FRAME_BYTES: usize = 1 << 20;

/// From a client to its node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Opens a binary stream. A WebSocket says the same in its path and headers.
    Hello {
        version: u16,
        credential: String,
    },
    /// The terms of the next `Publish`. If there are several, all of them apply.
    Terms(Terms),
    /// The next `Publish` is a retry, and its refusal is to come as [`Message::RetryRefused`].
    Retry {
        /// No later than the order's first attempt, by the clock that deadlines go by. Without it, or an id that tells
        /// its age, the order is published only if the node's log reaches back to its very first order.
        first_sent: Option<WallTime>,
        /// The node that the first attempt went to, unless its id tells. No other node publishes the retry.
        node: Option<NodeId>,
    },
    Publish {
        id: OrderId,
        order: Bytes,
    },
    /// What the next `Subscribe` is checked against. On the binary stream, orders then come with their batches' hashes.
    History(History),
    /// The next `Subscribe` is of a client that keeps a writer's order while any copy stands, so no copy need wait for
    /// the fate of another. It cannot do that for the orders that it read before the `unknown` positions.
    Copies {
        unknown: Positions,
    },
    /// For the WebSocket only. The node is to keep the cursor of the next `Subscribe`, and to send [`Message::Bookmark`].
    /// The texts of all these together say where it resumes, unless they are empty.
    Bookmark {
        text: String,
    },
    /// With no positions, from now. A publisher that they leave out is read from the beginning.
    Subscribe {
        from: Option<Positions>,
    },
    /// From now on, this connection's heartbeats, answers about the time and deadlines go by a clock that is never stepped
    /// or slewed. It began at the first heartbeat's time.
    Steady,
    /// Blocks are to come by columns, as they always do on the binary stream.
    Columns,
    /// The next `Tape` or `Subscribe` reads only this.
    Select(crate::Selection),
    /// Reads the tape from this block, or else from the next.
    Tape {
        from: Option<u64>,
    },
    /// For an archive, on the binary stream only. It takes the place of `Tape`.
    Copy(Wanted),
    /// Reads the tape as `Tape` does, but with only one writer's orders and lapses. They are its outcomes.
    Writer {
        name: WriterName,
        /// The firm, and the first block. By default they are the node's own firm, and the next block.
        from: Option<(NodeId, u64)>,
    },
    /// `asked` is by the client's clock, and comes back in the answer. In JSON it is always 0.
    AskTime {
        asked: WallTime,
    },
}

/// What a request that cannot be decoded was meant to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meant {
    Terms,
    Retry,
    Publish,
    Other,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// By the node's clock. After it, the order is refused as expired.
    pub deadline: Option<WallTime>,
    /// The order is refused as out of turn if the connection's last was refused.
    pub follows: bool,
    /// The order gets the number of an earlier one with its id and bytes, even if that is over 90 s old.
    pub is_retry: bool,
    /// The node signs these with the order.
    pub conditions: Conditions,
}

impl Terms {
    /// Those of an order that was meant to have a limit which cannot be known. Any limit may have passed.
    pub const UNMEETABLE: Self = Self {
        deadline: Some(WallTime::ZERO),
        follows: false,
        is_retry: false,
        conditions: Conditions::NONE,
    };

    /// The terms that keep both these and `more`. `None` if they name different writers or turns.
    pub fn and(self, more: Self) -> Option<Self> {
        let earlier = |a: Option<WallTime>, b| a.into_iter().chain(b).min();
        let (ours, theirs) = (self.conditions, more.conditions);
        let conditions = Conditions {
            expires: earlier(ours.expires, theirs.expires),
            writer: ours.writer.or(theirs.writer),
        };
        theirs.writer.is_none_or(|it| conditions.writer == Some(it)).then_some(Self {
            deadline: earlier(self.deadline, more.deadline),
            follows: self.follows || more.follows,
            is_retry: self.is_retry || more.is_retry,
            conditions,
        })
    }
}

/// From a node to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    Welcome(Welcome),
    /// The order is on the node's own disk.
    Accepted {
        #[serde(serialize_with = "hex_id")]
        id: OrderId,
        sequence: u64,
    },
    /// The order is final on the tape.
    Confirmed {
        #[serde(serialize_with = "hex_id")]
        id: OrderId,
        sequence: u64,
    },
    /// In place of `Confirmed`: the order is on the tape, but only after its expiry, so it is void.
    Expired {
        #[serde(serialize_with = "hex_id")]
        id: OrderId,
        sequence: u64,
    },
    /// In place of either: the order is on the tape, but the node cannot read its block to see whether it expired.
    Unknown {
        #[serde(serialize_with = "hex_id")]
        id: OrderId,
        sequence: u64,
    },
    /// This attempt published nothing. An earlier attempt with the same id may have.
    Refused {
        #[serde(serialize_with = "hex_id")]
        id: OrderId,
        reason: Refusal,
    },
    /// In place of `Refused`, after [`Request::Retry`]: this attempt published nothing, but the first may count.
    RetryRefused {
        #[serde(serialize_with = "hex_id")]
        id: OrderId,
        reason: Refusal,
    },
    /// On the binary stream, before an order that has conditions. A [`Connection`](crate::Connection) joins the two.
    Conditions {
        expired: bool,
        firm: Option<NodeId>,
        other_firms: Vec<NodeId>,
        conditions: Conditions,
    },
    /// Answers [`Request::Writer`] with the node's own firm, and the step of the venue's auctions.
    Firm {
        firm: NodeId,
        auction_ms: u16,
    },
    /// Where the subscription starts.
    Subscribed {
        cursor: Positions,
    },
    /// A saved cursor. With a line for each later event, it resumes the subscription at any node.
    Bookmark {
        text: String,
    },
    /// Of the orders that the subscriber has been shown, those before these positions are on the tape.
    Final {
        cursor: Positions,
    },
    /// The node's clock showed `time` at some moment after the client's showed `asked`.
    Time {
        #[serde(skip)]
        asked: WallTime,
        #[serde(rename = "time_ns")]
        time: WallTime,
    },
    /// After [`Request::Steady`]: the node's wall clock, which orders' times go by, is now so far ahead of the heartbeats.
    Skew {
        skew_ns: i64,
    },
    /// A frame made no sense and was dropped. The connection goes on.
    Invalid {
        detail: String,
    },
    /// The last message of a connection that the node ends.
    Closed {
        #[serde(flatten)]
        reason: CloseReason,
    },
    #[serde(untagged)]
    Event(Event),
    #[serde(untagged)]
    Tape(TapeMessage),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Welcome {
    pub version: u16,
    pub node: NodeId,
    pub venue: String,
}

/// What a subscriber is told. `Health` and `Heartbeat` go to every connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    Order(Order),
    /// The replay is over: later orders are handed over as they arrive.
    Live,
    /// The publisher's orders numbered `from..to`, if it had any, are past retention. It can cover orders that you have read
    /// unconfirmed. Only the tape says whether those count.
    Gap {
        publisher: NodeId,
        from: u64,
        to: u64,
    },
    /// The publisher opened a new epoch, and its numbers jump to `next`. Nothing is missing.
    Restart {
        publisher: NodeId,
        next: u64,
    },
    /// The publisher lost its disk and gave up its unconfirmed orders numbered `from..to`, which this
    /// subscriber has seen. Any that comes to stand after all is shown again, as a [`repeat`](Order::repeat).
    Abandoned {
        publisher: NodeId,
        from: u64,
        to: u64,
    },
    /// Made by the library, in place of `Abandoned`. The publisher gave up its copies of a writer's orders, but each
    /// stands through another node, and was shown as a repeat or before this copy. A program undoes none of them.
    Superseded {
        publisher: NodeId,
        from: u64,
        to: u64,
    },
    /// The publisher signed two batches for one place in its chain. If it `equivocated`, one number
    /// has two meanings and its key is barred; if not, it only abandoned unconfirmed orders.
    Fork {
        publisher: NodeId,
        equivocated: bool,
        #[serde(serialize_with = "base64_bytes")]
        proof: Bytes,
    },
    /// From `next` on, the publisher's orders are signed by a holder whom the signers installed in the roster of this
    /// number, without the last holder's signature. The libraries tell so once, before the first such order.
    KeyReplaced {
        publisher: NodeId,
        next: u64,
        roster: u32,
    },
    /// The subscriber's position is `next`, but this node's chain has only `reached` a lower number. The publisher's
    /// orders go on once the node has caught up.
    Ahead {
        publisher: NodeId,
        next: u64,
        reached: u64,
    },
    /// Nothing has come from the publisher for much longer than is usual for it.
    Silent {
        publisher: NodeId,
        quiet_ms: u32,
    },
    /// Sent at the start of a connection and whenever it changes.
    Health(Health),
    Heartbeat {
        #[serde(rename = "time_ns")]
        time: WallTime,
    },
    /// Made by the library, never sent: the connection ended, and the subscriber is reconnecting.
    Disconnected {
        detail: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Order {
    pub publisher: NodeId,
    pub sequence: u64,
    #[serde(serialize_with = "hex_id")]
    pub id: OrderId,
    /// When the order was meant to land everywhere, by the publisher's clock.
    #[serde(rename = "instant_ns")]
    pub instant: WallTime,
    /// When it became readable here, by this node's clock.
    #[serde(rename = "arrived_ns")]
    pub arrived: WallTime,
    pub arrival: Arrival,
    /// Of the batch that holds the order. A node of release 0.3.0 or earlier gives none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batch: Option<BatchHash>,
    /// The order was shown before: it was abandoned and now stands again, or its writer has sent it again. A program passes
    /// over it, unless it undid the first at [`Event::Abandoned`]. The library sets this, and a node never sends it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
    /// Its instant, or its arrival here, is after its expiry. The tape has the last word.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub expired: bool,
    /// For a writer's order, its publisher's firm at its instant. None if the node cannot tell which of
    /// `other_firms` that was.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub firm: Option<NodeId>,
    /// The writer's orders may have come under these firms too, since the roster has changed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub other_firms: Vec<NodeId>,
    #[serde(flatten)]
    pub conditions: Conditions,
    #[serde(flatten, serialize_with = "order_body")]
    pub bytes: Bytes,
}

impl Order {
    /// It only opens a writer, or renews its lease.
    pub fn is_blank(&self) -> bool {
        self.conditions.writer.is_some() && self.bytes.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fairness {
    /// The node does not yet know its peers' distances, and refuses orders.
    Surveying,
    Fair,
    /// Some peers get this node's orders late: routes are being timed, or its host is slow.
    Degraded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Why the node would refuse an order now. `None` if it takes them.
    pub refusal: Option<Refusal>,
    pub fairness: Fairness,
    /// The node has every order that its peers have told it of.
    pub caught_up: bool,
    /// The node hears too little of the venue, so orders may be missing for now.
    pub cut_off: bool,
    /// The tape moves, and keeps up with the node's orders.
    pub confirming: bool,
    pub disk_ok: bool,
}

impl Health {
    /// Whether another node would serve better. Load is no reason, since moving would only add to it.
    pub(crate) fn is_unfit(self) -> bool {
        use Refusal::{Barred, CatchingUp, Disk, ReadOnly, Surveying};
        self.cut_off || matches!(self.refusal, Some(CatchingUp | Surveying | Disk | Barred | ReadOnly))
    }

    /// How a node starts.
    pub const STARTING: Self = Self {
        refusal: Some(Refusal::CatchingUp),
        fairness: Fairness::Surveying,
        caught_up: false,
        cut_off: false,
        confirming: false,
        disk_ok: true,
    };

    /// Fair and keeping up.
    pub const GOOD: Self = Self {
        refusal: None,
        fairness: Fairness::Fair,
        caught_up: true,
        cut_off: false,
        confirming: true,
        disk_ok: true,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum CloseReason {
    #[error("the client read too slowly")]
    SlowReader,
    #[error("the node is shutting down")]
    ShuttingDown,
    #[error("the credential is missing or wrong")]
    Unauthorized,
    #[error(
        "the token lacks a scope or a writer: a stream needs `read` or `publish`, orders and blocks need `read`, and a writer's name must be among the token's `writers`"
    )]
    Forbidden,
    #[error("this is an archive, which serves only the tape")]
    TapeOnly,
    #[error("the node speaks another version of the client protocol")]
    Version,
    #[error("a frame was too large, or the stream could not be understood")]
    BadStream,
    #[error("the positions are of another venue")]
    OtherVenue,
    #[error(
        "diverged: the subscriber has read orders of node {publisher} that do not stand here, and its cursor cannot say what to undo; drop that node's orders from your state and its entries from the cursor, and resume"
    )]
    Diverged { publisher: NodeId },
    #[error(
        "the node has no room for another client: its limit is 256, or fewer if its `ulimit -n` is low, and a token gets only its share"
    )]
    Full,
}
