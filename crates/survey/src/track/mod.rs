//! Times each peer's anchor on this node's own way there, and keeps its credit up to date.
//!
//! A subnet is first credited by the beacon that its panel named, which many subnets share. In time this
//! node traces its own way to the subnet's blind address, and the subnet moves to the anchor found there.

mod border;
mod course;
mod ebb;
mod flow;
mod ladder;
mod lopsided;
mod replies;
mod saved;
mod scouts;
mod standing;
mod steep;
#[cfg(test)]
mod tests;
mod trace;
mod trunk;
mod turns;
mod uplink;
mod volley;
mod walk;
mod way;

use std::collections::{BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::sync::Arc;

use evencast_distance::gauge::{Census, Gauge};
use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, NodeId, Roster};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use flow::Flow;
pub(crate) use saved::Measures;
use scouts::Scouts;
pub(crate) use standing::Progress;
use standing::Standings;
use turns::{Job, Turns};

use crate::defence::Defences;
use crate::finding::Finding;
use crate::note::Note;
use crate::{Door, PANEL_SIZE, Proof};

/// Ids are never used again, since probes may still be in flight for what has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct AnchorId(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct SubnetId(u32);

/// A router that has missed this many probes in a row stands in for nobody, or twice as many if it has answered before.
const MISSES_TO_LOSE: u8 = 4;

struct Anchor {
    address: Ipv4Addr,
    /// It is timed by ping, and else by probes for its first subnet's blind address that expire at it.
    is_beacon: bool,
    /// The beacon has not answered ping, so a closed port is tried.
    by_port: bool,
    /// It has answered ping, so it is pinged again after a cut.
    has_echoed: bool,
    gauge: Option<Gauge>,
    /// The gauge dates from before a restart, and no reply has borne it out.
    is_stale: bool,
    depth: Ttl,
    hops_back: u8,
    misses: u8,
    /// When its last reply came and how long that took, if it showed a fall that a standing queue in the uplink hid.
    hidden_fall: Option<(Instant, Micros)>,
    /// Its quickest reply, with no queue taken off.
    quickest: Option<Micros>,
    /// Since when its replies have been plainly slower than its floor, with no queue in the uplink to explain that.
    unexplained_since: Option<Instant>,
    ways: lopsided::Ways,
    /// The last probe expired elsewhere, as one on a branch of another length does.
    has_strayed: bool,
    /// Something behind it has moved, so it has its router's next turn.
    is_doubted: bool,
    subnets: SmallVec<[SubnetId; 4]>,
    /// The two members behind it that have answered soonest, since it last did itself.
    hearsay: SmallVec<[(Micros, NodeId); 2]>,
    /// The nearest gateway that this node has traced a way through it to.
    beyond: Option<Micros>,
    /// How much later it answers than the hops before it, if this node has looked since the route last changed.
    rise: Option<Micros>,
    scouted_at: Instant,
    /// Who last said that it had moved.
    prompter: Option<NodeId>,
}

/// This node's own way to a subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RouteToSubnet {
    Untraced,
    /// The deepest hop that passes on a probe for the blind address, and its depth.
    By(AnchorId, Ttl),
    /// The subnet hangs on this node's own router.
    Home,
    /// No hop answers, or the one before the last router does not, or there is no blind address to trace.
    Hidden,
}

