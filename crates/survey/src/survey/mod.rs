//! Finds a blind address for one member, and the deepest router that is proven not to be its last.
//!
//! The reasoning is plain code over a table of [`Evidence`]. Where it needs a reply that is not in, it
//! asks for the probe and stops, and it runs again from the top after each answer.

mod conclude;
mod cut;
mod evidence;
mod limits;
mod rise;
mod same_path;
mod serials;
mod standalone;
mod trace;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::Instant;
use ipnet::Ipv4Net;

use evidence::{Evidence, Known};
pub(crate) use limits::Limits;
pub(crate) use rise::{WITNESSES, rise};
pub use standalone::{HopReport, Report, Standing, Survey};

use crate::defence::Defences;
use crate::{Claim, Proof};

/// A node's surveys wait for each other at the routers that they share.
const TIME_LIMIT: Duration = Duration::from_secs(120);
/// For one that hunts for replies in a flood.
pub(crate) const HUNTING_TIME: Duration = Duration::from_secs(15 * 60);
/// For one that another voter has told of a flood. The hunt that follows does its work again.
const TIME_BEFORE_A_HUNT: Duration = Duration::from_secs(15);
const LAST_STRETCH: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub target: SocketAddrV4,
    /// It makes every check. A large venue's voters sample the costly ones, since a lie must fool most of them.
    pub is_thorough: bool,
    pub source: Ipv4Addr,
    /// The subnet of the link that `source` is on, if the host knows it.
    pub own_subnet: Option<Ipv4Net>,
    pub claimed_gateway: Option<Ipv4Addr>,
    pub pinned: Option<Ipv4Net>,
    /// There and back, as the venue file has it.
    pub last_link: Option<Micros>,
    /// The members that follow in the target's /24, whom the claim may turn out to cover.
    pub neighbours: Vec<Ipv4Addr>,
    /// The nearest members' addresses in other /24s, which may lie behind the same routers.
    pub strangers: Vec<Ipv4Addr>,
    /// Secret, so that a liar cannot know which checks are sampled.
    pub dice: u32,
    pub defences: Defences,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Outcome {
    pub claim: Claim,
    /// The claim holds for every address from the target up to this one.
    pub last: Ipv4Addr,
    /// The deepest hop that no host in a real subnet can have forged.
    cut: Ttl,
    /// The deepest hop that is proven to be a router, and the deepest that is proven not to be the last.
    real: Ttl,
    anchor: Ttl,
}

impl Outcome {
    fn bare(proof: Proof, target: SocketAddrV4) -> Self {
        let none = Ttl::ZERO;
        Self { claim: Claim::bare(proof), last: *target.ip(), cut: none, real: none, anchor: none }
    }
}

pub(crate) fn could_share_a_link(a: Ipv4Addr, b: Ipv4Addr) -> bool {
    cut::around(a, 16).contains(&b)
}

/// What a survey does about silent hops that cut it short.
#[derive(PartialEq, Eq)]
pub(crate) enum OnGap {
    Stop,
    /// Tries them a few more times, to tell a flood from a router that never answers.
    Test,
    /// Keeps trying until each probe gets through.
    Hunt,
}

pub(crate) struct Inquiry {
    plan: Plan,
    evidence: Evidence,
    started: Instant,
    deadline: Instant,
    /// Its time is nearly up, so a hop whose checks are not done has failed them.
    is_hurried: bool,
    pub on_gap: OnGap,
    /// Another voter has met a flood on the way to the target.
    pub yields_to_hunt: bool,
}

impl Inquiry {
    pub fn new(plan: Plan, now: Instant) -> Self {
        Self {
            evidence: Evidence::new(plan.target),
            plan,
            started: now,
            deadline: now + TIME_LIMIT,
            is_hurried: false,
            on_gap: OnGap::Stop,
            yields_to_hunt: false,
        }
    }

    pub fn inherit(&mut self, earlier: Self) {
        self.plan.dice = earlier.plan.dice;
        self.evidence.inherit(earlier.evidence);
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn handle_answer(&mut self, now: Instant, query: Query, heard: Option<Heard>, limits: &mut Limits) {
        self.evidence.record(now, query, heard, limits);
    }

    /// The outcome if the evidence is enough. Otherwise `send` is given the probes that are due.
    pub fn advance(
        &mut self,
        now: Instant,
        limits: &mut Limits,
        send: impl FnMut(Query, Duration),
    ) -> Option<Outcome> {
        let outcome = self.reason(now, limits, Self::survey, send);
        let yields =
            self.yields_to_hunt && self.on_gap == OnGap::Test && now >= self.started + TIME_BEFORE_A_HUNT;
        outcome.or((now >= self.deadline || yields).then(|| {
            // Floods leave all of a node's surveys waiting at the few routers that answer, so this vote is not final.
            let mut outcome = Outcome::bare(Proof::Nothing, self.plan.target);
            outcome.claim.hints.has_gap = self.on_gap == OnGap::Test;
            outcome
        }))
    }

    fn reason<T>(
        &mut self,
        now: Instant,
        limits: &mut Limits,
        question: fn(&mut Self) -> Known<T>,
        mut send: impl FnMut(Query, Duration),
    ) -> Option<T> {
        if !self.is_hurried && now + LAST_STRETCH >= self.deadline {
            (self.is_hurried, self.evidence.has_news) = (true, true);
        }
        while self.evidence.recall(now, limits) {
            if let Ok(answer) = question(self) {
                return Some(answer);
            }
        }
        while let Some((query, patience)) = self.evidence.poll_query(now, limits) {
            send(query, patience);
        }
        None
    }

    pub fn poll_timeout(&self) -> Instant {
        let due = if self.is_hurried { self.deadline } else { self.deadline - LAST_STRETCH };
        self.evidence.poll_timeout().min(due)
    }
}
