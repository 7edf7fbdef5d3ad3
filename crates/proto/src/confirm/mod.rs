//! Witnesses' disks confirm a publisher's orders.

pub(crate) mod attest;
pub(crate) mod witnesses;
