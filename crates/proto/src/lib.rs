//! The Evencast protocol core, with no socket, clock or global randomness.
//!
//! An order leaves through `publisher` (batch and log), `planner` (route and calendar) and `burst`.
//! It arrives through `session`, `assembly` and `streams`. What is lost is noticed by `neighbours`
//! and `pulse`, and fetched by `repair`. `witnesses` and `vouch` confirm it. [`Core`] joins them.

pub mod batch;
pub mod body;
pub mod crypto;
pub mod fork;
pub mod seal;
pub mod store;
pub mod wire;

mod assembly;
mod audience;
mod burst;
mod bypass;
mod calendar;
mod conduct;
mod context;
mod defence;
mod engine;
mod groups;
mod locality;
mod neighbours;
mod order_ids;
mod pace;
mod planner;
mod publisher;
mod pulse;
mod repair;
mod ripening;
mod session;
mod status;
mod streams;
mod tap;
mod vouch;
mod witnesses;

pub use burst::{Burst, BurstId, Departure, Payload};
pub use calendar::WireCosts;
pub use conduct::Conduct;
pub use crypto::{Production, SecretKey, Suite};
pub use defence::Defence;
pub use engine::{Core, Output, Proven, Setup, Unchecked};
pub use order_ids::ID_MEMORY;
pub use planner::RoutePolicy;
pub use publisher::BATCH_EVERY;
pub use status::{Counters, Health, PeerInfo};
pub use store::{Mark, Record, Store};
pub use streams::LATE_AFTER;
pub use tap::Tap;
pub use wire::MAX_DATAGRAM_BYTES;
