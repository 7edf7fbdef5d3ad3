//! Puts near peers in groups that share one set of shards.
//!
//! A peer names its own locality, which can only cost it its body: a shard's time follows the
//! relay's estimate, and peers whose estimates disagree are never grouped.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::publish::audience::Audience;
use crate::relay::deal::{BODY_LEAD, GUEST_LEAD, LONER_LEAD};
use crate::relay::locality::LONGEST_REACH;
use crate::relay::wrapping::Labels;
use crate::wire::body::MAX_TOTAL;
use crate::wire::{MAX_GROUP, Members};

/// Peers of one locality are in one group only if their estimates agree this well.
const DEPTH: Duration = Duration::from_micros(2500);
/// Estimates and localities change too often to regroup for each.
const REGROUP_AFTER: Duration = Duration::from_millis(200);
/// A peer that asks for a bypass is late until it has one, but many ask together.
const REGROUP_FOR_BYPASS: Duration = Duration::from_millis(10);
/// With fewer, two or three withholders would starve a group, so each member gets the plain shards.
const FEWEST_RELAYS: usize = 6;
/// A burst numbers its payloads in 16 bits, and each shard for a group is one.
const MOST_GROUPS: usize = u16::MAX as usize / MAX_TOTAL - 1;
/// The latest to ask are bypassed, up to this share of the venue. Colluders and all whom they can starve are
/// a quarter at most, so they cannot push anyone out. It bounds the cost of a mishap that makes everyone ask.
const BYPASSED_PERCENT: usize = 30;
/// The share of the venue that may get whole bodies for being the farthest.
const FARTHEST_ALONE_PERCENT: usize = 4;
/// What a relay may take to send one datagram.
const PASSING_EACH: Duration = Duration::from_micros(4);

#[derive(Clone)]
pub(crate) struct Group {
    /// Those that can relay come first. The rest are guests: outlying sites, which only receive.
    pub members: Vec<NodeId>,
    pub relays: usize,
    /// Those that are not bypassed, in order of id. The others still serve them: a group that lost its honest members
    /// one by one would starve the last.
    pub receivers: Vec<NodeId>,
    /// How far out the farthest guest lies.
    pub reach: Duration,
    pub labels: Labels,
    /// How long before the instant its first shard leaves.
    ahead: Duration,
}

impl Group {
    /// How long before the instant a shard reaches its relay. That leaves time for the spares to follow the others.
    pub fn lead(&self) -> Duration {
        BODY_LEAD.max(self.reach + GUEST_LEAD) + 2 * self.longer_passing()
    }

    /// How much longer its relays take than the usual times allow for.
    pub fn longer_passing(&self) -> Duration {
        PASSING_EACH * self.receivers.len().saturating_sub(MAX_GROUP) as u32
    }
}

/// A peer, filed under the locality and delay of its host if it is a guest, and else under its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Seat {
    locality: Option<NodeId>,
    delay: Duration,
    reach: Duration,
    id: NodeId,
}

#[derive(Clone, Default)]
pub(crate) struct Groups {
    pub all: Vec<Group>,
    /// The peers that no relay serves, who get every body from the publisher. The farthest come first.
    pub alone: Vec<NodeId>,
    /// The same, with those that relays have starved of another publisher's bodies. Those stay in their groups.
    pub alone_or_insured: Vec<NodeId>,
    insured: FxHashSet<NodeId>,
    /// By id, as the groups were formed.
    pub is_bypassed: Vec<bool>,
    /// How long before the farthest peer's key the first shard leaves. None until the groups are formed.
    pub lead: Option<Duration>,
    /// Those that have asked for a bypass, the latest last.
    bypassed: VecDeque<NodeId>,
    /// Until when the groups stand, and for which peers.
    formed: Option<(Instant, u64)>,
}

impl Groups {
    pub fn handle_bypass(&mut self, now: Instant, context: &Context, peer: NodeId) {
        let known = self.bypassed.iter().position(|&id| id == peer).and_then(|at| self.bypassed.remove(at));
        self.bypassed.push_back(peer);
        if self.bypassed.len() > MAX_GROUP.max(context.peer_count() * BYPASSED_PERCENT / 100) {
            self.bypassed.pop_front();
        }
        if known.is_none() {
            self.regroup_soon(now);
        }
    }

    fn regroup_soon(&mut self, now: Instant) {
        if let Some((until, _)) = &mut self.formed {
            *until = (*until).min(now + REGROUP_FOR_BYPASS);
        }
    }

    pub fn is_insured(&self, peer: NodeId) -> bool {
        self.insured.contains(&peer)
    }

    pub fn insure(&mut self, now: Instant, peer: NodeId) {
        self.insured.insert(peer);
        self.regroup_soon(now);
    }

    /// How many more peers get whole bodies while the insured do.
    pub fn insured_count(&self) -> usize {
        self.alone_or_insured.len() - self.alone.len()
    }

