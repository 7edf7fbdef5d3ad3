use std::time::Duration;

use evencast_client::{
    Connection, Message, NodeId, OrderId, PublishError, Published, Publisher, Refusal, Request, Submission,
    Terms, WallTime,
};

use crate::rig::{Rig, until};

fn order(id: u128) -> Submission {
    Submission::new("buy").with_id(OrderId(id))
}

#[tokio::test]
async fn a_pipeline_longer_than_every_queue_is_confirmed_in_order() {
    let rig = Rig::unix();
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let mut pending = Vec::new();
    for id in 0..80_000 {
        pending.push(publisher.submit(order(id)).await);
    }
    for (sequence, order) in (0..).zip(pending) {
        assert_eq!(
            order.confirmed().await,
            Ok(Published { publisher: crate::rig::ME, id: OrderId(sequence.into()), sequence })
        );
    }
}

#[tokio::test]
async fn a_first_attempt_that_is_refused_is_final() {
    let rig = Rig::unix();
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    assert_eq!(publisher.publish(vec![0; 4097]).await, Err(PublishError::Refused(Refusal::TooLarge)));
    assert!(publisher.publish(vec![0; 4096]).await.is_ok());
    rig.core().refusal = Some(Refusal::Overloaded);
    assert_eq!(publisher.publish("buy").await, Err(PublishError::Refused(Refusal::Overloaded)));
}

#[tokio::test]
async fn a_patient_publisher_waits_out_refusals_and_keeps_its_orders_in_turn() {
    let rig = Rig::unix();
    let publisher = Publisher::connect_patient(rig.target.clone()).await.unwrap();
    let mut pending = Vec::new();
    for reason in [Refusal::CatchingUp, Refusal::Surveying, Refusal::CutOff, Refusal::Overloaded] {
        rig.core().refusal = Some(reason);
        pending.push(publisher.submit(order(pending.len() as u128)).await);
        publisher.held_by().wait_for(|held_by| *held_by == Some(reason)).await.unwrap();
    }
    rig.core().refusal = None;
    for id in 4..3000 {
        pending.push(publisher.submit(order(id)).await);
    }
    for (sequence, order) in (0..).zip(pending) {
        assert_eq!(
            order.confirmed().await,
            Ok(Published { publisher: crate::rig::ME, id: OrderId(sequence.into()), sequence })
        );
    }
    assert_eq!(*publisher.held_by().borrow(), None);
}

#[tokio::test]
async fn a_patient_publisher_gives_up_on_a_lasting_refusal_and_lets_no_order_be_overtaken() {
    let rig = Rig::unix();
    let publisher = Publisher::connect_patient(rig.target.clone()).await.unwrap();
    rig.core().refusal = Some(Refusal::Disk);
    assert_eq!(publisher.publish("buy").await, Err(PublishError::Refused(Refusal::Disk)));
    assert_eq!(rig.core().submissions, 1);

    rig.core().refusal = Some(Refusal::Overloaded);
    rig.core().refuses_only = Some(OrderId(1));
    let (first, second) = (publisher.submit(order(1)).await, publisher.submit(order(2)).await);
    until(|| rig.core().submissions >= 3).await;
    rig.core().refusal = None;
    assert_eq!(
        first.confirmed().await,
        Ok(Published { publisher: crate::rig::ME, id: OrderId(1), sequence: 0 })
    );
    assert_eq!(
        second.confirmed().await,
        Ok(Published { publisher: crate::rig::ME, id: OrderId(2), sequence: 1 })
    );
}

