//! Defences that a test can take away, to show that an attack pays without them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// Give a batch to a peer that asks only once its embargo has ended.
    Embargo,
    /// Keep and pass on the proof that a publisher signed two batches for one place.
    ForkProof,
    /// Take no more from a publisher than the venue's rate.
    Allowance,
}

/// Without the `testbed` feature this holds nothing, and every defence stands.
#[derive(Clone, Copy, Default)]
pub(crate) struct Defences {
    #[cfg(feature = "testbed")]
    pub removed: Option<Defence>,
}

impl Defences {
    #[cfg(feature = "testbed")]
    pub fn has(self, defence: Defence) -> bool {
        self.removed != Some(defence)
    }

    #[cfg(not(feature = "testbed"))]
    pub fn has(self, _: Defence) -> bool {
        true
    }
}
