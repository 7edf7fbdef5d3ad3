//! The WebSocket's encoding: one JSON object for each message. A [`Message`](crate::Message) is
//! written by its `Serialize`.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use evencast_types::{Act, Arrival, Conditions, LEASES_MS, NodeId, OrderId, WallTime, WriterName, WriterTag};
use serde::Deserialize;

pub use crate::tape::columns::Columns;
use crate::{BatchHash, Event, History, LastOrder, Meant, Order, Positions, Request, Terms};

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error("an order id is 1 to 32 hex digits, or a UUID")]
    Id,
    #[error("`base64` is not standard, padded base64")]
    Base64,
    #[error("`publish` takes an `id`, and one of `text` and `base64`")]
    Publish,
    #[error("`subscribe` takes `from` (\"now\" or \"beginning\") or `cursor`, and nothing else")]
    Subscribe,
    #[error("`venue` and `last` go in a message of the type `history`, which needs a `venue`")]
    History,
    #[error("`tape` takes `from`, which is a block's number, and nothing else")]
    Tape,
    #[error(
        "`deadline_ns`, `expires_ns`, `writer`, `follows` and `retry` go in a message of the type `terms`, which takes nothing else"
    )]
    Terms,
    #[error(
        "`first_sent_ns` and `node` go in a message of the type `retry`, which takes nothing else and comes before `publish`"
    )]
    Retry,
    #[error(
        "a `writer` has a `name`, and either `number` and `turn`, or `since` and a `lease_ms` from 100 to 60000"
    )]
    Tag,
    #[error("a message of the type `writer` takes a `name`, and `firm` and `from` together or not at all")]
    Writer,
    #[error(
        "`since_ns` and `prefixes` go in a message of the type `select`, which takes nothing else and comes before `tape` or `subscribe`"
    )]
    Select,
    #[error("`bookmark` takes `text`, and nothing else")]
    Bookmark,
    #[error(transparent)]
    Prefixes(#[from] crate::PrefixesError),
}

/// One flat struct, because a tagged enum would first copy whatever the client sent into a tree.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    r#type: Type,
    id: Option<String>,
    text: Option<String>,
    base64: Option<String>,
    from: Option<Origin>,
    cursor: Option<BTreeMap<u16, u64>>,
    deadline_ns: Option<WallTime>,
    expires_ns: Option<WallTime>,
    first_sent_ns: Option<WallTime>,
    node: Option<NodeId>,
    since_ns: Option<WallTime>,
    prefixes: Option<Vec<String>>,
    writer: Option<Tag>,
    name: Option<WriterName>,
    firm: Option<NodeId>,
    follows: Option<bool>,
    retry: Option<bool>,
    venue: Option<String>,
    last: Option<BTreeMap<NodeId, LastOrder>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct Tag {
    name: WriterName,
    number: Option<u64>,
    turn: Option<u64>,
    since: Option<u64>,
    lease_ms: Option<u16>,
    standby: Option<bool>,
}

impl Tag {
    fn checked(self) -> Result<WriterTag, DecodeError> {
        let act = match (self.number, self.turn, self.since, self.lease_ms, self.standby) {
            (Some(number), Some(turn), None, None, None) => Act::Write { number, turn },
            (None, None, Some(since), Some(lease_ms), standby) if LEASES_MS.contains(&lease_ms) => {
                Act::Open { since, lease_ms, standby: standby.unwrap_or_default() }
            }
            _ => return Err(DecodeError::Tag),
        };
        Ok(WriterTag { name: self.name, act })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Type {
    Writer,
    Terms,
    Retry,
    Publish,
    Subscribe,
    History,
    Steady,
    AskTime,
    Copies,
    Bookmark,
    Columns,
    Select,
    Tape,
}

fn positions(cursor: BTreeMap<u16, u64>) -> crate::Positions {
    cursor.into_iter().map(|(publisher, next)| (NodeId(publisher), next)).collect()
}

enum Origin {
    Now,
    Beginning,
    Block(u64),
}

/// By hand, because an untagged enum would copy whatever the client sent into a tree too.
impl<'de> Deserialize<'de> for Origin {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl serde::de::Visitor<'_> for Visitor {
            type Value = Origin;

            fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str("\"now\", \"beginning\" or a block's number")
            }

            fn visit_u64<E>(self, number: u64) -> Result<Origin, E> {
                Ok(Origin::Block(number))
            }

            fn visit_str<E: serde::de::Error>(self, word: &str) -> Result<Origin, E> {
                match word {
                    "now" => Ok(Origin::Now),
                    "beginning" => Ok(Origin::Beginning),
                    _ => Err(E::unknown_variant(word, &["now", "beginning"])),
                }
            }
        }
        input.deserialize_any(Visitor)
    }
}

