//! The lists in a [`PatchNote`](crate::note::PatchNote).

use evencast_tape::Hash;

use crate::note::PIECE_BYTES;

/// A block's number, and an index among its batches in order of publisher and sequence.
pub(super) type Spot = (u64, u32);

/// The prints in one note.
pub(super) const PAGE_PLACES: usize = 512;
pub(super) const PAGE_MARKS: usize = PIECE_BYTES / Mark::BYTES;
pub(super) const MOST_SPOTS: usize = PIECE_BYTES / 4;
/// In place of the print of a batch that the asker lacks.
pub(super) const NO_PRINT: [u8; 2] = [0; 2];

/// Two versions have the same print for about one salt in 2^16. A publisher cannot aim at a salt that is drawn later.
pub(super) fn print(hash: &Hash, salt: u128) -> [u8; 2] {
    let start = u128::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
    ((start.wrapping_mul(salt | 1) >> 112) as u16).max(1).to_le_bytes()
}

/// The tape's batch at a place whose print differs.
pub(super) struct Mark {
    /// From the first place that its note covers.
    pub offset: u16,
    pub bytes: u16,
    pub hash: Hash,
}

impl Mark {
    const BYTES: usize = 36;

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.offset.to_le_bytes().into_iter().chain(self.bytes.to_le_bytes()).chain(self.hash));
    }

    pub fn decode_all(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks::<{ Self::BYTES }>().0.iter().map(|&[a, b, c, d, hash @ ..]| Self {
            offset: u16::from_le_bytes([a, b]),
            bytes: u16::from_le_bytes([c, d]),
            hash,
        })
    }
}

/// None if the spot is too far past block `first`.
pub(super) fn encode_spot(first: u64, (block, index): Spot) -> Option<[u8; 4]> {
    let step = u8::try_from(block - first).ok()?;
    Some((index.checked_mul(256)? | u32::from(step)).to_le_bytes())
}

pub(super) fn decode_spot(first: u64, bytes: [u8; 4]) -> Spot {
    (first.saturating_add(bytes[0].into()), u32::from_le_bytes(bytes) >> 8)
}