    /// If batches are held anyway, the relays' lead adds no delay.
    pub fn refresh(&mut self, now: Instant, context: &Context, audience: &Audience, is_held: bool) {
        if self.formed.is_some_and(|(until, revision)| now < until && revision == context.peers_revision) {
            return;
        }
        self.formed = Some((now + REGROUP_AFTER, context.peers_revision));
        self.all.clear();
        let mut is_bypassed = vec![false; context.peers.len()];
        self.bypassed.iter().for_each(|id| is_bypassed[id.index()] = true);
        self.alone = audience.peers.iter().copied().filter(|id| is_bypassed[id.index()]).collect();
        self.is_bypassed = is_bypassed;
        let mut seats: Vec<_> = audience.peers.iter().map(|&id| seat(context, audience, id)).collect();
        seats.sort_unstable();
        let has_wire_5 = context.has_wire_5();
        let most = if has_wire_5 { Members::most(context.peers.len()) } else { MAX_GROUP };
        for mut rest in seats.chunk_by_mut(|a, b| a.locality.is_some() && a.locality == b.locality) {
            while let Some(limit) = rest.first().map(|nearest| nearest.delay + DEPTH) {
                let level;
                (level, rest) = rest.split_at_mut(rest.partition_point(|seat| seat.delay <= limit));
                // By id, which a new estimate does not change: relays remember who in their group is short.
                level.sort_unstable_by_key(|seat| (!seat.reach.is_zero(), seat.id));
                // Dealt round, so that a subnet full of colluders is not a group by itself.
                let count = level.len().div_ceil(most);
                (0..count)
                    .for_each(|first| self.add(level[first..].iter().step_by(count), audience, has_wire_5));
            }
        }
        if !is_held {
            self.serve_farthest_alone(audience);
        }
        let ahead = self.all.iter().map(|group| group.ahead).max().unwrap_or_default();
        self.lead = Some(ahead.saturating_sub(audience.farthest()).max(LONER_LEAD));
        let insured =
            self.all.iter().flat_map(|group| &group.receivers).filter(|id| self.insured.contains(id));
        self.alone_or_insured = self.alone.iter().chain(insured).copied().collect();
        for peers in [&mut self.alone, &mut self.alone_or_insured] {
            peers.sort_unstable_by_key(|&id| (Reverse(audience.delay(id)), id));
        }
    }

    /// Relays in the farthest city would hold every order up by their lead. So if few live there, they get whole bodies.
    fn serve_farthest_alone(&mut self, audience: &Audience) {
        let soonest = audience.farthest() + LONER_LEAD;
        let mut room = audience.peers.len() * FARTHEST_ALONE_PERCENT / 100;
        self.all.sort_by_key(|group| group.ahead);
        while let Some(group) = self.all.pop_if(|it| it.ahead > soonest && it.receivers.len() <= room) {
            room -= group.receivers.len();
            self.alone.extend(group.receivers);
        }
    }

    fn add<'a>(
        &mut self,
        seats: impl Iterator<Item = &'a Seat> + Clone,
        audience: &Audience,
        has_wire_5: bool,
    ) {
        let members: Vec<_> = seats.clone().map(|seat| seat.id).collect();
        let relays = seats.clone().filter(|seat| seat.reach.is_zero()).count();
        let mut group: Vec<_> = members.iter().copied().filter(|id| !self.is_bypassed[id.index()]).collect();
        if relays < FEWEST_RELAYS || group.is_empty() || self.all.len() == MOST_GROUPS {
            return self.alone.extend(group);
        }
        group.sort_unstable();
        let farthest = members.iter().map(|&id| audience.delay(id)).take(relays).max().unwrap_or_default();
        let mut group = Group {
            ahead: farthest,
            members,
            relays,
            reach: seats.map(|seat| seat.reach).max().unwrap_or_default(),
            labels: Labels::new(&group, has_wire_5),
            receivers: group,
        };
        group.ahead += group.lead();
        self.all.push(group);
    }
}

fn seat(context: &Context, audience: &Audience, id: NodeId) -> Seat {
    let peer = &context.peers[id.index()];
    let own = Seat { locality: peer.locality, delay: audience.delay(id), reach: Duration::ZERO, id };
    let (host, reach) = (peer.guest.host, Duration::from_micros(peer.guest.reach_us.into()));
    if reach.is_zero() || reach > LONGEST_REACH || !context.is_up(host) {
        return own;
    }
    let (delay, host) = (audience.delay(host), &context.peers[host.index()]);
    let fits = host.guest.reach_us == 0
        && host.locality.is_some()
        && own.delay.abs_diff(delay) <= reach + DEPTH
        // Going by way of the host must not take much longer than reaching the farthest peer does.
        && delay + reach <= audience.farthest() + DEPTH / 2;
    if fits { Seat { locality: host.locality, delay, reach, id } } else { own }
}
