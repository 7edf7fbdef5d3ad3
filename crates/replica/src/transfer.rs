//! What has come from one peer, and what to ask it for next.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_tape::Rejection;
use evencast_types::{Instant, NodeId};

use crate::Outbox;
use crate::note::{Form, MOST_WINDOWS, Note, PIECE_BYTES, WINDOW_BYTES, WINDOW_PIECES};
use crate::vetting::{MOST_UNPROVEN_BYTES, Proving, Signers, VettedBrief};

/// All that one peer can make this node hold, but for the one entry that it needs next.
const MOST_BYTES_AHEAD: usize = 8 << 20;
const MOST_ENTRIES_AHEAD: usize = 256;
pub(crate) const LARGEST_ENTRY_BYTES: u32 = 512 << 20;
/// Answers may come late, so what was asked for adds up, as far as this.
const MOST_PIECES_OWED: usize = 2 * MOST_WINDOWS as usize * WINDOW_PIECES;
/// Windows that came together would crowd the timed copies in the socket.
pub(crate) const WINDOW_EVERY: Duration = Duration::from_millis(5);

struct Part {
    next: u64,
    form: Form,
    total: u32,
    bytes: Vec<u8>,
    /// Pieces that came before the ones that they follow.
    early: BTreeMap<u32, Vec<u8>>,
    whole: Option<Bytes>,
    proving: Proving,
    brief: Option<Arc<VettedBrief>>,
}

#[derive(Clone)]
pub(crate) struct Piece<'a> {
    pub numbers: Range<u64>,
    pub form: Form,
    pub total: u32,
    pub offset: u32,
    pub bytes: &'a [u8],
}

pub(crate) struct Transfer {
    pub peer: NodeId,
    pub round_trip: Duration,
    pub asked_at: Instant,
    /// Where the peer last said that its tape ends.
    pub claimed: u64,
    /// Something new has come since it was last asked.
    pub has_progress: bool,
    /// The block and the offset that it was last asked for.
    asked_for: (u64, u32),
    /// Of this round trip's windows.
    unasked: u32,
    unanswered: u32,
    /// How many pieces it has been asked for, and has not sent.
    owed: usize,
    /// By first block.
    parts: BTreeMap<u64, Part>,
    held_bytes: usize,
}

impl Transfer {
    pub fn new(peer: NodeId, round_trip: Duration) -> Self {
        let (asked_at, claimed, has_progress, asked_for, unasked, unanswered, parts, held_bytes) =
            Default::default();
        Self {
            peer,
            round_trip,
            asked_at,
            claimed,
            has_progress,
            asked_for,
            unasked,
            unanswered,
            owed: 0,
            parts,
            held_bytes,
        }
    }

    /// `wanted` is the next block that this node needs.
    pub fn handle_piece(&mut self, wanted: u64, Piece { numbers, form, total, offset, bytes }: Piece<'_>) {
        // A feed sends the first window of each new brief unasked.
        let is_fed = form == Form::Bare && offset < WINDOW_BYTES;
        if !(is_fed || self.owed > 0) || bytes.len() > PIECE_BYTES {
            return;
        }
        let is_needed = form != Form::Start
            && numbers.start <= wanted
            && self.parts.range(..=wanted).next().is_none_or(|it| *it.0 == numbers.start);
        let is_stale = numbers.end <= wanted && form != Form::Start;
        let has_room = self.parts.len() < MOST_ENTRIES_AHEAD && self.held_bytes < MOST_BYTES_AHEAD;
        let most_bytes = if form == Form::Whole { LARGEST_ENTRY_BYTES } else { MOST_UNPROVEN_BYTES as u32 };
        if is_stale || total > most_bytes || !(is_needed || has_room) {
            return;
        }
        self.claimed = self.claimed.max(numbers.end);
        let blank = || Part {
            next: numbers.end,
            form,
            total,
            bytes: Vec::new(),
            early: BTreeMap::new(),
            whole: None,
            proving: Proving::default(),
            brief: None,
        };
        let part = self.parts.entry(numbers.start).or_insert_with(blank);
        if form > part.form {
            *part = blank();
        }
        let window = part.bytes.len()..part.bytes.len() + WINDOW_PIECES * PIECE_BYTES;
        if (part.form, part.total) != (form, total)
            || part.whole.is_some()
            || !window.contains(&(offset as usize))
            || part.early.len() >= WINDOW_PIECES
            || offset as usize > part.proving.bytes + MOST_UNPROVEN_BYTES
        {
            return;
        }
        self.owed -= usize::from(!is_fed);
        self.held_bytes += bytes.len();
        part.early.insert(offset, bytes.to_vec());
        while let Some(bytes) = part.early.remove(&(part.bytes.len() as u32)) {
            self.has_progress |= !bytes.is_empty();
            part.bytes.extend(bytes);
        }
        if part.bytes.len() >= total as usize {
            part.whole = Some(std::mem::take(&mut part.bytes).into());
        }
    }

    /// The entry that has block `wanted`, if all of it has come.
    pub fn ready(&self, wanted: u64) -> Option<(Form, Bytes)> {
        let (_, part) = self.part_with(wanted)?;
        Some((part.form, part.whole.clone()?))
    }

    /// Call it often. An entry with block `wanted` that is too long to take on trust goes on only as far as this has checked.
    pub fn prove<S: Suite>(&mut self, wanted: u64, signers: Signers<'_>) -> Result<(), Rejection> {
        let first = self.part_with(wanted).map(|it| it.0);
        match first.and_then(|it| self.parts.get_mut(&it)) {
            Some(part) if part.whole.is_none() && part.total as usize > MOST_UNPROVEN_BYTES => {
                part.proving.advance::<S>(&part.bytes, wanted, signers)
            }
            _ => Ok(()),
        }
    }

