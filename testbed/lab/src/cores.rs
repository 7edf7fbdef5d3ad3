//! How the machine's cores are shared between the hub and the nodes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::panic::resume_unwind;
use std::time::Duration;

use evencast_netns::{Priority, allowed_cores, pin_thread, set_priority};
use serde::{Deserialize, Serialize};

/// With fewer cores than this, the hub cannot afford to keep any to itself.
const FEWEST_TO_RESERVE: usize = 8;
/// If other programs use more of the cores than this, threads that give way to them would starve.
const MOST_TAKEN: f64 = 0.5;
/// If they use more cores than this, a thread that keeps to one could starve there.
const MOST_CORES_TAKEN_TO_PIN: f64 = 0.6;
const DAEMONS_PER_SHARED_CORE: usize = 8;
const LOOK: Duration = Duration::from_millis(200);

/// Nodes that read more orders than this a second, for each of the lab's cores, need all that they can get.
const LIGHT_READS_PER_S: f64 = 800.0;

/// How many threads hand frames to hosts.
#[derive(Clone, Copy)]
pub(crate) enum Couriers {
    Exactly(usize),
    /// To suit nodes that read this many orders a second in all. An unknown load is infinite.
    ForReads(f64),
}

impl Couriers {
    /// Handing over a frame takes 4 to 9 us, most of it to wake the receiver, and all copies of a batch fall
    /// due together. So the couriers' number sets the least head start that can be seen.
    fn among(self, cores: usize) -> usize {
        let wanted = match self {
            Self::Exactly(couriers) => couriers,
            Self::ForReads(per_s) if per_s <= LIGHT_READS_PER_S * cores as f64 && cores >= 32 => 12,
            Self::ForReads(_) => (cores / 4).min(6),
        };
        wanted.min(cores / 2).max(1)
    }
}

/// How the hub waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// It spins on cores of its own where enough are free, and is late by microseconds.
    Exact,
    /// It sleeps, and is late by tens of microseconds. An idle venue then costs next to nothing.
    Relaxed,
    /// As `Relaxed`, but a host's sockets see when a frame was due, and not when it came. So the nodes do not take a
    /// busy machine for a queue in every link. The lab's own figures still count the hub's lateness.
    Stamped,
}

#[derive(Clone, Debug)]
pub(crate) struct Cores {
    /// All that the lab was given.
    pub count: usize,
    pub nodes: Vec<usize>,
    pub hub: Vec<usize>,
    /// Those that the daemons keep to. They are the same as `nodes`, unless some are set apart.
    daemons: Vec<usize>,
    /// Threads that hand frames to hosts. One more routes them.
    pub couriers: usize,
    pub spin: bool,
    /// Other programs were using them when the lab started.
    pub crowded: bool,
    /// Nothing else was.
    alone: bool,
    /// The daemons' threads are neither pinned nor ranked. On rented machines that halves the slowest hand-overs.
    pub is_flat: bool,
}

impl Cores {
    /// For the hub that is `turn` of `hubs` on this computer.
    pub fn share(mut pace: Pace, (turn, hubs): (usize, usize), couriers: Couriers) -> io::Result<Self> {
        let mut all = allowed_cores()?;
        match all.len() / hubs {
            each if each >= FEWEST_TO_RESERVE => all = all[turn * each..][..each].to_vec(),
            _ if hubs > 1 => pace = Pace::Relaxed,
            _ => {}
        }
        let taken = (pace == Pace::Exact).then(|| share_taken(&all));
        let (crowded, alone) = (
            taken > Some(MOST_TAKEN),
            taken.is_some_and(|it| it * all.len() as f64 <= MOST_CORES_TAKEN_TO_PIN),
        );
        let (pace, count) = (if crowded { Pace::Relaxed } else { pace }, all.len());
        if pace == Pace::Exact {
            order_by_quiet(
                &mut all,
                &interrupts(&std::fs::read_to_string("/proc/interrupts").unwrap_or_default()),
            );
        }
        Ok(Self { crowded, alone, ..Self::of(all, count, pace, couriers) })
    }

