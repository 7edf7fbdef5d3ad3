//! Tokens and TLS.

use std::io::{Read, Write};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use evencast_client::{
    CloseReason, Connection, Endpoint, Error, Message, PublishError, Publisher, Refusal, Request, Start,
    Submission, Subscriber, Target, Trust, VERSION, Wanted, binary,
};
use evencast_config::{ApiConfig, Scope, Token, TokenHash, TokenLimits};
use evencast_types::{Now, WallTime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Chain, PATIENCE, Rig, handed_over, next_order, until};

const CREDENTIAL: &str = "correct-horse-battery";

fn secure_rig() -> Rig {
    let directory = tempfile::tempdir().unwrap();
    let request = "req -x509 -newkey ed25519 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -keyout key -out crt";
    assert!(
        Command::new("openssl")
            .args(request.split(' '))
            .current_dir(&directory)
            .output()
            .unwrap()
            .status
            .success()
    );
    let [certificate, key] = ["crt", "key"].map(|name| directory.path().join(name));
    let mut rig = Rig::tcp(Some(CREDENTIAL));
    rig.target.trust = Trust::from_file(&certificate).unwrap();
    let api = ApiConfig {
        tls_certificate_file: Some(certificate),
        tls_key_file: Some(key),
        ..ApiConfig::default()
    };
    rig.settings.access.show(api.certificate().unwrap().unwrap());
    rig.settings.listen = vec!["tls:127.0.0.1:0".parse().unwrap()];
    rig.restart();
    let endpoint = rig.core().link().endpoints()[0].clone();
    rig.target.endpoint = endpoint;
    rig
}

async fn end_of(mut connection: Connection) -> Error {
    let ending = async {
        loop {
            if let Err(error) = connection.receive().await {
                return error;
            }
        }
    };
    tokio::time::timeout(PATIENCE, ending).await.expect("it stayed open")
}

#[tokio::test]
async fn copying_the_tape_needs_the_scope_to_read() {
    let rig = Rig::tcp(Some(CREDENTIAL));
    let token = Token::new("desk", &[Scope::Publish], TokenHash::of("desk"), TokenLimits::default());
    rig.settings.access.admit_only(CREDENTIAL, &[token]);
    for wanted in [Wanted::Entries { from: 0 }, Wanted::Checkpoint { after: 0 }, Wanted::Rosters] {
        let (mut connection, _) =
            Connection::open(&rig.target.clone().with_credential("desk")).await.unwrap();
        connection.send(&Request::Copy(wanted));
        assert!(matches!(end_of(connection).await, Error::Closed(CloseReason::Forbidden)));
    }
}

#[tokio::test]
async fn whoever_is_on_the_path_cannot_read_the_credential_or_an_order() {
    let rig = secure_rig();
    let (tap, node) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), rig.target.endpoint.address().unwrap());
    let endpoint = Endpoint::Tls { host: "127.0.0.1".into(), port: tap.local_addr().unwrap().port() };
    let overheard = tokio::spawn(async move {
        let (mut from_client, mut to_client) = tap.accept().await.unwrap().0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(node).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_client).await });
        let mut seen = Vec::new();
        while let Ok(count @ 1..) = from_client.read_buf(&mut seen).await {
            to_node.write_all(&seen[seen.len() - count..]).await.unwrap();
        }
        String::from_utf8_lossy(&seen).into_owned()
    });
    let publisher = Publisher::connect(Target { endpoint, ..rig.target.clone() }).await.unwrap();
    publisher.publish("buy 10 at 99").await.unwrap();
    drop(publisher);
    let seen = overheard.await.unwrap();
    assert!(!seen.contains(CREDENTIAL) && !seen.contains("buy 10 at 99"));
}

/// 168.1. TLS needs an answer from the server before the client can say who it is.
#[tokio::test]
async fn a_pause_of_the_server_uses_up_no_clients_time_to_greet() {
    let (mut rig, pause) = (secure_rig(), Arc::new(Mutex::new(Duration::ZERO)));
    let next_pause = Arc::clone(&pause);
    rig.settings.tape.clock = Arc::new(move || {
        let pause = std::mem::take(&mut *next_pause.lock().unwrap());
        std::thread::sleep(pause);
        evencast_sys::host::clock::now()
    });
    rig.restart();
    let node = rig.core().link().endpoints()[0].address().unwrap();
    let (mut to_node, mut idle) =
        (TcpStream::connect(node).await.unwrap(), TcpStream::connect(node).await.unwrap());
    until(|| rig.core().link().connections() == 2).await;
    *pause.lock().unwrap() = Duration::from_millis(5500);
    until(|| pause.lock().unwrap().is_zero()).await;

    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint::Tls { host: "127.0.0.1".into(), port: relay.local_addr().unwrap().port() };
    tokio::spawn(async move {
        tokio::io::copy_bidirectional(&mut relay.accept().await.unwrap().0, &mut to_node).await
    });
    Connection::open(&Target { endpoint, ..rig.target.clone() }).await.unwrap();
    let end = tokio::time::timeout(PATIENCE, idle.read(&mut [0])).await;
    assert_eq!(end.expect("a stranger that says nothing stayed").unwrap(), 0);
}

