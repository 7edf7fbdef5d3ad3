//! Writes a damaged segment afresh, from what is sound of it and from peers. Blocks that were leapt over come the same
//! way, a segment at a time.

use std::io;
use std::ops::Range;
use std::time::Duration;

use evencast_proto::Suite;
use evencast_tape::Ledger;
use evencast_types::{Instant, NodeId, Roster};

use crate::archive::Archive;
use crate::follower::Peer;
use crate::note::Form;
use crate::skip::Skip;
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
    /// It has the peers that have said that the next block is past their retention.
    skip: Skip,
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
        Ok(Some(Self {
            numbers: ledger.blocks()..end,
            ledger,
            draft,
            untried,
            skip: Skip::default(),
            source: None,
        }))
    }

    pub fn handle_piece(&mut self, from: NodeId, piece: Piece<'_>) {
        if piece.form == Form::Start {
            self.skip.handle_piece(from, piece);
        } else if let Some((transfer, _)) = self.source.as_mut().filter(|it| it.0.peer == from) {
            transfer.handle_piece(self.ledger.blocks(), piece);
        }
    }

    /// The peer's answer is complete.
    pub fn handle_end(&mut self, from: NodeId) {
        if let Some((transfer, _)) = self.source.as_mut().filter(|it| it.0.peer == from && it.0.has_progress)
        {
            transfer.asked_at = Instant::ZERO;
        }
    }

    pub fn handle_too_old(&mut self, from: NodeId, first: u64) {
        if let Some((Transfer { round_trip, .. }, _)) = self.source.take_if(|it| it.0.peer == from) {
            self.skip.handle_offer(first, Peer { id: from, round_trip, is_clerk: false });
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
        let awaited = archive.reader().awaited();
        for _ in 0..ENTRIES_PER_TURN {
            let (wanted, mut after) = (self.ledger.blocks(), self.ledger.clone());
            if wanted >= self.numbers.end
                || wanted > awaited.start && awaited.contains(&wanted) && archive.is_filled_by(&self.draft)
            {
                return self.finish(archive).map(|()| None);
            }
            let fetched = || Entry::decode(self.source.as_ref()?.0.ready(wanted)?.1);
            let follows =
                |it: &Entry| after.append::<S>(&it.certified, roster).is_ok_and(|it| !it.is_empty());
            let Some(mut entry) = archive.reader().entry(wanted).ok().or_else(fetched).filter(follows) else {
                let goes_on = self.ask(now, out).is_some()
                    || awaited.contains(&wanted) && self.skip.advance::<S>(now, archive, roster, out)?;
                return Ok(goes_on.then_some(self));
            };
            entry.start_at(wanted);
            let (bytes, bare_bytes) = entry.encode_after(&self.ledger);
            self.draft.append(wanted..after.blocks(), bare_bytes, &bytes)?;
            (self.ledger, self.skip) = (after, Skip::default());
        }
        Ok(Some(self))
    }

    fn finish(self, archive: &mut Archive) -> io::Result<()> {
        let (first, next) = (self.numbers.start, self.ledger.blocks().min(self.numbers.end));
        archive.replace(first..next, &self.draft)?;
        let awaited = archive.reader().awaited();
        if (first..next).contains(&awaited.start) {
            if next < self.numbers.end {
                archive.replace(next..next + 1, &archive.draft(next, &self.ledger.encode())?)?;
            }
            archive.set_awaited(next..awaited.end);
        }
        Ok(())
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
