//! A writer's order that has gone through two nodes of its firm.

use std::sync::Arc;

use evencast_client::{Act, Event, NodeId, Start, Subscriber, WriterTag};
use evencast_types::{Firms, Roster};

use crate::rig::{Chain, Rig, handed_over, next_order, next_where};

#[tokio::test]
async fn it_is_withdrawn_only_with_its_last_copy_wherever_the_subscriber_stops() {
    let (mut rig, mut firms) = (Rig::unix(), Firms::default());
    firms.name(0, &[NodeId(1), NodeId(2)]);
    rig.settings.roster = Arc::new(Roster::clone(&rig.settings.roster).with_firms(firms));
    rig.restart();
    let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Now).await.unwrap();
    for publisher in [1, 2] {
        let (mut chain, act) = (Chain::new(publisher), Act::Write { number: 9, turn: 1 });
        chain.conditions.writer = Some(WriterTag { name: "m".parse().unwrap(), act });
        rig.append(handed_over(chain.next([7], b"buy")));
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
