//! The ids that the libraries choose. Each tells when it was made, so that any process can see that a retry is too late.
//! Most also tell the node that their order went to, which is the only one that may publish a retry.

use std::time::Duration;

use evencast_types::{NodeId, OrderId, WallTime};

/// The last 32 bits of such an id. The 32 before them are Unix seconds, and the first 64 are random.
const TAG: u32 = 0xec1d_7411;
/// An id that names its node has 56 random bits, `ec`, the seconds, `ec1e`, and the node in its last 16 bits.
const NAMING_TAG: u128 = 0xec_0000_0000_ec1e_0000;
const NAMING_MASK: u128 = 0xff_0000_0000_ffff_0000;
/// The id of a turn that only renews the lease. A writer with no mark ends its other ids with the same 64 bits.
pub const RENEWAL: OrderId = OrderId(0xec1d_7412_ec1d_7412);
/// The last 40 bits of the id of a writer's order. The 24 before them are the writer's mark.
const MARKED: u64 = 0x13_ec1d_7412;

/// It tells a writer from any other of its name and number, whatever becomes of its firm or of the tape.
pub fn new_mark() -> u32 {
    rand::random_range(1..1 << 24)
}

pub fn new_writers_id(mark: u32) -> OrderId {
    OrderId(u128::from(rand::random::<u64>()) << 64 | u128::from(mark) << 40 | u128::from(MARKED))
}

/// Of the empty turn that takes a stale order's place. Under the order's own id, it would pass for that order.
pub fn stand_in_for(id: OrderId) -> OrderId {
    if id == RENEWAL { id } else { OrderId(id.0 ^ 1 << 127) }
}

pub fn writers_mark(id: OrderId) -> Option<u32> {
    (id.0 as u64 % (1 << 40) == MARKED).then_some((id.0 as u64 >> 40) as u32)
}

/// No plain order may have such an id.
pub fn is_a_writers(id: OrderId) -> bool {
    id.0 as u64 == RENEWAL.0 as u64 || writers_mark(id).is_some()
}

pub fn new_id(now: WallTime) -> OrderId {
    OrderId(u128::from(rand::random::<u64>()) << 64 | u128::from(seconds(now)) << 32 | u128::from(TAG))
}

/// An id from [`new_id`], for an order that goes to no other node than this.
pub fn naming(id: OrderId, node: NodeId) -> OrderId {
    OrderId(id.0 & !(NAMING_MASK | 0xffff) | NAMING_TAG | u128::from(node.0))
}

/// The node that a library made the id for, if it tells.
pub fn first_node(id: OrderId) -> Option<NodeId> {
    (id.0 & NAMING_MASK == NAMING_TAG).then_some(NodeId(id.0 as u16))
}

/// False for an id that the trader chose.
pub fn tells_its_age(id: OrderId) -> bool {
    id.0 as u32 == TAG || first_node(id).is_some()
}

/// The start of the second in which a library made the id, by its host's clock.
pub fn made_at(id: OrderId) -> Option<WallTime> {
    tells_its_age(id).then(|| WallTime::ZERO + Duration::from_secs(((id.0 >> 32) as u32).into()))
}

/// Zero for an id that does not tell.
pub fn age(id: OrderId, now: WallTime) -> Duration {
    let age_s = seconds(now).saturating_sub((id.0 >> 32) as u32);
    Duration::from_secs(if tells_its_age(id) { age_s.into() } else { 0 })
}

fn seconds(time: WallTime) -> u32 {
    (time.as_nanos() / 1_000_000_000) as u32
}
