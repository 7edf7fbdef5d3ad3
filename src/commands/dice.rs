//! The randomness by which probes are chosen.

use evencast_node::Parts;

/// Fresh dice. A build with the test network takes them from its tests instead, if they give any.
pub fn roll() -> [u8; 32] {
    given().unwrap_or_else(rand::random)
}

/// A production daemon's parts, with the dice that a test gives.
pub fn parts() -> Parts {
    Parts { dice: given(), ..Parts::production() }
}

#[cfg(feature = "testbed")]
fn given() -> Option<[u8; 32]> {
    hex::FromHex::from_hex(std::env::var(evencast_routers::DICE_VARIABLE).ok()?).ok()
}

#[cfg(not(feature = "testbed"))]
fn given() -> Option<[u8; 32]> {
    None
}
