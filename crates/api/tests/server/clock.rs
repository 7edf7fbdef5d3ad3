use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use evencast_client::{Connection, Message, OrderId, Request, Terms};
use evencast_sys::host::clock;
use evencast_types::Conditions;

use crate::rig::Rig;

/// Whether the node answers an order that its client reckoned just before the node's time fell.
async fn is_read_after_a_fall(fall_ms: i64, expires: bool) -> bool {
    let (mut rig, lead_ns) = (Rig::unix(), Arc::new(AtomicI64::new(fall_ms * 1_000_000)));
    let shown_ns = Arc::clone(&lead_ns);
    rig.settings.tape.clock = Arc::new(move || clock::now().shifted(shown_ns.load(SeqCst)));
    rig.restart();
    let (mut connection, _) = Connection::open(&rig.target).await.unwrap();
    connection.send(&Request::Steady);
    let mut ask = async || {
        connection.send(&Request::AskTime { asked: clock::now().wall });
        loop {
            if let Message::Time { time, .. } = connection.receive().await.unwrap() {
                break time;
            }
        }
    };
    let expires = Some(ask().await + std::time::Duration::from_secs(60)).filter(|_| expires);
    lead_ns.store(0, SeqCst);
    // The turn that answers this may have read the clock before the fall, but the next one has not.
    ask().await;
    connection.send(&Request::Terms(Terms {
        conditions: Conditions { expires, writer: None },
        ..Terms::default()
    }));
    connection.send(&Request::Publish { id: OrderId(1), order: "quote".into() });
    loop {
        match connection.receive().await {
            Ok(Message::Accepted { .. } | Message::Refused { .. }) => return true,
            Ok(_) => {}
            Err(_) => return rig.core().submissions > 0,
        }
    }
}

/// 116.3.
#[tokio::test]
async fn an_expiry_that_was_reckoned_before_the_time_fell_is_never_taken() {
    assert!(!is_read_after_a_fall(20_000, true).await);
    assert!(!is_read_after_a_fall(900, true).await);
    assert!(is_read_after_a_fall(20_000, false).await);
    assert!(is_read_after_a_fall(0, true).await);
}
