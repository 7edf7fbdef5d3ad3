//! Signed rosters, with no file, socket or clock.
//!
//! A venue's founding [`Terms`] name its [`Signers`]. Each later roster is an [`Amendment`] to the one before,
//! signed by enough of the signers that that one names. A member changes its own key with a [`Rotation`],
//! which needs no signer. A [`Chain`] checks all this, and [`Gossip`] passes it from node to node.

mod amendment;
mod chain;
mod change;
mod gossip;
mod rotation;
mod signature;
mod terms;

pub use amendment::{Amendment, Endorsement};
pub use chain::{Chain, History, MAX_AMENDMENT_BYTES, Refusal};
pub use change::{Change, Signers};
pub use gossip::Gossip;
pub use rotation::Rotation;
pub use signature::{Digest, Key};
pub use terms::Terms;
