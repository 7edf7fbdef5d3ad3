//! Signatures that a driver checks, so that it can use other threads when copies come faster than one can check them.

use std::sync::Arc;

use evencast_types::{NodeId, Now, PublicKey, Roster};

use super::Core;
use crate::crypto::{Hash, Suite};
use crate::store::Store;
use crate::wire::batch::Batch;

/// A timed batch that waits for its signature to be checked.
pub struct Unchecked {
    /// Only the publisher's newest is tried.
    pub key: PublicKey,
    batch: Batch,
    arrived: Now,
    /// Of the session with its publisher.
    generation: u32,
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
    pub fn new(arrived: Now, batch: Batch, roster: &Arc<Roster>) -> Option<Self> {
        let key = *roster.member(batch.header().publisher)?.keys.last()?;
        Some(Self { key, batch, arrived, generation: 0, roster: Arc::clone(roster) })
    }

    pub fn check<S: Suite>(&self) -> Option<Proven> {
        let (key, receipt) = (self.key, self.batch.receipt());
        let holds = receipt.is_signed_by::<S>(self.roster.name(), [key].iter());
        holds.then(|| Proven { key, batch: self.batch.clone(), hash: receipt.hash() })
    }
}

impl Proven {
    /// The hash of `batch`, if this proves that a key in `roster` signed it.
    pub(super) fn hash_of(&self, batch: &Batch, roster: &Roster) -> Option<Hash> {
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

    /// As [`Self::handle_datagram`], but the timed batches that it completes are returned and not taken in.
    ///
    /// Give them to [`Self::handle_checked`] in order, and soon. To the rest of the core it is then as if they
    /// had been that much longer on their way.
    pub fn open_datagram(&mut self, arrived: Now, datagram: &mut [u8], unchecked: &mut Vec<Unchecked>) {
        self.unchecked = Some(std::mem::take(unchecked));
        self.handle_datagram(arrived, datagram);
        *unchecked = self.unchecked.take().expect("it was just put there");
    }

    /// With no proof the core checks the signature itself, against every key of the publisher.
    pub fn handle_checked(&mut self, signature: &Unchecked, proven: Option<&Proven>) {
        let Unchecked { batch, arrived, generation, .. } = signature;
        let publisher = batch.header().publisher;
        // Its publisher may have started again, and a stray from before must not pass for that process's copy.
        if *generation != self.sessions.generation(publisher) {
            return self.context.counters.dropped_no_session += 1;
        }
        let hash = proven.and_then(|it| it.hash_of(batch, &self.context.roster));
        self.take_in_proven(*arrived, batch.clone(), publisher, true, hash);
    }

    /// Leaves a timed batch to the driver, if that has asked for them.
    pub(super) fn leave_unchecked(&mut self, arrived: Now, batch: &Batch) -> bool {
        let Some(left) = &mut self.unchecked else { return false };
        let Some(signature) = Unchecked::new(arrived, batch.clone(), &self.context.roster) else {
            return false;
        };
        left.push(Unchecked { generation: self.sessions.generation(batch.header().publisher), ..signature });
        true
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{Instant, Member, Rules, Sequence, WallTime};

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
        let now = Now { mono: Instant::ZERO, wall: WallTime::ZERO };
        let prove = |batch: &Batch| Unchecked::new(now, batch.clone(), &roster)?.check::<Production>();

        assert_eq!(prove(&forged), None);
        let hash = |batch, roster| prove(&true_one).unwrap().hash_of(batch, roster);
        assert_eq!(hash(&true_one, &roster), Some(true_one.receipt().hash()));
        assert_eq!([hash(&forged, &roster), hash(&true_one, &revoked)], [None, None]);
    }
}
