//! The measures of one batch. They change nothing, so a driver may work them out on many threads.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::causes::{self, Causes};
use crate::input::{Plan, Reads, Truth};
use crate::overtaking;
use crate::quantiles::{INFINITE, percentile, span};

/// The floor costs a draw from the model for each read, so a large run takes it on this many reads.
const FLOOR_READS: f64 = 30e6;
/// A peer that stays up for this long after an order was submitted has no excuse for missing it.
const TIME_TO_READ: Duration = Duration::from_secs(2);
/// How long after the venue's longest delay a publisher may still be sending an order.
const TIME_TO_SEND: Duration = Duration::from_millis(15);
const LOOKOUTS: usize = 64;

/// The venue as the measures see it.
pub(crate) struct Scene {
    pub plan: Plan,
    pub causes: Causes,
    pub has_honest_neighbour: Vec<bool>,
    absences: Vec<Vec<Range<Instant>>>,
    farthest: Vec<OnceLock<Duration>>,
    longest: OnceLock<Duration>,
    nearest_honest: Vec<OnceLock<Duration>>,
    /// For each owner of posts and each peer: the nearest of the owner's hosts.
    servers: FxHashMap<NodeId, OnceLock<Vec<NodeId>>>,
}

/// A batch, ready for [`crate::Meter::record`].
pub struct Assessed {
    pub(crate) reads: Reads,
    /// Whether each host is an honest peer that was up and had finished joining.
    pub(crate) counted: Vec<bool>,
    pub(crate) verdict: Verdict,
}

pub(crate) enum Verdict {
    Measured(Figures),
    FromColluder,
    /// Its publisher went down before it could send every copy. It has a head start if any host read it.
    Interrupted {
        head_start_ns: Option<i64>,
    },
    /// It has no orders, or no peer to read them.
    Void,
}

pub(crate) struct Figures {
    /// The same for the same batch in another run.
    pub key: u64,
    pub earliest: i64,
    pub median: i64,
    pub late: i64,
    /// The same among the peers whose own link holds no queue.
    pub late_unqueued: i64,
    /// The same among all peers but those with a queue on their way in.
    pub late_past_queues: i64,
    /// The publisher's farthest true one-way delay, and the venue's longest.
    pub farthest_ns: i64,
    pub longest_ns: i64,
    pub sampled: Option<Sampled>,
    /// The true delay to each host, if this batch may be drawn in the picture.
    pub distances: Option<Vec<Duration>>,
}

pub(crate) struct Sampled {
    pub floor_ns: i64,
    /// What each cause adds to the floor. Empty if the head start is infinite.
    pub by_cause_ns: Vec<i64>,
    pub overtaken_by_unheld_reaction: u64,
}

pub(crate) fn node(index: usize) -> NodeId {
    NodeId(index as u16)
}

pub(crate) fn nanos(span: Duration) -> i64 {
    span.as_nanos() as i64
}

pub(crate) fn hash(value: impl std::hash::Hash) -> u64 {
    // The hasher is weak in its low bits when it is used once.
    FxBuildHasher.hash_one(FxBuildHasher.hash_one(value).swap_bytes())
}

/// The earliest of `times` and the 99th percentile of those that count. The publisher's is infinite.
pub(crate) fn extremes(times: &[i64], counted: &[bool]) -> (i64, i64) {
    let earliest = times.iter().copied().min().unwrap_or(INFINITE);
    (earliest, percentile(&mut counted_only(times, counted), 990))
}

fn counted_only(times: &[i64], counted: &[bool]) -> Vec<i64> {
    let mut kept = Vec::with_capacity(times.len());
    kept.extend(times.iter().zip(counted).filter(|(_, counted)| **counted).map(|(time, _)| *time));
    kept
}

impl Reads {
    /// In nanoseconds. The publisher's is infinite, like a missing copy's.
    pub(crate) fn times(&self) -> Vec<i64> {
        let time = |read: &crate::Read| read.at.map_or(INFINITE, |at| at.as_nanos() as i64);
        let mut times: Vec<_> = self.by_node.iter().map(time).collect();
        times[self.publisher.index()] = INFINITE;
        times
    }
}

