//! Waiting until a venue can be measured. Every machine makes the same calls.

use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::lab::Lab;
use crate::nodes;
use crate::run::{Patience, Progress, TICK};
use crate::traders::Book;

/// Convergence is judged as in the simulator: by the mean of some senders' estimates.
const WATCHED_SENDERS: usize = 16;
const QUIET_RISE_US: f64 = 2.0;
const QUIET_LEG_US: u64 = 10;
const WATCH_EVERY: Duration = Duration::from_millis(500);

/// Nodes are asked whom they have met at every so many roll calls.
const ROLLS_PER_ASKING: usize = 5;

/// How a venue's start went. Only the first machine's times matter.
#[derive(Clone, Copy, Default)]
pub(crate) struct Started {
    /// When every honest founder said that it had met nearly all its peers.
    pub greeted: Option<Duration>,
    pub ready: Duration,
    /// Honest founders that were not ready at the limit.
    pub unready: usize,
    /// The nodes had an earlier run's estimates.
    pub was_warm: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Roll {
    honest: usize,
    strangers: usize,
    /// Honest founders that do not take orders or are not fair.
    unready: usize,
    /// Founders that do not answer.
    silent: usize,
    /// Once time is up, what is wrong with one of those, and the end of its log.
    complaint: Option<(String, String)>,
}

pub(crate) fn await_ready(
    lab: &mut Lab,
    book: &Book,
    patience: Patience,
    progress: &dyn Fn(Progress),
) -> anyhow::Result<Started> {
    let is_honest_founder = |node: &NodeId| lab.listed[node.index()] && !lab.venue().colludes[node.index()];
    let honest: Vec<_> = lab.hosted.nodes().filter(is_honest_founder).collect();
    let (mut strangers, mut greeted, mut rolls) = (honest.clone(), None, 0..);
    loop {
        lab.check()?;
        if lab.peer.is_none() && rolls.next().is_some_and(|roll| roll % ROLLS_PER_ASKING == 0) {
            strangers.retain(|&node| !nodes::has_met_most(lab, node));
        }
        let roll = Roll { strangers: strangers.len(), ..call_roll(lab, book, &honest, patience.start_limit) };
        let roll = lab.machines.agree(roll, |rolls| {
            rolls.into_iter().fold(Roll::default(), |all, one| Roll {
                honest: all.honest + one.honest,
                strangers: all.strangers + one.strangers,
                unready: all.unready + one.unready,
                silent: all.silent + one.silent,
                complaint: all.complaint.or(one.complaint),
            })
        })?;
        progress(Progress::Joining { ready: roll.honest - roll.unready, of: roll.honest });
        let now = Duration::from_nanos(lab.clock().now_ns());
        greeted = greeted.or((roll.strangers == 0).then_some(now));
        let started = Started { greeted, ready: now, unready: roll.unready, was_warm: false };
        if let Some((complaint, log)) = roll.complaint {
            let Patience { start_limit, start_anyway, .. } = patience;
            ensure!(
                start_anyway,
                "{} nodes were not ready within {start_limit:?}. {complaint} It last wrote:\n{log}",
                roll.unready
            );
            let _ =
                writeln!(std::io::stderr(), "Starting with {} nodes not ready. {complaint}", roll.unready);
            return Ok(started);
        }
        if roll.unready + roll.silent == 0 {
            return Ok(started);
        }
        std::thread::sleep(TICK);
    }
}

fn call_roll(lab: &Lab, book: &Book, honest: &[NodeId], limit: Duration) -> Roll {
    let founders = lab.hosted.nodes().filter(|node| lab.listed[node.index()]);
    let is_ready = |node: NodeId| {
        let desk = &book.desks[node.index()];
        let takes_orders = || desk.health().is_some_and(|health| health.refusal.is_none());
        nodes::has_settled_fleet(lab, node)
            .unwrap_or_else(|| desk.is_ready() || (takes_orders() && nodes::serves_peers_late(lab, node)))
    };
    let unready: Vec<_> = honest.iter().copied().filter(|&node| !is_ready(node)).collect();
    let silent: Vec<_> = founders.filter(|node| book.desks[node.index()].health().is_none()).collect();
    let late =
        unready.first().or(silent.first()).filter(|_| Duration::from_nanos(lab.clock().now_ns()) > limit);
    let complaint = late.map(|&node| {
        let state = match book.desks[node.index()].health().map(|health| health.refusal) {
            None => "does not answer".into(),
            Some(Some(refusal)) => format!("refuses orders: {refusal}"),
            Some(None) => "takes orders, but does not say that it is fair".into(),
        };
        (format!("Node {node} {state}."), lab.log_tail(node))
    });
    Roll { honest: honest.len(), strangers: 0, unready: unready.len(), silent: silent.len(), complaint }
}

pub(crate) fn await_convergence(lab: &mut Lab, patience: Patience) -> anyhow::Result<()> {
    let (mut plateau_us, mut posts_plateau_us, mut quiet_since_ns) = (f64::MIN, 0, 0);
    let posts_quiet_us = QUIET_LEG_US * (lab.venue().owners().len() * lab.venue().founders) as u64;
    loop {
        let estimates = if lab.peer.is_none() { nodes::estimates(lab, WATCHED_SENDERS) } else { Vec::new() };
        let sum_us: u64 = estimates.iter().filter_map(|(_, _, estimate_us)| *estimate_us).sum();
        let is_over =
            lab.machines.agree((sum_us, estimates.len() as u64, nodes::posts_credit_us(lab)), |parts| {
                let posts_us: u64 = parts.iter().map(|part| part.2).sum();
                let (sum_us, count) =
                    parts.into_iter().fold((0, 0), |all, one| (all.0 + one.0, all.1 + one.1));
                let (mean_us, now_ns) = (sum_us as f64 / count.max(1) as f64, lab.clock().now_ns());
                if mean_us > plateau_us + QUIET_RISE_US {
                    (plateau_us, quiet_since_ns) = (mean_us, now_ns);
                }
                if posts_us.abs_diff(posts_plateau_us) > posts_quiet_us {
                    (posts_plateau_us, quiet_since_ns) = (posts_us, now_ns);
                }
                Duration::from_nanos(now_ns - quiet_since_ns) >= patience.settle
                    || Duration::from_nanos(now_ns) >= patience.start_limit
            })?;
        if is_over {
            return Ok(());
        }
        std::thread::sleep(WATCH_EVERY);
        lab.check()?;
    }
}
