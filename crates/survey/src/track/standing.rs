//! Gathers the evidence on each peer, and keeps the credit that follows from it.

use std::time::Duration;

use evencast_distance::{Cause, Micros, NOTICEABLE, Ttl, Verdict};
use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashSet;

use super::scouts::NEWS;
use super::trace::SHORTFALLS_TO_PART;
use super::{AnchorId, RouteToSubnet, Subnet, SubnetId, Tracker};
use crate::credit::{Credit, Evidence, LastLinkFact, credit};
use crate::defence::Defence;
use crate::panel::Block;
use crate::{Door, Proof};

/// A change is over when no credit has moved for this long.
const CALM: Duration = Duration::from_secs(1);
/// Moves this close together are counted as one change.
const ONE_CHANGE: Duration = Duration::from_secs(3);
/// The most that a member behind this node's own router is credited, since it can load that router.
pub(super) const NEXT_DOOR: Micros = Micros(400);
/// The way to a member may turn before a beacon that is no deeper than this.
pub(super) const OWN_SITE: Ttl = Ttl(3);
pub(super) const MOST_GREETINGS: u8 = 2;
/// More than a member's own answer is slowed by on a busy host.
const SHORTFALL: Micros = Micros(20_000);
/// Two beacons that are both close to a member differ by less than this.
const ODD: Micros = Micros(8000);
const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    /// Not a member, or this node itself.
    #[default]
    Absent,
    /// Its distance is not known yet.
    Waiting,
    /// Its anchor has answered, but may have quicker ECMP branches. It is credited less by the widest seen.
    Unsounded,
    /// Nothing could be proven, or its anchor does not answer.
    Unproven,
    /// Its way does not pass its beacon, and it may lie well past the last hop that is sure.
    Parted,
    /// No router lies in between, and yet it answers from afar. Waiting would prove no more.
    Tunnelled,
    /// The venue file puts it farther away than it can be.
    Contradicted,
    Done,
}

pub(crate) struct Standings {
    /// One way, and apart from the rest, since every burst reads it.
    credits_us: Vec<u32>,
    progress: Vec<Progress>,
    /// Peers that keep the credit of an earlier finding while they wait for a better one to be timed.
    pub(super) kept: FxHashSet<NodeId>,
    counts: [usize; Progress::Done as usize + 1],
    /// Peers whose credit a route change has just moved, and when the last was.
    moved: (usize, Instant),
    pub revision: u64,
    /// The node takes orders, so what it finds is worth telling others.
    pub is_trusted: bool,
}

impl Standings {
    pub(super) fn new(now: Instant) -> Self {
        let (credits_us, progress) = (Vec::new(), Vec::new());
        Self {
            credits_us,
            progress,
            kept: FxHashSet::default(),
            counts: Default::default(),
            moved: (0, now),
            revision: 0,
            is_trusted: false,
        }
    }

    pub(super) fn resize(&mut self, id_limit: usize) {
        self.counts[Progress::Absent as usize] += id_limit - self.progress.len();
        self.progress.resize(id_limit, Progress::Absent);
        self.credits_us.resize(id_limit, NONE);
    }

    pub fn one_way(&self, id: NodeId) -> Option<Duration> {
        let credit_us = *self.credits_us.get(id.index()).filter(|&&credit_us| credit_us != NONE)?;
        Some(Duration::from_micros(credit_us.into()))
    }

    pub fn is_unsounded(&self, id: NodeId) -> bool {
        self.progress.get(id.index()) == Some(&Progress::Unsounded)
    }

    pub fn count(&self, progress: Progress) -> usize {
        self.counts[progress as usize]
    }

    /// The peers that wait with no credit, and so are late by their whole distance.
    pub fn count_newcomers(&self) -> usize {
        let credited = self.kept.iter().filter(|&&id| self.one_way(id).is_some()).count();
        self.count(Progress::Waiting).saturating_sub(credited)
    }

    /// When the route change in progress will count as over, if it touches one peer in a hundred.
    pub fn unsettled_until(&self, peers: usize) -> Option<Instant> {
        (self.moved.0 > 0 && self.moved.0 * 100 >= peers).then(|| self.moved.1 + CALM)
    }

    pub(super) fn count_moved(&mut self, now: Instant, peers: usize) {
        if peers > 0 {
            self.moved = (peers + if now < self.moved.1 + ONE_CHANGE { self.moved.0 } else { 0 }, now);
        }
    }