/// The members that one finding covers.
struct Subnet {
    finding: Finding,
    peers: SmallVec<[NodeId; 4]>,
    beacons: SmallVec<[AnchorId; 2]>,
    way: RouteToSubnet,
    /// How many more traces are owed, because something has cast doubt on the way.
    doubts: u8,
    is_tracing: bool,
    /// A probe of a member's flow has missed the anchor since the last trace began.
    is_owed_a_trace: bool,
    /// The depth of the hop before the last router, while that is silent.
    gap: Option<Ttl>,
    /// No reply has shown that the way ends right behind its anchor.
    is_open: bool,
    /// Nothing has shown yet that this node's way passes the router that is credited.
    is_unchecked: bool,
    /// The reply to the probe that left right after the trace's latest, and its depth.
    witness: Option<(Ttl, Heard)>,
    member_traces: usize,
    /// How many traces in a row have ended in silence, short of the router that is pinged.
    shortfalls: u8,
    /// The last trace found a slower way than the one that is credited.
    was_slower: bool,
    /// Its gateway has answered from a hop farther off since the way was traced.
    has_deepened: bool,
    /// A change of route may have ended its rise.
    rise_doubted_until: Option<Instant>,
    gateway: Option<Gauge>,
    /// It did not answer the last ping.
    is_gateway_mute: bool,
    /// With no gateway to ping, the last router's report of a probe that expires at it.
    expiry: Option<Micros>,
    awaits_expiry: bool,
    /// What either showed before the way seemed to grow, and how many more asks may fail to replace that.
    former_cap: Option<(Micros, u8)>,
    /// The gateway's, or zero.
    depth: Ttl,
    looks: border::Looks,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    subnet: Option<SubnetId>,
    flow: Flow,
    /// Its own latest answer, and how often it has been asked.
    own: Option<Micros>,
    greetings: u8,
    least_own: Option<Micros>,
    /// Its answer from before the way seemed to grow, until it has been asked again.
    former_own: Option<Micros>,
    /// The round trip to the last sure hop of its own way, if that does not pass the beacon that stands in for it.
    parted_at: Option<Micros>,
    course: course::Course,
    /// It has answered sooner than its anchor then did, so it speaks for no other member.
    outruns: bool,
}

/// What a probe was sent for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Errand(Task);

#[derive(Clone, Copy, Debug)]
enum Task {
    Watch(AnchorId),
    /// A traced anchor has fallen silent, and is pinged with too little TTL to get past it.
    Rouse(AnchorId),
    Gateway(SubnetId),
    Trace(SubnetId, trace::Search),
    Climb(SubnetId, steep::Climb),
    Flow(NodeId),
    /// The flow's branch is credited already.
    FlowAgain(NodeId),
    Greet(NodeId),
    Uplink(uplink::Errand),
    /// Its number, and the probe's place in it.
    Volley(u32, usize),
    Outrun(AnchorId),
}

pub(crate) struct Tracker {
    /// A post is no member.
    me: Option<NodeId>,
    roster: Arc<Roster>,
    anchors: FxHashMap<AnchorId, Anchor>,
    subnets: FxHashMap<SubnetId, Subnet>,
    by_proof: FxHashMap<Proof, SmallVec<[SubnetId; 1]>>,
    peers: Vec<Peer>,
    /// Those whose findings have a rise.
    steep_members: usize,
    is_steep_itself: bool,
    issued: u32,
    census: Census,
    pub uplink: uplink::Uplink,
    scouts: Scouts,
    /// Traces that are due out of turn, each with the depth to start from.
    retraces: BTreeSet<(Instant, SubnetId, Ttl)>,
    pub comparisons: course::Comparisons,
    volleys: FxHashMap<u32, volley::Volley>,
    rng: ChaCha8Rng,
    pub turns: Turns,
    pub standings: Standings,
    pub defences: Defences,
    pub probes: VecDeque<(Query, Errand)>,
    pub notes: VecDeque<(NodeId, Note)>,
}

impl Anchor {
    /// Timing it then costs its router no error.
    fn is_pinged(&self) -> bool {
        self.is_beacon && !self.by_port
    }

    fn is_lost(&self) -> bool {
        self.misses >= MISSES_TO_LOSE * if self.gauge.is_some() { 2 } else { 1 }
    }

    fn live_gauge(&self) -> Option<&Gauge> {
        self.gauge.as_ref().filter(|_| !self.is_stale && !self.is_lost())
    }
}

impl Subnet {
    fn is_swallowed(&self) -> bool {
        self.finding.blind().is_some_and(|it| it.door == Door::Swallowed)
    }

    /// The round trip to its last router.
    fn cap(&self) -> Option<Micros> {
        self.gateway.map(|it| it.floor).or(self.expiry)
    }

    /// Its last router has been asked. One that has fallen silent must not hold its members late for good.
    fn count_ask(&mut self) {
        let former = self.former_cap.filter(|_| self.cap().is_none());
        self.former_cap = former.and_then(|(cap, asks)| Some((cap, asks.checked_sub(1)?)));
    }

    fn own_anchor(&self) -> Option<AnchorId> {
        if let RouteToSubnet::By(anchor, _) = self.way { Some(anchor) } else { None }
    }
}

