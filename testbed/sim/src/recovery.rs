//! How long the venue takes to be fair again after a join, a restart or a route change.
//!
//! It holds honest senders' estimates against the model, each time that [`Recoveries::watch`] is called.

use std::collections::BTreeMap;

use evencast_distance::Readiness;
use evencast_netmodel::{Change, Network, Place};
use evencast_proto::Core;
use evencast_proto::crypto::Suite;
use evencast_types::NodeId;
use evencast_world::{Action, Event};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::disk::Disk;
use crate::host::Host;
use crate::simulation::Simulation;

/// An estimate is fair from this far below the truth to this far above it.
const FAIR_ERROR_NS: std::ops::RangeInclusive<i64> = -1_000_000..=250_000;
/// A sender with this share of the flow is busy.
const BUSY_SHARE: f64 = 0.05;
/// A busy sender must tell its traders of a change that touches this share of its peers.
const TELLING_SHARE: f64 = 0.01;
const MOST_FLOW: f64 = 0.8;
/// An event is looked at again after this fraction of its age, so that an hour of churn stays cheap.
const LOOKS_PER_AGE: u64 = 50;

/// A sender, and the peers of which its estimates are still wrong.
struct Duty {
    sender: NodeId,
    wrong: Vec<NodeId>,
    /// From the event until none was.
    done_ns: Option<u64>,
    /// Whether the event obliges it to tell its traders, and how long it took.
    told_ns: Option<Option<u64>>,
    /// The most that it has credited a joiner with, beyond the truth.
    most_early_ns: i64,
    /// An older member behind the joiner's router.
    neighbour: Option<NodeId>,
    /// The same as `most_early_ns`, less what a route that shortened still gave that member too.
    most_ahead_ns: i64,
}

struct Recovery {
    at_ns: u64,
    kind: &'static str,
    next_look_ns: u64,
    /// What others must learn.
    duties: Vec<Duty>,
    /// The node that has started, with what it must learn itself, and when it first took orders.
    starter: Option<(Duty, Option<u64>)>,
    /// Its figures, once nothing is left to watch. The duties are then dropped.
    closed: Option<Vec<(&'static str, f64)>>,
}

/// What estimates are held against.
struct Truth<'a> {
    network: &'a Network,
    is_running: Vec<bool>,
}

#[derive(Default)]
pub(crate) struct Recoveries {
    next_event: usize,
    all: Vec<Recovery>,
}

impl Recoveries {
    pub fn watch<S: Suite>(&mut self, simulation: &mut Simulation<S>, elapsed_ns: u64) {
        let events = &simulation.venue.events;
        while let Some(event) = events.get(self.next_event).filter(|event| event.at_ns < elapsed_ns) {
            self.all.extend(Recovery::begin(simulation, event));
            self.next_event += 1;
        }
        let is_due =
            |recovery: &&mut Recovery| recovery.closed.is_none() && recovery.next_look_ns <= elapsed_ns;
        let mut due: Vec<_> = self.all.iter_mut().filter(is_due).collect();
        if due.is_empty() {
            return;
        }
        let truth = Truth::new(&simulation.world.network, simulation);
        let mut by_shard: Vec<_> = simulation.shards.iter().map(|_| Vec::new()).collect();
        for recovery in &mut due {
            let since_ns = elapsed_ns - recovery.at_ns;
            recovery.next_look_ns = elapsed_ns + since_ns / LOOKS_PER_AGE;
            let starter = recovery.watch_starter(simulation, &truth, since_ns);
            for duty in recovery.duties.iter_mut().filter(|duty| duty.done_ns.is_none()) {
                by_shard[simulation.post.shard_of(duty.sender.0.into())].push((duty, starter, since_ns));
            }
        }
        let nodes_per_shard = simulation.post.nodes_per_shard as usize;
        let shards = simulation.shards.par_iter_mut().zip(by_shard);
        simulation.pool.install(|| {
            shards.for_each(|(shard, duties)| {
                for (duty, starter, since_ns) in duties {
                    let process = shard.hosts[duty.sender.index() % nodes_per_shard].process();
                    duty.watch(&truth, process.map(|process| &process.core), starter, since_ns);
                }
            })
        });
        due.into_iter().for_each(|recovery| recovery.close_if_over(&simulation.venue.shares));
    }

