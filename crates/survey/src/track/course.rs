//! Credits a member with no blind address only as far as its way is shown to follow the way to its beacon.
//!
//! A beacon answers its pings wherever the member's way has gone. So the two ways are compared again and again, and each
//! [`Ladder`] must bear the credit out afresh. One that falls short caps it, whether a reply or a silence is the reason.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use evencast_distance::Micros;
use evencast_distance::gauge::Gauge;
use evencast_distance::probe::{Heard, Query};
use evencast_types::{Instant, NodeId};
use rand::Rng;

use super::ladder::{FIRST_COMPARED, Fabric, Ladder, are_in_series};
use super::scouts::NEWS;
use super::turns::FLOWS;
use super::volley::Aim;
use super::{AnchorId, Subnet, SubnetId, Tracker};

/// A comparison takes two errors from each router on the way, and Linux makes one a second. These are the gaps between two
/// while surveys need those errors, between two that have a reason, and between two that have none.
const GAPS: [Duration; 3] = [Duration::from_secs(20), Duration::from_secs(2), Duration::from_secs(4)];
const GLANCE_GAP: Duration = Duration::from_millis(500);
/// One comparison in this many asks again where the way is known to part.
const THOROUGH: u32 = 4;
/// After a cut, this many comparisons of a capped way yield to no survey. Two lift the cap, and one may be lost.
const AFTER_A_CUT: u8 = 3;
/// The height of a way that is shown to go as far as its beacon.
const WHOLE: u8 = u8::MAX;

/// The members whose ways are to be compared.
#[derive(Default)]
pub(crate) struct Comparisons {
    waiting: VecDeque<NodeId>,
    /// For any, and for one that yields to no survey.
    next_at: [Instant; 2],
    routine_at: Instant,
    glance_at: Instant,
    /// The last that had no reason.
    latest: usize,
    fabric: Fabric,
    pub yields_to_surveys: bool,
}

impl Comparisons {
    pub(super) fn book(&mut self, peer: NodeId) {
        if !self.waiting.contains(&peer) {
            self.waiting.push_back(peer);
        }
    }
}

/// What one probe at the beacon's depth has met.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Glance {
    Short,
    /// A hop that is as far as the beacon, as a host can play.
    #[default]
    Far,
    /// The beacon itself, by its IP id.
    Genuine,
}

/// What this node knows of its way to one member.
#[derive(Clone, Copy, Debug)]
pub(super) struct Course {
    pub is_checked: bool,
    /// It keeps no more than this until it is checked.
    pub former_credit: Option<Micros>,
    has_had_a_glance: bool,
    glance: Glance,
    /// Of the ladder that is credited.
    height: u8,
    /// Another height that the last comparison showed, with its round trip. One could be a lost reply, or a lucky guess at an IP id.
    pending: Option<(u8, Micros)>,
    reach: Reach,
    /// Comparisons that it is owed since its beacon came back, should it be capped.
    owed: u8,
}

impl Default for Course {
    fn default() -> Self {
        Self {
            is_checked: false,
            former_credit: None,
            has_had_a_glance: false,
            glance: Glance::Far,
            height: WHOLE,
            pending: None,
            reach: Reach::default(),
            owed: 0,
        }
    }
}

impl Course {
    /// Its beacons have changed. Any cap stays until the ways have been compared again.
    pub fn doubt(&mut self, credit: Option<Micros>) {
        (self.is_checked, self.has_had_a_glance, self.former_credit) = (false, false, credit);
    }
}

/// The latest round trips to the last sure hop of a way that has parted.
#[derive(Clone, Copy, Debug, Default)]
struct Reach {
    least: Micros,
    samples: u8,
}

impl Reach {
    /// Stalls must not raise a cap, so it rises only to the least of this many round trips.
    const TO_RISE: u8 = 8;

    /// Returns the new cap.
    fn sample(&mut self, cap: Micros, rtt: Micros) -> Micros {
        self.least = if self.samples == 0 { rtt } else { self.least.min(rtt) };
        self.samples = (self.samples + 1) % Self::TO_RISE;
        if self.samples == 0 { self.least } else { cap.min(rtt) }
    }
}

pub(super) struct Comparison {
    subnet: SubnetId,
    peer: NodeId,
    beacon: AnchorId,
    ladder: Ladder,
    is_thorough: bool,
}

impl Tracker {
    pub(super) fn has_unchecked_course(&self, subnet: &Subnet) -> bool {
        subnet.peers.iter().any(|it| !self.peers[it.index()].course.is_checked)
    }

