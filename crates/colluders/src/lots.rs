//! Who sits on which panel. It follows from the venue file, so a colluder can work it out beforehand.

use std::net::Ipv4Addr;

use evencast_types::{NodeId, Roster};

pub(crate) const PANEL_SIZE: usize = 32;
/// Above this, blocks share panels.
const SMALL_VENUE: usize = 256;
/// About as many leading ranks as make the smallest quorum.
const FIRST_RANKS: usize = 8;

pub(crate) struct Lots {
    seed: [u8; 32],
    ring: Vec<(u32, NodeId)>,
}

impl Lots {
    pub fn new(roster: &Roster) -> Self {
        let mut lots = vec![0; roster.id_limit() * 4];
        blake3::Hasher::new_keyed(roster.seed()).update(b"panel ring").finalize_xof().fill(&mut lots);
        let lot = |&id: &NodeId| (u32::from_le_bytes(lots.as_chunks().0[id.index()]), id);
        let mut ring: Vec<_> = roster.ids().iter().map(lot).collect();
        ring.sort_unstable();
        Self { seed: *roster.seed(), ring }
    }

    /// In order of rank.
    pub fn panel(&self, address: Ipv4Addr) -> impl Iterator<Item = NodeId> + Clone {
        let hash = blake3::keyed_hash(&self.seed, &(address.to_bits() >> 8).to_le_bytes());
        let mut point = u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
        if self.ring.len() > SMALL_VENUE {
            point &= !(u32::MAX >> (self.ring.len() / PANEL_SIZE).next_power_of_two().ilog2());
        }
        let (before, from) = self.ring.split_at(self.ring.partition_point(|&(lot, _)| lot < point));
        from.iter().chain(before).take(PANEL_SIZE).map(|&(_, id)| id)
    }

    /// Friends in the first ranks count twice, since each also takes the place of an honest voter.
    pub fn friendliness(&self, address: Ipv4Addr, colludes: &[bool]) -> usize {
        let friends = self.panel(address).map(|id| usize::from(colludes[id.index()]));
        friends.clone().chain(friends.take(FIRST_RANKS)).sum()
    }

    /// What one block in 32 reaches.
    pub fn friendliness_to_hope_for(&self, colludes: &[bool]) -> usize {
        let mut all: Vec<_> =
            (0..1024).map(|block| self.friendliness(Ipv4Addr::from_bits(block << 8), colludes)).collect();
        all.sort_unstable();
        all[all.len() * 31 / 32]
    }
}