    pub(super) fn set(&mut self, id: NodeId, round_trip: Option<Micros>, progress: Progress) {
        self.counts[std::mem::replace(&mut self.progress[id.index()], progress) as usize] -= 1;
        self.counts[progress as usize] += 1;
        if progress != Progress::Waiting {
            self.kept.remove(&id);
        } else if self.kept.contains(&id) {
            return;
        }
        let credit_us = round_trip.map_or(NONE, |it| it.one_way().as_micros() as u32);
        self.revision +=
            u64::from(std::mem::replace(&mut self.credits_us[id.index()], credit_us) != credit_us);
    }
}

impl Tracker {
    /// The anchors whose round trips count for a subnet. The nearest of them sets its credit.
    fn anchors_of<'a>(&'a self, subnet: &'a Subnet) -> impl Iterator<Item = AnchorId> + Clone + 'a {
        let own = subnet.own_anchor().filter(|it| !self.anchors[it].is_lost());
        let needs_beacons =
            subnet.way != RouteToSubnet::Home && own.is_none_or(|it| !self.is_sounded(&self.anchors[&it]));
        let odd = needs_beacons.then(|| self.odd_beacon(subnet)).flatten();
        // A way that is traced does not wait for a beacon to be timed.
        let is_of_use = move |id: AnchorId| match own {
            Some(_) => self.anchors[&id].live_gauge().is_some(),
            None => self.stands_in(id, subnet),
        };
        let counts = move |id: &AnchorId| needs_beacons && is_of_use(*id) && Some(*id) != odd;
        own.into_iter().chain(subnet.beacons.iter().copied().filter(counts))
    }

    /// The last round trip to the subnet's own anchor, if its beacons all lie plainly farther off.
    pub(super) fn nearer_than_beacons(&self, subnet: &Subnet) -> Option<Micros> {
        let floor = self.anchors[&subnet.own_anchor()?].gauge?.floor;
        let beacons = subnet.beacons.iter().filter_map(|it| Some(self.anchors[it].gauge?.floor));
        beacons.min().filter(|&it| floor + NEWS + self.census.widest(it) < it).map(|_| floor)
    }

    /// A spare beacon that is far nearer than all the others, as one that colluders have named would be.
    fn odd_beacon(&self, subnet: &Subnet) -> Option<AnchorId> {
        let floor = |(place, id)| Some((self.anchors[id].live_gauge()?.floor, place));
        let floors = subnet.beacons.iter().enumerate().filter_map(floor);
        let (least, place) = floors.clone().min().filter(|it| subnet.finding.spares >> it.1 & 1 == 1)?;
        let next = floors.filter(|it| it.1 != place).min()?;
        (next.0 > least + ODD).then(|| subnet.beacons[place])
    }

    pub(super) fn timed_at(&self, id: SubnetId) -> Option<AnchorId> {
        self.anchors_of(&self.subnets[&id]).min_by_key(|it| self.anchors[it].live_gauge().map(|it| it.floor))
    }

    /// The anchor whose quickest branch must be found. A finding's beacons are mostly one router's addresses, so
    /// the nearest will do for all, and for a traced way that is not sounded yet.
    pub(super) fn sounded_for(&self, subnet: &Subnet) -> Option<AnchorId> {
        self.anchors_of(subnet).min_by_key(|id| {
            let anchor = &self.anchors[id];
            // Noise must not pass the part from one to another.
            (
                !anchor.is_beacon,
                anchor.live_gauge().map(|it| it.floor - Micros(40) * it.samples.min(10).into()),
            )
        })
    }

    /// No beacon can stand in for the subnet until this node has traced its own way there.
    pub(super) fn awaits_trace(&self, subnet: &Subnet) -> bool {
        subnet.way == RouteToSubnet::Untraced
            && subnet.finding.blind().is_some()
            && !subnet.beacons.iter().any(|&it| self.stands_in(it, subnet))
    }

    /// A node that is starting waits for this, where there are turns enough. With more than a panel of members, it does
    /// not wait for a way whose gateway and members have answered from where they should.
    pub(super) fn awaits_check(&self, subnet: &Subnet) -> bool {
        let is_mute = |id: &NodeId| self.peers[id.index()].own.is_none() && !self.awaits_greeting(*id);
        let is_uncapped = |door| door == Door::Swallowed || subnet.peers.iter().any(is_mute);
        // No member can change how many hops away its gateway is.
        let is_past = |it: &AnchorId| (Ttl::FIRST..=self.anchors[it].depth).contains(&subnet.depth);
        let may_be_off = || subnet.way == RouteToSubnet::Untraced && subnet.beacons.iter().all(is_past);
        self.is_small()
            && match subnet.finding.blind() {
                Some(it) => subnet.is_unchecked && (self.is_tiny() || is_uncapped(it.door) || may_be_off()),
                None => self.has_unchecked_course(subnet),
            }
    }

