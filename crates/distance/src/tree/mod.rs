//! The anchors that stand in for the peers, the hops before them, and the credit that each peer earns.

mod branches;
mod credit;
mod gauge;
mod neighbours;
mod probing;
mod samples;
mod sweep;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use evencast_types::{Instant, NodeId, PrefixNote, Roster};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use branches::{Branches, Flow, Range};
pub(crate) use credit::Progress;
use gauge::{Gauge, Guard};
pub(crate) use probing::Errand;
use probing::Turns;
use sweep::Sweep;

use crate::defence::Defences;
use crate::{Beacon, Finding, Proof};

type HopId = u32;

/// Peers whose findings have the same key share a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Key {
    address: Ipv4Addr,
    /// The parent, where the address alone could be anyone's.
    within: Option<Ipv4Addr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    /// Known only as the hop before an anchor, or as the deepest proven one.
    Upstream,
    Unbacked,
    Last,
    Landmark,
}

/// What has been measured at a hop, all of which outlives a restart.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Measured {
    gauge: Option<Gauge>,
    guard: Guard,
    /// Only on a hop that leads a group.
    branches: Branches,
    /// Over all flows to this hop.
    range: Range,
    flows: u16,
}

struct Hop {
    key: Key,
    role: Role,
    beacon: Beacon,
    /// What it reports expired probes from.
    address: Option<Ipv4Addr>,
    parent: Option<HopId>,
    children: SmallVec<[HopId; 2]>,
    peers: SmallVec<[NodeId; 8]>,
    measured: Measured,
    /// It has answered since this node started.
    heard: bool,
    turns: Turns,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    hop: Option<HopId>,
    timed_at: HopId,
    flow: Flow,
    progress: Progress,
    /// The venue credits only what it vouches for, and has not vouched for this peer.
    barred: bool,
    /// The most that is credited for its last link, as a round trip. `None` if its subnet is not pinned.
    link_us: Option<i32>,
    has_gate: bool,
    /// The router one hop past its gate.
    next: Option<Ipv4Addr>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedTree {
    hops: Vec<(Key, Measured)>,
    flows: Vec<(NodeId, Flow)>,
    census: Census,
}

/// What all of this node's paths together say about ECMP.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Census {
    /// Random flows that matched their beacon's.
    agreeing: u32,
    unequal_groups: u32,
    widest_us: i32,
    /// So many agreed that a path is taken to have one branch until it shows another.
    presumes_equal: bool,
}

pub(crate) struct Tree {
    me: NodeId,
    roster: Arc<Roster>,
    hops: Vec<Hop>,
    by_key: FxHashMap<Key, HopId>,
    peers: Vec<Peer>,
    /// Apart from the rest, since every burst reads it.
    credits_us: Vec<u32>,
    /// How many peers are at each stage of [`Progress`].
    counts: [usize; 6],
    census: Census,
    census_probes: u32,
    /// Peers whose credit a route change has just moved, and when the last was.
    moved: (usize, Instant),
    sweep: Sweep,
    rng: ChaCha8Rng,
    pub revision: u64,
    pub defences: Defences,
}

impl Tree {
    pub fn new(me: NodeId, roster: Arc<Roster>, rng: ChaCha8Rng, now: Instant) -> Self {
        let mut tree = Self {
            me,
            roster: roster.clone(),
            hops: Vec::new(),
            by_key: FxHashMap::default(),
            peers: Vec::new(),
            credits_us: Vec::new(),
            counts: [0; 6],
            census: Census::default(),
            census_probes: 0,
            moved: (0, now),
            sweep: Sweep::new(now),
            rng,
            revision: 0,
            defences: Defences::default(),
        };
        tree.set_roster(roster);
        tree
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        let added = roster.id_limit().saturating_sub(self.peers.len());
        self.counts[Progress::Absent as usize] += added;
        self.peers.resize(self.peers.len() + added, Peer::default());
        self.credits_us.resize(self.peers.len(), credit::NONE);
        for member in roster.members() {
            let is_vouched_for = |note: &PrefixNote| note.pinned || !note.landmarks.is_empty();
            let (note, peer) = (roster.note_on(member.id), &mut self.peers[member.id.index()]);
            peer.barred = roster.rules().pinned_only && !note.is_some_and(is_vouched_for);
            let link =
                note.filter(|it| it.pinned).map(|it| it.last_link.unwrap_or(roster.rules().max_last_link));
            peer.link_us = link.map(|link| 2 * link.as_micros().min(1_000_000) as i32);
            // Another port may be another branch.
            if old.member(member.id).is_some_and(|before| before.address != member.address) {
                self.peers[member.id.index()].flow = Flow::default();
                self.refresh_peer(member.id);
            }
        }
        if old.member(self.me).map(|me| me.address) != roster.member(self.me).map(|me| me.address) {
            self.peers.iter_mut().for_each(|peer| peer.flow = Flow::default());
            self.refresh_all();
        } else if old.rules() != roster.rules() || old.prefixes() != roster.prefixes() {
            self.refresh_all();
        }
    }

