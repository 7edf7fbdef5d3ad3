//! What each peer is credited, given what has been measured.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::branches::{FLOWS_TO_SEE_ALL, Flow};
use super::{HopId, Measured, Role, Tree};
use crate::{Defence, JUMP_US};

pub(super) const NONE: u32 = u32::MAX;
/// A hop that has missed this many probes is no longer waited for.
const MISSES_TO_GO_ON: u8 = 4;
/// After this many its proof has expired.
const MISSES_TO_EXPIRE: u8 = 12;
/// A change is over when no credit has moved for this long.
const CALM: Duration = Duration::from_secs(1);
/// Moves this close together are counted as one change.
const ONE_CHANGE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Progress {
    /// Not a member, or this node itself.
    #[default]
    Absent,
    /// Its distance is not known yet.
    Waiting,
    /// Its anchor has answered, but may have quicker ECMP branches. It is credited less by the widest seen.
    Unsounded,
    /// It is credited the quickest ECMP branch until its own has been timed.
    Rough,
    /// Nothing could be proven, or its anchor does not answer.
    Unproven,
    Done,
}

impl Tree {
    pub fn one_way(&self, id: NodeId) -> Option<Duration> {
        let credit_us = *self.credits_us.get(id.index()).filter(|&&credit_us| credit_us != NONE)?;
        Some(Duration::from_micros(credit_us.into()))
    }

    pub fn count(&self, progress: Progress) -> usize {
        self.counts[progress as usize]
    }

    pub fn progress(&self, id: NodeId) -> Progress {
        self.peers.get(id.index()).map_or(Progress::Absent, |peer| peer.progress)
    }

    /// The hop that is timed for the peer, and whether that is the one its finding names.
    pub fn anchor(&self, id: NodeId) -> Option<(Ipv4Addr, bool)> {
        let named = self.peers.get(id.index())?.hop?;
        let timed = self.stand_in(named)?;
        Some((self.hop(timed).address.unwrap_or(self.hop(timed).beacon.address), timed == named))
    }

    pub fn is_barred(&self, id: NodeId) -> bool {
        self.peers.get(id.index()).is_some_and(|peer| peer.barred)
    }

    /// How much of the peer's last link is not credited, one way.
    pub fn uncredited_link(&self, id: NodeId) -> Duration {
        let Some(hop) = self.peers.get(id.index()).and_then(|peer| peer.hop) else { return Duration::ZERO };
        // From this node, its own last link lies beyond its router.
        let own_link = || Some(self.believed(self.hop(hop).parent?)? - self.believed(hop)?);
        let excess_us = match id == self.me {
            true => own_link().map_or(0, |link_us| self.excess_us(id, hop, link_us)),
            false => self.link_us(hop).map_or(0, |link_us| self.excess_us(id, hop, link_us)),
        };
        Duration::from_micros(excess_us as u64 / 2)
    }

    /// How far this node is from its own gate, if that is what stands in for it.
    pub fn own_way_to_gate(&self) -> Option<Duration> {
        let gate = self.peers.get(self.me.index())?.hop.filter(|&hop| self.is_transit(hop))?;
        Some(Duration::from_micros(self.believed(gate)?.max(0) as u64 / 2))
    }

    /// When the route change in progress will count as over, if it touches one peer in a hundred.
    pub fn unsettled_until(&self) -> Option<Instant> {
        (self.moved.0 > 0 && self.moved.0 * 100 >= self.roster.ids().len()).then(|| self.moved.1 + CALM)
    }

    pub fn forget_old_moves(&mut self, now: Instant) {
        if now >= self.moved.1 + ONE_CHANGE {
            self.moved.0 = 0;
        }
    }

    pub(super) fn count_moved(&mut self, now: Instant, peers: usize) {
        if peers > 0 {
            self.forget_old_moves(now);
            self.moved = (self.moved.0 + peers, now);
        }
    }

    /// No member is known to sit just behind it, where it could hold a queue.
    pub(super) fn is_transit(&self, id: HopId) -> bool {
        self.hop(id).role == Role::Upstream && self.hop(id).parent.is_none()
    }

    fn is_capped(&self) -> bool {
        self.defences.has(Defence::LinkCap)
    }

