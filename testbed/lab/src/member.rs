//! One member's host, and the process that runs on it.

use std::fs::DirEntry;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::{Child, ExitStatus};
use std::time::Duration;

use evencast_netns::{self as sys, Namespace};

use crate::host::Cue;

pub(crate) struct Member {
    pub namespace: Namespace,
    pub cue: Cue,
    process: Option<Child>,
    /// Its directory of threads had this many links when they were last taken: one for each, and two.
    ranked_links: u64,
    /// What its earlier processes used.
    cpu_before: Duration,
}

impl Member {
    pub fn new(namespace: Namespace, cue: Cue) -> Self {
        Self { namespace, cue, process: None, ranked_links: 0, cpu_before: Duration::ZERO }
    }

    pub fn adopt(&mut self, process: Child) {
        self.process = Some(process);
        self.ranked_links = 0;
        self.tell();
    }

    pub fn process(&self) -> Option<&Child> {
        self.process.as_ref()
    }

    /// Passes on the cue. A process that has died is found by [`Self::take_exit`], and a foreign peer
    /// has no pipe.
    pub fn tell(&mut self) {
        if let Some(pipe) = self.process.as_mut().and_then(|process| process.stdin.as_mut()) {
            let line = serde_json::to_string(&self.cue).expect("a cue is plain data") + "\n";
            let _ = pipe.write_all(line.as_bytes());
        }
    }

    /// Starts a kill -9, which [`Self::kill`] finishes.
    pub fn signal_kill(&mut self) {
        self.process.iter_mut().for_each(|process| drop(process.kill()));
    }

    pub fn kill(&mut self) {
        self.cpu_before = self.cpu_time();
        self.signal_kill();
        self.process.take().iter_mut().for_each(|process| drop(process.wait()));
    }

    /// How the process ended, if it has ended by itself since the last call.
    pub fn take_exit(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }

    /// The daemon's threads and their names, once it has started, and again whenever their number has changed.
    pub fn take_threads(&mut self) -> Vec<(u32, String)> {
        let Some(tasks) = self.process().map(|it| format!("/proc/{}/task", it.id())) else {
            return Vec::new();
        };
        let links = std::fs::metadata(&tasks).map_or(0, |tasks| tasks.nlink());
        if links == self.ranked_links {
            return Vec::new();
        }
        let threads = threads_in(&tasks);
        if threads.iter().filter(|(_, name)| name == "evencast-core").count() != 1 {
            return Vec::new();
        }
        self.ranked_links = links;
        threads
    }

    pub fn cpu_time(&self) -> Duration {
        self.cpu_before
            + self.process().and_then(|process| sys::cpu_time(process.id()).ok()).unwrap_or_default()
    }

    pub fn resident_bytes(&self) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process()?.id())).ok()?;
        let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?.trim().strip_suffix(" kB")?;
        Some(kib.parse::<u64>().ok()? * 1024)
    }
}

/// The ids and names in a process's `task` directory.
fn threads_in(tasks: &str) -> Vec<(u32, String)> {
    let named = |thread: DirEntry| {
        let name = std::fs::read_to_string(thread.path().join("comm")).ok()?;
        Some((thread.file_name().to_str()?.parse().ok()?, name.trim().to_owned()))
    };
    std::fs::read_dir(tasks).into_iter().flatten().flatten().filter_map(named).collect()
}
