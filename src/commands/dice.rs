//! The randomness by which probes are chosen.

use evencast_node::Parts;

/// Fresh dice. A build with the test network takes them from its tests instead, if they give any.
pub fn roll() -> [u8; 32] {
    given().unwrap_or_else(rand::random)
}

/// A production daemon's parts, with the dice that a test gives, and as the later release or the false clerk that a test names.
pub fn parts() -> Parts {
    Parts {
        dice: given(),
        #[cfg(feature = "testbed")]
        release: evencast_proto::wire::Release::later(test_setting("EVENCAST_TEST_WIRES_AHEAD").unwrap_or(0)),
        #[cfg(feature = "testbed")]
        conduct: test_setting("EVENCAST_TEST_FALSE_CLERK")
            .map(|seed| Box::new(evencast_clerks::FalseClerk::new(seed)) as _),
        ..Parts::production()
    }
}

#[cfg(feature = "testbed")]
fn test_setting<T: std::str::FromStr>(variable: &str) -> Option<T> {
    std::env::var(variable).ok()?.parse().ok()
}

#[cfg(feature = "testbed")]
fn given() -> Option<[u8; 32]> {
    hex::FromHex::from_hex(std::env::var(evencast_routers::DICE_VARIABLE).ok()?).ok()
}

#[cfg(not(feature = "testbed"))]
fn given() -> Option<[u8; 32]> {
    None
}
