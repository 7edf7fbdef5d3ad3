//! The bytes between nodes: datagrams, and the frames sealed inside them. All integers are little-endian.

pub mod batch;
pub mod body;
pub mod fork;
pub mod hello;

use bytes::{Buf, BufMut, Bytes};
use evencast_types::{NodeId, Sequence};

use crate::admission::ration::Ration;
use crate::crypto::{Signature, TAG_BYTES};
use crate::wire::batch::{MAX_BATCH_BYTES, Place, Receipt, take};
use crate::wire::fork::Fork;
use crate::wire::hello::{HELLO_KIND, Hello};

pub const WIRE_VERSION: u8 = 3;
/// With its IP and UDP headers it fills an MTU of 1,280. It is fixed, so that no ICMP message can change it.
pub const MAX_DATAGRAM_BYTES: usize = 1252;
pub const ENVELOPE_BYTES: usize = 12;
pub const MAX_FRAMES_BYTES: usize = MAX_DATAGRAM_BYTES - ENVELOPE_BYTES - TAG_BYTES;
/// A batch is cut into pieces or shards of at most this size, which leaves room for a relay's group.
pub const PIECE_BYTES: usize = 936;
/// The most peers that one relay passes a shard on to.
pub const MAX_GROUP: usize = 128;
/// The most chain heads in a pong.
pub const PAGE_HEADS: usize = 80;
/// The most chain heads in a digest.
pub const DIGEST_HEADS: usize = 120;

/// In place of a frame's tag: the rest of the datagram is filler.
const PADDING: u8 = 0;

/// Each lane counts its datagrams apart, because their orders of sending are unrelated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Control = 1,
    Timed = 2,
    Body = 3,
    Share = 4,
}

pub(crate) const LANES: usize = 4;

/// The clear header of a sealed datagram. It is authenticated with the frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub lane: Lane,
    pub from: NodeId,
    pub counter: u64,
}

impl Envelope {
    /// Also the nonce: the sender's id keeps the two directions apart.
    pub fn encode(self) -> [u8; ENVELOPE_BYTES] {
        let mut bytes = [0; ENVELOPE_BYTES];
        let mut out = &mut bytes[..];
        out.put_slice(&[WIRE_VERSION, self.lane as u8]);
        out.put_u16_le(self.from.0);
        out.put_u64_le(self.counter);
        bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram {
    Hello(Hello),
    Sealed(Envelope),
    OtherVersion,
}

impl Datagram {
    /// Reads the clear part. Nothing in it is authentic until its tag has been checked.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        if datagram.len() > MAX_DATAGRAM_BYTES {
            return None;
        }
        let bytes = &mut datagram.get(..datagram.len().checked_sub(TAG_BYTES)?)?;
        if u8::get(bytes)? != WIRE_VERSION {
            return Some(Self::OtherVersion);
        }
        let (kind, from) = (u8::get(bytes)?, NodeId::get(bytes)?);
        let lane = match kind {
            HELLO_KIND => return Hello::decode(from, bytes).map(Self::Hello),
            1 => Lane::Control,
            2 => Lane::Timed,
            3 => Lane::Body,
            4 => Lane::Share,
            _ => return None,
        };
        Some(Self::Sealed(Envelope { lane, from, counter: Field::get(bytes)? }))
    }
}

/// A value with one encoding.
pub trait Field<'a>: Sized {
    fn put(&self, out: &mut Vec<u8>);
    fn get(bytes: &mut &'a [u8]) -> Option<Self>;
}

macro_rules! integer_fields {
    ($($int:ty),*) => {$(
        impl Field<'_> for $int {
            fn put(&self, out: &mut Vec<u8>) {
                out.put_slice(&self.to_le_bytes());
            }
            fn get(bytes: &mut &[u8]) -> Option<Self> {
                take(bytes).map(Self::from_le_bytes)
            }
        }
    )*};
}
integer_fields!(u8, u16, u32, u64, u128);

impl Field<'_> for Sequence {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        u64::get(bytes).map(Self)
    }
}