    /// A beacon in this node's own site may lie beyond the subnet, unless the gateway is deeper.
    pub(super) fn stands_in(&self, id: AnchorId, subnet: &Subnet) -> bool {
        let is_before = !self.is_within(id, OWN_SITE) || subnet.depth > self.anchors[&id].depth;
        !self.anchors[&id].is_lost() && (is_before || subnet.finding.blind().is_none())
    }

    /// With no blind address to trace, only a ping to its deepest proven router can show that the way to a subnet
    /// turns before a beacon that is `within` this depth.
    pub(super) fn may_turn_early(&self, subnet: &Subnet, within: Ttl) -> bool {
        matches!((subnet.finding.proof, subnet.way), (Proof::Upstream(_), RouteToSubnet::Untraced))
            && subnet.beacons.iter().any(|&it| self.is_within(it, within))
    }

    fn is_within(&self, id: AnchorId, depth: Ttl) -> bool {
        (Ttl::FIRST..=depth).contains(&self.anchors[&id].depth)
    }

    /// A large fact in the venue file, and in a small venue any credit, is held against the peer's own answer before it is credited.
    pub(super) fn awaits_greeting(&self, id: NodeId) -> bool {
        let peer = &self.peers[id.index()];
        let is_large = match self.link(id) {
            LastLinkFact::Vouched(link) if link > Micros::NOISE * 4 => true,
            _ => self.is_small() && self.finding(id).is_some_and(|it| !it.proves_nothing()),
        };
        (is_large || self.me.is_none())
            && peer.subnet.is_some()
            && peer.own.is_none()
            && peer.greetings < MOST_GREETINGS
    }

    pub(super) fn link(&self, id: NodeId) -> LastLinkFact {
        let rules = self.roster.rules();
        match self.roster.note_on(id) {
            _ if !self.defences.has(Defence::LinkCap) => {
                LastLinkFact::Allowed(Micros::there_and_back(rules.max_delay))
            }
            Some(note) if note.pinned => match note.last_link {
                Some(link) => LastLinkFact::Vouched(Micros::there_and_back(link)),
                None => LastLinkFact::Allowed(Micros::there_and_back(rules.max_last_link)),
            },
            _ if self.roster.bars(id) => LastLinkFact::Barred,
            _ => LastLinkFact::Unvouched,
        }
    }

    /// Whether the way to a member of this node's own block has parted from its beacon's at this node's own router. A panel
    /// names that router's parent if the router is short of errors, but the member is next door all the same.
    fn turns_at_home(&self, id: NodeId) -> bool {
        let block = |id| self.roster.member(id).map(|it| Block::of(*it.address.ip()));
        self.peers[id.index()].parted_at == Some(Micros::ZERO) && self.me.and_then(block) == block(id)
    }

