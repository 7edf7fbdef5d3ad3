//! Asks the clerks and a few other members how far their tapes reach, both ways.
//!
//! A node that starts has caught up once nobody has more. A node whose next block is past a peer's retention takes a
//! checkpoint only if nobody who answers still has that block. It keeps its tape, and seeks the blocks in between.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_tape::Bench;
use evencast_types::{Instant, NodeId};

use crate::Outbox;
use crate::follower::Peer;
use crate::note::{Form, Note};

const ASK_AGAIN: Duration = Duration::from_millis(250);
/// How long it waits for those who say nothing, or claim blocks that they do not give.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Extent {
    EndsAt(u64),
    BeginsAt(u64),
}

pub(crate) struct RollCall {
    began: Instant,
    asked_at: Instant,
    called: BTreeMap<NodeId, (Peer, Option<Extent>)>,
}

impl RollCall {
    pub fn new(now: Instant, peers: Vec<Peer>) -> Self {
        Self {
            began: now,
            asked_at: Instant::ZERO,
            called: peers.into_iter().map(|it| (it.id, (it, None))).collect(),
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, wanted: u64, out: &mut Outbox) {
        if now >= self.asked_at + ASK_AGAIN {
            self.asked_at = now;
            // From beyond any entry's end, so that no blocks come.
            let ask = Note::Ask { number: wanted, offset: u32::MAX, form: Form::Whole, follow: false };
            let silent = self.called.iter().filter(|(_, (_, answer))| answer.is_none());
            out.extend(silent.map(|(&id, _)| (id, ask.encode().into())));
        }
    }

    /// The peer, if this is its first answer.
    pub fn handle_answer(&mut self, from: NodeId, answer: Extent) -> Option<Peer> {
        let (peer, known) = self.called.get_mut(&from).filter(|(_, known)| known.is_none())?;
        *known = Some(answer);
        Some(*peer)
    }

    /// Whether somebody was called, and all have answered that they have no block `wanted`, nor any later.
    pub fn has_no_more(&self, wanted: u64) -> bool {
        !self.called.is_empty() && self.called.keys().all(|&id| self.ends_before(id, wanted))
    }

    /// Whether enough other clerks have answered so to make a quorum with this node.
    pub fn has_level_quorum(&self, bench: &Bench, me: NodeId, wanted: u64) -> bool {
        let level = bench.ids().filter(|&id| self.ends_before(id, wanted)).count();
        level > 0 && level + usize::from(bench.ids().any(|id| id == me)) >= bench.quorum()
    }

    fn ends_before(&self, id: NodeId, wanted: u64) -> bool {
        matches!(self.called.get(&id), Some((_, Some(Extent::EndsAt(next)))) if *next <= wanted)
    }

    /// Whether anybody still has block `wanted`.
    pub fn is_kept(&self, wanted: u64) -> bool {
        self.called.values().any(|(_, answer)| matches!(answer, Some(Extent::EndsAt(next)) if *next > wanted))
    }

    pub fn has_most_answers(&self) -> bool {
        self.called.values().filter(|(_, answer)| answer.is_some()).count() * 2 > self.called.len()
    }

    pub fn is_overdue(&self, now: Instant, grown_at: Instant) -> bool {
        now >= self.began.max(grown_at) + PATIENCE
    }

    pub fn is_old(&self, now: Instant) -> bool {
        now >= self.began + PATIENCE
    }

    /// The checkpoints that were offered, the latest first.
    pub fn offers(&self, wanted: u64) -> Vec<(u64, Peer)> {
        let offer = |(peer, answer): &(Peer, Option<Extent>)| match answer {
            Some(Extent::BeginsAt(first)) if *first > wanted => Some((*first, *peer)),
            _ => None,
        };
        let mut offers: Vec<_> = self.called.values().filter_map(offer).collect();
        offers.sort_unstable_by_key(|(first, _)| std::cmp::Reverse(*first));
        offers
    }
}
