//! The handshake with each peer, and the sealed channel that it opens.
//!
//! Each side sends a fresh token to the other's roster address, and has a session once that token
//! comes back. So no data goes to an address until its owner has shown that it receives there.

pub mod seal;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_types::{Instant, NodeId, PublicKey, Roster};
use rand::seq::SliceRandom;

use crate::context::{Context, Peer};
use crate::crypto::{SecretKey, Suite};
use crate::publish::burst::{Link, Links};
use crate::session::seal::{PairSecret, ReplayWindow, key_hint};
use crate::wire::{Envelope, Hello, Lane, MAX_DATAGRAM_BYTES, MAX_FRAMES_BYTES};

const HELLOS_PER_TURN: usize = 32;
const TURN: Duration = Duration::from_millis(4);
const FIRST_RETRY: Duration = Duration::from_millis(400);
/// A settled hello that goes unanswered this often may rest on a token that the peer has dropped.
/// Giving up sooner would replace the sessions of a peer that is only slow.
const SETTLE_ATTEMPTS: u8 = 8;
const HELLO_STAMP: u16 = u16::MAX;
const HELLO_COST: Duration = Duration::from_millis(10);

struct Session<S: Suite> {
    cipher: S::Cipher,
    windows: [ReplayWindow; 3],
    sent: u64,
    mine: u64,
    theirs: u64,
    /// The peer is known to have this session too.
    mutual: bool,
}

struct Pair<S: Suite> {
    session: Option<Session<S>>,
    /// For the peer's key with this hint.
    secret: Option<([u8; 4], PairSecret)>,
    /// Moves on with each session, so that a recorded handshake cannot open another.
    generation: u32,
    attempts: u8,
    queued: bool,
}

/// What a hello asks of the rest of the core.
#[derive(Clone, Copy, Default)]
pub(crate) struct Greeting {
    pub new_session: bool,
    /// The peer waits for something sealed, to know that this side has the session.
    pub wants_proof: bool,
}

pub(crate) struct Sessions<S: Suite> {
    secret: SecretKey,
    hint: [u8; 4],
    pairs: Vec<Pair<S>>,
    due: BinaryHeap<Reverse<(Instant, NodeId)>>,
    next_turn: Instant,
    links: Option<Links<S>>,
    pub hellos: VecDeque<(SocketAddrV4, Vec<u8>)>,
}

impl<S: Suite> Sessions<S> {
    pub fn new(secret: SecretKey) -> Self {
        Self {
            hint: key_hint(&secret.public()),
            secret,
            pairs: Vec::new(),
            due: BinaryHeap::new(),
            next_turn: Instant::ZERO,
            links: None,
            hellos: VecDeque::new(),
        }
    }

    /// Forgets the peers that left, moved or lost the key in use since `old`, and greets the new ones.
    pub fn follow_roster(&mut self, now: Instant, context: &mut Context, old: Option<&Roster>) {
        let blank = || Pair { session: None, secret: None, generation: 0, attempts: 0, queued: false };
        self.pairs.reserve_exact(context.peers.len() - self.pairs.len());
        self.pairs.resize_with(context.peers.len(), blank);
        for before in old.into_iter().flat_map(Roster::members) {
            let pair = &mut self.pairs[before.id.index()];
            let holds = context.roster.member(before.id).is_some_and(|member| {
                member.address == before.address
                    && pair.secret.is_none_or(|(hint, _)| member.keys.iter().any(|key| key_hint(key) == hint))
            });
            if !holds {
                *pair = Pair { generation: pair.generation + 1, queued: pair.queued, ..blank() };
                context.peers[before.id.index()] = Peer::default();
                context.peers_revision += 1;
                self.links = None;
            }
        }
        let is_stranger = |id: &NodeId| *id != context.me && self.pairs[id.index()].session.is_none();
        let mut strangers: Vec<_> = context.roster.ids().iter().copied().filter(is_stranger).collect();
        strangers.shuffle(&mut context.rng);
        for (id, place) in strangers.into_iter().zip(0..) {
            self.queue(now + Duration::from_nanos(place), id);
        }
    }

    fn queue(&mut self, at: Instant, id: NodeId) {
        if !std::mem::replace(&mut self.pairs[id.index()].queued, true) {
            self.due.push(Reverse((at, id)));
        }
    }

