//! The Rust library's writers, on real daemons.

use std::time::Duration;

use evencast_client::{
    Event, PublishError, Start, Submission, Subscriber, Tape, Writer, WriterEnd, WriterOptions,
};
use tokio::time::timeout;

use crate::venue::{PATIENCE, Venue};

/// No stall of a busy machine outlasts it.
const LONG: WriterOptions = WriterOptions { lease: Duration::from_secs(60), standby: false };

async fn trade(venue: &mut Venue) {
    let (name, firm) = ("maker".parse().unwrap(), venue.target("a").or(venue.target("b")));
    let mut tape = Tape::connect(firm.clone(), Some(0)).await.unwrap();
    venue.ok("venue firm a b");
    assert!(venue.ok("venue list").contains(r#"firm 1: "a", "b""#));
    while tape.next().await.unwrap().roster < 2 {}
    for node in ["a", "b"] {
        crate::venue::wait_until(|| venue.status(node)["roster_number"] == 2);
    }
    let mut live = Subscriber::connect(firm.clone(), Start::Now).await.unwrap();
    let writer = Writer::open(firm.clone(), name, LONG).await.unwrap();
    let (mut pending, mut published) = (Vec::new(), Vec::new());
    for number in 0..3000 {
        let order = Submission::new(number.to_string()).with_timeout(Submission::MAX_TIMEOUT);
        pending.push(writer.submit(order.expires_in(Duration::from_secs(600))).await);
        tokio::time::sleep(Duration::from_micros(100)).await;
        match number {
            1000 => venue.signal("a", "STOP"),
            2000 => {
                for order in pending.drain(..) {
                    published
                        .push(order.confirmed().await.map(|it| (it.id, it.publisher, it.sequence)).unwrap());
                }
                venue.signal("a", "CONT");
                venue.stop("b", "KILL");
            }
            _ => {}
        }
    }
    for order in pending {
        published.push(order.confirmed().await.map(|it| (it.id, it.publisher, it.sequence)).unwrap());
    }
    assert_eq!([2000, 2999].map(|number| published[number].1.0), [2, 1]);

    let next = Writer::open(firm, name, LONG).await.unwrap();
    assert_eq!(writer.publish("stale").await, Err(PublishError::Fenced));
    assert_eq!(writer.ended().await, WriterEnd::Fenced);
    let last = next.publish("last").await.unwrap();
    published.push((last.id, last.publisher, last.sequence));
    let mut standing = Vec::new();
    while standing.last() != published.last() {
        let orders = tape.next().await.unwrap().orders.into_iter();
        standing.extend(
            orders
                .filter(|it| it.void.is_none() && !it.is_blank())
                .map(|it| (it.id, it.publisher, it.sequence)),
        );
    }
    assert_eq!(standing, published);
    loop {
        if let Event::Order(order) = live.next().await.unwrap()
            && order.id == last.id
        {
            break assert_eq!(order.conditions.writer.unwrap().name, name);
        }
    }
}

#[tokio::test]
async fn a_writers_orders_stand_once_and_in_turn_while_its_nodes_hang_and_die() {
    let mut venue = Venue::started(&["a", "b", "c", "d"]);
    assert!(venue.fails("venue firm a nobody").contains("no member"));
    timeout(2 * PATIENCE, trade(&mut venue)).await.unwrap();
}
