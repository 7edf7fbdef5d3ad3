//! The ids that the libraries choose. Each tells when it was made, so that any process can see that a retry is too late.

use std::time::Duration;

use evencast_types::{OrderId, WallTime};

/// The last 32 bits of such an id. The 32 before them are Unix seconds, and the first 64 are random.
const TAG: u32 = 0xec1d_7411;
/// The last 64 bits of the id of a writer's order, by which every node knows that no plain order may have it. With
/// nothing before them, it is the id of a turn that only renews the lease.
pub const RENEWAL: OrderId = OrderId(0xec1d_7412_ec1d_7412);

pub fn new_writers_id() -> OrderId {
    OrderId(u128::from(rand::random::<u64>()) << 64 | RENEWAL.0)
}

pub fn is_a_writers(id: OrderId) -> bool {
    id.0 as u64 == RENEWAL.0 as u64
}

pub fn new_id(now: WallTime) -> OrderId {
    OrderId(u128::from(rand::random::<u64>()) << 64 | u128::from(seconds(now)) << 32 | u128::from(TAG))
}

/// False for an id that the trader chose.
pub fn tells_its_age(id: OrderId) -> bool {
    id.0 as u32 == TAG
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