impl Tracker {
    pub fn new(me: Option<NodeId>, roster: Arc<Roster>, rng: ChaCha8Rng, now: Instant) -> Self {
        let mut tracker = Self {
            me,
            roster: roster.clone(),
            anchors: FxHashMap::default(),
            subnets: FxHashMap::default(),
            by_proof: FxHashMap::default(),
            peers: Vec::new(),
            steep_members: 0,
            is_steep_itself: false,
            issued: 0,
            census: Census::default(),
            uplink: uplink::Uplink::default(),
            scouts: Scouts::new(now),
            retraces: BTreeSet::new(),
            comparisons: Default::default(),
            volleys: FxHashMap::default(),
            rng,
            turns: Turns::default(),
            standings: Standings::new(now),
            defences: Defences::default(),
            probes: VecDeque::new(),
            notes: VecDeque::new(),
        };
        tracker.set_roster(roster);
        tracker
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        let old = std::mem::replace(&mut self.roster, roster.clone());
        self.peers.resize(self.peers.len().max(roster.id_limit()), Peer::default());
        self.standings.resize(self.peers.len());
        let address_in = |roster: &Roster, id| roster.member(id).map(|member| member.address);
        let has_moved = |id| address_in(&old, id) != address_in(&roster, id);
        let is_all_new = self.me.is_some_and(has_moved) || old.rules() != roster.rules();
        for &id in roster.ids().iter().filter(|&&id| is_all_new || has_moved(id)) {
            // Another port may be another branch.
            self.peers[id.index()].flow = Flow::default();
        }
        self.refresh_all();
    }

    /// With no finding the member is waited for, if `is_awaited`, and else forgotten.
    pub fn set_finding(&mut self, now: Instant, id: NodeId, finding: Option<Finding>, is_awaited: bool) {
        if self.is_me(id) {
            self.uplink.parent = finding.as_ref().and_then(|it| it.hints.parent);
            self.is_steep_itself = finding.as_ref().is_some_and(Finding::is_surely_steep);
            self.refresh_all();
        }
        if self.is_me(id) || id.index() >= self.peers.len() {
            return;
        }
        let subnet = finding.map(|finding| self.subnet_for(now, finding));
        let old = self.peers[id.index()].subnet;
        if let Some((old, new)) = old.zip(subnet) {
            // Late votes may add a beacon, which is no reason to trace the way again, unless silence cut it short.
            let (old, fresh) = (&self.subnets[&old], &self.subnets[&new]);
            if fresh.way == RouteToSubnet::Untraced
                && old.gap.is_none()
                && !matches!(old.way, RouteToSubnet::By(_, ttl) if old.depth > ttl + 2)
                && !old.finding.hints.has_gap
                && old.finding.blind().is_some_and(|it| fresh.finding.blind() == Some(it))
            {
                let Subnet { way, gateway, depth, doubts, is_open, is_unchecked, .. } = *old;
                // A trace that is under way ends with the old subnet.
                let doubts = doubts.max((old.is_tracing && is_open).into());
                let fresh = self.subnet_mut(new);
                (fresh.gateway, fresh.depth, fresh.doubts) = (gateway, depth, doubts);
                (fresh.is_open, fresh.is_unchecked) = (is_open, is_unchecked);
                self.set_way(now, new, way);
            }
        }
        self.standings.kept.remove(&id);
        if old.is_some() && subnet.is_some() {
            self.standings.kept.insert(id);
        }
        let credited_rises = self.credits_rises();
        if old != subnet {
            let steep = |id: Option<SubnetId>| {
                usize::from(id.is_some_and(|it| self.subnets[&it].finding.is_surely_steep()))
            };
            self.steep_members = self.steep_members + steep(subnet) - steep(old);
            let proof = |id: Option<SubnetId>| id.map(|it| self.subnets[&it].finding.proof);
            // A hunt may have found a beacon that the way does pass. With no blind address, a comparison must show that.
            let beacons = |id: Option<SubnetId>| id.map(|it| &self.subnets[&it].finding.beacons);
            let Peer { parted_at, mut course, .. } = self.peers[id.index()];
            let is_blind = proof(subnet).is_none_or(|it| !matches!(it, Proof::Upstream(_)));
            let parted_at = parted_at.filter(|_| !is_blind || beacons(old) == beacons(subnet));
            if beacons(old) != beacons(subnet) {
                course.doubt(self.standings.one_way(id).map(Micros::there_and_back));
            }
            let kept = if proof(old) == proof(subnet) { self.peers[id.index()] } else { Peer::default() };
            self.peers[id.index()] = Peer { subnet, flow: Flow::default(), parted_at, course, ..kept };
            subnet.into_iter().for_each(|subnet| self.subnet_mut(subnet).peers.push(id));
            old.into_iter().for_each(|old| self.leave(old, id));
        }
        match subnet {
            Some(_) => self.refresh_peer(id),
            None => {
                self.standings.set(id, None, if is_awaited { Progress::Waiting } else { Progress::Absent })
            }
        }
        if credited_rises != self.credits_rises() {
            self.refresh_all();
        }
        if self.awaits_greeting(id) {
            self.scouts.greetings.push_back(id);
        }
    }

