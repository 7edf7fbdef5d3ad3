//! A burst: every datagram of one batch, each with the time at which it must leave.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_arith::read_ahead;
use evencast_types::{Instant, NodeId, Sequence};

use crate::crypto::Suite;
use crate::post::PostNumber;
use crate::relay::wrapping::Wrappings;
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
    /// False for a shard of a sealed body and for a second copy, which may leave a little off its time.
    pub timed: bool,
    /// How much later a shard may leave before its key, or that of a shard behind it, would wait. Zero for a copy.
    pub slack_us: u16,
}

impl Departure {
    /// Until then it gives way to timed copies.
    pub fn latest(&self) -> Instant {
        self.at + Duration::from_micros(self.slack_us.into())
    }

    pub(crate) fn set_latest(&mut self, latest: Instant) {
        self.slack_us = (latest.nanos_after(self.at) / 1000).clamp(0, u16::MAX.into()) as u16;
    }
}

/// For a sleeping thread to wake.
const LEAST_NOTICE: Duration = Duration::from_micros(80);
/// A body goes ahead of its key, and can lose this much of that.
pub(crate) const BODY_GRACE: Duration = Duration::from_micros(300);

/// Moves the departures of a burst that reaches its sender only at `now`, and says how far. Sending the far copies
/// late and the near ones on time would be unfair. Late for all is not.
pub fn postpone(departures: &mut [Departure], now: Instant) -> Duration {
    let due =
        |departure: &Departure| departure.at + if departure.timed { Duration::ZERO } else { BODY_GRACE };
    let first_timed = departures.iter().find(|departure| departure.timed);
    let start_by = departures.first().into_iter().chain(first_timed).map(due).min();
    let delay = start_by.map_or(Duration::ZERO, |start_by| (now + LEAST_NOTICE) - start_by);
    if !delay.is_zero() {
        departures.iter_mut().for_each(|departure| departure.at += delay);
    }
    delay
}

/// Frames that go to many peers. Each peer has its own key, so they can share a counter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    pub lane: Lane,
    pub counter: u64,
    pub frames: Bytes,
}

pub(crate) struct SealedTo<S: Suite> {
    pub address: SocketAddrV4,
    /// With none, its datagrams leave from the sender's own port.
    pub source_port: Option<u16>,
    pub cipher: S::Cipher,
}

pub(crate) type Links<S> = Arc<[Option<SealedTo<S>>]>;

pub struct Burst<S: Suite> {
    pub id: BurstId,
    /// When every copy should arrive.
    pub instant: Instant,
    /// In order of time. Those with one time are a wave, already shuffled.
    pub departures: Vec<Departure>,
    pub payloads: Vec<Payload>,
    pub(crate) wrappings: Wrappings,
    /// Each copy is sent twice, in case one is lost.
    pub has_seconds: bool,
    /// The publisher.
    pub from: NodeId,
    /// The publisher's post that sends it, if one does.
    pub(crate) post: Option<PostNumber>,
    pub(crate) links: Links<S>,
}

impl<S: Suite> Burst<S> {
    pub(crate) fn empty(id: BurstId, instant: Instant, from: NodeId, links: Links<S>) -> Self {
        let (departures, payloads, wrappings) = Default::default();
        Self { id, instant, departures, payloads, wrappings, has_seconds: false, from, post: None, links }
    }

    /// Writes the datagram into `out`, and returns where it goes and its length.
    pub fn seal(&self, departure: &Departure, out: &mut [u8; MAX_DATAGRAM_BYTES]) -> (SocketAddrV4, usize) {
        let link =
            self.links[departure.peer.index()].as_ref().expect("a burst goes only to peers with a session");
        let Payload { lane, counter, ref frames } = self.payloads[usize::from(departure.payload)];
        let envelope = Envelope { lane, from: self.from, counter };
        let prefix = self.wrappings.prefix(departure.payload);
        let parts = prefix.as_ref().map_or([&[], &frames[..]], |prefix| [prefix, &frames[1..]]);
        let length = seal::seal_parts::<S>(&link.cipher, envelope, parts, out);
        self.post.iter().for_each(|post| post.mark(out));
        (link.address, length)
    }

    /// Begins to load what `seal` will read for these, so that the waits for memory overlap.
    pub fn read_ahead(&self, departures: &[Departure]) {
        for departure in departures {
            if let Some(link) = &self.links[departure.peer.index()] {
                S::read_ahead(&link.cipher);
            }
            read_ahead(&self.payloads[usize::from(departure.payload)].frames[..]);
            self.wrappings.read_ahead(departure.payload);
        }
    }

    /// Whether it repeats a copy that has just left.
    pub fn is_second(&self, departure: &Departure) -> bool {
        self.has_seconds
            && !departure.timed
            && self.payloads[usize::from(departure.payload)].lane != Lane::Body
    }

    /// The port that the datagram leaves from, if it is not the sender's own. That picks its ECMP branch.
    pub fn source_port(&self, departure: &Departure) -> Option<u16> {
        self.links[departure.peer.index()].as_ref()?.source_port
    }

    pub fn datagram_bytes(&self, departure: &Departure) -> usize {
        self.payload_bytes(departure.payload)
    }

    pub(crate) fn payload_bytes(&self, payload: u16) -> usize {
        let frames_bytes = self.payloads[usize::from(payload)].frames.len();
        seal::sealed_bytes(
            self.wrappings.prefix_bytes(payload).map_or(frames_bytes, |it| it + frames_bytes - 1),
        )
    }
}

impl<S: Suite> Clone for Burst<S> {
    fn clone(&self) -> Self {
        let (departures, payloads) = (self.departures.clone(), self.payloads.clone());
        let wrappings = self.wrappings.clone();
        Self { departures, payloads, wrappings, links: Arc::clone(&self.links), ..*self }
    }
}

impl<S: Suite> std::fmt::Debug for Burst<S> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Burst({:?} at {:?}, {} datagrams)", self.id, self.instant, self.departures.len())
    }
}
