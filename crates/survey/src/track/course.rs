//! Checks that the way to a member with no blind address passes the beacon that it is credited by.
//!
//! Only the member's own address can be traced, and its host can play any hop past its last router. So that way is held
//! against the way to the beacon, hop by hop from this end. The first hop at which the two differ comes before any that
//! a host can play, and it decides the cap. Nothing that is heard from farther on can lift it.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, NodeId};

use super::scouts::NEWS;
use super::volley::Aim;
use super::{Anchor, Subnet, SubnetId, Task, Tracker};
use crate::{Proof, Shortfall};

/// Every way begins at this node's own router.
const FIRST_COMPARED: Ttl = Ttl(2);
/// A depth at which the ways differ is asked again in this many rounds, each with one more probe on either way.
const RETRIES: u8 = 3;
/// A node that is starting waits for this many comparisons that show nothing.
const TRIES_AT_START: u8 = 2;
/// Linux adds at most one to its IP ids in each millisecond, and a host that guesses is this near once in 500 times.
const SERIES: u16 = 64;
/// A comparison takes two errors from each router on the way, and Linux makes one a second. These are the gaps between two
/// while surveys need those errors, between two that have a reason, and between two that have none.
const GAPS: [Duration; 3] = [Duration::from_secs(20), Duration::from_secs(2), Duration::from_secs(4)];

/// The members whose ways are to be compared.
#[derive(Default)]
pub(crate) struct Comparisons {
    waiting: VecDeque<NodeId>,
    next_at: Instant,
    routine_at: Instant,
    /// The last that had no reason.
    latest: usize,
    pub yields_to_surveys: bool,
}

impl Comparisons {
    pub(super) fn book(&mut self, peer: NodeId) {
        if !self.waiting.contains(&peer) {
            self.waiting.push_back(peer);
        }
    }
}

/// What this node knows of its way to one member.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Course {
    tries: u8,
    /// The last probe for the beacon's depth did not expire that far off.
    looks_short: bool,
    /// Where it differs from the way to the beacon.
    pub parts_at: Option<u8>,
    reach: Reach,
    /// The last comparison would have lifted its cap. One could be a lucky guess at an IP id.
    has_passed: bool,
}

/// The last hop that is sure on a way that has parted, and its latest round trips.
#[derive(Clone, Copy, Debug, Default)]
struct Reach {
    hop: u8,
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

impl Course {
    pub fn is_checked(&self) -> bool {
        self.tries >= TRIES_AT_START
    }

    /// The beacon or the route to it has changed. The cap stays until the ways have been compared again.
    pub fn doubt(&mut self) {
        *self = Self::default();
    }
}

/// The replies from one depth.
#[derive(Clone, Debug, Default)]
struct Pair {
    own: Option<Heard>,
    /// On the way to the beacon. They left after the other, so their router had an error to spare for that.
    witnesses: Vec<Heard>,
    retries: u8,
}

pub(super) struct Comparison {
    subnet: SubnetId,
    peer: NodeId,
    /// To the member, and to the beacon.
    flows: [Query; 2],
    floor: Micros,
    pairs: Vec<Pair>,
    /// The one that is being asked again.
    asked: Option<usize>,
}

#[derive(Debug, PartialEq, Eq)]
enum Ruling {
    Passes,
    /// Too few routers have answered.
    Unknown,
    /// The ways differ `at` this pair, and the hops from `played` on may be a host's or its router's.
    Parts {
        at: usize,
        played: usize,
    },
}

/// How well a hop on the member's way is borne out by the witnesses from one depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Likeness {
    /// It is as far as one of them, as a spine beside that one is.
    AsFar,
    /// It has the address of one whose IP ids can show nothing.
    Named,
    /// Its IP id is in that router's series too, so no host has played it.
    Genuine,
}

