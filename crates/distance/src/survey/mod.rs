//! Proves which router stands in for one address.
//!
//! The reasoning is plain code over a table of [`Evidence`]. Where it needs a reply that is not in, it
//! asks for the probe and stops, and it runs again from the top after each answer.

mod conclude;
mod cut;
mod evidence;
mod limits;
mod same_path;
mod towns;
mod trace;
mod way;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_types::Instant;
use ipnet::Ipv4Net;

pub use conclude::{HopReport, Standing};
use evidence::Evidence;
pub(crate) use limits::Limits;
pub(crate) use way::MOST_HOPS;
pub use way::{TownHop, Way};

use crate::defence::Defences;
use crate::prober::{Heard, Query};
use crate::{Finding, Proof};

const MAX_TTL: u8 = 40;
/// The longest round trip within one city.
const TOWN_US: i32 = 13_000;
/// The hops up to here lead everywhere, so comparing them shows nothing.
pub(crate) const OWN_HOPS: u8 = 4;
/// A person is waiting for a report. A node's surveys may have to share a router's rate limit.
const REPORT_LIMIT: Duration = Duration::from_secs(38);
const TIME_LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rigour {
    /// Only the way there, for the rest of a panel to compare with theirs.
    Way,
    /// One vote of many. Costly checks are sampled, since a lie must then fool most of a panel.
    Vote,
    /// Trusted by itself.
    Alone,
    /// Also traces and times every hop, for a person to read.
    Report,
}

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub target: SocketAddrV4,
    pub rigour: Rigour,
    pub source: Ipv4Addr,
    pub claimed_gateway: Option<Ipv4Addr>,
    pub pinned: Option<Ipv4Net>,
    /// The next member's address in the target's /24, which the finding may turn out to cover.
    pub neighbour: Option<Ipv4Addr>,
    /// Secret, so that a liar cannot know which checks are sampled.
    pub dice: u32,
    pub scouts: Scouts,
    pub is_small_venue: bool,
    pub defences: Defences,
}

/// The hops of a way that has been shown to lead out of this node's town.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Exit {
    third: Ipv4Addr,
    last: Ipv4Addr,
    depth: u8,
}

/// Other members, in random order, whose ways show which router leads out of this node's town.
#[derive(Clone, Debug, Default)]
pub(crate) struct Scouts {
    pub members: Vec<SocketAddrV4>,
    /// With the target, this many are not all colluders.
    pub enough: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Outcome {
    pub finding: Finding,
    /// The finding holds for every address from the target up to this one.
    pub last: Ipv4Addr,
    /// All that [`Rigour::Way`] finds.
    pub way: Option<Way>,
    /// The rest is filled in only for [`Rigour::Report`].
    pub blind: Option<Ipv4Addr>,
    pub hops: Vec<HopReport>,
    pub timed: Option<(Ipv4Addr, i32)>,
    /// The same for the hop that stands in for the target where nothing vouches for its last link.
    pub credited: Option<(Ipv4Addr, i32)>,
    /// The round trip of the link into the anchor.
    pub last_link_us: Option<i32>,
}

impl Outcome {
    fn bare(proof: Proof, target: SocketAddrV4) -> Self {
        Self {
            finding: Finding::bare(proof),
            last: *target.ip(),
            way: None,
            blind: None,
            hops: Vec::new(),
            timed: None,
            credited: None,
            last_link_us: None,
        }
    }
}

pub(crate) fn could_share_a_link(a: Ipv4Addr, b: Ipv4Addr) -> bool {
    cut::around(a, 16).contains(&b)
}

pub(crate) struct Inquiry {
    plan: Plan,
    evidence: Evidence,
    deadline: Instant,
    /// The last address in the target's /24 that has been traced whole.
    traced: Option<(SocketAddrV4, Way)>,
    /// Surveys pass it on to each other.
    pub exit: Option<Exit>,
}

impl Inquiry {
    pub fn new(plan: Plan, now: Instant) -> Self {
        let deadline = now + if plan.rigour == Rigour::Report { REPORT_LIMIT } else { TIME_LIMIT };
        Self { evidence: Evidence::new(plan.target), plan, deadline, traced: None, exit: None }
    }

    pub fn inherit(&mut self, earlier: Self) {
        (self.plan.dice, self.traced) = (earlier.plan.dice, earlier.traced);
        self.evidence.inherit(earlier.evidence);
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn probes_sent(&self) -> u32 {
        self.evidence.probes_sent()
    }

    pub fn handle_answer(&mut self, now: Instant, query: Query, heard: Option<Heard>, limits: &mut Limits) {
        self.evidence.record(now, query, heard, limits);
    }

    /// The outcome if the evidence is enough. Otherwise `send` is given the probes that are due.
    pub fn advance(
        &mut self,
        now: Instant,
        limits: &Limits,
        mut send: impl FnMut(Query, Duration),
    ) -> Option<Outcome> {
        if let Ok(outcome) = self.conclude() {
            return Some(outcome);
        }
        if now >= self.deadline {
            return Some(self.give_up());
        }
        while let Some((query, patience)) = self.evidence.poll_query(now, limits) {
            send(query, patience);
        }
        None
    }

    pub fn poll_timeout(&self) -> Instant {
        self.evidence.poll_timeout().map_or(self.deadline, |at| at.min(self.deadline))
    }
}