impl Field<'_> for bool {
    fn put(&self, out: &mut Vec<u8>) {
        out.put_u8((*self).into());
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        u8::get(bytes).filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }
}

impl Field<'_> for NodeId {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        u16::get(bytes).map(Self)
    }
}

impl<'a> Field<'a> for &'a [u8] {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u16).put(out);
        out.put_slice(self);
    }
    fn get(bytes: &mut &'a [u8]) -> Option<Self> {
        let length = u16::get(bytes)?;
        bytes.split_off(..usize::from(length))
    }
}

impl<'a, T: Field<'a>> Field<'a> for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u8).put(out);
        self.iter().for_each(|item| item.put(out));
    }
    fn get(bytes: &mut &'a [u8]) -> Option<Self> {
        let count = usize::from(u8::get(bytes)?);
        let mut items = Self::with_capacity(count.min(bytes.remaining()));
        for _ in 0..count {
            items.push(T::get(bytes)?);
        }
        Some(items)
    }
}

impl Field<'_> for Signature {
    fn put(&self, out: &mut Vec<u8>) {
        out.put_slice(self);
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        take(bytes)
    }
}

impl Field<'_> for Place {
    fn put(&self, out: &mut Vec<u8>) {
        self.end.put(out);
        out.put_slice(&self.hash);
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self { end: Field::get(bytes)?, hash: take(bytes)? })
    }
}

impl Field<'_> for Box<Receipt> {
    fn put(&self, out: &mut Vec<u8>) {
        self.encode(out);
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        Receipt::decode(bytes).map(Box::new)
    }
}