#[tokio::test]
async fn a_caller_can_wait_while_a_backlog_is_leaving_but_an_order_does_not_wait_untimed() {
    let rig = Rig::unix();
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let spaced = |id| order(id).with_spacing(Duration::from_secs(3600)).with_timeout(Submission::MAX_TIMEOUT);
    publisher.submit(spaced(0)).await.confirmed().await.unwrap();
    let submitting = async {
        for id in 1.. {
            if tokio::time::timeout(Duration::from_millis(200), publisher.backlog_gone()).await.is_err() {
                break;
            }
            publisher.submit(spaced(id)).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(crate::rig::PATIENCE, submitting).await.expect("the backlog grew without end");
    let brief =
        async { publisher.submit(spaced(u128::MAX).with_timeout(Duration::ZERO)).await.confirmed().await };
    assert_eq!(tokio::time::timeout(crate::rig::PATIENCE, brief).await, Ok(Err(PublishError::NotSent)));
}

#[tokio::test]
async fn the_node_keeps_the_terms_of_each_order() {
    let rig = Rig::unix();
    let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
    let (plain, follows) = (Terms::default(), Terms { follows: true, ..Terms::default() });
    let orders = [
        (Terms { deadline: Some(WallTime::ZERO), ..plain }, 1, Some(Refusal::Expired)),
        (follows, 1, Some(Refusal::OutOfTurn)),
        (follows, 1, Some(Refusal::OutOfTurn)),
        (plain, 1, None),
        (follows, 4097, Some(Refusal::TooLarge)),
        (follows, 1, Some(Refusal::OutOfTurn)),
    ];
    for (id, (terms, bytes, refusal)) in (0..).zip(orders) {
        connection.send(&Request::Terms(terms));
        connection.send(&Request::Publish { id: OrderId(id), order: vec![0; bytes].into() });
        let answer = loop {
            match connection.receive().await.unwrap() {
                Message::Accepted { .. } => break None,
                Message::Refused { reason, .. } => break Some(reason),
                _ => {}
            }
        };
        assert_eq!(answer, refusal, "order {id}");
    }
}

#[tokio::test]
async fn a_retry_outlasts_the_refusals_of_a_restarting_node() {
    let rig = Rig::unix();
    rig.core().confirms = false;
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let mut pending = publisher.submit(order(9)).await;
    let accepted = pending.accepted().await.unwrap();

    rig.core().refusal = Some(Refusal::CatchingUp);
    rig.restart();
    until(|| rig.core().submissions >= 3).await;
    rig.core().refusal = None;
    rig.core().confirms = true;
    assert_eq!(pending.confirmed().await, Ok(accepted));
    assert_eq!(rig.core().sequences.len(), 1);
}

#[tokio::test]
async fn a_refused_retry_is_unknown_and_never_refused() {
    let rig = Rig::unix();
    rig.core().refusal = Some(Refusal::CutOff);
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let retry = Submission::new("buy").retry_of(OrderId(9)).with_timeout(Duration::from_secs(3));
    let unknown = PublishError::Unknown { id: OrderId(9), last_refusal: Some(Refusal::CutOff) };
    assert_eq!(publisher.submit(retry).await.confirmed().await, Err(unknown));
}

#[tokio::test]
async fn nothing_is_sent_to_another_node_at_the_same_address_while_an_order_is_in_doubt() {
    let mut rig = Rig::unix();
    rig.core().confirms = false;
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let mut sent = publisher.submit(order(1).with_timeout(Submission::MAX_TIMEOUT)).await;
    sent.accepted().await.unwrap();

    rig.settings.node = NodeId(99);
    rig.restart();
    publisher.health().wait_for(Option::is_none).await.unwrap();
    let unsent = publisher.submit(order(2).with_timeout(Duration::from_secs(1))).await;
    assert_eq!(unsent.confirmed().await, Err(PublishError::NotSent));
    assert_eq!(rig.core().submissions, 1);
}

#[tokio::test]
async fn an_order_in_doubt_ends_as_unknown_if_another_node_takes_the_address() {
    let mut rig = Rig::unix();
    rig.core().confirms = false;
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let mut sent = publisher.submit(order(1).with_timeout(Duration::from_secs(10))).await;
    sent.accepted().await.unwrap();

    rig.settings.node = NodeId(99);
    rig.restart();
    assert_eq!(sent.confirmed().await, Err(PublishError::Unknown { id: OrderId(1), last_refusal: None }));
    assert_eq!(rig.core().submissions, 1);
}

#[tokio::test]
async fn one_id_submitted_twice_at_once_is_one_order() {
    let rig = Rig::unix();
    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    let (first, second) = (publisher.submit(order(1)).await, publisher.submit(order(1)).await);
    let other = publisher.submit(Submission::new("sell").with_id(OrderId(1))).await;
    assert_eq!(other.confirmed().await, Err(PublishError::Refused(Refusal::IdReused)));
    assert_eq!(first.confirmed().await.unwrap(), second.confirmed().await.unwrap());
}