    /// There is budget for probes that a large venue sends only where they are known to matter.
    fn is_small(&self) -> bool {
        self.roster.ids().len() <= 256
    }

    /// Every way can be traced within seconds.
    fn is_tiny(&self) -> bool {
        self.roster.ids().len() <= PANEL_SIZE
    }

    pub fn is_surveyed_itself(&self) -> bool {
        self.me.is_some_and(|me| self.roster.site(me).is_none())
    }

    pub fn is_me(&self, id: NodeId) -> bool {
        self.me == Some(id)
    }

    pub fn finding(&self, id: NodeId) -> Option<&Finding> {
        Some(&self.subnets[&self.peers.get(id.index())?.subnet?].finding)
    }

    fn subnet_mut(&mut self, id: SubnetId) -> &mut Subnet {
        self.subnets.get_mut(&id).expect("a subnet outlives every mention of it")
    }

    fn anchor_mut(&mut self, id: AnchorId) -> &mut Anchor {
        self.anchors.get_mut(&id).expect("an anchor outlives every mention of it")
    }

    fn subnet_for(&mut self, now: Instant, finding: Finding) -> SubnetId {
        let is_alike = |id: &&SubnetId| {
            let known = &self.subnets[*id].finding;
            (&known.beacons, known.is_own, known.rise) == (&finding.beacons, finding.is_own, finding.rise)
                && known.is_surely_steep() == finding.is_surely_steep()
                && (finding.blind().is_some() || known.hints == finding.hints)
        };
        if let Some(&id) = self.by_proof.get(&finding.proof).and_then(|ids| ids.iter().find(is_alike)) {
            return id;
        }
        self.issued += 1;
        let id = SubnetId(self.issued);
        self.by_proof.entry(finding.proof).or_default().push(id);
        let beacon = |&address: &Ipv4Addr| {
            finding.beacons.iter().for_each(|&known| self.turns.alias(address, known));
            self.beacon_at(now, address)
        };
        let beacons: SmallVec<_> = finding.beacons.iter().map(beacon).collect();
        beacons.iter().for_each(|&beacon| self.anchor_mut(beacon).subnets.push(id));
        let (peers, way) = (SmallVec::new(), RouteToSubnet::Untraced);
        let subnet = Subnet {
            finding,
            peers,
            beacons,
            way,
            doubts: 0,
            is_tracing: false,
            is_owed_a_trace: false,
            gap: None,
            is_open: false,
            is_unchecked: true,
            witness: None,
            member_traces: 0,
            shortfalls: 0,
            was_slower: false,
            has_deepened: false,
            rise_doubted_until: None,
            gateway: None,
            is_gateway_mute: false,
            expiry: None,
            awaits_expiry: false,
            former_cap: None,
            looks: Default::default(),
            depth: Ttl::ZERO,
        };
        for (station, job) in subnet.jobs(id, None) {
            self.turns.add(now, station, job, &mut self.rng);
        }
        self.subnets.insert(id, subnet);
        self.look_nearby(now, id);
        id
    }

    fn beacon_at(&mut self, now: Instant, address: Ipv4Addr) -> AnchorId {
        let known = self.anchors_at(address).find(|id| self.anchors[id].is_beacon);
        known.unwrap_or_else(|| self.add_anchor(now, address, true))
    }