    pub fn timeout(&self) -> Instant {
        self.due.peek().map_or(Instant::NEVER, |Reverse((at, _))| self.next_turn.max(*at))
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        if now < self.timeout() {
            return;
        }
        self.next_turn = now + TURN;
        let limit = self.hellos.len() + HELLOS_PER_TURN;
        while self.hellos.len() < limit
            && let Some(&Reverse((at, id))) = self.due.peek()
            && at <= now
        {
            self.due.pop();
            self.pairs[id.index()].queued = false;
            self.greet(now, context, id);
        }
        if self.due.is_empty() {
            self.due.shrink_to_fit();
        }
    }

    fn greet(&mut self, now: Instant, context: &mut Context, id: NodeId) {
        let pair = &mut self.pairs[id.index()];
        let Some(member) = context.roster.member(id) else { return };
        if pair.session.as_ref().is_some_and(|session| session.mutual) {
            return;
        }
        pair.attempts = pair.attempts.checked_add(1).unwrap_or(u8::MAX - 1);
        let attempts = pair.attempts;
        let tokens =
            pair.session.as_ref().filter(|_| attempts <= SETTLE_ATTEMPTS).map(|it| (it.mine, it.theirs));
        let secret = match (&pair.session, pair.secret) {
            (Some(_), Some((_, secret))) => Some(secret),
            // Only the peer knows which of its keys it holds, so try each in turn.
            _ => self.secret_for(context, id, &member.keys[usize::from(attempts) % member.keys.len()]),
        };
        if let Some(secret) = secret {
            let (token, echo) = tokens.unwrap_or((self.fresh_token(context, id), 0));
            self.send(now, context, id, secret, tokens.is_some(), [token, echo, 0]);
        }
        // A large venue that starts all at once is slow to answer, and a peer long gone is asked rarely.
        let patience = FIRST_RETRY + Duration::from_micros(500) * context.peer_count() as u32;
        self.queue(now + patience * if attempts < 32 { attempts.min(3).into() } else { 10 }, id);
    }

    fn secret_for(&mut self, context: &Context, id: NodeId, key: &PublicKey) -> Option<PairSecret> {
        let pair = &mut self.pairs[id.index()];
        if let Some((_, secret)) = pair.secret.filter(|(hint, _)| *hint == key_hint(key)) {
            return Some(secret);
        }
        let secret = PairSecret::agree::<S>(&self.secret, key, context.roster.name())?;
        if pair.session.is_none() {
            pair.secret = Some((key_hint(key), secret));
        }
        Some(secret)
    }

    fn fresh_token(&self, context: &Context, id: NodeId) -> u64 {
        context.secret_word([u64::MAX, id.0.into(), self.pairs[id.index()].generation.into()]) | 1
    }

    fn send(
        &mut self,
        now: Instant,
        context: &Context,
        to: NodeId,
        secret: PairSecret,
        settled: bool,
        words: [u64; 3],
    ) {
        let Some(member) = context.roster.member(to) else { return };
        let [token, token_echo, stamp_echo] = words;
        let stamp = context.stamp(now, to, HELLO_STAMP);
        let hello =
            Hello { from: context.me, key_hint: self.hint, settled, token, token_echo, stamp, stamp_echo };
        self.hellos.push_back((member.address, secret.tag_hello(&hello)));
    }

    pub fn handle_hello(
        &mut self,
        now: Instant,
        context: &mut Context,
        hello: &Hello,
        datagram: &[u8],
    ) -> Greeting {
        let id = hello.from;
        let keys =
            context.roster.member(id).filter(|_| id != context.me).map_or(&[][..], |member| &member.keys);
        let key = keys.iter().find(|key| key_hint(key) == hello.key_hint);
        let secret = key.and_then(|key| self.secret_for(context, id, key));
        let Some(secret) = secret.filter(|secret| secret.is_authentic(datagram)) else {
            context.counters.dropped_forged += 1;
            return Greeting::default();
        };
        if !context.may_serve(now, id) {
            context.counters.dropped_over_rate += 1;
            return Greeting::default();
        }
        context.charge(now, id, HELLO_COST);
        context.handle_stamp(now, id, HELLO_STAMP, hello.stamp_echo);

        let fresh = self.fresh_token(context, id);
        let new_session = hello.token_echo == fresh;
        if new_session {
            self.open_session(now, context, hello, secret);
        }
        match self.pairs[id.index()].session.as_mut().filter(|session| session.theirs == hello.token) {
            Some(session) if hello.settled => {
                let wants_proof = hello.token_echo == session.mine;
                session.mutual |= wants_proof;
                return Greeting { new_session, wants_proof };
            }
            Some(&mut Session { mine, theirs, .. }) => {
                self.send(now, context, id, secret, true, [mine, theirs, hello.stamp]);
            }
            None if hello.token_echo == 0 => {
                self.send(now, context, id, secret, false, [fresh, hello.token, hello.stamp])
            }
            None => context.counters.dropped_replayed += 1,
        }
        Greeting { new_session, wants_proof: false }
    }

