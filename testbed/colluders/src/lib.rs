//! Attacks on Evencast, as behaviours of hosts in its test network.
//!
//! Nothing here has a socket or a clock. The simulator and the lab drive the same code: [`cast`] seats the
//! colluders in both twin runs, and forms a [`Coalition`] in the attacking one.

mod applicants;
mod attack;
mod cast;
mod coalition;
mod conduct;
mod crowd;
mod fiction;
mod forgery;
mod forms;
mod hints;
mod host;
mod liar;
mod lots;
mod posts;
mod queues;
mod rush;
mod search;
mod seats;
mod sites;
mod story;
pub mod table;
mod trick;
mod unseen;
mod watchers;

pub use applicants::Applicants;
pub use attack::{Attack, AttackError, Tactic};
pub use cast::{attack_of, cast, coalition};
pub use coalition::Coalition;
pub use fiction::{Fiction, ForgedHop, Response, link_peer};
pub use host::{Fate, Host, HostOutput};
pub use search::search;
pub use seats::{Seat, Seats, seat};
pub use trick::Trick;
