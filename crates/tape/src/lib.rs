//! The tape: one final sequence of orders, in numbered blocks.
//!
//! The clerks agree on each [`Block`], and a [`Certificate`] proves that they did. A member needs only those two, and
//! keeps its place in a [`Ledger`].

mod bench;
mod block;
mod brief;
mod certificate;
mod codec;
mod cut;
mod ledger;
pub mod slot;

pub use bench::{Bench, Seat};
pub use block::{Block, Entry, Placed, RosterMark};
pub use brief::Brief;
pub use certificate::{Ballot, Certificate, Certified, Handover, Tip, Vote};
pub use codec::{Signature, decode, encode};
pub use cut::Cut;
pub use evencast_proto::crypto::Hash;
pub use ledger::{Ledger, Rejection};
