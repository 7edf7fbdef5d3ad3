use std::net::SocketAddr;

use evencast_api::{Access, Settings, StartError};
use evencast_client::binary::{PREAMBLE, encode_request};
use evencast_client::{CloseReason, Connection, Error, OrderId, Publisher, Request, Target};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{Rig, until};

const CREDENTIAL: &str = "correct-horse-battery";
pub const HOST: &str = "Host: localhost\r\n";
const UPGRADE: &str = "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n\
                       Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";

/// Says `request`, closes its side, and returns all that comes back.
async fn exchange(address: SocketAddr, request: &[u8]) -> Vec<u8> {
    let (mut stream, mut answer) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    stream.write_all(request).await.unwrap();
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut answer).await.unwrap();
    answer
}

pub async fn status(rig: &Rig, path: &str, headers: &str) -> String {
    let answer = exchange(rig.address(), format!("GET {path} HTTP/1.1\r\n{headers}\r\n").as_bytes()).await;
    String::from_utf8_lossy(&answer[9..12]).into()
}

fn hello() -> Vec<u8> {
    let mut bytes = PREAMBLE.to_vec();
    encode_request(&Request::Hello { version: 1, credential: String::new() }, &mut bytes);
    bytes
}

#[tokio::test]
async fn it_will_not_listen_beyond_loopback_without_a_credential() {
    let rig = Rig::unix();
    let settings = Settings { listen: vec!["0.0.0.0:0".parse().unwrap()], ..rig.settings.clone() };
    let started = evencast_api::start(settings, rig.core().log.reader(), || {});
    assert!(matches!(started, Err(StartError::NeedsCredential(_))));
}

#[tokio::test]
async fn a_second_node_cannot_take_a_live_unix_socket() {
    let rig = Rig::unix();
    let started = evencast_api::start(rig.settings.clone(), rig.core().log.reader(), || {});
    assert!(matches!(started, Err(StartError::Listen(..))));
    assert!(Connection::open(&rig.target).await.is_ok());
}

#[tokio::test]
async fn every_interface_asks_for_the_credential() {
    let rig = Rig::tcp(Some(CREDENTIAL));
    for credential in [None, Some("wrong".into())] {
        let opened = Connection::open(&Target { credential, ..rig.target.clone() }).await;
        assert!(matches!(opened, Err(Error::Closed(CloseReason::Unauthorized))));
    }
    assert!(Connection::open(&rig.target).await.is_ok());
    let bearer = format!("Host: node.example\r\nAuthorization: Bearer {CREDENTIAL}\r\n");
    assert_eq!(status(&rig, "/metrics", "").await, "401");
    assert_eq!(status(&rig, "/metrics", &bearer).await, "200");
    assert_eq!(status(&rig, "/v1/stream", UPGRADE).await, "401");
    assert_eq!(status(&rig, "/v1/stream", &(bearer + UPGRADE)).await, "101");
    assert_eq!(rig.counters().connections_denied, 4);
}

#[tokio::test]
async fn a_web_page_cannot_open_the_websocket() {
    let rig = Rig::tcp(None);
    for (host, origin, expected) in [
        ("127.0.0.1:7411", "https://shop.example", "403"),
        ("127.0.0.1:7411", "null", "403"),
        ("localhost:7411", "http://localhost:3000", "403"),
        ("rebound.example:7411", "http://rebound.example:7411", "403"),
        ("127.0.0.1:7411", "http://127.0.0.1:7411", "101"),
    ] {
        let headers = format!("Host: {host}\r\nOrigin: {origin}\r\n{UPGRADE}");
        assert_eq!(status(&rig, "/v1/stream", &headers).await, expected, "{origin}");
    }
    assert_eq!(status(&rig, "/status", "Host: rebound.example:7411\r\n").await, "403");
}

#[tokio::test]
async fn health_is_good_only_while_the_core_is_well_and_answering() {
    let rig = Rig::tcp(None);
    assert_eq!(status(&rig, "/health", "").await, "503");
    rig.core().link().set_health(evencast_client::Health::GOOD);
    rig.core().link().set_moved(true);
    assert_eq!(status(&rig, "/health", "").await, "503");
    rig.core().link().set_moved(false);
    assert_eq!(status(&rig, "/health", "").await, "200");
    let target = rig.target.clone();
    let peers = tokio::task::spawn_blocking(move || evencast_client::http::get(&target, "/peers"));
    assert_eq!(peers.await.unwrap().unwrap().body, "Peers");
    rig.core().is_stuck = true;
    assert_eq!(status(&rig, "/health", "").await, "503");
}