    fn of(all: Vec<usize>, count: usize, pace: Pace, couriers: Couriers) -> Self {
        let spin = pace == Pace::Exact && all.len() >= FEWEST_TO_RESERVE;
        let couriers = couriers.among(count);
        let (nodes, hub) = if spin { all.split_at(all.len() - couriers - 1) } else { (&all[..], &all[..]) };
        let (nodes, hub) = (nodes.to_vec(), hub.to_vec());
        Self {
            count,
            daemons: nodes.clone(),
            nodes,
            hub,
            couriers,
            spin,
            crowded: false,
            alone: false,
            is_flat: false,
        }
    }

    /// Gives the daemons just `count` cores, and keeps the lab's traders and taps off them.
    pub fn set_apart(&mut self, count: usize) -> io::Result<()> {
        let most = self.nodes.len() - 1;
        if !(1..=most).contains(&count) {
            return Err(io::Error::other(format!(
                "{count} cores were asked for the daemons, and {most} are free"
            )));
        }
        self.daemons = self.nodes.drain(..count).collect();
        self.hub.retain(|core| !self.daemons.contains(core));
        Ok(())
    }

    /// Runs `work` on a thread that keeps off the hub's cores, as will the threads that it starts.
    pub fn on_nodes<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        let pinned = || pin_thread(0, &self.nodes).and_then(|()| work());
        std::thread::scope(|scope| scope.spawn(pinned).join()).unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Lowers the calling thread, which is to start so many `daemons`, if the hub shares their cores. The scheduler gives
    /// each runnable thread an equal share, and a late hub makes every node retry. Other programs would gain on the daemons
    /// too, so it is done only where they are very many, or the lab `has_the_computer`.
    pub fn keep_daemons_below_hub(&self, daemons: usize, has_the_computer: bool) {
        if !self.spin && (has_the_computer || daemons > DAEMONS_PER_SHARED_CORE * self.count) {
            let _ = set_priority(0, Priority::Nice);
        }
    }

    /// Puts a thread behind the timed ones. Thread 0 is the calling one. If this fails, the run is only
    /// noisier, and shows it.
    pub fn hold_back(&self, thread: u32) {
        let _ = set_priority(thread, if self.spin { Priority::Idle } else { Priority::Batch });
    }

    /// Gives a thread of the `place`th node its rank and its cores, by its name.
    ///
    /// The kernel leaves threads queued on one core while others idle, so if the lab has the machine to itself
    /// a node's core thread and each of its senders keep to different ones.
    pub fn seat(&self, place: usize, thread: u32, name: &str) {
        let sender = name.strip_prefix("evencast-send").and_then(|rank| rank.parse::<usize>().ok());
        let turn = if name == "evencast-core" { Some(place) } else { sender.map(|rank| place + 1 + rank) };
        // A thread starts on the cores of the one that made it.
        let _ = match turn.filter(|_| self.spin && self.alone && !self.is_flat) {
            Some(turn) => pin_thread(thread, &[self.daemons[turn % self.daemons.len()]]),
            None => pin_thread(thread, &self.daemons),
        };
        if matches!(name, "evencast-core" | "evencast-check") && !self.is_flat {
            self.hold_back(thread);
        }
    }

    /// Where the hub's `thread`th thread may run.
    pub fn of_hub_thread(&self, thread: usize) -> Vec<usize> {
        if self.spin { vec![self.hub[thread]] } else { self.hub.clone() }
    }
}

/// How many interrupts each core has had from devices.
fn interrupts(proc_interrupts: &str) -> BTreeMap<usize, u64> {
    let mut lines = proc_interrupts.lines().map(str::split_whitespace);
    let cores = lines.next().into_iter().flatten().filter_map(|name| name.strip_prefix("CPU")?.parse().ok());
    let mut counts: BTreeMap<usize, u64> = cores.map(|core| (core, 0)).collect();
    for mut columns in lines {
        // Devices have numbers. The rest, such as timers, have names.
        if columns.next().is_some_and(|name| name.starts_with(|first: char| first.is_ascii_digit())) {
            counts
                .values_mut()
                .zip(columns)
                .for_each(|(count, column)| *count += column.parse().unwrap_or(0));
        }
    }
    counts
}

