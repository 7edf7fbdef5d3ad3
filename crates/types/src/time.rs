//! The two clocks of a node. Fairness counts on the monotonic one; the wall clock only labels.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! clock_reading {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(u64);

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const NEVER: Self = Self(u64::MAX);

            pub const fn from_nanos(nanos: u64) -> Self {
                Self(nanos)
            }

            pub const fn as_nanos(self) -> u64 {
                self.0
            }

            /// `self - other` in nanoseconds, negative if `self` is earlier.
            pub const fn nanos_after(self, other: Self) -> i64 {
                self.0.wrapping_sub(other.0) as i64
            }
        }

        impl Add<Duration> for $name {
            type Output = Self;
            #[inline]
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.as_nanos() as u64))
            }
        }

        impl AddAssign<Duration> for $name {
            #[inline]
            fn add_assign(&mut self, span: Duration) {
                *self = *self + span;
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;
            #[inline]
            fn sub(self, span: Duration) -> Self {
                Self(self.0.saturating_sub(span.as_nanos() as u64))
            }
        }

        /// Zero if `earlier` is in fact later.
        impl Sub for $name {
            type Output = Duration;
            #[inline]
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_nanos(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

clock_reading! {
    /// Nanoseconds on one node's monotonic clock. It means nothing to another node.
    Instant
}

clock_reading! {
    /// Nanoseconds since the Unix epoch, on a clock that may be wrong and may step.
    WallTime
}

/// Both clocks, read together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub mono: Instant,
    pub wall: WallTime,
}

impl Now {
    /// What the wall clock reads at `instant`, if it does not step.
    pub fn wall_at(self, instant: Instant) -> WallTime {
        WallTime(self.wall.0.saturating_add_signed(instant.nanos_after(self.mono)))
    }

    /// The same moment, by a wall clock that is `by_ns` ahead.
    #[must_use]
    pub fn shifted(self, by_ns: i64) -> Self {
        Self { wall: WallTime(self.wall.0.saturating_add_signed(by_ns)), ..self }
    }
}
