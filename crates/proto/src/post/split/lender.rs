//! One lender, as its borrower sees it: the loan, and how long each of its hosts needs.

use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, WallTime};

use super::LoanKey;
use super::soundings::Quickest;
use crate::crypto::Suite;
use crate::post::clock::{ClockWatch, micros};
use crate::post::drift::{Crossing, Drift};
use crate::post::{LenderStatus, Lending, MOST_POSTS, PostNumber, siblings};
use crate::wire::{Loan, PostAddress};

/// A lender is out once more than this many askings in a row have had no answer, and so is a post.
pub(super) const MOST_UNANSWERED: u8 = 2;
/// A little under the time between an idle borrower's askings.
const HAIL_EVERY: Duration = Duration::from_secs(9);
/// What a post has said of its need is believed until two more rounds of hails have failed.
const NEED_LIFE: Duration = Duration::from_secs(35);
/// A fleet counts once all but one in this many of its posts have answered.
const SILENT_PARTS: usize = 10;
/// More would wait for each other, and so make their posts seem farther.
const HAILS_AT_ONCE: usize = 16;
const LEAST_RISE: Duration = Duration::from_millis(1);
/// A post's need is by this node's clock, so it is asked again once that has moved by this much.
const REHAIL_NS: u64 = 500_000;

pub(super) struct LentPost {
    number: u8,
    pub address: SocketAddrV4,
    /// How long before its tick a share must leave for it. Until it has said, it gets none.
    pub needs: Option<Duration>,
    answered: Instant,
    /// The hails since then.
    unanswered: u8,
    /// It is to be hailed.
    is_due: bool,
    /// Its last answer named a longer need, which may have been a stall of this node's.
    has_risen: bool,
}

pub(super) struct Lender<S: Suite> {
    pub name: String,
    /// None while the roster has no such name.
    pub id: Option<NodeId>,
    pub unanswered: u8,
    pub loan: Option<(Loan, S::Cipher)>,
    pub posts: Vec<LentPost>,
    /// There have been orders since its posts were last hailed.
    pub is_wanted: bool,
    /// The way to the lender's node, when it was last asked.
    there_ns: i64,
    /// How long before its tick a share must leave for the slowest of its posts, if enough have answered.
    needs: Option<Duration>,
    pub drift: Drift,
    /// The drift by which the posts were last hailed.
    hailed_ns: i64,
    pub quickest: Quickest,
}

impl<S: Suite> Lender<S> {
    pub fn new(name: String) -> Self {
        let (id, unanswered, loan, posts, there_ns, needs, drift, hailed_ns) = Default::default();
        Self {
            name,
            id,
            unanswered,
            loan,
            posts,
            is_wanted: false,
            there_ns,
            needs,
            drift,
            hailed_ns,
            quickest: Quickest::new(),
        }
    }

    /// By its last answer, however old.
    pub fn has_posts(&self) -> Option<bool> {
        self.loan.as_ref().map(|(loan, _)| loan.posts_out > 0 || !self.posts.is_empty())
    }

    /// How long before its tick a share must leave for the lender's node, but for the `swing` of this node's queue.
    pub fn node_needs(&self, swing: Duration) -> Duration {
        let needs_us = self.loan.as_ref().map_or(0, |(loan, _)| loan.needs_us);
        self.quickest.unqueued(self.there_ns, swing) + Duration::from_micros(needs_us.into())
    }

    /// None unless it answers.
    pub fn loan(&self) -> Option<&Loan> {
        self.loan.as_ref().filter(|_| self.unanswered <= MOST_UNANSWERED).map(|(loan, _)| loan)
    }

    /// The same for its slowest post, or for its node if it has none. None while they cannot be used.
    pub fn needs(&self, most: Duration, swing: Duration) -> Option<Duration> {
        self.loan()?;
        let needs = if self.has_posts()? { self.needs? } else { self.node_needs(swing) };
        (needs <= most).then_some(needs)
    }

