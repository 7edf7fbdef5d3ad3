//! A subscriber follows only those openings that are on the tape (186.6).

use evencast_client::{Arrival, Event, NodeId, Start, Subscriber};

use crate::rig::{Chain, Rig, handed_over, next_order, next_where};

/// What it is told of restarts and subscriptions before its next order, and whether that was replayed.
async fn until_order(subscriber: &mut Subscriber) -> (Vec<Event>, bool) {
    let mut events = Vec::new();
    let arrival = next_where(subscriber, |event| {
        match event {
            Event::Order(order) => return Some(order.arrival),
            Event::Health(_) | Event::Silent { .. } => {}
            _ => events.push(event),
        }
        None
    });
    let was_replayed = arrival.await == Arrival::Replayed;
    (events, was_replayed)
}

async fn venue() -> (Rig, Chain, Subscriber) {
    let (rig, mut chain) = (Rig::unix(), Chain::new(1));
    let first = chain.next([1], b"first");
    rig.append(handed_over(first.clone()));
    rig.tape(&first);
    rig.set_tape_running(true);
    let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Now).await.unwrap();
    next_where(&mut subscriber, |event| (event == Event::Live).then_some(())).await;
    (rig, chain, subscriber)
}

#[tokio::test]
async fn openings_that_are_given_up_cost_no_subscription_and_a_true_ones_first_order_is_live() {
    let ((rig, mut chain, mut subscriber), mut other) = (venue().await, Chain::new(2));
    for round in 1..4 {
        let next = round << 21;
        for opening in [chain.clone().open(next - (1 << 20), [], b""), chain.open(next, [], b"")] {
            rig.append(handed_over(opening.clone()));
            rig.append(handed_over(other.next([next.into()], b"honest")));
            assert_eq!(until_order(&mut subscriber).await, (vec![], false));
            if opening.header().first.0 == next {
                rig.tape(&opening);
            }
        }
        let restart = next_where(&mut subscriber, |it| matches!(it, Event::Restart { .. }).then_some(it));
        assert_eq!(restart.await, Event::Restart { publisher: NodeId(1), next });
    }
    let (opening, next) = (chain.open(1 << 30, [], b""), 1 << 30);
    rig.append(handed_over(opening.clone()));
    rig.append(handed_over(other.next([7], b"honest")));
    next_order(&mut subscriber).await;
    rig.tape(&opening);
    rig.append(handed_over(chain.next([8], b"after the start")));
    assert_eq!(
        until_order(&mut subscriber).await,
        (vec![Event::Restart { publisher: NodeId(1), next }], false)
    );
}

#[tokio::test]
async fn a_node_whose_tape_stops_shows_the_opening_and_the_orders_behind_it() {
    let (rig, mut chain, mut subscriber) = venue().await;
    rig.append(handed_over(chain.open(1 << 20, [], b"")));
    rig.append(handed_over(chain.next([2], b"held")));
    rig.append(handed_over(Chain::new(2).next([3], b"honest")));
    assert_eq!(next_order(&mut subscriber).await.publisher, NodeId(2));
    rig.set_tape_running(false);
    assert_eq!(next_order(&mut subscriber).await.sequence, 1 << 20);
}

/// 200.2.
#[tokio::test]
async fn an_order_behind_two_openings_that_become_final_in_turn_is_shown() {
    let (rig, mut chain, mut subscriber) = venue().await;
    let openings = [1 << 20, 1 << 21].map(|first| chain.open(first, [], b""));
    for batch in
        openings.iter().cloned().chain([chain.next([2], b"held"), Chain::new(2).next([3], b"honest")])
    {
        rig.append(handed_over(batch));
    }
    assert_eq!(next_order(&mut subscriber).await.publisher, NodeId(2));
    for opening in &openings {
        rig.tape(opening);
        next_where(&mut subscriber, |it| matches!(it, Event::Restart { .. }).then_some(())).await;
    }
    assert_eq!(next_order(&mut subscriber).await.sequence, 1 << 21);
}
