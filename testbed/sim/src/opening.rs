//! What a venue would do with orders while it warms up, and none is published.
//!
//! Once a second, every honest sender that takes orders has its credits set beside the model's true delays. That leaves
//! out the jitter of sending, and a queue that lies on a copy's route.

use std::collections::BTreeMap;
use std::fmt;

use evencast_distance::{Cause, Estimator, Readiness};
use evencast_netmodel::Network;
use evencast_proto::crypto::Suite;
use evencast_types::NodeId;
use rayon::prelude::*;
use serde::Serialize;

use crate::host::Host;
use crate::simulation::Simulation;
use crate::warm_up::SECOND_NS;

/// A peer that would read this long after the honest median is late.
const LATE_US: i64 = 500;
/// A sender serves a venue on time if no more than this share of its honest peers is late.
const ON_TIME_DESPITE: f64 = 0.01;

/// Every second of a warm-up in which some honest sender took orders.
#[derive(Debug, Default, Serialize)]
pub struct Opening {
    /// Of the orders that traders offered and nodes would have taken, the early side at p99.
    pub early_side_p99_us: i64,
    /// The greatest early side of any sender in any second.
    pub early_side_most_us: i64,
    /// The greatest share of its peers that a node had yet to see or to time while it said `fair`.
    pub waiting_under_fair: f64,
    /// Since this second, every honest node has taken orders and served all but 1% of its honest peers within 500 us.
    pub on_time_from_s: Option<u64>,
    pub seconds: Vec<Second>,
    /// How many orders had each early side, in microseconds.
    #[serde(skip)]
    orders: BTreeMap<i64, u64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Second {
    pub second: u64,
    /// The honest senders that took orders, and those of them that said `fair`.
    pub taking: usize,
    pub fair: usize,
    /// The greatest early side, with its sender and the peer that would have read first.
    pub early_us: i64,
    pub pair: (NodeId, NodeId),
    /// The most peers that one sender had yet to see or to time, and the most at a sender that said `fair`.
    pub waiting: usize,
    pub waiting_under_fair: usize,
    /// The most honest peers that one sender would serve over 500 us late, and the most that one gave no credit at all.
    pub late: usize,
    pub uncredited: usize,
}

/// How one sender would serve its peers.
struct Service {
    sender: NodeId,
    is_fair: bool,
    /// How long before the honest median the first peer would read, and which peer that is.
    earliest: (i64, NodeId),
    waiting: usize,
    late: usize,
    uncredited: usize,
}

impl Service {
    /// Each of `peers` comes with whether it colludes.
    fn of(
        sender: NodeId,
        is_fair: bool,
        estimator: &dyn Estimator,
        network: &Network,
        peers: &[(NodeId, bool)],
    ) -> Option<Self> {
        let (mut earliest, mut honest, mut waiting, mut uncredited) = (None, Vec::new(), 0, 0);
        for &(peer, colludes) in peers.iter().filter(|it| it.0 != sender) {
            let credit = estimator.one_way(peer);
            waiting += usize::from(credit.is_none() && estimator.verdict(peer).cause == Some(Cause::Waiting));
            uncredited += usize::from(credit.is_none() && !colludes);
            let sent_ns = (credit.unwrap_or_default() + estimator.margin(peer)).as_nanos() as i64;
            let lead_us = (sent_ns - network.one_way_ns(sender.into(), peer.into()) as i64) / 1000;
            earliest = earliest.max(Some((lead_us, peer)));
            honest.extend((!colludes).then_some(lead_us));
        }
        let middle = honest.len().checked_sub(1)? / 2;
        let (median_us, (lead_us, peer)) = (*honest.select_nth_unstable(middle).1, earliest?);
        let late = honest.iter().filter(|&&it| it < median_us - LATE_US).count();
        Some(Self { sender, is_fair, earliest: (lead_us - median_us, peer), waiting, late, uncredited })
    }
}

impl fmt::Display for Opening {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(first) = self.seconds.first() else {
            return write!(f, "No node took orders while warming up.");
        };
        write!(
            f,
            "From the first order, at {} s, credits gave an early side of {} us at p99 and {} us at most. ",
            first.second, self.early_side_p99_us, self.early_side_most_us
        )?;
        if let Some(second) = self.on_time_from_s {
            write!(f, "From {second} s, every node served 99% of its honest peers on time. ")?;
        }
        match self.seconds.iter().find(|it| it.fair > 0) {
            Some(fair) => write!(
                f,
                "From the first `fair`, at {} s, no node that said it had yet to see or time over {:.2}% of its peers.",
                fair.second,
                self.waiting_under_fair * 100.0
            ),
            None => write!(f, "No node said `fair` while warming up."),
        }
    }
}

