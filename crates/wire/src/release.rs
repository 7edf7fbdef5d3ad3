//! Which wires a release speaks.
//!
//! A wire is a set of frames. To change a frame, give its new form a new tag and raise [`WireSwitch::NEWEST`]. Send that form only
//! while the core's wire in force is the new one, and read both forms at all times. The release after that deletes the old form.
//! Each frame so says which wire it is of, and nodes need not switch at the same moment.

use std::fmt;

use evencast_types::WireSwitch;
use serde::{Deserialize, Serialize};

use crate::Field;
use crate::batch::take;

/// What a node says of its software in each handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Major, minor and patch.
    pub version: [u8; 3],
    /// The newest wire that it speaks.
    pub wire: u8,
}

impl Release {
    pub const THIS: Self = Self {
        version: [
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
        wire: WireSwitch::NEWEST.wire(),
    };

    /// The stand-in for the release that comes so many wires after this one.
    #[cfg(feature = "testbed")]
    pub const fn later(wires: u8) -> Self {
        Self { wire: Self::THIS.wire.saturating_add(wires), ..Self::THIS }
    }

    /// A release speaks its own wire and the one before.
    pub fn speaks(self, wire: u8) -> bool {
        matches!(self.wire.checked_sub(wire), Some(0 | 1))
    }

    pub(super) fn to_bytes(self) -> [u8; 4] {
        let [major, minor, patch] = self.version;
        [self.wire, major, minor, patch]
    }
}

impl Field<'_> for Release {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.to_bytes());
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self { wire: Field::get(bytes)?, version: take(bytes)? })
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [wire, major, minor, patch] = self.to_bytes();
        write!(f, "{major}.{minor}.{patch}/wire-{wire}")
    }
}

const fn number(text: &str) -> u8 {
    match u8::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of the version must fit a byte"),
    }
}
