//! Gets a finding for every member: from its panel where it can, and by a survey of its own where not.

mod cover;
mod draw;
mod duty;
mod own_link;
mod tally;
mod votes;

use std::collections::{BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::probe::Query;
use evencast_types::{Instant, NodeId, Roster};
use ipnet::Ipv4Net;
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use draw::Block;
pub use draw::{Draw, PANEL_SIZE};
use duty::Duties;
use own_link::is_lone_guess;
use tally::Tally;

use crate::Proof;
use crate::defence::Defences;
use crate::finding::Finding;

pub(crate) enum Event {
    /// The member's finding has changed, or it has left or moved.
    Finding(NodeId),
    Note(NodeId, Vec<u8>),
    Probe {
        survey: u32,
        query: Query,
        patience: Duration,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Status {
    #[default]
    Open,
    /// The panel cannot place it. It is served late until the panel, or this node, finds more.
    Disputed,
    /// It can be credited, and more votes may still add to that.
    Proven,
    Placed,
    /// Settled by the address itself, whatever anyone votes.
    Given,
}

#[derive(Clone, Default)]
struct Seat {
    /// Neighbours share one.
    finding: Option<Arc<Finding>>,
    status: Status,
}

pub(crate) struct Panels {
    me: NodeId,
    roster: Arc<Roster>,
    own_subnet: Option<Ipv4Net>,
    /// Members of other blocks that only the netmask puts on this host's link.
    guessed: FxHashSet<NodeId>,
    draw: Draw,
    seats: Vec<Seat>,
    /// The members whose sites are not listed, in order.
    by_address: Vec<(Ipv4Addr, NodeId)>,
    tallies: FxHashMap<Block, Tally>,
    /// Blocks with a member that is not placed, and when to stop waiting for their panels.
    open: FxHashMap<Block, Instant>,
    opened_at: Instant,
    /// Members whose panels are hunting for replies in a flood, or testing for one.
    hunted: FxHashSet<NodeId>,
    /// Members that go by this node's own survey, with the beacons that their panels have named.
    unsure: FxHashMap<NodeId, Option<Finding>>,
    /// Those of them that it has yet to survey.
    awaited: FxHashSet<NodeId>,
    /// The blocks on whose panels this node sits, with its rank.
    sittings: Vec<(Block, usize)>,
    duties: Duties,
    chase_at: Instant,
    chase_gap: Duration,
    answered: FxHashSet<NodeId>,
    answered_since: Instant,
    rng: ChaCha8Rng,
    knows_something: bool,
    peers_up: usize,
    blocks: usize,
    pub fair: bool,
    pub defences: Defences,
    pub events: VecDeque<Event>,
}

/// What follows from the addresses alone.
pub(crate) fn given(roster: &Roster, own: Ipv4Addr, id: NodeId) -> Option<Finding> {
    let address = *roster.member(id)?.address.ip();
    (address.is_loopback() || address == own).then(|| Finding::bare(Proof::OnLink))
}

impl Panels {
    /// It knows no member until `set_roster`.
    pub fn new(me: NodeId, roster: Arc<Roster>, rng: ChaCha8Rng, now: Instant) -> Self {
        Self {
            me,
            draw: Draw::new(&roster),
            roster,
            own_subnet: None,
            guessed: FxHashSet::default(),
            seats: Vec::new(),
            by_address: Vec::new(),
            tallies: FxHashMap::default(),
            open: FxHashMap::default(),
            opened_at: now,
            hunted: FxHashSet::default(),
            unsure: FxHashMap::default(),
            awaited: FxHashSet::default(),
            sittings: Vec::new(),
            duties: Duties::new(now),
            chase_at: Instant::NEVER,
            chase_gap: Duration::ZERO,
            answered: FxHashSet::default(),
            answered_since: now,
            rng,
            knows_something: false,
            peers_up: 0,
            blocks: 0,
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
        mut known: impl FnMut(NodeId) -> Option<Finding>,
    ) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        let first = self.seats.is_empty();
        let address_in = |roster: &Roster, id| roster.member(id).map(|member| *member.address.ip());
        let is_kept = |id| {
            let address = address_in(&old, id).filter(|&it| !first && Some(it) == address_in(&roster, id));
            address.is_some() && old.note_on(id) == roster.note_on(id)
        };
        self.seats.resize(self.seats.len().max(roster.id_limit()), Seat::default());
        for (address, id) in self.by_address.extract_if(.., |entry| !is_kept(entry.1)) {
            self.seats[id.index()] = Seat::default();
            self.unsure.remove(&id);
            self.awaited.remove(&id);
            self.hunted.remove(&id);
            self.guessed.remove(&id);
            // Other members of the block are asked for again if they need it.
            self.tallies.remove(&Block::of(address));
            self.duties.forget(address);
            self.events.push_back(Event::Finding(id));
        }
        let arrivals: Vec<_> = roster
            .members()
            .filter(|it| !is_kept(it.id) && roster.site(it.id).is_none())
            .map(|it| (*it.address.ip(), it.id))
            .collect();
        self.by_address.extend(&arrivals);
        self.by_address.sort();

        let mut new_blocks = BTreeSet::new();
        for (address, id) in arrivals {
            let own = address_in(&roster, self.me).filter(|_| id != self.me).unwrap_or(Ipv4Addr::UNSPECIFIED);
            // An earlier run may have ended before it had tested its guess.
            let known = known(id).filter(|it| !is_lone_guess(it) || Block::of(address) == Block::of(own));
            match (given(&roster, own, id), known) {
                (Some(finding), _) => self.accept(id, finding, Status::Given),
                (None, Some(finding)) => self.accept(id, finding, Status::Placed),
                (None, None) => {
                    // An earlier vote may span its address, and did not check it.
                    self.tallies.remove(&Block::of(address));
                    self.duties.forget(address);
                    self.events.push_back(Event::Finding(id));
                    new_blocks.insert(Block::of(address));
                    self.guess(address, id);
                }
            }
        }
        if !first {
            self.draw = Draw::new(&roster);
        }
        let blocks = self.by_address.chunk_by(|a, b| Block::of(a.0) == Block::of(b.0));
        self.blocks = blocks.clone().count();
        let rank_in = |block| Some((block, self.draw.panel(block).rank(self.me)?));
        self.sittings = blocks.filter_map(|members| rank_in(Block::of(members[0].0))).collect();
        self.opened_at = now;
        self.open_blocks(now, new_blocks);
    }

    fn members_in(&self, first: Ipv4Addr, last: Ipv4Addr) -> std::ops::Range<usize> {
        let place = |test: &dyn Fn(Ipv4Addr) -> bool| self.by_address.partition_point(|entry| test(entry.0));
        place(&|address| address < first)..place(&|address| address <= last)
    }

    fn members_of(&self, block: Block) -> &[(Ipv4Addr, NodeId)] {
        &self.by_address[self.members_in(block.first(), block.last())]
    }

    fn status(&self, id: NodeId) -> Status {
        self.seats[id.index()].status
    }

    fn accept(&mut self, id: NodeId, finding: Finding, status: Status) {
        self.knows_something |= status != Status::Given;
        self.guessed.remove(&id);
        let Some(member) = self.roster.member(id) else { return };
        let neighbours = self.members_of(Block::of(*member.address.ip())).iter();
        let shared =
            neighbours.filter_map(|it| self.seats[it.1.index()].finding.as_ref()).find(|it| ***it == finding);
        let finding = Some(shared.cloned().unwrap_or_else(|| Arc::new(finding)));
        let old = std::mem::replace(&mut self.seats[id.index()], Seat { finding: finding.clone(), status });
        if old.finding != finding {
            self.events.push_back(Event::Finding(id));
        }
    }

    pub fn finding(&self, id: NodeId) -> Option<(&Finding, Status)> {
        let seat = self.seats.get(id.index())?;
        Some((seat.finding.as_deref()?, seat.status))
    }

    /// Surveys of many blocks are still under way, here and so probably everywhere.
    pub fn are_busy(&self) -> bool {
        if self.draw.is_tiny() { self.duties.is_surveying() } else { self.open.len() * 8 > self.blocks }
    }

    pub fn is_surveying(&self) -> bool {
        self.duties.is_surveying()
    }

    /// So many members lie behind silent routers that the node cannot say that it is fair until their panels have done.
    pub fn are_hunting(&self) -> bool {
        self.hunted.len() * 200 > self.roster.ids().len()
    }

    /// Some members are not credited until this node has surveyed them itself.
    pub fn await_own_surveys(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if now >= self.chase_at {
            self.chase(now);
        }
        self.do_duties(now);
    }

    pub fn poll_timeout(&self) -> Instant {
        self.chase_at.min(self.duties.poll_timeout())
    }
}