    /// Each member has its turn, since what one of them forges must not touch another's credit.
    pub(super) fn glance(&mut self, id: SubnetId) {
        self.subnet_mut(id).member_traces += 1;
        let Subnet { peers, member_traces, .. } = &self.subnets[&id];
        let peer = peers[member_traces % peers.len()];
        self.glance_at(id, peer);
    }

    fn glance_at(&mut self, id: SubnetId, peer: NodeId) {
        self.peers[peer.index()].course.has_had_a_glance = true;
        match self.pinged_for(id).zip(self.roster.member(peer).map(|it| it.address)) {
            Some((beacon, address)) => {
                let beacon = &self.anchors[&beacon];
                let queries = [Query::udp(address).at(beacon.depth), Query::echo(beacon.address)];
                self.send_volley(Aim::Glance(id, peer), queries);
            }
            None => self.subnet_mut(id).is_tracing = false,
        }
    }

    /// Only the beacon's IP id bears a credit out. Any other change prompts a comparison.
    pub(super) fn handle_glance(&mut self, id: SubnetId, peer: NodeId, [own, echo]: [Option<Heard>; 2]) {
        if !self.subnets.contains_key(&id) {
            return;
        }
        let gauge = self.pinged_for(id).and_then(|it| self.anchors[&it].gauge);
        let glance =
            match own.filter(|it| it.expired() && gauge.is_some_and(|gauge| self.is_as_far(it.rtt, gauge))) {
                Some(own) if echo.is_some_and(|echo| are_in_series(own, echo)) => Glance::Genuine,
                Some(_) => Glance::Far,
                None => Glance::Short,
            };
        let is_awaited = self.is_small();
        let course = &mut self.peers[peer.index()].course;
        let before = std::mem::replace(&mut course.glance, glance);
        let is_borne_out = glance == Glance::Genuine && course.height == WHOLE;
        let is_news = is_borne_out && !std::mem::replace(&mut course.is_checked, true);
        if !is_borne_out && (before != glance || (is_awaited && !course.is_checked)) {
            self.comparisons.book(peer);
        }
        self.subnet_mut(id).is_tracing = false;
        if is_news {
            self.refresh_peer(peer);
        }
    }

    /// The beacon answers again. The cut may have capped the members behind it, and begun surveys that take a while.
    pub(super) fn compare_after_cut(&mut self, beacon: AnchorId) {
        let subnets = self.anchors[&beacon].subnets.iter().map(|it| &self.subnets[it]);
        for &peer in subnets.filter(|it| it.finding.blind().is_none()).flat_map(|it| &it.peers) {
            let course = &mut self.peers[peer.index()].course;
            if course.height != WHOLE || course.pending.is_some() {
                course.owed = AFTER_A_CUT;
                self.comparisons.book(peer);
            }
        }
    }

    fn is_as_far(&self, rtt: Micros, beacon: Gauge) -> bool {
        rtt - self.uplink.standing_queue(Instant::ZERO) + NEWS + self.census.widest(beacon.floor)
            >= beacon.floor
    }

    /// The subnet of a member that has no blind address, and the beacon that stands in for it.
    fn beacon_of(&self, peer: NodeId) -> Option<(SubnetId, AnchorId)> {
        let id = self.peers[peer.index()].subnet.filter(|it| self.subnets[it].finding.blind().is_none())?;
        Some((id, self.pinged_for(id)?))
    }

