//! Finds the distance of a member whose site the roster does not list, with no socket or clock.
//!
//! A `survey` finds an address that is routed like a member's and that no host can see. A `panel` of
//! members agrees on it for everyone. Each sender then `track`s the last router but one on its own way
//! there, the member's *anchor*, and `credit` turns what it has measured into a delay. [`Surveyed`] does all
//! of this for a node. The production estimator, in crates/estimator, runs it beside the one for listed sites.

mod credit;
mod defence;
mod finding;
pub mod note;
mod panel;
mod survey;
mod surveyed;
mod track;

#[cfg(feature = "testbed")]
pub use defence::Defence;
pub use finding::{Blind, Claim, Door, Hints, Proof, Shortfall};
pub use panel::{Draw, PANEL_SIZE};
pub use survey::{HopReport, Report, Standing, Survey};
pub use surveyed::Surveyed;
