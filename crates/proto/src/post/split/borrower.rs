//! A borrower's side of split keys: its loans, how long their posts need, and each share's way there.

use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now};
use smallvec::SmallVec;

use super::{LoanKey, MOST_LENDERS, needed};
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::clock::micros;
use crate::post::{LenderStatus, MOST_POSTS, PostNumber, haul, siblings};
use crate::publish::burst::{self, Burst, Payload};
use crate::publish::planner::Planner;
use crate::wire::{Frame, Lane, PostAddress};

/// Lenders are asked this often while there are orders or one has just fallen silent, and otherwise.
const ASK_EVERY: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// A lender is out once this many askings in a row have had no answer.
const MOST_UNANSWERED: u8 = 2;
const HAIL_EVERY: Duration = Duration::from_secs(10);
/// What posts have said of their needs is believed until two more rounds of hails have failed.
const NEED_LIFE: Duration = Duration::from_secs(35);
/// A round counts once all but one in this many of a fleet's posts have answered.
const SILENT_PARTS: usize = 10;
/// For a share to leave, and for its jitter.
const SLACK: Duration = Duration::from_millis(2);

struct Loan<S: Suite> {
    cipher: S::Cipher,
    posts: Vec<SocketAddrV4>,
}

/// One hail to each of a lender's posts.
struct Round {
    sent: Now,
    key: [u8; 32],
    posts: usize,
    /// A bit for each post that has answered.
    heard: u128,
    longest: Duration,
}

struct Lender<S: Suite> {
    name: String,
    /// None while the roster has no such name.
    id: Option<NodeId>,
    unanswered: u8,
    loan: Option<Loan<S>>,
    round: Option<Round>,
    /// How long before its instant a share must leave for this fleet, and until when that is believed.
    need: (Duration, Instant),
}

impl<S: Suite> Lender<S> {
    fn need(&self, now: Instant) -> Option<Duration> {
        (self.unanswered <= MOST_UNANSWERED && now < self.need.1).then_some(self.need.0)
    }
}

pub(crate) struct Borrower<S: Suite> {
    lenders: Vec<Lender<S>>,
    asked_at: Instant,
    ask_at: Instant,
    /// It starts at random, since a loan's key outlasts a run of this node.
    counter: u64,
}

impl<S: Suite> Borrower<S> {
    pub fn new(first_counter: u64) -> Self {
        let (asked_at, ask_at) = (Instant::ZERO, Instant::NEVER);
        Self { lenders: Vec::new(), asked_at, ask_at, counter: first_counter >> 1 }
    }

    pub fn set_lenders(&mut self, now: Instant, names: &[String]) {
        let mut old = std::mem::take(&mut self.lenders);
        for name in names.iter().take(MOST_LENDERS).cloned() {
            let known = old.extract_if(.., |lender| lender.name == name).next();
            let (id, unanswered, loan, round, need) = Default::default();
            self.lenders.push(known.unwrap_or(Lender { name, id, unanswered, loan, round, need }));
        }
        self.ask_at = if names.is_empty() { Instant::NEVER } else { now };
    }

    pub fn has_lenders(&self) -> bool {
        !self.lenders.is_empty()
    }

    pub fn timeout(&self) -> Instant {
        self.ask_at
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        if now < self.ask_at {
            return;
        }
        let is_pressed = self.lenders.iter().any(|lender| lender.unanswered <= MOST_UNANSWERED);
        (self.asked_at, self.ask_at) = (now, now + ASK_EVERY[usize::from(!is_pressed)]);
        for lender in &mut self.lenders {
            let is_named = |id: &NodeId| context.roster.member(*id).is_some_and(|it| it.name == lender.name);
            if !lender.id.is_some_and(|id| is_named(&id)) {
                (lender.id, lender.loan) = (context.roster.ids().iter().copied().find(is_named), None);
            }
            lender.unanswered = lender.unanswered.saturating_add(1);
            context.send_to_all(lender.id, &Frame::Borrow {});
        }
    }

    /// While there are orders, a lender's loss must be seen soon.
    pub fn handle_batch(&mut self) {
        if self.has_lenders() {
            self.ask_at = self.ask_at.min(self.asked_at + ASK_EVERY[0]);
        }
    }

