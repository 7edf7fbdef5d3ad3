//! The handshake: Noise KK, carried by hellos.
//!
//! A node that has no session with a peer sends an offer to its roster address, and the peer answers. Each
//! side counts the other as up only on a message that depends on what it sent there. So no data goes to an
//! address until its owner has shown that it receives there, and holds its key.
//!
//! A forged or replayed hello costs a hash and at most one reply, and uses up nothing that its supposed
//! sender needs. Offers and answers are made one at a time, so that no number of them stalls the core.

use std::cmp::Reverse;
use std::time::Duration;

use evencast_types::{Instant, NodeId, PublicKey};
use rand::Rng;

use super::keys::{HelloKey, prologue};
use super::{Session, Sessions};
use crate::admission::cost;
use crate::context::Context;
use crate::crypto::{NoiseMessage, Parties, SessionKey, Suite};
use crate::wire::hello::{Hello, KeyHint, Step};
use crate::wire::{Frame, MAX_DATAGRAM_BYTES};

/// About twice what an answer takes to make. A node greets 4,000 peers in a second.
const TURN: Duration = Duration::from_micros(250);
const FIRST_RETRY: Duration = Duration::from_millis(400);
/// An answer that is sent this often in vain may be to an offer that the peer has dropped.
/// Giving up sooner would replace the sessions of a peer that is only slow.
const ANSWER_ATTEMPTS: u8 = 3;
/// While a start makes headway, a hello with no answer is likelier to be queued than lost. So each peer's first
/// session holds retries back for this long, up to a limit.
const HEADWAY: Duration = Duration::from_millis(100);
const MOST_HEADWAY: Duration = Duration::from_secs(2);
pub(crate) const HELLO_STAMP: u16 = u16::MAX;

/// A handshake under way.
pub(super) enum Handshake<S: Suite> {
    Offering {
        key: KeyHint,
        name: u64,
        token: u64,
        noise: NoiseMessage,
        initiator: Box<S::Initiator>,
    },
    /// The peer's offer waits for its turn.
    Offered(Hello),
    Answered {
        name: u64,
        noise: NoiseMessage,
    },
}

impl<S: Suite> Sessions<S> {
    pub(super) fn queue(&mut self, at: Instant, id: NodeId) {
        if !std::mem::replace(&mut self.pairs[id.index()].is_queued, true) {
            self.due.push(Reverse((at, id)));
        }
    }

    pub fn timeout(&self) -> Instant {
        let due = self.due.peek().map_or(Instant::NEVER, |Reverse((at, _))| *at);
        self.next_turn.max(if self.offers.is_empty() { due } else { Instant::ZERO })
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        while self.timeout() <= now {
            let sent = self.hellos.len();
            if let Some(id) = self.offers.pop_front() {
                self.answer(now, context, id);
            } else if let Some(Reverse((_, id))) = self.due.pop() {
                self.pairs[id.index()].is_queued = false;
                self.greet(now, context, id);
            }
            if self.hellos.len() > sent {
                self.next_turn = now + TURN;
            }
            if self.due.len() < self.due.capacity() / 4 {
                self.due.shrink_to_fit();
            }
        }
    }

    /// Sends whatever the peer has not answered, and looks again later.
    fn greet(&mut self, now: Instant, context: &mut Context, id: NodeId) -> Option<()> {
        let pair = &mut self.pairs[id.index()];
        if pair.session.as_ref().is_some_and(|session| session.is_settled) {
            return None;
        }
        if pair.handshake.is_some() && !self.progress.allows(now, FIRST_RETRY) {
            self.queue(self.progress.allows_at(FIRST_RETRY), id);
            return None;
        }
        pair.attempts = pair.attempts.checked_add(1).unwrap_or(u8::MAX - 1);
        // Only the peer knows which of its keys it holds, so try each in turn.
        let (attempts, keys) = (pair.attempts, &context.roster.member(id)?.keys);
        let theirs = keys[usize::from(attempts) % keys.len()];
        let is_under_way = match pair.handshake.as_deref() {
            Some(Handshake::Offering { key, .. }) => *key == KeyHint::of(&theirs),
            Some(Handshake::Offered(_)) => true,
            Some(Handshake::Answered { .. }) => attempts <= ANSWER_ATTEMPTS,
            None => false,
        };
        self.queue(now + patience(context, attempts), id);
        if !is_under_way {
            self.begin(context, id, &theirs)?;
        }
        self.send_hello(now, context, id, 0)
    }