    /// What the link into the hop adds to the round trip.
    fn link_us(&self, id: HopId) -> Option<i32> {
        let parent = self.hop(id).parent?;
        let Measured { range, branches, .. } = self.hop(parent).measured;
        let before = self.believed(parent)? + if branches.are_unequal() { range.low } else { 0 };
        Some(self.believed(id)? + self.quickest(id) - before)
    }

    /// A slow router, a queue held from the start and a forged hop all look just like a long last link, so
    /// it earns only what the venue vouches for. In a pinned subnet no host can add a hop to it.
    fn excess_us(&self, peer: NodeId, hop: HopId, link_us: i32) -> i32 {
        let vouched_us = self.peers[peer.index()].link_us;
        let is_detoured = vouched_us.is_some() && self.hop(hop).measured.guard.is_detoured();
        if is_detoured || !self.is_capped() { 0 } else { (link_us - vouched_us.unwrap_or(0)).max(0) }
    }

    /// The hop whose round trip counts for the peers of `id`.
    pub(super) fn stand_in(&self, id: HopId) -> Option<HopId> {
        let hop = self.hop(id);
        let is_credible =
            hop.role != Role::Unbacked || hop.parent.is_some_and(|it| self.hop(it).role != Role::Last);
        let is_lost = hop.turns.misses >= if hop.heard { MISSES_TO_EXPIRE } else { MISSES_TO_GO_ON };
        if is_credible && !is_lost { Some(id) } else { hop.parent.and_then(|parent| self.stand_in(parent)) }
    }

    /// Where the flows of the peers of `id` are made to expire.
    pub(super) fn flow_hop(&self, id: HopId) -> Option<HopId> {
        let timed = self.stand_in(id)?;
        Some(self.hop_before(timed).filter(|_| !self.reports_expiry(timed)).unwrap_or(timed))
    }

    /// The parent, unless this is the node's own router, whose parent lies beyond it.
    pub(super) fn hop_before(&self, id: HopId) -> Option<HopId> {
        self.hop(id).parent.filter(|_| self.hop(id).measured.gauge.is_none_or(|gauge| gauge.hops > 1))
    }

    /// How far the hop has moved since the floors behind it began to be kept.
    pub(super) fn shift(&self, id: Option<HopId>) -> i32 {
        let shift = |id| Some(self.hop(id).measured.gauge?.shift_of(self.believed(id)?));
        id.and_then(shift).unwrap_or(0)
    }

    /// The round trip of the beacon's own flow.
    pub(super) fn believed(&self, id: HopId) -> Option<i32> {
        let hop = self.hop(id);
        let gauge = hop.measured.gauge?;
        if hop.role == Role::Landmark || self.is_transit(id) || !self.defences.has(Defence::LowestLink) {
            return Some(gauge.confirmed());
        }
        hop.measured.guard.believed(self.shift(self.hop_before(id)))
    }

    /// Enough flows have been tried on the hop to have met its lowest level.
    pub(super) fn has_seen_all(&self, id: HopId) -> bool {
        let (measured, branches) = (&self.hop(id).measured, &self.hop(self.leader(id)).measured.branches);
        measured.flows >= FLOWS_TO_SEE_ALL || measured.range.width() > branches.full_width() - JUMP_US
    }

    /// The least that any flow to the hop could take, less what its beacon's own does.
    fn quickest(&self, id: HopId) -> i32 {
        let (range, branches) = (self.hop(id).measured.range, &self.hop(self.leader(id)).measured.branches);
        match self.has_seen_all(id) {
            _ if !branches.are_unequal() => 0,
            true => range.low,
            false => range.high - branches.full_width(),
        }
    }