    /// Returns a hail for each of the lender's posts, if they are due one.
    pub fn handle_lent(
        &mut self,
        now: Now,
        me: NodeId,
        from: NodeId,
        key: LoanKey,
        posts: &[PostAddress],
    ) -> Vec<(SocketAddrV4, Vec<u8>)> {
        let is_asked = |lender: &&mut Lender<S>| lender.id == Some(from) && lender.unanswered > 0;
        let Some(lender) = self.lenders.iter_mut().find(is_asked) else { return Vec::new() };
        let posts: Vec<_> =
            posts.iter().take(MOST_POSTS).map(|it| SocketAddrV4::new(it.ip.into(), it.port)).collect();
        let mut hails = Vec::new();
        if lender.round.as_ref().is_none_or(|round| now.mono + ASK_EVERY[0] >= round.sent.mono + HAIL_EVERY) {
            let (key, longest) = (key.for_hails(), Duration::ZERO);
            let hail = siblings::hail(&key, me, PostNumber(0), now.wall);
            hails.extend(posts.iter().map(|&post| (post, hail.clone())));
            lender.round = Some(Round { sent: now, key, posts: posts.len(), heard: 0, longest });
        }
        (lender.loan, lender.unanswered) = (Some(Loan { cipher: key.cipher::<S>(), posts }), 0);
        let is_calm = self.lenders.iter().all(|it| !(1..=MOST_UNANSWERED).contains(&it.unanswered));
        if is_calm {
            self.ask_at = self.asked_at + ASK_EVERY[1];
        }
        hails
    }

    /// A post's answer names the first instant that it could have made. None if it is no lender's post's.
    pub fn handle_answer(&mut self, now: Instant, from: NodeId, datagram: &[u8]) -> Option<()> {
        let lender = self.lenders.iter_mut().find(|lender| lender.id == Some(from))?;
        let round = lender.round.as_mut()?;
        let (post, first) = siblings::read_hail(&round.key, datagram).filter(|it| it.1 > round.sent.wall)?;
        round.heard |= 1u128.checked_shl(post.into())?;
        round.longest = round.longest.max(first - round.sent.wall);
        let silent = round.posts.saturating_sub(round.heard.count_ones() as usize);
        if silent * SILENT_PARTS <= round.posts {
            // The slowest answers come last, so what the round before found stands until they have.
            let need = if silent == 0 { round.longest } else { round.longest.max(lender.need.0) };
            lender.need = (need, now + NEED_LIFE);
        }
        Some(())
    }

    /// How long a batch needs, and among how many its key is split. None while no lender could be spared.
    /// The slowest is not waited for, so that no one lender can delay every order.
    pub fn terms(&self, now: Instant, most: Duration) -> Option<(Duration, usize)> {
        let needs = self.lenders.iter().filter_map(|lender| lender.need(now)).filter(|&need| need <= most);
        let mut needs: SmallVec<[_; MOST_LENDERS]> = needs.collect();
        (needs.len() > needed(self.lenders.len())).then_some(())?;
        needs.sort_unstable();
        Some((needs[needs.len() - 2] + SLACK, self.lenders.len()))
    }

    pub fn status(&self) -> Vec<LenderStatus> {
        let status = |it: &Lender<S>| LenderStatus {
            name: it.name.clone(),
            lead_us: it.need(self.asked_at).map(micros),
        };
        self.lenders.iter().map(status).collect()
    }

    /// Sends each lender its share, and books its way to the lender's posts.
    pub fn load(
        &mut self,
        now: Instant,
        context: &mut Context,
        planner: &mut Planner,
        tick: u64,
        shares: Vec<u128>,
    ) -> Option<Burst<S>> {
        self.counter += 1;
        let (mut links, mut payloads, mut ways) = (Vec::new(), Vec::new(), Vec::new());
        for (lender, share) in self.lenders.iter().zip(shares) {
            let Some(loan) = &lender.loan else { continue };
            let frames = Frame::Hold { tick, share }.to_bytes();
            context.send_frames(lender.id, &frames);
            for &address in &loan.posts {
                ways.push((links.len(), payloads.len()));
                links.push(Some(burst::Link { address, cipher: loan.cipher.clone() }));
            }
            payloads.push(Payload { lane: Lane::Share, counter: self.counter, frames });
        }
        haul::book(now, context.me, planner, links.into(), payloads, ways)
    }
}
