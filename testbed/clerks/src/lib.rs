//! Real clerks, with their engine, signatures and log, on a modelled network in virtual time. The nodes around them are
//! modelled too: each hands over batches in sequence, stores final blocks, and fetches those that it has missed.
//!
//! Every run checks that no two tapes differ, that each certificate holds, and that no honest clerk contradicts a vote.

pub mod benchmark;
mod cheats;
mod disk;
mod false_clerk;
mod flow;
mod host;
mod node_log;
mod race;
mod record;
mod signers;
mod suite;
mod venue;

pub use disk::SimDisk;
pub use false_clerk::FalseClerk;
pub use host::{Conduct, Host};
pub use race::{News, Races};
pub use record::Record;
pub use signers::Signers;
pub use venue::{Plan, Venue};
