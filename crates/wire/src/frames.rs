//! Every frame that one node sends another.

use bytes::Bytes;
use evencast_types::{NodeId, Sequence};

use crate::batch::Receipt;
use crate::fork::Fork;
use crate::notice::Notice;
use crate::records::*;
use crate::{Field, MAX_FRAMES_BYTES, Members};

/// In place of a frame's tag: the rest of the datagram is filler.
const PADDING: u8 = 0;

/// Declares the frames. Each is its tag, then its fields in order.
macro_rules! frames {
    ($($(#[$doc:meta])* $tag:literal $name:ident { $($field:ident: $type:ty),* })*) => {
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum Frame<'a> {
            $($(#[$doc])* $name { $($field: $type),* }),*
        }

        #[allow(unused_doc_comments)]
        impl<'a> Frame<'a> {
            pub fn encode(&self, out: &mut Vec<u8>) {
                match self {
                    $($(#[$doc])* Self::$name { $($field),* } => {
                        out.push($tag);
                        $($field.put(out);)*
                    })*
                }
            }

            /// Takes one frame off the front of `bytes`, with any padding that follows it.
            pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
                let frame = match u8::get(bytes)? {
                    $($(#[$doc])* $tag => Self::$name { $($field: Field::get(bytes)?),* },)*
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
    /// `Copy` in the wire that stands in for the next release's.
    #[cfg(feature = "testbed")]
    200 NextCopy { bytes: &'a [u8], index: u8, batch_bytes: u16, end: Sequence }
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
    12 Ping { ping: Ping }
    13 Pong { ping: Ping, locality: NodeId, heads: Vec<PrintedHead> }
    /// The sender's head, where its print differs from the receiver's.
    14 Receipt { receipt: Box<Receipt> }
    15 Fork { fork: Box<Fork> }
    /// From an assessor: how much of the receiver's flow it can take.
    17 Ration { ration: Ration }
    /// The sender is starting, and asks how much of its own chain is too old for any retry.
    71 AskAged {}
    /// The sender has had the receiver's chain up to `end` for so long.
    72 Aged { end: Sequence }
    /// From one estimator to another.
    20 Note { note: &'a [u8] }
    /// The sender is an outlying site, which the relays of `host` can reach in this time. Zero ends that.
    21 Guest { host: NodeId, reach_us: u16 }
    /// As `Fetch`, but the latest batches come first.
    24 FetchBack { fetch: Fetch }
    /// As `Relay`, but to be passed on only if too few of the shards with these prints come, or to a peer that has sent a `Need`.
    30 Spare { group: Vec<NodeId>, watch: Watch, prints: Vec<u16>, shard: Shard<'a> }
    /// `Relay` and `Spare` in wire 5.
    80 WideRelay { group: Members, shard: Shard<'a> }
    81 WideSpare { group: Members, watch: Watch, prints: Vec<u16>, shard: Shard<'a> }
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
    /// Asks a lender when this came, by its wall clock.
    57 Sound { volley: u32 }
    58 Sounded { volley: u32, came_ns: u64 }
    /// Ends a handshake, and times the round trip each way. A `stamp` of zero asks for no reply.
    59 Greeted { stamp_echo: u64, stamp: u64 }
    60 Echo { echo: Echo }
    /// To a clerk, ahead of the sender's own batch.
    61 Notice { notice: Box<Notice> }
    /// The same on wire 5, in a datagram of its own on [`Lane::Notice`](crate::Lane::Notice).
    90 BareNotice { instant_ns: u64, seal: [u8; 32] }
    /// From one node's replica of the tape to another's.
    62 Tape { note: &'a [u8] }
    /// From one clerk to another.
    63 Clerk { note: &'a [u8] }
    /// To a clerk: part of the sender's own batch, which is not final yet.
    16 Offer { piece: Piece<'a> }
}

impl Frame<'_> {
    /// Whether `frames` begin with a [`Frame::Shard`]. It decodes no other kind, since some cost far more.
    pub fn is_shard(frames: &[u8]) -> bool {
        frames.first() == Some(&3)
    }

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
    use crate::{DIGEST_HEADS, MAX_GROUP, PAGE_HEADS, PIECE_BYTES};
    use evencast_batch::crypto::TAG_BYTES;

    #[test]
    fn the_largest_frames_fit_and_signs_of_life_are_as_large() {
        let (publisher, ping) =
            (NodeId(0), Ping { stamp: 0, page: 0, salt: 0, forks: 0, roster: RosterPrint::NONE });
        let shard = Shard { publisher, body: 0, index: 0, sealed: &[0; PIECE_BYTES + TAG_BYTES] };
        let heads = vec![PrintedHead { publisher, end: Sequence::ZERO, print: 0 }; PAGE_HEADS];
        assert!(Frame::is_shard(&Frame::Shard { shard }.to_bytes()));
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
