//! One measured run: start the venue, wait until it is ready, play the orders and the scenario, and hand
//! all that was seen to the first machine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use evencast_measure::{Outcome, Report, Variant, twin_runs};
use evencast_sys::host::clock::tighten_timer_slack;
use evencast_types::NodeId;
use evencast_world::{Action, Order};

use crate::cores::Ticks;
use crate::finality::Finality;
use crate::findings::{ClientRecord, Ending, Findings};
use crate::hosted::Hosted;
use crate::lab::{Entered, Lab, Setup};
use crate::machines::Underway;
use crate::nodes::{self, Costs};
use crate::reading::{Follower, Reading};
use crate::script::Script;
use crate::state::State;
use crate::taps::{Readings, Taps};
use crate::timeline::Timeline;
use crate::times::Times;
use crate::timesheet::{Stage, refusals};
use crate::traders::{Book, Scribe, Traders};
use crate::warm_up::{Started, await_convergence, await_ready};

/// On one machine. Each takes 12 bytes until the run is over.
const MOST_COPIES: usize = 500_000_000;
pub(crate) const TICK: Duration = Duration::from_millis(100);
/// The run ends once every order has been delivered, or nothing more has been for this long.
const QUIET: Duration = Duration::from_secs(5);
/// The same, for a machine whose nodes have only just been started again.
const QUIET_AFTER_RETURN: Duration = Duration::from_secs(30);
/// The same, for a run that is to be checked against the tape and has no confirmed order yet.
const QUIET_UNCONFIRMED: Duration = Duration::from_secs(120);
/// From deciding when the first order is due until then, on one machine and on several.
const LEAD_NS: [u64; 2] = [10_000_000, 500_000_000];
const CORES_PER_TRADER_THREAD: usize = 3;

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
    /// The run fails if the venue is not ready by then, unless it is to start anyway.
    pub start_limit: Duration,
    pub start_anyway: bool,
}

/// Whose subscribers write down all that they are shown.
#[derive(Clone, Copy)]
pub struct Recording {
    pub scribe: Scribe,
    /// This many honest nodes, spread over the machines, and one on each machine that comes back.
    pub subscribers: usize,
}

/// The run that the script names. With `twins` and an attack, also its honest twin, and a third for the
/// noise. Only the first machine gets anything.
pub fn run_with_twins(
    entered: Entered,
    setup: &Setup,
    (patience, twins): (Patience, bool),
    progress: &(dyn Fn(Progress) + Sync),
) -> anyhow::Result<Option<(Report, ClientRecord)>> {
    let (mut next, mut clients) = (0, None);
    let mut run = |variant| {
        let number = next;
        next += 1;
        let mut findings = None;
        if setup.machines.returned_to().is_none_or(|underway| underway.run <= number) {
            progress(Progress::Starting(variant));
            let script = Script { variant, ..setup.script.clone() };
            let timesheet = setup.timesheet.clone().filter(|_| variant == Variant::Attacked);
            let run = Run::start(entered, Setup { script, timesheet, run: number, ..setup.clone() });
            let finished = run.and_then(|run| run.finish(patience, progress));
            findings = finished.inspect_err(|why| setup.machines.give_up(why))?;
        }
        let nothing = Outcome { report: Report::default(), leads: Default::default() };
        let Some(findings) = findings else { return anyhow::Ok(nothing) };
        if variant == Variant::Attacked {
            clients = Some(findings.clients);
        }
        Ok(findings.outcome)
    };
    let report = if twins { twin_runs(true, run)? } else { run(Variant::Attacked)?.report };
    Ok(clients.map(|clients| (report, clients)))
}

/// A venue that has started, with its traders and taps, and has yet to be sent an order.
pub struct Run {
    lab: Lab,
    traders: Traders,
    taps: Taps,
    readings: Readings,
    /// When the first order is due, once that is known.
    start_ns: Arc<AtomicU64>,
    state: Option<State>,
    is_warm: bool,
    reads_tape: bool,
}

