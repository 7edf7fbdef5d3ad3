//! What the daemon's threads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::ArcSwapOption;
use evencast_proto::post::FleetPlan;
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
    /// Posts that the core has not yet taken.
    pub fleet: ArcSwapOption<FleetPlan>,
    /// Why the posts file as it stands is not in use.
    pub posts_error: ArcSwapOption<String>,
}

impl Shared {
    pub fn new(wire: Arc<Wire>) -> std::io::Result<Self> {
        let (is_stopping, durable, roster, roster_error, estimates, fleet, posts_error) = Default::default();
        Ok(Self {
            waker: Waker::new()?,
            wire,
            is_stopping,
            durable,
            roster,
            roster_error,
            estimates,
            fleet,
            posts_error,
        })
    }

    pub fn take_roster(&self) -> Option<Arc<Roster>> {
        take(&self.roster)
    }

    pub fn take_fleet(&self) -> Option<Arc<FleetPlan>> {
        take(&self.fleet)
    }
}

/// It is nearly always empty, and a look costs less than a swap.
fn take<T>(news: &ArcSwapOption<T>) -> Option<Arc<T>> {
    news.load().is_some().then(|| news.swap(None))?
}
