//! The files that an operator writes: the venue file, a node's config and its key.

mod access;
mod api;
mod archive;
mod edit;
mod expiry;
mod file;
mod fleet;
mod in_force;
mod key;
mod lock;
mod node;
mod permit;
mod post;
mod posts;
mod request;
mod signed;
mod site;
mod statements;
mod tape;
mod tape_rosters;
mod token;
mod venue;
mod written;

pub use api::{ApiConfig, read_credential, write_new_credential};
pub use archive::{ArchiveConfig, SourceConfig};
pub use edit::VenueEdit;
pub use expiry::CertificateExpiry;
pub use file::{FileError, beside, replace};
pub use fleet::{NewPosts, read_fleet, write_fleet_entry};
pub use in_force::{
    check_only_names_signers, has_run, history_for, is_marked_as_run, keep_chain, keep_founding,
    kept_venue_file, mark_as_run, read_newest_venue, read_venue_at_start, with_kept_rosters,
    with_offered_rosters,
};
pub use key::{generate_key, read_key, replace_key, write_key, write_key_like};
pub use lock::{DirectoryLock, lock_directory_of, try_lock_directory_of};
pub use node::{LogConfig, NodeConfig, SendPath, SenderConfig};
pub use permit::{Permit, permit_node, permit_trial, trial_key_file};
pub use post::PostConfig;
pub use posts::{
    add_posts, day_of, lend_posts, read_posts, renew_posts, revoke_post, revoked_posts, set_lenders,
    trust_venue_lenders,
};
pub use request::{Asked, Requests, write_join_request, write_rekey_request};
pub use signed::{Proposal, check_terms, exported_from, write_chain, write_draft, write_editable};
pub use site::{Site, missing_facts};
pub use statements::{sign_sites, write_statements};
pub use tape_rosters::TapeRosters;
pub use token::{
    MAX_STREAMS, Scope, Token, TokenEdit, TokenHash, TokenLimits, WriterPattern, digest_of_tokens, read_api,
    read_token_hashes, read_tokens,
};
pub use venue::{Venue, fingerprint, parse_venue, read_venue, read_venue_file, write_venue};
pub use written::checked_name;
