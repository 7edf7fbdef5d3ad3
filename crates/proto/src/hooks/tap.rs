//! An observer with one node's key. From the datagrams that reach that node's host it works out
//! when each batch became readable there, without asking the node. The node must be
//! [`crate::Core::tapped`].

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use evencast_types::{Instant, NodeId, Roster, Sequence};
use rustc_hash::FxHashMap;

use crate::crypto::{Parties, SecretKey, Suite};
use crate::hooks::next_wire;
use crate::post::PostNumber;
use crate::post::lease::Leases;
use crate::post::split::gather::Gathering;
use crate::session::keys::{Ephemerals, prologue};
use crate::session::seal;
use crate::stream::assembly::Assembly;
use crate::wire::batch::Batch;
use crate::wire::hello::{Hello, KeyHint, Step};
use crate::wire::{Datagram, Envelope, Frame, MAX_DATAGRAM_BYTES, Release, Share};
use crate::{Final, MAX_UNCONFIRMED};

/// An offer or an answer may or may not have opened a session, so the last few are tried.
const HELLOS_KEPT: usize = 16;

struct Candidate<S: Suite> {
    hello: Hello,
    /// It is worked out when it is first needed.
    cipher: OnceCell<Option<S::Cipher>>,
}

#[derive(Default)]
struct Chain {
    end: Sequence,
    waiting: BTreeMap<Sequence, Batch>,
    /// An opening comes by the tape, unseen. So the first batch that is seen of an epoch may not be its first: these are
    /// the numbers that it has skipped, and the ends of the batches among them that have come since.
    skipped: (Range<Sequence>, BTreeSet<Sequence>),
}

/// It checks no signatures, and its memory is not bounded: it is for test networks.
pub struct Tap<S: Suite> {
    me: NodeId,
    secret: SecretKey,
    roster: Arc<Roster>,
    candidates: FxHashMap<NodeId, Vec<Candidate<S>>>,
    leases: Leases<S>,
    assembly: Assembly<S>,
    gathering: Gathering,
    chains: FxHashMap<NodeId, Chain>,
}

impl<S: Suite> Tap<S> {
    pub fn new(me: NodeId, secret: SecretKey, roster: Arc<Roster>) -> Self {
        Self {
            me,
            secret,
            roster,
            candidates: FxHashMap::default(),
            leases: Leases::new(),
            assembly: Assembly::new(),
            gathering: Gathering::new(),
            chains: FxHashMap::default(),
        }
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.roster = roster;
    }

