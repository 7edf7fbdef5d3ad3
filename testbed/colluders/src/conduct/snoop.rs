//! `early-repair`: asking, over and over, for whatever follows the newest batch of a busy publisher.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_proto::wire::{Fetch, Frame};
use evencast_proto::{Output, Suite};
use evencast_types::{Instant, NodeId, Sequence};

/// Far shorter than a batch is held, so every batch is asked for many times before it is due.
pub(super) const PERIOD: Duration = Duration::from_millis(10);
/// A publisher whose batches come further apart than this is not worth asking.
const BUSY: Duration = Duration::from_millis(500);
const PUBLISHERS_ASKED: usize = 3;
const NEIGHBOURS_KEPT: usize = 8;

#[derive(Clone, Copy)]
struct Chain {
    end: Sequence,
    heard: Instant,
    batches: u64,
}

#[derive(Default)]
pub(super) struct Snoop {
    chains: BTreeMap<NodeId, Chain>,
    /// Most batches first.
    busiest: Vec<NodeId>,
    /// Feeders and relays, which may hold a batch sooner.
    neighbours: Vec<NodeId>,
    ticks: usize,
    next: Option<Instant>,
    busy_until: Instant,
}

impl Snoop {
    pub fn handle_frame(&mut self, now: Instant, from: NodeId, frame: &Frame<'_>) {
        match frame {
            Frame::Copy { piece } => self.handle_batch(now, from, piece.end),
            Frame::Key { key, .. } => self.handle_batch(now, from, key.end),
            Frame::Digest { .. } | Frame::Shard { .. } if !self.neighbours.contains(&from) => {
                self.neighbours.insert(0, from);
                self.neighbours.truncate(NEIGHBOURS_KEPT);
            }
            _ => {}
        }
    }

    fn handle_batch(&mut self, now: Instant, publisher: NodeId, end: Sequence) {
        let chain = self.chains.entry(publisher).or_insert(Chain { end, heard: now, batches: 0 });
        if end <= chain.end {
            return;
        }
        if now - chain.heard < BUSY {
            self.busy_until = now + BUSY;
            self.next.get_or_insert(now);
        }
        *chain = Chain { end, heard: now, batches: chain.batches + 1 };
        if !self.busiest.contains(&publisher) {
            self.busiest.push(publisher);
        }
        self.busiest.sort_by_key(|id| std::cmp::Reverse(self.chains[id].batches));
        self.busiest.truncate(PUBLISHERS_ASKED);
    }

    pub fn busiest(&self) -> Option<NodeId> {
        self.busiest.first().copied()
    }

    pub fn poll_timeout(&self) -> Instant {
        self.next.unwrap_or(Instant::NEVER)
    }

    /// Whether it is time to act. It rests while the venue is idle.
    pub fn tick(&mut self, now: Instant) -> bool {
        let due = self.poll_timeout() <= now;
        if due {
            self.ticks += 1;
            self.next = (now < self.busy_until).then_some(now + PERIOD);
        }
        due
    }

    /// Asks one publisher in turn, and one neighbour about it.
    pub fn pry<S: Suite>(&self, out: &mut Vec<Output<S>>) {
        let in_turn = |ids: &[NodeId]| ids.get(self.ticks % ids.len().max(1)).copied();
        let Some(publisher) = in_turn(&self.busiest) else { return };
        let after = self.chains[&publisher].end;
        let mut frames = Vec::new();
        Frame::Fetch {
            fetch: Fetch { publisher, after, until: Sequence::MAX, limit_bytes: 1 << 16, gap_us: 0 },
        }
        .encode(&mut frames);
        Frame::Follow { rest_ms: 0 }.encode(&mut frames);
        let frames = bytes::Bytes::from(frames);
        let asked = [Some(publisher), in_turn(&self.neighbours)].into_iter().flatten();
        out.extend(asked.map(|to| Output::Frames { to, frames: frames.clone() }));
    }
}