    /// What is known of a peer, or else how it stands.
    fn evidence(&self, id: NodeId, subnet: &Subnet) -> Result<(Evidence, Progress), Progress> {
        let (peer, link) = (&self.peers[id.index()], self.link(id));
        let gateway = subnet.gateway.map(|gauge| gauge.floor);
        let mut evidence =
            Evidence { link, seen_link: subnet.finding.rest, gateway, own: peer.own, ..Evidence::default() };
        if link == LastLinkFact::Barred {
            return Ok((evidence, Progress::Done));
        }
        if subnet.finding.proof == Proof::OnLink
            || subnet.way == RouteToSubnet::Home
            || self.turns_at_home(id)
        {
            let anchor = gateway.unwrap_or_default().min(NEXT_DOOR);
            // A tunnel hides every router, so that a peer at its far end seems to be next door.
            let is_far = peer.least_own.is_some_and(|own| own > anchor + NOTICEABLE * 2);
            let is_loopback = self.roster.member(id).is_none_or(|it| it.address.ip().is_loopback());
            return match is_far {
                true => Ok((Evidence { anchor, ..Evidence::default() }, Progress::Tunnelled)),
                false if self.awaits_greeting(id) && !is_loopback => Err(Progress::Waiting),
                false => Ok((Evidence { anchor, ..Evidence::default() }, Progress::Done)),
            };
        }
        // The beacon may be reached by a longer way than the member, who can slow every answer that would show it.
        let is_untraced = self.is_tiny()
            && subnet.way == RouteToSubnet::Untraced
            && subnet.finding.blind().is_some()
            && subnet.is_unchecked;
        if is_untraced || self.awaits_trace(subnet) || subnet.awaits_expiry || self.awaits_greeting(id) {
            return Err(Progress::Waiting);
        }
        let mut nearest = None;
        let (mut progress, sounded) = (Progress::Done, self.sounded_for(subnet));
        for anchor_id in self.anchors_of(subnet) {
            let anchor = &self.anchors[&anchor_id];
            let gauge = anchor.live_gauge().ok_or(Progress::Waiting)?;
            let is_capped = sounded != Some(anchor_id);
            let doubt = if is_capped { Micros::ZERO } else { gauge.doubt(&self.census) };
            if !self.is_sounded(anchor) && !is_capped {
                progress = Progress::Unsounded;
            }
            if nearest.is_none() || gauge.floor - doubt < evidence.anchor - evidence.doubt {
                (evidence.anchor, evidence.doubt, nearest) = (gauge.floor, doubt, Some((anchor_id, gauge)));
                // Members' answers count only where no gateway can speak.
                let subnet_of = |peer: NodeId| self.subnets.get(&self.peers[peer.index()].subnet?);
                let is_mute = |it: &Subnet| it.gateway.is_none() || it.own_anchor() != Some(anchor_id);
                let counts = anchor.hearsay.iter().all(|it| subnet_of(it.1).is_some_and(is_mute));
                let hearsay = anchor.hearsay.get(1).filter(|_| counts).map(|it| it.0);
                evidence.beyond = hearsay.into_iter().chain(anchor.beyond).min();
            }
        }
        let (anchor_id, gauge) = nearest.ok_or(Progress::Unproven)?;
        if self.is_small() && subnet.finding.blind().is_none() && !peer.course.is_checked {
            let most = peer.course.former_credit.ok_or(Progress::Waiting)?;
            evidence.beyond = Some(evidence.beyond.map_or(most, |it| it.min(most)));
        }
        evidence.rise = self.rise_of(subnet);
        if evidence.rise > Micros::ZERO {
            // The hops before the anchor may have answered by a slow branch, which hides that much more of it.
            evidence.rise = evidence.rise + self.census.widest(gauge.floor);
        }
        let lost = subnet.own_anchor().filter(|it| self.anchors[it].is_lost());
        let parted_at = lost.and_then(|_| self.nearer_than_beacons(subnet)).or(peer.parted_at);
        let former = subnet.former_cap.filter(|_| subnet.cap().is_none()).map(|it| it.0);
        let caps = [evidence.beyond, parted_at, peer.flow.cap(), former, peer.former_own];
        evidence.beyond = caps.into_iter().flatten().min();
        let is_near = |cap: Micros| peer.own.is_some_and(|own| own <= cap + NOTICEABLE * 2);
        let cut_at = match subnet.finding.blind() {
            Some(_) => self.nearer_than_beacons(subnet).filter(|_| subnet.shortfalls >= SHORTFALLS_TO_PART),
            None => parted_at.filter(|&it| it + NEWS < gauge.floor),
        };
        if cut_at.is_some_and(|it| !is_near(it)) {
            progress = Progress::Parted;
        }
        if self.awaits_climb(subnet) || self.awaits_check(subnet) {
            progress = Progress::Unsounded;
        }
        if subnet.own_anchor() == Some(anchor_id) {
            evidence.branch = peer.flow.branch(gauge);
        }
        if self.may_turn_early(subnet, OWN_SITE - 1) && !subnet.finding.is_own {
            (evidence.anchor, evidence.link) = (evidence.anchor.min(NEXT_DOOR), LastLinkFact::Unvouched);
        } else if self.is_within(anchor_id, Ttl::FIRST) {
            evidence.anchor = evidence.anchor.min(NEXT_DOOR);
        }
        Ok((evidence, progress))
    }

    /// Whether a post's trace has stopped far short of the peer, as when a town's routers are flooded. Such a
    /// figure would pass a far post off as the nearest. A peer that feigns this only hides from the post.
    fn falls_short(&self, id: NodeId, subnet: &Subnet, credit: Credit) -> bool {
        let is_strange = |id: AnchorId| Some(self.anchors[&id].address) != subnet.finding.hints.parent;
        let end = subnet.gateway.map(|gauge| gauge.floor).or(self.peers[id.index()].least_own);
        let is_short = |(end, rest)| end > credit.round_trip + rest + SHORTFALL;
        self.me.is_none()
            && subnet.own_anchor().is_some_and(is_strange)
            && end.zip(subnet.finding.rest).is_some_and(is_short)
    }

