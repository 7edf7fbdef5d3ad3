//! Tokens and TLS.

use std::process::Command;

use evencast_client::{
    CloseReason, Connection, Endpoint, Error, Message, PublishError, Publisher, Refusal, Request, Start,
    Submission, Subscriber, Target, Trust, Wanted,
};
use evencast_config::{ApiConfig, Scope, Token, TokenHash};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Chain, PATIENCE, Rig, handed_over, next_order};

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
    let token = Token { name: "desk".into(), scopes: vec![Scope::Publish], sha256: TokenHash::of("desk") };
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
        let token = Token { name: "desk".into(), scopes: scopes.into(), sha256: TokenHash::of("desk") };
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
