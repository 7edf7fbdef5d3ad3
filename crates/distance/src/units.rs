//! The two quantities that probes deal in.

use std::ops::{Add, Mul, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A probe's time to live, and so the depth of the hop at which it expires. The first hop is at 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ttl(pub u8);

impl Ttl {
    /// Before the first hop. No probe is sent with it.
    pub const ZERO: Self = Self(0);
    pub const FIRST: Self = Self(1);
    /// No trace goes deeper.
    pub const DEEPEST: Self = Self(40);
    /// Enough to arrive anywhere.
    pub const FULL: Self = Self(64);

    /// Every depth from this one to `last`, both included.
    pub fn to(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (self.0..=last.0).map(Self)
    }

    /// Zero if `earlier` is in fact deeper.
    pub fn hops_past(self, earlier: Self) -> u8 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u8> for Ttl {
    type Output = Self;
    fn add(self, hops: u8) -> Self {
        Self(self.0.saturating_add(hops))
    }
}

impl Sub<u8> for Ttl {
    type Output = Self;
    fn sub(self, hops: u8) -> Self {
        Self(self.0.saturating_sub(hops))
    }
}

/// A round trip, or the difference between two, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Micros(pub i32);

impl Micros {
    pub const ZERO: Self = Self(0);
    /// Round trips that differ by less are the same path: routers take up to about 200 us to make ICMP,
    /// and jitter adds to that.
    pub const NOISE: Self = Self(400);

    pub fn of(round_trip: Duration) -> Self {
        Self(round_trip.as_micros().try_into().unwrap_or(i32::MAX))
    }

    pub fn there_and_back(one_way: Duration) -> Self {
        Self::of(one_way) * 2
    }

    pub fn whole(self) -> Duration {
        Duration::from_micros(self.0.max(0) as u64)
    }

    pub fn one_way(self) -> Duration {
        Duration::from_micros(self.0.max(0) as u64 / 2)
    }

    pub fn abs(self) -> Self {
        Self(self.0.saturating_abs())
    }
}

impl Add for Micros {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Sub for Micros {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl Mul<i32> for Micros {
    type Output = Self;
    fn mul(self, times: i32) -> Self {
        Self(self.0.saturating_mul(times))
    }
}
