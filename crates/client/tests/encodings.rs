//! Both encodings, against well-formed and arbitrary input.

use bytes::{Bytes, BytesMut};
use evencast_client::{
    Act, BatchHash, Conditions, History, LastOrder, NodeId, OrderId, Request, Terms, WallTime, WriterTag,
    binary, json,
};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

fn conditions() -> impl Strategy<Value = Conditions> {
    let acts = prop_oneof![
        any::<(u64, u64)>().prop_map(|(number, turn)| Act::Write { number, turn }),
        (any::<(u64, bool)>(), 100..=60_000_u16).prop_map(|((since, standby), lease_ms)| Act::Open {
            since,
            lease_ms,
            standby
        }),
    ];
    let tags =
        ("[a-z0-9._-]{1,24}", acts).prop_map(|(name, act)| WriterTag { name: name.parse().unwrap(), act });
    (any::<Option<u64>>(), proptest::option::of(tags))
        .prop_map(|(nanos, writer)| Conditions { expires: nanos.map(WallTime::from_nanos), writer })
}

fn requests() -> impl Strategy<Value = Request> {
    let positions = btree_map(any::<u16>().prop_map(NodeId), any::<u64>(), 0..20);
    let last =
        any::<(u64, u128)>().prop_map(|(sequence, hash)| LastOrder { sequence, batch: BatchHash(hash) });
    prop_oneof![
        (any::<u16>(), ".*").prop_map(|(version, credential)| Request::Hello { version, credential }),
        (any::<u128>(), vec(any::<u8>(), 0..300))
            .prop_map(|(id, order)| Request::Publish { id: OrderId(id), order: order.into() }),
        (proptest::option::of(0..u64::MAX), any::<bool>(), any::<bool>(), conditions()).prop_map(
            |(nanos, follows, is_retry, conditions)| {
                Request::Terms(Terms {
                    deadline: nanos.map(WallTime::from_nanos),
                    follows,
                    is_retry,
                    conditions,
                })
            }
        ),
        any::<u64>().prop_map(|from| Request::Copy(evencast_client::Wanted::Entries { from })),
        any::<u64>().prop_map(|after| Request::Copy(evencast_client::Wanted::Checkpoint { after })),
        any::<u64>().prop_map(|nanos| Request::AskTime { asked: WallTime::from_nanos(nanos) }),
        (".*", btree_map(any::<u16>().prop_map(NodeId), last, 0..20))
            .prop_map(|(venue, last)| Request::History(History { venue, last })),
        any::<(Option<u64>, Option<u16>)>().prop_map(|(nanos, node)| Request::Retry {
            first_sent: nanos.map(WallTime::from_nanos),
            node: node.map(NodeId)
        }),
        Just(Request::Steady),
        positions.clone().prop_map(|unknown| Request::Copies { unknown }),
        proptest::option::of(positions).prop_map(|from| Request::Subscribe { from }),
    ]
}

/// Mostly real types and small bytes, so that many of them decode.
fn frames() -> impl Strategy<Value = Bytes> {
    (0..0x40_u8, vec(prop_oneof![4 => 0..2_u8, 1 => any::<u8>()], 0..70))
        .prop_map(|(kind, body)| [vec![kind], body].concat().into())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4_000))]

    #[test]
    fn requests_survive_any_split_of_the_stream(sent in vec(requests(), 0..4), piece_bytes in 1..200_usize) {
        let (mut bytes, mut stream, mut received) = (Vec::new(), BytesMut::new(), Vec::new());
        sent.iter().for_each(|request| binary::encode_request(request, &mut bytes));
        for piece in bytes.chunks(piece_bytes) {
            stream.extend_from_slice(piece);
            while let Some(frame) = binary::split_frame(&mut stream).unwrap() {
                received.push(binary::decode_request(frame).unwrap());
            }
        }
        prop_assert_eq!(received, sent);
    }

    #[test]
    fn any_frame_is_rejected_or_is_a_message_that_encodes_back(frame in frames()) {
        let _ = binary::decode_request(frame.clone());
        if let Ok(message) = binary::decode_message(frame) {
            let mut bytes = Vec::new();
            binary::encode_message(&message, &mut bytes);
            prop_assert_eq!(binary::decode_message(bytes.split_off(4).into()), Ok(message.clone()));
            prop_assert!(serde_json::to_value(&message).unwrap()["type"].is_string());
        }
    }

    #[test]
    fn json_means_what_binary_does(id in any::<u128>(), text in ".*") {
        let line = serde_json::json!({"type": "publish", "id": format!("{id:x}"), "text": text}).to_string();
        let request = Request::Publish { id: OrderId(id), order: text.into() };
        prop_assert_eq!(json::decode_request(&line).unwrap(), request);
        prop_assert!(json::decode_request(&line[..line.len() - 1]).is_err());
    }
}

#[test]
fn a_firm_that_is_in_doubt_is_left_out_and_an_earlier_client_still_finds_one() {
    let writer = Some(WriterTag { name: "m".parse().unwrap(), act: Act::Write { number: 9, turn: 1 } });
    let message = |firm: Option<u16>, others: &[u16]| evencast_client::Message::Conditions {
        expired: false,
        firm: firm.map(NodeId),
        other_firms: others.iter().copied().map(NodeId).collect(),
        conditions: Conditions { expires: None, writer },
    };
    let mut bytes = Vec::new();
    binary::encode_message(&message(None, &[2, 1]), &mut bytes);
    let frame = binary::split_frame(&mut BytesMut::from(&bytes[..])).unwrap().unwrap();
    assert_eq!(binary::decode_message(frame.slice(..frame.len() - 1)).unwrap(), message(Some(2), &[1]));
    assert_eq!(binary::decode_message(frame).unwrap(), message(None, &[2, 1]));
}

#[test]
fn an_id_is_hex_digits_or_a_uuid_and_nothing_else() {
    let uuid = json::parse_id("123e4567-e89b-12d3-a456-426614174000").unwrap();
    assert_eq!(uuid, OrderId(0x123e4567_e89b_12d3_a456_426614174000));
    for bad in ["", "+1", "1-2", "0x1", "order", &"0".repeat(33)] {
        assert!(json::parse_id(bad).is_err(), "{bad}");
    }
}

#[test]
fn a_misspelt_or_contradictory_request_is_not_guessed_at() {
    for bad in [
        r#"{"type": "terms", "id": "1"}"#,
        r#"{"type": "publish", "id": "1", "text": "a", "deadline_ns": 5}"#,
        r#"{"type": "subscribe", "venue": "kestrel"}"#,
        r#"{"type": "history", "venue": "kestrel", "last": {"3": {"sequence": 5, "batch": "7f"}}}"#,
        r#"{"type": "subscribe", "form": "beginning"}"#,
        r#"{"type": "subscribe", "from": "now", "cursor": {}}"#,
        r#"{"type": "subscribe", "cursor": {"70000": 1}}"#,
        r#"{"type": "publish", "id": "1", "text": "a", "base64": "YQ=="}"#,
        r#"{"type": "publish", "id": "1", "base64": "?"}"#,
    ] {
        assert!(json::decode_request(bad).is_err(), "{bad}");
    }
}

#[test]
fn an_http_answer_is_not_taken_for_a_huge_frame() {
    let error = evencast_client::binary::split_frame(&mut "HTTP/1.1 400 Bad Request".into()).unwrap_err();
    assert!(error.to_string().contains("proxy"), "{error}");
}
