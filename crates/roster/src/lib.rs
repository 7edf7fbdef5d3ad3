//! Signed rosters, with no file, socket or clock.
//!
//! A venue's founding [`Terms`] name its [`Signers`]. Each later roster is an [`Amendment`] to the one before,
//! signed by enough of the signers that that one names. Members ask for changes, with an [`Application`] or a
//! [`Rotation`], and only the signers make them. A [`Chain`] checks all this, and [`Gossip`] passes it from node to node.
//! [`Letters`] bring it to a node that is too far behind to open sessions.

mod amendment;
mod application;
mod approval;
mod chain;
mod change;
mod clerks;
mod difference;
mod gossip;
mod listing;
mod rotation;
mod signature;
mod site_faults;
mod statement;
mod suspicions;
mod terms;

pub use amendment::{Amendment, Endorsement};
pub use application::{Applicant, Application};
pub use approval::Approval;
pub use chain::{Chain, History, MAX_AMENDMENT_BYTES, Refusal};
pub use change::{Change, Signers};
pub use difference::{differing_member, differing_terms};
pub use gossip::{Contact, Gossip, Handovers, Letters, has_rosters_question, is_granted, is_letter};
pub use listing::{ListedAnchor, Listing, typed_date};
pub use rotation::Rotation;
pub use signature::{Digest, Key};
pub use site_faults::{Fact, SUBNET_LENGTHS, SiteFault, site_faults};
pub use statement::Statement;
pub use terms::{Founding, Terms};
