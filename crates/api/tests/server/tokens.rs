//! What each token may take of a node: writers' names, connections and orders.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use evencast_client::binary::{PREAMBLE, encode_request};
use evencast_client::{
    CloseReason, Connection, Error, Message, OrderId, Refusal, Request, Start, Subscriber, Terms, VERSION,
};
use evencast_config::{Scope, Token, TokenHash, TokenLimits};
use evencast_types::{Act, Conditions, Firms, NodeId, Roster, WriterTag};
use socket2::{SockFilter, SockRef};

use crate::rig::{ME, Rig};

const BPF_RETURN: u16 = 6;

/// Each token's secret is its name.
fn rig(tokens: &[(&str, Scope, TokenLimits)]) -> Rig {
    let rig = Rig::unix();
    let token = |(name, scope, limits): &(&str, Scope, TokenLimits)| {
        Token::new(name, &[*scope], TokenHash::of(name), limits.clone())
    };
    rig.settings.access.admit_only("credential", &Vec::from_iter(tokens.iter().map(token)));
    rig
}

async fn connect(rig: &Rig, token: &str) -> Result<Connection, Error> {
    Ok(Connection::open(&rig.target.clone().with_credential(token)).await?.0)
}

async fn refusal(connection: &mut Connection, id: u128) -> Option<Refusal> {
    connection.send(&Request::Publish { id: OrderId(id), order: "sell".into() });
    loop {
        match connection.receive().await.unwrap() {
            Message::Refused { reason, .. } => return Some(reason),
            Message::Accepted { .. } => return None,
            _ => {}
        }
    }
}

/// Whether the token may read the writer's blocks, open its name and take its turns. All three must agree.
async fn may_be(rig: &Rig, token: &str, name: &str) -> bool {
    let (mut connection, name) = (connect(rig, token).await.unwrap(), name.parse().unwrap());
    let mut refusals = Vec::new();
    for act in [Act::Open { since: 0, lease_ms: 500, standby: false }, Act::Write { number: 0, turn: 1 }] {
        let conditions = Conditions { expires: None, writer: Some(WriterTag { name, act }) };
        connection.send(&Request::Terms(Terms { conditions, ..Terms::default() }));
        let id = rig.core().submissions as u128;
        refusals.push(refusal(&mut connection, id).await);
    }
    connection.send(&Request::Writer { name, from: None });
    let may_read = loop {
        match connection.receive().await {
            Ok(Message::Firm { .. }) => break true,
            Err(Error::Closed(CloseReason::Forbidden)) => break false,
            other => drop(other.unwrap()),
        }
    };
    assert_eq!(refusals, [(!may_read).then_some(Refusal::Forbidden); 2]);
    may_read
}

#[tokio::test]
async fn a_token_can_be_only_its_own_writers() {
    let none = TokenLimits::default;
    let quotes = TokenLimits { writers: Some(vec!["quotes-*".parse().unwrap()]), ..none() };
    let shared = rig(&[
        ("maker", Scope::Publish, none()),
        ("retail", Scope::Publish, none()),
        ("desk", Scope::Publish, quotes),
    ]);
    for (token, name, is_allowed) in [
        ("maker", "maker", true),
        ("retail", "maker", false),
        ("retail", "quotes-1", false),
        ("desk", "quotes-1", true),
        ("desk", "quotes", false),
        ("desk", "desk", false),
        ("credential", "maker", true),
    ] {
        assert_eq!(may_be(&shared, token, name).await, is_allowed, "{token} as {name}");
    }
    let alone = rig(&[("desk", Scope::Publish, none()), ("web", Scope::Read, none())]);
    assert!(may_be(&alone, "desk", "maker").await);
}

#[tokio::test]
async fn no_token_can_take_the_connections_that_are_kept_for_the_others() {
    let two = TokenLimits { connections: Some(2), ..TokenLimits::default() };
    let none = TokenLimits::default;
    let rig =
        rig(&[("web", Scope::Read, none()), ("maker", Scope::Publish, none()), ("bot", Scope::Read, two)]);
    let mut open = Vec::new();
    for (token, most) in [("web", 256 - 16 - 2 - 16), ("bot", 2), ("maker", 16), ("credential", 16)] {
        for _ in 0..most {
            open.push(connect(&rig, token).await.unwrap());
        }
        assert!(matches!(connect(&rig, token).await, Err(Error::Closed(CloseReason::Full))), "{token}");
    }
}

#[tokio::test]
async fn however_many_tokens_there_are_they_keep_only_half_of_the_connections() {
    let names = Vec::from_iter((0..300).map(|it| format!("desk-{it}")));
    let rig = rig(&Vec::from_iter(names.iter().map(|it| (&it[..], Scope::Read, TokenLimits::default()))));
    let mut open = Vec::new();
    for _ in 0..1 + 128 {
        open.push(connect(&rig, "desk-0").await.unwrap());
    }
    assert!(matches!(connect(&rig, "desk-0").await, Err(Error::Closed(CloseReason::Full))));
    for name in &names[1..128] {
        open.push(connect(&rig, name).await.unwrap());
    }
}

