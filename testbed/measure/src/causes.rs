//! Shares out the difference between a batch's head start and its floor.
//!
//! Starting from the ideal sender's reads, one cause after another is let in, until the reads are the
//! real ones. What each step adds is that cause's. Causes hide one another, so each batch takes them in
//! a different order, and the mean over batches is the Shapley value.

use crate::batch::{extremes, hash, nanos};
use crate::input::{Peer, Reads};
use crate::quantiles::{INFINITE, percentile};

const ACCESS: usize = 0;
const MISHAP: usize = 1;
const SENDER: usize = 2;
const ALWAYS: [&str; 3] =
    ["access links", "lost and queued copies", "sending, and estimates of ordinary peers"];

pub(crate) struct Causes {
    pub names: Vec<String>,
    /// The cause that takes what is left of each peer's error.
    of_peer: Vec<usize>,
}

pub(crate) struct Compared<'a> {
    pub reads: &'a Reads,
    pub times: &'a [i64],
    pub ideal: &'a [i64],
    pub counted: &'a [bool],
}

impl Causes {
    pub fn new(peers: &[Peer]) -> Self {
        let mut names = ALWAYS.map(String::from).to_vec();
        let mut index_of = |name: &str| {
            names.iter().position(|known| known == name).unwrap_or_else(|| {
                names.push(name.into());
                names.len() - 1
            })
        };
        let mut cause = |peer: &Peer| match (&peer.obstacle, peer.colluder) {
            (_, true) => index_of("colluders"),
            (Some(obstacle), false) => index_of(obstacle),
            (None, false) => SENDER,
        };
        let of_peer = peers.iter().map(&mut cause).collect();
        Self { names, of_peer }
    }

    /// What each cause adds, in nanoseconds. The sum is the head start minus the floor.
    pub fn apportion(&self, peers: &[Peer], batch: &Compared, key: u64) -> Vec<i64> {
        let Compared { reads, times, ideal, counted } = *batch;
        if extremes(times, counted).1 == INFINITE {
            return Vec::new();
        }
        // The ideal reads count from an instant that only the publisher knows. The typical peer gives it.
        let unexplained = |index: usize| times[index] - ideal[index] - nanos(peers[index].access);
        let read = (0..times.len()).filter(|&index| counted[index] && times[index] != INFINITE);
        let instant = percentile(&mut read.map(unexplained).collect::<Vec<_>>(), 500);

        let mut order: Vec<_> = (0..self.names.len()).collect();
        order.sort_by_key(|&cause| hash((key, cause)));
        let mut so_far = ideal.to_vec();
        let head_start = |so_far: &[i64]| {
            let (earliest, late) = extremes(so_far, counted);
            late - earliest
        };
        let mut before = head_start(&so_far);
        let mut added = vec![0; self.names.len()];
        for cause in order {
            for (index, time) in so_far.iter_mut().enumerate().filter(|(_, time)| **time != INFINITE) {
                let own_cause =
                    if reads.by_node[index].mishap.is_some() { MISHAP } else { self.of_peer[index] };
                if cause == ACCESS {
                    *time += nanos(peers[index].access);
                } else if cause == own_cause {
                    *time = if times[index] == INFINITE {
                        INFINITE
                    } else {
                        *time + unexplained(index) - instant
                    };
                }
            }
            let after = head_start(&so_far);
            added[cause] = after - before;
            before = after;
        }
        added
    }
}
