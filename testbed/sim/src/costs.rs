//! What a node's host charges it: CPU, link, disk and stalls.

use evencast_netmodel::mix;
use evencast_proto::{INTAKE_DATAGRAMS, WireCosts};
use evencast_types::NodeId;
use serde::Serialize;

/// Every thread loses its core for `lasts_ns`, once at a random point in each `every_ns`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Stall {
    pub every_ns: u64,
    pub lasts_ns: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Costs {
    pub wire: WireCosts,
    /// The true rate of the link, if it is less than `wire` tells the node.
    pub shaper_mbit_s: Option<u32>,
    /// How many datagrams a sending thread has in hand when a stall catches it.
    pub in_hand: u32,
    /// A thread that has been idle sends late by this much on average: its timer, and its cold caches.
    pub cold_ns: u32,
    /// How long after a copy is due a second thread looks to see whether the first has stalled.
    pub watch_ns: u32,
    /// From a datagram's arrival, or a timer, until the core's thread is running.
    pub wake_ns: u32,
    /// These keep the core's thread busy. They delay the hand-over, but not the read, which is timed at the interface.
    pub receive_ns: u32,
    /// Sending a probe or an untimed datagram.
    pub untimed_ns: u32,
    /// Relaying a shard: what the core's thread pays to wake a forwarder, and that one for each datagram.
    pub fanout_ns: u32,
    pub forward_ns: u32,
    /// Checking a batch, logging it and writing it to a subscriber.
    pub check_batch_ns: u32,
    /// What is left of those two while datagrams wait, and other threads read and check them.
    pub helped_receive_percent: u32,
    pub helped_check_percent: u32,
    /// Planning a burst: for each timed copy, for each other datagram, and more for each distinct payload.
    pub plan_copy_ns: u32,
    pub plan_shard_ns: u32,
    pub plan_payload_ns: u32,
    /// Whether planning has a thread of its own.
    pub plans_apart: bool,
    /// The part of receiving that is paid on putting a datagram in the intake, even if it is then dropped.
    pub queue_ns: u32,
    /// How many datagrams can wait meanwhile.
    pub socket_datagrams: usize,
    /// A handshake message's share of agreeing a pair's key.
    pub hello_ns: u32,
    /// An fsync takes between these, and mostly near the first.
    pub sync_ns: (u32, u32),
    pub stalls: Vec<Stall>,
    /// This many nodes in a hundred have a slow core.
    pub slow_percent: u32,
    /// How many times longer a slow core takes over everything.
    pub slowdown: u32,
}

impl Costs {
    /// The daemon's, on the slower of the virtual machines that it was timed on, in a venue of `nodes`.
    pub fn measured(nodes: usize, link_mbit_s: u32) -> Self {
        // A small venue's waking is fitted to the lab's median head start at 100 nodes.
        let (threads, copy_ns, cold_ns) = if nodes >= 500 { (16, 3500, 12_000) } else { (1, 2200, 21_000) };
        // With helpers, a full core thread takes 3.0 us over a datagram and 3.7 over a one-order batch. A small venue has none.
        let (receive_ns, check_batch_ns, helped_receive_percent, helped_check_percent) =
            if threads > 1 { (6500, 16_200, 46, 23) } else { (9000, 15_000, 100, 100) };
        let stall =
            |every_us: u64, lasts_us: u64| Stall { every_ns: every_us * 1000, lasts_ns: lasts_us * 1000 };
        Self {
            wire: WireCosts { copy_ns, threads, link_mbit_s },
            shaper_mbit_s: None,
            in_hand: 8,
            cold_ns,
            watch_ns: 120_000,
            wake_ns: 30_000,
            hello_ns: 130_000,
            receive_ns,
            untimed_ns: 1550,
            fanout_ns: 10_000,
            forward_ns: 4500,
            check_batch_ns,
            helped_receive_percent,
            helped_check_percent,
            plan_copy_ns: 140,
            plan_shard_ns: 40,
            plan_payload_ns: 210,
            plans_apart: nodes >= 500,
            queue_ns: 1000,
            socket_datagrams: INTAKE_DATAGRAMS,
            sync_ns: (300_000, 1_800_000),
            // Fitted to the lateness of 500,000 sleeps that ended in a spin, with the worst stall ever seen.
            stalls: vec![
                stall(200_000, 230),
                stall(2_200_000, 1240),
                stall(24_000_000, 5500),
                stall(1_000_000_000, 14_000),
            ],
            slow_percent: 0,
            slowdown: 1,
        }
    }

    /// Slow nodes are spread evenly over the ids.
    pub fn slowdown_of(&self, node: NodeId) -> u32 {
        let is_slow = (u32::from(node.0) + 1) * self.slow_percent % 100 < self.slow_percent;
        if is_slow { self.slowdown } else { 1 }
    }

    pub(crate) fn sync_time_ns(&self, key: u64) -> u64 {
        let (least_ns, most_ns) = self.sync_ns;
        u64::from(least_ns) + (chance(key).powi(6) * f64::from(most_ns - least_ns)) as u64
    }

    pub(crate) fn cold_time_ns(&self, key: u64) -> u64 {
        (-chance(key).ln() * f64::from(self.cold_ns)) as u64
    }
}

/// Evenly above 0 and up to 1.
fn chance(key: u64) -> f64 {
    ((key >> 11) + 1) as f64 / (1u64 << 53) as f64
}

/// When one thread is stalled. It is a function of time, so that twin runs stall alike.
#[derive(Clone, Debug)]
pub(crate) struct Stalls {
    key: u64,
    /// A stretch that is known to be free of them.
    clear: std::ops::Range<u64>,
}

impl Stalls {
    pub fn new(key: u64) -> Self {
        Self { key, clear: 0..0 }
    }

    /// When the thread can next run, from `at_ns` on. Periods count from `origin_ns`.
    #[inline]
    pub fn resume(&mut self, kinds: &[Stall], origin_ns: u64, mut at_ns: u64) -> u64 {
        while !self.clear.contains(&at_ns) {
            let (mut resume_ns, mut clear_until_ns) = (at_ns, u64::MAX);
            for kind in kinds {
                let since_ns = at_ns.wrapping_sub(origin_ns);
                let (period, into_ns) = (since_ns / kind.every_ns, since_ns % kind.every_ns);
                let start_ns = mix(self.key ^ kind.every_ns, period) % (kind.every_ns - kind.lasts_ns);
                let end_ns = start_ns + kind.lasts_ns;
                if (start_ns..end_ns).contains(&into_ns) {
                    resume_ns = resume_ns.max(at_ns + end_ns - into_ns);
                }
                let next_ns = if into_ns < start_ns { start_ns } else { kind.every_ns };
                clear_until_ns = clear_until_ns.min(at_ns + next_ns - into_ns);
            }
            if resume_ns == at_ns {
                self.clear = at_ns..clear_until_ns;
            }
            at_ns = resume_ns;
        }
        at_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_stalled_for_the_stated_share_of_its_time() {
        let kinds = [Stall { every_ns: 1000, lasts_ns: 100 }];
        let mut stalls = Stalls::new(7);
        let waits: Vec<_> = (5000..105_000).map(|at_ns| stalls.resume(&kinds, 5000, at_ns) - at_ns).collect();
        assert_eq!(waits.iter().filter(|&&wait_ns| wait_ns > 0).count(), 10_000);
        assert_eq!(waits.iter().max(), Some(&100));
    }
}
