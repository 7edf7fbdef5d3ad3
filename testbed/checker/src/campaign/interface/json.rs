//! The WebSocket's JSON, as `docs/client-api.md` gives it. It shares no code with the node's side.

use anyhow::{Context, bail};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use evencast_client::{CloseReason, Event, Message, Order, Request, Terms, Welcome};
use evencast_types::OrderId;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// `None` for a hello, which a WebSocket says in its headers.
pub fn request(request: &Request) -> Option<Value> {
    Some(match request {
        Request::Terms(Terms { deadline, follows, is_retry, .. }) => {
            json!({ "type": "terms", "deadline_ns": deadline, "follows": follows, "retry": is_retry })
        }
        Request::Retry { first_sent, node } => {
            json!({ "type": "retry", "first_sent_ns": first_sent, "node": node })
        }
        Request::Publish { id, order } => {
            let id = format!("{:x}", id.0);
            match std::str::from_utf8(order) {
                Ok(text) => json!({ "type": "publish", "id": id, "text": text }),
                Err(_) => json!({ "type": "publish", "id": id, "base64": STANDARD.encode(order) }),
            }
        }
        Request::Subscribe { from: None } => json!({ "type": "subscribe" }),
        Request::Subscribe { from: Some(cursor) } => json!({ "type": "subscribe", "cursor": cursor }),
        _ => return None,
    })
}

/// `None` for a type that promises nothing.
pub fn message(object: &Value) -> anyhow::Result<Option<Message>> {
    let id = || anyhow::Ok(OrderId(u128::from_str_radix(&field::<String>(object, "id")?, 16)?));
    let decode = |name| anyhow::Ok(Bytes::from(STANDARD.decode(field::<String>(object, name)?)?));
    let (publisher, number) = (|| field(object, "publisher"), |name| field::<u64>(object, name));
    let event = Message::Event;
    Ok(Some(match &*field::<String>(object, "type")? {
        "welcome" => Message::Welcome(Welcome {
            version: field(object, "version")?,
            node: field(object, "node")?,
            venue: field(object, "venue")?,
        }),
        "accepted" => Message::Accepted { id: id()?, sequence: number("sequence")? },
        "confirmed" => Message::Confirmed { id: id()?, sequence: number("sequence")? },
        "refused" => Message::Refused { id: id()?, reason: field(object, "reason")? },
        "retry_refused" => Message::RetryRefused { id: id()?, reason: field(object, "reason")? },
        "subscribed" => Message::Subscribed { cursor: field(object, "cursor")? },
        "closed" => Message::Closed { reason: CloseReason::ShuttingDown },
        "invalid" => bail!("the node could not read a request: {object}"),
        "order" => event(Event::Order(Order {
            publisher: publisher()?,
            sequence: number("sequence")?,
            id: id()?,
            instant: field(object, "instant_ns")?,
            arrived: field(object, "arrived_ns")?,
            arrival: field(object, "arrival")?,
            batch: field(object, "batch")?,
            repeat: object["repeat"] == true,
            expired: false,
            firm: None,
            other_firms: Vec::new(),
            conditions: Default::default(),
            bytes: field::<String>(object, "text").map(Bytes::from).or_else(|_| decode("base64"))?,
        })),
        "gap" => event(Event::Gap { publisher: publisher()?, from: number("from")?, to: number("to")? }),
        "restart" => event(Event::Restart { publisher: publisher()?, next: number("next")? }),
        "abandoned" => {
            event(Event::Abandoned { publisher: publisher()?, from: number("from")?, to: number("to")? })
        }
        "fork" => event(Event::Fork {
            publisher: publisher()?,
            equivocated: field(object, "equivocated")?,
            proof: decode("proof")?,
        }),
        "key_replaced" => event(Event::KeyReplaced {
            publisher: publisher()?,
            next: number("next")?,
            roster: field(object, "roster")?,
        }),
        "health" => event(Event::Health(Deserialize::deserialize(object)?)),
        "heartbeat" => event(Event::Heartbeat { time: field(object, "time_ns")? }),
        "disconnected" => event(Event::Disconnected { detail: field(object, "detail")? }),
        _ => return Ok(None),
    }))
}

fn field<T: DeserializeOwned>(object: &Value, name: &str) -> anyhow::Result<T> {
    T::deserialize(&object[name]).with_context(|| format!("reading {name}"))
}
