//! Signatures checked ahead, on a driver's other threads, when copies come faster than one can check them.

use std::sync::Arc;

use evencast_types::{Instant, NodeId, Now, PublicKey, Roster};

use super::Core;
use crate::admission::Account;
use crate::crypto::{Hash, Suite};
use crate::store::Store;
use crate::wire::batch::Batch;
use crate::wire::{Datagram, Frame, Lane, MAX_DATAGRAM_BYTES};

/// A batch whose signature the core will have to check.
#[derive(Clone)]
pub struct Unchecked {
    /// Only the publisher's newest is tried.
    pub key: PublicKey,
    batch: Batch,
    roster: Arc<Roster>,
}

/// A batch whose signature holds, and its hash. Only [`Unchecked::check`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven {
    key: PublicKey,
    batch: Batch,
    hash: Hash,
}

impl Unchecked {
    pub fn new(batch: Batch, roster: &Arc<Roster>) -> Option<Self> {
        let key = *roster.member(batch.header().publisher)?.keys.last()?;
        Some(Self { key, batch, roster: Arc::clone(roster) })
    }

    pub fn check<S: Suite>(&self) -> Option<Proven> {
        let (key, receipt) = (self.key, self.batch.receipt());
        let holds = receipt.is_signed_by::<S>(self.roster.name(), [key].iter());
        holds.then(|| Proven { key, batch: self.batch.clone(), hash: receipt.hash() })
    }
}

impl Proven {
    /// The hash of `batch`, if this proves that a key in `roster` signed it.
    pub(super) fn hash_of(self, batch: &Batch, roster: &Roster) -> Option<Hash> {
        let is_listed = roster.member(batch.header().publisher).is_some_and(|it| it.keys.contains(&self.key));
        (is_listed && self.batch == *batch).then_some(self.hash)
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
        is_new.then(|| Unchecked::new(batch, &self.context.roster))?
    }

    /// As [`Self::handle_datagram`], but the signature that is `proven` is not checked again.
    pub fn handle_proven_datagram(&mut self, arrived: Now, datagram: &mut [u8], proven: Option<Proven>) {
        self.proven = proven;
        self.handle_datagram(arrived, datagram);
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{Member, Rules, Sequence, WallTime};

    use super::*;
    use crate::crypto::{Production, SecretKey};
    use crate::wire::batch::{Draft, Header, Place};

    #[test]
    fn a_proof_holds_only_for_its_own_batch_and_while_its_key_is_listed() {
        let (id, secrets) = (NodeId(1), [1, 2].map(|seed| SecretKey::from_bytes([seed; 32])));
        let [roster, revoked] = secrets.each_ref().map(|secret| {
            let address = "192.0.2.1:7400".parse().unwrap();
            let member =
                Member { id, name: "ams".into(), keys: vec![secret.public()], address, gateway: None };
            Arc::new(
                Roster::new("venue".into(), [0; 32], Rules::default(), vec![member], Vec::new()).unwrap(),
            )
        });
        let header = Header {
            publisher: id,
            previous: Place::default(),
            first: Sequence(1),
            count: 0,
            instant: WallTime::ZERO,
        };
        let [true_one, forged] =
            secrets.map(|secret| Draft::default().sign::<Production>(header, &secret, "venue"));
        let prove = |batch: &Batch| Unchecked::new(batch.clone(), &roster)?.check::<Production>();

        assert_eq!(prove(&forged), None);
        let hash = |batch, roster| prove(&true_one).unwrap().hash_of(batch, roster);
        assert_eq!(hash(&true_one, &roster), Some(true_one.receipt().hash()));
        assert_eq!([hash(&forged, &roster), hash(&true_one, &revoked)], [None, None]);
    }
}
