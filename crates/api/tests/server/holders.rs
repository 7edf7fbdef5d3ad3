//! `key_replaced`, as the node sends it. These read the bare connection, so that no library hides a repeat.

use std::sync::Arc;

use evencast_client::{
    Connection, Event, Health, History, LastOrder, Message, NodeId, OrderId, Positions, Request,
};
use evencast_proto::batch::Batch;
use evencast_proto::jumps::Jump;
use evencast_proto::store::{Record, Word};
use evencast_types::{KeySpan, Replacement, Roster, Sequence};

use crate::damage::{damage, mend};
use crate::rig::{Chain, Rig, handed_over, key};

const PUBLISHER: NodeId = NodeId(1);

/// Roster n gave the publisher key n, for each n from 2 to `last`.
fn with_holders(last: u8) -> Rig {
    let rig = Rig::unix();
    let holder = |n| Replacement { member: PUBLISHER, roster: u32::from(n), keys: vec![key(n).public()] };
    let roster = Roster::clone(&rig.settings.roster).with_replacements((2..=last).map(holder).collect());
    rig.core().link().set_roster(&Arc::new(roster));
    rig
}

fn append(rig: &Rig, batches: impl IntoIterator<Item = Batch>) {
    batches.into_iter().for_each(|batch| rig.append(handed_over(batch)));
}

/// An empty opening at `first`, and then batches of one order each.
fn epoch(chain: &mut Chain, holder: u8, first: u64, orders: u64) -> Vec<Batch> {
    chain.key = holder;
    let mut batches = vec![chain.open(first, [], b"")];
    batches.extend((first..first + orders).map(|id| chain.next([id.into()], b"order")));
    batches
}

/// Of a subscriber that has read the publisher's first order, and has had no gap since.
fn history(rig: &Rig) -> Request {
    let log = rig.core().log.reader();
    let opening = log.batch_after(PUBLISHER, Sequence::ZERO).unwrap().unwrap();
    let batch = log.batch_after(PUBLISHER, opening.header().end()).unwrap().unwrap();
    let last = LastOrder { sequence: batch.header().first.0, batch: batch.receipt().hash().into() };
    Request::History(History { venue: "test".into(), last: [(PUBLISHER, last)].into() })
}

async fn resume(rig: &Rig, from: u64) -> Connection {
    subscribe_after(rig, Some(history(rig)), Some(from)).await
}

async fn subscribe(rig: &Rig, from: Option<u64>) -> Connection {
    subscribe_after(rig, None, from).await
}

async fn subscribe_after(rig: &Rig, history: Option<Request>, from: Option<u64>) -> Connection {
    let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
    if let Some(history) = history {
        connection.send(&history);
    }
    connection.send(&Request::Subscribe { from: from.map(|next| Positions::from([(PUBLISHER, next)])) });
    while !matches!(connection.receive().await.unwrap(), Message::Subscribed { .. }) {}
    connection
}

/// The roster and `next` of each announcement up to the order numbered `last`. No order comes before its own.
async fn told(connection: &mut Connection, last: u64) -> Vec<(u32, u64)> {
    let (mut told, mut shown_end) = (Vec::new(), 0);
    while shown_end <= last {
        match connection.receive().await.unwrap() {
            Message::Event(Event::Order(order)) => shown_end = order.sequence + 1,
            Message::Event(Event::KeyReplaced { roster, next, .. }) => {
                assert!(shown_end <= next);
                told.push((roster, next));
            }
            _ => {}
        }
    }
    told
}

#[tokio::test]
async fn a_replay_across_many_holders_checks_few_signatures() {
    let (rig, mut chain) = (with_holders(12), Chain::new(1));
    let first = |holder| u64::from(holder) * 100_000;
    (1..=12).for_each(|holder| append(&rig, epoch(&mut chain, holder, first(holder), 500)));
    let mut replay = subscribe(&rig, Some(0)).await;
    let expected: Vec<_> = (2..=12).map(|holder| (u32::from(holder), first(holder))).collect();
    assert_eq!(told(&mut replay, first(12) + 499).await, expected);
    // Each batch against each later holder would be 33,000.
    assert!(rig.counters().signatures_checked < 600, "{:?}", rig.counters());
}

#[tokio::test]
async fn a_subscriber_that_resumes_is_told_only_of_later_holders() {
    let (rig, mut chain) = (with_holders(3), Chain::new(1));
    for (holder, first) in [(1, 1_000), (2, 2_000), (2, 3_000), (3, 4_000)] {
        append(&rig, epoch(&mut chain, holder, first, 300));
    }
    let (both, last) = ([(2, 2_000), (3, 4_000)], [(3, 4_000)]);
    let cases: [(_, &[_]); 7] = [
        (1_001, &both),
        (1_300, &both),
        (2_000, &last),
        (2_299, &last),
        (3_300, &last),
        (4_000, &[]),
        (4_299, &[]),
    ];
    for (from, expected) in cases {
        assert_eq!(told(&mut resume(&rig, from).await, 4_299).await, expected, "from {from}");
    }
}

