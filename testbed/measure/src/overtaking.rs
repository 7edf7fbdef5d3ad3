//! How often honest peers read a colluder's order before an honest one that came first.

use evencast_types::{Instant, NodeId};

use crate::batch::{Assessed, nanos, node};
use crate::input::{Peer, Truth};
use crate::quantiles::{INFINITE, share};

/// Comparing batches takes their reads, so only the run's first batches are kept.
const KEPT_READS: usize = 16_000_000;

/// How many honest peers would read a reaction first, if the coalition's earliest reader sent one at
/// once and did not hold it. No real reaction can be quicker.
pub(crate) fn by_unheld_reaction(peers: &[Peer], times: &[i64], counted: &[bool], truth: &dyn Truth) -> u64 {
    let colluders = (0..peers.len()).filter(|&index| peers[index].colluder && times[index] != INFINITE);
    let Some(first) = colluders.min_by_key(|&index| times[index]) else { return 0 };
    let overtaken = |&index: &usize| {
        counted[index] && times[first] + nanos(truth.one_way(node(first), node(index))) < times[index]
    };
    (0..peers.len()).filter(overtaken).count() as u64
}

struct Kept {
    publisher: NodeId,
    /// Of an honest batch's last order, or a colluder's first.
    submitted: Instant,
    times: Vec<i64>,
    counted: Vec<bool>,
}

#[derive(Default)]
pub(crate) struct Race {
    honest: Vec<Kept>,
    colluding: Vec<Kept>,
}

impl Race {
    pub fn keep(&mut self, batch: &Assessed, from_colluder: bool) {
        let reads = &batch.reads;
        if (self.honest.len() + self.colluding.len()) * reads.by_node.len() > KEPT_READS {
            return;
        }
        let (kept, submitted) = match from_colluder {
            true => (&mut self.colluding, reads.submitted.iter().min()),
            false => (&mut self.honest, reads.submitted.iter().max()),
        };
        if let Some(&submitted) = submitted {
            let (publisher, times, counted) = (reads.publisher, reads.times(), batch.counted.clone());
            kept.push(Kept { publisher, submitted, times, counted });
        }
    }

    /// Each colluder's batch is taken as a reaction to the last honest batch that it had read.
    pub fn reactions(&self) -> Option<f64> {
        self.share_overtaken(|honest, colluding| honest.times[colluding.publisher.index()])
    }

    /// Each colluder's batch is held against the last honest batch that was submitted before it.
    pub fn earlier_orders(&self) -> Option<f64> {
        self.share_overtaken(|honest, _| honest.submitted.as_nanos() as i64)
    }

    fn share_overtaken(&self, known_at: impl Fn(&Kept, &Kept) -> i64) -> Option<f64> {
        const MOST_RACES: usize = 2000;
        let (mut overtaken, mut peers) = (0, 0);
        for colluding in self.colluding.iter().step_by(self.colluding.len().div_ceil(MOST_RACES).max(1)) {
            let known = self.honest.iter().map(|honest| (known_at(honest, colluding), honest));
            let before = known.filter(|(at, _)| *at <= colluding.submitted.as_nanos() as i64);
            let Some((_, honest)) = before.max_by_key(|(at, _)| *at) else { continue };
            for index in
                (0..honest.times.len()).filter(|&index| honest.counted[index] && colluding.counted[index])
            {
                peers += 1;
                overtaken += u64::from(colluding.times[index] < honest.times[index]);
            }
        }
        (peers > 0).then(|| share(overtaken, peers))
    }
}
