//! The pure step, with no server.

use evencast_api::Feed;
use evencast_client::{Cursor, Event, NodeId, Positions};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::rig::{Chain, handed_over};

#[test]
fn what_is_past_retention_is_a_gap() {
    let mut chain = Chain::new(1);
    chain.open(100, 0..10, b"dropped");
    let (mut feed, mut events) = (Feed::new(Positions::from([(NodeId(1), 104)])), Vec::new());
    let opening = chain.open(500, [], b"");
    feed.replay(&handed_over(opening.clone()), |_, _| Some(opening), |event| events.push(event));
    let publisher = NodeId(1);
    assert_eq!(
        events,
        [Event::Gap { publisher, from: 104, to: 110 }, Event::Restart { publisher, next: 500 }]
    );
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