impl Run {
    pub fn start(entered: Entered, setup: Setup) -> anyhow::Result<Self> {
        let recording = setup.recording;
        let state = setup.state.as_deref().map(|dir| State::new(dir, setup.script.variant)).transpose()?;
        let mut lab = Lab::build(entered, setup)?;
        let state = state.filter(|_| lab.returned_to.is_none());
        let is_warm = state.as_ref().map_or(Ok(false), |state| state.give(&lab))?;
        let (clock, orders) = (lab.clock(), Arc::<[Order]>::from(&lab.venue().orders[..]));
        let recorded = recording.map(|recording| recorded(&lab, recording.subscribers)).unwrap_or_default();
        let subscribed = Vec::from_iter(
            lab.hosted.nodes().filter(|&it| lab.sample.has_subscriber(it) || recorded.contains(&it)),
        );
        let is_timed =
            |node| lab.hosted.has(node) && (lab.sample.is_timed(node) || subscribed.contains(&node));
        let timed = Hosted::of(lab.venue(), is_timed);
        let nodes = timed.len();
        ensure!(
            nodes * orders.len() <= MOST_COPIES,
            "{} orders to {nodes} nodes are more than the {MOST_COPIES} copies that one machine can follow",
            orders.len()
        );

        let start_ns = Arc::new(AtomicU64::new(lab.returned_to.map_or(0, |underway| underway.start_ns)));
        // Another program's datagrams cannot be opened, so its read times are its subscribers'.
        let is_tapped = lab.peer.is_none() && lab.returned_to.is_none();
        let feeds = Some(lab.take_feeds()).filter(|_| is_tapped).unwrap_or_default();
        let (cast, cores, hosted) = (lab.cast(), &lab.cores, &lab.hosted);
        let times = || Times::new(&timed, orders.len(), start_ns.clone());
        let readings = Readings { read: times(), read_if_punctual: times() };
        let (taps, traders) = cores.on_nodes(|| {
            let threads = cores.nodes.len().div_ceil(CORES_PER_TRADER_THREAD);
            let traders =
                Traders::start(clock, orders.clone(), cast.venue.colludes.clone(), times(), threads)?;
            Ok((Taps::start(cast, hosted, cores, feeds, &orders, &readings)?, traders))
        })?;

        lab.begin_stage(lab.returned_to.is_none().then_some(Stage::Start));
        lab.start_founders()?;
        let publishers: BTreeSet<_> = orders.iter().map(|order| order.publisher).collect();
        for node in lab.hosted.nodes() {
            let scribe = recording.filter(|_| recorded.contains(&node)).map(|recording| recording.scribe);
            match subscribed.contains(&node) {
                true => traders.attend(node, lab.target(node), publishers.contains(&node), scribe),
                false => traders.watch_health(node, lab.target(node)),
            }
        }
        let reads_tape = (recording.is_some() || lab.sample.every > 1) && lab.peer.is_none();
        Ok(Self { lab, traders, taps, readings, start_ns, state, is_warm, reads_tape })
    }

