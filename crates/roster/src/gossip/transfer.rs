//! Amendments on their way between two nodes, as pieces of JSON, which for a large one is packed with Zstandard.

use std::collections::BTreeMap;

use evencast_types::Instant;

use super::{Handovers, Note, PATIENCE, encode, marked};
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
/// What is packed begins with this, and no JSON does.
const PACKED: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

/// What one `Want` asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Window {
    pub first: u32,
    pub offset: u32,
    pub may_be_packed: bool,
}

/// Every amendment, encoded once. So answering a `Want` costs only the pieces that are sent, and the asker is
/// charged for each of those.
#[derive(Default)]
pub(super) struct Shelf {
    text: Vec<u8>,
    /// Where each amendment ends.
    ends: Vec<usize>,
    /// The large amendments, by number.
    packed: BTreeMap<u32, Vec<u8>>,
    pub handovers: Handovers,
}

impl Shelf {
    pub fn stock(&mut self, chain: &Chain) {
        for amendment in &chain.amendments()[self.ends.len()..] {
            let json = amendment.to_json();
            if json.len() > USUAL_BYTES
                && let Ok(packed) = zstd::bulk::compress(&json, zstd::DEFAULT_COMPRESSION_LEVEL)
            {
                self.packed.insert(amendment.number, packed);
            }
            self.text.extend(json);
            self.ends.push(self.text.len());
        }
    }

    /// How many windows it takes to fetch the amendments from `first` on, at most.
    pub fn windows_from(&self, first: u32) -> usize {
        let plain_bytes = |number: u32| {
            let end = |number: u32| (number as usize).checked_sub(1).map_or(0, |it| self.ends[it]);
            end(number) - end(number - 1)
        };
        let bytes = |number| self.packed.get(&number).map_or_else(|| plain_bytes(number), Vec::len);
        (first..=self.ends.len() as u32).map(|number| bytes(number).div_ceil(WINDOW_BYTES)).sum()
    }

    pub fn serve(&self, Window { first, offset, may_be_packed }: Window) -> impl Iterator<Item = Note<'_>> {
        let all = match self.packed.get(&first) {
            Some(packed) if may_be_packed => packed,
            _ if first == HANDOVERS => self.handovers.encoded(),
            _ => self.from(first).unwrap_or_default(),
        };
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
    may_be_packed: bool,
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
        let (may_be_packed, bytes, ahead, total, tries, asked_to, is_answered) = Default::default();
        Self { first, may_be_packed, bytes, ahead, total, tries, began: now, due: now, asked_to, is_answered }
    }

    /// One piece can unpack to the largest amendment, so its sender must wait for a turn if it [`is_large`](Self::is_large).
    pub fn packed(now: Instant, first: u32) -> Self {
        Self { may_be_packed: true, ..Self::new(now, first) }
    }

    /// Asks for what it lacks, in up to so many windows. The first answer must say how much there is.
    pub fn ask(&mut self, now: Instant, windows: usize) -> Vec<Vec<u8>> {
        (self.tries, self.due, self.is_answered) = (self.tries + 1, now + PATIENCE, false);
        let (mut offset, mut wants) = (self.bytes.len(), Vec::new());
        while wants.is_empty() || wants.len() < windows && offset < self.total.unwrap_or(0) {
            let want = Note::Want { first: self.first, offset: offset as u32 };
            wants.push(if self.may_be_packed { marked(&want) } else { encode(&want) });
            offset += WINDOW_BYTES;
            self.asked_to = offset;
            while self.ahead.contains_key(&offset) {
                offset += PIECE_BYTES;
            }
        }
        wants
    }

    pub fn take(&mut self, now: Instant, (first, offset, total): (u32, u32, u32), bytes: &[u8]) {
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
            (self.total, self.tries, self.due) = (self.total.max(Some(total)), 0, now + PATIENCE);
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
        let whole = self.whole()?;
        let unpack = || zstd::bulk::decompress(whole, MAX_AMENDMENT_BYTES).unwrap_or_default();
        let unpacked = self.is_packed().then(unpack);
        let json = unpacked.as_deref().unwrap_or(whole);
        Some(serde_json::Deserializer::from_slice(json).into_iter().map_while(Result::ok).collect())
    }

    fn is_packed(&self) -> bool {
        self.may_be_packed && self.bytes.starts_with(&PACKED)
    }

    /// The last question has been answered, and with something new.
    pub fn needs_asking(&self) -> bool {
        self.is_answered && self.tries == 0
    }

    pub fn is_hopeless(&self) -> bool {
        self.tries >= TRIES
    }

    pub fn is_large(&self) -> bool {
        self.is_packed() || self.total.is_some_and(|total| total > USUAL_BYTES)
    }

    pub fn bytes_per_s(&self, now: Instant) -> u64 {
        ((self.bytes.len() + PIECE_BYTES * self.ahead.len()) as f64 / (now - self.began).as_secs_f64()) as u64
    }
}
