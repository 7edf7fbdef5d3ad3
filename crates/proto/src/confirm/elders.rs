//! Members who join after a key has ended hold what it signed only once they have been told of it. Where they are most
//! of the venue, too few witnesses can tell them. They then ask the *elders*, who were there when the key ended.

use evencast_types::{KeySpan, NodeId, PublicKey, Roster};

use crate::confirm::jury::{MOST_WITNESSES, believable};
use crate::context::quorum;

#[derive(Clone)]
pub(crate) struct Elders {
    pub ids: Vec<NodeId>,
    /// So many hold an honest one.
    pub needed: usize,
    /// The member's keys that had ended by then. They speak of no others, since they may be few and the member may still
    /// trade. None if it left then.
    pub keys: Option<Vec<PublicKey>>,
}

impl Elders {
    /// For what is said of a member that has equivocated.
    pub fn by_two_thirds(self) -> Self {
        let needed = quorum(self.ids.len());
        self.by_at_least(needed)
    }

    pub fn by_at_least(self, needed: usize) -> Self {
        Self { needed: needed.max(self.needed), ..self }
    }
}

/// A moment at which keys of a member ended.
struct End<'a> {
    was_there: Box<dyn Fn(NodeId) -> bool + 'a>,
    keys: Option<Vec<PublicKey>>,
}

/// For each end of `publisher`'s keys since which the venue has at least doubled, the latest first.
pub(crate) fn elders_of(roster: &Roster, publisher: NodeId) -> Vec<Elders> {
    elders_at(roster, publisher, ends_of(roster, publisher).into_iter().rev())
}

/// Members may be listed long before they first run. So if few know a publisher whose key has ended, these are asked as
/// well: the members of the last roster with half as many as now, of the last with half of that, and so on.
pub(crate) fn earlier_elders_of(roster: &Roster, publisher: NodeId) -> Vec<Elders> {
    let admission = |&id: &NodeId| roster.key_spans(id).iter().map(|span| span.from).min();
    let mut admissions: Vec<_> = roster.ids().iter().filter_map(admission).collect();
    admissions.sort_unstable();
    let halve = |&number: &u32| {
        admissions.get(admissions.partition_point(|&it| it < number) / 2).copied().filter(|&it| it < number)
    };
    let end = |number: u32| {
        let ended =
            roster.key_spans(publisher).iter().filter(|span| span.from < number && span.end.is_some());
        let keys: Vec<_> = ended.map(|span| span.key).collect();
        (!keys.is_empty()).then(|| End { was_there: members_before(roster, number), keys: Some(keys) })
    };
    elders_at(roster, publisher, std::iter::successors(halve(&u32::MAX), halve).filter_map(end))
}

fn elders_at<'a>(roster: &Roster, publisher: NodeId, ends: impl Iterator<Item = End<'a>>) -> Vec<Elders> {
    let elders = |End { was_there, keys }| {
        let was_there = |&id: &NodeId| id != publisher && was_there(id);
        let count = |ids: &[NodeId]| ids.iter().copied().filter(was_there).count();
        let remaining = Some(count(roster.ids())).filter(|&it| it > 0 && 2 * it <= roster.ids().len())?;
        let mut ids = roster.draw(&[b"elders", &publisher.0.to_le_bytes()[..]].concat(), roster.ids().len());
        ids.retain(was_there);
        ids.truncate(MOST_WITNESSES);
        // Those that have left since may all have been honest, so the third is of all who were there.
        let needed = believable(((remaining + count(roster.retired_ids())) * ids.len()).div_ceil(remaining));
        (needed <= ids.len()).then_some(Elders { ids, needed, keys })
    };
    let mut all: Vec<_> = ends.filter_map(elders).collect();
    all.dedup_by(|earlier, later| earlier.ids == later.ids && earlier.needed >= later.needed);
    all
}

/// Every key of the member's that the roster names, present or ended.
pub(crate) fn keys_of(roster: &Roster, id: NodeId) -> impl Iterator<Item = PublicKey> {
    let ended = roster.departures().iter().filter(move |it| it.id == id).filter_map(|it| it.key);
    roster.key_spans(id).iter().map(|span| span.key).chain(ended)
}

/// The earliest comes first.
fn ends_of(roster: &Roster, publisher: NodeId) -> Vec<End<'_>> {
    let has_left = roster.member(publisher).is_none();
    // These are from before roster 0.
    let all = roster.departures();
    let places = (0..all.len()).filter(|&at| all[at].id == publisher && (has_left || all[at].key.is_some()));
    let departure = |at: usize| {
        let left_later = move |id| all[at..].iter().any(|it| it.id == id && it.key.is_none());
        let keys = all[..=at].iter().filter(|it| it.id == publisher).filter_map(|it| it.key);
        End {
            was_there: Box::new(move |id| {
                id <= all[at].last_id && (!roster.key_spans(id).is_empty() || left_later(id))
            }),
            keys: all[at].key.map(|_| keys.collect()),
        }
    };
    // Of what ended before roster 0, the founders know most.
    let end_of = |span: &KeySpan| span.end.map(|end| end.roster.max(1));
    let spans = roster.key_spans(publisher);
    let mut numbers: Vec<_> = spans.iter().filter_map(end_of).collect();
    numbers.extend(roster.retired_ids().contains(&publisher).then_some(1).filter(|_| spans.is_empty()));
    numbers.sort_unstable();
    numbers.dedup();
    let left_at = numbers.last().copied().filter(|_| has_left);
    let end = |number: u32| {
        let keys = spans.iter().filter(|span| end_of(span).is_some_and(|it| it <= number));
        End {
            was_there: members_before(roster, number),
            keys: (left_at != Some(number)).then(|| keys.map(|span| span.key).collect()),
        }
    };
    places.map(departure).chain(numbers.into_iter().map(end)).collect()
}

/// Tells who was a member just before the signed roster with this number.
fn members_before(roster: &Roster, number: u32) -> Box<dyn Fn(NodeId) -> bool + '_> {
    let spans_it =
        move |span: &KeySpan| span.from < number && span.end.is_none_or(|end| end.roster >= number);
    Box::new(move |id| roster.key_spans(id).iter().any(spans_it))
}
