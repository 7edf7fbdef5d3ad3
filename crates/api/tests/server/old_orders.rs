//! Retries under a trader's own ids, which the core has forgotten.

use std::time::Duration;

use evencast_client::{OrderId, PublishError, Published, Publisher, Refusal, Submission};
use evencast_proto::Store;
use evencast_proto::batch::Batch;
use evencast_types::{NodeId, Roster, Sequence};

use crate::damage::{damage, mend};
use crate::rig::{Chain, ME, Rig, handed_over, until};

const ORDER: &[u8] = &[1; 4000];
const OTHER: NodeId = NodeId(1);
const OLD_ORDERS: u64 = 2000;

/// The log holds orders whose ids are their numbers. The core knows as many others, and has confirmed them all.
fn with_a_long_past() -> (Rig, Vec<Batch>) {
    let (rig, mut chain) = (Rig::unix(), Chain::new(ME.0));
    let batches = Vec::from_iter((0..OLD_ORDERS).map(|id| chain.next([id.into()], ORDER)));
    batches.iter().for_each(|batch| rig.append(handed_over(batch.clone())));
    rig.core().sequences.extend((0..OLD_ORDERS).map(|it| (OrderId(u128::MAX - u128::from(it)), it)));
    (rig, batches)
}

fn retry(id: u128, order: &'static [u8]) -> Submission {
    Submission::new(order).retry_of(OrderId(id)).with_timeout(Submission::MAX_TIMEOUT)
}

#[tokio::test]
async fn a_retry_gets_its_first_number_for_as_long_as_the_log_holds_it_and_is_published_otherwise() {
    let (rig, _) = with_a_long_past();
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let cases =
        [(0, ORDER, 0), (9_999, ORDER, OLD_ORDERS), (1_234, ORDER, 1_234), (7, b"other", OLD_ORDERS + 1)];
    let mut pending = Vec::new();
    for (id, order, _) in cases {
        pending.push(publisher.submit(retry(id, order)).await);
    }
    for (order, (id, _, sequence)) in pending.into_iter().zip(cases) {
        assert_eq!(
            order.confirmed().await,
            Ok(Published { publisher: crate::rig::ME, id: OrderId(id), sequence })
        );
    }
}

#[tokio::test]
async fn an_id_of_a_librarys_is_sought_too_since_its_clock_may_have_been_wrong() {
    let (rig, mut chain, id) = (Rig::unix(), Chain::new(ME.0), Submission::new("").id());
    rig.append(handed_over(chain.next([id.0], ORDER)));
    rig.core().sequences.insert(OrderId(8), 0);
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    assert_eq!(
        publisher.submit(retry(id.0, ORDER)).await.confirmed().await,
        Ok(Published { publisher: crate::rig::ME, id, sequence: 0 })
    );
}

#[tokio::test]
async fn a_retry_waits_while_part_of_the_log_cannot_be_read() {
    let (rig, batches) = with_a_long_past();
    rig.core().log.confirm(Sequence(OLD_ORDERS));
    damage(&rig, &batches[350]).await;
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let pending = publisher.submit(retry(350, ORDER)).await;
    until(|| rig.core().submissions >= 4).await;
    mend(&rig, &batches);
    assert_eq!(
        pending.confirmed().await,
        Ok(Published { publisher: crate::rig::ME, id: OrderId(350), sequence: 350 })
    );
}

#[tokio::test]
async fn after_a_start_a_retry_whose_first_attempt_is_past_retention_is_not_published_again() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(ME.0));
    chain.next([1], b"buy");
    rig.append(handed_over(chain.next([2], b"sell")));
    rig.core().sequences.extend([(OrderId(8), 0), (OrderId(2), 1)]);
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let outcome = publisher.submit(retry(1, b"buy")).await.confirmed().await;
    assert!(matches!(outcome, Err(evencast_client::PublishError::Unknown { .. })), "{outcome:?}");
    assert!(!rig.core().sequences.contains_key(&OrderId(1)));
}