    /// For each phase and kind of event, each figure's median and worst case. Null means never.
    pub fn report<S: Suite>(&self, simulation: &Simulation<S>) -> Option<Value> {
        let venue = &simulation.venue;
        let mut groups: BTreeMap<_, BTreeMap<&str, Vec<f64>>> = BTreeMap::new();
        for recovery in &self.all {
            let phase = venue.phases.iter().position(|phase| recovery.at_ns < phase.to_ns)?;
            let group = groups.entry((phase, recovery.kind)).or_default();
            for (name, figure) in recovery.closed.clone().unwrap_or_else(|| recovery.figures(&venue.shares)) {
                group.entry(name).or_default().push(figure);
            }
        }
        let summary = |(name, mut figures): (&str, Vec<f64>)| {
            figures.sort_by(f64::total_cmp);
            let (count, finite) = (figures.len(), figures.iter().filter(|figure| figure.is_finite()).count());
            let figures = json!({ "events": count, "never": count - finite, "p50": figures[count / 2], "max": figures[count - 1] });
            (name.to_owned(), figures)
        };
        let row = |((phase, kind), figures): ((usize, &str), BTreeMap<_, _>)| {
            let figures: serde_json::Map<_, _> = figures.into_iter().map(summary).collect();
            json!({ "phase": venue.phases[phase].name, "event": kind, "figures": figures })
        };
        (!groups.is_empty()).then(|| groups.into_iter().map(row).collect())
    }
}

impl Recovery {
    fn begin<S: Suite>(simulation: &Simulation<S>, event: &Event) -> Option<Self> {
        let network = simulation.network();
        let truth = Truth::new(network, simulation);
        let is_honest = |&node: &NodeId| simulation.is_running(node) && !simulation.colludes(node);
        let honest: Vec<_> = simulation.nodes().filter(is_honest).collect();
        // Nobody is expected to get an awkward peer's distance right.
        let plain = |peer: &NodeId| is_honest(peer) && network.obstacle((*peer).into()).is_none();
        let duty = |sender: NodeId, peers: &[NodeId]| {
            let mut wrong: Vec<_> =
                peers.iter().copied().filter(|peer| *peer != sender && plain(peer)).collect();
            wrong.retain(|&peer| !truth.is_settled(simulation.core(sender), sender, peer));
            wrong.shrink_to_fit();
            Duty {
                sender,
                wrong,
                done_ns: None,
                told_ns: None,
                most_early_ns: 0,
                neighbour: None,
                most_ahead_ns: 0,
            }
        };
        let starter = |node| is_honest(&node).then(|| (duty(node, &honest), None));
        let (kind, duties, starter) = match event.action {
            Action::Join(node) => {
                let others = honest.iter().filter(|&&sender| sender != node);
                let router = |node: NodeId| network.host(node.into()).router;
                let is_beside = |&other: &NodeId| other != node && router(other) == router(node);
                let neighbour = simulation.nodes().filter(|&it| simulation.is_running(it)).find(is_beside);
                let duties = others.map(|&sender| Duty { neighbour, ..duty(sender, &[node]) });
                ("join", duties.collect(), Some(starter(node)?))
            }
            Action::Restart { node, .. } => ("restart", Vec::new(), Some(starter(node)?)),
            Action::Network(Change::Route { place, .. }) => {
                let members = simulation.roster().ids();
                let [near, far] = ends(network, place, members);
                let mut duties = Vec::new();
                for (senders, peers) in [(&near, &far), (&far, &near)] {
                    let is_wide = peers.len() as f64 >= TELLING_SHARE * members.len() as f64;
                    for &sender in senders.iter().filter(|sender| is_honest(sender)) {
                        let is_busy = simulation.venue.shares[sender.index()] >= BUSY_SHARE;
                        duties.push(Duty {
                            told_ns: (is_wide && is_busy).then_some(None),
                            ..duty(sender, peers)
                        });
                    }
                }
                // A change too small to make any estimate unfair asks nothing of anyone.
                duties.retain(|duty| !duty.wrong.is_empty());
                ("route change", duties, None)
            }
            _ => return None,
        };
        Some(Self { at_ns: event.at_ns, kind, next_look_ns: 0, duties, starter, closed: None })
    }

    /// Returns the node that has started, if the event has one.
    fn watch_starter<S: Suite>(
        &mut self,
        simulation: &Simulation<S>,
        truth: &Truth,
        since_ns: u64,
    ) -> Option<NodeId> {
        let (own, ready_ns) = self.starter.as_mut()?;
        let core = simulation.core(own.sender);
        own.watch(truth, core, None, since_ns);
        if ready_ns.is_none() && core.is_none_or(|core| core.health().refusal.is_none()) {
            *ready_ns = Some(since_ns);
        }
        Some(own.sender)
    }

    fn close_if_over(&mut self, shares: &[f64]) {
        let has_started = self.starter.iter().all(|(own, ready_ns)| own.done_ns.and(*ready_ns).is_some());
        if has_started && self.duties.iter().all(|duty| duty.done_ns.is_some()) {
            self.closed = Some(self.figures(shares));
            (self.duties, self.starter) = (Vec::new(), None);
        }
    }

