//! One committee of clerks, as a given roster shows it: who may sign for each seat, and how many must.

use evencast_proto::Suite;
use evencast_proto::crypto::Hash;
use evencast_types::{Committee, Ending, KeySpan, NodeId, PublicKey, Roster};

use crate::Signature;
use crate::codec::hash_of;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    pub id: NodeId,
    /// The keys that the committee was named with, and any that their holder has changed to. So a clerk that changes
    /// its key can still help to end the committee that names the old one.
    pub keys: Vec<PublicKey>,
    /// The roster that removed the member or replaced its key. A new holder never gets the seat, since the old one may
    /// still be voting in it.
    left_at: Option<u32>,
}

impl Seat {
    /// The others no longer wait for it.
    pub fn has_left(&self) -> bool {
        self.left_at.is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bench {
    committee: u32,
    venue: Hash,
    seats: Vec<Seat>,
}

/// Binds every hash and signature of the tape to one venue.
pub(crate) fn venue_of(roster: &Roster) -> Hash {
    hash_of("evencast tape venue", &(roster.name(), roster.digest_of(0)))
}

/// The fewest of `clerks` that must include an honest one.
fn third_of(clerks: usize) -> usize {
    clerks.div_ceil(3)
}

/// The fewest of `clerks` that can make a block.
pub fn quorum_of(clerks: usize) -> usize {
    clerks + 1 - third_of(clerks)
}

impl Bench {
    /// The committee that roster number `committee` first named. None if `roster` knows of no such thing.
    pub fn of(roster: &Roster, committee: u32) -> Option<Self> {
        roster.committees().iter().find(|it| it.from == committee).map(|it| Self::new(roster, it))
    }

    fn new(roster: &Roster, committee: &Committee) -> Self {
        let seats = committee.clerks.iter().map(|clerk| {
            let spans = roster.key_spans(clerk.id);
            let ends = spans.iter().filter_map(|it| it.end).filter(|it| it.cause != Ending::Rotated);
            let left_at = ends.map(|it| it.roster).filter(|&it| it > committee.from).min();
            // A key that was taken up under release 0.2.0 counts as valid since its predecessor was.
            let is_held = |it: &&KeySpan| {
                it.from < left_at.unwrap_or(u32::MAX) && it.end.is_none_or(|end| end.roster > committee.from)
            };
            let later = spans.iter().filter(is_held).map(|it| &it.key).filter(|it| !clerk.keys.contains(it));
            // The key that is most likely in use comes first.
            Seat { id: clerk.id, keys: clerk.keys.iter().chain(later).rev().copied().collect(), left_at }
        });
        Self { committee: committee.from, venue: venue_of(roster), seats: seats.collect() }
    }

    pub fn committee(&self) -> u32 {
        self.committee
    }

    pub fn venue(&self) -> &Hash {
        &self.venue
    }

    /// In order of id.
    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    pub fn seat_of(&self, id: NodeId) -> Option<usize> {
        self.seats.binary_search_by_key(&id, |it| it.id).ok()
    }

    /// The clerks that still have their seats.
    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().filter(|it| !it.has_left()).map(|it| it.id)
    }

    fn staying(&self) -> usize {
        self.ids().count()
    }

    /// So many clerks include an honest one.
    pub fn third(&self) -> usize {
        third_of(self.seats.len())
    }

    /// A quorum of all the seats.
    pub fn full_quorum(&self) -> usize {
        quorum_of(self.seats.len())
    }

    /// The fewest that share a third of the seats with every full quorum.
    fn least_quorum(&self) -> usize {
        2 * self.third() - 1
    }

    /// How many of [`Self::ids`] must sign.
    pub fn quorum(&self) -> usize {
        self.staying().clamp(self.least_quorum(), self.full_quorum())
    }

    /// The clerks that have left could have made a block with no honest one of the rest, so the rest cannot tell where
    /// the tape ends.
    pub fn is_stranded(&self) -> bool {
        self.staying() < self.least_quorum()
    }

    /// Whether these seats, which must be in rising order, are a full quorum, or all that some roster left if that did not
    /// strand them. Any two such sets share a third of the seats, whichever rosters their clerks have heard of.
    pub fn is_quorum(&self, seats: impl Iterator<Item = usize>) -> bool {
        self.is_full_or_rest(seats, self.least_quorum())
    }

    /// Whether release 0.4.0 took them for a quorum. Its tapes have such certificates, but a false clerk can make one too.
    pub(crate) fn was_quorum(&self, seats: impl Iterator<Item = usize>) -> bool {
        self.is_full_or_rest(seats, self.third())
    }

    fn is_full_or_rest(&self, seats: impl Iterator<Item = usize>, least: usize) -> bool {
        let (mut seats, mut present, mut last_left_at) = (seats.peekable(), 0, 0);
        let left_at = |seat: &Seat| seat.left_at.unwrap_or(u32::MAX);
        for (at, seat) in self.seats.iter().enumerate() {
            match seats.next_if_eq(&at) {
                Some(_) => present += 1,
                None => last_left_at = last_left_at.max(left_at(seat)),
            }
        }
        let staying_then = self.seats.iter().filter(|it| left_at(it) > last_left_at).count();
        seats.next().is_none() && (present >= self.full_quorum() || staying_then >= least)
    }

    /// Whether a quorum has signed the digest.
    pub fn is_certified<S: Suite>(&self, digest: &Hash, signatures: &[(u8, Signature)]) -> bool {
        self.is_quorum(signatures.iter().map(|it| it.0.into())) && self.are_signed::<S>(digest, signatures)
    }

    pub(crate) fn are_signed<S: Suite>(&self, digest: &Hash, signatures: &[(u8, Signature)]) -> bool {
        signatures.iter().all(|&(seat, it)| self.is_signed::<S>(seat.into(), digest, it))
    }

    pub fn is_signed<S: Suite>(&self, seat: usize, digest: &Hash, signature: Signature) -> bool {
        let mut keys = self.seats.get(seat).into_iter().flat_map(|it| &it.keys);
        keys.any(|key| S::verify(key, digest, &signature.into()))
    }
}
