//! A post's side of a detour: where its owner's own way to a post is slow, a sibling passes the haul on.
//!
//! The sibling passes each beat's time on too, so the whole way is timed as the straight one is.

use std::net::SocketAddrV4;

use evencast_types::{NodeId, Now, WallTime};
use serde::{Deserialize, Serialize};

use super::haul::Timings;
use super::{PostNumber, siblings};
use crate::crypto::Suite;
use crate::session::seal::{self, ReplayWindow};
use crate::wire::{Envelope, MAX_DATAGRAM_BYTES};

/// The owner draws one for each detour, so a stolen post can spoil only those that pass it.
pub(crate) type DetourKey = [u8; 32];

/// What a beat tells a post of detours.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Detours {
    pub inward: Option<DetourKey>,
    pub onward: Vec<(SocketAddrV4, DetourKey)>,
}

struct Inward<S: Suite> {
    key: DetourKey,
    cipher: S::Cipher,
    window: ReplayWindow,
    timings: Timings,
}

pub(crate) struct Passage<S: Suite> {
    inward: Option<Inward<S>>,
    onward: Vec<(SocketAddrV4, S::Cipher)>,
}

fn cipher<S: Suite>(key: &DetourKey) -> S::Cipher {
    let derived = blake3::derive_key("evencast detour of a haul", key);
    S::cipher(derived.first_chunk().expect("a hash is 32 bytes"))
}

impl<S: Suite> Passage<S> {
    pub fn new() -> Self {
        Self { inward: None, onward: Vec::new() }
    }

    /// Returns the beat's time, for each sibling that is reached through here.
    pub fn handle_beat(
        &mut self,
        detours: &Detours,
        (owner, me): (NodeId, PostNumber),
        sent: WallTime,
    ) -> Vec<(SocketAddrV4, Vec<u8>)> {
        if self.inward.as_ref().map(|it| it.key) != detours.inward {
            let (window, timings) = Default::default();
            self.inward =
                detours.inward.map(|key| Inward { key, cipher: cipher::<S>(&key), window, timings });
        }
        self.onward = detours.onward.iter().map(|(to, key)| (*to, cipher::<S>(key))).collect();
        detours.onward.iter().map(|(to, key)| (*to, siblings::hail(key, owner, me, sent))).collect()
    }

    /// Seals a part of a haul for each sibling that is reached through here.
    pub fn pass_on(
        &self,
        me: PostNumber,
        envelope: Envelope,
        part: &[u8],
    ) -> impl Iterator<Item = (SocketAddrV4, Vec<u8>)> {
        self.onward.iter().map(move |(to, cipher)| {
            let mut out = [0; MAX_DATAGRAM_BYTES];
            let length = seal::seal::<S>(cipher, envelope, part, &mut out);
            me.mark(&mut out);
            (*to, out[..length].to_vec())
        })
    }

    /// None unless it brings a beat's time by this post's detour.
    pub fn handle_hail(&mut self, arrived: Now, datagram: &[u8]) -> Option<()> {
        let inward = self.inward.as_mut()?;
        let (_, sent) = siblings::read_hail(&inward.key, datagram)?;
        inward.timings.add(arrived, sent);
        Some(())
    }

    pub fn open<'a>(&mut self, envelope: Envelope, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let inward = self.inward.as_mut().filter(|it| it.window.is_new(envelope.counter))?;
        let part = seal::open::<S>(&inward.cipher, envelope, datagram)?;
        inward.window.insert(envelope.counter);
        Some(part)
    }

    pub fn haul_ns(&self, now: Now) -> Option<i64> {
        self.inward.as_ref()?.timings.longest_ns(now.mono)
    }
}
