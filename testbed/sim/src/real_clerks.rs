//! Real clerks, consensus engine and all, beside the simulator's real cores. The ideal tape cannot stall, and these can.
//!
//! At each turn of the tape the clerks live through the time since the last, a millisecond at a time. They are the first
//! roster's, and all honest. One whose node is down is only paused.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use evencast_clerk::{Clerk, Disk, Input, NOTES_PER_STEP, Output, Setup};
use evencast_ideal::{Tape, Venue};
use evencast_netmodel::mix;
use evencast_proto::batch::Batch;
use evencast_proto::{Store, Suite, TapeNews};
use evencast_sys::host::clock::thread_cpu_time;
use evencast_tape::{Certified, Ledger};
use evencast_types::{Instant, NodeId, Now, WallTime};
use serde::Serialize;

use crate::simulation::Simulation;

const MS: u64 = 1_000_000;
/// A node gives its clerk a block so much later, if the clerk made it, and if a peer sent it.
const STORED_AFTER_MS: u64 = 3;
const FED_AFTER_MS: u64 = 300;
/// One clerk in so many loses time to its host, in spells of up to so long.
const STOLEN_FROM: usize = 6;
const LONGEST_THEFT_MS: u64 = 200;

/// What the clerks' hosts take from them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, clap::Args)]
pub struct ClerkHosts {
    /// With --real-clerks, hold each up for this many times its real processor time. 2 is half a core. Runs then do not repeat
    #[arg(long, value_name = "TIMES", default_value_t = 0, requires = "real_clerks", value_parser = clap::value_parser!(u32).range(0..=1000))]
    pub clerk_charge: u32,
    /// With --real-clerks, stop one clerk in six for this many parts in a hundred of its time
    #[arg(long, value_name = "PERCENT", default_value_t = 0, requires = "real_clerks", value_parser = clap::value_parser!(u32).range(0..=90))]
    pub clerk_stolen: u32,
}

struct NoDisk;

impl Disk for NoDisk {
    fn read(&mut self) -> Option<Vec<u8>> {
        None
    }

    fn replace(&mut self, _: &[u8]) -> std::io::Result<()> {
        Ok(())
    }

    fn write_at(&mut self, _: u64, _: &[u8]) -> std::io::Result<()> {
        Ok(())
    }

