//! Rounds of faults on a small venue in the simulator. The cores, the node's feed and the library's
//! cursor are the real ones; the clients' sockets and timers are modelled.

mod courier;
mod revival;
mod subscriber;
mod trader;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Mutex;

use evencast_baselines::EstimatorKind;
use evencast_measure::Variant;
use evencast_netmodel::Change;
use evencast_proto::{ID_MEMORY, RoutePolicy};
use evencast_sim::{Config, News, Simulation, StandIn};
use evencast_types::{NodeId, Roster};
use evencast_world::{Action, Disk, ProfileName, RunOptions};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plan::{self, CALM_FROM_MS, Cue, Move, ROUND_MS};
use super::rosters::{self, Registrar, Turnover};
use super::workload::Workload;
use crate::record::{Fact, Note, Taped, TimedFact};
use crate::{Verdict, judge};
use courier::Courier;
use revival::{REVIVAL_MS, Revival};
use subscriber::Subscriber;
use trader::Trader;

const STEP_MS: u64 = 5;
const LOAD_UNTIL_MS: u64 = CALM_FROM_MS + 2_000;
const SETTLED_MS: u64 = CALM_FROM_MS + 20_000;
const LAST_ORDERS_MS: u64 = 5_000;
/// What a node with a new disk may need on top, to survey its peers with the product's estimator.
const SURVEY_MS: u64 = 60_000;
/// A node has a second to say that it is cut off, and its subscribers a step to hear of it.
const ISOLATION_MS: u64 = 1_000 + 2 * STEP_MS;
const PAST_RETENTION_MS: u64 = ID_MEMORY.as_millis() as u64 + 10_000;
/// Subscribers that carry their cursors from node to node.
const ROAMERS: usize = 2;
/// Subscribers whose programs end now and then, and start again from a saved cursor, are numbered from here.
const FIRST_RESTARTER: u32 = 1 << 20;
const SIZES: [usize; 8] = [4, 5, 7, 7, 10, 10, 13, 16];
/// Half of these venues is one city, which must be enough for a group of relays.
const RELAYING_SIZES: [usize; 3] = [16, 22, 31];
const RATES_PER_S: [f64; 4] = [20.0, 100.0, 200.0, 500.0];

type Nodes = Simulation<StandIn>;

#[derive(Clone, Default)]
pub struct Setup {
    /// At least 4. With none, the seed draws from 4 to 16.
    pub nodes: Option<usize>,
    /// With none, the seed draws from 20 to 500.
    pub rate_per_s: Option<f64>,
    /// What 15% of the nodes do meanwhile. They have no clients.
    pub attack: Option<String>,
    /// Logs keep the least that they may, and some nodes are first away for longer than that.
    pub has_gaps: bool,
    /// A publisher first loses two disks in a row, and builds on orders that its first restart passed over.
    pub has_revival: bool,
    /// Reads of logs fail for a while, batches in them are damaged, and old disks are copies of running logs.
    pub has_damage: bool,
    /// Members join, leave, and have their keys rotated and revoked.
    pub has_roster_changes: bool,
    /// Half of the venue is in one city, and every body goes through relays, as a large venue's do.
    pub has_relays: bool,
    /// In each round the nodes also restart one at a time, between two starts of a publisher whose clock goes back.
    pub is_rolling: bool,
    /// Nodes use the product's estimator, so one that loses its disk takes no order until it has surveyed again.
    pub has_surveys: bool,
    /// Each of the busiest publishers has posts in this many metros, which fail too.
    pub posts: u8,
    /// So many rounds come before the last. With any, logs keep the least that they may.
    pub earlier_rounds: u16,
    pub saving: Saving,
}

/// What a subscriber keeps when it is started again.
#[derive(Clone, Copy, Debug, Default)]
pub enum Saving {
    #[default]
    Whole,
    Brief,
    /// Its positions and nothing else, which breaks promises. That tests the campaign.
    Positions,
}

/// The verdict on each seed, worked out on all cores.
pub fn judge_seeds(
    seeds: Range<u64>,
    setup: &Setup,
    on_done: impl Fn() + Sync,
) -> anyhow::Result<Vec<(u64, Verdict)>> {
    let judge_seed = |seed| {
        let verdict = judge(&run(seed, setup)?);
        on_done();
        Ok((seed, verdict))
    };
    let seeds = Mutex::new(seeds);
    let next_seed = || seeds.lock().expect("taking a seed cannot panic").next();
    let work = || std::iter::from_fn(&next_seed).map(&judge_seed).collect::<Vec<_>>();
    // Not in a pool: a worker that waits for its simulation would start another seed on the same stack.
    let mut verdicts = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..rayon::current_num_threads()).map(|_| scope.spawn(work)).collect();
        let joined =
            workers.into_iter().map(|it| it.join().unwrap_or_else(|it| std::panic::resume_unwind(it)));
        joined.flatten().collect::<anyhow::Result<Vec<_>>>()
    })?;
    verdicts.sort_by_key(|&(seed, _)| seed);
    Ok(verdicts)
}

