//! Time, identities and the roster: the vocabulary of Evencast.

mod order;
mod roster;
mod sequence;
mod time;

pub use order::{Arrival, MAX_ORDER_BYTES, OrderId, Refusal};
pub use roster::{Member, NodeId, PrefixNote, PublicKey, Replacement, Roster, RosterError, Rules};
pub use sequence::Sequence;
pub use time::{Instant, Now, WallTime};