impl Scene {
    pub fn new(plan: Plan) -> Self {
        let mut honest_in_city = FxHashMap::<&str, usize>::default();
        for peer in &plan.peers {
            *honest_in_city.entry(&peer.city).or_default() += usize::from(!peer.colluder);
        }
        let count = plan.peers.len();
        Self {
            causes: Causes::new(&plan.peers),
            has_honest_neighbour: plan.peers.iter().map(|peer| honest_in_city[&*peer.city] > 1).collect(),
            absences: vec![Vec::new(); count],
            farthest: vec![OnceLock::new(); count],
            longest: OnceLock::new(),
            nearest_honest: vec![OnceLock::new(); count],
            servers: plan.fleets.keys().map(|&owner| (owner, OnceLock::new())).collect(),
            plan,
        }
    }

    pub fn forget_distances(&mut self) {
        self.farthest.fill(OnceLock::new());
        self.longest.take();
        self.nearest_honest.fill(OnceLock::new());
        self.servers.values_mut().for_each(|servers| *servers = OnceLock::new());
    }

    pub fn leave(&mut self, node: NodeId, at: Instant) {
        let absences = &mut self.absences[node.index()];
        if absences.last().is_none_or(|last| last.end != Instant::NEVER) {
            absences.push(at..Instant::NEVER);
        }
    }

    pub fn come_back(&mut self, node: NodeId, at: Instant) {
        if let Some(last) = self.absences[node.index()].last_mut().filter(|last| last.end == Instant::NEVER) {
            last.end = at;
        }
    }

    pub fn was_away(&self, index: usize, from: Instant, until: Instant) -> bool {
        self.absences[index].iter().any(|absence| absence.start <= until && from < absence.end)
    }

    pub fn counts(&self, index: usize, submitted: Instant, read: Option<Instant>) -> bool {
        let until = read.unwrap_or(Instant::NEVER).min(submitted + TIME_TO_READ);
        let peer = &self.plan.peers[index];
        !peer.colluder && !peer.is_untimed && !self.was_away(index, submitted, until)
    }

    /// `picture_below` is the key under which a batch would enter the picture.
    pub fn assess(&self, reads: Reads, truth: &dyn Truth, picture_below: u64) -> Assessed {
        assert_eq!(reads.by_node.len(), self.plan.peers.len(), "one read for each peer");
        let Some(&submitted) = reads.submitted.iter().min() else {
            return Assessed { reads, counted: Vec::new(), verdict: Verdict::Void };
        };
        let publisher = reads.publisher.index();
        let counts = |(index, read): (usize, &crate::Read)| {
            index != publisher && self.counts(index, submitted, read.at)
        };
        let counted: Vec<_> = reads.by_node.iter().enumerate().map(counts).collect();
        let farthest = self.farthest(reads.publisher, truth);
        let longest = self.longest(truth).max(farthest);
        let verdict = if !counted.contains(&true) {
            Verdict::Void
        } else if self.plan.peers[publisher].colluder {
            Verdict::FromColluder
        } else if self.went_down(publisher, submitted..submitted + longest + TIME_TO_SEND) {
            let (earliest, late) = extremes(&reads.times(), &counted);
            Verdict::Interrupted { head_start_ns: (earliest != INFINITE).then(|| span(earliest, late)) }
        } else {
            let key = hash((reads.publisher, submitted - self.plan.span.start));
            let times = reads.times();
            let (earliest, late) = extremes(&times, &counted);
            let is_queued = |index: usize| {
                let peer = &self.plan.peers[index];
                let may_be = peer.shares_queue || reads.by_node[index].mishap.is_some();
                peer.upsets.iter().any(|it| it.is_queue) || (may_be && truth.is_behind_queue(node(index)))
            };
            let late_without = |is_apart: &dyn Fn(usize) -> bool| {
                let rest: Vec<_> =
                    counted.iter().enumerate().map(|(index, &it)| it && !is_apart(index)).collect();
                if rest.contains(&true) && rest != counted { extremes(&times, &rest).1 } else { late }
            };
            let distance = |index| truth.one_way(reads.publisher, node(index));
            Verdict::Measured(Figures {
                key,
                earliest,
                median: percentile(&mut counted_only(&times, &counted), 500),
                late,
                late_unqueued: late_without(&is_queued),
                late_past_queues: late_without(&|index| self.plan.peers[index].has_inward_queue),
                farthest_ns: nanos(farthest),
                longest_ns: nanos(longest),
                sampled: self.is_sampled(key).then(|| self.sample(&reads, &times, &counted, key, truth)),
                distances: (key < picture_below).then(|| (0..times.len()).map(distance).collect()),
            })
        };
        Assessed { reads, counted, verdict }
    }

