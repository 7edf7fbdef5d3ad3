//! Borrowed posts: a publisher with no fleet splits each batch's key among the fleets of several lenders.
//!
//! The `borrower` sends every peer the sealed body at once, and each lender's hosts one share of its key. Each
//! host's `desk` holds all borrowers' shares until their tick, and sends them together. A peer can `gather`
//! the key from the shares of most lenders, so no minority of them reads early, or holds anyone back.

pub(crate) mod audit;
pub(crate) mod borrower;
pub(crate) mod desk;
pub(crate) mod gather;
mod lender;
mod nearest;
mod needs;
pub(crate) mod shamir;
mod soundings;

use std::time::Duration;

pub use evencast_types::{LEAST_LENDERS, MOST_LENDERS};
use evencast_types::{NodeId, WallTime};

pub use self::nearest::CHOSEN_LENDERS;
use crate::crypto::Suite;
use crate::session::seal::first_word;

/// Shares leave only at multiples of this on the wall clock, so that one datagram carries many.
pub(crate) const TICK: Duration = Duration::from_millis(3);
/// A borrower's shares are sure of their place at a crowded desk if they come this many ticks apart.
pub(crate) const SURE_TICKS: u32 = 3;

/// How many lenders' shares give the key: over half of them, or eight of the sixteen that are the most.
pub fn needed(lenders: usize) -> usize {
    needed_of(cut_for(lenders))
}

/// How many shares a key is cut into. Half of an odd number is a majority, so with an even number of lenders one more
/// share is cut, which nobody gets.
pub(crate) fn cut_for(lenders: usize) -> usize {
    (lenders | 1).min(MOST_LENDERS)
}

/// A receiver goes by the number of prints in the body.
fn needed_of(shares: usize) -> usize {
    shares.div_ceil(2).max(2)
}

/// What a body calls a share, so that a false one is simply never used.
pub(crate) fn print(share: u128) -> u64 {
    first_word(&blake3::hash(&share.to_le_bytes()))
}

/// The nearest tick's number.
pub(crate) fn tick_of(instant: WallTime) -> u64 {
    (instant + TICK / 2).as_nanos() / TICK.as_nanos() as u64
}

/// What one borrower shares with all of a fleet.
#[derive(Clone, Copy)]
pub(crate) struct LoanKey(pub u128);

impl LoanKey {
    pub fn of(fleet_key: &[u8; 32], borrower: NodeId) -> Self {
        let hash = blake3::keyed_hash(fleet_key, &borrower.0.to_le_bytes());
        Self(u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes")))
    }

    pub fn cipher<S: Suite>(self) -> S::Cipher {
        S::cipher(&self.0.to_le_bytes())
    }

    pub fn for_hails(self) -> [u8; 32] {
        blake3::derive_key("evencast hail of a borrower", &self.0.to_le_bytes())
    }

    pub fn for_answers(self) -> [u8; 32] {
        blake3::derive_key("evencast answer to a borrower", &self.0.to_le_bytes())
    }
}
