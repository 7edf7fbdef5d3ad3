//! Who sits on which panel. It follows from the venue file, so a colluder can work it out beforehand.

use std::net::Ipv4Addr;

use evencast_survey::watchers_of;
use evencast_types::{NodeId, Roster};

/// About as many leading ranks as make the smallest quorum.
const FIRST_RANKS: usize = 8;

pub(crate) struct Lots(Roster);

impl Lots {
    pub fn new(roster: &Roster) -> Self {
        Self(roster.clone())
    }

    /// In order of rank.
    pub fn panel(&self, address: Ipv4Addr) -> impl Iterator<Item = NodeId> + Clone {
        watchers_of(&self.0, address).into_iter()
    }

    /// Friends in the first ranks count twice, since each also takes the place of an honest voter.
    pub fn friendliness(&self, address: Ipv4Addr, colludes: &[bool]) -> usize {
        let friends = self.panel(address).map(|id| usize::from(colludes[id.index()]));
        friends.clone().chain(friends.take(FIRST_RANKS)).sum()
    }

    pub fn friends(&self, address: Ipv4Addr, colludes: &[bool]) -> usize {
        self.panel(address).filter(|id| colludes[id.index()]).count()
    }

    /// On any one panel.
    pub fn most_friends(&self, colludes: &[bool]) -> usize {
        some_blocks().map(|block| self.friends(block, colludes)).max().unwrap_or(0)
    }

    /// What one block in 32 reaches.
    pub fn friendliness_to_hope_for(&self, colludes: &[bool]) -> usize {
        let mut all: Vec<_> = some_blocks().map(|block| self.friendliness(block, colludes)).collect();
        all.sort_unstable();
        all[all.len() * 31 / 32]
    }
}

/// Enough to meet nearly every panel.
fn some_blocks() -> impl Iterator<Item = Ipv4Addr> {
    (0..1024).map(|block| Ipv4Addr::from_bits(block << 8))
}