    fn hop(&self, id: HopId) -> &Hop {
        &self.hops[id as usize]
    }

    fn hop_mut(&mut self, id: HopId) -> &mut Hop {
        &mut self.hops[id as usize]
    }

    /// The hop whose branches this one shares.
    fn leader(&self, id: HopId) -> HopId {
        self.hop(id).parent.unwrap_or(id)
    }

    pub fn set_finding(&mut self, now: Instant, id: NodeId, finding: Option<Finding>) {
        let hop = finding.and_then(|finding| self.anchor_for(now, finding));
        let peer = &mut self.peers[id.index()];
        (peer.has_gate, peer.next) = match finding.map(|finding| finding.proof) {
            Some(Proof::Gate { next, .. }) => (true, next),
            _ => (false, None),
        };
        let old = std::mem::replace(&mut self.peers[id.index()].hop, hop);
        if old != hop {
            self.peers[id.index()].flow = Flow::default();
            if let Some(hop) = hop {
                self.hop_mut(hop).peers.push(id);
            }
            if let Some(old) = old {
                self.hop_mut(old).peers.retain(|peer| *peer != id);
                self.retire_if_unused(old);
            }
        } else if let Some((hop, beacon)) = hop.zip(finding.and_then(|finding| finding.proof.beacon())) {
            self.replace_beacon(hop, beacon);
        }
        match (hop, finding) {
            _ if id == self.me => self.refresh_all(),
            (Some(hop), _) if self.hop(hop).peers.len() == 1 => self.refresh_group(hop),
            (Some(_), _) => self.refresh_peer(id),
            (None, Some(finding)) => self.publish(
                id,
                matches!(finding.proof, Proof::OnLink | Proof::InTown).then_some(0),
                Progress::Done,
            ),
            (None, None) if self.roster.member(id).is_some() => self.publish(id, None, Progress::Waiting),
            (None, None) => self.publish(id, None, Progress::Absent),
        }
    }

    /// A subnet has been renumbered, so the old address may now be a host's.
    fn replace_beacon(&mut self, id: HopId, beacon: Beacon) {
        let hop = &mut self.hops[id as usize];
        if hop.beacon.address != beacon.address {
            hop.beacon = beacon;
            // The new flow may take another ECMP branch. The floor stays, so that can only make a peer late.
            (hop.measured.range, hop.measured.flows, hop.turns.misses) = (Range::default(), 0, 0);
            hop.peers.iter().for_each(|peer| self.peers[peer.index()].flow = Flow::default());
            self.refresh(id);
        }
    }

