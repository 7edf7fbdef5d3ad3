//! Who sits on which panel. It follows from the venue file, so a colluder can work it out beforehand.

use std::net::Ipv4Addr;

use evencast_distance::Draw;
use evencast_types::{NodeId, Roster};

/// About as many leading ranks as make the smallest quorum.
const FIRST_RANKS: usize = 8;

pub(crate) struct Lots(Draw);

impl Lots {
    pub fn new(roster: &Roster) -> Self {
        Self(Draw::new(roster))
    }

    /// In order of rank.
    pub fn panel(&self, address: Ipv4Addr) -> impl Iterator<Item = NodeId> + Clone {
        self.0.members_for(address)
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
