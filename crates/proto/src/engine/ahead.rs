//! Signatures checked ahead, on a driver's other threads, when copies come faster than one can check them.

use evencast_types::{Instant, NodeId, Now, PublicKey, Roster};

use super::Core;
use crate::admission::Account;
use crate::crypto::{Hash, Signature, Suite};
use crate::store::Store;
use crate::wire::batch::{Batch, Receipt};
use crate::wire::{Datagram, Frame, Lane, MAX_DATAGRAM_BYTES};

/// A signature that the core will have to check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unchecked {
    pub key: PublicKey,
    pub digest: Hash,
    pub signature: Signature,
}

/// A signature that holds. Only [`Unchecked::check`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proven(Unchecked);

impl Unchecked {
    /// It tries only the publisher's newest key.
    fn of(receipt: &Receipt, roster: &Roster) -> Option<Self> {
        let key = *roster.member(receipt.header.publisher)?.keys.last()?;
        Some(Self { key, digest: receipt.digest(roster.name()), signature: receipt.signature })
    }

    pub fn check<S: Suite>(self) -> Option<Proven> {
        S::verify(&self.key, &self.digest, &self.signature).then_some(Proven(self))
    }
}

impl Proven {
    pub(super) fn covers(&self, receipt: &Receipt, roster: &Roster) -> bool {
        Unchecked::of(receipt, roster) == Some(self.0)
    }
}

impl<S: Suite, L: Store> Core<S, L> {
    /// Loads what a datagram from `peer` will need, for a driver that has many waiting. Nothing changes.
    #[inline]
    pub fn read_ahead(&self, peer: NodeId) {
        if peer.index() < self.context.peers.len() {
            self.sessions.read_ahead(peer);
            std::hint::black_box((
                self.context.is_up(peer),
                self.streams.head(peer),
                self.streams.is_barred(peer),
            ));
        }
    }

    /// The signature in `datagram`, if that is a whole timed copy that is worth checking. Nothing changes.
    pub fn peek_signature(&self, now: Instant, datagram: &[u8]) -> Option<Unchecked> {
        let Datagram::Sealed(envelope) = Datagram::decode(datagram)? else { return None };
        if envelope.lane != Lane::Timed {
            return None;
        }
        let copy = &mut [0; MAX_DATAGRAM_BYTES][..datagram.len()];
        copy.copy_from_slice(datagram);
        let Frame::Copy { piece } = Frame::decode(&mut self.sessions.peek(envelope, copy)?)? else {
            return None;
        };
        let from = envelope.from;
        if !self.allows(now, from, Account::Timed) || !self.streams.is_within_rate(now, from) {
            return None;
        }
        let batch = Batch::decode(piece.bytes.to_vec().into())?;
        let is_new = batch.header().publisher == from && !self.streams.has(from, batch.header().end());
        is_new.then(|| Unchecked::of(&batch.receipt(), &self.context.roster))?
    }

    /// As [`Self::handle_datagram`], but the signature that is `proven` is not checked again.
    pub fn handle_proven_datagram(&mut self, arrived: Now, datagram: &mut [u8], proven: Option<Proven>) {
        self.proven = proven;
        self.handle_datagram(arrived, datagram);
    }
}
