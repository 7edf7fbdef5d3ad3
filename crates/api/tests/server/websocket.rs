use std::net::TcpStream;

use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

use crate::rig::{Chain, INSTANT_NS, PATIENCE, Rig, handed_over};

pub fn hear(socket: &mut WebSocket<TcpStream>) -> Value {
    loop {
        let message: Value = serde_json::from_str(socket.read().unwrap().to_text().unwrap()).unwrap();
        if message["type"] != "heartbeat" {
            return message;
        }
    }
}

pub fn open(rig: &Rig) -> WebSocket<TcpStream> {
    let stream = TcpStream::connect(rig.address()).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    tungstenite::client(format!("ws://{}/v1/stream", rig.address()), stream).unwrap().0
}

fn converse(rig: &Rig) {
    let socket = &mut open(rig);
    let ask = |socket: &mut WebSocket<_>, request: Value| {
        socket.send(Message::text(request.to_string())).unwrap();
        hear(socket)
    };
    assert_eq!(hear(socket), json!({"type": "welcome", "version": 1, "node": 3, "venue": "test"}));
    assert_eq!(hear(socket)["refusal"], "catching_up");

    let id = format!("{:032x}", 0xab);
    let accepted = ask(socket, json!({"type": "publish", "id": "AB", "text": "buy"}));
    assert_eq!(accepted, json!({"type": "accepted", "id": id, "sequence": 0}));
    assert_eq!(hear(socket), json!({"type": "confirmed", "id": id, "sequence": 0}));
    let refused = ask(socket, json!({"type": "publish", "id": "ab", "text": "x".repeat(4097)}));
    assert_eq!(refused, json!({"type": "refused", "id": id, "reason": "too_large"}));
    assert_eq!(ask(socket, json!({"type": "publish", "text": "no id"}))["type"], "invalid");

    let mut chain = Chain::new(1);
    let batch = chain.open(100, [1, 0xab], "käufe".as_bytes());
    let hash = blake3::Hash::from(batch.receipt().hash()).to_hex();
    rig.append(handed_over(batch));
    let subscribed = ask(socket, json!({"type": "subscribe", "cursor": {"1": 101}}));
    assert_eq!(subscribed, json!({"type": "subscribed", "cursor": {"1": 101}}));
    let replayed = json!({
        "type": "order", "publisher": 1, "sequence": 101, "id": id, "batch": hash[..32],
        "instant_ns": INSTANT_NS, "arrived_ns": INSTANT_NS + 50, "arrival": "replayed", "text": "käufe",
    });
    assert_eq!(hear(socket), replayed);
    assert_eq!(hear(socket), json!({"type": "live"}));
    rig.append(handed_over(chain.next([2], &[0xff, 0])));
    let order = hear(socket);
    assert_eq!((&order["base64"], &order["arrival"]), (&json!("/wA="), &json!("on_time")));

    rig.stop();
    assert_eq!(hear(socket), json!({"type": "closed", "reason": "shutting_down"}));
    assert!(socket.read().unwrap().is_close());
}

#[tokio::test]
async fn a_stock_client_publishes_and_subscribes() {
    let rig = Rig::tcp(None);
    tokio::task::spawn_blocking(move || converse(&rig)).await.unwrap();
}

#[tokio::test]
async fn an_order_whose_terms_were_invalid_is_not_published() {
    let rig = Rig::tcp(None);
    let converse = move || {
        let socket = &mut open(&rig);
        for greeting in ["welcome", "health"] {
            assert_eq!(hear(socket)["type"], greeting);
        }
        let mut ask = |request: Value| {
            socket.send(Message::text(request.to_string())).unwrap();
            hear(socket)
        };
        let publish = json!({"type": "publish", "id": "1", "text": "buy"});
        for deadline in [json!(1.5), json!(-1), json!("soon")] {
            assert_eq!(ask(json!({"type": "terms", "deadline_ns": deadline}))["type"], "invalid");
            assert_eq!(ask(publish.clone())["reason"], "expired");
        }
        assert_eq!(ask(json!({"type": "publish", "text": "no id"}))["type"], "invalid");
        assert_eq!(ask(publish)["type"], "accepted");
    };
    tokio::task::spawn_blocking(converse).await.unwrap();
}