    fn begin(&mut self, context: &mut Context, id: NodeId, theirs: &PublicKey) -> Option<()> {
        let (name, prologue) = (context.rng.random(), prologue(context.roster.name(), context.me, id));
        let parties = Parties { mine: &self.secret, theirs, prologue: &prologue };
        let (initiator, noise) = S::initiate(parties, self.ephemerals.draw(name, Step::Offer))?;
        let (key, initiator) = (KeyHint::of(theirs), Box::new(initiator));
        self.pairs[id.index()].handshake =
            Some(Box::new(Handshake::Offering { key, name, token: 0, noise, initiator }));
        Some(())
    }

    fn answer(&mut self, now: Instant, context: &mut Context, id: NodeId) -> Option<()> {
        let &Handshake::Offered(offer) = self.pairs[id.index()].handshake.as_deref()? else { return None };
        self.pairs[id.index()].handshake = None;
        let (theirs, prologue) =
            (key_of(context, id, offer.key)?, prologue(context.roster.name(), id, context.me));
        let parties = Parties { mine: &self.secret, theirs: &theirs, prologue: &prologue };
        let (key, noise) = S::respond(parties, self.ephemerals.draw(offer.name, Step::Answer), &offer.noise)?;
        self.install(now, &offer, key, Some(Handshake::Answered { name: offer.name, noise }));
        self.queue(now + patience(context, 1), id);
        self.send_hello(now, context, id, offer.stamp)
    }

    /// With `answered`, the peer has yet to show that it has the session too.
    fn install(&mut self, now: Instant, hello: &Hello, key: SessionKey, answered: Option<Handshake<S>>) {
        let pair = &mut self.pairs[hello.from.index()];
        pair.session = Some(Session {
            cipher: S::cipher(&key),
            seen: Default::default(),
            sent: 0,
            notices_sent: 0,
            key: hello.key,
            hello: print(hello),
            release: hello.release,
            is_settled: answered.is_none(),
        });
        (pair.handshake, pair.attempts) = (answered.map(Box::new), 0);
        if pair.generation == 0 {
            self.progress.charge(now, HEADWAY);
            self.progress.cap(now, MOST_HEADWAY);
        }
        pair.generation += 1;
        self.note_change(hello.from, Some(key));
    }

    /// Returns whether a session has opened.
    pub fn handle_hello(
        &mut self,
        now: Instant,
        context: &mut Context,
        hello: &Hello,
        datagram: &[u8],
    ) -> bool {
        let id = hello.from;
        let key = self.hello_key(context, id, hello.key).filter(|_| datagram.len() == MAX_DATAGRAM_BYTES);
        if !key.is_some_and(|key| key.is_authentic(datagram)) {
            context.counters.dropped_forged += 1;
            return false;
        }
        let pair = &mut self.pairs[id.index()];
        let is_newest = hello.time > pair.newest;
        pair.newest = pair.newest.max(hello.time);
        let is_of_session = pair.session.as_ref().is_some_and(|session| session.hello == print(hello));
        match (hello.step, pair.handshake.as_deref_mut()) {
            (Step::Answer, Some(Handshake::Offering { name, key, .. }))
                if (*name, *key) == (hello.name, hello.key) =>
            {
                return self.finish(now, context, hello).is_some();
            }
            (Step::Retry, Some(Handshake::Offering { name, token, .. })) if *name == hello.name => {
                *token = hello.token;
                self.send_hello(now, context, id, 0);
            }
            (Step::Offer, Some(Handshake::Answered { .. })) if is_of_session => {
                self.send_hello(now, context, id, hello.stamp);
            }
            (Step::Offer, handshake)
                if !is_of_session || matches!(handshake, Some(Handshake::Offering { .. })) =>
            {
                self.handle_offer(now, context, hello, is_newest);
            }
            (Step::Answer, _) if is_of_session => confirm(now, context, hello),
            // The peer has taken a replayed offer, and holds a session that this node does not.
            (Step::Answer, None) if is_newest && context.admit(now, id, cost::HANDSHAKE) => {
                pair.session.iter_mut().for_each(|session| session.is_settled = false);
                self.queue(now, id);
            }
            _ => context.counters.dropped_replayed += 1,
        }
        false
    }

