//! An order's number in its publisher's stream.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// One order's number, or the place just before that order. Counts of orders are plain integers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sequence(pub u64);

impl Sequence {
    /// Where every stream starts.
    pub const ZERO: Self = Self(0);
    /// Orders stay below this, so that a JSON number holds each exactly.
    pub const LIMIT: Self = Self(1 << 53);
    /// The open end of a range.
    pub const MAX: Self = Self(u64::MAX);

    /// How many numbers lie from `earlier` up to this one. Zero if that is in fact later.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Sequence {
    type Output = Self;
    fn add(self, orders: u64) -> Self {
        Self(self.0.saturating_add(orders))
    }
}

impl Sub<u64> for Sequence {
    type Output = Self;
    fn sub(self, orders: u64) -> Self {
        Self(self.0.saturating_sub(orders))
    }
}

impl fmt::Display for Sequence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
