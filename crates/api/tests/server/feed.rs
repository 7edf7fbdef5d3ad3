//! The pure step, with no server.

use evencast_api::Feed;
use evencast_client::{Cursor, Event, NodeId, Positions};
use evencast_proto::batch::Batch;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::rig::{Chain, handed_over};

#[test]
fn what_is_past_retention_is_a_gap() {
    let mut chain = Chain::new(1);
    chain.open(100, 0..10, b"dropped");
    let (mut feed, mut events) = (Feed::new(Positions::from([(NodeId(1), 104)])), Vec::new());
    let opening = chain.open(500, [], b"");
    feed.replay(&handed_over(opening.clone()), |_, _| Some(opening.clone()), |event| events.push(event));
    let publisher = NodeId(1);
    assert_eq!(
        events,
        [Event::Gap { publisher, from: 104, to: 110 }, Event::Restart { publisher, next: 500 }]
    );
}

/// Whether a subscriber that follows `batches` is told that it has diverged. It gets no gap, and no order after that.
fn diverges(batches: impl IntoIterator<Item = Batch>) -> bool {
    let (mut feed, mut events) = (Feed::default(), Vec::new());
    batches.into_iter().for_each(|batch| feed.step(&handed_over(batch), |event| events.push(event)));
    assert!(!events.iter().any(|event| matches!(event, Event::Gap { .. })));
    assert!(feed.diverged().is_none() || matches!(events.last(), Some(Event::Abandoned { .. })));
    feed.diverged().is_some()
}

#[test]
fn a_lost_epoch_ends_a_subscription_only_if_it_passed_over_orders_that_stand_again() {
    let mut early = Chain::new(1);
    let first = early.open(100, [1], b"x");
    let mut late = early.clone();
    let second = late.next([2], b"x");
    let open = |chain: &Chain, first| chain.clone().open(first, [], b"");

    for survivor in [&early, &late] {
        let (start, last) = ([first.clone(), second.clone()], open(survivor, 9_000_000));
        let mut lost = late.clone();
        let (once, twice) = (lost.open(3_000_000, [3], b"x"), lost.open(6_000_000, [], b""));
        assert!(!diverges(start.clone().into_iter().chain([once.clone(), last.clone()])));
        assert!(!diverges(start.into_iter().chain([once, twice, last])));
    }

    let revival = open(&late, 9_000_000);
    assert!(diverges([first.clone(), open(&early, 6_000_000), revival.clone()]));
    // It had the second order, but was told to take it back.
    assert!(diverges([first, second, open(&late, 3_000_000), open(&early, 6_000_000), revival]));
}

proptest! {
    #[test]
    fn a_subscriber_that_is_cut_off_anywhere_sees_each_order_once(
        batches in vec((0..3_usize, 0..4_u128, any::<bool>()), 1..30),
        events_per_connection in 1..8_usize,
    ) {
        let (mut chains, mut log, mut orders) = ([0, 1, 2].map(Chain::new), Vec::new(), 0);
        for (run, (publisher, count, restarts)) in (1..).zip(batches) {
            let (chain, ids) = (&mut chains[publisher], orders..orders + count);
            let batch = if restarts || count == 0 { chain.open(run * 1_000, ids, b"x") } else { chain.next(ids, b"x") };
            log.push(handed_over(batch));
            orders += count;
        }

        let (mut cursor, mut seen) = (Cursor::default(), Vec::new());
        loop {
            let (mut feed, mut events) = (Feed::new(cursor.positions()), Vec::new());
            log.iter().for_each(|record| feed.step(record, |event| events.push(event)));
            if events.is_empty() {
                break;
            }
            for mut event in events.into_iter().take(events_per_connection) {
                prop_assert!(cursor.admit(&mut event));
                match event {
                    Event::Order(order) => seen.push(order.id.0),
                    other => prop_assert!(matches!(other, Event::Restart { .. }), "{other:?}"),
                }
            }
        }
        prop_assert_eq!(seen, Vec::from_iter(0..orders));
    }
}
