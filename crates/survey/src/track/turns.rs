//! Gives each router one probe in every sweep, and chooses the most useful.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::probe::{Query, Sweep};
use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::standing::OWN_SITE;
use super::{Anchor, AnchorId, RouteToSubnet, Subnet, SubnetId, Task, Tracker};
use crate::Door;
use crate::defence::Defence;

/// A way that is not in doubt is traced again after this many turns for each job at its router.
const TURNS_TO_RETRACE: u32 = 8;
/// Only a sender with a thirtieth of the flow has so short a spread, and there are too few to make a rush.
const FEW_SENDERS_SPREAD: Duration = Duration::from_millis(2500);
const AT_ONCE: Duration = Duration::from_millis(50);
/// Routine checks leave most of a router's errors to this node's surveys.
const CHECK_GAP: Duration = Duration::from_secs(2);
pub(super) const FLOWS: u8 = 64;
/// Voters who name one beacon for many subnets must not make all of those wait for one router's turns.
const MOST_ALIASES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Job {
    Watch(AnchorId),
    Trace(SubnetId),
    Gateway(SubnetId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Idle,
    Routine,
    /// It may add to a credit, or cap one.
    Wanted,
    /// An anchor that the last turn did not time, that may have a quicker branch, or that an alarm has named.
    Unsure,
    /// A credit waits for it.
    Blocking,
    /// A hop has come between a subnet and its anchor. Earlier changes may have left doubt on many other ways.
    Parted,
    /// An anchor that has waited too long.
    Due,
    Urgent,
}

/// The probes that may end at one router.
#[derive(Default)]
struct Station {
    /// Each with the turn that it last had.
    jobs: SmallVec<[(Job, u32); 2]>,
    turn: u32,
    /// Probes that it has answered out of its turn.
    debt: u8,
    /// It has a turn booked out of order.
    is_hastened: bool,
    urgent_after: Instant,
}

#[derive(Default)]
pub(crate) struct Turns {
    stations: FxHashMap<Ipv4Addr, Station>,
    /// Addresses that are likely to be one router's, each with the one that names their station.
    aliases: FxHashMap<Ipv4Addr, Ipv4Addr>,
    sweep: Sweep,
    /// How many pings the budget allows in a turn, where Linux's limit on errors sets the pace.
    pings: u8,
    /// The time over which a probe that is brought forward must be spread.
    pub urgency: Duration,
}

impl Subnet {
    /// Gateways whose router has no one address may all be one router's, so they share a station.
    pub(super) fn jobs(&self, id: SubnetId, anchor: Option<Ipv4Addr>) -> SmallVec<[(Ipv4Addr, Job); 2]> {
        let Some(blind) = self.finding.blind() else {
            let trace = self.finding.beacons.first().map(|&it| (it, Job::Trace(id)));
            return self
                .finding
                .hints
                .router
                .map(|it| (it, Job::Gateway(id)))
                .into_iter()
                .chain(trace)
                .collect();
        };
        let parent = anchor.or(self.finding.hints.parent).unwrap_or(blind.address);
        let mut jobs = smallvec![(parent, Job::Trace(id))];
        if blind.door != Door::Swallowed {
            jobs.push((self.finding.hints.router.unwrap_or(parent), Job::Gateway(id)));
        }
        jobs
    }
}

impl Station {
    fn anchors(&self) -> impl Iterator<Item = AnchorId> {
        self.jobs.iter().filter_map(|job| if let Job::Watch(id) = job.0 { Some(id) } else { None })
    }
}

impl Turns {
    pub fn routers(&self) -> usize {
        self.stations.len()
    }

    pub fn period(&self) -> Duration {
        self.sweep.period
    }

    /// Each router may be sent one probe in `gap`, and while surveys run no sweep is shorter than `least`.
    pub fn set_gap(&mut self, now: Instant, gap: Duration, least: Duration) {
        let period = gap.max(Sweep::SHORTEST);
        self.pings = period.div_duration_f64(gap).clamp(1.0, 4.0) as u8;
        self.sweep.set_period(now, period.max(least));
    }

    fn name(&self, address: Ipv4Addr) -> Ipv4Addr {
        self.aliases.get(&address).copied().unwrap_or(address)
    }

    /// Unless `address` has a station already, it will share that of `known`.
    pub(super) fn alias(&mut self, address: Ipv4Addr, known: Ipv4Addr) {
        let name = self.name(known);
        let has_room = self.stations.get(&name).is_some_and(|it| it.anchors().count() < MOST_ALIASES);
        if !self.stations.contains_key(&address) && has_room {
            self.aliases.entry(address).or_insert(name);
        }
    }

    fn station_mut(&mut self, address: Ipv4Addr) -> Option<&mut Station> {
        self.stations.get_mut(&self.name(address))
    }

    pub(super) fn add(&mut self, now: Instant, address: Ipv4Addr, job: Job, rng: &mut ChaCha8Rng) {
        let station = self.stations.entry(self.name(address)).or_insert_with(|| {
            self.sweep.insert(now, rng.random(), address);
            // Or all senders would leave out the same turns.
            Station { turn: rng.random(), ..Station::default() }
        });
        station.jobs.push((job, station.turn));
    }

    pub(super) fn remove(&mut self, address: Ipv4Addr, job: Job) {
        let name = self.name(address);
        let station = self.stations.get_mut(&name).expect("every job has a station");
        let place = station.jobs.iter().position(|it| it.0 == job).expect("a job is removed once");
        station.jobs.remove(place);
        if station.jobs.is_empty() {
            self.stations.remove(&name);
            self.aliases.retain(|_, it| *it != name);
            self.sweep.remove(name);
        }
    }

    /// Whatever probe has timed the anchor, it need not be timed again for that turn.
    pub(super) fn count_watched(&mut self, address: Ipv4Addr, id: AnchorId) {
        if let Some(Station { jobs, turn, .. }) = self.station_mut(address) {
            jobs.iter_mut().filter(|it| it.0 == Job::Watch(id)).for_each(|it| it.1 = *turn);
        }
    }

    /// The router has had a probe out of turn, and so loses its next.
    pub(super) fn charge(&mut self, address: Ipv4Addr) {
        self.station_mut(address).into_iter().for_each(|station| station.debt = (station.debt + 1).min(4));
    }

    /// Every sender may have the same reason at the same moment, so the probe leaves at a random time
    /// within `spread`, and no second one within that time.
    pub(super) fn hasten(&mut self, now: Instant, address: Ipv4Addr, spread: Duration, rng: &mut ChaCha8Rng) {
        let address = self.name(address);
        let station = self.stations.get_mut(&address).filter(|it| !it.is_hastened);
        if let Some(station) = station.filter(|_| spread < self.sweep.period) {
            let start = now.max(station.urgent_after);
            let window = if spread < FEW_SENDERS_SPREAD { spread.min(AT_ONCE) } else { spread };
            self.sweep.out_of_turn.insert((start + window.mul_f64(rng.random()), address));
            (station.urgent_after, station.is_hastened) = (start + spread, true);
        }
    }

    pub(super) fn poll_timeout(&self) -> Instant {
        self.sweep.poll_timeout()
    }
}

impl Tracker {
    /// Senders become fair as each times the same last router, and then slow down. That would leave their turns at it
    /// bunched in every later sweep, so all are drawn again.
    pub fn scatter_turns(&mut self, now: Instant) {
        let Turns { stations, sweep, .. } = &mut self.turns;
        let old = std::mem::take(sweep);
        (sweep.period, sweep.out_of_turn) = (old.period, old.out_of_turn);
        stations.keys().for_each(|&station| sweep.insert(now, self.rng.random(), station));
    }

    /// Those that are likely to be on the same router.
    pub(super) fn anchors_by(&self, address: Ipv4Addr) -> impl Iterator<Item = AnchorId> {
        self.turns.stations.get(&self.turns.name(address)).into_iter().flat_map(Station::anchors)
    }

    pub(super) fn anchors_at(&self, address: Ipv4Addr) -> impl Iterator<Item = AnchorId> {
        self.anchors_by(address).filter(move |id| self.anchors[id].address == address)
    }

    /// Queues the probes of the next turn that is due. False if none is.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        if self.poll_uplink(now) || self.scout(now) || self.retrace(now) || self.compare_ways_in_turn(now) {
            return true;
        }
        let Some((address, is_hastened)) = self.turns.sweep.poll(now) else { return false };
        let Some(station) = self.turns.stations.get(&address) else { return true };
        let ranks = station.jobs.iter().enumerate().map(|(place, &(job, last))| {
            let age = station.turn.wrapping_sub(last);
            (self.need(station, job, age, is_hastened), age, place)
        });
        let (need, _, place) = ranks.max().expect("it has a job");
        let station = self.turns.stations.get_mut(&address).expect("it was just there");
        station.turn = station.turn.wrapping_add(1);
        station.is_hastened &= !is_hastened;
        let is_owed = station.debt > 0 && !is_hastened && need < Need::Due;
        station.debt -= u8::from(is_owed);
        if need > Need::Idle && !is_owed {
            station.jobs[place].1 = station.turn;
            let (job, turn) = station.jobs[place];
            self.start(job, need, turn);
        }
        true
    }

    /// `age` is how many turns the job has waited.
    fn need(&self, station: &Station, job: Job, age: u32, is_hastened: bool) -> Need {
        let is_rested = self.turns.period() * age >= CHECK_GAP * station.jobs.len() as u32;
        match job {
            Job::Watch(id) => {
                let anchor = &self.anchors[&id];
                let gauge = anchor.live_gauge().filter(|it| !it.suspects_a_rise(&self.census));
                // Half the turns are left for traces, and most where its peers' own flows must be timed.
                let has_branches = self.is_sounded(anchor) && gauge.is_some_and(|it| it.is_uneven());
                let patience = 2 * station.anchors().count() as u32 - 1 + if has_branches { 5 } else { 0 };
                // A trace keeps to one flow, and so would never meet another branch.
                let is_unsure = anchor.has_strayed
                    || !self.is_sounded(anchor)
                    || (!has_branches && station.turn.is_multiple_of(6));
                match gauge {
                    _ if anchor.is_lost() || !self.is_in_use(id) => Need::Routine,
                    _ if anchor.is_doubted || gauge.is_none() => Need::Urgent,
                    _ if age >= patience + 2 => Need::Due,
                    _ if age >= patience || is_hastened || is_unsure => Need::Unsure,
                    _ => Need::Routine,
                }
            }
            Job::Trace(id) => match &self.subnets[&id] {
                subnet if subnet.is_tracing => Need::Idle,
                subnet if subnet.finding.blind().is_none() => match self.pinged_for(id) {
                    Some(_) if self.awaits_check(subnet) => Need::Blocking,
                    Some(_) if subnet.doubts > 0 || age >= TURNS_TO_RETRACE * station.jobs.len() as u32 => {
                        Need::Wanted
                    }
                    Some(_) if self.is_small() && is_rested => Need::Routine,
                    _ => Need::Idle,
                },
                subnet if subnet.doubts > 0 && self.has_parted(subnet) => Need::Parted,
                subnet if subnet.own_anchor().is_some_and(|it| self.anchors[&it].is_lost()) => Need::Blocking,
                subnet if subnet.doubts > 0 || self.awaits_trace(subnet) || self.awaits_check(subnet) => {
                    Need::Blocking
                }
                // Jitter can keep an anchor unsounded, and its pings do not show that it is still on the way.
                _ if self.is_tiny()
                    && self.standings.is_trusted
                    && 2 * age >= TURNS_TO_RETRACE * station.jobs.len() as u32 =>
                {
                    Need::Unsure
                }
                subnet
                    if subnet.way == RouteToSubnet::Untraced
                        || subnet.gap.is_some()
                        || self.untimed_flow(subnet).is_some()
                        || age >= TURNS_TO_RETRACE * station.jobs.len() as u32 =>
                {
                    Need::Wanted
                }
                // Unlike a ping to the anchor, this shows that it is still on the way.
                subnet => match subnet.own_anchor().map(|it| &self.anchors[&it]) {
                    _ if !is_rested => Need::Idle,
                    Some(anchor) if anchor.gauge.is_some_and(|it| !it.is_uneven()) => Need::Routine,
                    _ => Need::Idle,
                },
            },
            // Traces end at the same router, which may also have a station for each way in.
            Job::Gateway(_) if !self.is_small() && station.turn.is_multiple_of(2) => Need::Idle,
            Job::Gateway(id) => match self.subnets[&id].gateway {
                _ if self.subnets[&id].finding.blind().is_none() => {
                    match age > 1 && self.may_turn_early(&self.subnets[&id], OWN_SITE + 1) {
                        true => Need::Unsure,
                        false => Need::Idle,
                    }
                }
                Some(gauge) if !gauge.suspects_a_rise(&self.census) => Need::Routine,
                _ => Need::Wanted,
            },
        }
    }

    /// The first answers come in pairs, to learn early whether ECMP matters here.
    pub fn probes_per_turn(&self) -> f64 {
        if self.census.is_taken() {
            1.0
        } else if self.is_small() {
            1.5
        } else {
            1.2
        }
    }

    /// No member can change how far off its gateway is, so none can take other subnets' turns by this.
    pub(super) fn has_parted(&self, subnet: &Subnet) -> bool {
        subnet.has_deepened
            && subnet.own_anchor().is_some_and(|it| subnet.depth > self.anchors[&it].depth + 1)
    }

    fn is_in_use(&self, id: AnchorId) -> bool {
        let mut subnets = self.anchors[&id].subnets.iter().map(|it| &self.subnets[it]);
        subnets.any(|it| it.own_anchor() == Some(id) || self.sounded_for(it) == Some(id))
    }

    /// Where a sweep takes long, the gateway's answer must guard against one that a stall has slowed.
    pub(super) fn is_sounded(&self, anchor: &Anchor) -> bool {
        let fewest = if self.is_small() { 2 } else { 1 };
        anchor.live_gauge().is_some_and(|gauge| gauge.is_sounded(&self.census, fewest))
    }

    /// The peer with the fewest samples gains most from one more.
    fn untimed_flow(&self, subnet: &Subnet) -> Option<NodeId> {
        let gauge = self.anchors[&subnet.own_anchor()?].live_gauge()?;
        let matters = gauge.is_uneven() || self.is_small();
        let peers = subnet.peers.iter().filter(|_| matters && self.defences.has(Defence::OwnFlow));
        let flows = peers.map(|&peer| (peer, self.peers[peer.index()].flow));
        flows.filter(|it| it.1.needs_probes(gauge)).min_by_key(|it| it.1.samples).map(|it| it.0)
    }

    /// An anchor that is pinged has an error to spare in that turn. Any other pays with its next.
    fn time_a_branch_again(&mut self, id: AnchorId) {
        let anchor = &self.anchors[&id];
        let Some(gauge) = anchor.live_gauge().filter(|it| it.is_uneven()) else { return };
        let subnets = anchor.subnets.iter().filter(|it| self.subnets[it].own_anchor() == Some(id));
        let peers =
            subnets.flat_map(|&subnet| self.subnets[&subnet].peers.iter().map(move |&it| (subnet, it)));
        let flow = |peer: NodeId| self.peers[peer.index()].flow;
        let doubted = peers.filter(|it| flow(it.1).may_be_overrated(gauge));
        if let Some((subnet, peer)) = doubted.min_by_key(|it| flow(it.1).samples) {
            if !anchor.is_pinged() {
                self.turns.charge(anchor.address);
            }
            self.time_flow(subnet, peer, Task::FlowAgain(peer));
        }
    }

    /// A peer on a slow branch is late until its flow has been timed, so that gets the error that a ping leaves to spare.
    fn time_a_new_branch(&mut self, id: AnchorId) {
        let anchor = &self.anchors[&id];
        let has_spare = anchor.is_pinged() && anchor.live_gauge().is_some_and(|it| it.is_uneven());
        let subnets =
            anchor.subnets.iter().filter(|it| has_spare && self.subnets[it].own_anchor() == Some(id));
        let untimed = subnets.filter_map(|&it| Some((it, self.untimed_flow(&self.subnets[&it])?)));
        if let Some((subnet, peer)) = untimed.min_by_key(|it| self.peers[it.1.index()].flow.samples) {
            self.time_flow(subnet, peer, Task::Flow(peer));
        }
    }

    fn start(&mut self, job: Job, need: Need, turn: u32) {
        match job {
            Job::Watch(id) => {
                self.anchor_mut(id).is_doubted = false;
                let anchor = &self.anchors[&id];
                let is_counted = self.rng.random_bool(self.probes_per_turn() - 1.0);
                let pings = match anchor.is_pinged() && !self.is_sounded(anchor) && anchor.misses == 0 {
                    true => self.turns.pings.max(1 + u8::from(is_counted)),
                    false => 1 + u8::from(is_counted),
                };
                let (address, is_extra) = (anchor.address, pings > self.turns.pings);
                // Only the flow that was traced shows for certain whether the way has changed.
                let is_traced_flow = !anchor.is_beacon && (anchor.has_strayed || turn.is_multiple_of(5));
                if is_extra {
                    self.turns.charge(address);
                }
                for _ in 0..pings {
                    let flow = if is_traced_flow { 0 } else { self.rng.random_range(1..FLOWS) };
                    self.watch_query(id, flow)
                        .into_iter()
                        .for_each(|query| self.send(query, Task::Watch(id)));
                }
                // Bursts that have passed for a branch also leave the anchor to be sounded, which takes all its turns.
                let has_time = need == Need::Routine || !self.is_sounded(&self.anchors[&id]);
                // Two turns in four, since an anchor that alternates with a trace may have only the even ones.
                if has_time && turn % 4 < 2 && self.is_small() {
                    self.time_a_branch_again(id);
                } else if !has_time && self.is_small() && self.standings.is_trusted {
                    self.time_a_new_branch(id);
                }
            }
            Job::Trace(id) => match (self.untimed_flow(&self.subnets[&id]), self.subnets[&id].gap) {
                _ if need > Need::Wanted || turn.is_multiple_of(61) => self.start_trace(id),
                (_, Some(depth)) => self.hunt(id, depth),
                (Some(peer), _) if !self.subnets[&id].is_owed_a_trace => {
                    self.time_flow(id, peer, Task::Flow(peer))
                }
                _ => self.start_trace(id),
            },
            Job::Gateway(id) => self.ping_gateway(id),
        }
    }

    pub(super) fn ping_gateway(&mut self, id: SubnetId) {
        let (finding, flow) = (&self.subnets[&id].finding, self.rng.random_range(0..FLOWS));
        let query = match finding.blind() {
            Some(blind) => (blind.door != Door::Swallowed).then(|| blind.query(flow)),
            // It may answer only one of the two.
            None => finding
                .hints
                .router
                .map(|it| if flow % 4 > 0 { Query::echo(it) } else { Query::closed_port(it, 0) }),
        };
        query.into_iter().for_each(|query| self.send(query, Task::Gateway(id)));
    }

    pub(super) fn watch_query(&self, id: AnchorId, flow: u8) -> Option<Query> {
        let anchor = &self.anchors[&id];
        if anchor.is_beacon {
            let query = if anchor.by_port {
                Query::closed_port(anchor.address, flow)
            } else {
                Query::echo(anchor.address)
            };
            return Some(query.repeated(flow));
        }
        let subnet = &self.subnets[anchor.subnets.first()?];
        let RouteToSubnet::By(_, ttl) = subnet.way else { return None };
        Some(subnet.finding.blind()?.expiring(flow).at(ttl))
    }

    /// The peer's branch may be a hop shorter or longer than the traced one.
    pub(super) fn time_flow(&mut self, id: SubnetId, peer: NodeId, task: Task) {
        let flow = self.peers[peer.index()].flow;
        if let (RouteToSubnet::By(_, ttl), Some(member)) = (self.subnets[&id].way, self.roster.member(peer)) {
            let ttl = [ttl, ttl + 1, ttl - 1][usize::from(flow.strays)];
            self.send(Query::udp(member.address).at(ttl).repeated(flow.samples + flow.misses), task);
        }
    }
}
