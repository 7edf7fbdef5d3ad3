//! One measured run: start the venue, wait until it is ready, play the orders and the scenario, and reckon.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{bail, ensure};
use evencast_measure::{Outcome, Report, Variant, twin_runs};
use evencast_sys::host::clock::tighten_timer_slack;
use evencast_types::NodeId;
use evencast_world::{Action, Order};

use crate::accounts::{self, Accounts, Costs};
use crate::lab::{Entered, Lab, Setup};
use crate::reckon::Evidence;
use crate::script::Script;
use crate::taps::{Readings, Taps};
use crate::timeline::Timeline;
use crate::times::Times;
use crate::traders::{Book, Outcome as Told, Traders};

/// Each takes 12 bytes until the run is over.
const MOST_COPIES: usize = 500_000_000;
const TICK: Duration = Duration::from_millis(100);
/// The run ends once every order has been delivered, or nothing more has been for this long.
const QUIET: Duration = Duration::from_secs(5);
/// From deciding when the first order is due until then.
const LEAD_NS: u64 = 10_000_000;
/// Convergence is judged as in the simulator: by the mean of some senders' estimates.
const WATCHED_SENDERS: usize = 16;
const QUIET_RISE_US: f64 = 2.0;
const WATCH_EVERY: Duration = Duration::from_millis(500);
const CORES_PER_TRADER_THREAD: usize = 6;

/// How far a run has got.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    Starting(Variant),
    /// This many of the honest founders take orders and say that they are fair.
    Joining {
        ready: usize,
        of: usize,
    },
    Trading {
        done: Duration,
        of: Duration,
    },
    Measuring,
}

#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// The first order goes once every node is ready and their estimates have not risen for this long.
    pub settle: Duration,
    /// The run fails if the venue is not ready by then.
    pub start_limit: Duration,
}

/// The run that the script names. If there is an attack, also its honest twin, and a third for the noise.
pub fn run_with_twins(
    entered: Entered,
    setup: &Setup,
    patience: Patience,
    progress: &(dyn Fn(Progress) + Sync),
) -> anyhow::Result<Report> {
    let run = |variant| {
        progress(Progress::Starting(variant));
        let script = Script { variant, ..setup.script.clone() };
        Run::start(entered, Setup { script, ..setup.clone() })?.finish(patience, progress)
    };
    match setup.script.cast()?.coalition {
        Some(_) => twin_runs(true, run),
        None => Ok(run(Variant::Honest)?.report),
    }
}

/// A venue that has started, with its traders and taps, and has yet to be sent an order.
pub struct Run {
    lab: Lab,
    traders: Traders,
    taps: Taps,
    readings: Readings,
    /// When the first order is due, once that is known.
    start_ns: Arc<AtomicU64>,
}

impl Run {
    pub fn start(entered: Entered, setup: Setup) -> anyhow::Result<Self> {
        let mut lab = Lab::build(entered, setup)?;
        let (clock, orders) = (lab.clock(), Arc::<[Order]>::from(&lab.venue().orders[..]));
        let nodes = lab.venue().colludes.len();
        ensure!(
            nodes * orders.len() <= MOST_COPIES,
            "{} orders to {nodes} nodes are more than the {MOST_COPIES} copies that one lab run can follow",
            orders.len()
        );

        let start_ns = Arc::new(AtomicU64::new(0));
        let times = || Times::new(nodes, orders.len(), start_ns.clone());
        let readings = Readings { read: times(), read_if_punctual: times() };
        // Another program's datagrams cannot be opened, so its read times are its subscribers'.
        let feeds = Some(lab.take_feeds()).filter(|_| lab.peer.is_none()).unwrap_or_default();
        let (cast, cores) = (lab.cast(), &lab.cores);
        let (taps, traders) = cores.on_nodes(|| {
            let threads = cores.nodes.len().div_ceil(CORES_PER_TRADER_THREAD);
            let traders =
                Traders::start(clock, orders.clone(), cast.venue.colludes.clone(), times(), threads)?;
            Ok((Taps::start(cast, cores, feeds, &orders, &readings)?, traders))
        })?;

        lab.start_founders()?;
        let mut publishes = vec![false; nodes];
        orders.iter().for_each(|order| publishes[order.publisher.index()] = true);
        lab.venue().ids().for_each(|node| traders.attend(node, lab.target(node), publishes[node.index()]));
        Ok(Self { lab, traders, taps, readings, start_ns })
    }

    pub fn finish(self, patience: Patience, progress: &(dyn Fn(Progress) + Sync)) -> anyhow::Result<Outcome> {
        let cores = self.lab.cores.clone();
        cores.on_nodes(|| Ok(self.play(patience, progress)))?
    }

