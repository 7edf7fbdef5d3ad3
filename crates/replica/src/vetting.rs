//! What is checked of a peer's entry before this node spends memory or time on it. See `journal/false-entries.md`.

use bytes::Bytes;
use evencast_batch::Suite;
use evencast_batch::batch::{Batch, MAX_BATCH_BYTES};
use evencast_tape::{Brief, Certified, Hash, Rejection, Signed, SkimmedBrief};
use evencast_types::Roster;

use crate::entry::{Entry, next_part};

/// All that is held of one entry that no certificate bears out yet. The blocks of two of the largest proposals fit.
pub(crate) const MOST_UNPROVEN_BYTES: usize = 32 << 20;
const MOST_BRIEF_BYTES: usize = 4 << 20;

/// Whose certificates count.
#[derive(Clone, Copy)]
pub(crate) struct Signers<'a> {
    pub roster: &'a Roster,
    pub least_committee: u32,
}

/// A brief with a true certificate for its blocks. The rest of it may still be false.
pub(crate) struct VettedBrief {
    pub signed: Signed,
    /// None if it is too long to expand on trust.
    bytes: Option<Bytes>,
}

impl VettedBrief {
    pub fn of<S: Suite>(bytes: Bytes, first: u64, signers: Signers<'_>) -> Result<Self, Rejection> {
        let brief = next_part(&mut bytes.clone()).ok_or(Rejection::Uncertified)?;
        let SkimmedBrief { signed, is_light } =
            SkimmedBrief::of::<S>(&brief, first, signers.roster, signers.least_committee)?;
        Ok(Self { signed, bytes: (is_light && bytes.len() <= MOST_BRIEF_BYTES).then_some(bytes) })
    }

    pub fn decode(&self) -> Option<(Brief, Vec<Batch>)> {
        Entry::decode_brief(self.bytes.clone()?)
    }
}

/// Checks a long entry while it comes: first its blocks by their certificate, and then each batch by its hash.
#[derive(Default)]
pub(crate) struct Proving {
    /// How many of its bytes are borne out.
    pub bytes: usize,
    /// Of the batches that are still to come, once the blocks have.
    hashes: Option<std::vec::IntoIter<Hash>>,
}

impl Proving {
    /// `bytes` are all that has come of an entry that must have block `wanted`.
    pub fn advance<S: Suite>(
        &mut self,
        bytes: &[u8],
        wanted: u64,
        signers: Signers<'_>,
    ) -> Result<(), Rejection> {
        if self.hashes.is_none() {
            let Some((_, end)) = part_at(bytes, 0, MOST_UNPROVEN_BYTES)? else { return Ok(()) };
            let Some((blocks, end)) = part_at(bytes, end, MOST_UNPROVEN_BYTES.saturating_sub(end + 4))?
            else {
                return Ok(());
            };
            let (certified, _) =
                Certified::decode_signed::<S>(blocks, signers.roster, signers.least_committee)?;
            if !certified.blocks.iter().any(|it| it.number == wanted) {
                return Err(Rejection::Gap);
            }
            let hashes = Vec::from_iter(certified.blocks.iter().flat_map(|it| &it.entries).map(|it| it.hash));
            *self = Self { bytes: end, hashes: Some(hashes.into_iter()) };
        }
        while let Some((batch, end)) = part_at(bytes, self.bytes, MAX_BATCH_BYTES)? {
            let hash = self.hashes.as_mut().and_then(Iterator::next);
            Batch::decode(Bytes::copy_from_slice(batch))
                .filter(|it| Some(it.hash()) == hash)
                .ok_or(Rejection::Uncertified)?;
            self.bytes = end;
        }
        Ok(())
    }
}

/// The part whose length is at `offset`, and where it ends. None if it has yet to come in full.
fn part_at(bytes: &[u8], offset: usize, most_bytes: usize) -> Result<Option<(&[u8], usize)>, Rejection> {
    let Some((length, rest)) = bytes[offset..].split_first_chunk() else { return Ok(None) };
    match u32::from_le_bytes(*length) as usize {
        length if length > most_bytes => Err(Rejection::Uncertified),
        length => Ok(rest.get(..length).map(|part| (part, offset + 4 + length))),
    }
}
