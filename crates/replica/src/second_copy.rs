//! A block that one clerk has signed alone is final while it is on one disk. No node shows it, or confirms its orders,
//! until a second disk has it too. Nor does it show a block whose certificate is not conclusive, until a later one is.

use std::ops::Range;
use std::time::Duration;

use evencast_tape::{Bench, Ledger};
use evencast_types::{Instant, NodeId, Roster};

use crate::Outbox;
use crate::follower::Follower;
use crate::note::Note;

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
    /// The peers that were last asked. They have run, so they are waited for even when their sessions have ended.
    asked: Vec<NodeId>,
    asked_at: Instant,
    /// Only this node's own sync keeps blocks back.
    pub awaits_sync: bool,
}

impl SecondCopy {
    pub fn new(me: NodeId, synced: u64) -> Self {
        Self {
            me,
            synced,
            at_start: synced,
            safe: 0,
            asked: Vec::new(),
            asked_at: Instant::ZERO,
            awaits_sync: false,
        }
    }

    /// A second disk has synced the blocks before `next`, but for those that it has leapt over.
    pub fn handle_synced(&mut self, next: u64, awaited: Range<u64>) {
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
            return self.safe.max(self.at_start).min(ledger.tip().disputed_from(roster).unwrap_or(u64::MAX));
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