    /// Queues the comparison that is due. False if none is. The patrol of members wakes the tracker often enough.
    pub(super) fn compare_ways_in_turn(&mut self, now: Instant) -> bool {
        if self.is_small() && now >= self.comparisons.glance_at {
            // Such a member has no credit yet, so it does not wait for its beacon's turn.
            let ids = self.roster.ids().iter().filter(|it| !self.peers[it.index()].course.has_had_a_glance);
            let first = ids.copied().find_map(|peer| Some((self.beacon_of(peer)?.0, peer)));
            first.into_iter().for_each(|(id, peer)| self.glance_at(id, peer));
            self.comparisons.glance_at = now + GLANCE_GAP;
        }
        if now >= self.comparisons.routine_at && !self.comparisons.yields_to_surveys {
            // All senders' probes meet at the routers of one city.
            let gap = if self.is_small() { GAPS[2] } else { GAPS[2].max(self.turns.period()) };
            let (ids, first) =
                (self.roster.ids(), self.comparisons.latest + self.me.map_or(0, NodeId::index));
            let needs_one = |peer: NodeId| {
                let course = self.peers[peer.index()].course;
                let is_shown = course.glance == Glance::Genuine && course.height == WHOLE;
                (self.is_small() || !is_shown) && self.beacon_of(peer).is_some()
            };
            let step = (1..=ids.len()).find(|step| needs_one(ids[(first + step) % ids.len()]));
            step.into_iter().for_each(|step| self.comparisons.book(ids[(first + step) % ids.len()]));
            self.comparisons.latest += step.unwrap_or(0);
            self.comparisons.routine_at = now + gap;
        }
        let Comparisons { waiting, next_at, .. } = &mut self.comparisons;
        let is_due = |it: &NodeId| now >= next_at[usize::from(self.peers[it.index()].course.owed > 0)];
        let Some(peer) = waiting.iter().position(is_due).and_then(|it| waiting.remove(it)) else {
            return false;
        };
        let owed = &mut self.peers[peer.index()].course.owed;
        *owed = owed.saturating_sub(1);
        let Some(((subnet, beacon), member)) = self.beacon_of(peer).zip(self.roster.member(peer)) else {
            return true;
        };
        let (depth, course) = (self.anchors[&beacon].depth, self.peers[peer.index()].course);
        let Some(witness) = self.watch_query(beacon, 0).filter(|_| depth >= FIRST_COMPARED) else {
            self.peers[peer.index()].course.is_checked = true;
            self.refresh_peer(peer);
            return true;
        };
        let ladder = Ladder::new(
            Query::udp(member.address),
            [witness, self.uplink.witness(depth).unwrap_or(witness)],
            depth,
        );
        let is_thorough =
            !course.is_checked || course.pending.is_some() || self.rng.random_ratio(1, THOROUGH);
        let gap = GAPS[usize::from(!self.comparisons.yields_to_surveys || !course.is_checked)];
        self.comparisons.next_at = [now + gap, now + GAPS[1]];
        let queries = ladder.first_round();
        self.send_volley(Aim::Course(Comparison { subnet, peer, beacon, ladder, is_thorough }), queries);
        true
    }

    pub(super) fn handle_round(
        &mut self,
        now: Instant,
        mut comparison: Comparison,
        replies: &[(Query, Option<Heard>)],
    ) {
        let Comparison { subnet, peer, beacon, ref mut ladder, is_thorough } = comparison;
        let gauge = self.anchors.get(&beacon).and_then(|it| it.gauge);
        let Some(gauge) = gauge.filter(|_| self.peers[peer.index()].subnet == Some(subnet)) else { return };
        ladder.take(replies, &mut self.comparisons.fabric);
        let held = usize::from(self.peers[peer.index()].course.height);
        // A way whose last sure hop is as far as the beacon was capped by a burst in the uplink, and has not parted.
        let is_as_before =
            !is_thorough && ladder.chain() == held && !self.is_as_far(ladder.round_trip(held), gauge);
        let height = if is_as_before { held } else { ladder.height() };
        let rtt = ladder.round_trip(height);
        let is_whole = self.is_as_far(rtt, gauge);
        if !is_whole && !is_as_before {
            let queries = ladder.next_round(|| self.rng.random_range(0..FLOWS));
            if !queries.is_empty() {
                return self.send_volley(Aim::Course(comparison), queries);
            }
        }
        let height = if is_whole && !is_as_before { WHOLE } else { height as u8 };
        let rtt = (rtt - self.uplink.standing_queue(Instant::ZERO)).max(Micros::ZERO);
        self.end_comparison(subnet, peer, (height, rtt), ladder.has_parted());
        self.refresh_subnet(now, subnet);
    }

    /// A credit moves when two comparisons in a row agree on the direction, and falls at once if replies show the parting.
    fn end_comparison(&mut self, subnet: SubnetId, id: NodeId, shown: (u8, Micros), is_plain: bool) {
        let super::Peer { course, parted_at, .. } = &mut self.peers[id.index()];
        let side = shown.0.cmp(&course.height);
        let earlier = course.pending.take().filter(|it| it.0.cmp(&course.height) == side);
        let (height, rtt) = match (side, earlier) {
            (Ordering::Equal, _) => shown,
            (Ordering::Less, _) if is_plain => shown,
            (Ordering::Less, Some(earlier)) => shown.max(earlier),
            (Ordering::Greater, Some(earlier)) => shown.min(earlier),
            (_, None) => {
                course.pending = Some(shown);
                return self.comparisons.book(id);
            }
        };
        *parted_at = match *parted_at {
            _ if height == WHOLE => None,
            Some(cap) if side == Ordering::Equal => Some(course.reach.sample(cap, rtt)),
            _ => {
                course.reach = Reach { least: rtt, samples: 1 };
                Some(rtt)
            }
        };
        (course.height, course.is_checked) = (height, true);
        match height {
            WHOLE => course.owed = 0,
            _ if course.owed > 0 => self.comparisons.book(id),
            _ => {}
        }
        // Its neighbours have likely moved too.
        self.subnet_mut(subnet).doubts |= u8::from(side == Ordering::Less);
    }
}
