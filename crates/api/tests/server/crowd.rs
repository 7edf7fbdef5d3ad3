//! More subscribers than the core thread serves itself.

use std::collections::VecDeque;

use evencast_client::{OrderId, Start, Subscriber};
use evencast_proto::store::Record;
use tungstenite::Message;

use crate::rig::{Chain, Rig, handed_over, next_order};
use crate::websocket::{hear, open};

async fn subscribe(rig: &Rig, start: Start) -> Subscriber {
    Subscriber::connect(rig.target.clone(), start).await.unwrap()
}

#[tokio::test]
async fn a_crowd_in_both_encodings_gets_each_order_while_some_come_go_and_stall() {
    let (rig, mut chain) = (Rig::tcp(None), Chain::new(1));
    let (mut readers, mut sockets, mut stalled) = (VecDeque::new(), Vec::new(), Vec::new());
    for _ in 0..10 {
        readers.push_back(subscribe(&rig, Start::Now).await);
        readers.push_back(subscribe(&rig, Start::Now).await);
        stalled.push(subscribe(&rig, Start::Now).await);
        let mut socket = open(&rig);
        socket.send(Message::text(r#"{"type":"subscribe"}"#)).unwrap();
        while hear(&mut socket)["type"] != "live" {}
        sockets.push(socket);
    }
    let text_of = |id: u128| format!("{:4000}", id / 4);
    for ids in (0..800).step_by(4).map(|first| first..first + 4) {
        rig.append(Record::Signed(Chain::new(3).open(7, [u128::MAX], b"not yet due")));
        rig.append(handed_over(chain.next(ids.clone(), text_of(ids.start).as_bytes())));
        let oldest = readers.pop_front().unwrap();
        readers.push_back(subscribe(&rig, Start::At(oldest.into_cursor())).await);
        for id in ids {
            for reader in &mut readers {
                let order = next_order(reader).await;
                assert_eq!((order.id, &order.bytes[..]), (OrderId(id), text_of(id).as_bytes()));
            }
            for socket in &mut sockets {
                let order = std::iter::repeat_with(|| hear(socket)).find(|it| it["type"] == "order").unwrap();
                assert_eq!(
                    (&order["id"], &order["text"]),
                    (&format!("{id:032x}").into(), &text_of(id).into())
                );
            }
        }
    }
    for reader in &mut stalled {
        for id in 0..800 {
            assert_eq!(next_order(reader).await.id, OrderId(id));
        }
    }
}
