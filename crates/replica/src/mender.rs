//! Writes a damaged segment afresh, from what is sound of it and from peers.

use std::io;
use std::ops::Range;
use std::time::Duration;

use evencast_proto::Suite;
use evencast_tape::Ledger;
use evencast_types::{Instant, NodeId, Roster};

use crate::archive::Archive;
use crate::follower::Peer;
use crate::note::Form;
use crate::transfer::{Piece, Transfer};
use crate::{Entry, Outbox};

/// A peer that brings nothing for so long is given up.
const PATIENCE: Duration = Duration::from_secs(1);
/// Beyond a round trip, how long an answer may take.
const ANSWER_TIME: Duration = Duration::from_millis(50);
const ENTRIES_PER_TURN: usize = 32;

pub(crate) struct Mender {
    numbers: Range<u64>,
    /// Where the draft ends.
    ledger: Ledger,
    draft: Archive,
    untried: Vec<Peer>,
    /// With when it last brought something.
    source: Option<(Transfer, Instant)>,
}

impl Mender {
    /// None if nothing before the damaged block is sound, or if it has been retired.
    pub fn begin(archive: &Archive, damaged: u64, untried: Vec<Peer>) -> io::Result<Option<Self>> {
        let (reader, firsts) = (archive.reader(), archive.firsts());
        let base = |&first: &u64| Ledger::decode(&reader.base(first).ok()?.read().ok()?);
        let (before, after) = firsts.split_at(firsts.partition_point(|&it| it <= damaged));
        let (Some(ledger), Some(&end)) = (before.iter().rev().find_map(base), after.first()) else {
            return Ok(None);
        };
        let draft = archive.draft(ledger.blocks(), &ledger.encode())?;
        Ok(Some(Self { numbers: ledger.blocks()..end, ledger, draft, untried, source: None }))
    }

    pub fn handle_piece(&mut self, from: NodeId, piece: Piece<'_>) {
        if let Some((transfer, _)) = self.source.as_mut().filter(|it| it.0.peer == from) {
            transfer.handle_piece(self.ledger.blocks(), piece);
        }
    }

    /// None once it is done, or has no peer left to ask.
    pub fn advance<S: Suite>(
        mut self,
        now: Instant,
        archive: &mut Archive,
        roster: &Roster,
        out: &mut Outbox,
    ) -> io::Result<Option<Self>> {
        for _ in 0..ENTRIES_PER_TURN {
            let (wanted, mut after) = (self.ledger.blocks(), self.ledger.clone());
            if wanted >= self.numbers.end {
                return archive.replace(self.numbers, &self.draft).map(|()| None);
            }
            let fetched = || Entry::decode(self.source.as_ref()?.0.ready(wanted)?.1);
            let follows =
                |it: &Entry| after.append::<S>(&it.certified, roster).is_ok_and(|it| !it.is_empty());
            let Some(mut entry) = archive.reader().entry(wanted).ok().or_else(fetched).filter(follows) else {
                return Ok(self.ask(now, out).map(|()| self));
            };
            entry.start_at(wanted);
            let (bytes, bare_bytes) = entry.encode_after(&self.ledger);
            self.draft.append(wanted..after.blocks(), bare_bytes, &bytes)?;
            self.ledger = after;
        }
        Ok(Some(self))
    }

    fn ask(&mut self, now: Instant, out: &mut Outbox) -> Option<()> {
        self.source.iter_mut().filter(|it| it.0.has_progress).for_each(|it| it.1 = now);
        if self.source.as_ref().is_none_or(|it| now >= it.1 + PATIENCE) {
            let peer = self.untried.pop()?;
            self.source = Some((Transfer::new(peer.id, peer.round_trip), now));
        }
        let (transfer, _) = self.source.as_mut()?;
        if now >= transfer.asked_at + transfer.round_trip + ANSWER_TIME {
            transfer.forget_before(self.ledger.blocks());
            transfer.ask(now, self.ledger.blocks(), Form::Whole, false, out);
        }
        Some(())
    }
}