    fn handle_offer(&mut self, now: Instant, context: &mut Context, offer: &Hello, is_newest: bool) {
        let id = offer.from;
        let pair = &mut self.pairs[id.index()];
        // It moves on with each session, so that it serves only once.
        let token = context.secret_word([u64::MAX, id.0.into(), pair.generation.into()]);
        if !is_newest && offer.token != token {
            context.counters.dropped_replayed += 1;
            let retry = Hello { step: Step::Retry, token, noise: [0; _], stamp_echo: 0, ..*offer };
            self.send(now, context, retry);
            return;
        }
        match pair.handshake.as_deref_mut() {
            // Two offers have crossed, and the lower id's stands.
            Some(Handshake::Offering { key, .. }) if *key == offer.key && context.me < id => {
                self.send_hello(now, context, id, 0);
            }
            Some(Handshake::Offered(waiting)) => *waiting = *offer,
            _ if context.admit(now, id, cost::HANDSHAKE) => {
                pair.handshake = Some(Box::new(Handshake::Offered(*offer)));
                self.offers.push_back(id);
            }
            _ => {}
        }
    }

    fn finish(&mut self, now: Instant, context: &mut Context, answer: &Hello) -> Option<()> {
        let id = answer.from;
        let Handshake::Offering { initiator, .. } = *self.pairs[id.index()].handshake.take()? else {
            return None;
        };
        self.install(now, answer, S::finish(*initiator, &answer.noise)?, None);
        context.handle_session(id);
        context.handle_stamp(now, id, HELLO_STAMP, answer.stamp_echo);
        confirm(now, context, answer);
        Some(())
    }

    fn send_hello(&mut self, now: Instant, context: &Context, id: NodeId, stamp_echo: u64) -> Option<()> {
        let pair = &self.pairs[id.index()];
        let (step, key, name, token, noise) = match (pair.handshake.as_deref()?, &pair.session) {
            (&Handshake::Offering { key, name, token, noise, .. }, _) => {
                (Step::Offer, key, name, token, noise)
            }
            (&Handshake::Answered { name, noise }, Some(session)) => {
                (Step::Answer, session.key, name, 0, noise)
            }
            _ => return None,
        };
        let (time, release) = (Default::default(), context.release);
        self.send(
            now,
            context,
            Hello { from: id, key, step, name, time, token, stamp: 0, stamp_echo, noise, release },
        )
    }

    /// Sends `reply` to the member and key that it names, under this node's own name, time and stamp.
    fn send(&mut self, now: Instant, context: &Context, reply: Hello) -> Option<()> {
        let (address, key) =
            (context.roster.member(reply.from)?.address, self.hello_key(context, reply.from, reply.key)?);
        self.last_time = self.started.wall_at(now).max(self.last_time + Duration::from_nanos(1));
        let stamp = context.stamp(now, reply.from, HELLO_STAMP);
        let release = context.release;
        let hello = Hello { from: context.me, key: self.hint, time: self.last_time, stamp, release, ..reply };
        self.hellos.push_back((address, key.datagram(&hello)));
        Some(())
    }

    /// It is agreed once for each of the peer's keys, whoever asks.
    fn hello_key(&mut self, context: &Context, id: NodeId, hint: KeyHint) -> Option<HelloKey> {
        let theirs = key_of(context, id, hint)?;
        let first = &mut self.pairs[id.index()].hello_key;
        let known = first.filter(|key| key.theirs == hint);
        if let Some(key) = known.or_else(|| self.more_hello_keys.get(&(id, hint)).copied()) {
            return Some(key);
        }
        let key = HelloKey::agree::<S>(&self.secret, &theirs, context.roster.name())?;
        self.more_hello_keys.extend(first.replace(key).map(|other| ((id, other.theirs), other)));
        Some(key)
    }
}

/// The name alone would not do: a node that has restarted may answer a replayed offer afresh.
fn print(hello: &Hello) -> u64 {
    hello.name ^ u64::from_le_bytes(*hello.noise.first_chunk().expect("a key is 32 bytes"))
}

fn key_of(context: &Context, id: NodeId, hint: KeyHint) -> Option<PublicKey> {
    let member = context.roster.member(id).filter(|_| id != context.me)?;
    member.keys.iter().copied().find(|key| KeyHint::of(key) == hint)
}

/// A large venue that starts all at once is slow to answer, and a peer long gone is asked rarely.
fn patience(context: &Context, attempts: u8) -> Duration {
    let first = FIRST_RETRY + Duration::from_micros(500) * context.peer_count() as u32;
    first * if attempts < 32 { attempts.min(3).into() } else { 10 }
}

fn confirm(now: Instant, context: &mut Context, answer: &Hello) {
    let stamp = context.stamp(now, answer.from, HELLO_STAMP);
    context.send(answer.from, &Frame::Greeted { stamp_echo: answer.stamp, stamp });
}