    /// A publisher that is still joining is measured all the same, since it chose to take the order.
    fn went_down(&self, index: usize, during: Range<Instant>) -> bool {
        self.absences[index].iter().any(|absence| during.contains(&absence.start))
    }

    fn is_sampled(&self, key: u64) -> bool {
        let reads = self.plan.expected_orders as f64 * self.plan.peers.len() as f64;
        hash(key) as f64 / u64::MAX as f64 * reads <= FLOOR_READS
    }

    fn others(&self, of: NodeId) -> impl Iterator<Item = NodeId> {
        (0..self.plan.peers.len()).map(node).filter(move |&other| other != of)
    }

    fn farthest(&self, from: NodeId, truth: &dyn Truth) -> Duration {
        let find = || self.others(from).map(|to| truth.one_way(from, to)).max().unwrap_or_default();
        *self.farthest[from.index()].get_or_init(find)
    }

    /// In a large venue it looks from only some of the members, which can only make the added delay seem longer.
    fn longest(&self, truth: &dyn Truth) -> Duration {
        let count = self.plan.peers.len();
        let from = (0..count).step_by(count.div_ceil(LOOKOUTS).max(1)).map(node);
        let to_and_from = |from| {
            let to = self.others(from).max_by_key(|&to| truth.one_way(from, to))?;
            Some(truth.one_way(from, to).max(self.farthest(to, truth)))
        };
        *self.longest.get_or_init(|| from.filter_map(to_and_from).max().unwrap_or_default())
    }

    fn nearest_honest(&self, from: NodeId, truth: &dyn Truth) -> Duration {
        let honest = self.others(from).filter(|to| !self.plan.peers[to.index()].colluder);
        let find = || honest.map(|to| truth.round_trip(from, to)).min().unwrap_or_default();
        *self.nearest_honest[from.index()].get_or_init(find)
    }

    /// The host from which an ideal fleet sends.
    fn server(&self, publisher: NodeId, to: NodeId, truth: &dyn Truth) -> NodeId {
        let Some(servers) = self.servers.get(&publisher) else { return publisher };
        let hosts = || self.plan.fleets[&publisher].iter().copied().chain([publisher]);
        let nearest = |to| hosts().min_by_key(|&host| truth.round_trip(host, node(to))).unwrap_or(publisher);
        servers.get_or_init(|| (0..self.plan.peers.len()).map(nearest).collect())[to.index()]
    }

    /// When the ideal sender's copy would be read at `to`, counted from its instant.
    fn ideal_read(&self, from: NodeId, to: NodeId, key: u64, truth: &dyn Truth) -> i64 {
        let from = self.server(from, to, truth);
        let repaired = || truth.one_way(from, to) + self.nearest_honest(to, truth);
        let delay = truth.copy(from, to, hash((key, to))).unwrap_or_else(repaired);
        nanos(delay) - nanos(truth.round_trip(from, to)) / 2
    }

    fn sample(&self, reads: &Reads, times: &[i64], counted: &[bool], key: u64, truth: &dyn Truth) -> Sampled {
        let from = reads.publisher;
        let ideal = |index: usize| match counted[index] || times[index] != INFINITE {
            true => self.ideal_read(from, node(index), key, truth),
            false => INFINITE,
        };
        let ideal: Vec<_> = (0..times.len()).map(ideal).collect();
        let (earliest, late) = extremes(&ideal, counted);
        let compared = causes::Compared { reads, times, ideal: &ideal, counted };
        Sampled {
            floor_ns: span(earliest, late),
            by_cause_ns: self.causes.apportion(&self.plan.peers, &compared, key),
            overtaken_by_unheld_reaction: overtaking::by_unheld_reaction(
                &self.plan.peers,
                times,
                counted,
                truth,
            ),
        }
    }
}
