//! Who watches which sites. It follows from the roster alone, so every member works out the same.

use std::net::Ipv4Addr;

use evencast_types::{NodeId, PrefixNote, Roster};
use rustc_hash::FxHashSet;

use super::tally::Seats;
use crate::listed::places::timed_anchors;

/// With 15% colluding, most of this many collude for two lots in a million.
pub const SEATS: usize = 31;
/// Ids are drawn from at least so many. Half of all seats move when the highest id passes a greater power of two.
const LEAST_IDS: usize = 1 << 14;

/// With 15% colluding, colluders ever lead the others by this many in one site's order of wardens in 5,800.
const WARDENS_LEAD: i32 = 5;

/// The sites behind one anchor are a lot, since the probes that check them all end at that router. A site with no
/// anchor goes by its own router. One with no gateway cannot be traced, and is in none.
pub(super) fn lot_of(site: &PrefixNote, last_routers: &FxHashSet<Ipv4Addr>) -> Option<Ipv4Addr> {
    let gateway = site.gateway?;
    let anchor = timed_anchors(site, last_routers).next().map(|anchor| anchor.address);
    Some(anchor.or(site.last_router).unwrap_or(gateway))
}

/// The lot's watchers. The draw reads no key or address, which a member could choose. It draws ids and passes over
/// those that are no member's, so that most changes of the roster move no seat.
pub fn watchers(roster: &Roster, lot: Ipv4Addr) -> Vec<NodeId> {
    if roster.ids().len() <= SEATS {
        return roster.ids().to_vec();
    }
    let mask = (roster.id_limit().next_power_of_two().max(LEAST_IDS) - 1) as u16;
    let mut dice =
        blake3::Hasher::new_keyed(roster.seed()).update(b"watchers").update(&lot.octets()).finalize_xof();
    let (mut drawn, mut throws) = (Vec::with_capacity(SEATS), [0; 1024]);
    while drawn.len() < SEATS {
        dice.fill(&mut throws);
        for id in throws.as_chunks().0.iter().map(|&it| NodeId(u16::from_le_bytes(it) & mask)) {
            if drawn.len() < SEATS && roster.member(id).is_some() && !drawn.contains(&id) {
                drawn.push(id);
            }
        }
    }
    drawn
}

/// Through a flood, sixteen answers for each site of a large lot take minutes. So each site ranks its watchers, and each
/// watcher looks first at the sites that rank it highest. It is a *warden* of those.
#[derive(Clone, Copy)]
pub(super) struct Wardens {
    first: u8,
}

impl Wardens {
    /// Those of a lot's `nth` site.
    pub fn of(nth: usize) -> Self {
        Self { first: (nth * (WARDENS_LEAD as usize + 2) % SEATS) as u8 }
    }

    /// The first has rank 0.
    pub fn rank(self, seat: u8) -> u8 {
        (seat + SEATS as u8 - self.first) % SEATS as u8
    }

    /// Those of `seats`, by rank.
    pub fn line(self, seats: Seats) -> impl Iterator<Item = u8> + Clone {
        (0..SEATS as u8)
            .map(move |rank| (self.first + rank) % SEATS as u8)
            .filter(move |it| seats & 1 << it != 0)
    }

    /// Whether `seats` lead the other watchers by more than colluders could, down to some rank.
    pub fn are_led_by(self, seats: Seats) -> bool {
        let mut lead = 0;
        (0..SEATS).any(|rank| {
            lead += if seats & 1 << ((usize::from(self.first) + rank) % SEATS) != 0 { 1 } else { -1 };
            lead == WARDENS_LEAD
        })
    }
}

/// Every member that is in a lot, with that lot.
pub fn lots(roster: &Roster) -> Vec<(NodeId, Ipv4Addr)> {
    let sites = || roster.ids().iter().filter_map(|&id| Some((id, roster.site(id)?)));
    let last_routers = sites().filter_map(|it| it.1.last_router).collect();
    sites().filter_map(|(id, site)| Some((id, lot_of(site, &last_routers)?))).collect()
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use evencast_types::{Member, PublicKey, Rules};

    use super::*;

    fn roster(ids: impl Iterator<Item = u16>) -> Roster {
        let member = |id: u16| Member {
            id: NodeId(id),
            name: id.to_string(),
            keys: vec![PublicKey(blake3::hash(&id.to_le_bytes()).into())],
            address: SocketAddrV4::new([192, 0, 2, 1].into(), 1000 + id),
            gateway: None,
        };
        Roster::new("test".into(), [1; 32], Rules::default(), ids.map(member).collect(), Vec::new()).unwrap()
    }

    #[test]
    fn colluders_hold_no_majority_in_two_thousand_lots() {
        for roster in [roster(0..40), roster(0..4000), roster((0..300).map(|id| id * 101))] {
            let colluders: Vec<_> = roster.ids().iter().skip(3).step_by(7).collect();
            for lot in (0..2000).map(Ipv4Addr::from_bits) {
                let seats: FxHashSet<_> = watchers(&roster, lot).into_iter().collect();
                assert_eq!(seats.len(), SEATS);
                assert!(colluders.iter().filter(|id| seats.contains(id)).count() <= SEATS / 2);
            }
        }
    }

    #[test]
    fn a_member_that_joins_and_one_that_leaves_move_two_seats_at_most() {
        let (before, after) = (roster(0..512), roster(1..513));
        for lot in (0..500).map(Ipv4Addr::from_bits) {
            let stays = watchers(&after, lot);
            assert!(watchers(&before, lot).iter().filter(|id| !stays.contains(id)).count() <= 2);
        }
    }
}
