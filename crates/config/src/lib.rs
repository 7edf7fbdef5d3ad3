//! The files that an operator writes: the venue file, a node's config and its key.

mod edit;
mod file;
mod key;
mod node;
mod post;
mod posts;
mod venue;

pub use edit::VenueEdit;
pub use file::FileError;
pub use key::{generate_key, read_key, write_key};
pub use node::{ApiConfig, LogConfig, NodeConfig, SendPath, SenderConfig, write_new_credential};
pub use post::PostConfig;
pub use posts::{add_post, day_of, read_posts, renew_posts, revoke_post};
pub use venue::{fingerprint, parse_venue, read_venue, read_venue_after, write_venue};