/// Each way takes more than a socket holds.
#[tokio::test]
async fn tls_loses_nothing_at_a_full_socket() {
    const ORDERS: u128 = 3000;
    let rig = secure_rig();
    let (publisher, mut pending) = (Publisher::connect(rig.target.clone()).await.unwrap(), Vec::new());
    for _ in 0..ORDERS {
        pending.push(publisher.submit(Submission::new(vec![7; 4096])).await);
    }
    for (sequence, order) in (0..).zip(pending) {
        assert_eq!(order.confirmed().await.unwrap().sequence, sequence);
    }
    let mut subscriber = Subscriber::connect(rig.target.clone(), Start::Now).await.unwrap();
    let mut chain = Chain::new(3);
    (0..ORDERS).for_each(|id| rig.append(handed_over(chain.next([id], &[7; 4096]))));
    for id in 0..ORDERS {
        assert_eq!(next_order(&mut subscriber).await.id.0, id);
    }
}

#[tokio::test]
async fn a_connection_lasts_only_while_its_token_allows_what_it_does() {
    let rig = Rig::tcp(Some(CREDENTIAL));
    let allow = |scopes: &[Scope]| {
        let token = Token::new("desk", scopes, TokenHash::of("desk"), TokenLimits::default());
        assert!(rig.settings.access.admit_only(CREDENTIAL, &[token]));
    };
    allow(&[Scope::Read]);
    let desk = rig.target.clone().with_credential("desk");
    let (mut reader, _) = Connection::open(&desk).await.unwrap();
    reader.send(&Request::Subscribe { from: None });
    while !matches!(reader.receive().await.unwrap(), Message::Subscribed { .. }) {}
    let publisher = Publisher::connect(desk).await.unwrap();
    assert_eq!(publisher.publish("early").await, Err(PublishError::Refused(Refusal::Forbidden)));
    assert_eq!(rig.core().submissions, 0);

    allow(&[Scope::Read, Scope::Publish]);
    assert!(publisher.publish("allowed").await.is_ok());
    assert_eq!(rig.core().link().subscribers(), 1);

    allow(&[Scope::Publish]);
    assert!(matches!(end_of(reader).await, Error::Closed(CloseReason::Forbidden)));
    assert!(publisher.publish("still allowed").await.is_ok());
}

#[tokio::test]
async fn a_client_that_is_in_does_not_wait_for_a_flood_of_handshakes() {
    const STRANGERS: usize = 100;
    let (mut rig, strangers) = (secure_rig(), Arc::new(Mutex::new(Vec::<std::net::TcpStream>::new())));
    // The server stands still while the test holds the lock, and its time is the number of strangers that it has answered.
    let watched = Arc::clone(&strangers);
    rig.settings.tape.clock = Arc::new(move || {
        let answered = watched.lock().unwrap().iter().filter(|it| it.peek(&mut [0]).is_ok()).count();
        Now { wall: WallTime::from_nanos(answered as u64), ..evencast_sys::host::clock::now() }
    });
    rig.settings.listen.push("127.0.0.1:0".parse().unwrap());
    rig.restart();
    let [secure, plain] = [0, 1].map(|it| rig.core().link().endpoints()[it].address().unwrap());
    // These are made first, since a connection that has not greeted within 5 s is closed.
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = config.unwrap().with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let (mut hello, mut requests) = (Vec::new(), binary::PREAMBLE.to_vec());
    rustls::ClientConnection::new(config.into(), "node".try_into().unwrap())
        .unwrap()
        .write_tls(&mut hello)
        .unwrap();
    binary::encode_request(
        &Request::Hello { version: VERSION, credential: CREDENTIAL.into() },
        &mut requests,
    );
    binary::encode_request(&Request::AskTime { asked: WallTime::ZERO }, &mut requests);

    let sockets = Vec::from_iter((0..STRANGERS).map(|_| std::net::TcpStream::connect(secure).unwrap()));
    sockets.iter().for_each(|it| it.set_nonblocking(true).unwrap());
    *strangers.lock().unwrap() = sockets;
    until(|| rig.core().link().connections() == STRANGERS).await;
    let mut trader = std::net::TcpStream::connect(plain).unwrap();
    until(|| rig.core().link().connections() > STRANGERS).await;

    {
        let strangers = strangers.lock().unwrap();
        strangers.iter().for_each(|mut it| it.write_all(&hello).unwrap());
        trader.write_all(&requests).unwrap();
    }
    let (mut input, mut piece) = (bytes::BytesMut::new(), [0; 1024]);
    let answered = loop {
        match binary::split_frame(&mut input).unwrap().map(binary::decode_message) {
            Some(Ok(Message::Time { time, .. })) => break time.as_nanos() as usize,
            Some(_) => {}
            None => {
                let count = trader.read(&mut piece).unwrap();
                assert_ne!(count, 0);
                input.extend_from_slice(&piece[..count]);
            }
        }
    };
    assert!(answered < STRANGERS / 2, "{answered} handshakes came first");
    until(|| strangers.lock().unwrap().iter().all(|it| it.peek(&mut [0]).is_ok_and(|count| count == 1)))
        .await;
}
