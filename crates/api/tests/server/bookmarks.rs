//! Subscribers of one token, whose bookmarks are too large to arrive together.

use std::net::TcpStream;
use std::time::Instant;

use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

use crate::rig::{PATIENCE, Rig};
use crate::websocket::open;

type Socket = WebSocket<TcpStream>;

fn say(socket: &mut Socket, request: Value) {
    socket.send(Message::text(request.to_string())).unwrap();
}

/// Heartbeats keep coming to a subscriber that waits, so the socket's own timeout would never pass.
fn await_type(socket: &mut Socket, wanted: &str) -> Value {
    let began = Instant::now();
    loop {
        assert!(began.elapsed() < PATIENCE, "`{wanted}` never came");
        let message: Value = serde_json::from_str(socket.read().unwrap().to_text().unwrap()).unwrap();
        if message["type"] == wanted {
            return message;
        }
    }
}

/// Returns once the node has read all of a bookmark of 20 MiB but its last byte.
fn begin(rig: &Rig) -> Socket {
    let mut socket = open(rig);
    say(&mut socket, json!({"type": "bookmark", "text": r#"{"version":1,"venue":"test","cursor":{}"#}));
    for _ in 0..40 {
        say(&mut socket, json!({"type": "bookmark", "text": " ".repeat(512 << 10)}));
    }
    say(&mut socket, json!({"type": "ask_time"}));
    await_type(&mut socket, "time");
    socket
}

#[tokio::test]
async fn a_subscriber_that_pauses_in_its_bookmark_is_ended_and_the_next_resumes() {
    let rig = Rig::tcp(None);
    let converse = move || {
        let (mut waiting, mut paused) = (begin(&rig), begin(&rig));
        say(&mut waiting, json!({"type": "bookmark", "text": "}"}));
        say(&mut waiting, json!({"type": "subscribe"}));
        await_type(&mut waiting, "live");
        assert_eq!(await_type(&mut paused, "closed")["reason"], "full");
    };
    tokio::task::spawn_blocking(converse).await.unwrap();
}
