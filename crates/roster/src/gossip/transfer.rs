//! Amendments on their way between two nodes, as pieces of JSON.

use evencast_types::Instant;

use super::{Handovers, Note, PATIENCE};
use crate::amendment::Amendment;
use crate::chain::{Chain, MAX_AMENDMENT_BYTES};

const PIECE_BYTES: usize = 1150;
const PIECES_PER_WANT: usize = 32;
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
    /// As the peer last gave it.
    total: Option<usize>,
    tries: u8,
    began: Instant,
    pub due: Instant,
    asked_from: usize,
}

impl Fetch {
    pub fn new(now: Instant, first: u32) -> Self {
        Self { first, bytes: Vec::new(), total: None, tries: 0, began: now, due: now, asked_from: 0 }
    }

    pub fn ask(&mut self, now: Instant) -> Note<'static> {
        (self.tries, self.due, self.asked_from) = (self.tries + 1, now + PATIENCE, self.bytes.len());
        Note::Want { first: self.first, offset: self.bytes.len() as u32 }
    }

    /// Says whether it was the next piece.
    pub fn take(&mut self, (first, offset, total): (u32, u32, u32), bytes: &[u8]) -> bool {
        let (offset, total) = (offset as usize, total as usize);
        let fits = (self.first, self.bytes.len()) == (first, offset)
            && total <= MAX_AMENDMENT_BYTES
            && bytes.len() == PIECE_BYTES.min(total.saturating_sub(offset));
        if fits {
            self.bytes.extend(bytes);
            (self.total, self.tries) = (Some(total), 0);
        }
        fits
    }

    /// None until all has come.
    pub fn whole(&self) -> Option<&[u8]> {
        (self.bytes.len() >= self.total?).then_some(&self.bytes)
    }

    pub fn amendments(&self) -> Option<Vec<Amendment>> {
        Some(serde_json::Deserializer::from_slice(self.whole()?).into_iter().map_while(Result::ok).collect())
    }

    pub fn needs_asking(&self) -> bool {
        self.bytes.len() >= self.asked_from + PIECES_PER_WANT * PIECE_BYTES
    }

    pub fn is_hopeless(&self) -> bool {
        self.tries >= TRIES
    }

    pub fn is_large(&self) -> bool {
        self.total.is_some_and(|total| total > USUAL_BYTES)
    }

    pub fn bytes_per_s(&self, now: Instant) -> u64 {
        (self.bytes.len() as f64 / (now - self.began).as_secs_f64()) as u64
    }
}