    fn open_session(&mut self, now: Instant, context: &mut Context, hello: &Hello, secret: PairSecret) {
        let (id, mine, theirs) = (hello.from, hello.token_echo, hello.token);
        let cipher = secret.cipher::<S>([(context.me, mine), (id, theirs)]);
        let pair = &mut self.pairs[id.index()];
        pair.session =
            Some(Session { cipher, windows: Default::default(), sent: 0, mine, theirs, mutual: false });
        pair.secret = Some((hello.key_hint, secret));
        pair.generation += 1;
        pair.attempts = 0;
        if !hello.settled {
            self.queue(now + FIRST_RETRY, id);
        }
        self.links = None;
        context.peers[id.index()].up = true;
        context.peers_revision += 1;
        context.counters.sessions += 1;
    }

    pub fn open<'a>(
        &mut self,
        context: &mut Context,
        envelope: Envelope,
        datagram: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let counters = &mut context.counters;
        let Some(session) = self.pairs.get_mut(envelope.from.index()).and_then(|pair| pair.session.as_mut())
        else {
            counters.dropped_no_session += 1;
            return None;
        };
        let window = &mut session.windows[envelope.lane as usize - 1];
        if !window.is_new(envelope.counter) {
            // A small venue sends each timed datagram twice.
            *if envelope.lane == Lane::Timed {
                &mut counters.copies_repeated
            } else {
                &mut counters.dropped_replayed
            } += 1;
            return None;
        }
        let Some(frames) = seal::open::<S>(&session.cipher, envelope, datagram) else {
            counters.dropped_forged += 1;
            return None;
        };
        window.insert(envelope.counter);
        session.mutual = true;
        Some(frames)
    }

    pub fn read_ahead(&self, peer: NodeId) {
        let session = self.pairs[peer.index()].session.as_ref();
        std::hint::black_box(session.map(|session| (session.windows, session.sent, session.mutual)));
    }

    /// As `open`, but the datagram does not count as seen.
    pub fn peek<'a>(&self, envelope: Envelope, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let session = self.pairs.get(envelope.from.index())?.session.as_ref()?;
        let is_new = session.windows[envelope.lane as usize - 1].is_new(envelope.counter);
        is_new.then(|| seal::open::<S>(&session.cipher, envelope, datagram))?
    }

    pub fn seal(
        &mut self,
        context: &Context,
        to: NodeId,
        frames: &[u8],
        out: &mut [u8; MAX_DATAGRAM_BYTES],
    ) -> Option<(SocketAddrV4, usize)> {
        let address = context.roster.member(to).filter(|_| frames.len() <= MAX_FRAMES_BYTES)?.address;
        let session = self.pairs[to.index()].session.as_mut()?;
        session.sent += 1;
        let envelope = Envelope { lane: Lane::Control, from: context.me, counter: session.sent };
        Some((address, seal::seal::<S>(&session.cipher, envelope, frames, out)))
    }

    /// Every peer's address and key, for threads that seal copies on their own.
    pub fn links(&mut self, context: &Context) -> Links<S> {
        let link = |(pair, id): (&Pair<S>, u32)| {
            let address = context.roster.member(NodeId(id as u16))?.address;
            Some(Link { address, cipher: pair.session.as_ref()?.cipher.clone() })
        };
        Arc::clone(self.links.get_or_insert_with(|| self.pairs.iter().zip(0..).map(link).collect()))
    }
}