    /// The brief that begins at block `first`, if all of it has come. Its certificate is checked once.
    pub fn brief<S: Suite>(
        &mut self,
        first: u64,
        signers: Signers<'_>,
    ) -> Result<Option<Arc<VettedBrief>>, Rejection> {
        let Some(part) = self.parts.get_mut(&first).filter(|it| it.form == Form::Bare) else {
            return Ok(None);
        };
        if let Some(bytes) = part.whole.clone().filter(|_| part.brief.is_none()) {
            part.brief = Some(Arc::new(VettedBrief::of::<S>(bytes, first, signers)?));
        }
        Ok(part.brief.clone())
    }

    pub fn checkpoint(&self) -> Option<Bytes> {
        self.parts.values().find(|it| it.form == Form::Start)?.whole.clone()
    }

    fn part_with(&self, number: u64) -> Option<(u64, &Part)> {
        let (&first, part) = self.parts.range(..=number).next_back()?;
        (number < part.next && part.form != Form::Start && (part.form != Form::Bare || first == number))
            .then_some((first, part))
    }

    /// The first block from `wanted` on whose entry has not come in full.
    pub fn frontier(&self, mut wanted: u64) -> u64 {
        while let Some((_, part)) = self.part_with(wanted).filter(|(_, part)| part.whole.is_some()) {
            wanted = part.next;
        }
        wanted
    }

    /// Whether something has come that follows a piece which has not.
    pub fn has_hole(&self, wanted: u64) -> bool {
        let frontier = self.frontier(wanted);
        match self.part_with(frontier) {
            Some((_, part)) => !part.early.is_empty() || self.claimed > part.next,
            None => self.claimed > frontier,
        }
    }

    pub fn forget_before(&mut self, wanted: u64) {
        self.retain(|first, part| part.next > wanted && (part.form != Form::Bare || first >= wanted));
    }

    pub fn forget_briefs(&mut self) {
        self.retain(|_, part| part.form != Form::Bare);
    }

    fn retain(&mut self, keeps: impl Fn(u64, &Part) -> bool) {
        self.parts.retain(|&first, part| keeps(first, part));
        let size =
            |it: &Part| it.whole.as_ref().map_or(it.bytes.len() + it.early.len() * PIECE_BYTES, Bytes::len);
        self.held_bytes = self.parts.values().map(size).sum();
    }

    /// Call it after asking for whole entries. A far peer is then asked for up to so many bytes more in that round trip.
    pub fn expect_bytes(&mut self, bytes: u32) {
        let windows = self.round_trip.div_duration_f32(WINDOW_EVERY) as u32;
        self.unasked = windows.min(MOST_WINDOWS - 1).min(bytes.saturating_sub(1) / WINDOW_BYTES);
        self.unanswered = 1 + self.unasked;
    }

    /// What has yet to come of the whole entry that has block `wanted`.
    pub fn bytes_to_come(&self, wanted: u64) -> u32 {
        let begun = self.part_with(wanted).filter(|(_, it)| it.form == Form::Whole && it.whole.is_none());
        begun.map_or(0, |(_, it)| it.total.saturating_sub(it.bytes.len() as u32))
    }

    /// What has come of it.
    pub fn bytes_begun(&self, wanted: u64) -> usize {
        self.part_with(wanted).map_or(0, |(_, it)| it.bytes.len())
    }

    pub fn has_more_to_ask(&self) -> bool {
        self.unasked > 0
    }

    /// Asks for the next of the expected windows, if that is due.
    pub fn ask_further(&mut self, now: Instant, follow: bool, out: &mut Outbox) {
        if self.unasked > 0 && now >= self.asked_at + WINDOW_EVERY {
            let (number, offset) = (self.asked_for.0, self.asked_for.1 + WINDOW_BYTES);
            (self.asked_at, self.asked_for, self.unasked) = (now, (number, offset), self.unasked - 1);
            self.send(Note::Ask { number, offset, form: Form::Whole, follow }, out);
        }
    }

    fn send(&mut self, ask: Note<'_>, out: &mut Outbox) {
        self.owed = MOST_PIECES_OWED.min(self.owed + WINDOW_PIECES);
        out.push((self.peer, ask.encode().into()));
    }

    /// One answer has ended. True if it was the last that is expected, and they have brought something.
    pub fn handle_end(&mut self) -> bool {
        self.unanswered = self.unanswered.saturating_sub(1);
        self.unasked = self.unasked.min(self.unanswered);
        self.unanswered == 0 && self.has_progress
    }

    pub fn ask(&mut self, now: Instant, wanted: u64, form: Form, follow: bool, out: &mut Outbox) {
        let number = if form == Form::Start { wanted } else { self.frontier(wanted) };
        if form == Form::Bare {
            // Its rest would bring the start of the next whole entry, and so on for ever.
            self.retain(|first, part| first != number || part.form != Form::Whole);
        }
        let begun = match form {
            Form::Start => self.parts.values().find(|it| it.form == Form::Start),
            _ => self.part_with(number).map(|(_, part)| part).filter(|it| it.form >= form),
        };
        let (offset, form) = begun.map_or((0, form), |part| (part.bytes.len() as u32, part.form));
        let is_full = number > wanted
            && (self.parts.len() >= MOST_ENTRIES_AHEAD || self.held_bytes >= MOST_BYTES_AHEAD);
        (self.asked_at, self.asked_for, self.has_progress) = (now, (number, offset), false);
        (self.unasked, self.unanswered) = (0, 1);
        if !is_full {
            self.send(Note::Ask { number, offset, form, follow }, out);
        }
    }
}
