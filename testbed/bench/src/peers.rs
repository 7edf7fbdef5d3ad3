//! Every peer of the subject: their sessions with it, and their answers to what it asks.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, RwLock};
use std::time::Duration;

use evencast_proto::batch::Batch;
use evencast_proto::seal;
use evencast_proto::wire::hello::{Hello, KeyHint, Step};
use evencast_proto::wire::{
    Datagram, ENVELOPE_BYTES, Envelope, Fetch, Fetched, Frame, Lane, Piece, RosterPrint,
};
use evencast_proto::{MAX_DATAGRAM_BYTES, Production, SecretKey, Suite};
use evencast_replica::Note;
use evencast_sys::host::{LinkSocket, NextHop, clock, packet_header};
use evencast_tape::Ledger;
use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use crate::cast::Cast;
use crate::clerks::Clerks;
use crate::greeting::Greeter;
use crate::subject::Booking;

const FOLLOWERS: usize = 16;
/// Ethernet's preamble, header, checksum and gap.
pub const FRAMING_BYTES: u64 = 38;

struct Session {
    address: SocketAddrV4,
    greeter: Greeter,
    cipher: RwLock<Option<<Production as Suite>::Cipher>>,
    counters: [AtomicU64; Lane::Notice as usize],
}

impl Session {
    fn cipher(&self) -> Option<<Production as Suite>::Cipher> {
        self.cipher.read().expect("no holder panics").clone()
    }
}

/// A peer's fetch of one batch: the peer, the publisher and the batch's end.
pub type Request = (NodeId, NodeId, u64);

pub struct Peers<'a> {
    cast: &'a Cast,
    sessions: Vec<Session>,
    by_address: FxHashMap<Ipv4Addr, NodeId>,
    socket: LinkSocket,
    to_subject: NextHop,
    /// The peers that the subject has most lately asked for digests.
    feeders: Mutex<[Option<NodeId>; 2]>,
    /// The colluders that it has lately sent digests to, and so gives a larger share.
    followers: Mutex<VecDeque<NodeId>>,
    /// The end of the batch in each timed datagram, by its counter. The capture cuts copies short.
    ends: Mutex<FxHashMap<u32, u64>>,
    pub bytes_sent: AtomicU64,
    pub packets_sent: AtomicU64,
    pub clerks: Option<Clerks<'a>>,
}

impl<'a> Peers<'a> {
    pub fn new(cast: &'a Cast, to_subject: NextHop) -> std::io::Result<Self> {
        let members = || cast.roster.members();
        let session = |id, address| Session {
            address,
            greeter: Greeter::new(cast, id),
            cipher: RwLock::default(),
            counters: Default::default(),
        };
        Ok(Self {
            cast,
            sessions: members().map(|member| session(member.id, member.address)).collect(),
            by_address: members().map(|member| (*member.address.ip(), member.id)).collect(),
            socket: LinkSocket::open()?,
            to_subject,
            feeders: Mutex::default(),
            followers: Mutex::default(),
            ends: Mutex::default(),
            bytes_sent: AtomicU64::new(0),
            packets_sent: AtomicU64::new(0),
            clerks: Clerks::new(cast),
        })
    }

    pub fn at(&self, address: Ipv4Addr) -> Option<NodeId> {
        self.by_address.get(&address).copied()
    }

    pub fn note_booking(&self, booking: &Booking) {
        self.ends
            .lock()
            .expect("no holder panics")
            .extend(booking.copies.last().map(|copy| (copy.counter, booking.end)));
    }

    pub fn feeders(&self) -> impl Iterator<Item = NodeId> + use<> {
        let feeders = *self.feeders.lock().expect("no holder panics");
        feeders.into_iter().flatten()
    }

    /// The IPv4 packet in which `from` would send these frames, if it has a session.
    pub fn seal(&self, from: NodeId, lane: Lane, frames: &[u8]) -> Option<Vec<u8>> {
        let session = &self.sessions[from.index()];
        let counter = session.counters[lane as usize - 1].fetch_add(1, Ordering::Relaxed) + 1;
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let length = seal::seal::<Production>(
            &session.cipher()?,
            Envelope { lane, from, counter },
            frames,
            &mut datagram,
        );
        Some(self.packet(from, &datagram[..length]))
    }

    pub fn colluding_follower(&self, draw: usize) -> Option<NodeId> {
        let followers = self.followers.lock().expect("no holder panics");
        followers.get(draw.checked_rem(followers.len())?).copied()
    }

    pub fn secret(&self, id: NodeId) -> &SecretKey {
        &self.sessions[id.index()].greeter.secret
    }

    /// The packet in which the colluder `from` offers a handshake, in its own name or another's.
    pub fn offer(&self, from: NodeId, named: NodeId) -> Vec<u8> {
        let key = KeyHint::of(&self.secret(named).public());
        self.packet(from, &self.sessions[from.index()].greeter.offer(named, key))
    }

