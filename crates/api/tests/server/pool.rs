//! Clients whose reads are done on other threads than the server's.

use evencast_client::{Connection, Message, Publisher, Request, Start, Subscriber, TapeMessage, Wanted};
use evencast_types::WallTime;
use tokio::time::timeout;

use crate::rig::{Chain, PATIENCE, Rig, handed_over, next_order};

#[tokio::test]
async fn a_read_that_hangs_holds_up_no_trader_and_no_replay() {
    let mut rig = Rig::unix();
    let pipe = rig.directory.path().join("rosters.toml");
    nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    rig.settings.tape.rosters_file = pipe.clone();
    rig.restart();
    rig.append(handed_over(Chain::new(1).next([7], b"sell")));
    let (mut reader, _) = Connection::open(&rig.target).await.unwrap();
    reader.send(&Request::Copy(Wanted::Rosters));
    reader.send(&Request::AskTime { asked: WallTime::ZERO });
    while !matches!(reader.receive().await.unwrap(), Message::Time { .. }) {}

    let publisher = Publisher::connect(rig.target.clone()).await.unwrap();
    assert_eq!(publisher.publish("buy").await.unwrap().sequence, 0);
    let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Beginning).await.unwrap();
    assert_eq!(next_order(&mut subscriber).await.id.0, 7);

    std::fs::write(&pipe, "rosters").unwrap();
    let piece = async {
        loop {
            if let Message::Tape(TapeMessage::Piece { bytes, .. }) = reader.receive().await.unwrap() {
                return bytes;
            }
        }
    };
    assert_eq!(timeout(PATIENCE, piece).await.unwrap(), "rosters");
}

#[tokio::test]
async fn a_subscription_has_its_start_before_the_next_request_is_taken() {
    let rig = Rig::unix();
    let (mut client, _) = Connection::open(&rig.target).await.unwrap();
    client.send(&Request::Subscribe { from: None });
    client.send(&Request::AskTime { asked: WallTime::ZERO });
    let mut is_subscribed = false;
    loop {
        match client.receive().await.unwrap() {
            Message::Subscribed { .. } => is_subscribed = true,
            Message::Time { .. } => break assert!(is_subscribed),
            _ => {}
        }
    }
}
