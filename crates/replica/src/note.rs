//! What one member's replica says to another's. Nothing in a note is believed until a certificate bears it out.

use evencast_tape::Hash;
use serde::{Deserialize, Serialize};

/// With its fields and its frame, a piece fills a datagram.
pub const PIECE_BYTES: usize = 1180;
/// The most pieces in one answer. A burst of more would crowd the timed copies in the asker's socket.
pub const WINDOW_PIECES: usize = 64;
/// A far peer is asked for up to so many answers in one round trip.
pub const MOST_WINDOWS: u32 = 16;
pub const WINDOW_BYTES: u32 = (WINDOW_PIECES * PIECE_BYTES) as u32;
/// In place of a checkpoint's number: the ledger at the end of the peer's tape.
pub const PRESENT: u64 = u64::MAX - 1;

/// How much of an entry is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Form {
    /// The brief of its blocks. The asker has the batches from the stream.
    Bare,
    /// With the blocks in full, and their batches.
    Whole,
    /// In its place, the checkpoint that its segment begins with.
    Start,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note<'a> {
    /// Send the entries from this byte of the one that has this block. If I `follow`, go on with new ones.
    /// An offset past a whole entry's last piece leads on into the next ones. The highest asks only for the answer's end.
    Ask { number: u64, offset: u32, form: Form, follow: bool },
    /// Part of the entry of the blocks `first..next`.
    Piece { first: u64, next: u64, form: Form, total: u32, offset: u32, bytes: &'a [u8] },
    /// Ends an answer. It says where the sender's tape ends, and whether it will send new entries unasked.
    End { next: u64, will_feed: bool },
    /// The sender lacks that entry. Its tape goes on at block `first`, and it has a checkpoint there or later.
    TooOld { first: u64 },
    /// `asked` is by the sender's monotonic clock. The question may carry the sender's `Reach`, which then takes
    /// short-handed clerks' blocks.
    AskTime {
        asked: u64,
        #[serde(deserialize_with = "or_zero")]
        reach_us: Option<u32>,
    },
    /// The sender's wall clock with its lead, when the question arrived and when this answer was made.
    Time {
        asked: u64,
        arrived: u64,
        answered: u64,
        #[serde(deserialize_with = "or_zero")]
        offsets: Offsets,
    },
    /// To a clerk: the longest one-way delay from the sender to any member.
    Reach {
        micros: u32,
        /// The sender takes the blocks of [short-handed](evencast_tape::Bench::short_handed) clerks.
        #[serde(deserialize_with = "or_zero")]
        takes_short_handed: bool,
    },
    /// From a clerk that signs alone.
    AskSynced,
    /// The sender's disk has the blocks before `next`, but for this range, which it is still fetching.
    Synced {
        next: u64,
        awaited: (u64, u64),
        /// Of the block before `next`. Release 0.5.0 gives none.
        #[serde(deserialize_with = "or_zero")]
        hash: Option<Hash>,
    },
    /// A clerk's answer to `Reach`, while its tape is far behind though it hears a quorum.
    Starved,
    /// Release 0.5.0 ignores these.
    Patch(#[serde(borrow)] PatchNote<'a>),
}

/// For the few batches of a block that a member's stream lacks, or has in another version. A block's places are counted in
/// order of publisher and sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PatchNote<'a> {
    /// Two bytes for each of the sender's batches, from that place on.
    Compare { block: u64, from: u32, salt: u128, prints: &'a [u8] },
    /// Within that range of places, the hash and size of each batch whose print is another.
    Differing { block: u64, places: (u32, u32), marks: &'a [u8] },
    /// Send up to a window of these batches, of block `first` and later ones.
    AskBatches { ask: u32, first: u64, spots: &'a [u8] },
    /// Part of the answer, which is empty if the sender has none of them.
    Batches { ask: u32, total: u32, offset: u32, bytes: &'a [u8] },
}

/// What a clerk's answer adds to its host's clock, and how far it is then ahead of the venue's time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offsets {
    pub lead_ns: i64,
    pub error_ns: i64,
}

/// An earlier release neither sends such a field nor reads that far.
fn or_zero<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(bytes: D) -> Result<T, D::Error> {
    Ok(T::deserialize(bytes).unwrap_or_default())
}

impl<'a> Note<'a> {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a note is plain data")
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use evencast_proto::wire::{Frame, MAX_FRAMES_BYTES};

    use super::*;

    #[test]
    fn the_time_passes_to_and_from_the_last_release() {
        let note = |offsets| Note::Time { asked: 1, arrived: 2, answered: 3, offsets };
        let released = [5, 1, 2, 3];
        assert_eq!(Note::decode(&released), Some(note(Offsets::default())));
        assert!(note(Offsets { lead_ns: 9, error_ns: -9 }).encode().starts_with(&released));
    }

    #[test]
    fn so_does_the_question() {
        assert_eq!(Note::decode(&[4, 7]), Some(Note::AskTime { asked: 7, reach_us: None }));
        assert!(Note::AskTime { asked: 7, reach_us: Some(9) }.encode().starts_with(&[4, 7]));
    }

    #[test]
    fn the_largest_piece_fits_a_datagram() {
        let (first, next, total, offset) = (u64::MAX, u64::MAX, u32::MAX, u32::MAX);
        let note =
            Note::Piece { first, next, form: Form::Whole, total, offset, bytes: &[0; PIECE_BYTES] }.encode();
        assert!(Frame::Tape { note: &note }.to_bytes().len() <= MAX_FRAMES_BYTES);
    }
}
