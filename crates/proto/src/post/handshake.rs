//! How an owner opens a channel to its post: a Noise handshake, behind a tag that is cheap to check.
//!
//! Every peer learns a post's address. Without the tag any of them could keep it busy with forged calls.

use evencast_types::{NodeId, PublicKey};
use rand::Rng;

use super::PostNumber;
use crate::crypto::{NoiseMessage, Parties, SecretKey, SessionKey, Suite};
use crate::wire::WIRE_VERSION;

const HANDSHAKE_KIND: u8 = 0x40;

/// Every datagram to or from a post names the owner in the same place.
pub(crate) fn owner_of(datagram: &[u8]) -> Option<NodeId> {
    datagram.first_chunk().map(|&[_, _, low, high]| NodeId(u16::from_le_bytes([low, high])))
}

pub(crate) fn is_handshake(datagram: &[u8]) -> bool {
    datagram.starts_with(&[WIRE_VERSION, HANDSHAKE_KIND])
}

/// Whether a datagram that an owner sends opens a channel, which costs it far more than any other.
pub fn is_call(datagram: &[u8]) -> bool {
    matches!(*datagram, [first, HANDSHAKE_KIND, ..] if first & super::MARK != 0)
}

pub(crate) struct Keys {
    pub send: SessionKey,
    pub receive: SessionKey,
}

impl Keys {
    fn of(key: SessionKey, is_owner: bool) -> Self {
        let both = blake3::derive_key("evencast link to a post", &key);
        let halves = both.as_chunks().0;
        Self { send: halves[usize::from(is_owner)], receive: halves[usize::from(!is_owner)] }
    }
}

pub(crate) struct Call<S: Suite> {
    initiator: S::Initiator,
    message: NoiseMessage,
}

/// An owner and a post, as one of them sees the two.
pub(crate) struct Pair {
    owner: NodeId,
    mine: SecretKey,
    theirs: PublicKey,
    prologue: Vec<u8>,
    tag_key: [u8; 32],
}

impl Pair {
    pub fn new<S: Suite>(venue: &str, owner: NodeId, mine: &SecretKey, theirs: PublicKey) -> Option<Self> {
        let prologue = format!("evencast post of {owner} in {venue}").into_bytes();
        let tag_key = blake3::keyed_hash(&S::agree(mine, &theirs)?, &prologue).into();
        Some(Self { owner, mine: mine.clone(), theirs, prologue, tag_key })
    }

    fn parties(&self) -> Parties<'_> {
        Parties { mine: &self.mine, theirs: &self.theirs, prologue: &self.prologue }
    }

    /// `call` is what `message` answers, if anything.
    fn tag(&self, number: PostNumber, call: &[u8], message: &NoiseMessage) -> blake3::Hash {
        blake3::keyed_hash(&self.tag_key, &[&[number.0], call, message].concat())
    }

    fn wrap(&self, number: PostNumber, call: &[u8], message: &NoiseMessage) -> Vec<u8> {
        let (head, tag) = ([WIRE_VERSION, HANDSHAKE_KIND], self.tag(number, call, message));
        let mut datagram = [&head[..], &self.owner.0.to_le_bytes(), message, tag.as_bytes()].concat();
        number.mark(&mut datagram);
        datagram
    }

    fn unwrap<'a>(&self, number: PostNumber, call: &[u8], datagram: &'a [u8]) -> Option<&'a NoiseMessage> {
        let (message, tag) = datagram.get(4..)?.split_first_chunk()?;
        (self.tag(number, call, message) == *tag).then_some(message)
    }

    pub fn call<S: Suite>(&self, number: PostNumber, rng: &mut impl Rng) -> Option<(Call<S>, Vec<u8>)> {
        let (initiator, message) = S::initiate(self.parties(), rng.random())?;
        Some((Call { initiator, message }, self.wrap(number, &[], &message)))
    }

    pub fn is_call(&self, number: PostNumber, datagram: &[u8]) -> bool {
        self.unwrap(number, &[], datagram).is_some()
    }

    pub fn answer<S: Suite>(
        &self,
        number: PostNumber,
        datagram: &[u8],
        rng: &mut impl Rng,
    ) -> Option<(Keys, Vec<u8>)> {
        let call = self.unwrap(number, &[], datagram)?;
        let (key, message) = S::respond(self.parties(), rng.random(), call)?;
        Some((Keys::of(key, false), self.wrap(number, call, &message)))
    }

    pub fn is_answer<S: Suite>(&self, number: PostNumber, call: &Call<S>, datagram: &[u8]) -> bool {
        self.unwrap(number, &call.message, datagram).is_some()
    }

    /// Takes `call` only if `datagram` answers it.
    pub fn finish<S: Suite>(
        &self,
        number: PostNumber,
        call: &mut Option<Call<S>>,
        datagram: &[u8],
    ) -> Option<Keys> {
        let message = self.unwrap(number, &call.as_ref()?.message, datagram)?;
        Some(Keys::of(S::finish(call.take()?.initiator, message)?, true))
    }
}