    fn anchor_for(&mut self, now: Instant, finding: Finding) -> Option<HopId> {
        let beacon = finding.proof.beacon()?;
        // Private addresses repeat from one provider to the next.
        let is_ambiguous = |address: Ipv4Addr| address.is_private() && !beacon.address.is_private();
        let (role, parent) = match finding.proof {
            Proof::Unbacked { parent, .. } => (Role::Unbacked, Some(parent)),
            Proof::LastRouter(_) => (Role::Last, finding.parent),
            Proof::Landmark(_) => (Role::Landmark, None),
            Proof::Gate { .. } => (Role::Upstream, None),
            _ => (Role::Upstream, finding.parent),
        };
        let address = finding.router.filter(|&router| parent.is_some() || !is_ambiguous(router));
        let needs_parent = role == Role::Unbacked || address.is_some_and(is_ambiguous);
        let key = Key { address: address.unwrap_or(beacon.address), within: parent.filter(|_| needs_parent) };
        let is_gate = matches!(finding.proof, Proof::Gate { .. });
        let id = self.find_or_add(now, key, beacon, finding.router.or(is_gate.then_some(beacon.address)));
        if role > self.hop(id).role {
            let hop = self.hop_mut(id);
            if hop.measured.gauge.is_none() {
                hop.beacon = beacon;
            }
            hop.role = role;
        }
        if let Some(address) = parent.filter(|&it| !is_ambiguous(it) && self.hop(id).parent.is_none()) {
            let key = Key { address, within: None };
            let parent = self.find_or_add(now, key, Beacon { address, echo: true }, Some(address));
            // Members who see a link from opposite ends must not make a loop of it.
            if std::iter::successors(Some(parent), |&it| self.hop(it).parent).all(|it| it != id) {
                self.hop_mut(id).parent = Some(parent);
                self.hop_mut(parent).children.push(id);
            }
        }
        Some(id)
    }

    fn find_or_add(&mut self, now: Instant, key: Key, beacon: Beacon, address: Option<Ipv4Addr>) -> HopId {
        if let Some(&id) = self.by_key.get(&key) {
            return id;
        }
        let id = self.hops.len() as HopId;
        self.hops.push(Hop {
            key,
            role: Role::Upstream,
            beacon,
            address,
            parent: None,
            children: SmallVec::new(),
            peers: SmallVec::new(),
            measured: Measured::default(),

            heard: false,
            turns: Turns::new(self.rng.random()),
        });
        self.by_key.insert(key, id);
        self.sweep.insert(now, self.rng.random(), id);
        id
    }

    /// Its slot is not used again, since probes for it may still be in flight.
    fn retire_if_unused(&mut self, id: HopId) {
        let hop = self.hop_mut(id);
        if hop.peers.is_empty() && hop.children.is_empty() {
            let (key, parent) = (hop.key, hop.parent.take());
            self.by_key.remove(&key);
            self.sweep.remove(id);
            if let Some(parent) = parent {
                self.hop_mut(parent).children.retain(|child| *child != id);
                self.refresh_group(parent);
                self.retire_if_unused(parent);
            }
        }
    }

    pub fn routers(&self) -> usize {
        self.sweep.len()
    }

    pub fn laps(&self) -> u32 {
        self.sweep.laps
    }

    /// The first turns of a young tree are two probes each, so they come more slowly.
    pub fn set_period(&mut self, now: Instant, period: Duration) {
        let slowing =
            if self.is_taking_census() && self.census_probes < self.routers() as u32 { 2 } else { 1 };
        self.sweep.set_period(now, period * slowing);
    }

    pub fn poll_timeout(&self) -> Instant {
        self.sweep.poll_timeout()
    }

    pub fn save(&self) -> SavedTree {
        let in_use = self.hops.iter().filter(|hop| !hop.peers.is_empty() || !hop.children.is_empty());
        let flows = self.roster.ids().iter().map(|&id| (id, self.peers[id.index()].flow));
        SavedTree {
            hops: in_use.map(|hop| (hop.key, hop.measured)).collect(),
            flows: flows.filter(|(_, flow)| flow.samples > 0).collect(),
            census: self.census,
        }
    }

    /// The findings must be in already. Routes may have changed since, so no hop counts until it answers.
    pub fn restore(&mut self, saved: SavedTree, is_unchanged: impl Fn(NodeId) -> bool) {
        for (key, measured) in saved.hops {
            if let Some(&id) = self.by_key.get(&key) {
                self.hop_mut(id).measured = measured;
            }
        }
        self.refresh_all();
        for (id, flow) in saved.flows.into_iter().filter(|&(id, _)| is_unchanged(id)) {
            self.peers[id.index()].flow = flow;
        }
        self.census = saved.census;
        self.census_probes = probing::CENSUS_PROBES;
        self.refresh_all();
    }
}
