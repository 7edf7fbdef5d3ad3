//! The files that an operator writes: the venue file, a node's config and its key.

mod edit;
mod file;
mod key;
mod node;
mod post;
mod posts;
mod signed;
mod venue;
mod written;

pub use edit::{Site, VenueEdit};
pub use file::{FileError, lock_directory_of};
pub use key::{generate_key, read_key, write_key};
pub use node::{ApiConfig, LogConfig, NodeConfig, SendPath, SenderConfig, write_new_credential};
pub use post::PostConfig;
pub use posts::{add_post, day_of, lend_posts, read_posts, renew_posts, revoke_post, set_lenders};
pub use signed::{
    Proposal, check_terms, history_for, keep_chain, read_newest_venue, write_chain, write_draft,
};
pub use venue::{Venue, fingerprint, parse_venue, read_venue, read_venue_file, write_venue};