#[tokio::test]
async fn a_connection_whose_host_has_stopped_answering_gives_way_to_its_tokens_next() {
    let (rig, one) = (Rig::tcp(None), TokenLimits { connections: Some(1), ..TokenLimits::default() });
    rig.settings
        .access
        .admit_only("credential", &[Token::new("bot", &[Scope::Read], TokenHash::of("bot"), one)]);
    let mut dead = std::net::TcpStream::connect(rig.address()).unwrap();
    let mut hello = PREAMBLE.to_vec();
    encode_request(&Request::Hello { version: VERSION, credential: "bot".into() }, &mut hello);
    dead.write_all(&hello).and_then(|()| dead.read_exact(&mut [0])).unwrap();
    assert!(matches!(connect(&rig, "bot").await, Err(Error::Closed(CloseReason::Full))));
    // Its socket now drops every packet.
    SockRef::from(&dead).attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
    let cut_at = Instant::now();
    let mut next = loop {
        match connect(&rig, "bot").await {
            Ok(connection) => break connection,
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    };
    assert!(cut_at.elapsed() < Duration::from_secs(9), "the node gives any such connection up after 10 s");
    assert!(matches!(connect(&rig, "bot").await, Err(Error::Closed(CloseReason::Full))));
    next.receive().await.unwrap();
}

#[tokio::test]
async fn a_reader_that_has_left_gives_up_its_tokens_connection_at_once() {
    let rig = rig(&[("bot", Scope::Read, TokenLimits { connections: Some(1), ..TokenLimits::default() })]);
    let target = rig.target.clone().with_credential("bot");
    // A heartbeat would free the place twice a second.
    for _ in 0..20 {
        let _subscriber = Subscriber::connect(target.clone(), Start::Now).await.unwrap();
        assert!(matches!(connect(&rig, "bot").await, Err(Error::Closed(CloseReason::Full))));
    }
}

#[tokio::test]
async fn a_token_over_its_rate_is_refused_and_no_other_is() {
    let slow = TokenLimits { orders_per_s: Some(1), ..TokenLimits::default() };
    let rig = rig(&[("slow", Scope::Publish, slow), ("maker", Scope::Publish, TokenLimits::default())]);
    let (mut slow, mut maker) = (connect(&rig, "slow").await.unwrap(), connect(&rig, "maker").await.unwrap());
    assert_eq!(refusal(&mut slow, 0).await, None);
    for id in (2..).step_by(2) {
        let refused = refusal(&mut slow, id).await;
        assert_eq!(refusal(&mut maker, id + 1).await, None);
        if refused.is_some() || id > 200 {
            return assert_eq!(refused, Some(Refusal::OverRate));
        }
    }
}

#[tokio::test]
async fn a_flood_that_overloads_the_node_gets_no_other_token_refused() {
    let none = TokenLimits::default;
    let rig = rig(&[("flood", Scope::Publish, none()), ("maker", Scope::Publish, none())]);
    let (mut flood, mut maker) =
        (connect(&rig, "flood").await.unwrap(), connect(&rig, "maker").await.unwrap());
    for id in 0..200 {
        assert_eq!(refusal(&mut flood, id).await, None);
    }
    rig.core().pace = Some((Duration::from_millis(10), Instant::now()));
    let mut refused = 0;
    let flooding = async {
        for id in 1000.. {
            refused += usize::from(refusal(&mut flood, id).await == Some(Refusal::Overloaded));
        }
    };
    let quoting = async {
        for id in 200..220 {
            assert_eq!(refusal(&mut maker, id).await, None);
        }
    };
    tokio::select! {
        () = flooding => {}
        () = quoting => {}
    }
    assert!(refused > 0);
}

#[tokio::test]
async fn a_nodes_only_token_is_just_its_own_writer_once_the_node_is_in_a_firm() {
    let mut rig = rig(&[("intern", Scope::Publish, TokenLimits::default())]);
    assert!(may_be(&rig, "intern", "desk").await);
    let mut firms = Firms::default();
    firms.name(0, &[ME, NodeId(1)]);
    rig.settings.roster = Roster::clone(&rig.settings.roster).with_firms(firms).into();
    rig.core().link().set_roster(&rig.settings.roster);
    for is_restarted in [false, true] {
        if is_restarted {
            rig.restart();
        }
        assert!(!may_be(&rig, "intern", "desk").await && may_be(&rig, "intern", "intern").await);
        assert!(may_be(&rig, "credential", "desk").await);
    }
}
