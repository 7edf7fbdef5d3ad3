//! Gets a finding for every member: from its panel where it can, and by a survey of its own where not.

mod chase;
mod draw;
mod duty;
mod exits;
mod gate;
mod inquest;
mod schedule;
mod tally;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use draw::Block;
pub use draw::{Draw, PANEL_SIZE};
use duty::{Duties, Reason};
use exits::Exits;
use inquest::Inquest;
use schedule::Round;
use tally::{Decision, Tally};

use crate::defence::Defences;
use crate::note::{MAX_VOTES, Note, Vote};
use crate::prober::Query;
use crate::survey::could_share_a_link;
use crate::{Beacon, Defence, Finding, Proof};

/// The ranks that send their votes to a newcomer unasked.
const GREETING_RANKS: usize = 20;

pub(crate) enum Event {
    /// `None` withdraws a finding: the member has left or moved, or is waited for.
    Finding(NodeId, Option<Finding>),
    Note(NodeId, Vec<u8>),
    Probe {
        survey: u32,
        query: Query,
        patience: Duration,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Status {
    #[default]
    Open,
    /// The panel disagrees, or cannot see. The member is served late until it, or this node, finds more.
    Disputed,
    Proven,
    Placed,
    /// Settled by the venue file or the address itself, whatever anyone votes.
    Given,
}

#[derive(Clone, Copy, Default)]
struct Seat {
    finding: Option<Finding>,
    status: Status,
}

pub(crate) struct Panels {
    me: NodeId,
    roster: Arc<Roster>,
    draw: Draw,
    seats: Vec<Seat>,
    /// Sorted.
    by_address: Vec<(Ipv4Addr, NodeId)>,
    tallies: FxHashMap<Block, Tally>,
    /// For the members on whose panels this node sits.
    inquests: FxHashMap<NodeId, Inquest>,
    exits: Exits,
    rounds: Vec<Round>,
    /// When the latest round ends, and the share of a gate's budget that it takes.
    tracing: (Instant, f64),
    /// Most of the open blocks are pinned, and so have their subnets surveyed.
    surveys_subnets: bool,
    /// Blocks with a member that has no finding, and when to stop waiting for their panels.
    open: FxHashMap<Block, Instant>,
    /// The blocks on whose panels this node sits, with its rank.
    sittings: Vec<(Block, usize)>,
    duties: Duties,
    chase_at: Instant,
    chase_gap: Duration,
    answered: FxHashSet<NodeId>,
    answered_since: Instant,
    rng: ChaCha8Rng,
    /// With no panels, what each member has found for this node. It only informs the operator.
    told: BTreeMap<NodeId, Finding>,
    knows_something: bool,
    disputed: usize,
    pub peers_up: usize,
    pub fair: bool,
    pub defences: Defences,
    pub events: VecDeque<Event>,
}

impl Panels {
    /// It knows no member until `set_roster`.
    pub fn new(me: NodeId, roster: Arc<Roster>, rng: ChaCha8Rng, now: Instant) -> Self {
        Self {
            me,
            draw: Draw::new(&roster),
            roster,
            seats: Vec::new(),
            by_address: Vec::new(),
            tallies: FxHashMap::default(),
            inquests: FxHashMap::default(),
            exits: Exits::default(),
            rounds: Vec::new(),
            tracing: (now, 0.0),
            surveys_subnets: false,
            open: FxHashMap::default(),
            sittings: Vec::new(),
            duties: Duties::new(now),
            chase_at: Instant::NEVER,
            chase_gap: Duration::ZERO,
            answered: FxHashSet::default(),
            answered_since: now,
            rng,
            told: BTreeMap::new(),
            knows_something: false,
            disputed: 0,
            peers_up: 0,
            fair: false,
            defences: Defences::default(),
            events: VecDeque::new(),
        }
    }

    /// `known` gives what an earlier run had found for a member that is new to this one.
    pub fn set_roster(
        &mut self,
        now: Instant,
        roster: Arc<Roster>,
        known: impl Fn(NodeId) -> Option<(Finding, Status)>,
    ) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        let first = self.seats.is_empty();
        let address_in = |roster: &Roster, id| roster.member(id).map(|member| *member.address.ip());
        let is_kept = |id| {
            let address = address_in(&old, id).filter(|&it| !first && Some(it) == address_in(&roster, id));
            address.is_some() && old.note_on(id) == roster.note_on(id)
        };
        self.seats.resize(self.seats.len().max(roster.id_limit()), Seat::default());
        let is_gone = |&(_, id): &(_, NodeId)| !is_kept(id);
        for (address, id) in self.by_address.extract_if(.., |entry| is_gone(entry)) {
            self.disputed -=
                usize::from(std::mem::take(&mut self.seats[id.index()]).status == Status::Disputed);
            self.inquests.remove(&id);
            self.duties.forget(address);
            self.events.push_back(Event::Finding(id, None));
        }
        let arrivals: Vec<_> =
            roster.members().filter(|it| !is_kept(it.id)).map(|it| (*it.address.ip(), it.id)).collect();
        self.by_address.extend(&arrivals);
        self.by_address.sort();

        let mut new_blocks = BTreeSet::new();
        for (address, id) in arrivals {
            match self.given(id, address).map(|proof| (Finding::bare(proof), Status::Given)).or(known(id)) {
                Some((finding, status)) => self.accept(id, finding, status),
                None => {
                    self.events.push_back(Event::Finding(id, None));
                    new_blocks.insert(Block::of(address));
                }
            }
        }
        if !first {
            self.draw = Draw::new(&roster);
        }
        let blocks = self.by_address.chunk_by(|a, b| Block::of(a.0) == Block::of(b.0));
        let rank_in = |block| Some((block, self.draw.panel(block).rank(self.me)?));
        self.sittings = blocks.filter_map(|members| rank_in(Block::of(members[0].0))).collect();
        self.open_blocks(now, new_blocks);
    }

    fn given(&self, id: NodeId, address: Ipv4Addr) -> Option<Proof> {
        let own_address = self.roster.member(self.me).map(|me| *me.address.ip());
        let landmark = self.roster.note_on(id).and_then(|note| note.landmarks.first());
        match landmark {
            _ if address.is_loopback() || (id != self.me && own_address == Some(address)) => {
                Some(Proof::OnLink)
            }
            landmark => landmark.map(|&address| Proof::Landmark(Beacon { address, echo: true })),
        }
    }

    /// The later ranks survey only if those before them have not made a quorum.
    fn open_blocks(&mut self, now: Instant, blocks: BTreeSet<Block>) {
        if !self.draw.has_panels() {
            self.open.extend(blocks.into_iter().map(|block| (block, now)));
            self.chase_at = now;
            return;
        }
        let has_gate = |block: Block| self.members_of(block).iter().any(|&(_, id)| self.needs_a_gate(id));
        let (traced, pinned): (Vec<_>, Vec<_>) = blocks.into_iter().partition(|&block| has_gate(block));
        self.surveys_subnets = pinned.len() > traced.len() || (self.surveys_subnets && !self.open.is_empty());
        self.chase_gap = Duration::from_secs(2);
        if !pinned.is_empty() {
            let turn = schedule::turn_for(pinned.len());
            for &block in &pinned {
                self.open.insert(block, now + schedule::patience_for(pinned.len()));
                if let Some(rank) = self.draw.panel(block).rank(self.me) {
                    self.plan_vote(now, Reason::Vote, block, rank, turn);
                }
            }
            self.chase_gap = self.chase_gap.max(turn * 2);
            self.chase_at = self.chase_at.min(now + turn * 12 + Duration::from_secs(6));
        }
        self.open.extend(traced.iter().map(|&block| (block, Instant::NEVER)));
        self.start_round(now, Round { at: now, number: 0, blocks: traced });
    }

    fn members_in(&self, first: Ipv4Addr, last: Ipv4Addr) -> std::ops::Range<usize> {
        let place = |test: &dyn Fn(Ipv4Addr) -> bool| self.by_address.partition_point(|entry| test(entry.0));
        place(&|address| address < first)..place(&|address| address <= last)
    }

    fn members_of(&self, block: Block) -> &[(Ipv4Addr, NodeId)] {
        &self.by_address[self.members_in(block.first(), block.last())]
    }

    fn accept(&mut self, id: NodeId, finding: Finding, status: Status) {
        self.knows_something |= status != Status::Given;
        let seat = &mut self.seats[id.index()];
        self.disputed += usize::from(status == Status::Disputed);
        self.disputed -= usize::from(std::mem::replace(&mut seat.status, status) == Status::Disputed);
        if seat.finding.replace(finding) != Some(finding) {
            self.events.push_back(Event::Finding(id, Some(finding)));
        }
    }

    pub fn finding(&self, id: NodeId) -> Option<(Finding, Status)> {
        let seat = self.seats.get(id.index())?;
        Some((seat.finding?, seat.status))
    }

    /// The commonest of the findings that members have made alone for this node.
    pub fn told(&self) -> Option<Finding> {
        let remote = self.told.values().filter(|finding| finding.proof != Proof::OnLink);
        remote
            .max_by_key(|finding| self.told.values().filter(|it| it.proof == finding.proof).count())
            .copied()
    }

    pub fn handle_vote(&mut self, now: Instant, voter: NodeId, vote: Vote) {
        let block = Block::of(vote.first);
        if vote.first > vote.last || Block::of(vote.last) != block {
            return;
        }
        let members = self.members_in(vote.first, vote.last);
        if !self.draw.has_panels() && self.by_address[members.clone()].iter().any(|it| it.1 == self.me) {
            self.told.insert(voter, vote.finding);
        }
        let voter_address = self.roster.member(voter).map(|it| *it.address.ip());
        if vote.finding.proof == Proof::OnLink
            && !voter_address.is_some_and(|it| could_share_a_link(it, vote.first))
        {
            return;
        }
        let is_news = |seat: Seat| match (seat.status, seat.finding) {
            (Status::Given, _) => false,
            (Status::Placed, Some(it)) => (it.proof, it.router) != (vote.finding.proof, vote.finding.router),
            _ => true,
        };
        let covered = &self.by_address[members.clone()];
        if !covered.iter().any(|&(_, id)| is_news(self.seats[id.index()]))
            || matches!(vote.finding.proof, Proof::Landmark(_))
        {
            return;
        }
        let panel = self.draw.panel(block);
        if panel.rank(voter).is_none() {
            return;
        }
        let tally = self.tallies.entry(block).or_default();
        tally.add(voter, vote);
        let is_quorum = |ranks| !self.defences.has(Defence::Quorum) || self.draw.is_quorum(ranks);
        let decide =
            |&(address, id): &(_, NodeId)| (id, tally.decide(panel, address, vote.finding, is_quorum));
        let decisions: smallvec::SmallVec<[_; 4]> = covered.iter().map(decide).collect();
        let mut placed = false;
        for (id, decision) in decisions {
            placed |= matches!(decision, Decision::Placed(_));
            self.apply(now, block, id, decision);
        }
        if placed
            && self.members_of(block).iter().all(|(_, id)| self.seats[id.index()].status >= Status::Placed)
        {
            self.tallies.remove(&block);
            self.open.remove(&block);
            if self.open.is_empty() {
                self.tallies.shrink_to_fit();
                self.open.shrink_to_fit();
            }
        }
    }

    fn apply(&mut self, now: Instant, block: Block, id: NodeId, decision: Decision) {
        let Seat { finding: held, status } = self.seats[id.index()];
        let is_local =
            |finding: Finding| matches!(finding.proof, Proof::OnLink | Proof::InTown | Proof::Nothing);
        match decision {
            _ if status == Status::Given => {}
            // Being on the voters' link, or hidden from them, says nothing of the way from here.
            Decision::Placed(finding) | Decision::Proven(finding) if is_local(finding) => {
                self.dispute(now, block, id)
            }
            Decision::Placed(finding) => self.accept(id, finding, Status::Placed),
            Decision::Proven(finding)
                if status < Status::Proven || held.map(|it| it.proof) != Some(finding.proof) =>
            {
                self.accept(id, finding, Status::Proven);
            }
            Decision::Disputed => self.dispute(now, block, id),
            Decision::Proven(_) | Decision::Open => {}
        }
    }

    /// A liar can split its own panel, so a dispute must not hold up the venue's start.
    fn dispute(&mut self, now: Instant, block: Block, id: NodeId) {
        if self.seats[id.index()].status == Status::Open && id != self.me {
            self.accept(id, Finding::bare(Proof::Nothing), Status::Disputed);
            // A last few votes may still be on their way.
            let soon = now + Duration::from_secs(2);
            self.open.entry(block).and_modify(|until| *until = soon.min(*until));
            self.chase_at = self.chase_at.min(soon);
        }
    }

    /// Disputed members that this node is about to survey alone.
    pub fn awaits_own_survey(&self) -> bool {
        self.disputed > 0 && self.duties.has_lone_surveys()
    }

    /// A member that has just started gets this node's votes, and word that this node is fair.
    pub fn handle_peer_up(&mut self, peer: NodeId) {
        self.peers_up = (self.peers_up + 1).min(self.by_address.len());
        // At a cold start every member comes up before there is anything to tell it.
        let votes = if self.knows_something { self.vouched(GREETING_RANKS) } else { Vec::new() };
        if self.fair || !votes.is_empty() {
            self.send_votes(&[peer], &votes);
        }
        self.share_ways_again(peer);
    }

    pub fn handle_ask(&mut self, now: Instant, peer: NodeId) {
        if now >= self.answered_since + Duration::from_secs(2) {
            (self.answered, self.answered_since) = (FxHashSet::default(), now);
        }
        if self.answered.insert(peer) {
            self.send_votes(&[peer], &self.vouched(PANEL_SIZE));
            self.share_ways_again(peer);
        }
    }

    /// What a quorum has told this node is as good as a survey of its own, so it vouches for both.
    fn vouched(&self, ranks: usize) -> Vec<Vote> {
        let mut votes: Vec<Vote> = Vec::new();
        for &(block, _) in self.sittings.iter().filter(|&&(_, rank)| rank < ranks) {
            for &(address, id) in self.members_of(block) {
                // What this node found alone, far upstream, holds only for its own way there.
                let is_own = |it: Finding| matches!(it.proof, Proof::Upstream(..)) && self.needs_a_gate(id);
                let accepted =
                    self.finding(id).filter(|&(it, status)| status == Status::Placed && !is_own(it));
                let proven = self.finding(id).filter(|&(_, status)| status == Status::Proven);
                let own = self.duties.cast_for(address);
                let Some(finding) = accepted.map(|it| it.0).or(own).or(proven.map(|it| it.0)) else {
                    continue;
                };
                let same_subnet = |vote: &&mut Vote| {
                    let has_gateway =
                        matches!(finding.proof, Proof::LastRouter(it) if Block::of(it.address) == block);
                    has_gateway && vote.finding == finding && Block::of(vote.first) == block
                };
                match votes.last_mut().filter(same_subnet) {
                    Some(vote) => vote.last = address,
                    None => votes.push(Vote { first: address, last: address, finding }),
                }
            }
        }
        votes
    }

    fn send_votes(&mut self, peers: &[NodeId], votes: &[Vote]) {
        for votes in votes.chunks(MAX_VOTES).chain(votes.is_empty().then_some(votes)) {
            let note = Note::Votes { fair: self.fair, votes: votes.to_vec() }.encode();
            let others = peers.iter().filter(|&&peer| peer != self.me);
            self.events.extend(others.map(|&peer| Event::Note(peer, note.clone())));
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(index) = self.rounds.iter().position(|round| round.at <= now) {
            let round = self.rounds.swap_remove(index);
            self.start_round(now, round);
        }
        if now >= self.chase_at {
            self.chase(now);
        }
        self.do_duties(now);
    }

    pub fn poll_timeout(&self) -> Instant {
        self.rounds
            .iter()
            .map(|round| round.at)
            .fold(self.chase_at.min(self.duties.poll_timeout()), Instant::min)
    }
}
