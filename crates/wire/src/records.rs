//! The groups of fields that frames carry.

use evencast_types::{NodeId, Sequence};

use crate::batch::MAX_BATCH_BYTES;
use crate::{Field, PIECE_BYTES};

/// Declares a struct whose encoding is its fields, in order.
macro_rules! record {
    ($(#[$doc:meta])* $name:ident $(<$life:lifetime>)? { $($(#[$note:meta])* $field:ident: $type:ty),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub struct $name $(<$life>)? { $($(#[$note])* pub $field: $type),* }

        impl<'a> Field<'a> for $name $(<$life>)? {
            fn put(&self, out: &mut Vec<u8>) {
                $(self.$field.put(out);)*
            }
            fn get(bytes: &mut &'a [u8]) -> Option<Self> {
                Some(Self { $($field: Field::get(bytes)?),* })
            }
        }
    };
}

record! {
    /// Part of a batch, in the clear once its datagram is opened.
    Piece<'a> { publisher: NodeId, end: Sequence, batch_bytes: u16, index: u8, bytes: &'a [u8] }
}

impl<'a> Piece<'a> {
    pub fn cut(batch: &'a crate::batch::Batch) -> impl Iterator<Item = Self> {
        let (header, bytes) = (batch.header(), batch.bytes());
        bytes.chunks(PIECE_BYTES).zip(0..).map(|(part, index)| Self {
            publisher: header.publisher,
            end: header.end(),
            batch_bytes: bytes.len() as u16,
            index,
            bytes: part,
        })
    }

    /// Whether the piece has a place in its batch, and the length of that place.
    pub fn fits(&self) -> bool {
        let (total, offset) = (usize::from(self.batch_bytes), usize::from(self.index) * PIECE_BYTES);
        total <= MAX_BATCH_BYTES && offset < total && self.bytes.len() == PIECE_BYTES.min(total - offset)
    }
}

record! {
    /// One erasure-coded part of a batch, sealed under a key that has not yet been sent.
    Shard<'a> {
        publisher: NodeId,
        /// A hash of the batch under the key, so until the key comes it tells nothing.
        body: u64,
        index: u8,
        sealed: &'a [u8],
    }
}

record! {
    /// When the holder of a spare is to count its body's shards, how many are enough, and the salt of their prints.
    Watch { wait_us: u16, needed: u8, salt: u64 }
}

record! {
    /// The timed part of a relayed batch.
    BodyKey { body: u64, key: u128, end: Sequence, batch_bytes: u16 }
}

record! {
    /// The end of a publisher's chain at some node.
    Head { publisher: NodeId, end: Sequence }
}

record! {
    /// A head with four bytes of its hash, which show a fork of equal length.
    PrintedHead { publisher: NodeId, end: Sequence, print: u32 }
}

record! {
    /// Asks for up to about `limit_bytes` of the batches that end after `after` and begin before `until`.
    /// With a limit of zero it asks only whether they are still kept.
    Fetch {
        publisher: NodeId,
        after: Sequence,
        until: Sequence,
        limit_bytes: u32,
        /// The answer's datagrams leave this far apart, for an asker whose port drops bursts. Zero for no limit.
        gap_us: u16,
    }
}

pub use evencast_batch::Jump;

record! {
    /// Ends the answer to a fetch.
    Fetched {
        publisher: NodeId,
        after: Sequence,
        /// The end of the last batch sent, or `after`.
        sent: Sequence,
        head: Sequence,
        /// Where the batches that are kept here begin, or `after` if they reach back to it.
        floor: Sequence,
        /// A hole is given up only on the word of peers that hold the same roster.
        roster: RosterPrint,
    }
}

impl Fetched {
    /// The batch that follows `after` is past retention at the sender.
    pub fn is_trimmed(&self) -> bool {
        self.floor > self.after
    }
}

record! {
    /// The roster that a node holds.
    RosterPrint {
        /// Of the seed, the members and their keys, from which every quorum is drawn.
        members: u32,
        /// Of those, and of its number, rules, addresses and sites.
        terms: u32,
        /// Since it started, the node has found that the venue holds its roster.
        is_sure: bool,
    }
}

impl RosterPrint {
    pub const NONE: Self = Self { members: 0, terms: 0, is_sure: false };
}

record! {
    /// Asks for a page of heads. A page past the roster's end makes it a plain sign of life.
    Ping {
        stamp: u64,
        page: u16,
        /// Which four bytes of each hash to print. It changes, so that a print cannot be ground out.
        salt: u8,
        /// A checksum of the forks that the asker knows in that page.
        forks: u64,
        /// The sender's own, in a pong too.
        roster: RosterPrint,
    }
}

record! {
    /// Asks only to be sent back. It feeds what a node tells its operator about the path.
    Echo { stamp: u64, is_full: bool, is_answer: bool }
}

record! {
    /// What the post with this number seals its copies with, for one peer.
    PostKey { post: u8, key: u128 }
}

record! {
    PostAddress { number: u8, ip: u32, port: u16 }
}

record! {
    /// A lender's answer to one borrower.
    Loan {
        key: u128,
        /// When the question came, by the lender's wall clock.
        asked_ns: u64,
        /// How long before a tick its share must be at the lender's node.
        needs_us: u32,
        /// The bound on the lender's clock.
        clock_us: u32,
        posts_out: u8,
        /// How many peers the fleet does not serve on time over a short leg.
        missed: u16,
        /// A host of the fleet is out, or sends late.
        is_late: bool,
        /// A host has lately left out shares for want of room.
        is_crowded: bool,
    }
}

record! {
    /// With its key, what opens a body whose key is split.
    Split { end: Sequence, batch_bytes: u16 }
}

record! {
    /// One lender's part of the key to one of `publisher`'s bodies.
    Share { publisher: NodeId, share: u128 }
}

/// Microseconds of a receiver's work in each second, as the core's `cost::of_batch` counts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ration(pub u32);

impl Ration {
    pub const UNLIMITED: Self = Self(u32::MAX);
}

impl Field<'_> for Ration {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        u32::get(bytes).map(Self)
    }
}
