//! Who a publisher's witnesses are, and how many of them it takes. Under a third may be false.

use evencast_types::{KeySpan, NodeId, Roster};

use crate::session::seal::first_word;

const MOST_WITNESSES: usize = 128;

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

/// Members who joined after `leaver` had left hold its orders only once they have been told of them. Where they are
/// most of the venue, this gives witnesses from among the others, and how many of those hold an honest one.
pub(crate) fn elders_of(roster: &Roster, leaver: NodeId) -> Option<(Vec<NodeId>, usize)> {
    if roster.member(leaver).is_some() {
        return None;
    }
    let was_there = fellows_of(roster, leaver)?;
    let was_there = |&id: &NodeId| id != leaver && was_there(id);
    let mut elders = roster.draw(&[b"elders", &leaver.0.to_le_bytes()[..]].concat(), roster.ids().len());
    elders.retain(was_there);
    let (remaining, at_first) =
        (elders.len(), elders.len() + roster.retired_ids().iter().copied().filter(was_there).count());
    elders.truncate(MOST_WITNESSES);
    // Those that have left since may all have been honest, so the third is of all who were there.
    let needed = believable((at_first * elders.len()).div_ceil(remaining.max(1))).max(1);
    (2 * remaining <= roster.ids().len() && needed <= elders.len()).then_some((elders, needed))
}

/// Tells who was a member when `leaver` left, if the roster knows.
fn fellows_of(roster: &Roster, leaver: NodeId) -> Option<Box<dyn Fn(NodeId) -> bool + '_>> {
    if !roster.has_signers() {
        let since = &roster.departures()[roster.departures().iter().position(|it| it.id == leaver)?..];
        let had_not_left = move |id| roster.member(id).is_some() || since.iter().any(|it| it.id == id);
        return Some(Box::new(move |id| id <= since[0].last_id && had_not_left(id)));
    }
    let ends = roster.key_spans(leaver).iter().filter_map(|span| span.end).map(|end| end.roster);
    // Of one that left before the venue had signers, the founders know most.
    let left_at = ends.max().or(roster.retired_ids().contains(&leaver).then_some(1))?;
    let spans_it =
        move |span: &KeySpan| span.from < left_at && span.end.is_none_or(|end| end.roster >= left_at);
    Some(Box::new(move |id| roster.key_spans(id).iter().any(spans_it)))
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
            assert!((witnesses - holders + 1..=quorum(witnesses)).contains(&decisive(witnesses)));
        }
    }
}
