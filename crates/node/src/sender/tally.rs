//! What the sending threads have done.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::outlet::{Fate, Flushed};

/// The upper bounds of the lateness histogram's buckets. One more holds the rest.
pub const LATENESS_BOUNDS_US: [u64; 9] = [10, 25, 50, 100, 250, 500, 1_000, 5_000, 25_000];
/// A burst is late if any timed copy left this long after its booked time, or never.
pub const LATE_BURST: Duration = Duration::from_micros(250);

const BUCKETS: usize = LATENESS_BOUNDS_US.len() + 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderCounters {
    pub bursts: u64,
    pub late_bursts: u64,
    /// Their first copy could not leave on time, so they were moved whole.
    pub postponed_bursts: u64,
    pub copies_by_xdp: u64,
    pub copies_by_link: u64,
    pub copies_by_udp: u64,
    /// Of those by UDP, the ones that a quicker way had refused.
    pub copies_diverted: u64,
    pub copies_refused_by_kernel: u64,
    /// How often copies were seen to wait for the link, for a millisecond or more.
    #[serde(default)]
    pub link_queues: u64,
}

/// How long after its booked time each timed copy's system call returned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness {
    /// In each bucket of `LATENESS_BOUNDS_US`.
    pub copies: [u64; BUCKETS],
    pub sum_ns: u64,
}

/// One thread's. Only that thread writes it.
#[derive(Default)]
#[repr(align(128))]
pub struct Tally {
    bursts: AtomicU64,
    late_bursts: AtomicU64,
    postponed_bursts: AtomicU64,
    by_queue: AtomicU64,
    by_link: AtomicU64,
    by_udp: AtomicU64,
    diverted: AtomicU64,
    refused: AtomicU64,
    lateness: [AtomicU64; BUCKETS],
    lateness_ns: AtomicU64,
    /// A running median of what a copy has cost in full groups. Zero until there has been one.
    copy_ns: AtomicU64,
    link_queues: AtomicU64,
}

fn add(counter: &AtomicU64, amount: usize) {
    counter.store(counter.load(Ordering::Relaxed) + amount as u64, Ordering::Relaxed);
}

impl Tally {
    pub fn note_flush(&self, flushed: &Flushed) {
        for &fate in &flushed.fates[..flushed.count] {
            add(&self.diverted, usize::from(fate == Fate::Diverted));
            let counter = match fate {
                Fate::ByQueue => &self.by_queue,
                Fate::ByLink => &self.by_link,
                Fate::ByUdp | Fate::ByRaw | Fate::Diverted => &self.by_udp,
                Fate::Refused => &self.refused,
            };
            add(counter, 1);
        }
    }

    pub fn note_copy(&self, late: Duration) {
        let late_ns = late.as_nanos() as u64;
        add(&self.lateness[LATENESS_BOUNDS_US.partition_point(|bound| bound * 1000 < late_ns)], 1);
        add(&self.lateness_ns, late_ns as usize);
    }

    /// It moves a little towards each sample, however far off that is, so a stall does not count for much.
    pub fn note_cost(&self, per_copy: Duration, expected_ns: u32) {
        let old = self.copy_ns().unwrap_or(expected_ns.into());
        let step = old / 64 + 1;
        self.copy_ns
            .store((per_copy.as_nanos() as u64).clamp(old - step, old + step).max(1), Ordering::Relaxed);
    }

    pub fn copy_ns(&self) -> Option<u64> {
        Some(self.copy_ns.load(Ordering::Relaxed)).filter(|&ns| ns > 0)
    }

    pub fn note_link_queue(&self) {
        add(&self.link_queues, 1);
    }

    pub fn note_burst(&self, worst_late: Duration, is_postponed: bool) {
        add(&self.postponed_bursts, is_postponed.into());
        add(&self.bursts, 1);
        add(&self.late_bursts, usize::from(worst_late > LATE_BURST));
    }

    pub fn add_to(&self, counters: &mut SenderCounters, lateness: &mut Lateness) {
        let read = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        counters.bursts += read(&self.bursts);
        counters.late_bursts += read(&self.late_bursts);
        counters.postponed_bursts += read(&self.postponed_bursts);
        counters.copies_by_xdp += read(&self.by_queue);
        counters.copies_by_link += read(&self.by_link);
        counters.copies_by_udp += read(&self.by_udp);
        counters.copies_diverted += read(&self.diverted);
        counters.copies_refused_by_kernel += read(&self.refused);
        counters.link_queues += read(&self.link_queues);
        lateness.sum_ns += read(&self.lateness_ns);
        for (sum, bucket) in lateness.copies.iter_mut().zip(&self.lateness) {
            *sum += read(bucket);
        }
    }
}
