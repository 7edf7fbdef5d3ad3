//! A writer's order that has gone through two nodes of its firm.

use std::sync::Arc;

use evencast_client::{Act, Connection, Event, Message, NodeId, Request, Start, Subscriber, WriterTag};
use evencast_proto::batch::Batch;
use evencast_types::{Firms, Now, Roster, WallTime};

use crate::rig::{Chain, INSTANT_NS, PATIENCE, Rig, handed_over, next_order, next_where};

fn firm_of_two() -> Rig {
    let (mut rig, mut firms) = (Rig::unix(), Firms::default());
    firms.name(0, &[NodeId(1), NodeId(2)]);
    rig.settings.roster = Arc::new(Roster::clone(&rig.settings.roster).with_firms(firms));
    rig.restart();
    rig
}

#[tokio::test]
async fn it_is_withdrawn_only_with_its_last_copy_wherever_the_subscriber_stops() {
    let rig = firm_of_two();
    let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Now).await.unwrap();
    for publisher in [1, 2] {
        write(&rig, &mut Chain::new(publisher), 1);
        assert_eq!(next_order(&mut subscriber).await.repeat, publisher == 2);
    }
    let withdrawal =
        |event| matches!(event, Event::Abandoned { .. } | Event::Superseded { .. }).then_some(event);
    let (from, to) = (0, 1);
    rig.append(handed_over(Chain::new(1).open(1 << 20, [], b"")));
    assert_eq!(
        next_where(&mut subscriber, withdrawal).await,
        Event::Superseded { publisher: NodeId(1), from, to }
    );
    rig.append(handed_over(Chain::new(2).open(1 << 20, [], b"")));
    for publisher in [2, 1].map(NodeId) {
        assert_eq!(next_where(&mut subscriber, withdrawal).await, Event::Abandoned { publisher, from, to });
        subscriber =
            Subscriber::connect(rig.target.clone(), Start::At(subscriber.into_cursor())).await.unwrap();
    }
}

#[tokio::test]
async fn an_order_whose_firm_is_in_doubt_waits_alone_and_comes_once_that_is_settled() {
    let mut rig = Rig::unix();
    rig.settings.tape.clock = Arc::new(|| Now { wall: WallTime::from_nanos(INSTANT_NS), ..Now::default() });
    rig.restart();
    let name_firm_in = |number| {
        let mut firms = Firms::default();
        firms.name(number, &[NodeId(1), NodeId(2)]);
        let roster = Roster::clone(&rig.settings.roster).with_firms(firms).with_history(1, Vec::new());
        rig.core().link().set_roster(&Arc::new(roster));
    };
    // No tape says whether roster 1 is in force yet.
    name_firm_in(1);
    let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Now).await.unwrap();
    for publisher in [2, 3] {
        write(&rig, &mut Chain::new(publisher), 1);
    }
    assert_eq!(next_order(&mut subscriber).await.publisher, NodeId(3));
    name_firm_in(0);
    let order = next_order(&mut subscriber).await;
    assert_eq!((order.publisher, order.firm), (NodeId(2), Some(NodeId(1))));
}

fn write(rig: &Rig, chain: &mut Chain, turn: u64) -> Batch {
    chain.conditions.writer =
        Some(WriterTag { name: "m".parse().unwrap(), act: Act::Write { number: 9, turn } });
    let batch = chain.next([turn.into()], b"buy");
    rig.append(handed_over(batch.clone()));
    batch
}

/// A subscriber that does not send `copies`.
struct Plain(Connection);

impl Plain {
    async fn at(rig: &Rig, positions: &[(u16, u64)]) -> Self {
        let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
        let from = Some(positions.iter().map(|&(it, next)| (NodeId(it), next)).collect());
        connection.send(&Request::Subscribe { from });
        Self(connection)
    }

    async fn expect(&mut self, story: &str) {
        for expected in story.split(", ") {
            let told = tokio::time::timeout(PATIENCE, self.next()).await;
            assert_eq!(told.as_deref(), Ok(expected));
        }
    }

    async fn next(&mut self) -> String {
        loop {
            let Message::Event(event) = self.0.receive().await.unwrap() else { continue };
            return match event {
                Event::Order(it) => format!("{}:{}", it.publisher.0, it.sequence),
                Event::Abandoned { publisher, .. } => format!("abandoned {}", publisher.0),
                Event::Gap { .. } => "gap".into(),
                Event::Live => "live".into(),
                _ => continue,
            };
        }
    }
}

#[tokio::test]
async fn a_plain_subscriber_gets_a_second_copy_once_the_first_is_taped_or_abandoned() {
    for is_taped in [true, false] {
        let (rig, [mut one, mut two, mut stranger]) = (firm_of_two(), [1, 2, 3].map(Chain::new));
        let mut plain = Plain::at(&rig, &[]).await;
        plain.expect("live").await;
        let first = write(&rig, &mut one, 1);
        (1..=40).for_each(|turn| drop(write(&rig, &mut two, turn)));
        write(&rig, &mut stranger, 1);
        plain.expect("1:0, 3:0").await;
        if is_taped {
            rig.tape(&first);
        } else {
            rig.append(handed_over(Chain::new(1).open(1 << 20, [], b"")));
            plain.expect("abandoned 1").await;
        }
        for sequence in 0..42 {
            plain.expect(&format!("2:{sequence}")).await;
            write(&rig, &mut two, 41 + sequence);
        }
    }
}

#[tokio::test]
async fn a_plain_subscriber_that_resumes_hears_of_an_abandonment_before_a_second_copy() {
    let rig = firm_of_two();
    write(&rig, &mut Chain::new(2), 1);
    let opening = Chain::new(1).open(1 << 20, [], b"");
    rig.append(handed_over(opening.clone()));
    rig.tape(&opening);
    Plain::at(&rig, &[(1, 1)]).await.expect("abandoned 1, 2:0, live").await;
}

#[tokio::test]
async fn a_writers_next_turn_through_another_node_does_not_wait() {
    let rig = firm_of_two();
    write(&rig, &mut Chain::new(1), 1);
    write(&rig, &mut Chain::new(2), 2);
    Plain::at(&rig, &[]).await.expect("1:0, 2:0, live").await;
}