#[tokio::test]
async fn a_bad_frame_is_dropped_and_an_oversized_one_ends_the_stream() {
    let rig = Rig::tcp(None);
    let mut bytes = hello();
    bytes.extend([1, 0, 0, 0, 0x7f, 0, 0, 0, 0]);
    encode_request(&Request::Publish { id: OrderId(1), order: "buy".into() }, &mut bytes);
    bytes.extend(u32::MAX.to_le_bytes());
    encode_request(&Request::Publish { id: OrderId(2), order: "buy".into() }, &mut bytes);
    let answer = exchange(rig.address(), &bytes).await;
    assert!(answer.ends_with(&[2, 0, 0, 0, 0x14, 4]), "{answer:x?}");
    until(|| rig.counters().orders_submitted > 0).await;
    assert!(rig.core().sequences.contains_key(&OrderId(1)));
    assert_eq!((rig.counters().bad_frames, rig.counters().orders_submitted), (3, 1));
}

#[tokio::test]
async fn idle_strangers_cannot_keep_a_trader_out() {
    let rig = Rig::tcp(Some(CREDENTIAL));
    let mut strangers = Vec::new();
    for _ in 0..300 {
        strangers.push(TcpStream::connect(rig.address()).await.unwrap());
    }
    assert!(Publisher::connect(rig.target.clone()).await.unwrap().publish("buy").await.is_ok());
    assert!(rig.core().link().connections() <= 256 + 32);
}

#[tokio::test]
async fn no_bytes_at_any_stage_harm_the_server() {
    let rig = Rig::tcp(None);
    let upgrade = format!("GET /v1/stream HTTP/1.1\r\n{HOST}{UPGRADE}\r\n").into_bytes();
    let openings = vec![Vec::new(), b"GET /".to_vec(), PREAMBLE.to_vec(), hello(), upgrade];
    // Subscriptions are left out, since nothing but a failed write would end them.
    let framed =
        (any::<u8>().prop_filter("subscribes", |kind| ![3, 4].contains(kind)), vec(any::<u8>(), 0..40))
            .prop_map(|(kind, body)| [&(body.len() as u32 + 1).to_le_bytes()[..], &[kind], &body].concat());
    let streams = (prop::sample::select(openings), vec(framed, 0..8), vec(any::<u8>(), 0..300));
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    for _ in 0..500 {
        let (opening, frames, noise) = streams.new_tree(&mut runner).unwrap().current();
        exchange(rig.address(), &[opening, frames.concat(), noise].concat()).await;
    }
    until(|| rig.core().link().connections() == 0).await;
    assert!(rig.counters().bad_frames > 500);
    assert!(Publisher::connect(rig.target.clone()).await.unwrap().publish("buy").await.is_ok());
}

#[tokio::test]
async fn a_websocket_may_come_through_a_tls_proxy() {
    let rig = Rig::tcp(Some(CREDENTIAL));
    for (hosts, origin, expected) in [
        ("Host: node.example", "https://node.example", " 101 "),
        ("Host: node.example:443", "https://Node.example", " 101 "),
        ("Host: 127.0.0.1:7411\r\nX-Forwarded-Host: node.example", "https://node.example", " 101 "),
        ("Host: 127.0.0.1:7411", "https://node.example", "Origin header"),
    ] {
        let headers =
            format!("{hosts}\r\nOrigin: {origin}\r\nAuthorization: Bearer {CREDENTIAL}\r\n{UPGRADE}");
        let answer =
            exchange(rig.address(), format!("GET /v1/stream HTTP/1.1\r\n{headers}\r\n").as_bytes()).await;
        assert!(String::from_utf8_lossy(&answer).contains(expected), "{hosts}");
    }
    let rebound =
        format!("Host: 127.0.0.1\r\nX-Forwarded-Host: a.example\r\nOrigin: https://a.example\r\n{UPGRADE}");
    assert_eq!(status(&Rig::tcp(None), "/v1/stream", &rebound).await, "403");
}

#[tokio::test]
async fn a_long_head_is_refused_even_if_it_comes_in_one_piece() {
    let rig = Rig::tcp(None);
    for (bytes, expected) in [(32_000, "200"), (33_000, "431")] {
        assert_eq!(status(&rig, "/status", &format!("Cookie: {}\r\n", "x".repeat(bytes))).await, expected);
    }
    let opened =
        Connection::open(&Target { credential: Some("x".repeat(20_000)), ..rig.target.clone() }).await;
    assert!(matches!(opened, Err(Error::Closed(CloseReason::BadStream))));
}

