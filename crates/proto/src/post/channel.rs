//! The sealed channel between an owner and one of its posts. The owner opens it, afresh whenever either starts.

use std::collections::VecDeque;

use evencast_types::{Instant, NodeId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::handshake::Keys;
use super::message::Message;
use super::mirror::{Mirror, Reflection};
use crate::crypto::Suite;
use crate::session::seal::{self, ReplayWindow};
use crate::wire::{Envelope, LANES, Lane, MAX_DATAGRAM_BYTES};

/// What came over a channel.
pub(crate) enum Heard<'a, Sign, Entry> {
    Sign(Sign),
    Entries(Vec<(NodeId, Entry)>),
    /// Part of a batch.
    Haul(&'a [u8]),
    RosterNote(Vec<u8>),
    Ack,
}

/// One end of an open channel. It mirrors a table of `Entry` to the other.
pub(crate) struct Channel<S: Suite, Entry> {
    owner: NodeId,
    pub send: S::Cipher,
    receive: S::Cipher,
    sent: u64,
    windows: [ReplayWindow; LANES],
    pub table: Mirror<Entry>,
    theirs: Reflection,
    waiting: VecDeque<Vec<u8>>,
}

impl<S: Suite, Entry: Clone + Default + PartialEq + Serialize> Channel<S, Entry> {
    pub fn new(owner: NodeId, keys: &Keys) -> Self {
        Self {
            owner,
            send: S::cipher(&keys.send),
            receive: S::cipher(&keys.receive),
            sent: 0,
            windows: Default::default(),
            table: Mirror::new(),
            theirs: Reflection::default(),
            waiting: VecDeque::new(),
        }
    }

    pub fn sign(&mut self, sign: impl Serialize) {
        self.tell(&Message::<_, Entry>::Sign(sign));
    }

    pub fn send_roster_note(&mut self, note: &[u8]) {
        self.tell(&Message::<(), _>::RosterNote(note.into()));
    }

    fn tell(&mut self, message: &Message<impl Serialize, Entry>) {
        self.sent += 1;
        let envelope = Envelope { lane: Lane::Control, from: self.owner, counter: self.sent };
        let (bytes, mut out) = (postcard::to_stdvec(message).expect("plain data"), [0; MAX_DATAGRAM_BYTES]);
        let length = seal::seal::<S>(&self.send, envelope, &bytes, &mut out);
        self.waiting.push_back(out[..length].to_vec());
    }

    /// Sends what has changed in the table, and what seems lost.
    pub fn flush(&mut self, now: Instant) {
        while let Some((page, entries)) = self.table.poll_page(now) {
            self.tell(&Message::<(), _>::Entries { page, entries });
        }
    }

    pub fn poll_datagram(&mut self) -> Option<Vec<u8>> {
        self.waiting.pop_front()
    }

    /// Whether `datagram` was sealed for this channel, and is no repeat. Nothing changes.
    pub fn opens(&self, envelope: Envelope, datagram: &[u8]) -> bool {
        self.windows[envelope.lane as usize - 1].is_new(envelope.counter)
            && seal::open::<S>(&self.receive, envelope, &mut datagram.to_vec()).is_some()
    }

    pub fn open<'a, Sign: DeserializeOwned, Theirs: DeserializeOwned>(
        &mut self,
        envelope: Envelope,
        datagram: &'a mut [u8],
    ) -> Option<Heard<'a, Sign, Theirs>> {
        let window = &mut self.windows[envelope.lane as usize - 1];
        let bytes =
            window.is_new(envelope.counter).then(|| seal::open::<S>(&self.receive, envelope, datagram))??;
        window.insert(envelope.counter);
        if envelope.lane == Lane::Body {
            return Some(Heard::Haul(bytes));
        }
        Some(match postcard::from_bytes(bytes).ok()? {
            Message::Sign(sign) => Heard::Sign(sign),
            Message::Entries { page, mut entries } => {
                self.tell(&Message::<(), _>::Ack { page });
                self.theirs.keep_news(page, &mut entries);
                Heard::Entries(entries)
            }
            Message::RosterNote(note) => Heard::RosterNote(note),
            Message::Ack { page } => {
                self.table.handle_ack(page);
                Heard::Ack
            }
        })
    }
}
