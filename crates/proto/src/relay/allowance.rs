//! How many datagrams this node passes on for each publisher.
//!
//! A shard cannot be judged until its key comes, so relaying is paid for afterwards, by well-signed batches. What those
//! earn beyond their cost is saved, and nobody else can touch it. A publisher with too little saved gets an advance out
//! of a pool. If no batch follows in time, it gets no other until its share has paid the debt off, so members that only
//! take cannot keep the pool empty. See journal/chains-in-a-burst.md.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use crate::admission::pace::Pace;
use crate::wire::PIECE_BYTES;

/// The most that a publisher can save, and the most that it can owe. Twenty full bodies take about a third of it.
const MOST: u32 = 8192;
/// All members' debts are forgiven at so many datagrams a second, in even shares. That is 2% of a core.
const SHARES_PER_S: f32 = 6000.0;
/// The pool holds so many, and gains one in this time.
const POOL: u32 = 2 * MOST;
const POOL_EACH: Duration = Duration::from_micros(10);
/// How soon a batch must follow an advance. A key comes within 10 ms of its shards, and the rest is for a repair.
const TERM: Duration = Duration::from_millis(100);

struct Debt {
    owed: f32,
    reckoned: Instant,
    /// When it began, or a batch last paid some of it.
    since: Instant,
}

#[derive(Default)]
pub(crate) struct Allowances {
    /// By id.
    saved: Vec<u16>,
    debts: FxHashMap<NodeId, Debt>,
    pool: Pace,
}

/// What a publisher asks this node to pass on.
pub(crate) struct Request {
    pub publisher: NodeId,
    pub datagrams: u32,
    /// How many there are to share with.
    pub members: usize,
    /// How long batches are waiting to be read here.
    pub unread: Duration,
}

impl Allowances {
    /// Charges the publisher, or says that it has asked too much. One that owes nothing is never refused.
    pub fn admit(
        &mut self,
        now: Instant,
        Request { publisher, datagrams, members, unread }: Request,
    ) -> bool {
        let saved = self.saved(publisher);
        if let Some(left) = u32::from(*saved).checked_sub(datagrams) {
            *saved = left as u16;
            return true;
        }
        let short = datagrams - u32::from(std::mem::take(saved));
        let debt = self.debts.entry(publisher).or_insert(Debt { owed: 0.0, reckoned: now, since: now });
        let forgiven = (now - debt.reckoned).as_secs_f32() * SHARES_PER_S / members.max(1) as f32;
        (debt.owed, debt.reckoned) = ((debt.owed - forgiven).max(0.0), now.max(debt.reckoned));
        if debt.owed == 0.0 {
            debt.since = now;
        } else {
            // Each may owe only as much as it leaves in the pool.
            let has_room =
                debt.owed < MOST as f32 && self.pool.allows(now, POOL_EACH * (POOL - debt.owed as u32));
            if !has_room || now > debt.since + TERM + unread {
                return false;
            }
            self.pool.charge(now, POOL_EACH * short);
        }
        debt.owed += short as f32;
        true
    }

    pub fn read_ahead(&self, publisher: NodeId) {
        self.saved.get(publisher.index()).inspect(|it| evencast_arith::read_ahead(*it));
    }

    /// A well-signed batch earns more than its shards cost a relay on average, spares and all.
    pub fn handle_batch(&mut self, now: Instant, publisher: NodeId, batch_bytes: usize) {
        let mut earned = 4 * batch_bytes.div_ceil(PIECE_BYTES) as u32 + 64;
        if *self.saved(publisher) == 0
            && let Some(debt) = self.debts.get_mut(&publisher)
        {
            let repaid = earned.min(debt.owed.ceil() as u32);
            (debt.owed, debt.since, earned) = (debt.owed - repaid as f32, now, earned - repaid);
            self.pool.refund(now, POOL_EACH * repaid);
            if debt.owed <= 0.0 {
                self.debts.remove(&publisher);
            }
        }
        let saved = self.saved(publisher);
        *saved = MOST.min(u32::from(*saved) + earned) as u16;
    }

    fn saved(&mut self, publisher: NodeId) -> &mut u16 {
        self.saved.resize(self.saved.len().max(publisher.index() + 1), 0);
        &mut self.saved[publisher.index()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HONEST: u16 = 600;
    const GROUP: u32 = 250;

    /// How many datagrams `publisher` gets at once by asking until it is refused.
    fn take(allowances: &mut Allowances, ms: u64, publisher: u16) -> u32 {
        let request = || Request {
            publisher: NodeId(publisher),
            datagrams: GROUP,
            members: 4000,
            unread: Duration::ZERO,
        };
        let now = Instant::from_nanos(ms * 1_000_000);
        (0..).take_while(|_| allowances.admit(now, request())).count() as u32 * GROUP
    }

    #[test]
    fn colluders_that_take_all_they_can_get_little_more_than_their_shares_and_leave_the_pool_full() {
        let (allowances, mut taken) = (&mut Allowances::default(), 0);
        for ms in (0..1_000_000).step_by(100) {
            taken += (0..HONEST).map(|colluder| take(allowances, ms, colluder)).sum::<u32>();
            if ms % 10_000 == 5_000 {
                assert!(take(allowances, ms, HONEST + (ms / 10_000) as u16) >= MOST / 2, "at {ms} ms");
            }
        }
        assert!(taken < 1_300_000, "{taken}");
    }

    #[test]
    fn colluders_that_empty_the_pool_in_turn_leave_a_publisher_its_savings_and_each_can_do_so_once() {
        let allowances = &mut Allowances::default();
        (0..200).for_each(|_| allowances.handle_batch(Instant::ZERO, NodeId(HONEST), 200));
        assert!((0..30).map(|colluder| take(allowances, 0, colluder)).sum::<u32>() > POOL);
        assert!(take(allowances, 0, HONEST) >= MOST);
        assert_eq!((0..30).map(|colluder| take(allowances, 60_000, colluder)).sum::<u32>(), 0);
    }
}