fn likeness(own: Heard, witnesses: &[Heard], slack: Micros) -> Option<Likeness> {
    let is_near = |a: Option<u16>, b: Option<u16>| {
        a.zip(b).is_some_and(|(a, b)| a.wrapping_sub(b).wrapping_add(SERIES) < 2 * SERIES)
    };
    let serials: Vec<_> = witnesses.iter().filter(|it| it.from == own.from).map(|it| it.serial).collect();
    // Some routers and firewalls draw their ids by lot.
    let has_no_series = serials.len() > 2 && !serials.windows(2).any(|it| is_near(it[0], it[1]));
    if serials.iter().any(|&it| is_near(it, own.serial) && it != own.serial) {
        Some(Likeness::Genuine)
    } else if has_no_series || serials.iter().any(|&it| it.is_none() || it == own.serial) {
        Some(Likeness::Named)
    } else {
        witnesses.iter().any(|it| (it.rtt - own.rtt).abs() <= slack).then_some(Likeness::AsFar)
    }
}

/// Hops within `slack` of each other are equally far, and so is the beacon at `floor`. The ways parted `before`, if they did.
fn rule(pairs: &[Pair], floor: Micros, slack: impl Fn(Micros) -> Micros, before: Option<usize>) -> Ruling {
    // One slow router is not yet the end of the way.
    let is_short = |pair: &Pair| pair.witnesses.iter().any(|it| it.rtt + slack(floor) < floor);
    let far = pairs.iter().rposition(is_short).map_or(0, |it| it + 1);
    let witnesses = |place: usize| pairs.get(place).map_or(&[][..], |it| &it.witnesses);
    // The beacon itself answers from the address that it is asked by, and not that of the link that the way comes in by.
    let can_be_named = (far..pairs.len()).any(|it| witnesses(it).iter().any(Heard::expired));
    // Since the ways last met: the first hop that was not borne out by its address, and the first that plainly differed.
    let (mut stranger, mut differs) = (None, None);
    // An ECMP branch may have a hop more.
    let mut beside = 0_usize;
    for (at, pair) in pairs.iter().enumerate() {
        let best = pair.own.filter(Heard::expired).and_then(|own| {
            let like = |place| Some((likeness(own, witnesses(place), slack(own.rtt))?, place));
            let counts = |it: &(Likeness, usize)| it.0 > Likeness::AsFar || it.1.abs_diff(beside) <= 1;
            (0..pairs.len()).filter_map(like).filter(counts).max_by_key(|it| (it.0, it.1 == beside))
        });
        let is_plain =
            !witnesses(beside).is_empty() || before == Some(at) || pair.own.is_some_and(|it| it.arrived());
        match best {
            Some((Likeness::Genuine, place)) => (beside, stranger, differs) = (place, None, None),
            Some((Likeness::Named, place)) if differs.is_none() => (beside, stranger) = (place, None),
            Some((_, place))
                if place >= far && differs.is_none() && (stranger.is_none() || !can_be_named) =>
            {
                return Ruling::Passes;
            }
            None if is_plain => (stranger, differs) = (stranger.or(Some(at)), differs.or(Some(at))),
            _ => stranger = stranger.or(pair.own.map(|_| at)),
        }
        if best.is_some() && stranger.is_none() && beside >= far {
            return Ruling::Passes;
        }
        beside += 1;
    }
    match differs.or(stranger.filter(|_| can_be_named)).zip(stranger) {
        Some((at, played)) => Ruling::Parts { at, played },
        None => Ruling::Unknown,
    }
}

impl Tracker {
    pub(super) fn has_unchecked_course(&self, subnet: &Subnet) -> bool {
        subnet.peers.iter().any(|it| !self.peers[it.index()].course.is_checked())
    }

    /// Each member has its turn, since what one of them forges must not touch another's credit.
    pub(super) fn glance(&mut self, id: SubnetId) {
        self.subnet_mut(id).member_traces += 1;
        let Subnet { peers, member_traces, .. } = &self.subnets[&id];
        let peer = peers[member_traces % peers.len()];
        match self.pinged_for(id).zip(self.roster.member(peer).map(|it| it.address)) {
            Some((beacon, address)) => {
                self.send(Query::udp(address).at(self.anchors[&beacon].depth), Task::Glance(id, peer));
            }
            None => self.subnet_mut(id).is_tracing = false,
        }
    }

