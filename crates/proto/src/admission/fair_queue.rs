//! A queue for each peer, in which whoever has been served least goes first.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use evencast_types::NodeId;
use rustc_hash::FxHashMap;

/// How far a peer that has asked for little stays ahead of those that ask without end.
const HEAD_START: Duration = Duration::from_millis(25);
/// Twice the holes that a peer asks for in one round.
const MOST_EACH: usize = 256;

struct Line<T> {
    served: Duration,
    jobs: VecDeque<T>,
}

pub(crate) struct FairQueue<T> {
    lines: FxHashMap<NodeId, Line<T>>,
    /// The lines that hold a job.
    turns: BTreeSet<(Duration, NodeId)>,
    /// No peer counts as served less than this, so none can save up more than a head start.
    least: Duration,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { lines: FxHashMap::default(), turns: BTreeSet::new(), least: Duration::ZERO }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn waiting_peers(&self) -> usize {
        self.turns.len()
    }

    /// Whether a job of `peer` would go before all that wait.
    pub fn would_lead(&self, peer: NodeId) -> bool {
        let served = self.lines.get(&peer).map_or(self.least, |line| line.served.max(self.least));
        self.turns.first().is_none_or(|&(first, id)| served < first || (id == peer && self.turns.len() == 1))
    }

    /// Drops the job if the peer's line is full.
    pub fn push(&mut self, peer: NodeId, job: T) {
        self.edit(peer, |line| line.jobs.extend((line.jobs.len() < MOST_EACH).then_some(job)));
    }

    pub fn retain(&mut self, peer: NodeId, keep: impl FnMut(&T) -> bool) {
        self.edit(peer, |line| line.jobs.retain(keep));
    }

    pub fn pop(&mut self) -> Option<(NodeId, T)> {
        let &(served, peer) = self.turns.first()?;
        self.least = self.least.max(served.saturating_sub(HEAD_START));
        Some((peer, self.edit(peer, |line| line.jobs.pop_front())?))
    }

    pub fn charge(&mut self, peer: NodeId, work: Duration) {
        let served = self.edit(peer, |line| {
            line.served += work;
            line.served
        });
        // What a peer got while nobody else wanted any is not held against it for long.
        if self.turns.is_empty() {
            self.least = self.least.max(served.saturating_sub(HEAD_START));
        }
    }

    fn edit<R>(&mut self, peer: NodeId, change: impl FnOnce(&mut Line<T>) -> R) -> R {
        let line = self.lines.entry(peer).or_insert(Line { served: Duration::ZERO, jobs: VecDeque::new() });
        self.turns.remove(&(line.served, peer));
        line.served = line.served.max(self.least);
        let outcome = change(line);
        if line.jobs.is_empty() {
            line.jobs.shrink_to_fit();
        } else {
            self.turns.insert((line.served, peer));
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_micros(100);

    /// Serves one slice of a job that never ends.
    fn serve(queue: &mut FairQueue<()>) -> u16 {
        let (peer, ()) = queue.pop().unwrap();
        queue.push(peer, ());
        queue.charge(peer, SLICE);
        peer.0
    }

    #[test]
    fn a_newcomer_goes_first_for_a_head_start_and_then_takes_turns() {
        let mut queue = FairQueue::default();
        (1..=9).for_each(|peer| (0..1000).for_each(|_| queue.push(NodeId(peer), ())));
        (0..9000).for_each(|_| _ = serve(&mut queue));
        assert!(queue.would_lead(NodeId(0)) && !queue.would_lead(NodeId(9)));
        queue.push(NodeId(0), ());
        assert!((0..250).all(|_| serve(&mut queue) == 0));
        assert!((99..=102).contains(&(0..1000).filter(|_| serve(&mut queue) == 0).count()));
        assert!(queue.lines.values().all(|line| line.jobs.len() <= MOST_EACH));
    }
}