/// What is done to the venue in the run of `seed`, but for the half of a revival that waits on the publisher.
pub fn faults(seed: u64, setup: &Setup) -> anyhow::Result<Vec<Cue>> {
    Ok(Run::new(seed, setup)?.cues.into())
}

/// The seed draws the venue's size, network and rate, and every fault. It replays exactly.
pub fn run(seed: u64, setup: &Setup) -> anyhow::Result<Vec<TimedFact>> {
    let mut run = Run::new(seed, setup)?;
    let origin_ns = run.simulation.now_ns();
    for now_ms in (0..=run.settled_ms + LAST_ORDERS_MS).step_by(STEP_MS as usize) {
        let now_ns = origin_ns + now_ms * 1_000_000;
        if let Some(cues) = run.revival.as_mut().and_then(|it| it.watch(&mut run.simulation, now_ms, now_ns))
        {
            run.cues.extend(cues);
            run.cues.make_contiguous().sort_by_key(|cue| cue.at_ms);
        }
        run.simulation.run_until(now_ns);
        run.log.now_ms = now_ms;
        run.read_tape();
        run.listen();
        while let Some(cue) = run.cues.pop_front_if(|cue| cue.at_ms <= now_ms) {
            run.play(cue.what);
        }
        run.courier.deliver(now_ms, &mut run.simulation);
        run.restart_subscribers(setup.saving);
        run.trade();
    }
    Ok(run.log.entries)
}

#[derive(Default)]
struct Log {
    now_ms: u64,
    entries: Vec<TimedFact>,
}

impl Log {
    fn add(&mut self, fact: Fact) {
        self.entries.push(TimedFact { at_us: self.now_ms * 1000, fact });
    }
}

struct Run {
    simulation: Nodes,
    rng: ChaCha8Rng,
    /// The honest ones.
    nodes: Vec<NodeId>,
    rate_per_s: f64,
    /// When the last round of faults begins.
    round_ms: u64,
    /// From here on every order must be confirmed.
    settled_ms: u64,
    workload: Workload,
    cues: VecDeque<Cue>,
    revival: Option<Revival>,
    registrar: Registrar,
    courier: Courier,
    next_block: u64,
    traders: Vec<Trader>,
    subscribers: Vec<Subscriber>,
    /// So many of those keep to one node.
    homes: usize,
    /// They roam, but some keep to one node until a revival's second disk is lost.
    restarters: Vec<(Subscriber, Option<NodeId>)>,
    /// Apart from `rng`, so that the restarters change nothing else in a run.
    restarters_rng: ChaCha8Rng,
    log: Log,
}

