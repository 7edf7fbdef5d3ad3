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
    pub peak_memory_kib: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub packets_out: u64,
}

impl Usage {
    pub fn read(pid: u32, peers: &Peers<'_>, sent: &Traffic) -> anyhow::Result<Self> {
        let mut thread_cpu = BTreeMap::new();
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = thread?.path();
            let read = |name| fs::read_to_string(thread.join(name)).ok();
            // A short-lived thread may end between the listing and the reading.
            if let (Some(name), Some(ns)) =
                (read("comm"), read("schedstat").as_deref().and_then(first_number))
            {
                *thread_cpu.entry(name.trim().to_owned()).or_default() += Duration::from_nanos(ns);
            }
        }
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let peak = status.lines().find_map(|line| first_number(line.strip_prefix("VmHWM:")?));
        Ok(Self {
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
