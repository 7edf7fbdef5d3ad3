//! Witnesses' disks confirm a publisher's orders, and their word settles what a signature cannot.

pub(crate) mod appeal;
pub(crate) mod attendance;
pub(crate) mod attest;
pub(crate) mod bars;
pub(crate) mod ceiling;
pub(crate) mod contest;
pub(crate) mod dispute;
pub(crate) mod elders;
pub(crate) mod inquiry;
pub(crate) mod jury;
pub(crate) mod review;
pub(crate) mod witnesses;
