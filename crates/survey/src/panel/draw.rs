//! Who sits on which panel, and how many of them must agree.

use std::net::Ipv4Addr;

use evencast_types::{NodeId, Roster};

pub const PANEL_SIZE: usize = 32;
/// Up to this, each block has a panel of its own, which spreads the work. Above it blocks share panels,
/// so that one note carries many votes.
const SMALL_VENUE: usize = 256;
const COLLUDING_SHARE: f64 = 0.15;

/// A /24: the unit that a panel is drawn for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Block(u32);

impl Block {
    pub fn of(address: Ipv4Addr) -> Self {
        Self(address.to_bits() >> 8)
    }

    pub fn first(self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.0 << 8)
    }

    pub fn last(self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.0 << 8 | 255)
    }
}

/// A set of ranks in one panel.
pub(crate) type Ranks = u32;

/// The members stand in a ring by lot. A panel is those who follow a point on it, so a member who
/// joins or leaves changes few panels.
pub struct Draw {
    seed: [u8; 32],
    ring: Vec<(u32, NodeId)>,
    places: Vec<u16>,
    /// For each count of leading ranks, how many of them must agree.
    needed: [u8; PANEL_SIZE + 1],
}

impl Draw {
    pub fn new(roster: &Roster) -> Self {
        let mut lots = vec![0; roster.id_limit() * 4];
        blake3::Hasher::new_keyed(roster.seed()).update(b"panel ring").finalize_xof().fill(&mut lots);
        let lots = lots.as_chunks::<4>().0;
        let mut ring: Vec<_> =
            roster.ids().iter().map(|&id| (u32::from_le_bytes(lots[id.index()]), id)).collect();
        ring.sort_unstable();
        let mut places = vec![0; roster.id_limit()];
        for (place, (_, id)) in ring.iter().enumerate() {
            places[id.index()] = place as u16;
        }
        // A small venue has fewer panels to capture, and needs its quorums sooner.
        let risk = if ring.len() <= SMALL_VENUE { 1.2e-5 } else { 1e-6 };
        let members = ring.len();
        let colluders =
            ((members as f64 * COLLUDING_SHARE).ceil() as usize).min(members.saturating_sub(2) / 2);
        let needed = std::array::from_fn(|asked| {
            fewest_to_include_an_honest_one(asked.min(members), colluders, members, risk)
        });
        Self { seed: *roster.seed(), ring, places, needed }
    }

    /// Every member sits on every panel.
    pub(crate) fn is_tiny(&self) -> bool {
        self.ring.len() <= PANEL_SIZE
    }

    pub(crate) fn is_small(&self) -> bool {
        self.ring.len() <= SMALL_VENUE
    }

    /// The panel for an address, in order of rank.
    pub fn members_for(&self, address: Ipv4Addr) -> impl Iterator<Item = NodeId> + Clone {
        self.panel(Block::of(address)).members()
    }

    pub(crate) fn panel(&self, block: Block) -> Panel<'_> {
        let hash = blake3::keyed_hash(&self.seed, &block.0.to_le_bytes());
        let mut point = u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
        if !self.is_small() {
            let panels = (self.ring.len() / PANEL_SIZE).next_power_of_two();
            point &= !(u32::MAX >> panels.ilog2());
        }
        Panel { draw: self, start: self.ring.partition_point(|&(lot, _)| lot < point) }
    }

    pub(crate) fn smallest_quorum(&self) -> usize {
        (1..=PANEL_SIZE).find(|&asked| usize::from(self.needed[asked]) <= asked).unwrap_or(PANEL_SIZE)
    }

    /// Whether colluders are too unlikely to hold all of these ranks.
    pub(crate) fn is_quorum(&self, ranks: Ranks) -> bool {
        let count = |leading: usize| (ranks << (PANEL_SIZE - leading)).count_ones();
        (1..=PANEL_SIZE).any(|leading| count(leading) >= self.needed[leading].into())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Panel<'a> {
    draw: &'a Draw,
    start: usize,
}

impl Panel<'_> {
    pub fn size(self) -> usize {
        self.draw.ring.len().min(PANEL_SIZE)
    }

    pub fn is_of_small_venue(self) -> bool {
        self.draw.is_small()
    }

    pub fn rank(self, id: NodeId) -> Option<usize> {
        let (ring, place) = (&self.draw.ring, usize::from(*self.draw.places.get(id.index())?));
        let rank = (place + ring.len() - self.start) % ring.len().max(1);
        (rank < self.size() && ring[place].1 == id).then_some(rank)
    }

    pub fn members(self) -> impl Iterator<Item = NodeId> + Clone {
        let ring = &self.draw.ring;
        (0..self.size()).map(move |rank| ring[(self.start + rank) % ring.len()].1)
    }
}

/// The least count that `colluders` of `members` reach among `asked` with a chance of at most `risk`.
fn fewest_to_include_an_honest_one(asked: usize, colluders: usize, members: usize, risk: f64) -> u8 {
    let choose =
        |n: usize, k: usize| (0..k).map(|i| n.saturating_sub(i) as f64 / (i + 1) as f64).product::<f64>();
    let exactly = |k| choose(colluders, k) * choose(members - colluders, asked - k) / choose(members, asked);
    let mut at_least = 0.0;
    let is_too_likely = |&k: &usize| {
        at_least += exactly(k);
        at_least > risk
    };
    (0..=asked).rev().find(is_too_likely).map_or(u8::MAX, |k| k as u8 + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorums_match_the_hypergeometric_tail() {
        let large = [0, 7, 8, 10, 32].map(|asked| fewest_to_include_an_honest_one(asked, 600, 4000, 1e-6));
        assert_eq!(large, [1, 8, 8, 9, 17]);
        assert_eq!(fewest_to_include_an_honest_one(16, 3, 16, 1e-6), 4);
    }
}
