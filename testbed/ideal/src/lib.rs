//! The tape for any venue in virtual time.
//!
//! The clerks' desks, and the rules that make blocks of their reports, are the real ones. Consensus is ideal: it sends
//! no packet and always agrees. But it needs a quorum that can reach one leader, and an adversary picks each proposal's
//! reports and how long it takes. A node gets a block only from a node that has it, so the tape stops for good if every
//! disk that held its last blocks is lost.

mod clerk;
mod consensus;
mod copies;
mod reel;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use evencast_proto::batch::Batch;
use evencast_proto::{Core, Final, Store, Suite, TapeNews};
use evencast_tape::{Block, Certified, Ledger, Placed};
use evencast_types::{Instant, NodeId, Now, Roster, WallTime};

use consensus::Consensus;
use copies::Copies;
use reel::Reel;

/// What the tape needs to know of the nodes and their network.
pub trait Venue {
    type Suite: Suite;
    type Store: Store;

    /// The newest.
    fn roster(&self) -> &Roster;

    /// None while the node is down or paused.
    fn core(&self, node: NodeId) -> Option<&Core<Self::Suite, Self::Store>>;

    /// Whether a datagram would pass now.
    fn passes(&self, from: NodeId, to: NodeId) -> bool;

    /// A colluding clerk reports nothing.
    fn colludes(&self, _node: NodeId) -> bool {
        false
    }

    /// It is asked only of running nodes.
    fn observe(&mut self, clerk: NodeId) -> Observed;
}

/// What has happened at a clerk's node since it was last asked. The first answer may leave anything out.
pub struct Observed {
    pub now: WallTime,
    pub news: Vec<(Now, TapeNews)>,
    /// Each with when it arrived.
    pub handed_over: Vec<(Batch, WallTime)>,
}

#[derive(Clone, Debug)]
pub struct Habits {
    /// From one proposal to the next.
    pub delay: RangeInclusive<Duration>,
    /// The share of proposals that take as long as a change of leader.
    pub slow_share: f64,
    /// For how long nodes keep blocks. One that is farther behind starts from a checkpoint.
    pub retention: Duration,
    /// Clerks look for chains from before the tape. One that skips its first opening would pass for such a chain.
    pub inherits: bool,
}

impl Habits {
    pub const PROMPT: Self = Self {
        delay: Duration::ZERO..=Duration::ZERO,
        slow_share: 0.0,
        retention: Duration::from_secs(150),
        inherits: true,
    };
}

pub struct Tape {
    /// How fast a replica fetches the batches that its stream lacks.
    pub fetched_bytes_per_s: f64,
    consensus: Consensus,
    reel: Reel,
    copies: Copies,
}

impl Tape {
    pub fn new(roster: &Roster, habits: Habits, seed: u64) -> Self {
        Self {
            fetched_bytes_per_s: 500_000.0,
            reel: Reel::new(Ledger::genesis(roster), habits.retention),
            consensus: Consensus::new(habits, seed),
            copies: Copies::default(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        self.reel.ledger()
    }

    /// Every block from `number` on, with its batches.
    pub fn blocks_from(&self, number: u64) -> impl Iterator<Item = (&Block, Vec<Placed>)> {
        self.reel.blocks_from(number)
    }

    /// Call it whenever a node's process begins.
    pub fn handle_start(&mut self, node: NodeId) {
        self.consensus.forget(node);
        self.copies.handle_start(node);
    }

    /// The node's disk has been put back to how it was at `time`.
    pub fn roll_back(&mut self, node: NodeId, time: Instant) {
        self.copies.cut(node, self.reel.length_at(time));
    }

    /// Whether every disk that had any of it has been lost.
    pub fn is_lost(&self) -> bool {
        self.reel.len() > 0 && self.copies.are_empty()
    }

    /// No node keeps any block that has been made so far.
    pub fn retire_all(&mut self) {
        self.reel.retire_all();
    }

    /// Call it at least every 50 ms. If it returns true, give each node its [`Self::news_for`].
    pub fn step(&mut self, now: Instant, venue: &mut impl Venue) -> bool {
        let voters = self.consensus.step(now, venue, &mut self.reel, &self.copies);
        self.copies.step(now, venue, &self.reel, &voters, self.fetched_bytes_per_s)
    }

    /// Takes a stretch that real clerks have made. They then call [`Self::spread`] in place of [`Self::step`].
    pub fn append(&mut self, now: Instant, certified: Certified, batches: Vec<Batch>) {
        let batches = HashMap::<_, _>::from_iter(batches.into_iter().map(|it| (it.hash(), it)));
        self.reel.append(now, certified, |entry| batches[&entry.hash].clone());
    }

    /// Brings the stretches to the nodes. The `voters` have the last one already.
    pub fn spread(&mut self, now: Instant, venue: &impl Venue, voters: &[NodeId]) -> bool {
        self.copies.step(now, venue, &self.reel, voters, self.fetched_bytes_per_s)
    }

    /// How many stretches the node has.
    pub fn stretches_at(&self, node: NodeId) -> usize {
        self.copies.length(node)
    }

    /// What the node has learned in the last step.
    pub fn news_for(&self, node: NodeId) -> impl Iterator<Item = &Final> {
        self.copies.news_for(node, &self.reel)
    }
}

fn reaches(venue: &impl Venue, a: NodeId, b: NodeId) -> bool {
    a == b || venue.passes(a, b) && venue.passes(b, a)
}