#[tokio::test]
async fn a_node_that_is_behind_the_cursor_does_not_tell_again() {
    let (rig, mut chain) = (with_holders(2), Chain::new(1));
    append(&rig, epoch(&mut chain, 1, 1_000, 3));
    let mut ahead = resume(&rig, 2_002).await;
    append(&rig, epoch(&mut chain, 2, 2_000, 3));
    assert_eq!(told(&mut ahead, 2_002).await, []);
}

/// The subscriber may have had order 1,002 from another node, under the old holder's signature.
#[tokio::test]
async fn an_order_that_the_new_holder_signed_again_does_not_show_that_a_subscriber_was_told() {
    let (rig, mut chain) = (with_holders(2), Chain::new(1));
    append(&rig, epoch(&mut chain, 1, 1_000, 2));
    chain.key = 2;
    append(&rig, [chain.next([1_002], b"held back")]);
    append(&rig, epoch(&mut chain, 2, 2_000, 1));
    assert_eq!(told(&mut resume(&rig, 1_001).await, 2_000).await, [(2, 1_002)]);
    assert_eq!(told(&mut resume(&rig, 1_003).await, 2_000).await, [(2, 2_000)]);
}

#[tokio::test]
async fn nor_does_an_opening_that_the_new_holder_signed_again() {
    let (rig, mut chain) = (with_holders(2), Chain::new(1));
    append(&rig, epoch(&mut chain, 1, 500, 1));
    for first in [1_000, 2_000, 3_000] {
        append(&rig, epoch(&mut chain, 2, first, 1));
    }
    assert_eq!(told(&mut resume(&rig, 1_001).await, 3_000).await, [(2, 2_000)]);
    assert_eq!(told(&mut resume(&rig, 2_001).await, 3_000).await, []);
}

#[tokio::test]
async fn a_subscriber_that_starts_now_is_told_of_todays_holder_once() {
    let (rig, mut chain) = (with_holders(2), Chain::new(1));
    append(&rig, epoch(&mut chain, 1, 1_000, 1));
    append(&rig, epoch(&mut chain, 2, 2_000, 1));
    let mut now = subscribe(&rig, None).await;
    append(&rig, [chain.next([2_001], b"order")]);
    assert_eq!(told(&mut now, 2_001).await, [(2, 2_001)]);
}

#[tokio::test]
async fn damage_behind_a_cursor_has_no_holder_told_again() {
    let (rig, mut chain, mut other) = (with_holders(2), Chain::new(1), Chain::new(3));
    let batches = [epoch(&mut chain, 1, 1_000, 10), epoch(&mut chain, 2, 2_000, 600)].concat();
    append(&rig, batches.clone());
    append(&rig, (0..1500).map(|id| other.next([id], &[1; 4000])));
    let history = history(&rig);
    damage(&rig, &batches[350]).await;
    let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
    let from = Positions::from([(PUBLISHER, 2_500), (NodeId(3), 1500)]);
    connection.send(&history);
    connection.send(&Request::Subscribe { from: Some(from) });
    while !matches!(connection.receive().await.unwrap(), Message::Subscribed { .. }) {}
    mend(&rig, &batches);
    assert_eq!(told(&mut connection, 2_599).await, []);
}

