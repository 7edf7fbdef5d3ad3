//! One lender, as its borrower sees it: the loan, and how long each of its hosts needs.

use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, WallTime};

use super::LoanKey;
use super::needs::Needs;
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
/// A fleet counts once all but one in this many of its posts have answered.
const SILENT_PARTS: usize = 10;
/// More would wait for each other, and so make their posts seem farther.
const HAILS_AT_ONCE: usize = 16;
/// A post's need is by this node's clock, so it is asked again once that has moved by this much.
const REHAIL_NS: u64 = 500_000;

pub(super) struct LentPost {
    number: u8,
    pub address: SocketAddrV4,
    /// Until it has answered, it gets no share.
    pub needs: Needs,
    /// The hails since its last answer.
    unanswered: u8,
    /// It is to be hailed.
    is_due: bool,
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
        (own_clock, swing): (&ClockWatch, Duration),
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
        let mut known = std::mem::take(&mut self.posts);
        let lent = |&PostAddress { number, ip, port }| {
            let address = SocketAddrV4::new(ip.into(), port);
            let known = known.extract_if(.., |it| it.address == address).next();
            let (mut needs, unanswered) = known.map(|it| (it.needs, it.unanswered)).unwrap_or_default();
            needs.expire(now);
            if has_moved {
                needs.doubt();
            }
            let is_stale = needs.answered().is_none_or(|at| now >= at + HAIL_EVERY);
            let is_due = is_wanted || has_moved || is_stale || needs.has_risen(swing);
            LentPost { number, address, needs, unanswered, is_due }
        };
        self.posts = posts.iter().take(MOST_POSTS).map(lent).collect();
        (self.loan, self.unanswered) = (Some((loan, LoanKey(loan.key).cipher::<S>())), 0);
        self.take_stock(swing);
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

    /// None if it is not from one of this lender's posts.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        most: Duration,
        swing: Duration,
        datagram: &[u8],
    ) -> Option<()> {
        let key = LoanKey(self.loan.as_ref()?.0.key).for_answers();
        let (number, needs) = siblings::read_hail(&key, datagram)?;
        let post = self.posts.iter_mut().find(|post| post.number == number)?;
        post.needs.add(now, needs - WallTime::ZERO, most);
        post.unanswered = 0;
        self.take_stock(swing);
        Some(())
    }

    pub fn take_stock(&mut self, swing: Duration) {
        let needs = self.posts.iter().filter_map(|post| post.needs.get(swing));
        let silent = self.posts.iter().filter(|post| post.needs.answered().is_none()).count();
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
