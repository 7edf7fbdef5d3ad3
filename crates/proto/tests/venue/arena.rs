//! One real core, whose costly work is counted, and members that are played by hand.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Estimator, ProbeId, Readiness, Verdict};
use evencast_proto::crypto::{Hash, NoiseMessage, Parties, SessionKey, Signature, Tag};
use evencast_proto::keys::{HelloKey, prologue};
use evencast_proto::wire::hello::{Hello, KeyHint, Step};
use evencast_proto::wire::{Datagram, Envelope, Frame, Lane};
use evencast_proto::{
    Core, MAX_DATAGRAM_BYTES, Output, Production, RoutePolicy, SecretKey, Setup, Suite, WireCosts, seal,
};
use evencast_types::{Instant, Member, NodeId, Now, PublicKey, Roster, Rules, WallTime};

use crate::memory_store::MemoryStore;
use crate::net::{id, key, roster};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub agreements: u64,
    pub answers: u64,
    pub signatures: u64,
    pub notes: u64,
    /// Of datagrams and of shards.
    pub seals_tried: u64,
    /// The flow, as the estimator has been told of it.
    pub orders: u64,
}

thread_local!(static WORK: Cell<Work> = Cell::default());

/// What has been done on this thread since the last call.
pub fn take_work() -> Work {
    WORK.take()
}

fn count(change: impl FnOnce(&mut Work)) {
    let mut work = WORK.get();
    change(&mut work);
    WORK.set(work);
}

pub struct Counted;

impl Suite for Counted {
    type Cipher = <Production as Suite>::Cipher;
    type Initiator = <Production as Suite>::Initiator;

    fn agree(mine: &SecretKey, theirs: &PublicKey) -> Option<[u8; 32]> {
        count(|work| work.agreements += 1);
        Production::agree(mine, theirs)
    }
    fn initiate(parties: Parties<'_>, fresh: [u8; 32]) -> Option<(Self::Initiator, NoiseMessage)> {
        Production::initiate(parties, fresh)
    }
    fn respond(
        parties: Parties<'_>,
        fresh: [u8; 32],
        offer: &NoiseMessage,
    ) -> Option<(SessionKey, NoiseMessage)> {
        count(|work| work.answers += 1);
        Production::respond(parties, fresh, offer)
    }
    fn finish(initiator: Self::Initiator, answer: &NoiseMessage) -> Option<SessionKey> {
        Production::finish(initiator, answer)
    }
    fn cipher(key: &[u8; 16]) -> Self::Cipher {
        Production::cipher(key)
    }
    fn seal(cipher: &Self::Cipher, nonce: [u8; 12], header: &[u8], text: &mut [u8]) -> Tag {
        Production::seal(cipher, nonce, header, text)
    }
    fn open(cipher: &Self::Cipher, nonce: [u8; 12], header: &[u8], sealed: &mut [u8]) -> bool {
        count(|work| work.seals_tried += 1);
        Production::open(cipher, nonce, header, sealed)
    }
    fn sign(key: &SecretKey, digest: &Hash) -> Signature {
        Production::sign(key, digest)
    }
    fn verify(key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        count(|work| work.signatures += 1);
        Production::verify(key, digest, signature)
    }
}

impl Estimator for Counted {
    fn handle_note(&mut self, _: Instant, _: NodeId, _: &[u8]) {
        count(|work| work.notes += 1);
    }
    fn handle_arrival(&mut self, _: Instant, _: NodeId, orders: u16, _: i64) {
        count(|work| work.orders += u64::from(orders));
    }
    fn set_roster(&mut self, _: Instant, _: Arc<Roster>) {}
    fn handle_icmp(&mut self, _: Instant, _: &[u8]) {}
    fn handle_probe_sent(&mut self, _: ProbeId, _: Instant) {}
    fn handle_timeout(&mut self, _: Instant) {}
    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
    fn poll_output(&mut self) -> Option<evencast_distance::Output> {
        None
    }
    fn one_way(&self, _: NodeId) -> Option<Duration> {
        None
    }
    fn revision(&self) -> u64 {
        0
    }
    fn readiness(&self) -> Readiness {
        Readiness::Fair
    }
    fn verdict(&self, _: NodeId) -> Verdict {
        Verdict::default()
    }
}

pub struct Arena {
    /// It has the last id, so that it gives way when offers cross.
    pub core: Core<Counted, MemoryStore>,
    pub me: usize,
    pub now: Now,
    /// What the core has sent, and to whom.
    pub hellos: Vec<(usize, Hello)>,
    pub frames: Vec<(usize, bytes::Bytes)>,
    pub ciphers: Vec<Option<<Production as Suite>::Cipher>>,
    counter: u64,
}