#[tokio::test]
async fn a_full_node_names_its_limit_and_still_answers_operators() {
    let rig = Rig::tcp(None);
    let mut clients = Vec::new();
    for _ in 0..256 {
        clients.push(Connection::open(&rig.target).await.unwrap());
    }
    let refusal = Connection::open(&rig.target).await.err().unwrap();
    assert!(matches!(refusal, Error::Closed(CloseReason::Full)) && !refusal.is_final());
    assert_eq!(
        [status(&rig, "/v1/stream", &format!("{HOST}{UPGRADE}")).await, status(&rig, "/status", "").await],
        ["503", "200"]
    );
    let page = format!("GET /v1/stream HTTP/1.1\r\n{HOST}{UPGRADE}Sec-WebSocket-Protocol: evencast\r\n\r\n");
    let answer = String::from_utf8_lossy(&exchange(rig.address(), page.as_bytes()).await).into_owned();
    assert!(answer.starts_with("HTTP/1.1 101") && answer.contains(r#""reason":"full""#), "{answer}");
    clients.clear();
    until(|| rig.core().link().connections() == 0).await;
    assert!(Connection::open(&rig.target).await.is_ok());
}

/// A proxy that only passes bytes on looks like any other client of the socket.
#[tokio::test]
async fn a_client_of_the_unix_socket_is_asked_for_the_credential() {
    let mut rig = Rig::unix();
    rig.settings.access = Access::new(Some(CREDENTIAL));
    rig.restart();
    assert!(matches!(Connection::open(&rig.target).await, Err(Error::Closed(CloseReason::Unauthorized))));
    let knowing = Target { credential: Some(CREDENTIAL.into()), ..rig.target.clone() };
    assert!(Connection::open(&knowing).await.is_ok());
}

#[tokio::test]
async fn a_replaced_credential_ends_the_connections_that_it_let_in() {
    let rig = Rig::tcp(Some(CREDENTIAL));
    let inside = Publisher::connect(rig.target.clone()).await.unwrap();
    assert!(!rig.settings.access.admit_only(CREDENTIAL, &[]));
    assert!(inside.publish("before").await.is_ok());

    assert!(rig.settings.access.admit_only("another-credential", &[]));
    assert!(inside.publish("after").await.is_err());
    assert_eq!(rig.core().submissions, 1);
    assert!(matches!(Connection::open(&rig.target).await, Err(Error::Closed(CloseReason::Unauthorized))));
    let knowing = Target { credential: Some("another-credential".into()), ..rig.target.clone() };
    assert!(Connection::open(&knowing).await.is_ok());
}

#[tokio::test]
async fn a_balancer_may_check_health_by_head_or_options() {
    let rig = Rig::tcp(None);
    let ask = async |method: &str| {
        let answer = exchange(rig.address(), format!("{method} /health HTTP/1.0\r\n\r\n").as_bytes()).await;
        String::from_utf8(answer).unwrap()
    };
    assert!(
        ask("HEAD").await.starts_with("HTTP/1.1 503") && ask("OPTIONS").await.starts_with("HTTP/1.1 503")
    );
    rig.core().link().set_health(evencast_client::Health::GOOD);
    let head = ask("HEAD").await;
    assert!(head.starts_with("HTTP/1.1 200") && head.ends_with("\r\n\r\n"), "{head}");
    // The length of /health changes from moment to moment, and that of this page does not.
    let peers =
        async |method| exchange(rig.address(), format!("{method} /peers HTTP/1.0\r\n\r\n").as_bytes()).await;
    assert_eq!(peers("GET").await, [peers("HEAD").await, b"Peers".to_vec()].concat());
    assert!(ask("OPTIONS").await.starts_with("HTTP/1.1 200"));
    let refused = ask("POST").await;
    assert!(refused.starts_with("HTTP/1.1 405") && refused.contains("\r\nAllow: GET, HEAD, OPTIONS\r\n"));
}

#[tokio::test]
async fn a_handshake_that_the_websocket_standard_refuses_is_refused() {
    let rig = Rig::tcp(None);
    let good = format!("GET /v1/stream HTTP/1.1\r\n{HOST}{UPGRADE}\r\n");
    for (usual, rare) in [
        ("", ""),
        ("Connection: Upgrade", "Connection: keep-alive\r\nconnection: Upgrade"),
        ("Connection: Upgrade", "Connection: keep-alive,\tUpgrade"),
        ("GET /", "GET http://localhost/"),
    ] {
        let answer = exchange(rig.address(), good.replace(usual, rare).as_bytes()).await;
        assert_eq!(&answer[9..12], b"101", "{rare}");
    }
    for (right, wrong) in [
        ("GET", "HEAD"),
        ("HTTP/1.1", "HTTP/1.0"),
        (HOST, ""),
        ("Connection: Upgrade", "Connection: close"),
        ("Upgrade: websocket", "Upgrade: h2c"),
        ("Version: 13", "Version: 8"),
        ("Version: 13", "Version: 13\r\nSec-WebSocket-Key: BBBBBBBBBBBBBBBBBBBBBA=="),
        ("AAAAAAAAAAAAAAAAAAAAAA==", "short"),
    ] {
        let answer = exchange(rig.address(), good.replace(right, wrong).as_bytes()).await;
        let answer = String::from_utf8_lossy(&answer);
        assert!(
            answer.starts_with("HTTP/1.1 400") && answer.contains("Sec-WebSocket-Version: 13"),
            "{wrong}"
        );
    }
}
