//! Bounds on the work that peers can make this node do.
//!
//! Every frame has a [`cost`], in time on the core thread, and an [`Account`] that pays it. Each account has
//! a budget: a share for every member, and a pool for all together. A peer that keeps within its share
//! is served whatever the others do, so colluders can take the pool and their own shares, and nothing else.
//!
//! Two kinds of work have bounds of their own. Well-signed batches keep to the venue's rate for each publisher,
//! in [`pace`], and to a [`ration`] while the venue is overloaded. Answers to fetches are never refused, and take turns in a [`fair_queue`].
//! When datagrams come faster than they can be read, the [`intake`] decides whose wait.

pub(crate) mod assessors;
pub(crate) mod barren;
pub(crate) mod cost;
pub(crate) mod door;
pub(crate) mod fair_queue;
pub(crate) mod intake;
pub(crate) mod pace;
pub(crate) mod ration;
pub(crate) mod shares;
pub(crate) mod spare_link;
pub(crate) mod tape_room;

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use cost::Cost;
use pace::Pace;

/// Accounts are apart so that what one member can make another do never costs that one anything else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Account {
    Handshake,
    /// Checks of the peer's own timed batches that came to nothing.
    Timed,
    /// The same, for the batches that it is asked for.
    Hearsay,
    /// Checks of the proofs of forks that it passes on.
    Proofs,
    /// Asking for its shards that are missing. Its well-signed batches earn credit here.
    Relaying,
    /// Looking whether its spares are needed. Its well-signed batches earn credit here too.
    Judging,
    Requests,
    /// Passing signed rosters on, and checking them. A burst holds the largest.
    Rosters,
    /// Places in a backlog, for datagrams that are no part of a batch. Well-signed batches earn credit here too.
    Waiting,
    /// The same for the tape's notes. Any member may be this node's feed, which needs the pool.
    WaitingTape,
}

/// Rates are microseconds of work in each second.
struct Budget {
    /// Split evenly among the members.
    shares: u64,
    /// More, for each of the few near peers that the roster's seed has drawn to repair with this node.
    neighbour: u64,
    pool: u64,
    /// How far a peer may run ahead of its share.
    burst: Duration,
}

impl Account {
    const COUNT: usize = 10;

    const fn budget(self) -> Budget {
        let (shares, neighbour, pool, burst_us) = match self {
            Self::Handshake => (40_000, 0, 2_000, 600),
            Self::Timed | Self::Hearsay | Self::Proofs => (10_000, 0, 2_000, 500),
            Self::Relaying | Self::Judging => (20_000, 0, 5_000, 1_000),
            Self::Rosters => (5_000, 0, 20_000, 8_000),
            Self::Waiting | Self::WaitingTape => (100_000, 5_000, 25_000, 160),
            Self::Requests => (50_000, 4_000, 5_000, 300),
        };
        Budget { shares, neighbour, pool, burst: Duration::from_micros(burst_us) }
    }
}

/// A pool holds what it gains in this time.
const POOL_BURST: Duration = Duration::from_millis(500);
/// All peers' bursts together come at no more than their shares' rate, and this far ahead of it.
const BURSTS_TOGETHER: Duration = Duration::from_millis(100);
/// A peer that is no further than this ahead of its share is not bursting.
const STEADY: Duration = Duration::from_millis(100);
const TIDY_EVERY: Duration = Duration::from_secs(5);
const MOST_CREDIT: Duration = Duration::from_millis(10);

/// The peer that is to pay.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Payer {
    pub id: NodeId,
    pub is_neighbour: bool,
    /// How many members there are to share with.
    pub members: usize,
}

/// The peer that has sent a fetch.
#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub payer: Payer,
    pub is_follower: bool,
}

#[derive(Clone, Copy, Default)]
struct Balance {
    share: Pace,
    credit: Duration,
}

/// What a piece of work is paid from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Credit,
    Share,
    Burst,
    Pool,
}

#[derive(Default)]
struct Ledger {
    /// Only of peers that have spent or earned lately.
    balances: FxHashMap<NodeId, Balance>,
    bursts: Pace,
    pool: Pace,
}

#[derive(Default)]
pub(crate) struct Admission {
    ledgers: [Ledger; Account::COUNT],
    next_tidying: Instant,
}

impl Admission {
    /// Whether `payer` may cause more work. One piece may overdraw, so its size need not be known yet.
    pub fn allows(&self, now: Instant, payer: Payer, account: Account) -> bool {
        self.ledgers[account as usize].source(now, payer, &account.budget()).is_some()
    }

    pub fn charge(&mut self, now: Instant, payer: Payer, Cost { account, work }: Cost) {
        if now >= self.next_tidying {
            self.next_tidying = now + TIDY_EVERY;
            // A start puts every peer in these, and few stay.
            for account in [Account::Handshake, Account::Requests, Account::Waiting] {
                self.ledgers[account as usize].forget_the_even(now);
            }
        }
        let (ledger, budget) = (&mut self.ledgers[account as usize], account.budget());
        let source = ledger.source(now, payer, &budget).unwrap_or(Source::Share);
        if source == Source::Pool {
            return ledger.pool.charge(now, time_to_gain(work, budget.pool, 1));
        }
        if source == Source::Burst {
            ledger.bursts.charge(now, time_to_gain(work, budget.shares, 1));
        }
        let balance = ledger.balance(now, payer.id);
        let owed = work.saturating_sub(balance.credit);
        balance.credit = balance.credit.saturating_sub(work);
        balance.share.charge(now, budget.time_to_gain(owed, payer));
    }

