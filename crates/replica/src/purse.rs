//! What peers may have a member send and read for them.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

/// The members' shares together are this many pieces a second, and so is the pool that those use who have spent theirs.
const PIECES_PER_S: u32 = 10_000;
/// Reading and checking so much of a record costs a peer as much as a piece.
const BYTES_PER_PRICE: u32 = 16 << 10;
/// About a twentieth of the thread's time.
const READ_BYTES_PER_S: f64 = 50e6;
const BURST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Purse {
    /// When each peer that has asked will have paid for its answers, and the same for the pool.
    paid_at: FxHashMap<NodeId, Instant>,
    pool_paid_at: Instant,
}

/// What one answer is paid from.
pub(crate) struct Account<'a> {
    paid_at: &'a mut Instant,
    price: Duration,
}

impl Purse {
    /// None if the peer's share and the pool are both spent.
    pub fn open(&mut self, now: Instant, peer: NodeId, members: usize) -> Option<Account<'_>> {
        let (share, each) = (self.paid_at.entry(peer).or_default(), Duration::from_secs(1) / PIECES_PER_S);
        let accounts = [(share, each * members as u32), (&mut self.pool_paid_at, each)];
        let (paid_at, price) = accounts.into_iter().find(|it| *it.0 <= now + BURST)?;
        Some(Account { paid_at, price })
    }
}

impl Account<'_> {
    pub fn charge(self, now: Instant, pieces: usize, read_bytes: u32) {
        *self.paid_at =
            now.max(*self.paid_at) + self.price * (1 + pieces as u32 + read_bytes / BYTES_PER_PRICE);
    }
}

/// When the member will have earned the time for the records that it has read and checked for all its peers.
#[derive(Default)]
pub(crate) struct Reading(Instant);

impl Reading {
    pub fn is_earned(&self, now: Instant) -> bool {
        now >= self.0
    }

    pub fn charge(&mut self, now: Instant, bytes: u32) {
        self.0 = self.0.max(now - BURST) + Duration::from_secs_f64(f64::from(bytes) / READ_BYTES_PER_S);
    }
}
