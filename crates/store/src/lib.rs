//! A node's log: checksummed records in segments, with group commit and bounded retention.
//!
//! Five kinds of thread meet here. The core appends to memory through [`Log`]. One writer moves
//! records to disk, and has a helper for the second of two syncs. A short-lived thread retires old segments and looks into damage. Another reads a slow disk for peers.
//! Subscribers follow through [`Reader`].
//! They share one lock, which nobody holds across a system call, or while it copies records.
//!
//! A record's *position* is its offset in the log as if that were one endless file.

mod ages;
mod ahead;
mod asks;
mod chain;
mod checkpoint;
mod damage;
mod directory;
mod entry;
mod gaps;
mod history;
mod index;
mod log;
mod mirror;
mod own;
mod reader;
mod recent;
mod recover;
mod retention;
mod segment;
mod shared;
mod tail;
#[cfg(test)]
mod tests;
mod writer;

pub use directory::{OpenError, check_owner, predates_the_tape};
pub use log::{Log, Options};
pub use reader::{Reader, Stats};
pub use retention::allowed_bytes;
pub use tail::{Halt, Tail};
