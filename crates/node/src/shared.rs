//! What the daemon's threads share.

use std::net::SocketAddrV4;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use arc_swap::{ArcSwap, ArcSwapOption};
use evencast_proto::fairness::UplinkDoubt;
use evencast_proto::post::FleetPlan;
use evencast_sys::host::WakeFd;
use evencast_types::{NodeId, Roster};

use crate::horizon::Oldest;
use crate::mailbox::Mailbox;
use crate::sender::Wire;
use crate::waker::Waker;

/// What the core thread shares with the others. They wake it after writing.
pub struct Shared {
    pub waker: Waker,
    pub wire: Arc<Wire>,
    pub is_stopping: AtomicBool,
    /// It is stopping in order to start afresh.
    pub starts_again: AtomicBool,
    pub durable: AtomicU64,
    /// This host's probes may leave by another uplink than its copies.
    pub uplink_doubt: ArcSwap<Option<UplinkDoubt>>,
    /// A roster that the core has not yet taken.
    pub roster: ArcSwapOption<Roster>,
    /// Why the venue file as it stands is not in use.
    pub roster_error: ArcSwapOption<String>,
    /// Why the config, as the last reload found it, is not wholly in use.
    pub config_error: ArcSwapOption<String>,
    pub tokens_digest: ArcSwapOption<String>,
    pub certificate_expiry_s: ArcSwapOption<i64>,
    /// Present if the venue names signers.
    pub roster_number: ArcSwapOption<u32>,
    pub roster_passed_on: ArcSwapOption<u32>,
    /// See [`evencast_roster::Letters::signed`].
    pub signed_roster: AtomicU32,
    /// None before the first block.
    pub tape_rosters: ArcSwapOption<evencast_config::TapeRosters>,
    /// The last certificate of each epoch, until the chores have taken it.
    pub epoch_ends: std::sync::Mutex<Vec<evencast_tape::Certificate>>,
    /// Where the roster lists this node, if it was started elsewhere.
    pub moved_to: ArcSwapOption<SocketAddrV4>,
    /// Proof of a fork among signed rosters, or why they cannot be kept.
    pub roster_alarm: ArcSwapOption<String>,
    /// From peers, for the chores, which `chores_waker` wakes.
    pub roster_notes_in: Notes,
    pub roster_notes_out: Notes,
    pub oldest: ArcSwap<Oldest>,
    pub letters: Mailbox,
    pub chores_waker: WakeFd,
    /// Estimates that are not yet on disk.
    pub estimates: ArcSwapOption<Vec<u8>>,
    pub post_estimates: ArcSwapOption<Vec<u8>>,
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
            starts_again: AtomicBool::new(false),
            durable,
            uplink_doubt: ArcSwap::default(),
            roster,
            roster_error,
            config_error: Default::default(),
            tokens_digest: Default::default(),
            certificate_expiry_s: Default::default(),
            roster_number: Default::default(),
            roster_passed_on: Default::default(),
            signed_roster: Default::default(),
            tape_rosters: Default::default(),
            epoch_ends: Default::default(),
            moved_to: Default::default(),
            roster_alarm: Default::default(),
            roster_notes_in: Notes::default(),
            roster_notes_out: Notes::default(),
            oldest: Default::default(),
            letters: Mailbox::default(),
            chores_waker: WakeFd::new()?,
            estimates,
            post_estimates: ArcSwapOption::empty(),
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
pub fn take<T>(news: &ArcSwapOption<T>) -> Option<Arc<T>> {
    news.load().is_some().then(|| news.swap(None))?
}

/// Notes about signed rosters, between the core thread and the chores. Past its bound they are lost, as on a wire.
#[derive(Default)]
pub struct Notes {
    has_any: AtomicBool,
    waiting: Mutex<Vec<(NodeId, Vec<u8>)>>,
}

impl Notes {
    const MOST: usize = 4096;

    /// Says whether there were any.
    pub fn post(&self, notes: impl FnMut() -> Option<(NodeId, Vec<u8>)>) -> bool {
        let notes: Vec<_> = std::iter::from_fn(notes).collect();
        if notes.is_empty() {
            return false;
        }
        let mut waiting = self.waiting.lock().expect("a panic aborts");
        waiting.extend(notes);
        waiting.truncate(Self::MOST);
        self.has_any.store(true, Ordering::Release);
        true
    }

    pub fn take(&self) -> Vec<(NodeId, Vec<u8>)> {
        if !(self.has_any.load(Ordering::Acquire) && self.has_any.swap(false, Ordering::AcqRel)) {
            return Vec::new();
        }
        std::mem::take(&mut self.waiting.lock().expect("a panic aborts"))
    }
}