#[tokio::test]
async fn an_invalid_frame_frees_no_order_from_its_terms() {
    let rig = Rig::tcp(None);
    let converse = move || {
        let socket = &mut open(&rig);
        for (frames, reason) in [
            ([r#"{"type":"terms","deadline_ns":1}"#, r#"{"type":"ping"}"#], "expired"),
            ([r#"{"type":"terms"}"#, r#"{"type":"terms","deadline_ns":NaN}"#], "expired"),
            ([r#"{"type":"publish","id":"2","text":"a"}"#, r#"{"type":"publish"}"#], "out_of_turn"),
        ] {
            let follows = (reason == "out_of_turn").then_some(r#"{"type":"terms","follows":true}"#);
            for frame in
                frames.into_iter().chain(follows).chain([r#"{"type":"publish","id":"1","text":"a"}"#])
            {
                socket.send(Message::text(frame)).unwrap();
            }
            let answer = std::iter::repeat_with(|| hear(socket)).find(|it| it["id"] == format!("{:032x}", 1));
            assert_eq!(answer.unwrap()["reason"], reason);
        }
    };
    tokio::task::spawn_blocking(converse).await.unwrap();
}

/// The answer to an order that follows `frames`, at a node that is overloaded.
async fn answer_after(frames: &'static [&'static str], text: String) -> (Value, Value) {
    let rig = Rig::tcp(None);
    rig.core().refusal = Some(evencast_types::Refusal::Overloaded);
    let converse = move || {
        let (socket, publish) =
            (&mut open(&rig), json!({"type": "publish", "id": "1", "text": text}).to_string());
        for frame in frames.iter().copied().chain([publish.as_str()]) {
            socket.send(Message::text(frame)).unwrap();
        }
        let answer = std::iter::repeat_with(|| hear(socket)).find(|it| it["id"].is_string()).unwrap();
        (answer["type"].clone(), answer["reason"].clone())
    };
    tokio::task::spawn_blocking(converse).await.unwrap()
}

#[tokio::test]
async fn later_terms_free_no_order_from_earlier_ones() {
    const FOLLOWS: &str = r#"{"type":"terms","follows":true}"#;
    const WRITER: &str = r#"{"type":"terms","writer":{"name":"m","number":1,"turn":1}}"#;
    for (frames, reason) in [
        (&[FOLLOWS, FOLLOWS][..], "overloaded"),
        (&[WRITER, WRITER], "overloaded"),
        (&[r#"{"type":"terms","expires_ns":1}"#, FOLLOWS], "expired"),
        (
            &[r#"{"type":"terms","deadline_ns":1}"#, r#"{"type":"terms","deadline_ns":9000000000000000000}"#],
            "expired",
        ),
        (&[r#"{"type":"terms","expires_ns":1.5}"#, FOLLOWS], "expired"),
        (&[WRITER, r#"{"type":"terms","writer":{"name":"m","number":1,"turn":2}}"#], "expired"),
    ] {
        assert_eq!(answer_after(frames, "buy".into()).await, (json!("refused"), json!(reason)), "{frames:?}");
    }
}

#[tokio::test]
async fn a_refused_retry_has_a_type_of_its_own_unless_no_attempt_can_count() {
    const RETRY: &str = r#"{"type":"retry"}"#;
    for (frames, bytes, kind, reason) in [
        (&[RETRY][..], 3, "retry_refused", "overloaded"),
        (&[RETRY, r#"{"type":"terms","deadline_ns":1}"#], 3, "retry_refused", "expired"),
        (&[r#"{"type":"retry","first_sent_ns":1.5}"#], 3, "retry_refused", "expired"),
        (&[r#"{"type":"retry","expires_ns":1}"#], 3, "retry_refused", "expired"),
        (&[RETRY], 4097, "refused", "too_large"),
        // A client that marks a retry in its terms may know no other type.
        (&[r#"{"type":"terms","retry":true}"#], 3, "refused", "overloaded"),
    ] {
        assert_eq!(answer_after(frames, "x".repeat(bytes)).await, (json!(kind), json!(reason)), "{frames:?}");
    }
}
