//! Chooses the most useful probe for each of a hop's turns.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use smallvec::{SmallVec, smallvec};

use super::branches::{FLOWS_TO_SEE_ALL, Flow};
use super::{HopId, Progress, Role, Tree};
use crate::prober::{FULL_TTL, Heard, Query};

/// This many first turns also try a random flow, to learn early whether ECMP matters here.
pub(super) const CENSUS_PROBES: u32 = 48;
/// One turn in this many checks a flow that is already known.
const RECHECK_EVERY: u8 = 16;
/// At most this many turns pass without the beacon's own flow.
const LONGEST_UNWATCHED: u8 = 4;
/// Only a sender with a thirtieth of the flow has so short a spread, and there are too few to make a rush.
const FEW_SENDERS_SPREAD: Duration = Duration::from_millis(2500);
const AT_ONCE: Duration = Duration::from_millis(50);
pub(super) const MISSES_TO_STOP_UDP: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Task {
    /// The beacon's own fixed flow.
    Watch,
    /// Another flow to the beacon.
    Sound { flow: u8, echo: bool },
    /// A peer's own flow, made to expire at the hop.
    Flow(NodeId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Errand {
    pub(super) hop: HopId,
    pub(super) task: Task,
    /// It left together with a `Watch`, so any queue delays both alike.
    pub(super) paired: bool,
}

/// A flow that differed from the beacon's once, which a stall could explain.
#[derive(Clone, Copy, Debug)]
pub(super) struct Suspect {
    pub task: Task,
    pub deviation: i32,
    pub tries: u8,
}

/// The half of a pair that has come back first.
#[derive(Clone, Copy, Debug)]
pub(super) enum Half {
    Watch(i32),
    Other(Task, Heard),
}

#[derive(Default)]
pub(super) struct Turns {
    count: u8,
    unwatched: u8,
    /// The last turn took two probes.
    in_debt: bool,
    /// In a row, of the beacon's own flow.
    pub misses: u8,
    pub udp_misses: u8,
    pub suspect: Option<Suspect>,
    pub half: Option<Half>,
    /// Probes that the hops behind this one may send although they could expire here.
    lent: u8,
    /// It has a turn booked out of order.
    hastened: bool,
    urgent_after: Instant,
}

impl Turns {
    pub fn new(count: u8) -> Self {
        Self { count, ..Self::default() }
    }

    pub fn is_unhurried(&self, now: Instant) -> bool {
        self.urgent_after <= now
    }
}

pub(crate) type Probes = SmallVec<[(Query, Errand); 2]>;

impl Tree {
    /// The probes of the next turn that is due. A turn may have none.
    pub fn poll_turn(&mut self, now: Instant) -> Option<Probes> {
        let (id, tasks) = match self.sweep.poll_out_of_turn(now) {
            Some(id) => {
                self.hop_mut(id).turns.hastened = false;
                (id, smallvec![Task::Watch])
            }
            None => {
                let id = self.sweep.poll_turn(now)?;
                (id, self.choose(id))
            }
        };
        let paired = tasks.len() == 2;
        let probe = |task| Some((self.query(id, task)?, Errand { hop: id, task, paired }));
        Some(tasks.into_iter().filter_map(probe).collect())
    }

    fn choose(&mut self, id: HopId) -> SmallVec<[Task; 2]> {
        let sharers = self.nameless_siblings(id);
        let turns = &mut self.hop_mut(id).turns;
        turns.count = turns.count.wrapping_add(1);
        if std::mem::take(&mut turns.in_debt) || !turns.count.is_multiple_of(sharers) {
            return SmallVec::new();
        }
        (turns.half, turns.unwatched) = (None, turns.unwatched + 1);
        if self.hop(id).heard && self.lend_turn(id) {
            return SmallVec::new();
        }
        let hop = self.hop(id);
        let is_calm = hop.turns.misses == 0 && hop.measured.gauge.is_some_and(|it| !it.is_in_doubt());
        let partner = if !hop.heard {
            let counts = self.is_taking_census() && hop.beacon.echo;
            self.census_probes += u32::from(counts);
            counts.then(|| self.sounding(id))
        } else if let Some(suspect) = hop.turns.suspect {
            self.hop_mut(id).turns.in_debt = self.sweep.period() > Duration::from_secs(5);
            Some(suspect.task)
        } else if is_calm
            && hop.turns.unwatched <= LONGEST_UNWATCHED
            && let Some(task) = self.unfinished(id)
        {
            return smallvec![task];
        } else {
            self.hop(id).turns.count.is_multiple_of(RECHECK_EVERY).then(|| self.recheck(id))
        };
        self.hop_mut(id).turns.unwatched = 0;
        [Task::Watch].into_iter().chain(partner).collect()
    }

    pub(super) fn is_taking_census(&self) -> bool {
        self.census_probes < CENSUS_PROBES && !self.census.presumes_equal
    }

    /// Gateways with no known router may all be one router's, so they take turns.
    fn nameless_siblings(&self, id: HopId) -> u8 {
        let is_nameless = |id: &&HopId| self.hop(**id).address.is_none();
        match self.hop(id).parent.filter(|_| is_nameless(&&id)) {
            Some(parent) => self.hop(parent).children.iter().filter(is_nameless).count().min(4) as u8,
            None => 1,
        }
    }

    fn unfinished(&mut self, id: HopId) -> Option<Task> {
        let branches = self.hop(self.leader(id)).measured.branches;
        if !branches.are_unequal() {
            // It is credited sooner, but every peer behind it is early if a quicker branch has been missed.
            let is_in_doubt = branches.flows < FLOWS_TO_SEE_ALL && !self.census.presumes_equal;
            let is_watched = branches.are_known() && self.hop(id).turns.unwatched == 1;
            return (is_in_doubt && (is_watched || !branches.are_known())).then(|| self.sounding(id));
        }
        let leader = self.leader(id);
        // On a longer branch a peer's first probe expires a hop early, at the parent's expense.
        let is_uneven = branches.depths.is_some_and(|(least, most)| least < most);
        let is_a_gamble = |flow: Flow| is_uneven && leader != id && flow.samples == 0 && flow.longer_by == 0;
        let can_gamble = self.hop(leader).turns.lent > 0;
        let rough = || self.peers_timed_at(id).filter(|peer| self.progress(*peer) != Progress::Done);
        let flows = rough().map(|peer| (peer, self.peers[peer.index()].flow));
        // The peer with the fewest samples gains most from one more.
        let neediest = flows
            .filter(|&(_, flow)| flow.needs_probes() && (can_gamble || !is_a_gamble(flow)))
            .min_by_key(|(_, flow)| flow.samples)
            .filter(|_| branches.are_known() && branches.depths.is_some() && self.can_time_flows(id));
        let needs_sounding = !self.has_seen_all(id) || !branches.are_known() || branches.depths.is_none();
        let needs_sounding =
            needs_sounding && (leader == id || !self.reports_expiry(id) || rough().next().is_some());
        match neediest {
            Some((peer, flow)) => {
                self.hop_mut(leader).turns.lent -= u8::from(is_a_gamble(flow));
                Some(Task::Flow(peer))
            }
            None => needs_sounding.then(|| self.sounding(id)),
        }
    }

    /// Gives up a turn to the hops behind, if they have used what was lent. Half their gambles pay off.
    fn lend_turn(&mut self, id: HopId) -> bool {
        let hop = self.hop_mut(id);
        let is_uneven = hop.measured.branches.depths.is_some_and(|(least, most)| least < most);
        let lends = is_uneven
            && !hop.children.is_empty()
            && hop.turns.lent == 0
            && hop.turns.unwatched < LONGEST_UNWATCHED;
        if lends {
            hop.turns.lent = 3;
        }
        lends
    }

    fn recheck(&mut self, id: HopId) -> Task {
        let peers: SmallVec<[NodeId; 16]> = self.peers_timed_at(id).collect();
        let pick = self.rng.random_range(0..peers.len() * 3 / 2 + 1);
        match peers.get(pick).filter(|_| self.can_time_flows(id)) {
            Some(&peer) => Task::Flow(peer),
            None => Task::Sound { flow: self.rng.random_range(1..=64), echo: false },
        }
    }

    /// UDP is better, since every load balancer hashes its ports and its reply gives the depth.
    fn sounding(&mut self, id: HopId) -> Task {
        let hop = self.hop(id);
        let is_mute = hop.turns.udp_misses >= MISSES_TO_STOP_UDP
            || (hop.address.is_none() && hop.role == Role::Unbacked);
        Task::Sound { echo: is_mute && hop.beacon.echo, flow: self.rng.random_range(1..=64) }
    }

    fn peers_timed_at(&self, id: HopId) -> impl Iterator<Item = NodeId> {
        let hops = self.hop(id).children.iter().copied().chain([id]);
        let peers =
            hops.filter(move |&hop| self.flow_hop(hop) == Some(id)).flat_map(|hop| &self.hop(hop).peers);
        peers.copied().filter(|&peer| peer != self.me)
    }

    /// It reports expired probes, and is not this node's own router, which the parent lies beyond.
    pub(super) fn can_time_flows(&self, id: HopId) -> bool {
        self.reports_expiry(id) && self.hop(id).measured.gauge.is_some_and(|it| it.hops > 1)
    }

    pub(super) fn reports_expiry(&self, id: HopId) -> bool {
        self.hop(id).address.is_some() && self.hop(id).turns.udp_misses < MISSES_TO_STOP_UDP
    }

    fn query(&self, id: HopId, task: Task) -> Option<Query> {
        let hop = self.hop(id);
        let to_beacon = |flow, echo| match echo {
            true => Query::echo(hop.beacon.address, FULL_TTL).repeated(flow),
            false => Query::closed_port(hop.beacon.address, flow, FULL_TTL).repeated(flow),
        };
        match task {
            Task::Watch => Some(to_beacon(0, hop.beacon.echo)),
            Task::Sound { flow, echo } => Some(to_beacon(flow, echo)),
            Task::Flow(peer) => {
                // On no branch is the hop nearer than this, so the probe cannot reach the peer.
                let (least_depth, _) = self.hop(self.leader(id)).measured.branches.depths?;
                let flow = self.peers[peer.index()].flow;
                let ttl = least_depth + u8::from(hop.parent.is_some()) + flow.longer_by;
                Some(
                    Query::udp(self.roster.member(peer)?.address, ttl.min(FULL_TTL))
                        .repeated(flow.samples % 32),
                )
            }
        }
    }

    pub fn handle_alarm(&mut self, now: Instant, peer: NodeId, spread: Duration) {
        if let Some(hop) = self.peers.get(peer.index()).and_then(|peer| self.stand_in(peer.hop?)) {
            self.hasten(now, hop, spread);
            self.hop_before(hop).into_iter().for_each(|parent| self.hasten(now, parent, spread));
        }
    }

    /// Every sender may have the same reason at the same moment, so the probe leaves at a random time
    /// within `spread`, and no second one within that time.
    pub(super) fn hasten(&mut self, now: Instant, id: HopId, spread: Duration) {
        let urgent_after = self.hop(id).turns.urgent_after;
        if spread < self.sweep.period() && !self.hop(id).turns.hastened {
            let start = now.max(urgent_after);
            let window = if spread < FEW_SENDERS_SPREAD { spread.min(AT_ONCE) } else { spread };
            self.sweep.bring_forward(start + window.mul_f64(self.rng.random()), id);
            let turns = &mut self.hop_mut(id).turns;
            (turns.urgent_after, turns.hastened) = (start + spread, true);
        }
    }
}