impl Run {
    fn new(seed: u64, setup: &Setup) -> anyhow::Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sizes = if setup.has_relays { &RELAYING_SIZES[..] } else { &SIZES };
        let size = setup.nodes.unwrap_or(sizes[rng.random_range(0..sizes.len())]);
        let rate_per_s = setup.rate_per_s.unwrap_or(RATES_PER_S[rng.random_range(0..RATES_PER_S.len())]);
        let mut options = RunOptions {
            nodes: size,
            seed,
            attack: setup.attack.clone(),
            posts: setup.posts,
            ..RunOptions::default()
        };
        if setup.attack.is_none() {
            options.colluders = 0.0;
        }
        if setup.has_relays {
            options.profile = ProfileName::Crowded;
        }
        let (venue, coalition) = evencast_colluders::cast(&options, Variant::Attacked)?;
        let (mut spared, nodes): (Vec<_>, Vec<_>) =
            venue.ids().partition(|node| venue.colludes[node.index()]);
        spared.extend(&nodes[nodes.len() - rng.random_range(0..=2)..]);
        let room = if setup.has_roster_changes { plan::most_fragile(&venue) - 1 } else { 0 };
        let turnover = Turnover::draw(seed, &nodes, room);
        let rounds = 1 + u64::from(setup.earlier_rounds);
        let mut cues = plan::draw(&venue, &spared, turnover.nodes().count(), rounds, setup.is_rolling);
        plan::weave_posts(&mut cues, &venue, rounds);
        if setup.has_damage {
            plan::weave_read_faults(&mut cues, seed, &nodes, rounds);
        }
        // A wiped node has to survey again, which with the production estimator would keep it from
        // publishing for most of so short a run.
        let estimator = if setup.has_surveys { EstimatorKind::Anchor } else { EstimatorKind::DirectPing };
        let mut config =
            Config { estimator, keeps_records: true, has_fickle_tape: true, ..Config::new(&venue) };
        if setup.has_relays {
            config.route = RoutePolicy::Relayed;
        }
        let (mut log, mut round_ms) = (Log::default(), 0);
        if setup.has_gaps || rounds > 1 {
            config.retention = ID_MEMORY;
            log.add(Fact::Note(Note::ShortRetention));
        }
        if setup.has_gaps {
            round_ms = plan::prepend_absence(&mut cues, &nodes, PAST_RETENTION_MS, &mut rng);
        }
        let (mut revival, mut homes) = (None, vec![None]);
        if setup.has_revival {
            anyhow::ensure!(!setup.has_gaps, "a run has gaps or a revival, not both");
            let (drawn, first_cues) = Revival::draw(&nodes, &mut rng);
            cues.iter_mut().for_each(|cue| cue.at_ms += REVIVAL_MS);
            cues.splice(..0, first_cues);
            homes.extend([Some(drawn.publisher), Some(drawn.follower)]);
            (revival, round_ms) = (Some(drawn), REVIVAL_MS);
        }
        if setup.has_roster_changes {
            anyhow::ensure!(!setup.has_revival, "a run has roster changes or a revival, not both");
            rosters::weave(&mut cues, seed, turnover, round_ms, rounds);
        }
        round_ms += (rounds - 1) * ROUND_MS;
        let restarter =
            |(home, number): (Option<_>, _)| (Subscriber::new(number, home.unwrap_or(nodes[0])), home);
        let restarters = homes.into_iter().zip(FIRST_RESTARTER..).map(restarter).collect();
        let secrets = venue.ids().map(|node| venue.secret(node)).collect();
        let mut simulation = Simulation::new(venue, coalition, config);
        anyhow::ensure!(
            simulation.warm_up(if setup.has_surveys { 300 } else { 60 }, |_, _| ()).all_fair_s.is_some(),
            "seed {seed} never started"
        );

        simulation.agree_tape_terms();
        log.add(Fact::Note(Note::PromptTape));
        log.add(Fact::Tape(0, Taped::From(0)));