pub fn meant(text: &str) -> Meant {
    #[derive(Deserialize)]
    struct Typed {
        r#type: Type,
    }
    match serde_json::from_str(text).map(|it: Typed| it.r#type) {
        Ok(Type::Terms) => Meant::Terms,
        Ok(Type::Retry) => Meant::Retry,
        Ok(Type::Publish) => Meant::Publish,
        // It is no JSON, as with a deadline of `NaN`, or its type is misspelt.
        Err(_)
            if ["\"terms\"", "\"deadline_ns\"", "\"expires_ns\"", "\"turn\""]
                .iter()
                .any(|word| text.contains(word)) =>
        {
            Meant::Terms
        }
        Err(_) if text.contains("\"publish\"") => Meant::Publish,
        Err(_) if ["\"retry\"", "\"first_sent_ns\""].iter().any(|word| text.contains(word)) => Meant::Retry,
        _ => Meant::Other,
    }
}

pub fn decode_request(text: &str) -> Result<Request, DecodeError> {
    let fields: Fields = serde_json::from_str(text)?;
    let Fields { deadline_ns: deadline, follows, retry, .. } = fields;
    let conditions =
        Conditions { expires: fields.expires_ns, writer: fields.writer.map(Tag::checked).transpose()? };
    match fields {
        Fields { first_sent_ns: Some(_), .. } | Fields { node: Some(_), .. }
            if !matches!(fields.r#type, Type::Retry) =>
        {
            Err(DecodeError::Retry)
        }
        Fields {
            r#type: Type::Select,
            since_ns: since,
            prefixes,
            from: None,
            cursor: None,
            name: None,
            ..
        } => {
            let prefixes = crate::Prefixes::new(prefixes.unwrap_or_default())?;
            Ok(Request::Select(crate::Selection { since, prefixes }))
        }
        Fields { r#type: Type::Select, .. }
        | Fields { since_ns: Some(_), .. }
        | Fields { prefixes: Some(_), .. } => Err(DecodeError::Select),
        Fields { r#type: Type::History, venue: Some(venue), last, from: None, cursor: None, .. } => {
            Ok(Request::History(History { venue, last: last.unwrap_or_default() }))
        }
        Fields { r#type: Type::History, .. }
        | Fields { venue: Some(_), .. }
        | Fields { last: Some(_), .. } => Err(DecodeError::History),
        Fields { r#type: Type::Writer, name: Some(name), firm, from, cursor: None, .. }
            if conditions.is_none() =>
        {
            match (firm, from) {
                (None, None) => Ok(Request::Writer { name, from: None }),
                (Some(firm), Some(Origin::Block(number))) => {
                    Ok(Request::Writer { name, from: Some((firm, number)) })
                }
                _ => Err(DecodeError::Writer),
            }
        }
        Fields { r#type: Type::Writer, .. } | Fields { name: Some(_), .. } | Fields { firm: Some(_), .. } => {
            Err(DecodeError::Writer)
        }
        Fields {
            r#type: Type::Terms, id: None, text: None, base64: None, from: None, cursor: None, ..
        } => {
            let [follows, is_retry] = [follows, retry].map(Option::unwrap_or_default);
            Ok(Request::Terms(Terms { deadline, follows, is_retry, conditions }))
        }
        Fields { r#type: Type::Terms, .. } => Err(DecodeError::Terms),
        _ if deadline.is_some() || follows.or(retry).is_some() || !conditions.is_none() => {
            Err(DecodeError::Terms)
        }
        Fields {
            r#type: Type::Retry, id: None, text: None, base64: None, from: None, cursor: None, ..
        } => Ok(Request::Retry { first_sent: fields.first_sent_ns, node: fields.node }),
        Fields { r#type: Type::Retry, .. } => Err(DecodeError::Retry),
        Fields { r#type: Type::AskTime, .. } => Ok(Request::AskTime { asked: WallTime::ZERO }),
        Fields { r#type: Type::Steady, .. } => Ok(Request::Steady),
        Fields { r#type: Type::Copies, cursor, .. } => {
            Ok(Request::Copies { unknown: cursor.map(positions).unwrap_or_default() })
        }
        Fields { r#type: Type::Bookmark, text, id: None, base64: None, from: None, cursor: None, .. } => {
            Ok(Request::Bookmark { text: text.unwrap_or_default() })
        }
        Fields { r#type: Type::Bookmark, .. } => Err(DecodeError::Bookmark),
        Fields { r#type: Type::Columns, .. } => Ok(Request::Columns),
        Fields { r#type: Type::Publish, id: Some(id), text, base64, from: None, cursor: None, .. } => {
            let order = match (text, base64) {
                (Some(text), None) => text.into_bytes(),
                (None, Some(encoded)) => STANDARD.decode(encoded).map_err(|_| DecodeError::Base64)?,
                _ => return Err(DecodeError::Publish),
            };
            Ok(Request::Publish { id: parse_id(&id)?, order: order.into() })
        }
        Fields { r#type: Type::Publish, .. } => Err(DecodeError::Publish),
        Fields { r#type: Type::Subscribe, id: None, text: None, base64: None, from, cursor, .. } => {
            let from = match (from, cursor) {
                (None | Some(Origin::Now), None) => None,
                (Some(Origin::Beginning), None) => Some(Positions::new()),
                (None, Some(cursor)) => Some(positions(cursor)),
                (Some(_), _) => return Err(DecodeError::Subscribe),
            };
            Ok(Request::Subscribe { from })
        }
        Fields { r#type: Type::Subscribe, .. } => Err(DecodeError::Subscribe),
        Fields { r#type: Type::Tape, id: None, text: None, base64: None, from, cursor: None, .. } => {
            match from {
                None | Some(Origin::Now) => Ok(Request::Tape { from: None }),
                Some(Origin::Block(number)) => Ok(Request::Tape { from: Some(number) }),
                Some(Origin::Beginning) => Err(DecodeError::Tape),
            }
        }
        Fields { r#type: Type::Tape, .. } => Err(DecodeError::Tape),
    }
}

/// The events that move a cursor.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Move {
    Order {
        publisher: NodeId,
        sequence: u64,
        id: String,
        instant_ns: WallTime,
        arrived_ns: WallTime,
        arrival: Arrival,
        batch: Option<BatchHash>,
        firm: Option<NodeId>,
        #[serde(default)]
        other_firms: Vec<NodeId>,
        writer: Option<Box<Tag>>,
        text: Option<String>,
        #[serde(default)]
        base64: String,
    },
    Gap {
        publisher: NodeId,
        from: u64,
        to: u64,
    },
    Restart {
        publisher: NodeId,
        next: u64,
    },
    Abandoned {
        publisher: NodeId,
        from: u64,
        to: u64,
    },
    Superseded {
        publisher: NodeId,
        from: u64,
        to: u64,
    },
    KeyReplaced {
        publisher: NodeId,
        next: u64,
        roster: u32,
    },
    #[serde(other)]
    Other,
}

/// Reads an event back, to [`admit`](crate::Cursor::admit) it. `None` if it is of a type that moves no cursor.
pub fn decode_event(json: &[u8]) -> Result<Option<Event>, DecodeError> {
    Ok(Some(match serde_json::from_slice(json)? {
        Move::Order {
            publisher,
            sequence,
            id,
            instant_ns: instant,
            arrived_ns: arrived,
            arrival,
            batch,
            firm,
            other_firms,
            writer,
            text,
            base64,
        } => {
            let bytes = text.map_or_else(|| STANDARD.decode(base64), |text| Ok(text.into_bytes()));
            let (id, bytes) = (parse_id(&id)?, bytes.map_err(|_| DecodeError::Base64)?.into());
            Event::Order(Order {
                publisher,
                sequence,
                id,
                instant,
                arrived,
                arrival,
                batch,
                repeat: false,
                expired: false,
                firm,
                other_firms,
                conditions: Conditions { expires: None, writer: writer.map(|it| it.checked()).transpose()? },
                bytes,
            })
        }
        Move::Gap { publisher, from, to } => Event::Gap { publisher, from, to },
        Move::Restart { publisher, next } => Event::Restart { publisher, next },
        Move::Abandoned { publisher, from, to } => Event::Abandoned { publisher, from, to },
        Move::Superseded { publisher, from, to } => Event::Superseded { publisher, from, to },
        Move::KeyReplaced { publisher, next, roster } => Event::KeyReplaced { publisher, next, roster },
        Move::Other => return Ok(None),
    }))
}

/// Reads an order id as people write it: up to 32 hex digits, or a UUID.
pub fn parse_id(text: &str) -> Result<OrderId, DecodeError> {
    // Dashes are dropped only from a UUID, or "1-23" and "12-3" would be one id.
    let is_uuid = text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    let digits = if is_uuid { &text.replace('-', "") } else { text };
    if digits.len() > 32 || !digits.bytes().all(|digit| digit.is_ascii_hexdigit()) {
        return Err(DecodeError::Id);
    }
    u128::from_str_radix(digits, 16).map(OrderId).map_err(|_| DecodeError::Id)
}
