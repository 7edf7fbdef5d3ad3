//! The fairness measures of the test network, written once for the lab and the simulator.
//!
//! A driver describes the venue in a [`Plan`], and gives a [`Meter`] each batch's [`Reads`] as soon as
//! they are known. The meter keeps a few numbers for each batch and forgets the reads. At the end it
//! yields the [`Report`], and the [`Leads`] that [`Report::compare`] holds against a twin run's.

mod batch;
mod causes;
mod estimates;
mod input;
mod leads;
mod meter;
mod overtaking;
mod posts;
mod probes;
mod quantiles;
pub mod report;
mod summary;
mod tables;
mod timely;
mod twins;
mod unseen;
mod venue;

pub use batch::Assessed;
pub use estimates::EstimateErrors;
pub use input::{Mishap, Peer, Phase, Plan, Read, Reads, Truth, Upset};
pub use leads::Leads;
pub use meter::{Meter, Outcome};
pub use probes::ProbeCounter;
pub use quantiles::{Quantiles, Spread};
pub use report::Report;
pub use summary::Micros;
pub use twins::{Variant, twin_runs};