    pub fn is_within_share(&self, now: Instant, payer: Payer, account: Account) -> bool {
        self.ledgers[account as usize].source(now, payer, &account.budget()) == Some(Source::Share)
    }

    /// As `allows`, for work so large that no share should be overdrawn by it.
    pub fn has_plenty(&self, now: Instant, peer: NodeId, account: Account) -> bool {
        let ledger = &self.ledgers[account as usize];
        ledger.pool.allows(now, POOL_BURST)
            || ledger.balances.get(&peer).is_some_and(|it| !it.credit.is_zero())
    }

    /// Pays off what `payer` has overdrawn, and keeps the rest as credit.
    pub fn earn(&mut self, now: Instant, payer: Payer, Cost { account, work }: Cost) {
        let balance = self.ledgers[account as usize].balance(now, payer.id);
        let worth = account.budget().time_to_gain(work, payer);
        let left = balance.share.refund(now, worth);
        balance.credit = MOST_CREDIT.min(balance.credit + work.mul_f32(left.div_duration_f32(worth)));
    }

    pub fn has_spent(&self, peer: NodeId, account: Account) -> bool {
        self.ledgers[account as usize].balances.contains_key(&peer)
    }
}

impl Ledger {
    fn source(&self, now: Instant, payer: Payer, budget: &Budget) -> Option<Source> {
        let Some(balance) = self.balances.get(&payer.id) else { return Some(Source::Share) };
        if !balance.credit.is_zero() {
            Some(Source::Credit)
        } else if balance.share.allows(now, STEADY) {
            Some(Source::Share)
        } else if self.pool.allows(now, POOL_BURST) {
            Some(Source::Pool)
        } else {
            let may_burst = balance.share.allows(now, budget.time_to_gain(budget.burst, payer));
            (may_burst && self.bursts.allows(now, BURSTS_TOGETHER)).then_some(Source::Burst)
        }
    }

    fn balance(&mut self, now: Instant, peer: NodeId) -> &mut Balance {
        if self.balances.len() == self.balances.capacity() && !self.balances.contains_key(&peer) {
            self.forget_the_even(now);
        }
        self.balances.entry(peer).or_default()
    }

    /// Drops the peers that have neither debt nor credit, and leaves room for twice the rest.
    fn forget_the_even(&mut self, now: Instant) {
        self.balances.retain(|_, it| !it.credit.is_zero() || !it.share.allows(now, Duration::ZERO));
        self.balances.shrink_to(2 * self.balances.len());
        self.balances.reserve(self.balances.len());
    }
}

impl Budget {
    fn time_to_gain(&self, work: Duration, payer: Payer) -> Duration {
        let members = payer.members.max(1) as u64;
        time_to_gain(work, self.shares + u64::from(payer.is_neighbour) * self.neighbour * members, members)
    }
}

/// How long one of `parts` equal parts of `rate` takes to allow `work`.
fn time_to_gain(work: Duration, rate: u64, parts: u64) -> Duration {
    Duration::from_nanos((work.as_nanos() as u64).saturating_mul(parts * 1_000_000) / rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: u16 = 4000;
    const COLLUDERS: u16 = 600;
    const COST: Cost = Cost { account: Account::Requests, work: Duration::from_micros(20) };

    fn payer(id: u16) -> Payer {
        Payer { id: NodeId(id), is_neighbour: false, members: MEMBERS.into() }
    }

    fn admit(admission: &mut Admission, ms: u64, id: u16, cost: Cost) -> bool {
        let payer = payer(id);
        let now = Instant::from_nanos(ms * 1_000_000);
        let is_admitted = admission.allows(now, payer, cost.account);
        if is_admitted {
            admission.charge(now, payer, cost);
        }
        is_admitted
    }

    /// The work that colluders get by asking until they are refused.
    fn flood(admission: &mut Admission, ms: u64, cost: Cost) -> Duration {
        let take =
            |id| std::iter::from_fn(|| admit(admission, ms, id, cost).then_some(cost.work)).sum::<Duration>();
        (0..COLLUDERS).map(take).sum()
    }

    #[test]
    fn colluders_get_their_shares_and_the_pool_and_a_peer_within_its_share_is_never_refused() {
        let (mut admission, mut taken) = (Admission::default(), Duration::ZERO);
        for ms in (0..100_000).step_by(50) {
            taken += flood(&mut admission, ms, COST);
            if ms % 2000 == 0 {
                assert!((COLLUDERS..MEMBERS).all(|id| admit(&mut admission, ms, id, COST)));
            }
        }
        let Budget { shares, pool, burst, .. } = COST.account.budget();
        let due = Duration::from_micros(100 * (shares * 15 / 100 + pool)) + burst * COLLUDERS.into();
        assert!(due.mul_f64(0.95) < taken && taken < due.mul_f64(1.06), "{taken:?}");
    }

    #[test]
    fn a_volley_of_saved_shares_is_cut_short() {
        assert!(flood(&mut Admission::default(), 0, COST) < Duration::from_millis(30));
    }

    #[test]
    fn a_publisher_spends_what_it_has_earned_whatever_others_have_taken() {
        let mut admission = Admission::default();
        let cost = Cost { account: Account::Relaying, work: Duration::from_micros(400) };
        flood(&mut admission, 0, cost);
        for _ in 0..100 {
            admission.earn(Instant::ZERO, payer(COLLUDERS), cost);
            assert!(admit(&mut admission, 0, COLLUDERS, cost));
        }
        assert_eq!([(); 2].map(|()| admit(&mut admission, 0, COLLUDERS, cost)), [true, false]);
    }
}
