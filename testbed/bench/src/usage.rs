//! What the subject has used so far, by the kernel's account.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use evencast_sys::host::clock;
use evencast_types::Instant;

use crate::capture::Traffic;
use crate::peers::Peers;

pub struct Usage {
    pub at: Instant,
    pub cpu: Duration,
    /// By thread name.
    pub thread_cpu: BTreeMap<String, Duration>,
    /// How often each has been given a core.
    pub thread_turns: BTreeMap<String, u64>,
    pub core_thread: Scheduling,
    pub disk_bytes: u64,
    pub packets_in: u64,
    pub peak_memory_kib: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub packets_out: u64,
}

/// What the scheduler has done to one thread.
#[derive(Clone, Copy, Default)]
pub struct Scheduling {
    pub moves: u64,
    pub preemptions: u64,
    /// Ready to run, and not on a core.
    pub waited: Duration,
}

impl Usage {
    pub fn read(pid: u32, peers: &Peers<'_>, sent: &Traffic) -> anyhow::Result<Self> {
        let (mut thread_cpu, mut thread_turns) = (BTreeMap::new(), BTreeMap::new());
        let mut core_thread = Scheduling::default();
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = thread?.path();
            let read = |name| fs::read_to_string(thread.join(name)).ok();
            // A short-lived thread may end between the listing and the reading.
            let numbers = |it: String| it.split_whitespace().filter_map(first_number).collect::<Vec<_>>();
            if let (Some(name), Some(&[ns, waited_ns, turns])) =
                (read("comm"), read("schedstat").map(numbers).as_deref())
            {
                *thread_turns.entry(name.trim().to_owned()).or_default() += turns;
                *thread_cpu.entry(name.trim().to_owned()).or_default() += Duration::from_nanos(ns);
                if name.trim() == "evencast-core" {
                    let text = read("sched").unwrap_or_default();
                    let count = |name| first_number(text.split_once(name)?.1.split_once(':')?.1);
                    core_thread = Scheduling {
                        moves: count("se.nr_migrations").unwrap_or(0),
                        preemptions: count("nr_involuntary_switches").unwrap_or(0),
                        waited: Duration::from_nanos(waited_ns),
                    };
                }
            }
        }
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let peak = status.lines().find_map(|line| first_number(line.strip_prefix("VmHWM:")?));
        let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        Ok(Self {
            thread_turns,
            core_thread,
            disk_bytes: io.lines().find_map(|it| first_number(it.strip_prefix("write_bytes:")?)).unwrap_or(0),
            packets_in: peers.packets_sent.load(Ordering::Relaxed),
            at: clock::mono(),
            cpu: evencast_netns::cpu_time(pid)?,
            thread_cpu,
            peak_memory_kib: peak.context("the node has stopped")?,
            bytes_in: peers.bytes_sent.load(Ordering::Relaxed),
            bytes_out: sent.bytes.load(Ordering::Relaxed),
            packets_out: sent.packets.load(Ordering::Relaxed),
        })
    }
}

fn first_number(text: &str) -> Option<u64> {
    text.split_whitespace().next()?.parse().ok()
}
