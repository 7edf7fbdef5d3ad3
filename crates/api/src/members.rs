//! What a reader of the tape is told of the members. It follows from the rosters alone, so every node says the same.

use std::collections::BTreeSet;

use evencast_client::{Block, ChangeKind, MemberChange, Membership, Seat};
use evencast_types::{Ending, KeySpan, NodeId, Roster};

fn has_key(span: &KeySpan, number: u32) -> bool {
    span.from <= number && span.end.is_none_or(|end| number < end.roster)
}

/// None for a roster that is later than the node's.
pub fn membership(roster: &Roster, number: u32) -> Option<Membership> {
    (number <= roster.number()).then_some(())?;
    let spans = Vec::from_iter(roster.all_key_spans().iter().filter(|it| has_key(it, number)));
    let seat = |spans: &[&KeySpan]| Seat {
        id: spans[0].member,
        firm: roster.firms().of(spans[0].member, number),
        keys: spans.iter().map(|it| it.key.to_string()).collect(),
    };
    let members: Vec<_> = spans.chunk_by(|a, b| a.member == b.member).map(seat).collect();
    let clerks = roster.committee_of(number).into_iter().flat_map(|it| &it.clerks).map(|it| it.id);
    let clerks = clerks.filter(|id| members.binary_search_by_key(id, |it| it.id).is_ok()).collect();
    Some(Membership { number, clerks, members })
}

/// What became of the members after roster `before`, or from nothing, and up to roster `after`.
pub fn changes(roster: &Roster, before: Option<u32>, after: u32) -> Vec<MemberChange> {
    let (is_new, firms) = (|number: u32| before < Some(number) && number <= after, roster.firms());
    let mut all = BTreeSet::new();
    for spans in roster.all_key_spans().chunk_by(|a, b| a.member == b.member) {
        let (member, firm) = (spans[0].member, firms.of(spans[0].member, after));
        let (was_member, is_member) = (before.is_some_and(|it| is_among(spans, it)), is_among(spans, after));
        let has_ended = |cause, number| {
            spans.iter().any(|it| it.end.is_some_and(|end| (end.cause, end.roster) == (cause, number)))
        };
        let mut add = |kind| all.insert(MemberChange { member, kind, firm });
        // One that came and went between two blocks is told of too, since it may have orders here.
        let is_admitted = !was_member && (is_member || before.is_some() && is_new(spans[0].from));
        if is_admitted {
            add(ChangeKind::Admitted);
        }
        if (was_member || is_admitted) && !is_member {
            add(ChangeKind::Removed);
        }
        for span in spans.iter().filter(|it| was_member && is_new(it.from)) {
            add(if has_ended(Ending::Replaced, span.from) {
                ChangeKind::Revoked
            } else {
                ChangeKind::Rekeyed
            });
        }
        if was_member && is_member && before.is_some_and(|it| firms.of(member, it) != firm) {
            add(ChangeKind::Regrouped);
        }
    }
    all.into_iter().collect()
}

fn is_among(spans: &[KeySpan], number: u32) -> bool {
    spans.iter().any(|it| has_key(it, number))
}

/// Gives the firm of the block's roster to each order and change that the block itself gives none.
pub fn name_firms(block: &mut Block, roster: &Roster) {
    let firm_of = |member: NodeId| roster.firms().of(member, block.roster);
    for orders in block.orders.chunk_by_mut(|a, b| a.publisher == b.publisher) {
        let firm = firm_of(orders[0].publisher);
        for order in orders {
            order.firm.get_or_insert(firm);
        }
    }
    for change in block.changes.iter_mut().flatten() {
        change.firm = firm_of(change.member);
    }
}