    /// A host can make this one probe look right, so it only prompts a comparison.
    pub(super) fn handle_glance(&mut self, id: SubnetId, peer: NodeId, heard: Option<Heard>) {
        let looks_short = heard.filter(Heard::expired).is_none_or(|it| self.pinged_past(id, it).is_some());
        let is_awaited = self.is_small() && !self.comparisons.yields_to_surveys;
        let course = &mut self.peers[peer.index()].course;
        if std::mem::replace(&mut course.looks_short, looks_short) != looks_short
            || (is_awaited && !course.is_checked())
        {
            self.comparisons.book(peer);
        }
        self.subnet_mut(id).is_tracing = false;
    }

    /// The subnet of a member that has no blind address, and the beacon that stands in for it.
    fn beacon_of(&self, peer: NodeId) -> Option<(SubnetId, &Anchor)> {
        let id = self.peers[peer.index()].subnet.filter(|it| self.subnets[it].finding.blind().is_none())?;
        Some((id, &self.anchors[&self.pinged_for(id)?]))
    }

    /// Queues the comparison that is due. False if none is. The patrol of members wakes the tracker often enough.
    pub(super) fn compare_ways_in_turn(&mut self, now: Instant) -> bool {
        if now >= self.comparisons.routine_at && !self.comparisons.yields_to_surveys {
            // All senders' probes meet at the routers of one city.
            let gap = if self.is_small() { GAPS[2] } else { GAPS[2].max(self.turns.period()) };
            let (ids, first) =
                (self.roster.ids(), self.comparisons.latest + self.me.map_or(0, NodeId::index));
            let step = (1..=ids.len()).find(|step| self.beacon_of(ids[(first + step) % ids.len()]).is_some());
            step.into_iter().for_each(|step| self.comparisons.book(ids[(first + step) % ids.len()]));
            self.comparisons.latest += step.unwrap_or(0);
            self.comparisons.routine_at = now + gap;
        }
        let Comparisons { waiting, next_at, .. } = &mut self.comparisons;
        let Some(peer) = waiting.pop_front_if(|_| now >= *next_at) else { return false };
        let Some(((id, beacon), member)) = self.beacon_of(peer).zip(self.roster.member(peer)) else {
            return true;
        };
        if beacon.depth < FIRST_COMPARED {
            self.peers[peer.index()].course.tries = TRIES_AT_START;
            self.refresh_peer(peer);
            return true;
        }
        // The orders' own flow, which no filter stops.
        let flows = [Query::udp(member.address), Query::closed_port(beacon.address, 0)];
        // Its branch may have a hop more.
        let depths = FIRST_COMPARED.to((beacon.depth + 1).min(Ttl::DEEPEST));
        let (floor, pairs) =
            (beacon.gauge.map_or(Micros::ZERO, |it| it.floor), depths.clone().map(|_| Pair::default()));
        let comparison = Comparison { subnet: id, peer, flows, floor, pairs: pairs.collect(), asked: None };
        let queries = depths.flat_map(|ttl| flows.map(|flow| flow.at(ttl)));
        self.comparisons.next_at = now + GAPS[usize::from(!self.comparisons.yields_to_surveys)];
        self.send_volley(Aim::Course(comparison), queries);
        true
    }

