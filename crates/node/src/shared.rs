//! What the daemon's threads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::ArcSwapOption;
use evencast_types::Roster;

use crate::sender::Wire;
use crate::waker::Waker;

/// What the core thread shares with the others. They wake it after writing.
pub struct Shared {
    pub waker: Waker,
    pub wire: Arc<Wire>,
    pub is_stopping: AtomicBool,
    pub durable: AtomicU64,
    /// A roster that the core has not yet taken.
    pub roster: ArcSwapOption<Roster>,
    /// Why the venue file as it stands is not in use.
    pub roster_error: ArcSwapOption<String>,
    /// Estimates that are not yet on disk.
    pub estimates: ArcSwapOption<Vec<u8>>,
}
