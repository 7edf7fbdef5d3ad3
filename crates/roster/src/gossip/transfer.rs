//! Amendments on their way between two nodes, as pieces of JSON.

use std::collections::BTreeMap;

use evencast_types::Instant;

use super::{Handovers, Note, PATIENCE};
use crate::amendment::Amendment;
use crate::chain::{Chain, MAX_AMENDMENT_BYTES};

const PIECE_BYTES: usize = 1150;
const PIECES_PER_WANT: usize = 32;
const WINDOW_BYTES: usize = PIECES_PER_WANT * PIECE_BYTES;
/// For a fetch in a session. From across the world, more would come faster than a node takes them.
pub(super) const WINDOWS_AT_ONCE: usize = 6;
/// The most that one fetch brings, unless a single amendment is larger.
const USUAL_BYTES: usize = 128 << 10;
const TRIES: u8 = 3;
/// No amendment has this number, so a fetch from it brings the handovers.
pub(super) const HANDOVERS: u32 = 0;

/// Every amendment, encoded once. So answering a `Want` costs only the pieces that are sent, and the asker is
/// charged for each of those.
#[derive(Default)]
pub(super) struct Shelf {
    text: Vec<u8>,
    /// Where each amendment ends.
    ends: Vec<usize>,
    pub handovers: Handovers,
}

impl Shelf {
    pub fn stock(&mut self, chain: &Chain) {
        for amendment in &chain.amendments()[self.ends.len()..] {
            self.text.extend(amendment.to_json());
            self.ends.push(self.text.len());
        }
    }

    pub fn serve(&self, first: u32, offset: u32) -> impl Iterator<Item = Note<'_>> {
        let all =
            if first == HANDOVERS { self.handovers.encoded() } else { self.from(first).unwrap_or_default() };
        let pieces = all.get(offset as usize..).unwrap_or_default().chunks(PIECE_BYTES).take(PIECES_PER_WANT);
        let (total, offsets) = (all.len() as u32, (offset..=u32::MAX).step_by(PIECE_BYTES));
        pieces.zip(offsets).map(move |(bytes, offset)| Note::Piece { first, offset, total, bytes })
    }

    fn from(&self, first: u32) -> Option<&[u8]> {
        let (before, rest) = self.ends.split_at_checked(first.checked_sub(1)? as usize)?;
        let start = before.last().copied().unwrap_or(0);
        let fitting = rest.partition_point(|end| end - start <= USUAL_BYTES);
        Some(&self.text[start..*rest.get(fitting.saturating_sub(1))?])
    }
}

pub(super) struct Fetch {
    pub first: u32,
    bytes: Vec<u8>,
    /// By offset, the pieces that have come after a hole, each with the total that it gave.
    ahead: BTreeMap<usize, (usize, Vec<u8>)>,
    /// The most that the peer has given, until a last piece is in its place.
    total: Option<usize>,
    tries: u8,
    pub began: Instant,
    pub due: Instant,
    /// Where the last window that was asked for ends, and whether its last piece has come.
    asked_to: usize,
    is_answered: bool,
}

impl Fetch {
    pub fn new(now: Instant, first: u32) -> Self {
        let (bytes, ahead, total, tries, asked_to, is_answered) = Default::default();
        Self { first, bytes, ahead, total, tries, began: now, due: now, asked_to, is_answered }
    }

    /// Asks for what it lacks, in up to so many windows. The first answer must say how much there is.
    pub fn ask(&mut self, now: Instant, windows: usize) -> Vec<Note<'static>> {
        (self.tries, self.due, self.is_answered) = (self.tries + 1, now + PATIENCE, false);
        let (mut offset, mut wants) = (self.bytes.len(), Vec::new());
        while wants.is_empty() || wants.len() < windows && offset < self.total.unwrap_or(0) {
            wants.push(Note::Want { first: self.first, offset: offset as u32 });
            offset += WINDOW_BYTES;
            self.asked_to = offset;
            while self.ahead.contains_key(&offset) {
                offset += PIECE_BYTES;
            }
        }
        wants
    }

    pub fn take(&mut self, (first, offset, total): (u32, u32, u32), bytes: &[u8]) {
        let (offset, total) = (offset as usize, total as usize);
        let fits = first == self.first
            && offset < self.asked_to
            && offset.is_multiple_of(PIECE_BYTES)
            && total <= MAX_AMENDMENT_BYTES
            && total.checked_sub(offset).is_some_and(|left| bytes.len() == left.min(PIECE_BYTES));
        if !fits {
            return;
        }
        self.is_answered |= offset + bytes.len() >= total.min(self.asked_to);
        if offset >= self.bytes.len() && self.ahead.insert(offset, (total, bytes.into())).is_none() {
            (self.total, self.tries) = (self.total.max(Some(total)), 0);
        }
        while self.whole().is_none()
            && let Some((total, piece)) = self.ahead.remove(&self.bytes.len())
        {
            self.bytes.extend(piece);
            // The peer's chain may have grown since it sent its last piece.
            self.total = if self.bytes.len() == total { Some(total) } else { self.total };
        }
    }

    /// None until all has come.
    pub fn whole(&self) -> Option<&[u8]> {
        (self.bytes.len() >= self.total?).then_some(&self.bytes)
    }

    pub fn amendments(&self) -> Option<Vec<Amendment>> {
        Some(serde_json::Deserializer::from_slice(self.whole()?).into_iter().map_while(Result::ok).collect())
    }

    /// The last question has been answered, and with something new.
    pub fn needs_asking(&self) -> bool {
        self.is_answered && self.tries == 0
    }

    pub fn is_hopeless(&self) -> bool {
        self.tries >= TRIES
    }

    pub fn is_large(&self) -> bool {
        self.total.is_some_and(|total| total > USUAL_BYTES)
    }

    pub fn bytes_per_s(&self, now: Instant) -> u64 {
        ((self.bytes.len() + PIECE_BYTES * self.ahead.len()) as f64 / (now - self.began).as_secs_f64()) as u64
    }
}