    pub(super) fn handle_pairs(
        &mut self,
        now: Instant,
        mut comparison: Comparison,
        replies: &[(Query, Option<Heard>)],
    ) {
        let Comparison { subnet: id, peer, flows, floor, ref mut pairs, asked } = comparison;
        if !self.subnets.contains_key(&id) {
            return;
        }
        // A witness vouches only for the silence that it has followed.
        if let Some(pair) = asked.map(|it| &mut pairs[it]).filter(|it| it.own.is_none()) {
            pair.witnesses.clear();
        }
        for &(query, heard) in replies {
            let pair = &mut pairs[usize::from(query.ttl.hops_past(FIRST_COMPARED))];
            match query.to.ip() == flows[0].to.ip() {
                true => pair.own = pair.own.into_iter().chain(heard).min_by_key(|it| (!it.expired(), it.rtt)),
                false => pair.witnesses.extend(heard.filter(|it| it.expired() || it.arrived())),
            }
        }
        // Rounds are a second apart, as a spent router's errors are, so one witness can have the only error each time.
        let is_weak = |it: &&mut Pair| it.own.is_none() && it.retries > 1 && it.witnesses.len() < 2;
        if let Some(pair) = asked.map(|it| &mut pairs[it]).filter(is_weak) {
            pair.witnesses.clear();
        }
        let before = self.peers[peer.index()].course.parts_at.map(usize::from);
        let ruling =
            rule(pairs, floor + self.uplink.queue(now), |rtt| NEWS + self.census.widest(rtt), before);
        if let Ruling::Parts { at, .. } = ruling
            && before != Some(at)
            && pairs[at].retries < RETRIES
        {
            // A reply may have been lost or stalled, or have come from a spine that is slow or mute.
            pairs[at].retries += 1;
            let (ttl, round) = (FIRST_COMPARED + at as u8, pairs[at].retries);
            let tries = |flow: Query| {
                (0..round).map(move |nth| Query::closed_port(*flow.to.ip(), round * round + nth).at(ttl))
            };
            // A router may have only one error to spare.
            let order = if pairs[at].own.is_some() { [1, 0] } else { [0, 1] };
            let queries = order.into_iter().flat_map(|it| tries(flows[it]));
            return self.send_volley(Aim::Course(Comparison { asked: Some(at), ..comparison }), queries);
        }
        if self.peers[peer.index()].subnet == Some(id) {
            self.end_comparison(&comparison, ruling);
        }
        self.refresh_subnet(now, id);
    }

    fn end_comparison(&mut self, comparison: &Comparison, ruling: Ruling) {
        let Comparison { subnet: id, peer, ref pairs, .. } = *comparison;
        let peer = &mut self.peers[peer.index()];
        peer.course.tries =
            if ruling == Ruling::Unknown { peer.course.tries.saturating_add(1) } else { TRIES_AT_START };
        let had_passed = std::mem::replace(&mut peer.course.has_passed, ruling == Ruling::Passes);
        match ruling {
            Ruling::Unknown if peer.course.parts_at.is_some() => {}
            Ruling::Passes if peer.course.parts_at.is_some() && !had_passed => {
                self.comparisons.book(comparison.peer)
            }
            Ruling::Passes | Ruling::Unknown => (peer.parted_at, peer.course.parts_at) = (None, None),
            Ruling::Parts { at, played } => {
                // A hop that answers is not a last router that has never done so.
                let is_mute = self.subnets[&id].finding.proof == Proof::Upstream(Shortfall::Silent);
                let hop = |at: usize| Some((at as u8, pairs[at].own.filter(Heard::expired)?.rtt));
                let (sure, rtt) = (0..played + usize::from(is_mute)).rev().find_map(hop).unwrap_or_default();
                let rtt = rtt - self.uplink.standing_queue(Instant::ZERO);
                let is_news = peer.course.parts_at.replace(at as u8) != Some(at as u8);
                let reach = &mut peer.course.reach;
                match peer.parted_at.filter(|_| !is_news && sure <= reach.hop) {
                    None => {
                        (*reach, peer.parted_at) = (Reach { hop: sure, least: rtt, samples: 1 }, Some(rtt))
                    }
                    // A reply that is missing shows no shorter way.
                    Some(_) if sure < reach.hop || rtt <= Micros::ZERO => {}
                    Some(cap) => peer.parted_at = Some(reach.sample(cap, rtt)),
                }
                // Its neighbours have likely moved too.
                self.subnet_mut(id).doubts |= u8::from(is_news);
            }
        }
    }
}