    fn add_anchor(&mut self, now: Instant, address: Ipv4Addr, is_beacon: bool) -> AnchorId {
        self.issued += 1;
        let anchor = Anchor {
            address,
            is_beacon,
            by_port: false,
            has_echoed: false,
            gauge: None,
            is_stale: false,
            depth: Ttl::ZERO,
            hops_back: 0,
            misses: 0,
            has_strayed: false,
            hidden_fall: None,
            quickest: None,
            unexplained_since: None,
            ways: Default::default(),
            is_doubted: false,
            subnets: SmallVec::new(),
            hearsay: SmallVec::new(),
            beyond: None,
            rise: None,
            scouted_at: Instant::ZERO,
            prompter: None,
        };
        self.anchors.insert(AnchorId(self.issued), anchor);
        self.turns.add(now, address, Job::Watch(AnchorId(self.issued)), &mut self.rng);
        AnchorId(self.issued)
    }

    /// Moves a subnet to the anchor that a trace has found. A beacon that is not on the way is kept, in case
    /// that anchor falls silent.
    fn set_way(&mut self, now: Instant, id: SubnetId, way: RouteToSubnet) {
        let jobs = |tracker: &Self| {
            let subnet = &tracker.subnets[&id];
            subnet.jobs(id, subnet.own_anchor().map(|anchor| tracker.anchors[&anchor].address))
        };
        let (old_jobs, old) = (jobs(self), self.subnets[&id].own_anchor());
        // A member can silence its anchor, which must not bring back a beacon that lies farther off.
        let parted_at = self.nearer_than_beacons(&self.subnets[&id]);
        for peer in &self.subnets[&id].peers {
            let cap = &mut self.peers[peer.index()].parted_at;
            *cap = parted_at.or(*cap).filter(|_| way == RouteToSubnet::Hidden);
        }
        self.subnet_mut(id).way = way;
        let new = self.subnets[&id].own_anchor();
        old.into_iter().for_each(|old| self.look_beyond(now, old));
        if new != old {
            for (before, after) in old_jobs.into_iter().zip(jobs(self)).filter(|(a, b)| a != b) {
                self.turns.add(now, after.0, after.1, &mut self.rng);
                self.turns.remove(before.0, before.1);
            }
            let is_beacon = |anchor: &AnchorId| self.subnets[&id].beacons.contains(anchor);
            let [old, new] = [old, new].map(|anchor| anchor.filter(|it| !is_beacon(it)));
            new.into_iter().for_each(|new| self.anchor_mut(new).subnets.push(id));
            old.into_iter().for_each(|old| self.release(old, id));
            for peer in self.subnets[&id].peers.clone() {
                self.peers[peer.index()].flow = Flow::default();
            }
        }
    }

    fn leave(&mut self, id: SubnetId, peer: NodeId) {
        self.subnet_mut(id).peers.retain(|it| *it != peer);
        if !self.subnets[&id].peers.is_empty() {
            return;
        }
        let subnet = self.subnets.remove(&id).expect("it was just there");
        for (station, job) in subnet.jobs(id, subnet.own_anchor().map(|it| self.anchors[&it].address)) {
            self.turns.remove(station, job);
        }
        let own = subnet.own_anchor().filter(|it| !subnet.beacons.contains(it));
        subnet.beacons.iter().copied().chain(own).for_each(|anchor| self.release(anchor, id));
        let alike = self.by_proof.entry(subnet.finding.proof).or_default();
        alike.retain(|it| *it != id);
        if alike.is_empty() {
            self.by_proof.remove(&subnet.finding.proof);
        }
    }

    fn release(&mut self, id: AnchorId, subnet: SubnetId) {
        let anchor = self.anchor_mut(id);
        anchor.subnets.retain(|it| *it != subnet);
        if anchor.subnets.is_empty() {
            let address = anchor.address;
            self.anchors.remove(&id);
            self.turns.remove(address, Job::Watch(id));
        }
    }

    fn send(&mut self, query: Query, task: Task) {
        self.probes.push_back((query, Errand(task)));
    }

    pub fn poll_timeout(&self) -> Instant {
        let retrace_at = self.retraces.first().map_or(Instant::NEVER, |it| it.0);
        self.turns
            .poll_timeout()
            .min(retrace_at)
            .min(self.uplink.poll_timeout())
            .min(self.scouts.poll_timeout(!self.anchors.is_empty()))
    }
}
