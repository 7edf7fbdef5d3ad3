//! Holds what clients sent and got back against the promises in `docs/guarantees.md`.
//!
//! [`judge`] reads a [`record`] and nothing else: no log, counter or state of any node. The
//! [`campaign`]s make such records, while nodes fail under load.

pub mod campaign;
mod judge;
pub mod record;
mod verdict;

pub use judge::judge;
pub use verdict::{Promise, Tally, Verdict, Violation};
