//! The traders' library for Evencast.
//!
//! A [`Publisher`] hands orders to the trader's own node, and a [`Subscriber`] reads every order in
//! the venue as it lands. A [`Tape`] reads them in their final sequence. All reconnect by themselves,
//! without losing or doubling an order. A [`Writer`] also fails over to another node, or to a standby.
//!
//! ```no_run
//! use evencast_client::{Event, Publisher, Start, Subscriber, Target};
//!
//! # async fn trade() -> Result<(), Box<dyn std::error::Error>> {
//! let mut subscriber = Subscriber::connect(Target::default(), Start::Now).await?;
//! let publisher = Publisher::connect(Target::default()).await?;
//! let published = publisher.publish("buy 10 at 99").await?;
//! println!("confirmed as number {}", published.sequence);
//! loop {
//!     match subscriber.next().await? {
//!         Event::Order(order) if !(order.repeat || order.expired || order.is_blank()) => {
//!             println!("{} from node {}: {:?}", order.sequence, order.publisher, order.bytes);
//!         }
//!         // Some orders are missing, or some that were printed will never count.
//!         lost @ (Event::Gap { .. } | Event::Abandoned { .. }) => return Err(format!("{lost:?}").into()),
//!         _ => {}
//!     }
//! }
//! # }
//! ```

pub mod binary;
mod connection;
mod cursor;
mod endpoints;
mod evidence;
mod history;
pub mod http;
pub mod json;
mod message;
mod node_clock;
mod publisher;
mod reach;
mod snapshot;
mod spelling;
mod spinning;
mod subscriber;
mod tape;
mod target;
mod tls;

pub use connection::{Connection, Error, dial};
pub use cursor::{Cursor, CursorError, MOST_BOOKMARK_BYTES, events_between_bookmarks};
pub use evencast_types::{
    Act, Arrival, Conditions, Lapse, MAX_ORDER_BYTES, NodeId, OrderId, Refusal, Void, WallTime, WriterName,
    WriterTag,
};
pub use evidence::{EvidenceError, SignedBatch};
#[cfg(feature = "verify")]
pub use evidence::{SignedOrder, Verified};
pub use history::{BatchHash, History, LastOrder};
pub use message::{
    CloseReason, Event, Fairness, Health, MAX_FRAME_BYTES, Meant, Message, Order, Positions, Request, Terms,
    VERSION, Welcome,
};
pub use publisher::{
    Pending, PublishError, Published, Publisher, Submission, Writer, WriterEnd, WriterOptions, first_node,
    is_a_writers, made_at, tells_its_age, writers_mark,
};
pub use snapshot::{Attestation, Attestations, EngineName, PruneError, RestoreError, Snapshot, SnapshotName};
pub use subscriber::{Start, Subscriber};
pub use tape::{
    Block, BlockHash, BlockProof, ChangeKind, MemberChange, Members, Membership, Prefixes, PrefixesError,
    Seat, Selection, Tape, TapeEvent, TapeMessage, TapeOrder, Wanted,
};
pub use target::{Endpoint, EndpointError, Target};
pub use tls::Trust;
