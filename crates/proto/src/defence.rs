//! Defences that a test can take away, to show that an attack pays without them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defence {
    /// Give a batch to a peer that asks only once it is ripe.
    Ripening,
    /// Keep and pass on the proof that a publisher signed two batches for one place.
    ForkProof,
    /// Take no more from a publisher than the venue's rate.
    Allowance,
}
