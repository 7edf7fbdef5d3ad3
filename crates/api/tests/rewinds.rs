//! A node that has followed a refused opening goes back to lower numbers, and its subscribers with it.

use evencast_api::Feed;
use evencast_client::Event;
use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::fork::Fork;
use evencast_proto::store::Refused;
use evencast_proto::{Production, Record, SecretKey};
use evencast_types::{Arrival, NodeId, OrderId, Sequence, WallTime};

fn batch(previous: Place, first: u64) -> Batch {
    let mut draft = Draft::default();
    draft.push(OrderId(first.into()), b"order");
    let header =
        Header { publisher: NodeId(1), previous, first: Sequence(first), count: 0, instant: WallTime::ZERO };
    draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test")
}

#[test]
fn a_subscriber_is_told_abandoned_and_then_gets_the_orders_that_were_passed_over() {
    let common = batch(Place::default(), 10);
    let [confirmed, refused] = [11, 1 << 40].map(|first| batch(common.receipt().place(), first));
    let fork = Box::new(Fork::between(confirmed.receipt(), refused.receipt()).unwrap());
    let record = |batch| Record::Batch { batch, arrived: WallTime::ZERO, arrival: Arrival::Repaired };
    let rewind = Record::Fork { fork, rewind_to: Some(Sequence(11)) };
    let (mut feed, mut seen) = (Feed::new(Default::default()), Vec::new());
    for record in [record(common), record(refused), rewind, record(confirmed)] {
        feed.step(&record, |event| match event {
            Event::Order(order) => seen.push(("order", order.sequence)),
            Event::Abandoned { from, .. } => seen.push(("abandoned", from)),
            _ => {}
        });
    }
    assert_eq!(seen, [("order", 10), ("order", 1 << 40), ("abandoned", 11), ("order", 11)]);
}

#[test]
fn a_subscriber_that_was_shown_another_meaning_of_a_number_gets_the_confirmed_one() {
    let common = batch(Place::default(), 10);
    let other = batch(common.receipt().place(), 11);
    let mut draft = Draft::default();
    [1, 2].into_iter().for_each(|id| draft.push(OrderId(id), b"confirmed"));
    let confirmed = draft.sign::<Production>(*other.header(), &SecretKey::from_bytes([1; 32]), "test");
    let fork = Box::new(Fork::between(confirmed.receipt(), other.receipt()).unwrap());
    let record = |batch| Record::Batch { batch, arrived: WallTime::ZERO, arrival: Arrival::Repaired };
    let rewind = Record::Fork { fork, rewind_to: Some(Sequence(11)) };
    let (mut feed, mut seen) = (Feed::new(Default::default()), Vec::new());
    for record in [record(common), record(other), rewind, record(confirmed)] {
        feed.step(&record, |event| match event {
            Event::Order(order) => seen.push(("order", order.id.0)),
            Event::Abandoned { from, .. } => seen.push(("abandoned", from.into())),
            _ => {}
        });
    }
    assert_eq!(seen, [("order", 10), ("order", 11), ("abandoned", 11), ("order", 1), ("order", 2)]);
}

#[test]
fn a_subscriber_that_comes_from_a_later_epoch_of_the_true_chain_is_not_taken_back() {
    let common = batch(Place::default(), 10);
    let [confirmed, refused] = [11, 1 << 40].map(|first| batch(common.receipt().place(), first));
    let fork = Box::new(Fork::between(confirmed.receipt(), refused.receipt()).unwrap());
    let mut feed = Feed::new([(NodeId(1), 1 << 41)].into_iter().collect());
    let rewind = Record::Fork { fork, rewind_to: Some(Sequence(11)) };
    feed.step(&rewind, |event| assert!(matches!(event, Event::Fork { .. })));
    assert_eq!(feed.position(NodeId(1)), 1 << 41);
}

#[test]
fn a_replay_leaves_out_all_of_a_version_that_ran_into_the_confirmed_ones_numbers() {
    let common = batch(Place::default(), 10);
    let chain = |numbers: std::ops::Range<u64>| {
        let mut previous = common.receipt().place();
        let next = |first| {
            let next = batch(previous, first);
            previous = next.receipt().place();
            next
        };
        numbers.map(next).collect::<Vec<_>>()
    };
    let (other, confirmed) = (chain(20..25), chain(22..26));
    let fork = Box::new(Fork::between(other[0].receipt(), confirmed[0].receipt()).unwrap());
    let record = |batch: &Batch| Record::Batch {
        batch: batch.clone(),
        arrived: WallTime::ZERO,
        arrival: Arrival::Repaired,
    };
    let rewind = Record::Fork { fork, rewind_to: Some(Sequence(11)) };
    let records =
        [&common].into_iter().chain(&other).map(record).chain([rewind]).chain(confirmed.iter().map(record));
    let standing =
        |_, end| [&common].into_iter().chain(&confirmed).find(|it| it.header().end() > end).cloned();
    let (mut feed, mut seen) = (Feed::new(Default::default()), Vec::new());
    for record in records {
        feed.replay(&record, standing, |event| match event {
            Event::Order(order) => seen.push(order.sequence),
            Event::Gap { .. } | Event::Abandoned { .. } => panic!("{event:?}"),
            _ => {}
        });
    }
    assert_eq!(seen, [10, 22, 23, 24, 25]);
}

#[test]
fn a_subscriber_goes_back_as_far_as_the_tape_has_taken_the_chain_in_steps() {
    let common = batch(Place::default(), 10);
    let other = batch(common.receipt().place(), 11);
    let last = batch(other.receipt().place(), 12);
    let rewind = |left: &Batch| {
        let Header { publisher, previous: to, first, .. } = *left.header();
        Record::Rewind { publisher, to, refused: Refused { after: to.end, first, end: Sequence(13) } }
    };
    let record = |batch: &Batch| Record::Batch {
        batch: batch.clone(),
        arrived: WallTime::ZERO,
        arrival: Arrival::OnTime,
    };
    let (mut feed, mut abandoned) = (Feed::new(Default::default()), Vec::new());
    for record in [record(&common), record(&other), record(&last), rewind(&last), rewind(&other)] {
        feed.step(&record, |event| {
            if let Event::Abandoned { from, to, .. } = event {
                abandoned.push(from..to);
            }
        });
    }
    assert_eq!((abandoned, feed.position(NodeId(1))), (vec![12..13, 11..12], 11));
}

/// 100.2.
#[test]
fn a_chain_that_closes_beyond_a_subscriber_ends_in_a_gap() {
    let (publisher, to) = (NodeId(1), batch(Place::default(), 19).receipt().place());
    let refused = Refused { after: to.end, first: to.end, end: Sequence::MAX };
    let (mut feed, mut events) = (Feed::new([(publisher, 12)].into()), Vec::new());
    (0..2).for_each(|_| feed.step(&Record::Rewind { publisher, to, refused }, |event| events.push(event)));
    assert_eq!(events, [Event::Gap { publisher, from: 12, to: 20 }]);
}