    pub fn handle_lent(
        &mut self,
        (asked, arrived): (Now, Now),
        own_clock: &ClockWatch,
        loan: Loan,
        posts: &[PostAddress],
    ) {
        let (now, there) = (arrived.mono, WallTime::from_nanos(loan.asked_ns));
        self.there_ns = there.nanos_after(asked.wall);
        if let Some(own_us) = own_clock.state().error_us {
            let (there_ns, back_ns) = (self.there_ns, arrived.wall.nanos_after(there));
            // Only a move against most lenders is obeyed, and that would be of this node's own clock.
            let checks = [own_clock.checks; 2];
            self.drift.observe(now, Crossing { there_ns, back_ns, bounds: bounds(own_us, &loan), checks });
        }
        let has_moved = self.hailed_ns.abs_diff(self.drift.moved_ns()) > REHAIL_NS;
        if has_moved {
            self.hailed_ns = self.drift.moved_ns();
        }

        let is_wanted = std::mem::take(&mut self.is_wanted);
        let lent = |&PostAddress { number, ip, port }| {
            let address = SocketAddrV4::new(ip.into(), port);
            let known = self.posts.iter().find(|it| it.address == address);
            let (needs, answered, unanswered, has_risen) =
                known.map(|it| (it.needs, it.answered, it.unanswered, it.has_risen)).unwrap_or_default();
            let needs = needs.filter(|_| now < answered + NEED_LIFE);
            let is_due =
                is_wanted || has_moved || has_risen || needs.is_none() || now >= answered + HAIL_EVERY;
            LentPost {
                number,
                address,
                needs,
                answered,
                unanswered,
                is_due,
                has_risen: has_risen || has_moved,
            }
        };
        self.posts = posts.iter().take(MOST_POSTS).map(lent).collect();
        (self.loan, self.unanswered) = (Some((loan, LoanKey(loan.key).cipher::<S>())), 0);
        self.take_stock();
    }

    /// The swing that stood in for a queue in this node's link has gone, and the queue may not have.
    pub fn doubt_needs(&mut self) {
        self.posts.iter_mut().for_each(|post| (post.is_due, post.has_risen) = (true, true));
    }

    /// A hail for some of the posts that are due one. They must leave at once, since each tells the time.
    pub fn hails(&mut self, now: Now, me: NodeId) -> Vec<(SocketAddrV4, Vec<u8>)> {
        let Some((loan, _)) = self.loan.as_ref().filter(|_| self.posts.iter().any(|post| post.is_due)) else {
            return Vec::new();
        };
        let hail = siblings::hail(&LoanKey(loan.key).for_hails(), me, PostNumber(0), now.wall);
        let send = |post: &mut LentPost| {
            (post.is_due, post.unanswered) = (false, post.unanswered.saturating_add(1));
            (post.address, hail.clone())
        };
        self.posts.iter_mut().filter(|post| post.is_due).take(HAILS_AT_ONCE).map(send).collect()
    }

    /// None if it is not from one of this lender's posts. While a queue in this node's link comes and goes, only the
    /// quickest answer counts, since the whole `swing` is added to it.
    pub fn handle_answer(&mut self, now: Instant, swing: Duration, datagram: &[u8]) -> Option<()> {
        let key = LoanKey(self.loan.as_ref()?.0.key).for_answers();
        let (number, needs) = siblings::read_hail(&key, datagram)?;
        let post = self.posts.iter_mut().find(|post| post.number == number)?;
        let (needs, old) = (needs - WallTime::ZERO, post.needs.unwrap_or(Duration::MAX));
        let rise = needs.saturating_sub(old);
        let is_news = rise > swing + LEAST_RISE;
        let is_believed = rise <= LEAST_RISE || (is_news && post.has_risen);
        (post.has_risen, post.answered, post.unanswered) = (is_news && !is_believed, now, 0);
        post.needs = Some(if is_believed { needs } else { old });
        self.take_stock();
        Some(())
    }

    fn take_stock(&mut self) {
        let needs = self.posts.iter().filter_map(|post| post.needs);
        let silent = self.posts.len() - needs.clone().count();
        self.needs = needs.max().filter(|_| silent * SILENT_PARTS <= self.posts.len());
    }

    pub fn state(&self, most: Duration, swing: Duration, withholds: bool) -> Lending {
        match self.loan() {
            None => Lending::Refuses,
            Some(loan) if self.posts.is_empty() && loan.posts_out > 0 => Lending::PostsOut,
            Some(_) if self.needs(most, swing).is_none() => Lending::PostsUnheard,
            Some(_) if withholds => Lending::Withholds,
            Some(loan) if loan.is_late => Lending::Late,
            Some(_) if self.posts.iter().any(|post| post.unanswered > MOST_UNANSWERED) => Lending::Late,
            Some(_) => Lending::Lends,
        }
    }

    pub fn status(&self, most: Duration, swing: Duration, withholds: bool) -> LenderStatus {
        LenderStatus {
            name: self.name.clone(),
            state: self.state(most, swing, withholds),
            posts_out: self.loan().map_or(0, |loan| loan.posts_out.into()),
            is_crowded: self.loan().is_some_and(|loan| loan.is_crowded),
            lead_us: self.needs(most, swing).map(micros),
        }
    }
}

/// How far apart the borrower's clock and the lender's may be.
pub(super) fn bounds(own_clock_us: u32, loan: &Loan) -> Duration {
    Duration::from_micros(u64::from(own_clock_us) + u64::from(loan.clock_us))
}
