//! A client that never sleeps. Each test's runtime has one thread, on which the stand-in for the core runs too.

use std::time::Duration;

use evencast_client::{Event, Publisher, Start, Subscriber, Target};

use crate::rig::{Chain, Rig, handed_over, next_order, next_where};

#[tokio::test]
async fn a_spinning_client_lets_other_tasks_run_and_resumes_after_a_restart() {
    for rig in [Rig::unix(), Rig::tcp(None)] {
        let (target, mut chain) = (rig.target.clone().spinning(), Chain::new(1));
        let mut subscriber = Subscriber::connect(target.clone(), Start::Now).await.unwrap();
        let publisher = Publisher::connect(target).await.unwrap();
        assert_eq!(publisher.publish("buy").await.unwrap().sequence, 0);
        for id in 0..700 {
            rig.append(handed_over(chain.next([id], &[7; 4096])));
        }
        for id in 0..700 {
            assert_eq!(next_order(&mut subscriber).await.id.0, id);
        }
        rig.stop();
        next_where(&mut subscriber, |it| matches!(it, Event::Disconnected { .. }).then_some(())).await;
        // A TCP port of 0 is another port after a restart.
        if rig.target.endpoint.address().is_none() {
            rig.restart();
            rig.append(handed_over(chain.next([700], b"sell")));
            assert_eq!(next_order(&mut subscriber).await.id.0, 700);
        }
    }
}

#[tokio::test]
async fn a_spinning_client_gives_up_a_silent_node() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let target = Target::new(listener.local_addr().unwrap().to_string().parse().unwrap()).spinning();
    let target = Target { silence_limit: Duration::from_millis(50), ..target };
    let outcome = Subscriber::connect(target, Start::Now).await;
    assert!(matches!(outcome, Err(evencast_client::Error::Silent(_))));
}