    /// `None` on all but the first machine.
    pub fn finish(
        self,
        patience: Patience,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> anyhow::Result<Option<Findings>> {
        let cores = self.lab.cores.clone();
        let ending = cores.on_nodes(|| Ok(self.play(patience, progress)))??;
        progress(Progress::Measuring);
        ending.findings()
    }

    fn play(self, patience: Patience, progress: &dyn Fn(Progress)) -> anyhow::Result<Ending> {
        let Self { mut lab, traders, taps, readings, start_ns, state, is_warm, reads_tape } = self;
        let (mut started, mut first_block) = Default::default();
        if lab.returned_to.is_none() {
            started =
                Started { was_warm: is_warm, ..await_ready(&mut lab, &traders.book, patience, progress)? };
            lab.favour_senders();
            await_convergence(&mut lab, patience)?;
            state.iter().try_for_each(|state| state.take(&lab))?;
            first_block = if reads_tape { nodes::next_block(&lab) } else { 0 };
            lab.begin_stage(None);
            lab.write_timesheet()?;
            lab.machines.agree((), |_| ())?;
            lab.begin_stage(Some(Stage::Flow));
            let lead_ns = LEAD_NS[usize::from(lab.machines.count() > 1)];
            start_ns.store(lab.machines.agree((), |_| lab.clock().now_ns() + lead_ns)?, Ordering::Relaxed);
        }
        let start_ns = start_ns.load(Ordering::Relaxed);
        lab.hub().measure(start_ns..start_ns + lab.venue().duration_ns);
        lab.machines.take_clock_error();
        let (costs_before, ticks_before) = (Costs::so_far(&lab), Ticks::now(&lab.cores.nodes));

        let own_before = own_cpu_time();

        lab.machines.set_underway(Some(Underway {
            run: lab.run,
            origin_ns: lab.clock().origin_ns(),
            start_ns,
        }));
        let unread = || Reading::from_block(first_block);
        let follow = || {
            let targets = nodes::honest(&lab, usize::MAX).map(|node| lab.target(node)).collect();
            Follower::start(unread(), targets, traders.book.orders.clone())
        };
        let follower = (reads_tape && lab.machines.place() == 0).then(follow).transpose()?;
        let actions = trade(&mut lab, &traders, start_ns, progress)?;
        lab.machines.set_underway(None);
        let own_cpu = own_cpu_time().saturating_sub(own_before);
        let (load, clock) =
            (Ticks::now(&lab.cores.nodes).since(ticks_before), lab.machines.take_clock_error());
        lab.begin_stage(None);
        lab.write_timesheet()?;
        await_deliveries(&mut lab, &traders.book, reads_tape)?;
        let (costs, book) = (Costs::so_far(&lab).since(&costs_before), traders.stop());
        let reading = follower.map_or_else(unread, Follower::stop);
        let finality = reads_tape.then(|| Finality::read(&mut lab, reading)).transpose()?;
        lab.write_timesheet()?;
        Ok(Ending {
            lab,
            book,
            taps,
            readings,
            start_ns,
            actions,
            costs,
            own_cpu,
            load,
            clock,
            started,
            finality,
        })
    }
}

/// Of the hub, the taps and the traders. A hub that spins counts in full.
fn own_cpu_time() -> Duration {
    evencast_netns::cpu_time(std::process::id()).unwrap_or_default()
}

fn recorded(lab: &Lab, subscribers: usize) -> Vec<NodeId> {
    let venue = lab.venue();
    let leaves = |node| venue.events.iter().any(|event| event.action == Action::Leave(node));
    let stays =
        |&node: &NodeId| node.index() < venue.founders && !venue.colludes[node.index()] && !leaves(node);
    if lab.returned_to.is_some() {
        return lab.hosted.nodes().filter(stays).take(1).collect();
    }
    let mut all: Vec<_> = venue.ids().filter(stays).filter(|&it| lab.sample.has_subscriber(it)).collect();
    all.sort_by_key(|node| venue.machines[node.index()]);
    let count = subscribers.min(all.len());
    (0..count).map(|turn| all[turn * all.len() / count]).collect()
}

/// Submits each order at its time, whatever became of those before, and plays the scenario beside that.
fn trade(
    lab: &mut Lab,
    traders: &Traders,
    start_ns: u64,
    progress: &dyn Fn(Progress),
) -> anyhow::Result<Vec<(u64, Action)>> {
    let (clock, duration) = (lab.clock(), Duration::from_nanos(lab.venue().duration_ns));
    let (mut timeline, hosted) = (Timeline::new(&lab.venue().events, start_ns), lab.hosted.clone());
    let (mut actions, failed) = (Vec::new(), AtomicBool::new(false));
    let missed_ns = if lab.returned_to.is_some() { clock.now_ns().saturating_sub(start_ns) } else { 0 };
    let submit_all = || {
        tighten_timer_slack();
        let own = traders.book.orders.iter().filter(|it| hosted.has(it.publisher) && it.at_ns >= missed_ns);
        for order in own {
            while clock.until(start_ns + order.at_ns) > TICK && !failed.load(Ordering::Relaxed) {
                std::thread::sleep(TICK);
            }
            if failed.load(Ordering::Relaxed) {
                return;
            }
            clock.sleep_until(start_ns + order.at_ns);
            traders.submit(order);
        }
    };
    let asked = lab.hosted.nodes().filter(|_| lab.timesheet.is_some() && lab.peer.is_none());
    let asked = Vec::from_iter(asked.map(|node| (node, lab.target(node))));
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(submit_all);
        let inquiry = scope.spawn(|| refusals::follow(&traders.book, &asked, (clock, start_ns), &is_over));
        let mut done = Duration::from_nanos(missed_ns).min(duration.saturating_sub(TICK));
        while done < duration {
            done = duration.min(done + TICK);
            timeline
                .play(lab, start_ns + done.as_nanos() as u64, |at_ns, action| actions.push((at_ns, action)))
                .and_then(|()| lab.check())
                .and_then(|()| lab.machines.post(&traders.book.take_slips()))
                .inspect_err(|_| {
                    [&failed, &is_over].iter().for_each(|it| it.store(true, Ordering::Relaxed))
                })?;
            lab.favour_senders();
            progress(Progress::Trading { done, of: duration });
        }
        is_over.store(true, Ordering::Relaxed);
        let refusals = inquiry.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        if let Some(timesheet) = &mut lab.timesheet {
            timesheet.note_refusals(refusals);
        }
        Ok(actions)
    })
}

