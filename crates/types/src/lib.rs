//! Time, identities and the roster: the vocabulary of Evencast.

mod clerks;
mod conditions;
mod firms;
mod key_span;
mod lenders;
mod order;
mod roster;
mod sequence;
mod site;
mod time;
mod wire_switch;
mod writer;

pub use clerks::{Clerk, Committee, ENOUGH_CLERKS, MAX_CLERKS, TapeEnd, TapeRules, USUAL_CLERKS};
pub use conditions::{Conditions, Void};
pub use firms::Firms;
pub use key_span::{Ending, KeyEnd, KeySpan};
pub use lenders::{LEAST_LENDERS, MOST_LENDERS, MOST_VENUE_LENDERS};
pub use order::{Arrival, LATE_AFTER, MAX_ORDER_BYTES, OrderId, Refusal};
pub use roster::{Departure, Member, NodeId, PublicKey, Replacement, Roster, RosterError, Rules};
pub use sequence::Sequence;
pub use site::{Anchor, Date, PrefixNote, WIRE_OF_INLETS, is_local};
pub use time::{Instant, Now, WallTime};
pub use wire_switch::WireSwitch;
pub use writer::{Act, LEASES_MS, Lapse, WriterName, WriterNameError, WriterTag, least_lease_ms};
