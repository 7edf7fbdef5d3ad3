//! Defences that a test can take away, to show that an attack pays without them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// Cut the trace where an address that no host can see stops.
    BlindAddress,
    /// Believe a hop only if a trace to its own address takes the same path.
    SamePath,
    /// Accept a finding only from enough watchers to include an honest member.
    Quorum,
    /// Credit a last link only with what the venue vouches for.
    LinkCap,
    /// Credit no long link that ends just before a last router, where few members have one.
    Rise,
}

/// Without the feature `testbed` it holds nothing, and every defence is there.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Defences {
    #[cfg(feature = "testbed")]
    removed: u8,
}

#[cfg(feature = "testbed")]
impl Defences {
    pub fn remove(&mut self, defence: Defence) {
        self.removed |= 1 << defence as u8;
    }

    pub fn has(self, defence: Defence) -> bool {
        self.removed & 1 << defence as u8 == 0
    }
}

#[cfg(not(feature = "testbed"))]
impl Defences {
    pub fn has(self, _: Defence) -> bool {
        true
    }
}