fn await_deliveries(lab: &mut Lab, book: &Book, reads_tape: bool) -> anyhow::Result<()> {
    let (mut before, mut quiet_since_ns) = ((0, 0), 0);
    loop {
        std::thread::sleep(TICK);
        lab.check()?;
        let handed = |node: NodeId| book.desks[node.index()].handed.load(Ordering::Relaxed);
        let is_read = |&node: &NodeId| lab.is_running(node) && lab.sample.has_subscriber(node);
        let least = lab.hosted.nodes().filter(is_read).map(handed).min().unwrap_or(u64::MAX);
        let (open, confirmed) = (book.open.load(Ordering::Relaxed), book.confirmed.load(Ordering::Relaxed));
        let part = (open, lab.hosted.nodes().map(handed).sum::<u64>(), confirmed, least);
        let is_over = lab.machines.agree(part, |parts| {
            let sum = |of: fn(&(u64, u64, u64, u64)) -> u64| parts.iter().map(of).sum::<u64>();
            let (now, now_ns) = ((sum(|part| part.0), sum(|part| part.1)), lab.clock().now_ns());
            if std::mem::replace(&mut before, now) != now || quiet_since_ns == 0 {
                quiet_since_ns = now_ns;
                return false;
            }
            let (quiet, outages) = (Duration::from_nanos(now_ns - quiet_since_ns), lab.machines.outages());
            let has_all = now.0 == 0 && parts.iter().all(|part| part.3 >= sum(|part| part.2));
            // What a lost machine's traders were told is not in these sums.
            let longest = if reads_tape && now.0 > 0 && sum(|part| part.2) == 0 {
                QUIET_UNCONFIRMED
            } else if outages.iter().any(|it| it.until_ns.is_some()) {
                QUIET_AFTER_RETURN
            } else {
                QUIET
            };
            quiet >= longest || (has_all && (outages.is_empty() || quiet >= QUIET))
        })?;
        if is_over {
            return lab.machines.post(&book.take_slips());
        }
    }
}
