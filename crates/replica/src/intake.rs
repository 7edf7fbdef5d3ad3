//! What an archive checks of a source's entries, as they come and before it decodes them.

use bytes::Bytes;
use evencast_batch::Production;
use evencast_tape::Rejection;
use evencast_types::Roster;

use crate::Entry;
use crate::transfer::LARGEST_ENTRY_BYTES;
use crate::vetting::{MOST_UNPROVEN_BYTES, Proving, Signers};

/// One entry, which should have the block `wanted`.
pub struct Intake {
    wanted: u64,
    bytes: Vec<u8>,
    proving: Proving,
}

impl Intake {
    pub fn new(wanted: u64) -> Self {
        Self { wanted, bytes: Vec::new(), proving: Proving::default() }
    }

    /// It fails once it holds more than any true entry would that no certificate bears out.
    pub fn push(&mut self, piece: &[u8], roster: &Roster) -> Result<(), Rejection> {
        let length = self.bytes.len() + piece.len();
        let is_proven = |it: &Self| length <= it.proving.bytes + MOST_UNPROVEN_BYTES;
        if !is_proven(self) {
            self.proving.advance::<Production>(
                &self.bytes,
                self.wanted,
                Signers { roster, least_committee: 0 },
            )?;
        }
        if !is_proven(self) || length > LARGEST_ENTRY_BYTES as usize {
            return Err(Rejection::Uncertified);
        }
        self.bytes.extend_from_slice(piece);
        Ok(())
    }

    /// All of it has come.
    pub fn finish(self) -> Unchecked {
        Unchecked(self.bytes.into())
    }
}

pub struct Unchecked(Bytes);

impl Unchecked {
    /// Decodes it only if its certificate is sound. With a later roster, it may be tried again.
    pub fn check(&self, roster: &Roster) -> Result<Entry, Rejection> {
        Entry::decode_signed::<Production>(self.0.clone(), roster, 0).map(|it| it.0)
    }
}
