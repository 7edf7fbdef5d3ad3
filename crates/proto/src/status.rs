//! What a node says about itself.

use evencast_distance::Readiness;
use evencast_types::{NodeId, Refusal};
use serde::{Deserialize, Serialize};

use crate::wire::Release;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Why every new order is refused, or none while the node takes orders.
    pub refusal: Option<Refusal>,
    pub fairness: Readiness,
    /// As far as it can tell, it now has all that the venue had a second or two ago.
    pub caught_up: bool,
    /// Under a third of the peers that it has lately heard from hold another roster.
    pub roster_agreed: bool,
    pub cut_off: bool,
    /// The tape moves, and keeps up with its orders.
    pub confirming: bool,
    pub disk_ok: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerInfo {
    /// It has shown, since this node started, that it receives at its address.
    pub up: bool,
    /// To the peer itself. It picks neighbours for repair, and never sets a hold.
    pub rtt_us: Option<u64>,
    pub locality: Option<NodeId>,
    pub feeder: bool,
    pub assessor: bool,
    /// It signed two versions of a batch.
    pub barred: bool,
    /// The version of the wire that has come in its name since its last handshake, if it is not this node's.
    /// Anyone can forge that, so it only explains why a peer is down.
    pub other_wire: Option<u8>,
    /// As of its last handshake.
    pub release: Option<Release>,
}

/// Totals since the node started. None moves for an order before its instant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub orders_published: u64,
    /// By the core. The API refuses others by itself, and counts them all.
    pub orders_refused: u64,
    /// Of those, the ones refused because the venue was overloaded.
    #[serde(default)]
    pub orders_over_ration: u64,
    /// The other causes of `overloaded`: earlier orders have long been unconfirmed, or too many are.
    #[serde(default)]
    pub orders_refused_for_tape: u64,
    #[serde(default)]
    pub orders_refused_for_unconfirmed: u64,
    /// Its calendar is full, or the queue in its uplink is.
    #[serde(default)]
    pub orders_refused_for_calendar: u64,
    #[serde(default)]
    pub orders_refused_for_uplink: u64,
    /// A batch has waited too long for the disk, or for the sending threads.
    #[serde(default)]
    pub orders_refused_for_disk: u64,
    #[serde(default)]
    pub orders_refused_for_senders: u64,
    /// The auction has no room left.
    #[serde(default)]
    pub orders_refused_for_auction: u64,
    pub batches_direct: u64,
    pub batches_relayed: u64,
    /// Batches whose key went through borrowed posts.
    pub batches_split: u64,
    /// Batches whose instant moved by over a millisecond, for the disk or the calendar.
    pub batches_moved: u64,
    pub orders_on_time: u64,
    pub orders_late: u64,
    pub orders_repaired: u64,
    pub orders_replayed: u64,
    pub batches_repeated: u64,
    pub copies_repeated: u64,
    pub gaps: u64,
    pub forks: u64,
    /// Proven by their hashes from a final batch, since their signatures showed nothing.
    pub batches_testified: u64,
    pub sessions: u64,
    pub fetches_sent: u64,
    pub fetches_served: u64,
    pub keys_without_body: u64,
    pub spares_asked: u64,
    pub bypasses_asked: u64,
    pub dropped_malformed: u64,
    pub dropped_other_version: u64,
    pub dropped_forged: u64,
    pub dropped_replayed: u64,
    pub dropped_no_session: u64,
    pub dropped_bad_signature: u64,
    pub dropped_unasked: u64,
    pub dropped_over_rate: u64,
    pub dropped_no_room: u64,
    /// Too many datagrams were waiting for the core.
    #[serde(default)]
    pub dropped_in_backlog: u64,
}