    fn sync(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

struct Seat<S> {
    id: NodeId,
    clerk: Clerk<S, NoDisk>,
    /// Its node's clock at this turn of the tape. None while that is down.
    wall: Option<WallTime>,
    /// This and the two times are in ms.
    inbox: BTreeMap<u64, Vec<Input>>,
    due: u64,
    busy_until: u64,
    /// The part of a millisecond for which it has yet to be held up.
    owed: Duration,
    /// How many stretches it has been given.
    fed: usize,
    accused: Vec<NodeId>,
}

impl<S: Suite> Seat<S> {
    fn new(id: NodeId, sim: &Simulation<S>) -> Self {
        let setup = Setup {
            me: id,
            secret: sim.venue.secret(id),
            roster: sim.roster.clone(),
            ledger: Ledger::genesis(&sim.roster),
            inheritance: Vec::new(),
            spare_bytes: u64::MAX,
            read_log: Box::new(|_| Vec::new()),
            seed: blake3::hash(&mix(sim.venue.seed, id.0.into()).to_le_bytes()).into(),
        };
        let now = Now { mono: Instant::from_nanos(sim.now_ns()), wall: sim.clocks(id).wall };
        let first = vec![Input::MayGoShortHanded(true), Input::MayFound, Input::CaughtUp(true)];
        let (clerk, inbox) = (Clerk::new(setup, NoDisk, now), BTreeMap::from([(0, first)]));
        let (wall, due, busy_until, owed, fed, accused) = Default::default();
        Self { id, clerk, wall, inbox, due, busy_until, owed, fed, accused }
    }

    fn post(&mut self, ms: u64, input: Input) {
        self.inbox.entry(ms).or_default().push(input);
    }

    /// Takes what has reached its node since the last turn of the tape.
    fn collect(&mut self, sim: &mut Simulation<S>) {
        self.wall = None;
        let Some(accused) = Venue::core(sim, self.id).map(|it| it.accused()) else { return };
        let (now_ns, observed) = (sim.now_ns(), sim.observe(self.id));
        let ms_of =
            |time: WallTime| now_ns.saturating_sub((observed.now - time).as_nanos() as u64).div_ceil(MS);
        for (Now { wall: arrived, .. }, news) in observed.news {
            let input = match news {
                TapeNews::Notice(it) => {
                    Input::Notice { publisher: it.publisher, instant: it.instant, seal: it.seal, arrived }
                }
                TapeNews::Offer(batch) => Input::Offer { batch },
                TapeNews::Note { .. } | TapeNews::ClerkNote { .. } => continue,
            };
            self.post(ms_of(arrived), input);
        }
        // The log's order is kept.
        let mut latest = WallTime::ZERO;
        for (batch, arrived) in observed.handed_over {
            latest = latest.max(arrived);
            self.post(ms_of(latest), Input::Batch { batch, arrived, position: None });
        }
        if self.accused != accused {
            self.accused.clone_from(&accused);
            self.post(now_ns / MS, Input::Accused(accused));
        }
        self.wall = Some(observed.now);
    }

    /// Returns when its work is done, and what came of it.
    fn take_turn(&mut self, now: Now, charge: u32) -> (u64, Vec<Output>) {
        let (ms, began, mut outputs) = (now.mono.as_nanos() / MS, thread_cpu_time(), Vec::new());
        while let Some(entry) = self.inbox.first_entry().filter(|it| *it.key() <= ms) {
            for input in entry.remove() {
                self.clerk.take(input, now);
            }
        }
        self.due = self.clerk.poll(now, &mut |it| outputs.push(it)).as_nanos().div_ceil(MS);
        self.owed += (thread_cpu_time() - began) * charge;
        let done = ms + self.owed.as_millis() as u64;
        self.owed -= Duration::from_millis(done - ms);
        self.busy_until = done.max(ms + self.clerk.rest().as_millis() as u64);
        (done, outputs)
    }
}

pub(crate) struct RealClerks<S> {
    hosts: ClerkHosts,
    seats: Vec<Seat<S>>,
    /// How far the clerks have lived.
    ms: u64,
    stretches: Vec<Arc<Certified>>,
    notes: u64,
    /// How far the tape was behind at worst, in each second of the measuring.
    pub lags_ms: Vec<u64>,
}

impl<S: Suite> RealClerks<S> {
    pub fn new(hosts: ClerkHosts) -> Self {
        Self { hosts, seats: Vec::new(), ms: 0, stretches: Vec::new(), notes: 0, lags_ms: Vec::new() }
    }

    /// Returns the clerks that have made a stretch final.
    pub fn step(&mut self, sim: &mut Simulation<S>, tape: &mut Tape) -> Vec<NodeId> {
        let (now_ns, mut voters) = (sim.now_ns(), Vec::new());
        let until = now_ns / MS;
        if self.seats.is_empty() {
            self.seats = sim.roster.clerks().iter().map(|&id| Seat::new(id, sim)).collect();
            self.ms = until;
        }
        for seat in &mut self.seats {
            seat.collect(sim);
            for stretch in self.stretches[..tape.stretches_at(seat.id)].iter().skip(seat.fed) {
                seat.post(until + FED_AFTER_MS, Input::Stored(stretch.clone()));
                seat.fed += 1;
            }
        }
        for ms in self.ms + 1..=until {
            for at in 0..self.seats.len() {
                self.steal(at, ms);
                let seat = &mut self.seats[at];
                let has_work = ms >= seat.due || seat.inbox.first_key_value().is_some_and(|it| *it.0 <= ms);
                let Some(wall) = seat.wall.filter(|_| has_work && ms >= seat.busy_until) else { continue };
                let wall = wall - Duration::from_nanos(now_ns - ms * MS);
                let now = Now { mono: Instant::from_nanos(ms * MS), wall };
                let ((done, outputs), from) = (seat.take_turn(now, self.hosts.clerk_charge), seat.id);
                for (nth, output) in outputs.into_iter().enumerate() {
                    if self.carry((at, now), done + (nth / NOTES_PER_STEP) as u64, output, sim, tape) {
                        voters.push(from);
                    }
                }
            }
        }
        self.ms = until;
        if sim.world.origin_ns > 0
            && let Some(wall) = self.seats.iter().find_map(|it| it.wall)
        {
            let second = (now_ns.saturating_sub(sim.world.origin_ns) / (1000 * MS)) as usize;
            self.lags_ms.resize(second + 1, 0);
            self.lags_ms[second] =
                self.lags_ms[second].max((wall - tape.ledger().tip().end).as_millis() as u64);
        }
        voters
    }

    fn steal(&mut self, at: usize, ms: u64) {
        let (seat, luck, share) =
            (&mut self.seats[at], mix(ms, at as u64), f64::from(self.hosts.clerk_stolen));
        let chance = share / (100.0 - share) / (LONGEST_THEFT_MS / 2) as f64;
        if at % STOLEN_FROM == STOLEN_FROM - 1
            && ms >= seat.busy_until
            && ((luck % 100_000) as f64) < chance * 1e5
        {
            seat.busy_until = ms + (luck >> 32) % LONGEST_THEFT_MS;
        }
    }

    /// The output leaves its seat at `ms`. True if it is the tape's newest stretch.
    fn carry(
        &mut self,
        (at, now): (usize, Now),
        ms: u64,
        output: Output,
        sim: &mut Simulation<S>,
        tape: &mut Tape,
    ) -> bool {
        let from = self.seats[at].id;
        match output {
            Output::Note { to, bytes } => {
                self.notes += 1;
                if let Some(trip) = sim.world.network.carry(from.into(), to.into(), self.notes)
                    && let Some(seat) = self.seats.iter_mut().find(|it| it.id == to && it.wall.is_some())
                {
                    seat.post(ms + 1 + trip.delay_ns / MS, Input::Note { from, bytes });
                }
            }
            Output::Final { certified, batches } => {
                self.seats[at].post(ms + STORED_AFTER_MS, Input::Stored(certified.clone()));
                self.append(tape, now.mono, &certified, batches);
                return certified.tip().blocks == tape.ledger().blocks();
            }
            Output::Want { publisher, after } => {
                _ = sim.disk(from).read(publisher, after, &mut |batch| {
                    self.seats[at].post(ms + 1, Input::Batch { batch, arrived: now.wall, position: None });
                    ControlFlow::Continue(())
                });
            }
            Output::Fork(fork) => sim.change_host(from, |host, step| {
                host.with_process(step, |process, it| process.core.handle_clerks_fork(it.core_now(), &fork));
            }),
            Output::Syncs | Output::SkipTo(_) => {}
        }
        false
    }

    fn append(&mut self, tape: &mut Tape, now: Instant, certified: &Certified, batches: Vec<Batch>) {
        let known = tape.ledger().blocks();
        if certified.tip().blocks > known {
            let mut new = certified.clone();
            new.blocks.retain(|it| it.number >= known);
            self.stretches.push(Arc::new(new.clone()));
            tape.append(now, new, batches);
        }
    }
}
