//! A subscriber follows an opening once that is on the tape (186.6), or a member in good standing builds on it (200.3).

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

async fn build_on_an_opening_and_give_it_up(rig: &Rig, chain: &mut Chain, subscriber: &mut Subscriber) {
    let mut lost = chain.clone();
    rig.append(handed_over(lost.open(1 << 19, [], b"")));
    rig.append(handed_over(lost.next([9], b"false")));
    assert_eq!(next_order(subscriber).await.sequence, 1 << 19);
    let opening = chain.open(3 << 18, [], b"");
    rig.append(handed_over(opening.clone()));
    rig.tape(&opening);
    next_where(subscriber, |event| matches!(event, Event::Abandoned { .. }).then_some(())).await;
}

async fn venue_with_a_false_member() -> (Rig, Chain, Subscriber) {
    let (rig, mut chain, mut subscriber) = venue().await;
    build_on_an_opening_and_give_it_up(&rig, &mut chain, &mut subscriber).await;
    next_where(&mut subscriber, |event| (event == Event::Live).then_some(())).await;
    (rig, chain, subscriber)
}

#[tokio::test]
async fn a_members_first_order_is_live_however_late_the_tape_has_its_opening() {
    let ((rig, mut chain, mut subscriber), mut other) = (venue().await, Chain::new(2));
    for (next, story) in [(1 << 20, "plain"), (1 << 21, "after a failed start"), (1 << 22, "tape moves")] {
        let before = chain.next([next.into()], b"before");
        rig.append(handed_over(before.clone()));
        next_order(&mut subscriber).await;
        if story == "after a failed start" {
            rig.append(handed_over(chain.clone().open(next - (1 << 19), [], b"")));
        }
        rig.append(handed_over(chain.open(next, [], b"")));
        for id in 0..2 {
            rig.append(handed_over(other.next([u128::from(next) + id], b"honest")));
            assert_eq!(until_order(&mut subscriber).await, (vec![], false), "{story}");
            if story == "tape moves" && id == 0 {
                rig.tape(&before);
            }
        }
        rig.append(handed_over(chain.next([u128::from(next) + 1], b"after the start")));
        let restart = Event::Restart { publisher: NodeId(1), next };
        assert_eq!(until_order(&mut subscriber).await, (vec![restart], false), "{story}");
    }
}

#[tokio::test]
async fn a_member_that_has_built_on_a_lost_opening_costs_no_second_subscription() {
    let ((rig, mut chain, mut subscriber), mut other) = (venue_with_a_false_member().await, Chain::new(2));
    for round in 1..4 {
        let (mut lost, next) = (chain.clone(), round << 21);
        rig.append(handed_over(lost.open(next - (1 << 20), [], b"")));
        rig.append(handed_over(lost.next([next.into()], b"false")));
        rig.append(handed_over(other.next([next.into()], b"honest")));
        assert_eq!(until_order(&mut subscriber).await, (vec![], false));
        let opening = chain.open(next, [], b"");
        rig.append(handed_over(opening.clone()));
        rig.tape(&opening);
        let told = next_where(&mut subscriber, |it| (!matches!(it, Event::Health(_))).then_some(it));
        assert_eq!(told.await, Event::Restart { publisher: NodeId(1), next });
    }
}

#[tokio::test]
#[should_panic(expected = "open bug 209.1")]
async fn a_false_members_first_opening_costs_no_subscription() {
    let (rig, mut chain, mut subscriber) = venue().await;
    build_on_an_opening_and_give_it_up(&rig, &mut chain, &mut subscriber).await;
    rig.append(handed_over(Chain::new(2).next([1], b"honest")));
    assert!(!until_order(&mut subscriber).await.1, "open bug 209.1");
}

#[tokio::test]
async fn a_subscriber_follows_only_a_few_of_a_members_openings_ahead_of_the_tape() {
    let (rig, mut chain, mut subscriber) = venue().await;
    for round in 1..10 {
        rig.append(handed_over(chain.open(round << 20, [], b"")));
        rig.append(handed_over(chain.next([round.into()], b"false")));
    }
    rig.append(handed_over(Chain::new(2).next([1], b"honest")));
    for (publisher, sequence) in [(1, 1 << 20), (1, 2 << 20), (1, 3 << 20), (2, 0)] {
        let order = next_order(&mut subscriber).await;
        assert_eq!((order.publisher, order.sequence), (NodeId(publisher), sequence));
    }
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
    let (rig, mut chain, mut subscriber) = venue_with_a_false_member().await;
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
    let (rig, mut chain, mut subscriber) = venue_with_a_false_member().await;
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
