//! Finds each peer's distance by timing routers, with no socket or clock.
//!
//! A [`Survey`] proves which router stands in for an address, and finds an address of that router's
//! own, its *beacon*. Panels of members survey for everyone, and a sender that has heard a quorum
//! agree times the beacon itself. [`Anchors`] is the estimator that does all of this for a node.

mod alarm;
mod anchors;
mod budget;
mod defence;
mod estimator;
mod finding;
mod fixed;
pub mod note;
pub mod packet;
mod panel;
mod prober;
mod standalone;
mod survey;
mod tree;

pub use anchors::Anchors;
pub use defence::Defence;
pub use estimator::{Estimator, MAX_NOTE_BYTES, Output, Probe, ProbeId, Readiness, Verdict};
pub use finding::{Beacon, Finding, Proof, Shortfall};
pub use fixed::FixedDelays;
pub use panel::{Draw, PANEL_SIZE};
pub use standalone::{Report, Survey};
pub use survey::{HopReport, Standing};

/// Round trips that differ by less than this are the same path: routers take up to about 200 us to
/// make ICMP, and jitter adds to that.
const JUMP_US: i32 = 400;