impl Arena {
    pub fn new(members: Vec<Member>) -> Self {
        let me = members.len() - 1;
        let now = Now { mono: Instant::from_nanos(1 << 40), wall: WallTime::from_nanos(1 << 60) };
        let setup = Setup {
            me: id(me),
            secret: key(me),
            roster: roster(members, Rules::default()),
            seed: [1; 32],
            costs: WireCosts { copy_ns: 1000, threads: 1, link_mbit_s: 25_000 },
            route: RoutePolicy::Auto,
            estimator: Box::new(Counted),
            store: MemoryStore::holding(&[]),
        };
        let (hellos, frames, counter) = Default::default();
        Self { core: Core::new(setup, now), me, now, hellos, frames, ciphers: vec![None; me], counter }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now.mono + span;
        loop {
            while let Some(output) = self.core.poll_output(self.now) {
                match output {
                    Output::Datagram { to, bytes } => {
                        let Some(Datagram::Hello(hello)) = Datagram::decode(&bytes) else {
                            panic!("no hello")
                        };
                        self.hellos.push((usize::from(to.port() - 1000), hello));
                    }
                    Output::Frames { to, frames } => self.frames.push((to.index(), frames)),
                    _ => {}
                }
            }
            let next = self.core.poll_timeout().max(self.now.mono);
            self.now = Now { mono: next.min(end), wall: self.now.wall_at(next.min(end)) };
            if next > end {
                return;
            }
            self.core.handle_timeout(self.now);
        }
    }

    pub fn inject(&mut self, datagram: &[u8]) {
        self.core.handle_datagram(self.now, &mut datagram.to_vec());
    }

    /// An offer from `from`, and what finishes it.
    pub fn offer(&mut self, from: usize) -> (Hello, <Production as Suite>::Initiator) {
        self.counter += 1;
        let (mine, theirs, prologue) =
            (&key(from), &key(self.me).public(), &prologue("test", id(from), id(self.me)));
        let fresh = blake3::hash(&self.counter.to_le_bytes()).into();
        let (initiator, noise) = Production::initiate(Parties { mine, theirs, prologue }, fresh).unwrap();
        let (from, key, name, time) = (id(from), KeyHint::of(&mine.public()), self.counter, self.now.wall);
        (
            Hello {
                from,
                key,
                step: Step::Offer,
                name,
                time,
                token: 0,
                stamp: 0,
                stamp_echo: 0,
                noise,
                release: evencast_proto::wire::Release::THIS,
            },
            initiator,
        )
    }

    pub fn tagged(&self, hello: &Hello) -> Vec<u8> {
        let tagger = HelloKey::agree::<Production>(&key(hello.from.index()), &key(self.me).public(), "test");
        tagger.unwrap().datagram(hello)
    }

    /// Sends `hello`, and returns the core's reply.
    pub fn reply_to(&mut self, hello: &Hello) -> Option<Hello> {
        self.hellos.clear();
        self.inject(&self.tagged(hello));
        self.run(Duration::from_millis(1));
        self.hellos.iter().find(|(to, it)| (*to, it.name) == (hello.from.index(), hello.name)).map(|it| it.1)
    }

    /// Returns whether `from` got a new session.
    pub fn shake_hands(&mut self, from: usize) -> bool {
        let (offer, initiator) = self.offer(from);
        let Some(answer) = self.reply_to(&offer) else { return false };
        self.ciphers[from] = Some(Production::cipher(&Production::finish(initiator, &answer.noise).unwrap()));
        self.send(from, &Frame::Greeted { stamp_echo: answer.stamp, stamp: 0 }.to_bytes());
        true
    }

    pub fn send(&mut self, from: usize, frames: &[u8]) {
        let datagram = self.sealed(from, frames);
        self.inject(&datagram);
    }

    pub fn sealed(&mut self, from: usize, frames: &[u8]) -> Vec<u8> {
        self.sealed_in(Lane::Control, from, frames)
    }

    pub fn sealed_in(&mut self, lane: Lane, from: usize, frames: &[u8]) -> Vec<u8> {
        self.counter += 1;
        let envelope = Envelope { lane, from: id(from), counter: self.counter };
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let length =
            seal::seal::<Production>(self.ciphers[from].as_ref().unwrap(), envelope, frames, &mut datagram);
        datagram[..length].to_vec()
    }

    /// Whether the core has sent `peer` a frame of this kind.
    pub fn has_sent(&self, peer: usize, is_kind: impl Fn(Frame<'_>) -> bool) -> bool {
        self.frames
            .iter()
            .any(|(to, frames)| *to == peer && Frame::decode(&mut &frames[..]).is_some_and(&is_kind))
    }
}
