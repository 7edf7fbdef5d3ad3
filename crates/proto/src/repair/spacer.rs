//! Lets the datagrams of answers out one at a time, for peers whose ports drop bursts.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

/// A thread that wakes late sends at most this many more to make up for it.
const MOST_OWED: u32 = 3;
/// As many as two rounds ask for.
const MOST_PARKED: usize = 256;

struct Line<A> {
    /// One turn's worth, since the peer's answers are parked until these have left.
    datagrams: VecDeque<Bytes>,
    gap: Duration,
    parked: Vec<A>,
}

/// `A` is an answer that has more to send.
pub(super) struct Spacer<A> {
    lines: FxHashMap<NodeId, Line<A>>,
    /// One for each line.
    due: BTreeSet<(Instant, NodeId)>,
}

impl<A> Default for Spacer<A> {
    fn default() -> Self {
        Self { lines: FxHashMap::default(), due: BTreeSet::new() }
    }
}

impl<A> Spacer<A> {
    pub fn is_busy(&self, to: NodeId) -> bool {
        self.lines.contains_key(&to)
    }

    /// `to`'s line must not be busy.
    pub fn send(&mut self, now: Instant, to: NodeId, gap: Duration, datagrams: VecDeque<Bytes>) {
        self.lines.insert(to, Line { datagrams, gap, parked: Vec::new() });
        self.due.insert((now, to));
    }

    /// Keeps `answer` until `to`'s busy line is free. One that finds no room is asked for again.
    pub fn park(&mut self, to: NodeId, answer: A) {
        if let Some(line) = self.lines.get_mut(&to).filter(|line| line.parked.len() < MOST_PARKED) {
            line.parked.push(answer);
        }
    }

    pub fn retain(&mut self, to: NodeId, keep: impl FnMut(&A) -> bool) {
        if let Some(line) = self.lines.get_mut(&to) {
            line.parked.retain(keep);
        }
    }

    pub fn timeout(&self) -> Instant {
        self.due.first().map_or(Instant::NEVER, |&(at, _)| at)
    }

    /// Moves the datagrams that are due to `outbox`, and returns the answers that may go on.
    pub fn release(&mut self, now: Instant, outbox: &mut VecDeque<(NodeId, Bytes)>) -> Vec<(NodeId, A)> {
        let mut freed = Vec::new();
        while self.timeout() <= now
            && let Some((at, to)) = self.due.pop_first()
        {
            let line = self.lines.get_mut(&to).expect("only a line is due");
            if let Some(datagram) = line.datagrams.pop_front() {
                outbox.push_back((to, datagram));
                self.due.insert((at.max(now - MOST_OWED * line.gap) + line.gap, to));
            } else {
                freed.extend(line.parked.drain(..).map(|answer| (to, answer)));
                self.lines.remove(&to);
            }
        }
        freed
    }
}
