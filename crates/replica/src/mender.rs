//! Writes a damaged segment afresh, from what is sound of it and from peers. Blocks that were leapt over come the same
//! way, a segment at a time.

use std::io;
use std::ops::Range;

use evencast_proto::Suite;
use evencast_tape::{Hash, Ledger, Rejection};
use evencast_types::{Instant, NodeId, Roster};

use crate::archive::Archive;
use crate::follower::Peer;
use crate::note::Form;
use crate::sources::Sources;
use crate::transfer::Piece;
use crate::{Entry, Outbox};

const ENTRIES_PER_TURN: usize = 32;

type Tape<'a> = (&'a Archive, &'a Roster);

pub(crate) struct Mender {
    numbers: Range<u64>,
    /// The hash that the last of those must have, if the first builds on a peer's checkpoint.
    last_hash: Option<Hash>,
    /// Where the draft ends.
    ledger: Ledger,
    draft: Archive,
    /// An earlier attempt began the draft.
    is_resumed: bool,
    pub sources: Sources,
}

fn base(archive: &Archive, first: u64) -> Option<Ledger> {
    Ledger::decode(&archive.reader().base(first).ok()?.read().ok()?)
}

/// With where it ends.
fn unfinished_draft((archive, roster): Tape<'_>, start: &Ledger, end: u64) -> Option<(Archive, Ledger)> {
    let mut draft =
        archive.last_draft().ok().filter(|it| base(it, start.blocks()).as_ref() == Some(start))?;
    let ledger = draft.resume(roster).ok()?.ledger;
    (ledger.blocks() < end).then_some((draft, ledger))
}

impl Mender {
    /// None if nothing before the damaged block is sound, or if it has been retired.
    pub fn begin(tape @ (archive, _): Tape<'_>, damaged: u64, peers: Vec<Peer>) -> io::Result<Option<Self>> {
        let firsts = archive.firsts();
        let (before, after) = firsts.split_at(firsts.partition_point(|&it| it <= damaged));
        let ledger = before.iter().rev().find_map(|&first| base(archive, first));
        ledger.zip(after.first()).map(|(ledger, &end)| Self::new(tape, ledger, end, peers)).transpose()
    }

    /// For the awaited blocks from a peer's `checkpoint` on. With nothing to check that against, it begins at their start.
    pub fn begin_at(
        tape @ (archive, _): Tape<'_>,
        checkpoint: Ledger,
        peers: Vec<Peer>,
    ) -> io::Result<Option<Self>> {
        let awaited = archive.reader().awaited();
        let Some(next) = base(archive, awaited.end)
            .filter(|it| it.blocks() == awaited.end && checkpoint.blocks() > awaited.start)
        else {
            return Self::begin(tape, awaited.start, peers);
        };
        let mender = Self::new(tape, checkpoint, awaited.end, peers)?;
        Ok(Some(Self { last_hash: Some(next.tip().hash), ..mender }))
    }

    fn new(tape @ (archive, _): Tape<'_>, start: Ledger, end: u64, mut peers: Vec<Peer>) -> io::Result<Self> {
        let numbers = start.blocks()..end;
        let (draft, ledger) = match unfinished_draft(tape, &start, end) {
            Some(begun) => begun,
            None => (archive.draft(numbers.start, &start.encode())?, start),
        };
        peers.sort_unstable_by_key(|it| std::cmp::Reverse(it.round_trip));
        Ok(Self {
            is_resumed: ledger.blocks() > numbers.start,
            numbers,
            last_hash: None,
            ledger,
            draft,
            sources: Sources::new(peers),
        })
    }

    pub fn handle_piece(&mut self, from: NodeId, piece: Piece<'_>) {
        self.sources.handle_piece(from, self.ledger.blocks(), piece);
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
            let may_cut = self.last_hash.is_none() && wanted > awaited.start && awaited.contains(&wanted);
            if wanted >= self.numbers.end || may_cut && archive.is_filled_by(&self.draft) {
                return self.finish(archive).map(|()| None);
            }
            let fetched = || Entry::decode(self.sources.present()?.ready(wanted)?.1);
            let entry = archive.reader().entry(wanted).ok().or_else(fetched);
            let added = entry.as_ref().map(|it| after.append::<S>(&it.certified, roster).map(<[_]>::len));
            // Old clerks' keys can sign anything, so the draft may be what is false.
            if added == Some(Err(Rejection::Fork)) && std::mem::take(&mut self.is_resumed) {
                archive.drop_draft();
                return Ok(None);
            }
            let Some(mut entry) = entry.filter(|_| matches!(added, Some(Ok(1..)))) else {
                return Ok(self.sources.ask(now, wanted, Form::Whole, out).then_some(self));
            };
            let last = entry.certified.blocks.iter().find(|it| it.number + 1 == self.numbers.end);
            if last.zip(self.last_hash).is_some_and(|(block, hash)| block.hash() != hash) {
                archive.drop_draft();
                return Ok(None);
            }
            entry.start_at(wanted);
            let (bytes, bare_bytes) = entry.encode_after(&self.ledger);
            self.draft.append(wanted..after.blocks(), bare_bytes, &bytes)?;
            self.ledger = after;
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
        } else if next == awaited.end {
            archive.set_awaited(awaited.start..first);
            archive.keep_to_its_room()?;
        }
        Ok(())
    }
}