/// Puts last the cores that devices disturb least, for the hub. A virtual machine's disk often has just one,
/// and the nodes' logs then stall it for a millisecond at a time, so that one is left out if it can be spared.
fn order_by_quiet(cores: &mut Vec<usize>, interrupts: &BTreeMap<usize, u64>) {
    let (of, all) =
        (|core: &usize| interrupts.get(core).copied().unwrap_or(0), interrupts.values().sum::<u64>());
    cores.sort_by_key(|core| Reverse(of(core)));
    if cores.len() > FEWEST_TO_RESERVE {
        cores.retain(|core| 2 * of(core) <= all);
    }
}

/// How much of `cores` is in use just now, from 0 to 1.
fn share_taken(cores: &[usize]) -> f64 {
    let before = Ticks::now(cores);
    std::thread::sleep(LOOK);
    Ticks::now(cores).since(before).busy
}

/// Shares of some cores' time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    pub busy: f64,
    /// Part of `busy`: a virtual machine was waiting for its host.
    pub stolen: f64,
}

/// The kernel's running count of how some cores spend their time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticks {
    idle: f64,
    stolen: f64,
    all: f64,
}

impl Ticks {
    pub fn now(cores: &[usize]) -> Self {
        let (stat, mut ticks) = (std::fs::read_to_string("/proc/stat").unwrap_or_default(), Self::default());
        for (core, columns) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
            if core.parse().is_ok_and(|core| cores.contains(&core)) {
                let columns: Vec<f64> = columns.split(' ').filter_map(|ticks| ticks.parse().ok()).collect();
                // The fourth and fifth columns are idle, and idle while a disk is awaited.
                ticks.idle += columns.iter().skip(3).take(2).sum::<f64>();
                ticks.stolen += columns.get(7).unwrap_or(&0.0);
                ticks.all += columns.iter().sum::<f64>();
            }
        }
        ticks
    }

    pub fn since(self, before: Self) -> Load {
        let all = self.all - before.all;
        let share = |ticks: f64| ticks / all.max(1.0);
        Load { busy: share(all - (self.idle - before.idle)), stolen: share(self.stolen - before.stolen) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hub_gets_quiet_cores_and_one_with_most_interrupts_is_spared() {
        let table = |disk: &str| {
            format!("  CPU0 CPU1 CPU4\n 24: {disk} virtio1-req.0\n 25: 9 9 9 eth0\nLOC: 900 1 1 timer\n")
        };
        let ordered = |table: &str, count: usize| {
            let mut cores = (0..count).collect();
            order_by_quiet(&mut cores, &interrupts(table));
            cores
        };
        assert_eq!(ordered(&table("0 0 500"), 9), [0, 1, 2, 3, 5, 6, 7, 8]);
        assert_eq!(ordered(&table("0 0 500"), 8), [4, 0, 1, 2, 3, 5, 6, 7]);
        assert_eq!(ordered(&table("200 200 200"), 9), [0, 1, 4, 2, 3, 5, 6, 7, 8]);
        assert_eq!(ordered("", 3), [0, 1, 2]);
    }

    #[test]
    fn a_spinning_hub_never_shares_a_core_with_the_nodes() {
        for count in 1..=96 {
            let cores = Cores::of((0..count).collect(), count, Pace::Exact, Couriers::ForReads(20_000.0));
            assert_eq!(cores.spin, count >= FEWEST_TO_RESERVE);
            if cores.spin {
                assert!(cores.nodes.len() > cores.hub.len());
                let last = cores.of_hub_thread(cores.couriers);
                assert!(!cores.nodes.contains(&cores.of_hub_thread(0)[0]) && last == [count - 1]);
            }
        }
    }
}