    fn figures(&self, shares: &[f64]) -> Vec<(&'static str, f64)> {
        let seconds = |ns: Option<u64>| ns.map_or(f64::INFINITY, |ns| (ns / 1_000_000) as f64 / 1e3);
        let mut by_time: Vec<_> =
            self.duties.iter().map(|duty| (seconds(duty.done_ns), shares[duty.sender.index()])).collect();
        by_time.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (flow, mut so_far) = (by_time.iter().map(|sender| sender.1).sum::<f64>(), 0.0);
        let most_flow = by_time.iter().find(|sender| {
            so_far += sender.1;
            so_far >= flow * MOST_FLOW
        });
        let obliged = || self.duties.iter().filter(|duty| duty.told_ns.is_some());
        let starter = self.starter.as_ref();
        let most_us = |early_ns: fn(&Duty) -> i64| {
            let most_ns = self.duties.iter().map(early_ns).max().unwrap_or(0);
            (self.kind == "join").then_some((most_ns / 1000) as f64)
        };
        let figures = [
            ("busy_senders_told_s", obliged().map(|duty| seconds(duty.told_ns.flatten())).reduce(f64::max)),
            ("busy_senders_fair_s", obliged().map(|duty| seconds(duty.done_ns)).reduce(f64::max)),
            ("most_flow_fair_s", most_flow.map(|sender| sender.0)),
            ("all_senders_fair_s", by_time.last().map(|sender| sender.0)),
            ("takes_orders_s", starter.map(|&(_, ready_ns)| seconds(ready_ns))),
            ("own_estimates_fair_s", starter.map(|(own, _)| seconds(own.done_ns))),
            ("most_early_us", most_us(|duty| duty.most_early_ns)),
            ("most_ahead_of_a_neighbour_us", most_us(|duty| duty.most_ahead_ns)),
        ];
        figures.into_iter().filter_map(|(name, figure)| Some((name, figure?))).collect()
    }
}

impl Duty {
    /// Looks only at the last wrong peer until that is right, which keeps a watch cheap.
    fn watch<S: Suite>(
        &mut self,
        truth: &Truth,
        core: Option<&Core<S, Disk>>,
        joiner: Option<NodeId>,
        since_ns: u64,
    ) {
        let early_ns = joiner.and_then(|joiner| truth.error_ns(core, self.sender, joiner));
        self.most_early_ns = self.most_early_ns.max(early_ns.unwrap_or(0));
        if let Some(shared_ns) = self.neighbour.and_then(|it| truth.error_ns(core, self.sender, it)) {
            self.most_ahead_ns = self.most_ahead_ns.max(early_ns.unwrap_or(0) - shared_ns.max(0));
        }
        while self.wrong.pop_if(|peer| truth.is_settled(core, self.sender, *peer)).is_some() {}
        if self.wrong.is_empty() {
            self.done_ns.get_or_insert(since_ns);
            self.wrong = Vec::new();
        }
        if self.told_ns == Some(None) && core.is_some_and(|core| core.health().fairness != Readiness::Fair) {
            self.told_ns = Some(Some(since_ns));
        }
    }
}

/// The nodes on the two sides of a route.
fn ends(network: &Network, place: Place, nodes: &[NodeId]) -> [Vec<NodeId>; 2] {
    let those = |fits: &dyn Fn(NodeId) -> bool| nodes.iter().copied().filter(|&node| fits(node)).collect();
    match place {
        Place::Trunk(a, b) => [a, b].map(|city| those(&|node| network.city_of(node.into()) == city)),
        Place::Uplink(router) => {
            [true, false].map(|behind| those(&|node| (network.host(node.into()).router == router) == behind))
        }
    }
}

impl<'a> Truth<'a> {
    fn new<S: Suite>(network: &'a Network, simulation: &Simulation<S>) -> Self {
        Self { network, is_running: simulation.hosts().map(Host::is_running).collect() }
    }

    /// `core` is the sender's. `None` if either node is down. No estimate counts as zero.
    fn error_ns<S: Suite>(&self, core: Option<&Core<S, Disk>>, sender: NodeId, peer: NodeId) -> Option<i64> {
        let core = core.filter(|_| self.is_running[peer.index()])?;
        let estimate_ns = core.estimator().one_way(peer).unwrap_or_default().as_nanos() as i64;
        Some(estimate_ns - self.network.last_router_ns(sender.into(), peer.into()) as i64)
    }

    fn is_settled<S: Suite>(&self, core: Option<&Core<S, Disk>>, sender: NodeId, peer: NodeId) -> bool {
        self.error_ns(core, sender, peer).is_none_or(|error_ns| FAIR_ERROR_NS.contains(&error_ns))
    }
}
