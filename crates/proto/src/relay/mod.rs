//! How a large batch's body reaches peers through their neighbours.
//!
//! Peers name their `locality`, a publisher puts them in `groups` and `deal`s each group shards. Relays pass
//! some on and keep the rest as `spares`, for when their `watch` shows that the others have failed. Each publisher has an
//! `allowance` for that. A receiver keeps account of its `supply`, and asks for more if it still runs short.

pub(crate) mod allowance;
pub(crate) mod deal;
pub(crate) mod fanout;
pub(crate) mod groups;
pub(crate) mod locality;
pub(crate) mod spares;
pub(crate) mod supply;
pub(crate) mod watch;
pub(crate) mod wrapping;
