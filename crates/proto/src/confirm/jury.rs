//! Who a publisher's witnesses are, and how many of them it takes. Under a third may be false.

use evencast_types::{NodeId, Roster};

use crate::session::seal::first_word;

pub(crate) const MOST_WITNESSES: usize = 128;

/// In order of id. A member that has left has witnesses too, for the orders that it left behind.
pub(crate) fn witnesses_of(roster: &Roster, publisher: NodeId) -> Vec<NodeId> {
    let count = (roster.ids().len().saturating_sub(1) / 4).clamp(48, MOST_WITNESSES);
    let mut ids = roster.draw(&[b"witnesses", &publisher.0.to_le_bytes()[..]].concat(), count + 1);
    ids.retain(|&id| id != publisher);
    ids.truncate(count);
    ids.sort_unstable();
    ids
}

/// For a test rig that plays witnesses.
#[cfg(feature = "testbed")]
pub fn print_of_witnesses(roster: &Roster, publisher: NodeId) -> u32 {
    print_of(&witnesses_of(roster, publisher))
}

/// What an acknowledgement says of the roster under which it was given. It is never zero.
pub(crate) fn print_of(witnesses: &[NodeId]) -> u32 {
    let ids: Vec<_> = witnesses.iter().flat_map(|id| id.0.to_le_bytes()).collect();
    (first_word(&blake3::hash(&ids)) as u32).max(1)
}

/// So many hold an honest one. A confirmed order is on the disks of at least as many honest ones.
pub(crate) fn believable(witnesses: usize) -> usize {
    witnesses.div_ceil(3)
}

/// So many leave too few for a quorum.
pub(crate) fn blocking(witnesses: usize) -> usize {
    witnesses / 3 + 1
}

/// So many hold an honest one of any quorum that confirmed an order.
pub(crate) fn decisive(witnesses: usize) -> usize {
    witnesses / 3 + believable(witnesses)
}

/// So many leave too few to be decisive. As many honest ones have acknowledged any confirmed order.
pub(crate) fn defending(witnesses: usize) -> usize {
    witnesses + 1 - decisive(witnesses)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::quorum;

    #[test]
    fn the_thresholds_hold_with_under_a_third_false() {
        for witnesses in 1..=128 {
            let false_ones = (witnesses - 1) / 3;
            let holders = quorum(witnesses) - false_ones;
            assert!((false_ones + 1..=holders).contains(&believable(witnesses)));
            assert!((blocking(witnesses)..=holders).contains(&defending(witnesses)));
            assert!((witnesses - holders + 1..=quorum(witnesses)).contains(&decisive(witnesses)));
        }
    }
}
