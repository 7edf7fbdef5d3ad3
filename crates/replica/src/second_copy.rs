//! A block that one clerk has signed alone is final while it is on one disk. No node shows it, or confirms its orders,
//! until a second disk has it too. Nor does it show a block whose certificate is not conclusive, until a later one is.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use evencast_tape::{Bench, Hash, Ledger};
use evencast_types::{Instant, NodeId, Roster, TapeEnd};

use crate::follower::Follower;
use crate::note::Note;
use crate::{Outbox, Reader};

const OTHERS_ASKED: usize = 4;
const ASK_EVERY: Duration = Duration::from_millis(15);

pub(crate) struct SecondCopy {
    me: NodeId,
    /// How many blocks this node has synced.
    pub synced: u64,
    /// How many it had when it started.
    at_start: u64,
    /// How many it knows to be on two disks, or to need no second.
    safe: u64,
    /// Where its entries end, from the last that is both synced and safe.
    ends: VecDeque<TapeEnd>,
    /// What each peer that gives no hash has last said that it has synced.
    unhashed: BTreeMap<NodeId, u64>,
    /// The peers that were last asked. They have run, so they are waited for even when their sessions have ended.
    asked: Vec<NodeId>,
    asked_at: Instant,
    /// Only this node's own sync keeps blocks back.
    pub awaits_sync: bool,
}

impl SecondCopy {
    /// The node's disk has the tape up to `end`.
    pub fn new(me: NodeId, end: TapeEnd) -> Self {
        Self {
            me,
            synced: end.next,
            at_start: end.next,
            safe: 0,
            ends: [end].into(),
            unhashed: BTreeMap::new(),
            asked: Vec::new(),
            asked_at: Instant::ZERO,
            awaits_sync: false,
        }
    }

    /// The tape here has come to `end`.
    pub fn handle_move(&mut self, end: TapeEnd) {
        while self.ends.pop_front_if(|it| it.next < self.safe.min(self.synced)).is_some() {}
        self.ends.push_back(end);
    }

    fn hash_before(&self, next: u64) -> Option<Hash> {
        Some(self.ends[self.ends.binary_search_by_key(&next, |it| it.next).ok()?].parent)
    }

    /// What a lone clerk is told of this node's disk.
    pub fn answer(&self, tape: &Reader) -> Note<'static> {
        let (next, awaited) = (self.synced.min(tape.offered_end()), tape.awaited());
        Note::Synced { next, awaited: (awaited.start, awaited.end), hash: self.hash_before(next) }
    }

    /// A peer's disk counts only if its last synced block is one of this tape's.
    pub fn handle_answer(
        &mut self,
        from: NodeId,
        (next, hash): (u64, Option<Hash>),
        awaited: Range<u64>,
        (ledger, roster): (&Ledger, &Roster),
    ) {
        let is_this_tape = match hash {
            Some(hash) => self.hash_before(next) == Some(hash),
            None if roster.committees().iter().all(|it| it.restart.is_none()) => true,
            // A node that holds given-up blocks takes no more.
            None => {
                self.unhashed.insert(from, next).is_some_and(|last| last < next && next <= ledger.blocks())
            }
        };
        if is_this_tape {
            self.handle_synced(next.min(ledger.blocks()), awaited);
        }
    }

    /// A second disk has synced the blocks before `next`, but for those that it has leapt over.
    fn handle_synced(&mut self, next: u64, awaited: Range<u64>) {
        // A new disk that awaits older blocks too would stop confirmation for as long as the whole tape takes to fetch.
        let lacks_withheld = !awaited.is_empty() && (1..=awaited.start).contains(&self.safe);
        self.safe = self.safe.max(if lacks_withheld { awaited.start.min(next) } else { next });
    }

    /// The first block that is not to be shown yet.
    pub fn withheld(
        &mut self,
        now: Instant,
        (ledger, roster): (&Ledger, &Roster),
        awaited: Range<u64>,
        follower: &mut Follower,
        out: &mut Outbox,
    ) -> u64 {
        if !ledger.is_conclusive(roster) {
            self.awaits_sync = false;
            return self.safe.max(self.at_start);
        }
        let signer = lone_signer(ledger, roster);
        match signer {
            Some(signer) if signer != self.me => self.handle_synced(self.synced, awaited),
            Some(_) if self.safe < ledger.blocks() => {
                self.ask(now, follower, out);
                let mut have_run = ledger.cut().heads().map(|(id, _)| id).chain(self.asked.iter().copied());
                if !have_run.any(|id| id != self.me && roster.member(id).is_some()) {
                    self.safe = ledger.blocks();
                }
            }
            _ => self.safe = ledger.blocks(),
        }
        self.awaits_sync = signer != Some(self.me) && self.safe < ledger.blocks();
        self.safe
    }

    fn ask(&mut self, now: Instant, follower: &mut Follower, out: &mut Outbox) {
        if now < self.asked_at + ASK_EVERY {
            return;
        }
        let peers = follower.sample(OTHERS_ASKED);
        if !peers.is_empty() {
            (self.asked, self.asked_at) = (peers.iter().map(|it| it.id).collect(), now);
            out.extend(self.asked.iter().map(|&to| (to, Note::AskSynced.encode().into())));
        }
    }
}

/// The clerk that has signed the last block, if only one has.
pub(crate) fn lone_signer(ledger: &Ledger, roster: &Roster) -> Option<NodeId> {
    let [(seat, _)] = ledger.certificate()?.signatures[..] else { return None };
    Some(Bench::of(roster, ledger.tip().committee)?.seats().get(usize::from(seat))?.id)
}
