//! How the threads of the daemons and of the lab spend their time, as `/proc` tells it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Seconds, summed over threads.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Spent {
    pub lived: f64,
    pub ran: f64,
    /// Runnable, but without a core.
    pub queued: f64,
    /// In an uninterruptible sleep, which is nearly always for a disk. This one is sampled.
    pub on_disk: f64,
    /// The timer's ticks, which split `ran`.
    pub user_ticks: f64,
    pub kernel_ticks: f64,
    /// How often a thread was given a core.
    pub turns: f64,
}

impl Spent {
    pub fn add(&mut self, other: &Self, times: f64) {
        self.lived += other.lived * times;
        self.ran += other.ran * times;
        self.queued += other.queued * times;
        self.on_disk += other.on_disk * times;
        self.user_ticks += other.user_ticks * times;
        self.kernel_ticks += other.kernel_ticks * times;
        self.turns += other.turns * times;
    }
}

pub(super) type ByKind = BTreeMap<String, Spent>;

pub(super) struct Threads {
    /// The daemons' processes.
    pub daemons: Vec<u32>,
    pub by_kind: ByKind,
    /// Each thread's own counts at the last look.
    counts: FxHashMap<u32, Spent>,
    looked_at: Instant,
}

impl Threads {
    pub fn new() -> Self {
        let (by_kind, counts) = Default::default();
        let mut threads = Self { daemons: Vec::new(), by_kind, counts, looked_at: Instant::now() };
        threads.look();
        threads.by_kind.clear();
        threads
    }

    /// Adds what each thread has done since the last look.
    pub fn look(&mut self) {
        let lived = std::mem::replace(&mut self.looked_at, Instant::now()).elapsed().as_secs_f64();
        let before = std::mem::take(&mut self.counts);
        self.daemons.retain(|process| Path::new(&format!("/proc/{process}")).exists());
        for process in self.daemons.iter().copied().chain([std::process::id()]) {
            for entry in std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
                let read = |file| std::fs::read_to_string(entry.path().join(file)).unwrap_or_default();
                let (stat, schedstat) = (read("stat"), read("schedstat"));
                let Some((id, name, is_on_disk, counts)) = parse(&stat, &schedstat) else { continue };
                let spent = self.by_kind.entry(kind(name, process == std::process::id())).or_default();
                spent.add(&Spent { lived, on_disk: if is_on_disk { lived } else { 0.0 }, ..counts }, 1.0);
                spent.add(&before.get(&id).copied().unwrap_or_default(), -1.0);
                self.counts.insert(id, counts);
            }
        }
    }
}

fn parse<'a>(stat: &'a str, schedstat: &str) -> Option<(u32, &'a str, bool, Spent)> {
    let (id, rest) = stat.split_once(" (")?;
    let (name, rest) = rest.rsplit_once(") ")?;
    let column = |line: &str, index| line.split_whitespace().nth(index)?.parse::<f64>().ok();
    let counts = Spent {
        ran: column(schedstat, 0)? / 1e9,
        queued: column(schedstat, 1)? / 1e9,
        turns: column(schedstat, 2)?,
        user_ticks: column(rest, 11)?,
        kernel_ticks: column(rest, 12)?,
        ..Spent::default()
    };
    Some((id.parse().ok()?, name, rest.starts_with('D'), counts))
}

/// Threads of one job differ only in a number. Those that have no name of their own have the program's.
fn kind(name: &str, is_lab: bool) -> String {
    let name = name.trim_end_matches(|it: char| it.is_ascii_digit());
    match is_lab {
        true => format!("lab: {}", name.strip_prefix("lab-").unwrap_or("other")),
        false => name.strip_prefix("evencast-").unwrap_or(name).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_counts_are_read_whatever_its_name() {
        let stat = "77 (a) (b) D 1 2 3 4 5 6 7 8 9 10 30 12 0 0 20";
        let (id, name, is_on_disk, spent) = parse(stat, "500000000 250000000 9\n").unwrap();
        assert_eq!((id, name, is_on_disk), (77, "a) (b", true));
        let Spent { ran, queued, turns, user_ticks, kernel_ticks, .. } = spent;
        assert_eq!([ran, queued, turns, user_ticks, kernel_ticks], [0.5, 0.25, 9.0, 30.0, 12.0]);
        assert_eq!([kind("evencast-send1", false), kind("lab-router", true)], ["send", "lab: router"]);
    }
}
