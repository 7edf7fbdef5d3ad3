//! An estimator that measures nothing, for baselines, benchmarks and tests.

use std::sync::Arc;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};

use crate::{Estimator, Output, ProbeId, Readiness, Verdict};

pub enum FixedDelays {
    /// An ordinary broadcast, in which near peers hear first.
    Zero,
    /// Each peer's one-way delay, in order of id.
    ByPeer(Vec<Duration>),
}

impl Estimator for FixedDelays {
    fn set_roster(&mut self, _now: Instant, _roster: Arc<Roster>) {}

    fn handle_icmp(&mut self, _arrived: Instant, _packet: &[u8]) {}

    fn handle_probe_sent(&mut self, _id: ProbeId, _left: Instant) {}

    fn handle_timeout(&mut self, _now: Instant) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_output(&mut self) -> Option<Output> {
        None
    }

    fn one_way(&self, peer: NodeId) -> Option<Duration> {
        match self {
            Self::Zero => Some(Duration::ZERO),
            Self::ByPeer(delays) => delays.get(peer.index()).copied(),
        }
    }

    fn revision(&self) -> u64 {
        0
    }

    fn readiness(&self) -> Readiness {
        Readiness::Fair
    }

    fn verdict(&self, peer: NodeId) -> Verdict {
        let one_way_us = self.one_way(peer).map(|delay| delay.as_micros() as u64);
        Verdict { one_way_us, evidence: "nothing is measured".into(), ..Verdict::default() }
    }
}