    fn credit(&self, id: NodeId, named: HopId) -> (Option<i32>, Progress) {
        let Some(timed) = self.stand_in(named) else { return (None, Progress::Done) };
        let hop = self.hop(timed);
        let Some(rtt) = self.believed(timed).filter(|_| hop.heard) else { return (None, Progress::Waiting) };
        if let Some(parent) = hop.parent.map(|parent| self.hop(parent))
            && !parent.heard
            && parent.turns.misses < MISSES_TO_GO_ON
            && self.is_capped()
        {
            return (None, Progress::Waiting);
        }
        if self.may_be_nearer(id, timed) {
            return (Some(0), Progress::Done);
        }
        let rtt = rtt - self.link_us(timed).map_or(0, |link_us| self.excess_us(id, timed, link_us));
        let (branches, flow) = (&self.hop(self.leader(timed)).measured.branches, self.peers[id.index()].flow);

        if !self.defences.has(Defence::OwnFlow) {
            return (Some(rtt), Progress::Done);
        }
        if !branches.are_unequal() {
            let own_route = if flow.samples > 0 { flow.range.low.min(0) } else { 0 };
            return match hop.turns.suspect {
                Some(suspect) => (Some(rtt + suspect.deviation.min(own_route)), Progress::Unsounded),
                None if branches.are_known() || self.census.presumes_equal => {
                    (Some(rtt + own_route), Progress::Done)
                }
                None => (Some(rtt - self.census.widest_us), Progress::Unsounded),
            };
        }
        let (seen_all, quickest) = (self.has_seen_all(timed), self.quickest(timed));
        let flow_hop = self.flow_hop(named).unwrap_or(timed);
        let offset = match flow.least(branches) {
            Some(least) if flow_hop == timed && flow.is_resolved() => least,
            Some(least) if flow_hop == timed => least.max(quickest),
            // The branch adds as much here as it does at the parent.
            Some(least) if self.has_seen_all(flow_hop) => quickest + (least - self.quickest(flow_hop)).max(0),
            _ => quickest,
        };
        let can_time_flow = flow.needs_probes() && self.can_time_flows(flow_hop);
        // A sample at the lowest level or the highest can have gone out by only one branch.
        let is_extreme = flow.range.low - quickest < JUMP_US
            || (hop.measured.range.high - flow.range.high < JUMP_US && offset - quickest > JUMP_US);
        let is_resolved = flow.is_resolved() || (seen_all && flow.samples > 0 && is_extreme);
        let progress = match branches.are_known() {
            false => Progress::Unsounded,
            true if (is_resolved && flow_hop == timed) || (seen_all && !can_time_flow) => Progress::Done,
            true => Progress::Rough,
        };
        (Some(rtt + offset), progress)
    }

    pub(super) fn publish(&mut self, id: NodeId, rtt_us: Option<i32>, progress: Progress) {
        let progress = match progress {
            _ if id == self.me => Progress::Absent,
            Progress::Done if rtt_us.is_none() => Progress::Unproven,
            progress => progress,
        };
        self.counts[std::mem::replace(&mut self.peers[id.index()].progress, progress) as usize] -= 1;
        self.counts[progress as usize] += 1;
        let rtt_us = if self.peers[id.index()].barred { rtt_us.map(|_| 0) } else { rtt_us };
        let credit_us = rtt_us.filter(|_| id != self.me).map_or(NONE, |rtt_us| rtt_us.max(0) as u32 / 2);
        if std::mem::replace(&mut self.credits_us[id.index()], credit_us) != credit_us {
            self.revision += 1;
        }
    }

    pub(super) fn refresh_peer(&mut self, id: NodeId) {
        if let Some(hop) = self.peers[id.index()].hop {
            // A flow is measured against one beacon's, and means nothing against another's.
            if let Some(timed) = self.flow_hop(hop) {
                let peer = &mut self.peers[id.index()];
                if std::mem::replace(&mut peer.timed_at, timed) != timed {
                    peer.flow = Flow::default();
                }
            }
            let (rtt_us, progress) = self.credit(id, hop);
            self.publish(id, rtt_us, progress);
        }
    }

    /// Refreshes the peers at and behind a hop, and returns how many moved by more than noise.
    pub(super) fn refresh(&mut self, id: HopId) -> usize {
        let mut moved = 0;
        for index in 0..self.hop(id).peers.len() {
            let peer = self.hop(id).peers[index];
            let old_us = self.credits_us[peer.index()];
            self.refresh_peer(peer);
            let new_us = self.credits_us[peer.index()];
            moved += usize::from(old_us != NONE && old_us.abs_diff(new_us) > JUMP_US as u32);
        }
        for index in 0..self.hop(id).children.len() {
            moved += self.refresh(self.hop(id).children[index]);
        }
        moved
    }

    pub(super) fn refresh_group(&mut self, id: HopId) {
        self.refresh(self.leader(id));
    }

    pub(super) fn refresh_all(&mut self) {
        (0..self.peers.len()).for_each(|index| self.refresh_peer(NodeId(index as u16)));
    }
}