impl Field<'_> for Box<Fork> {
    fn put(&self, out: &mut Vec<u8>) {
        self.encode(out);
    }
    fn get(bytes: &mut &[u8]) -> Option<Self> {
        Fork::decode(bytes).map(Box::new)
    }
}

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
    pub fn cut(batch: &'a crate::wire::batch::Batch) -> impl Iterator<Item = Self> {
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

record! {
    /// The numbers that an opening passed over. The default is none.
    #[derive(Default)]
    Jump { from: Sequence, to: Sequence }
}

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
        /// A `Jumps` has gone before it, and may be lost.
        has_jumps: bool,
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
    /// A witness's answer to a publisher that has just started.
    Recovered {
        proposal: Sequence,
        /// The end of the publisher's chain here.
        head: Sequence,
        /// The highest proposal that this witness has agreed to.
        promised: Sequence,
        /// The head that the publisher named, and the end of the batch that follows it here, or zero if none is kept.
        after: Sequence,
        next: Sequence,
        /// The number that this witness's clock suggests. It binds nobody.
        guess: Sequence,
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

record! {
    /// A witness's word on the opening of `publisher` that ends at `end`.
    Stance {
        publisher: NodeId,
        end: Sequence,
        objects: bool,
        /// The witness holds the opening, and has found that a decisive number of the others do.
        is_settled: bool,
    }
}

record! {
    /// The last batch of `publisher`'s that a witness has acknowledged, of those that it was asked about.
    Canvassed {
        publisher: NodeId,
        place: Place,
        /// It has given the publisher neither an acknowledgement nor a promise.
        is_new: bool,
    }
}

record! {
    /// Asks a witness for the last batch under an ended key, of those that end after `after` and by `until`.
    Question {
        publisher: NodeId,
        after: Sequence,
        until: Sequence,
        /// A print of the keys that the asker's roster lists for the publisher.
        keys: u64,
    }
}

record! {
    /// A witness's answer to a question.
    Closing {
        publisher: NodeId,
        until: Sequence,
        /// The default place if it has no such batch.
        place: Place,
        signature: Signature,
        /// The number of its roster.
        roster: u32,
        /// The publisher has left, and the witness holds nothing after the asker's head and will take no more by signature.
        is_final: bool,
        /// Past the asker's head, a listed key has built on the chain.
        goes_on: bool,
        /// The witness holds none of the chain, and has never given the publisher a promise.
        is_new: bool,
    }
}

/// Declares the frames. Each is its tag, then its fields in order.
macro_rules! frames {
    ($($(#[$doc:meta])* $tag:literal $name:ident { $($field:ident: $type:ty),* })*) => {
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum Frame<'a> {
            $($(#[$doc])* $name { $($field: $type),* }),*
        }

        impl<'a> Frame<'a> {
            pub fn encode(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$name { $($field),* } => {
                        out.push($tag);
                        $($field.put(out);)*
                    })*
                }
            }

            /// Takes one frame off the front of `bytes`, with any padding that follows it.
            pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
                let frame = match u8::get(bytes)? {
                    $($tag => Self::$name { $($field: Field::get(bytes)?),* },)*
                    _ => return None,
                };
                if bytes.first() == Some(&PADDING) {
                    *bytes = &[];
                }
                Some(frame)
            }
        }
    };
}

frames! {
    /// The timed copy of the sender's own batch.
    1 Copy { piece: Piece<'a> }
    /// The timed key to the sender's own body, which came either through relays or whole.
    2 Key { key: BodyKey, has_relays: bool }
    3 Shard { shard: Shard<'a> }
    /// A shard of the sender's own batch, for the receiver to keep and to pass on to `group`, which is in order of id.
    4 Relay { group: Vec<NodeId>, shard: Shard<'a> }
    /// The sender's relays fail it, so it asks for shards straight from the receiver.
    5 Bypass {}
    /// Peers that give the same locality are near each other.
    6 Status { locality: NodeId }
    /// Asks for digests, for the next few seconds. A sender that is behind wants none within `rest_ms` of the last.
    7 Follow { rest_ms: u8 }
    /// Asks for no more digests.
    27 Unfollow {}
    /// The heads that have moved at the sender.
    8 Digest { heads: Vec<Head> }
    9 Fetch { fetch: Fetch }
    10 Repair { piece: Piece<'a> }
    11 Fetched { fetched: Fetched }
    /// It goes before a `Fetched` that tells of retention, and names the jumps in this chain that end past `after`.
    56 Jumps { publisher: NodeId, after: Sequence, jumps: Vec<Jump> }
    12 Ping { ping: Ping }
    13 Pong { ping: Ping, locality: NodeId, heads: Vec<PrintedHead> }
    /// The sender's head, where its print differs from the receiver's.
    14 Receipt { receipt: Box<Receipt> }
    15 Fork { fork: Box<Fork> }
    /// Asks the receiver to be a witness for the sender, whose chain has reached `end`.
    16 Solicit { end: Sequence }
    /// The receiver's chain is on the sender's disk from `whole_from` to `end`, and the sender can take this much more of it.
    /// `jury` is a print of the receiver's witnesses by the sender's roster, or zero if the sender is not among them.
    17 Ack { end: Sequence, whole_from: Sequence, ration: Ration, jury: u32 }
    /// The receiver's gap keeps the sender's orders from being confirmed. The sender has all that follow `after`.
    70 Refill { after: Sequence }
    /// The sender has started, and proposes to number its orders from `proposal`.
    18 Recover { proposal: Sequence, head: Sequence }
    19 Recovered { answer: Recovered }
    /// From one estimator to another.
    20 Note { note: &'a [u8] }
    /// The sender is an outlying site, which the relays of `host` can reach in this time. Zero ends that.
    21 Guest { host: NodeId, reach_us: u16 }
    22 Inquire { question: Question }
    23 Closing { closing: Closing }
    /// As `Fetch`, but the latest batches come first.
    24 FetchBack { fetch: Fetch }
    /// Asks a witness whether this opening would withdraw an order that it stands by.
    25 Contest { opening: Box<Receipt>, stray: Sequence }
    26 Stance { stance: Stance }
    /// Goes with a stance against the opening that ends at `end`: the first batch that it would withdraw.
    35 Objection { end: Sequence, passed: Box<Receipt> }
    /// Asks the sender's witness to find out whether the sender's opening, which ends here, is settled.
    36 Settle { end: Sequence }
    /// Asks a fellow witness how much of this chain it has acknowledged, up to `until`.
    37 Canvass { publisher: NodeId, until: Sequence }
    38 Canvassed { answer: Canvassed }
    /// Asks a witness whether it bars this member.
    51 AskBar { publisher: NodeId }
    52 Bar { publisher: NodeId, bars: bool }
    /// Asks for the batch that follows `after` in this chain, or else for its last.
    53 Compare { publisher: NodeId, after: Sequence }
    54 Compared { after: Sequence, receipt: Box<Receipt>, is_acknowledged: bool }
    /// As `Relay`, but to be passed on only if too few of the shards with these prints come, or to a peer that has sent a `Need`.
    30 Spare { group: Vec<NodeId>, watch: Watch, prints: Vec<u16>, shard: Shard<'a> }
    /// The sender is short of this publisher's shards, and asks for spares for the next few seconds.
    31 Need { publisher: NodeId }
    /// From one node's gossip of signed rosters to another's.
    32 Roster { note: &'a [u8] }
    /// Asks or tells how publishers' orders arrive, for display only.
    33 Fairness { note: &'a [u8] }
    /// Relays have starved the sender of another publisher's bodies, so it asks for whole ones while there is room.
    34 Insure {}
    /// These posts, and no others, send for the sender. A list with a higher serial replaces it.
    40 Delegate { serial: u32, posts: Vec<PostKey> }
    /// The sender holds that list, and has heard from these of its posts.
    41 Leased { serial: u32, heard: Vec<u8> }
    /// From a post, to be heard.
    42 Knock {}
    /// The receiver's batches come only by repair, though it has named posts.
    43 Unserved {}
    /// Asks for the loan of the receiver's posts.
    44 Borrow {}
    45 Lent { loan: Loan, posts: Vec<PostAddress> }
    /// A share of one of the sender's keys, to be sent to every peer at this tick.
    46 Hold { tick: u64, share: u128 }
    /// Part of the sender's own body, whose key is split into the shares with these prints.
    47 Sealed { split: Split, prints: Vec<u64>, shard: Shard<'a> }
    48 Shares { shares: Vec<Share> }
    /// Asks whose shares came for the sender's body that lists this print.
    49 Audit { print: u64 }
    /// A bit for each, by its place in that list.
    50 Audited { print: u64, places: u16 }
    /// Ends a handshake, and times the round trip each way. A `stamp` of zero asks for no reply.
    59 Greeted { stamp_echo: u64, stamp: u64 }
    60 Echo { echo: Echo }
}

impl Frame<'_> {
    /// A sign of life fills its datagram, so that it cannot cross a path on which data is lost.
    pub fn to_bytes(&self) -> Bytes {
        let mut out = Vec::with_capacity(64);
        self.encode(&mut out);
        if matches!(
            self,
            Self::Ping { .. } | Self::Pong { .. } | Self::Echo { echo: Echo { is_full: true, .. } }
        ) {
            out.resize(out.len().max(MAX_FRAMES_BYTES), PADDING);
        }
        out.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_frames_fit_and_signs_of_life_are_as_large() {
        let (publisher, ping) =
            (NodeId(0), Ping { stamp: 0, page: 0, salt: 0, forks: 0, roster: RosterPrint::NONE });
        let shard = Shard { publisher, body: 0, index: 0, sealed: &[0; PIECE_BYTES + TAG_BYTES] };
        let heads = vec![PrintedHead { publisher, end: Sequence::ZERO, print: 0 }; PAGE_HEADS];
        for frame in [
            Frame::Relay { group: vec![publisher; MAX_GROUP], shard },
            Frame::Digest { heads: vec![Head { publisher, end: Sequence::ZERO }; DIGEST_HEADS] },
            Frame::Note { note: &[0; evencast_distance::MAX_NOTE_BYTES] },
        ] {
            assert!(frame.to_bytes().len() <= MAX_FRAMES_BYTES, "{frame:?}");
        }
        for frame in [Frame::Ping { ping }, Frame::Pong { ping, locality: publisher, heads }] {
            let bytes = frame.to_bytes();
            let unread = &mut &bytes[..];
            assert_eq!(
                (bytes.len(), Frame::decode(unread), unread.len()),
                (MAX_FRAMES_BYTES, Some(frame), 0)
            );
        }
    }
}