impl Opening {
    /// Adds a second in which each node is offered its number of `orders`.
    fn add(&mut self, second: u64, services: &[Service], orders: &[u64], (peers, honest): (usize, usize)) {
        let Some(worst) = services.iter().max_by_key(|it| it.earliest) else { return };
        let fair = || services.iter().filter(|it| it.is_fair);
        let latest = Second {
            second,
            taking: services.len(),
            fair: fair().count(),
            early_us: worst.earliest.0,
            pair: (worst.sender, worst.earliest.1),
            waiting: services.iter().map(|it| it.waiting).max().unwrap_or(0),
            waiting_under_fair: fair().map(|it| it.waiting).max().unwrap_or(0),
            late: services.iter().map(|it| it.late).max().unwrap_or(0),
            uncredited: services.iter().map(|it| it.uncredited).max().unwrap_or(0),
        };
        let is_on_time = latest.taking == honest && latest.late as f64 <= ON_TIME_DESPITE * honest as f64;
        self.on_time_from_s = self.on_time_from_s.or(Some(second)).filter(|_| is_on_time);
        for service in services {
            *self.orders.entry(service.earliest.0).or_default() += orders[service.sender.index()];
        }
        let (all, mut so_far) = (self.orders.values().sum::<u64>(), 0);
        let p99 = self.orders.iter().find(|it| {
            so_far += it.1;
            so_far * 100 >= all * 99
        });
        self.early_side_p99_us = p99.map_or(0, |it| *it.0);
        self.early_side_most_us = self.early_side_most_us.max(latest.early_us);
        self.waiting_under_fair =
            self.waiting_under_fair.max(latest.waiting_under_fair as f64 / peers as f64);
        self.seconds.push(latest);
    }
}

impl<S: Suite> Simulation<S> {
    /// Has every later second of warming up judged.
    pub fn watch_opening(&mut self) {
        self.opening = Some(Opening::default());
    }

    pub fn opening(&self) -> Option<&Opening> {
        self.opening.as_ref()
    }

    pub(crate) fn judge_opening(&mut self, orders: &[u64]) {
        if let Some(mut opening) = self.opening.take() {
            let (second, peers) = (self.now_ns() / SECOND_NS, self.roster.ids().len() - 1);
            let honest = self.roster.ids().iter().filter(|&&id| !self.colludes(id)).count();
            opening.add(second, &self.services(), orders, (peers, honest));
            self.opening = Some(opening);
        }
    }

    fn services(&mut self) -> Vec<Service> {
        let (roster, network, colludes) = (&self.roster, &self.world.network, &self.venue.colludes);
        // Copies for a member that gives another's address never reach it.
        let is_there = |&id: &NodeId| {
            roster.member(id).is_some_and(|it| *it.address.ip() == network.host(id.into()).address)
        };
        let peers = roster.ids().iter().copied().filter(is_there);
        let peers: Vec<_> = peers.map(|id| (id, colludes[id.index()])).collect();
        let serve = |host: &Host<S>| {
            let (sender, core) = (host.machine.id(), &host.process()?.core);
            let health =
                Some(core.health()).filter(|it| it.refusal.is_none() && !colludes[sender.index()])?;
            Service::of(sender, health.fairness == Readiness::Fair, core.estimator(), network, &peers)
        };
        let services = self.shards.par_iter_mut().flat_map_iter(|shard| shard.hosts.iter().filter_map(serve));
        self.pool.install(|| services.collect())
    }
}
