//! A burst: every datagram of one batch, each with the time at which it must leave.

use std::net::SocketAddrV4;
use std::sync::Arc;

use bytes::Bytes;
use evencast_types::{Instant, NodeId, Sequence};

use crate::crypto::Suite;
use crate::post::PostNumber;
use crate::session::seal;
use crate::wire::{Envelope, Lane, MAX_DATAGRAM_BYTES};

/// The end of the burst's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BurstId(pub Sequence);

impl BurstId {
    /// Of every burst that takes a batch to its publisher's posts. Its departures' peers are not
    /// members, but places in its own list of posts.
    pub const HAUL: Self = Self(Sequence::MAX);
    /// Of every burst of borrowers' shares.
    pub const SHARES: Self = Self(Sequence(u64::MAX - 1));
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Departure {
    pub at: Instant,
    pub peer: NodeId,
    /// An index into the burst's payloads.
    pub payload: u16,
    /// False for a shard of a sealed body, which may leave a little off its time.
    pub timed: bool,
}

/// Frames that go to many peers. Each peer has its own key, so they can share a counter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    pub lane: Lane,
    pub counter: u64,
    pub frames: Bytes,
}

pub(crate) struct Link<S: Suite> {
    pub address: SocketAddrV4,
    pub cipher: S::Cipher,
}

pub(crate) type Links<S> = Arc<[Option<Link<S>>]>;

pub struct Burst<S: Suite> {
    pub id: BurstId,
    /// When every copy should arrive.
    pub instant: Instant,
    /// In order of time. Those with one time are a wave, already shuffled.
    pub departures: Vec<Departure>,
    pub payloads: Vec<Payload>,
    /// For each payload that is a shard to be relayed, its group. Hundreds of them share a few shards.
    pub(crate) relay_prefixes: Vec<Option<Bytes>>,
    /// The publisher.
    pub from: NodeId,
    /// The publisher's post that sends it, if one does.
    pub(crate) post: Option<PostNumber>,
    pub(crate) links: Links<S>,
}

impl<S: Suite> Burst<S> {
    pub(crate) fn empty(id: BurstId, instant: Instant, from: NodeId, links: Links<S>) -> Self {
        let (departures, payloads, relay_prefixes) = Default::default();
        Self { id, instant, departures, payloads, relay_prefixes, from, post: None, links }
    }

    /// Writes the datagram into `out`, and returns where it goes and its length.
    pub fn seal(&self, departure: &Departure, out: &mut [u8; MAX_DATAGRAM_BYTES]) -> (SocketAddrV4, usize) {
        let link =
            self.links[departure.peer.index()].as_ref().expect("a burst goes only to peers with a session");
        let Payload { lane, counter, .. } = self.payloads[usize::from(departure.payload)];
        let envelope = Envelope { lane, from: self.from, counter };
        let length = seal::seal_parts::<S>(&link.cipher, envelope, self.parts(departure.payload), out);
        self.post.iter().for_each(|post| post.mark(out));
        (link.address, length)
    }

    pub fn datagram_bytes(&self, departure: &Departure) -> usize {
        seal::sealed_bytes(self.parts(departure.payload).iter().map(|part| part.len()).sum())
    }

    fn parts(&self, payload: u16) -> [&[u8]; 2] {
        let frames = &self.payloads[usize::from(payload)].frames;
        match self.relay_prefixes.get(usize::from(payload)) {
            Some(Some(prefix)) => [prefix, &frames[1..]],
            _ => [&[], frames],
        }
    }
}

impl<S: Suite> Clone for Burst<S> {
    fn clone(&self) -> Self {
        let (departures, payloads) = (self.departures.clone(), self.payloads.clone());
        let relay_prefixes = self.relay_prefixes.clone();
        Self { departures, payloads, relay_prefixes, links: Arc::clone(&self.links), ..*self }
    }
}

impl<S: Suite> std::fmt::Debug for Burst<S> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Burst({:?} at {:?}, {} datagrams)", self.id, self.instant, self.departures.len())
    }
}
