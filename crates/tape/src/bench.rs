//! One committee of clerks, as a given roster shows it: who may sign for each seat, and how many must.

use evencast_proto::Suite;
use evencast_proto::crypto::Hash;
use evencast_types::{Committee, NodeId, PublicKey, Roster};

use crate::Signature;
use crate::codec::hash_of;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    pub id: NodeId,
    /// The keys that the committee was named with, and any that the member has had since. So a clerk that changes
    /// its key can still help to end the committee that names the old one.
    pub keys: Vec<PublicKey>,
    /// The member has been removed from the venue, so the others no longer wait for it.
    pub has_left: bool,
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

fn quorum_of(clerks: usize) -> usize {
    clerks + 1 - third_of(clerks)
}

impl Bench {
    /// The committee that roster number `committee` first named. None if `roster` knows of no such thing.
    pub fn of(roster: &Roster, committee: u32) -> Option<Self> {
        roster.committees().iter().find(|it| it.from == committee).map(|it| Self::new(roster, it))
    }

    /// The same, but clerks count as having left only if the roster that replaced the committee removed them. Otherwise
    /// the last of a committee that was replaced long ago could sign for it alone.
    pub(crate) fn when_replaced(roster: &Roster, committee: u32) -> Option<Self> {
        let mut bench = Self::of(roster, committee)?;
        let replaced =
            roster.committees().iter().map(|it| it.from).find(|&it| it > committee).unwrap_or(u32::MAX);
        for seat in &mut bench.seats {
            seat.has_left &=
                roster.key_spans(seat.id).iter().all(|it| it.end.is_some_and(|it| it.roster <= replaced));
        }
        Some(bench)
    }

    /// The committee that acts for `committee`. That is itself, unless all of its clerks have left the venue.
    pub fn acting(roster: &Roster, committee: u32) -> Option<Self> {
        let from_there = roster.committees().iter().skip_while(|it| it.from != committee);
        from_there.map(|it| Self::new(roster, it)).find(|it| it.staying() > 0)
    }

    fn new(roster: &Roster, committee: &Committee) -> Self {
        let seats = committee.clerks.iter().map(|clerk| {
            let member = roster.member(clerk.id);
            let later = roster.key_spans(clerk.id).iter().filter(|it| it.from > committee.from);
            // The key that is most likely in use comes first.
            let mut keys = member.map_or_else(Vec::new, |it| it.keys.clone());
            for key in clerk.keys.iter().chain(later.map(|it| &it.key)) {
                if !keys.contains(key) {
                    keys.push(*key);
                }
            }
            Seat { id: clerk.id, keys, has_left: member.is_none() }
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

    /// The clerks that are still in the venue.
    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().filter(|it| !it.has_left).map(|it| it.id)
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

    /// A quorum of the clerks that are still in the venue.
    pub fn quorum(&self) -> usize {
        quorum_of(self.staying())
    }

    /// Whether these seats, which must be in rising order, are a quorum of either kind.
    pub fn is_quorum(&self, seats: impl Iterator<Item = usize>) -> bool {
        let (mut all, mut staying, mut next) = (0, 0, 0);
        for at in seats {
            let Some(seat) = self.seats.get(at).filter(|_| at >= next) else { return false };
            (all, staying, next) = (all + 1, staying + usize::from(!seat.has_left), at + 1);
        }
        all >= self.full_quorum() || staying >= self.quorum()
    }

    /// Whether a quorum has signed the digest.
    pub fn is_certified<S: Suite>(&self, digest: &Hash, signatures: &[(u8, Signature)]) -> bool {
        self.is_quorum(signatures.iter().map(|it| it.0.into()))
            && signatures.iter().all(|&(seat, it)| self.is_signed::<S>(seat.into(), digest, it))
    }

    pub fn is_signed<S: Suite>(&self, seat: usize, digest: &Hash, signature: Signature) -> bool {
        let mut keys = self.seats.get(seat).into_iter().flat_map(|it| &it.keys);
        keys.any(|key| S::verify(key, digest, &signature.into()))
    }
}
