//! An observer with one node's key. From the datagrams that reach that node's host it works out
//! when each batch became readable there, without asking the node.

use std::collections::BTreeMap;
use std::sync::Arc;

use evencast_types::{Instant, NodeId, Roster};
use rustc_hash::FxHashMap;

use crate::crypto::{SecretKey, Suite};
use crate::session::seal::{self, PairSecret, key_hint};
use crate::stream::assembly::Assembly;
use crate::wire::batch::Batch;
use crate::wire::{Datagram, Frame, Hello, MAX_DATAGRAM_BYTES};

/// A hello that echoes a token may or may not have opened a session, so the last few are tried.
const HELLOS_KEPT: usize = 16;

struct Candidate<S: Suite> {
    key_hint: [u8; 4],
    mine: u64,
    theirs: u64,
    cipher: Option<S::Cipher>,
}

#[derive(Default)]
struct Chain {
    end: u64,
    waiting: BTreeMap<u64, Batch>,
}

/// It checks no signatures, and its memory is not bounded: it is for test networks.
pub struct Tap<S: Suite> {
    me: NodeId,
    secret: SecretKey,
    roster: Arc<Roster>,
    candidates: FxHashMap<NodeId, Vec<Candidate<S>>>,
    assembly: Assembly<S>,
    chains: FxHashMap<NodeId, Chain>,
}

impl<S: Suite> Tap<S> {
    pub fn new(me: NodeId, secret: SecretKey, roster: Arc<Roster>) -> Self {
        Self {
            me,
            secret,
            roster,
            candidates: FxHashMap::default(),
            assembly: Assembly::new(),
            chains: FxHashMap::default(),
        }
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.roster = roster;
    }

    /// Give it every UDP payload that reaches the host, from its first handshake on. It calls
    /// `on_read` once for each batch that this datagram makes readable in its publisher's sequence.
    pub fn handle(&mut self, now: Instant, datagram: &[u8], mut on_read: impl FnMut(&Batch)) {
        let envelope = match Datagram::decode(datagram) {
            Some(Datagram::Sealed(envelope)) => envelope,
            Some(Datagram::Hello(hello)) if hello.token_echo != 0 => return self.handle_hello(&hello),
            _ => return,
        };
        let (from, mut buffer) = (envelope.from, [0; MAX_DATAGRAM_BYTES]);
        let (Some(member), Some(candidates)) = (self.roster.member(from), self.candidates.get_mut(&from))
        else {
            return;
        };
        let buffer = &mut buffer[..datagram.len()];
        let opened = candidates.iter_mut().position(|candidate| {
            if candidate.cipher.is_none() {
                let key = member.keys.iter().find(|key| key_hint(key) == candidate.key_hint);
                let secret =
                    key.and_then(|key| PairSecret::agree::<S>(&self.secret, key, self.roster.name()));
                candidate.cipher =
                    secret.map(|it| it.cipher::<S>([(self.me, candidate.mine), (from, candidate.theirs)]));
            }
            buffer.copy_from_slice(datagram);
            candidate
                .cipher
                .as_ref()
                .is_some_and(|cipher| seal::open::<S>(cipher, envelope, buffer).is_some())
        });
        let Some(place) = opened else { return };
        candidates.swap(0, place);

        let mut frames = seal::opened_frames(buffer);
        while let Some(frame) = Frame::decode(&mut frames) {
            let batch = match frame {
                Frame::Copy { piece } | Frame::Repair { piece } => {
                    self.assembly.handle_piece(now, from, &piece)
                }
                Frame::Shard { shard } | Frame::Relay { shard, .. } | Frame::Spare { shard, .. } => {
                    self.assembly.handle_shard(now, &shard)
                }
                Frame::Key { key } => self.assembly.handle_key(now, from, &key).map(|it| it.batch),
                _ => None,
            };
            if let Some(batch) = batch {
                self.chains.entry(batch.header().publisher).or_default().extend(batch, &mut on_read);
            }
        }
    }

    fn handle_hello(&mut self, hello: &Hello) {
        let candidates = self.candidates.entry(hello.from).or_insert_with(|| Vec::with_capacity(1));
        if candidates.iter().all(|known| (known.mine, known.theirs) != (hello.token_echo, hello.token)) {
            candidates.truncate(HELLOS_KEPT - 1);
            candidates.insert(
                0,
                Candidate {
                    key_hint: hello.key_hint,
                    mine: hello.token_echo,
                    theirs: hello.token,
                    cipher: None,
                },
            );
        }
    }
}

impl Chain {
    fn extend(&mut self, batch: Batch, on_read: &mut impl FnMut(&Batch)) {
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