#[tokio::test]
async fn past_retention_a_retry_under_a_traders_own_id_is_published_only_if_it_is_known_to_be_young() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(ME.0));
    chain.next([1], b"buy");
    rig.append(handed_over(chain.next([2], b"sell")));
    rig.core().sequences.extend([(OrderId(8), 0), (OrderId(2), 1)]);
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    // The first attempt of each may be as old as the venue, even once this publisher has sent it.
    for order in [retry(3, b"buy"), retry(3, b"buy"), retry(4, b"buy").with_age(Duration::from_secs(120))] {
        let outcome = publisher.submit(order).await.confirmed().await;
        assert!(matches!(outcome, Err(PublishError::Unknown { .. })), "{outcome:?}");
    }
    let young = publisher.submit(retry(3, b"buy").with_age(Duration::from_secs(10))).await;
    assert_eq!(young.confirmed().await.map(|it| it.sequence), Ok(2));
}

#[tokio::test]
async fn a_retry_gets_its_first_number_though_another_order_has_taken_its_id_since() {
    let (rig, mut chain) = (Rig::unix(), Chain::new(ME.0));
    rig.append(handed_over(chain.next([1], b"buy")));
    rig.append(handed_over(chain.next([1], b"sell")));
    rig.core().sequences.extend([(OrderId(8), 0), (OrderId(1), 1)]);
    rig.core().taken_by_others = Some(OrderId(1));
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    for (order, outcome) in [(b"buy", Ok(0)), (b"new", Err(PublishError::Refused(Refusal::IdReused)))] {
        assert_eq!(publisher.submit(retry(1, order)).await.confirmed().await.map(|it| it.sequence), outcome);
    }
}

/// Its venue has had another node.
fn among_others() -> Rig {
    let mut rig = Rig::unix();
    rig.settings.roster = Roster::clone(&rig.settings.roster).with_retired_ids(vec![OTHER]).into();
    rig.restart();
    rig
}

#[tokio::test]
async fn a_retry_is_published_only_by_the_node_that_it_names() {
    let rig = among_others();
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let drawn = publisher.publish("first").await.unwrap().id;
    assert_eq!(evencast_client::first_node(drawn), Some(ME));
    let drawn_for = |node: NodeId| (drawn.0 ^ 1 << 127) & !0xffff | u128::from(node.0);
    let elsewhere = [
        retry(1, b"buy").with_age(Duration::ZERO),
        retry(Submission::new("").id().0, b"buy"),
        retry(2, b"buy").with_node(OTHER),
        retry(drawn_for(OTHER), b"buy"),
        retry(drawn.0, b"first").with_node(OTHER),
    ];
    for order in elsewhere {
        let unknown = PublishError::Unknown { id: order.id(), last_refusal: Some(Refusal::OldId) };
        assert_eq!(publisher.submit(order).await.confirmed().await, Err(unknown));
    }
    for (order, sequence) in [(retry(1, b"buy").with_node(ME), 1), (retry(drawn_for(ME), b"buy"), 2)] {
        assert_eq!(publisher.submit(order).await.confirmed().await.map(|it| it.sequence), Ok(sequence));
    }
    // One that names no node still learns its number.
    let stranger = Publisher::connect(rig.target.clone()).await.unwrap();
    assert_eq!(stranger.submit(retry(1, b"buy")).await.confirmed().await.map(|it| it.sequence), Ok(1));
}

#[tokio::test]
async fn a_young_retry_at_its_first_node_waits_for_no_search() {
    let (rig, _) = with_a_long_past();
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let order = retry(9_999, ORDER).with_node(ME).with_age(Duration::from_secs(60));
    assert_eq!(publisher.submit(order).await.confirmed().await.map(|it| it.sequence), Ok(OLD_ORDERS));
    assert_eq!(rig.core().submissions, 1);
}