    /// The packet is in the subject's socket when this returns.
    pub fn send(&self, packet: &[u8]) {
        self.bytes_sent.fetch_add(packet.len() as u64 + FRAMING_BYTES, Ordering::Relaxed);
        self.packets_sent.fetch_add(1, Ordering::Relaxed);
        self.socket.send([(self.to_subject, packet)], |_| ());
    }

    pub fn send_all(&self, packets: &[Vec<u8>]) {
        let bytes = packets.iter().map(|it| it.len() as u64 + FRAMING_BYTES).sum();
        self.bytes_sent.fetch_add(bytes, Ordering::Relaxed);
        self.packets_sent.fetch_add(packets.len() as u64, Ordering::Relaxed);
        self.socket.send(packets.iter().map(|it| (self.to_subject, &it[..])), |_| ());
    }

    /// Has the played clerks, if there are any, make blocks until `stop`.
    pub fn keep_tape(&self, stop: &AtomicBool) {
        let Some(clerks) = &self.clerks else { return };
        let mut ledger = Ledger::genesis(&self.cast.roster);
        while !stop.load(Ordering::Relaxed) {
            if let Some((feed, frames)) = clerks.step(&mut ledger, clock::wall()) {
                self.send_all(&Vec::from_iter(
                    frames.iter().filter_map(|it| self.seal(feed, Lane::Control, it)),
                ));
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn packet(&self, from: NodeId, datagram: &[u8]) -> Vec<u8> {
        let [from, to] = [from, self.cast.subject].map(|id| self.sessions[id.index()].address);
        [&packet_header(from, to, datagram.len()), datagram].concat()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum PeerReply {
    Hello(Vec<u8>),
    Frames(bytes::Bytes),
}

/// Answers the subject, each time after the peer's round trip.
pub struct Responder<'a> {
    peers: &'a Peers<'a>,
    due: BinaryHeap<Reverse<(Instant, NodeId, PeerReply)>>,
    /// When the last piece left, for each batch that an honest peer fetched.
    pub served: FxHashMap<Request, Instant>,
}

impl<'a> Responder<'a> {
    pub fn new(peers: &'a Peers<'a>) -> Self {
        Self { peers, due: BinaryHeap::new(), served: FxHashMap::default() }
    }

    pub fn send_due(&mut self) {
        let now = clock::mono();
        while self.due.peek().is_some_and(|Reverse((at, ..))| *at <= now) {
            let Reverse((_, peer, answer)) = self.due.pop().expect("it was there");
            let packet = match answer {
                PeerReply::Hello(datagram) => Some(self.peers.packet(peer, &datagram)),
                PeerReply::Frames(frames) => self.peers.seal(peer, Lane::Control, &frames),
            };
            packet.iter().for_each(|packet| self.peers.send(packet));
        }
    }

    pub fn handle(&mut self, now: Instant, peer: NodeId, kind: Datagram, datagram: &[u8]) {
        match kind {
            Datagram::Hello(hello) => _ = self.greet(now, peer, &hello),
            Datagram::Sealed(envelope) if envelope.lane == Lane::Control => {
                self.open(now, peer, envelope, datagram);
            }
            Datagram::Sealed(_) | Datagram::OtherVersion { .. } => {}
        }
    }

    fn greet(&mut self, now: Instant, peer: NodeId, hello: &Hello) -> Option<()> {
        let session = &self.peers.sessions[peer.index()];
        let (key, reply) = match hello.step {
            Step::Offer => {
                session.greeter.answer(hello).map(|(key, answer)| (key, PeerReply::Hello(answer)))?
            }
            Step::Answer => {
                let greeted = Frame::Greeted { stamp_echo: hello.stamp, stamp: 0 };
                (session.greeter.finish(hello)?, PeerReply::Frames(greeted.to_bytes()))
            }
            Step::Retry => return None,
        };
        *session.cipher.write().expect("no holder panics") = Some(Production::cipher(&key));
        self.due.push(Reverse((now + self.peers.cast.round_trip(peer), peer, reply)));
        Some(())
    }

    /// The capture cuts datagrams short, so no tag can be checked. The cipher is a stream, and sealing
    /// a second time gives back the frames. Of a cut datagram, a peer answers only the first.
    fn open(&mut self, now: Instant, peer: NodeId, envelope: Envelope, datagram: &[u8]) {
        let Some(cipher) = self.peers.sessions[peer.index()].cipher() else { return };
        let (sealed, mut opened) = (&datagram[ENVELOPE_BYTES..], [0; MAX_DATAGRAM_BYTES]);
        seal::seal::<Production>(&cipher, envelope, sealed, &mut opened);
        let mut frames = &opened[ENVELOPE_BYTES..];
        let past_the_end = frames.len() - sealed.len();
        while let Some(frame) = Frame::decode(&mut frames) {
            self.handle_frame(now, peer, frame);
            // Only an ensemble's datagrams are whole. They come here without their tags.
            if self.peers.cast.ensemble.is_none() || frames.len() <= past_the_end {
                break;
            }
        }
    }

    fn handle_frame(&mut self, now: Instant, peer: NodeId, frame: Frame<'_>) {
        match frame {
            Frame::Greeted { stamp, .. } => {
                let cast = self.peers.cast;
                self.answer(now, peer, &Frame::Greeted { stamp_echo: stamp, stamp: 0 });
                self.answer(now, peer, &Frame::Status { locality: cast.locality[peer.index()] });
            }
            Frame::Repair { piece } if !self.peers.cast.is_colluder(peer) => {
                self.served.insert((peer, piece.publisher, piece.end.0), now);
            }
            Frame::Digest { .. } if self.peers.cast.is_colluder(peer) => {
                let mut followers = self.peers.followers.lock().expect("no holder panics");
                followers.push_front(peer);
                followers.truncate(FOLLOWERS);
            }
            Frame::Fetch { fetch } => _ = self.serve(now, peer, fetch),
            Frame::Ping { ping } => {
                let locality = self.peers.cast.locality[peer.index()];
                self.answer(now, peer, &Frame::Pong { ping, locality, heads: Vec::new() });
            }
            Frame::Echo { mut echo } => {
                echo.is_answer = true;
                self.answer(now, peer, &Frame::Echo { echo });
            }
            Frame::Offer { piece } => {
                let batch = Batch::decode(bytes::Bytes::copy_from_slice(piece.bytes));
                let opening = batch.filter(|it| it.header().count == 0);
                if let Some((clerks, opening)) = self.peers.clerks.as_ref().zip(opening) {
                    clerks.see(&opening);
                }
            }
            Frame::Tape { note } if let Some(clerks) = &self.peers.clerks => match Note::decode(note) {
                Some(Note::Ask { number, form, follow, .. }) => {
                    let due = now + self.peers.cast.round_trip(peer);
                    for (frames, place) in clerks.answer(peer, number, form, follow).into_iter().zip(0..) {
                        self.due.push(Reverse((
                            due + Duration::from_nanos(place),
                            peer,
                            PeerReply::Frames(frames),
                        )));
                    }
                }
                Some(Note::AskTime { asked, .. }) => {
                    let time = clock::now().wall_at(now + self.peers.cast.round_trip(peer) / 2).as_nanos();
                    let note =
                        Note::Time { asked, arrived: time, answered: time, offsets: Default::default() };
                    self.answer(now, peer, &Frame::Tape { note: &note.encode() });
                }
                _ => {}
            },
            // The subject is the only clerk, and begins its tape once its peers say that they have none.
            Frame::Tape { note } if matches!(Note::decode(note), Some(Note::Ask { .. })) => {
                self.answer(
                    now,
                    peer,
                    &Frame::Tape { note: &Note::End { next: 0, will_feed: false }.encode() },
                );
            }
            // It confirms an order once a peer says that it has the block too.
            Frame::Tape { note } if Note::decode(note) == Some(Note::AskSynced) => {
                let note = Note::Synced { next: u64::MAX, awaited: (0, 0), hash: None }.encode();
                self.answer(now, peer, &Frame::Tape { note: &note });
            }
            Frame::Follow { .. } => {
                let mut feeders = self.peers.feeders.lock().expect("no holder panics");
                if !feeders.contains(&Some(peer)) {
                    *feeders = [feeders[1], Some(peer)];
                }
                self.answer(now, peer, &Frame::Digest { heads: Vec::new() });
                // Nearness is mutual, so a feeder follows the subject in turn.
                self.answer(now, peer, &Frame::Follow { rest_ms: 0 });
            }
            _ => {}
        }
    }

    /// Only the played members of an ensemble keep batches.
    fn serve(&mut self, now: Instant, peer: NodeId, fetch: Fetch) -> Option<()> {
        let (Fetch { publisher, after, until, .. }, cast) = (fetch, self.peers.cast);
        let ensemble = cast.ensemble.as_ref()?;
        let (chains, held_until) =
            (ensemble.chains.read().ok()?, clock::now().wall - ensemble.delay_of(publisher));
        let chain = chains.get(publisher.index())?;
        let chain = &chain[..chain.partition_point(|it| it.header().instant <= held_until)];
        let (head, roster) = (chain.last()?.header().end(), RosterPrint::NONE);
        let (mut fetched, mut bytes) =
            (Fetched { publisher, after, sent: after, head, floor: after, roster }, 0);
        for batch in &chain[chain.partition_point(|it| it.header().end() <= after)..] {
            if batch.header().previous.end >= until || bytes >= fetch.limit_bytes as usize {
                break;
            }
            Piece::cut(batch).for_each(|piece| self.answer(now, peer, &Frame::Repair { piece }));
            (fetched.sent, bytes) = (batch.header().end(), bytes + batch.bytes().len());
        }
        self.answer(now, peer, &Frame::Fetched { fetched });
        Some(())
    }

    fn answer(&mut self, now: Instant, peer: NodeId, frame: &Frame<'_>) {
        self.due.push(Reverse((
            now + self.peers.cast.round_trip(peer),
            peer,
            PeerReply::Frames(frame.to_bytes()),
        )));
    }
}