    /// Give it every UDP payload that reaches the host, from its first handshake on. It calls
    /// `on_read` once for each batch that this datagram makes readable in its publisher's sequence.
    pub fn handle(&mut self, now: Instant, datagram: &[u8], mut on_read: impl FnMut(&Batch)) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let Some(buffer) = buffer.get_mut(..datagram.len()) else { return };
        buffer.copy_from_slice(datagram);
        let post = PostNumber::unmark(buffer);
        let envelope = match Datagram::decode(buffer) {
            Some(Datagram::Sealed(envelope)) => envelope,
            Some(Datagram::Hello(hello)) if post.is_none() && hello.step != Step::Retry => {
                return self.handle_hello(hello);
            }
            _ => return,
        };
        let frames = match post {
            Some(post) => self.leases.open(now, post, envelope, buffer).ok(),
            None => self.open(envelope, datagram, buffer),
        };
        let (from, mut frames) = (envelope.from, frames.unwrap_or_default());
        while let Some(frame) =
            Frame::decode(&mut frames).and_then(|it| next_wire::read(it, from, Release::later(1)))
        {
            let batch = match frame {
                Frame::Copy { piece } | Frame::Repair { piece } => {
                    self.assembly.handle_piece(now, from, &piece)
                }
                Frame::Shard { shard }
                | Frame::Relay { shard, .. }
                | Frame::Spare { shard, .. }
                | Frame::WideRelay { shard, .. }
                | Frame::WideSpare { shard, .. } => self.assembly.handle_shard(now, from, &shard),
                Frame::Key { key, .. } => self.assembly.handle_key(now, from, &key).batch(),
                Frame::Sealed { split, prints, shard } => {
                    self.assembly.handle_unrelayed(now, &shard).or_else(|| {
                        let key = self.gathering.handle_prints(now, split, &prints, &shard)?;
                        self.assembly.handle_key(now, shard.publisher, &key).batch()
                    })
                }
                Frame::Shares { shares } => {
                    let unlock = |share: Share| {
                        let key = self.gathering.handle_share(now, from, share)?;
                        self.assembly.handle_key(now, share.publisher, &key).batch()
                    };
                    for batch in shares.into_iter().filter_map(unlock) {
                        self.chains.entry(batch.header().publisher).or_default().extend(batch, &mut on_read);
                    }
                    None
                }
                Frame::Delegate { serial, posts } => {
                    self.leases.handle_delegate(now, from, serial, &posts);
                    None
                }
                _ => None,
            };
            if let Some(batch) = batch {
                self.chains.entry(batch.header().publisher).or_default().extend(batch, &mut on_read);
            }
        }
    }

    /// For a rig that can see what the tape tells the node.
    pub fn handle_final(&mut self, news: &Final) {
        for opening in news.links.iter().flat_map(|it| &it.batch).filter(|it| it.header().count == 0) {
            let chain = self.chains.entry(opening.header().publisher).or_default();
            chain.end = chain.end.max(opening.header().end());
        }
    }

    fn handle_hello(&mut self, hello: Hello) {
        let candidates = self.candidates.entry(hello.from).or_insert_with(|| Vec::with_capacity(1));
        if candidates.iter().all(|known| known.hello.noise != hello.noise) {
            candidates.truncate(HELLOS_KEPT - 1);
            candidates.insert(0, Candidate { hello, cipher: OnceCell::new() });
            self.leases.forget(hello.from);
        }
    }

    fn open<'a>(&mut self, envelope: Envelope, datagram: &[u8], buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let place = self.candidates.get(&envelope.from)?.iter().position(|Candidate { hello, cipher }| {
            buffer.copy_from_slice(datagram);
            let cipher = cipher.get_or_init(|| self.cipher(hello)).as_ref();
            cipher.is_some_and(|cipher| seal::open::<S>(cipher, envelope, buffer).is_some())
        })?;
        self.candidates.get_mut(&envelope.from)?.swap(0, place);
        Some(seal::opened_frames(buffer))
    }

    /// Plays the node's side of the handshake again.
    fn cipher(&self, hello: &Hello) -> Option<S::Cipher> {
        let theirs = self.roster.member(hello.from)?.keys.iter().find(|key| KeyHint::of(key) == hello.key)?;
        let (mine, venue) = (&self.secret, self.roster.name());
        let fresh = |step| Ephemerals::tapped(mine).draw(hello.name, step);
        let key = if hello.step == Step::Offer {
            let prologue = &prologue(venue, hello.from, self.me);
            S::respond(Parties { mine, theirs, prologue }, fresh(Step::Answer), &hello.noise)?.0
        } else {
            let prologue = &prologue(venue, self.me, hello.from);
            S::finish(S::initiate(Parties { mine, theirs, prologue }, fresh(Step::Offer))?.0, &hello.noise)?
        };
        Some(S::cipher(&key))
    }
}

impl Chain {
    fn extend(&mut self, batch: Batch, on_read: &mut impl FnMut(&Batch)) {
        let (previous, end) = (batch.header().previous.end, batch.header().end());
        if previous.since(self.end) > MAX_UNCONFIRMED
            && self.waiting.range(previous - MAX_UNCONFIRMED..).next().is_none()
        {
            (self.skipped, self.end) = ((self.end..previous, BTreeSet::new()), previous);
        } else if self.skipped.0.contains(&previous) && self.skipped.1.insert(end) {
            return on_read(&batch);
        }
        let mut next = Some(batch);
        while let Some(batch) = next.filter(|batch| batch.header().end() > self.end) {
            if batch.header().previous.end > self.end {
                self.waiting.insert(batch.header().previous.end, batch);
                return;
            }
            self.end = batch.header().end();
            on_read(&batch);
            next = self.waiting.remove(&self.end);
        }
    }
}
