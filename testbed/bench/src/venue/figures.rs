//! What each real daemon did while the orders flowed.

use std::collections::BTreeMap;
use std::fmt;

use evencast_node::status::{Status, TimeToFinal};
use serde::Serialize;

use crate::usage::Usage;

pub(super) struct Reading {
    pub usage: Usage,
    pub status: Status,
}

#[derive(Serialize)]
pub struct Figures {
    pub daemons: Vec<Daemon>,
    pub orders: usize,
    /// This and the next two are by the last daemon's tape.
    pub untaped: usize,
    pub late: usize,
    pub wrong: u64,
    /// Daemons that lack the last block that was read there, or have another.
    pub other_tapes: usize,
    /// How late this process was with its latest packet, and how many it lost. Both are its own failures.
    pub script_late_ms: u128,
    pub lost_here: u64,
}

impl Figures {
    /// Whether every daemon has one tape with every order, however slowly.
    pub fn is_correct(&self) -> bool {
        (self.untaped, self.wrong, self.other_tapes) == (0, 0, 0)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { daemons, orders, untaped, late, wrong, other_tapes, script_late_ms, lost_here } = self;
        for daemon in daemons {
            writeln!(f, "{daemon}")?;
        }
        writeln!(
            f,
            "The benchmark itself was up to {script_late_ms} ms late, and lost {lost_here} packets.\n"
        )?;
        for (name, is_clerk) in [("clerks", true), ("members", false)] {
            let kind = || daemons.iter().filter(|it| it.is_clerk == is_clerk);
            let most = |figure: &dyn Fn(&Daemon) -> f64| kind().map(figure).fold(0.0, f64::max);
            if kind().next().is_some() {
                let tape_thread = most(&|it| it.threads.get("tape").copied().unwrap_or_default());
                write!(
                    f,
                    "{name}, at worst: {:.2} cores ({tape_thread:.2} tape thread), ",
                    most(&|it| it.cores)
                )?;
                writeln!(
                    f,
                    "{:.1} MB/s to disk, 99% final within {} ms",
                    most(&|it| it.written_mb_s),
                    most(&|it| it.final_ms[1])
                )?;
            }
        }
        writeln!(
            f,
            "{orders} orders: {untaped} not on the tape, {wrong} wrong; {other_tapes} daemons have another tape"
        )?;
        write!(f, "late: {late} orders, {:.3}%", 100.0 * *late as f64 / (*orders).max(1) as f64)
    }
}

#[derive(Serialize)]
pub struct Daemon {
    pub id: u16,
    pub is_clerk: bool,
    pub cores: f64,
    pub threads: BTreeMap<String, f64>,
    pub peak_memory_mib: u64,
    /// Each second, in and out.
    pub datagrams: [f64; 2],
    pub mbit_s: [f64; 2],
    pub tape_kb_s: [f64; 2],
    pub written_mb_s: f64,
    /// From an order's instant until its block is here: the mean, and the bound of the bucket that holds the p99.
    pub final_ms: [f64; 2],
    pub longest_lag_ms: u64,
    /// By the kernel, or in a backlog.
    pub dropped: u64,
}

impl Daemon {
    pub(super) fn between(then: &Reading, now: &Reading, longest_lag_ms: u64) -> Self {
        let seconds = (now.usage.at - then.usage.at).as_secs_f64();
        let rate = |total: &dyn Fn(&Reading) -> u64| (total(now) - total(then)) as f64 / seconds;
        let cores = |name: &String| {
            rate(&|it| it.usage.thread_cpu.get(name).map_or(0, |it| it.as_nanos() as u64)) / 1e9
        };
        let [finals, before] = [now, then].map(|it| &it.status.tape.time_to_final);
        let orders = Vec::from_iter(finals.orders.iter().zip(before.orders).map(|(now, then)| now - then));
        let total: u64 = orders.iter().sum();
        let p99 = (0..orders.len()).find(|&at| orders[..=at].iter().sum::<u64>() * 100 >= total * 99);
        let bound = p99.and_then(|at| TimeToFinal::BOUNDS_MS.get(at)).map_or(f64::INFINITY, |&ms| ms.into());
        let dropped = |it: &Reading| {
            it.status.totals.sockets.datagrams_dropped_by_kernel
                + it.status.totals.protocol.dropped_in_backlog
        };
        Self {
            id: now.status.node.0,
            is_clerk: now.status.tape.clerk.is_some(),
            cores: rate(&|it| it.usage.cpu.as_nanos() as u64) / 1e9,
            threads: now.usage.thread_cpu.keys().map(|name| (name.clone(), cores(name))).collect(),
            peak_memory_mib: now.usage.peak_memory_kib / 1024,
            datagrams: [
                rate(&|it| it.status.totals.sockets.datagrams_received),
                rate(&|it| it.usage.packets_out),
            ],
            mbit_s: [rate(&|it| it.usage.bytes_in), rate(&|it| it.usage.bytes_out)].map(|it| it * 8e-6),
            tape_kb_s: [rate(&|it| it.status.tape.bytes_received), rate(&|it| it.status.tape.bytes_sent)]
                .map(|it| it / 1e3),
            written_mb_s: rate(&|it| it.usage.disk_bytes) / 1e6,
            final_ms: [(finals.sum_s - before.sum_s) * 1e3 / total as f64, bound],
            longest_lag_ms,
            dropped: dropped(now) - dropped(then),
        }
    }
}

impl fmt::Display for Daemon {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, cores, datagrams, mbit_s, tape_kb_s, final_ms, longest_lag_ms, .. } = self;
        write!(f, "{} {id}: {cores:.2} cores (", if self.is_clerk { "clerk" } else { "member" })?;
        let busy = self.threads.iter().filter(|it| *it.1 >= 0.002);
        write!(f, "{}", Vec::from_iter(busy.map(|(name, cores)| format!("{name} {cores:.3}"))).join(", "))?;
        writeln!(f, "), {} MiB, writes {:.1} MB/s", self.peak_memory_mib, self.written_mb_s)?;
        writeln!(
            f,
            "  in and out: {datagrams:.0?} datagrams/s, {mbit_s:.1?} Mbit/s, of the tape {tape_kb_s:.0?} KB/s"
        )?;
        write!(f, "  final in {:.0} ms on average, 99% within {} ms", final_ms[0], final_ms[1])?;
        write!(f, "; at most {longest_lag_ms} ms behind; {} datagrams dropped", self.dropped)
    }
}