    fn assess(&self, id: NodeId, subnet: &Subnet) -> (Option<Micros>, Progress) {
        match self.evidence(id, subnet).map(|(evidence, progress)| (credit(evidence), progress)) {
            Ok((credit, _)) if self.falls_short(id, subnet, credit) => (None, Progress::Unproven),
            Ok((Credit { round_trip, contradicts_the_file: true }, Progress::Done)) => {
                (Some(round_trip), Progress::Contradicted)
            }
            Ok((Credit { round_trip, .. }, progress)) => (Some(round_trip), progress),
            Err(progress) => (None, progress),
        }
    }

    pub(super) fn refresh_peer(&mut self, id: NodeId) {
        if let Some(subnet) = self.peers[id.index()].subnet {
            let (round_trip, progress) = self.assess(id, &self.subnets[&subnet]);
            self.standings.set(id, round_trip, progress);
        }
    }

    /// Also counts the peers that move by more than noise, for the traders' sake.
    pub(super) fn refresh_subnet(&mut self, now: Instant, id: SubnetId) {
        let subnet = &self.subnets[&id];
        for &peer in &subnet.peers {
            let (round_trip, progress) = self.assess(peer, subnet);
            let old = self
                .standings
                .one_way(peer)
                .filter(|_| self.standings.progress[peer.index()] > Progress::Unsounded);
            let has_moved = old
                .zip(round_trip)
                .is_some_and(|(old, new)| old.abs_diff(new.one_way()) > Micros::NOISE.whole());
            self.standings.count_moved(now, has_moved.into());
            self.standings.set(peer, round_trip, progress);
        }
    }

    pub(super) fn refresh_anchor(&mut self, now: Instant, id: AnchorId) {
        for place in 0..self.anchors[&id].subnets.len() {
            self.refresh_subnet(now, self.anchors[&id].subnets[place]);
        }
    }

    pub(super) fn refresh_all(&mut self) {
        (0..self.peers.len()).for_each(|index| self.refresh_peer(NodeId(index as u16)));
    }

    /// Fills in what this node has measured of a peer, over what its panel found.
    pub fn explain(&self, id: NodeId, verdict: &mut Verdict) {
        let Some(subnet_id) = self.peers.get(id.index()).and_then(|peer| peer.subnet) else { return };
        let subnet = &self.subnets[&subnet_id];
        let anchor = self.timed_at(subnet_id).map(|it| &self.anchors[&it]);
        verdict.anchor = anchor.map(|it| it.address);
        let (evidence, progress) = match self.evidence(id, subnet) {
            Ok(known) => known,
            Err(Progress::Waiting) => return verdict.cause = Some(Cause::Waiting),
            Err(_) => {
                return verdict.cause =
                    verdict.cause.filter(|_| subnet.finding.proves_nothing()).or(Some(Cause::AnchorSilent));
            }
        };
        let Credit { round_trip, contradicts_the_file } = credit(evidence);
        let (flow, goes_on) = (self.peers[id.index()].flow, subnet.finding.hints.goes_on);
        let far_end = evidence.gateway.filter(|_| !goes_on && subnet.finding.blind().is_some());
        // A queue in this node's own uplink has been taken off the anchor, and is no part of the peer's last link.
        let far_end = far_end.map(|it| (it - self.uplink.lasting_queue).max(it.min(evidence.anchor)));
        if let Some(link) = far_end.filter(|_| anchor.is_some()).map(|it| it - evidence.anchor) {
            verdict.last_link_us = Some(link.one_way().as_micros() as u64);
        }
        verdict.cause = match (evidence.link, far_end) {
            (LastLinkFact::Barred, _) => Some(Cause::NotPinned),
            _ if contradicts_the_file => Some(Cause::FalseLink),
            _ if progress == Progress::Tunnelled => Some(Cause::Hidden),
            _ if progress == Progress::Unsounded => Some(Cause::Waiting),
            _ if progress == Progress::Parted && subnet.finding.blind().is_some() => Some(Cause::Silent),
            _ if progress == Progress::Parted => subnet.finding.proof.cause(false, None),
            _ if anchor.is_none() => None,
            _ if evidence.rise > Micros::ZERO || flow.cap().is_some() => Some(Cause::Steep),
            (_, Some(far_end)) => {
                subnet.finding.proof.cause(false, Some(far_end - (round_trip - evidence.branch)))
            }
            (_, None) => verdict.cause,
        };
        if anchor.and_then(|it| it.live_gauge()).is_some_and(|it| it.is_uneven() && flow.needs_probes(it))
            && subnet.finding.blind().is_some()
        {
            verdict.cause.get_or_insert(Cause::Branch);
        }
    }
}