#[tokio::test]
async fn at_every_start_on_a_roster_that_lacks_a_holder_subscriptions_wait_until_the_node_has_caught_up() {
    let mut rig = Rig::unix();
    append(&rig, epoch(&mut Chain::new(1), 2, 2_000, 1));
    let unsigned = Roster::clone(&rig.settings.roster);
    for (id, known_key, must_wait) in [(1, 1, true), (2, 1, true), (3, 2, false)] {
        let spans = vec![KeySpan::open(PUBLISHER, key(known_key).public(), 0)];
        rig.settings.roster = Arc::new(unsigned.clone().with_history(0, spans));
        rig.restart();
        let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
        connection.send(&Request::Subscribe { from: None });
        connection.send(&Request::Publish { id: OrderId(id), order: "buy".into() });
        let mut has_caught_up = false;
        loop {
            match connection.receive().await.unwrap() {
                Message::Confirmed { .. } => rig.core().link().set_health(Health::GOOD),
                Message::Event(Event::Health(health)) => has_caught_up = health.caught_up,
                Message::Subscribed { .. } => break assert_eq!(has_caught_up, must_wait),
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn a_gap_comes_before_the_announcement_even_if_it_may_hide_the_new_holders_orders() {
    for hides_a_start in [false, true] {
        let (rig, mut chain) = (with_holders(2), Chain::new(1));
        append(&rig, epoch(&mut chain, 1, 1_000, 5).into_iter().take(2));
        if hides_a_start {
            epoch(&mut chain, 2, 1_500, 5);
            let missed = Jump { from: Sequence(1_005), to: Sequence(1_500) };
            rig.append(Record::Word(Word { publisher: PUBLISHER, missed, ..Word::default() }));
        }
        append(&rig, epoch(&mut chain, 2, 2_000, 1));
        let (mut connection, mut told) = (subscribe(&rig, Some(1_001)).await, Vec::new());
        loop {
            match connection.receive().await.unwrap() {
                Message::Event(Event::Gap { .. }) => told.push("gap"),
                Message::Event(Event::KeyReplaced { .. }) => told.push("key_replaced"),
                Message::Event(Event::Restart { .. }) => break,
                _ => {}
            }
        }
        assert_eq!(told, ["gap", "key_replaced"]);
    }
}

/// The gaps and the announcement that a replay gets, if the old holder ends at 1,005 and the new begins at 1,500.
async fn gaps_around_a_new_holder(rig: &Rig, from: u64) -> Vec<(&'static str, u64)> {
    let (mut connection, mut told) = (subscribe(rig, Some(from)).await, Vec::new());
    while told.len() < 2 {
        match connection.receive().await.unwrap() {
            Message::Event(Event::Gap { to, .. }) => told.push(("gap", to)),
            Message::Event(Event::KeyReplaced { next, .. }) => told.push(("key_replaced", next)),
            _ => {}
        }
    }
    told
}

#[tokio::test]
async fn a_gap_over_both_holders_orders_is_cut_where_the_new_one_begins() {
    let (rig, mut chain) = (Rig::retaining(64 << 10), Chain::new(1));
    let holder = Replacement { member: PUBLISHER, roster: 2, keys: vec![key(2).public()] };
    rig.core()
        .link()
        .set_roster(&Arc::new(Roster::clone(&rig.settings.roster).with_replacements(vec![holder])));
    append(&rig, [epoch(&mut chain, 1, 1_000, 5), epoch(&mut chain, 2, 1_500, 5)].concat());
    let log = rig.core().log.reader();
    crate::rig::until(|| {
        append(&rig, [chain.next([1], &[1; 4000])]);
        log.batch_after(PUBLISHER, Sequence::ZERO).is_ok_and(|it| it.unwrap().header().first.0 > 1_502)
    })
    .await;
    assert_eq!(gaps_around_a_new_holder(&rig, 0).await, [("gap", 1_005), ("key_replaced", 1_500)]);
}

#[tokio::test]
async fn a_node_that_lacks_the_openings_announces_after_the_gap_and_once_wherever_the_subscriber_stops() {
    use evencast_client::{Cursor, Start, Subscriber};

    let (short, long, mut chain) = (with_holders(2), with_holders(2), Chain::new(1));
    let batches = [epoch(&mut chain, 1, 1_000, 5), epoch(&mut chain, 2, 1_500, 400)].concat();
    append(&short, batches.last().cloned());
    append(&long, batches);
    for stops_after in 1..=3 {
        let (mut start, mut told) = (Start::Beginning, Vec::new());
        for (rig, events) in [(&short, stops_after), (&long, 3)] {
            let mut subscriber = Subscriber::connect(rig.target.clone(), start).await.unwrap();
            while told.len() < events && told.last() != Some(&"order") {
                let name = |event| match event {
                    Event::Gap { .. } => Some("gap"),
                    Event::KeyReplaced { .. } => Some("key_replaced"),
                    Event::Order(_) => Some("order"),
                    _ => None,
                };
                told.push(crate::rig::next_where(&mut subscriber, name).await);
            }
            start = Start::At(Cursor::load(&subscriber.cursor().save_brief()).unwrap());
        }
        assert_eq!(told, ["gap", "key_replaced", "order"], "{stops_after}");
    }
}

#[tokio::test]
async fn bare_positions_get_the_gap_first_at_a_node_that_never_had_the_new_holders_first_opening() {
    let (rig, mut chain) = (with_holders(2), Chain::new(1));
    append(&rig, epoch(&mut chain, 1, 1_000, 5).into_iter().take(2));
    let missed = Jump { from: Sequence(1_005), to: Sequence(1_500) };
    rig.append(Record::Word(Word { publisher: PUBLISHER, missed, ..Word::default() }));
    append(&rig, epoch(&mut chain, 2, 1_500, 5).pop());
    let told = gaps_around_a_new_holder(&rig, 1_001).await;
    assert_eq!(told, [("gap", 1_504), ("key_replaced", 1_504)]);
}

#[tokio::test]
async fn bare_positions_are_told_of_their_holder_again_since_a_gap_may_have_led_there() {
    let (rig, mut chain) = (with_holders(2), Chain::new(1));
    append(&rig, [epoch(&mut chain, 1, 1_000, 5), epoch(&mut chain, 2, 1_500, 400)].concat());
    assert_eq!(told(&mut subscribe(&rig, Some(1_899)).await, 1_899).await, [(2, 1_899)]);
}