        let homes = nodes.iter().chain(&nodes[..ROAMERS]);
        Ok(Self {
            traders: simulation.nodes().map(|node| Trader::new(node, &simulation)).collect(),
            subscribers: homes.zip(0..).map(|(&node, number)| Subscriber::new(number, node)).collect(),
            workload: Workload::new(seed, nodes.clone(), 0),
            homes: nodes.len(),
            restarters,
            restarters_rng: ChaCha8Rng::seed_from_u64(!seed),
            revival,
            registrar: Registrar::new(Roster::clone(simulation.roster()), secrets),
            courier: Courier::new(seed),
            next_block: 0,
            log,
            simulation,
            rng,
            nodes,
            rate_per_s,
            round_ms,
            settled_ms: round_ms + SETTLED_MS + if setup.has_surveys { SURVEY_MS } else { 0 },
            cues: cues.into(),
        })
    }

    fn listen(&mut self) {
        for happening in self.simulation.take_happenings() {
            let trader = &mut self.traders[happening.node.index()];
            match happening.news {
                News::Accepted(below) => trader.accepted = below,
                News::Confirmed(below) => trader.confirmed = below,
                News::Health(_) => {}
            }
        }
        self.traders.iter_mut().for_each(|trader| trader.listen(&self.simulation, &mut self.log));
        for subscriber in self.subscribers.iter_mut().chain(self.restarters.iter_mut().map(|it| &mut it.0)) {
            subscriber.read(&self.simulation, &mut self.log);
        }
    }

    fn read_tape(&mut self) {
        for (block, batches) in self.simulation.tape().blocks_from(self.next_block) {
            self.log.add(Fact::Tape(0, Taped::of(&evencast_api::client_block(block, &batches), |_| true)));
            self.next_block = block.number + 1;
        }
    }

    fn play(&mut self, what: Move) {
        match what {
            Move::Do(action) => {
                if let Action::Kill(node) | Action::Restart { node, .. } = action {
                    self.listen();
                    let revival = self.revival.as_ref().filter(|it| it.publisher == node);
                    self.traders[node.index()].disconnect(revival.map_or(0, |it| it.retries_from_ms));
                    self.subscribers
                        .iter_mut()
                        .chain(self.restarters.iter_mut().map(|it| &mut it.0))
                        .for_each(|subscriber| subscriber.disconnect(node, &mut self.log));
                }
                if let Action::Restart { node, disk: Disk::Wiped | Disk::RolledBack { .. } } = action {
                    self.courier.handle_lost_disk(self.log.now_ms, &mut self.simulation, node);
                }
                self.simulation.apply(&action);
                self.note_isolation(&action);
            }
            Move::Roster(node, change) => {
                let (roster, secret) =
                    self.registrar.apply(node, change).expect("the plan's changes are valid");
                secret.into_iter().for_each(|secret| self.simulation.set_secret(node, secret));
                self.courier.hand_out(self.log.now_ms, &mut self.simulation, roster);
            }
            Move::TendTape => {
                let ledger = self.simulation.tape().ledger();
                let bench = self.registrar.roster().and_then(|roster| ledger.bench(&roster));
                if bench.is_some_and(|it| it.is_stranded()) {
                    let roster = self.registrar.restart_tape(ledger.tip().place()).expect("it is valid");
                    self.courier.hand_out(self.log.now_ms, &mut self.simulation, roster);
                }
            }
            Move::Reads(node, fault) => self.simulation.spoil_reads(node, fault),
            Move::BackUp(_) => {}
            Move::Say(note) => self.log.add(Fact::Note(note)),
        }
    }

    /// Holds to CutOff every running node that a partition leaves alone for long enough, in the midst of other faults.
    fn note_isolation(&mut self, action: &Action) {
        let Action::Network(Change::Partition { side, .. }) = action else { return };
        let now_ms = self.log.now_ms;
        // A revival draws its faults as it goes.
        if self.revival.is_some() && now_ms < REVIVAL_MS {
            return;
        }
        let is_inside = |node: NodeId| side.contains(&node.into());
        for &node in &self.nodes {
            let is_alone = self.simulation.nodes().all(|it| it == node || is_inside(it) != is_inside(node));
            let mut coming = self.cues.iter().take_while(|cue| cue.at_ms <= now_ms + ISOLATION_MS);
            let is_cut_short = coming.any(|cue| match cue.what {
                Move::Do(Action::Network(Change::Partition { .. } | Change::Heal)) => true,
                Move::Do(Action::Kill(it) | Action::Pause(it) | Action::Restart { node: it, .. }) => {
                    it == node
                }
                // The plan notes this one itself.
                Move::Say(Note::Isolated(it)) => it == node,
                _ => false,
            });
            if is_alone && !is_cut_short && self.simulation.is_running(node) {
                self.log.add(Fact::Note(Note::Isolated(node)));
            }
        }
    }

    fn restart_subscribers(&mut self, saving: Saving) {
        let rng = &mut self.restarters_rng;
        let stays_home = self.revival.as_ref().is_some_and(|it| self.log.now_ms < it.second_loss_ms);
        for (subscriber, home) in &mut self.restarters {
            if self.log.now_ms < self.round_ms + LOAD_UNTIL_MS && rng.random_ratio(1, 200) {
                subscriber.restart(saving);
                subscriber.move_to(
                    home.filter(|_| stays_home)
                        .unwrap_or(*self.nodes.choose(rng).expect("a venue has nodes")),
                );
            }
        }
    }

    fn trade(&mut self) {
        let now_ms = self.log.now_ms;
        if now_ms < self.round_ms + LOAD_UNTIL_MS {
            let due = self.rate_per_s * STEP_MS as f64 / 1000.0;
            // Now and then a burst, which makes batches of many datagrams.
            let burst = if self.rng.random_ratio(1, 400) { 60 } else { 0 };
            for _ in 0..(due + self.rng.random::<f64>()) as u32 + burst {
                let order = self.workload.draw();
                self.traders[order.ticket.publisher.index()].submit(order, now_ms);
            }
            for roamer in &mut self.subscribers[self.homes..] {
                if self.rng.random_ratio(1, 200) {
                    roamer.move_to(*self.nodes.choose(&mut self.rng).expect("a venue has nodes"));
                }
            }
        }
        if now_ms == self.settled_ms {
            self.log.add(Fact::Note(Note::Settled));
            self.nodes.retain(|&node| self.simulation.roster().member(node).is_some());
            let all = self.subscribers.iter_mut().chain(self.restarters.iter_mut().map(|it| &mut it.0));
            all.filter(|it| !self.nodes.contains(&it.node)).for_each(|it| it.move_to(self.nodes[0]));
            for &node in &self.nodes {
                self.traders[node.index()].submit(self.workload.draw_for(node), now_ms);
                self.subscribers.push(Subscriber::new(self.subscribers.len() as u32, node));
            }
        }
        self.traders.iter_mut().for_each(|trader| trader.send(&mut self.simulation, &mut self.log));
    }
}
