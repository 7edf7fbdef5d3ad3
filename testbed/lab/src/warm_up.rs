//! Waiting until a venue can be measured. Every machine makes the same calls.

use std::collections::BTreeSet;
use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::lab::Lab;
use crate::nodes;
use crate::run::{Patience, Progress, TICK};
use crate::timesheet::{Milestone, Stage};
use crate::traders::Book;

/// Convergence is judged as in the simulator: by the mean of some senders' estimates.
const WATCHED_SENDERS: usize = 16;
const QUIET_RISE_US: f64 = 2.0;
const QUIET_LEG_US: u64 = 10;
const WATCH_EVERY: Duration = Duration::from_millis(500);

/// Nodes that are not ready are asked for their status at every so many roll calls.
const ROLLS_PER_ASKING: usize = 5;
const TIMESHEET_EVERY_NS: u64 = 10_000_000_000;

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
    /// Honest founders that have never taken orders.
    refusing: usize,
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
    let honest = honest_founders(lab);
    let mut asked = Asked { strangers: honest.iter().copied().collect(), serving_late: BTreeSet::new() };
    let (mut greeted, mut rolls, mut written_ns) = (None, 0.., 0);
    loop {
        lab.check()?;
        if lab.peer.is_none() && rolls.next().is_some_and(|roll| roll % ROLLS_PER_ASKING == 0) {
            asked.ask_again(lab, book, &honest);
        }
        note_firsts(lab, book, &honest);
        let roll = call_roll(lab, book, (&honest, &asked), patience.start_limit);
        let (roll, now_ns) = lab.machines.agree(roll, |rolls| {
            let all = rolls.into_iter().fold(Roll::default(), |all, one| Roll {
                honest: all.honest + one.honest,
                strangers: all.strangers + one.strangers,
                refusing: all.refusing + one.refusing,
                unready: all.unready + one.unready,
                silent: all.silent + one.silent,
                complaint: all.complaint.or(one.complaint),
            });
            (all, lab.clock().now_ns())
        })?;
        if roll.refusing * 10 <= roll.honest {
            lab.begin_stage(Some(Stage::RestOfStart));
        }
        if roll.complaint.is_some() || now_ns > written_ns + TIMESHEET_EVERY_NS {
            lab.write_timesheet()?;
            written_ns = now_ns;
        }
        progress(Progress::Joining { ready: roll.honest - roll.unready, of: roll.honest });
        let now = Duration::from_nanos(now_ns);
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
            if lab.peer.is_none() {
                asked.ask_again(lab, book, &honest);
            }
            note_firsts(lab, book, &honest);
            return Ok(started);
        }
        std::thread::sleep(TICK);
    }
}

fn honest_founders(lab: &Lab) -> Vec<NodeId> {
    lab.hosted
        .nodes()
        .filter(|node| lab.listed[node.index()] && !lab.venue().colludes[node.index()])
        .collect()
}

/// Gives up in silence, since an attack may stop the tape for good.
pub(crate) fn await_tape(lab: &mut Lab, book: &Book) -> anyhow::Result<()> {
    const PATIENCE_NS: u64 = 60_000_000_000;
    let deadline_ns = lab.clock().now_ns() + PATIENCE_NS;
    let keeps_up = |node: NodeId| {
        let desk = &book.desks[node.index()];
        desk.is_ready() && desk.health().is_some_and(|it| it.caught_up && it.confirming)
    };
    let honest = honest_founders(lab);
    while !honest.iter().copied().all(keeps_up) && lab.clock().now_ns() < deadline_ns {
        lab.check()?;
        std::thread::sleep(TICK);
    }
    Ok(())
}

/// What the honest founders' statuses have shown.
struct Asked {
    strangers: BTreeSet<NodeId>,
    serving_late: BTreeSet<NodeId>,
}

impl Asked {
    fn ask_again(&mut self, lab: &mut Lab, book: &Book, honest: &[NodeId]) {
        self.serving_late.clear();
        for &node in honest {
            let desk = &book.desks[node.index()];
            if desk.health().is_none() || desk.is_ready() && !self.strangers.contains(&node) {
                continue;
            }
            let Some(status) = nodes::status(lab, node) else { continue };
            let has_met = nodes::has_met_most(&status) && self.strangers.remove(&node);
            self.serving_late.extend(nodes::serves_peers_late(&status).then_some(node));
            let (met_ns, reason) = (has_met.then(|| lab.clock().now_ns()), nodes::progress(&status));
            if let Some(timesheet) = &mut lab.timesheet {
                timesheet.note(Milestone::HasMetPeers, node, met_ns, Some(&reason));
                for (milestone, first_ns) in FIRSTS.into_iter().zip(&desk.firsts_ns) {
                    timesheet.note(milestone, node, first_ns.get().copied(), Some(&reason));
                }
            }
        }
    }
}

const FIRSTS: [Milestone; 3] = [Milestone::Answers, Milestone::TakesOrders, Milestone::SaysFair];

fn note_firsts(lab: &mut Lab, book: &Book, honest: &[NodeId]) {
    let Some(timesheet) = &mut lab.timesheet else { return };
    for &node in honest {
        timesheet.note(Milestone::HasMetPeers, node, None, None);
        for (milestone, first_ns) in FIRSTS.into_iter().zip(&book.desks[node.index()].firsts_ns) {
            timesheet.note(milestone, node, first_ns.get().copied(), None);
        }
    }
}

fn call_roll(lab: &Lab, book: &Book, (honest, asked): (&[NodeId], &Asked), limit: Duration) -> Roll {
    let founders = lab.hosted.nodes().filter(|node| lab.listed[node.index()]);
    let is_ready = |node: NodeId| {
        let desk = &book.desks[node.index()];
        let takes_orders = || desk.health().is_some_and(|health| health.refusal.is_none());
        nodes::has_settled_fleet(lab, node)
            .unwrap_or_else(|| desk.is_ready() || (takes_orders() && asked.serving_late.contains(&node)))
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
    let refusing = honest.iter().filter(|node| book.desks[node.index()].firsts_ns[1].get().is_none()).count();
    Roll {
        honest: honest.len(),
        strangers: asked.strangers.len(),
        refusing,
        unready: unready.len(),
        silent: silent.len(),
        complaint,
    }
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
