//! Finds the site of a member that the roster does not list, with no socket or clock.
//!
//! A `survey` finds an address that is routed like a member's and that no host can see, and the router before the last.
//! In `discovery`, a few watchers make that survey for everyone. [`Distances`], the production estimator, has what they
//! find timed as a listed site is. Signers use [`admission`] to check a site before they list it.

pub mod admission;
mod claim;
mod defence;
mod discovery;
mod distances;
mod lead;
pub mod note;
mod survey;

pub use claim::{Blind, Claim, Door, Gap, Hints, Proof, Shortfall};
#[cfg(feature = "testbed")]
pub use defence::Defence;
pub use discovery::watchers_of;
pub use distances::Distances;
pub use survey::{HopReport, Report, Standing, Survey};