    fn play(self, patience: Patience, progress: &dyn Fn(Progress)) -> anyhow::Result<Outcome> {
        let Self { mut lab, traders, taps, readings, start_ns } = self;
        await_ready(&mut lab, &traders.book, patience.start_limit, progress)?;
        let ready = Duration::from_nanos(lab.clock().now_ns());
        lab.favour_senders();
        await_convergence(&mut lab, patience)?;

        let costs_before = Costs::so_far(&lab);
        let start = lab.clock().now_ns() + LEAD_NS;
        start_ns.store(start, Ordering::Relaxed);
        lab.hub().measure(start..start + lab.venue().duration_ns);
        let actions = trade(&mut lab, &traders, start, progress)?;
        await_deliveries(&mut lab, &traders.book)?;
        let costs = Costs::so_far(&lab).since(&costs_before);

        progress(Progress::Measuring);
        let asked = lab.peer.is_none().then(|| accounts::ask(&lab, &actions));
        let book = traders.stop();
        let record = lab.stop();
        let detours = taps.finish().into_iter().collect();
        let (venue, losses) = (lab.venue(), &record.router.losses);
        let evidence =
            Evidence { venue, start_ns: start, book: &book, actions: &actions, losses, detours: &detours };
        let (mut outcome, punctual) = std::thread::scope(|scope| {
            let punctual = scope.spawn(|| evidence.reckon(&readings.read_if_punctual, false).report);
            (evidence.reckon(&readings.read, true), punctual.join().expect("reckoning does not panic"))
        });
        let untapped = if lab.peer.is_none() { evidence.untapped(&readings.read) } else { 0 };
        let accounts = Accounts {
            lab: &lab,
            book: &book,
            record: &record,
            costs,
            asked,
            punctual,
            ready,
            start: Duration::from_nanos(start),
            untapped,
        };
        accounts.enter_in(&mut outcome.report);
        Ok(outcome)
    }
}

pub(crate) fn await_ready(
    lab: &mut Lab,
    book: &Book,
    limit: Duration,
    progress: &dyn Fn(Progress),
) -> anyhow::Result<()> {
    let founders = || lab.venue().ids().take(lab.venue().founders);
    let honest: Vec<NodeId> = founders().filter(|node| !lab.venue().colludes[node.index()]).collect();
    let founders = lab.venue().founders;
    loop {
        lab.check()?;
        let unready: Vec<_> = honest.iter().filter(|node| !book.desks[node.index()].is_ready()).collect();
        progress(Progress::Joining { ready: honest.len() - unready.len(), of: honest.len() });
        if unready.is_empty() && book.desks[..founders].iter().all(|desk| desk.health().is_some()) {
            return Ok(());
        }
        if Duration::from_nanos(lab.clock().now_ns()) > limit {
            let node = unready.first().map_or(NodeId(0), |node| **node);
            bail!(
                "{} nodes were not ready within {limit:?}. Node {node} says {:?}, and last wrote:\n{}",
                unready.len(),
                book.desks[node.index()].health(),
                lab.log_tail(node)
            );
        }
        std::thread::sleep(TICK);
    }
}

fn await_convergence(lab: &mut Lab, patience: Patience) -> anyhow::Result<()> {
    let (mut plateau_us, mut quiet) = (f64::MIN, Duration::ZERO);
    while quiet < patience.settle && Duration::from_nanos(lab.clock().now_ns()) < patience.start_limit {
        let mean_us = if lab.peer.is_none() { accounts::mean_estimate_us(lab, WATCHED_SENDERS) } else { 0.0 };
        if mean_us > plateau_us + QUIET_RISE_US {
            (plateau_us, quiet) = (mean_us, Duration::ZERO);
        }
        std::thread::sleep(WATCH_EVERY);
        quiet += WATCH_EVERY;
        lab.check()?;
    }
    Ok(())
}

/// Submits each order at its time, whatever became of those before, and plays the scenario beside that.
fn trade(
    lab: &mut Lab,
    traders: &Traders,
    start_ns: u64,
    progress: &dyn Fn(Progress),
) -> anyhow::Result<Vec<(u64, Action)>> {
    let (clock, duration) = (lab.clock(), Duration::from_nanos(lab.venue().duration_ns));
    let mut timeline = Timeline::new(&lab.venue().events, start_ns);
    let (mut actions, failed) = (Vec::new(), AtomicBool::new(false));
    let submit_all = || {
        tighten_timer_slack();
        for order in traders.book.orders.iter().take_while(|_| !failed.load(Ordering::Relaxed)) {
            clock.sleep_until(start_ns + order.at_ns);
            traders.submit(order);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(submit_all);
        let mut done = Duration::ZERO;
        while done < duration {
            done = duration.min(done + TICK);
            timeline
                .play(lab, start_ns + done.as_nanos() as u64, |at_ns, action| actions.push((at_ns, action)))
                .inspect_err(|_| failed.store(true, Ordering::Relaxed))?;
            lab.favour_senders();
            progress(Progress::Trading { done, of: duration });
        }
        Ok(actions)
    })
}

fn await_deliveries(lab: &mut Lab, book: &Book) -> anyhow::Result<()> {
    let (mut before, mut quiet) = ((0, 0), Duration::ZERO);
    while quiet < QUIET {
        std::thread::sleep(TICK);
        lab.check()?;
        let told = || book.slips.iter().filter_map(|slip| slip.outcome.get());
        let confirmed = told().filter(|told| matches!(told, Told::Confirmed { .. })).count() as u64;
        let handed = |node: NodeId| book.desks[node.index()].handed.load(Ordering::Relaxed);
        let now = (told().count(), lab.venue().ids().map(handed).sum());
        let mut running = lab.venue().ids().filter(|&node| lab.is_running(node));
        if now == before && now.0 == book.slips.len() && running.all(|node| handed(node) >= confirmed) {
            break;
        }
        (before, quiet) = (now, if now == before { quiet + TICK } else { Duration::ZERO });
    }
    Ok(())
}
