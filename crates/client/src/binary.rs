//! The binary stream: after [`PREAMBLE`], frames of a `u32` length, a type byte and little-endian fields.

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use evencast_types::{Arrival, Conditions, NodeId, OrderId, Refusal, WallTime, WriterName};

use crate::tape::message as tape;
use crate::{
    BatchHash, CloseReason, Event, Fairness, Health, History, LastOrder, MAX_FRAME_BYTES, Meant, Message,
    Order, Positions, Request, Terms, Welcome,
};

/// A client's first bytes. No HTTP request starts so, which lets both share a port and keeps web pages out.
pub const PREAMBLE: [u8; 4] = *b"\xECEVC";

mod kind {
    pub const HELLO: u8 = 0x01;
    pub const PUBLISH: u8 = 0x02;
    pub const SUBSCRIBE_NOW: u8 = 0x03;
    pub const SUBSCRIBE_FROM: u8 = 0x04;
    pub const TERMS: u8 = 0x05;
    pub const ASK_TIME: u8 = 0x06;
    pub const HISTORY: u8 = 0x07;
    pub const STEADY: u8 = 0x08;
    pub const WRITER: u8 = 0x09;
    pub const COPIES: u8 = 0x0a;
    pub const RETRY: u8 = 0x0b;
    pub const RETRY_AT: u8 = 0x0c;
    pub const SELECT: u8 = 0x0e;
    pub const TAPE: u8 = 0x0f;

    pub const WELCOME: u8 = 0x10;
    pub const HEALTH: u8 = 0x11;
    pub const HEARTBEAT: u8 = 0x12;
    pub const INVALID: u8 = 0x13;
    pub const CLOSED: u8 = 0x14;
    /// A frame of its own, which a client that does not know it skips. It then tries again, as it should.
    pub const FULL: u8 = 0x15;
    pub const TIME: u8 = 0x16;
    pub const DIVERGED: u8 = 0x17;
    pub const SKEW: u8 = 0x18;
    pub const ACCEPTED: u8 = 0x20;
    pub const CONFIRMED: u8 = 0x21;
    pub const REFUSED: u8 = 0x22;
    pub const EXPIRED: u8 = 0x23;
    pub const FIRM: u8 = 0x24;
    pub const UNKNOWN: u8 = 0x25;
    pub const RETRY_REFUSED: u8 = 0x26;
    pub const SUBSCRIBED: u8 = 0x30;
    pub const ORDER: u8 = 0x31;
    pub const LIVE: u8 = 0x32;
    pub const GAP: u8 = 0x33;
    pub const RESTART: u8 = 0x34;
    pub const ABANDONED: u8 = 0x35;
    pub const FORK: u8 = 0x36;
    pub const SILENT: u8 = 0x37;
    pub const KEY_REPLACED: u8 = 0x38;
    pub const HASHED_ORDER: u8 = 0x39;
    pub const AHEAD: u8 = 0x3a;
    /// Those of the next frame's order. A client that does not know them skips them.
    pub const CONDITIONS: u8 = 0x3b;
    pub const FINAL: u8 = 0x3c;
}

// A value's code is its place in its table, so these only ever grow at the end.
const ARRIVALS: [Arrival; 4] = [Arrival::OnTime, Arrival::Late, Arrival::Repaired, Arrival::Replayed];
const FAIRNESS: [Fairness; 3] = [Fairness::Surveying, Fairness::Fair, Fairness::Degraded];
const FLAGS: [bool; 2] = [false, true];
const REFUSALS: [Option<Refusal>; 15] = [
    None,
    Some(Refusal::TooLarge),
    Some(Refusal::IdReused),
    Some(Refusal::CatchingUp),
    Some(Refusal::Surveying),
    Some(Refusal::CutOff),
    Some(Refusal::Overloaded),
    Some(Refusal::OverRate),
    Some(Refusal::Disk),
    Some(Refusal::Barred),
    Some(Refusal::OldId),
    Some(Refusal::Expired),
    Some(Refusal::OutOfTurn),
    Some(Refusal::Forbidden),
    Some(Refusal::ReadOnly),
];
const CLOSE_REASONS: [CloseReason; 8] = [
    CloseReason::SlowReader,
    CloseReason::ShuttingDown,
    CloseReason::Unauthorized,
    CloseReason::Version,
    CloseReason::BadStream,
    CloseReason::OtherVenue,
    CloseReason::Forbidden,
    CloseReason::TapeOnly,
];

fn explain_length(length: usize) -> String {
    if length == u32::from_le_bytes(*b"HTTP") as usize {
        return "an HTTP server answered; a proxy before a node must pass TCP on as it is".into();
    }
    format!("a frame of {length} bytes is over the limit of {MAX_FRAME_BYTES}")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("{}", explain_length(*.0))]
    Oversized(usize),
    /// A client skips such a frame, so that a later node can say more.
    #[error("no frame has the type {0:#04x}")]
    UnknownType(u8),
    #[error("the frame is too short for its type")]
    Short,
    #[error("the frame is too long for its type")]
    Long,
    #[error("a field has a value that it cannot have")]
    Value,
}

impl From<TryGetError> for DecodeError {
    fn from(_: TryGetError) -> Self {
        Self::Short
    }
}

/// Takes the next frame, without its length, off the front of `stream` if all of it has come.
pub fn split_frame(stream: &mut BytesMut) -> Result<Option<Bytes>, DecodeError> {
    let Some(length) = stream.first_chunk().map(|head| u32::from_le_bytes(*head) as usize) else {
        return Ok(None);
    };
    if length > MAX_FRAME_BYTES {
        return Err(DecodeError::Oversized(length));
    }
    if stream.len() < 4 + length {
        return Ok(None);
    }
    stream.advance(4);
    Ok(Some(stream.split_to(length).freeze()))
}

pub fn encode_request(request: &Request, out: &mut Vec<u8>) {
    match request {
        Request::Hello { version, credential } => frame(out, kind::HELLO, |out| {
            out.put_u16_le(*version);
            out.put_slice(credential.as_bytes());
        }),
        Request::Terms(terms) => frame(out, kind::TERMS, |out| {
            out.put_u64_le(terms.deadline.unwrap_or(WallTime::NEVER).as_nanos());
            put_code(out, &FLAGS, terms.follows);
            put_code(out, &FLAGS, terms.is_retry);
            if !terms.conditions.is_none() {
                terms.conditions.encode(out);
            }
        }),
        Request::Retry { first_sent, node } => {
            frame(out, node.map_or(kind::RETRY, |_| kind::RETRY_AT), |out| {
                if let Some(node) = node {
                    out.put_u16_le(node.0);
                }
                if let Some(time) = first_sent {
                    out.put_u64_le(time.as_nanos());
                }
            })
        }
        Request::Publish { id, order } => frame(out, kind::PUBLISH, |out| {
            out.put_u128(id.0);
            out.put_slice(order);
        }),
        Request::AskTime { asked } => frame(out, kind::ASK_TIME, |out| out.put_u64_le(asked.as_nanos())),
        Request::History(History { venue, last }) => frame(out, kind::HISTORY, |out| {
            out.put_u32_le(last.len() as u32);
            for (publisher, order) in last {
                out.put_u16_le(publisher.0);
                out.put_u64_le(order.sequence);
                out.put_u128(order.batch.0);
            }
            out.put_slice(venue.as_bytes());
        }),
        Request::Steady => frame(out, kind::STEADY, |_| {}),
        Request::Copies { unknown } => frame(out, kind::COPIES, |out| put_positions(out, unknown)),
        Request::Columns | Request::Bookmark { .. } => {}
        Request::Select(selection) => frame(out, kind::SELECT, |out| selection.encode(out)),
        Request::Tape { from } => {
            frame(out, kind::TAPE, |out| from.iter().for_each(|it| out.put_u64_le(*it)))
        }
        Request::Copy(wanted) => tape::encode_wanted(*wanted, out),
        Request::Writer { name, from } => frame(out, kind::WRITER, |out| {
            name.encode(out);
            put_positions(out, &from.iter().copied().collect());
        }),
        Request::Subscribe { from: None } => frame(out, kind::SUBSCRIBE_NOW, |_| {}),
        Request::Subscribe { from: Some(positions) } => {
            frame(out, kind::SUBSCRIBE_FROM, |out| put_positions(out, positions));
        }
    }
}

pub fn meant(frame: &[u8]) -> Meant {
    match frame.first() {
        Some(&kind::TERMS) => Meant::Terms,
        Some(&(kind::RETRY | kind::RETRY_AT)) => Meant::Retry,
        Some(&kind::PUBLISH) => Meant::Publish,
        _ => Meant::Other,
    }
}

/// Decodes one frame from [`split_frame`].
pub fn decode_request(mut frame: Bytes) -> Result<Request, DecodeError> {
    let body = &mut frame;
    let request = match body.try_get_u8()? {
        kind::HELLO => Request::Hello { version: body.try_get_u16_le()?, credential: get_text(body)? },
        kind::TERMS => Request::Terms(Terms {
            deadline: Some(WallTime::from_nanos(body.try_get_u64_le()?)).filter(|&it| it != WallTime::NEVER),
            follows: get_code(body, &FLAGS)?,
            is_retry: get_code(body, &FLAGS)?,
            conditions: if body.is_empty() { Conditions::NONE } else { get_conditions(body)? },
        }),
        which @ (kind::RETRY | kind::RETRY_AT) => Request::Retry {
            node: if which == kind::RETRY { None } else { Some(get_node(body)?) },
            first_sent: if body.is_empty() {
                None
            } else {
                Some(WallTime::from_nanos(body.try_get_u64_le()?))
            },
        },
        kind::PUBLISH => Request::Publish { id: get_id(body)?, order: std::mem::take(body) },
        kind::ASK_TIME => Request::AskTime { asked: WallTime::from_nanos(body.try_get_u64_le()?) },
        kind::HISTORY => {
            let last = (0..body.try_get_u32_le()?).map(|_| get_last_order(body)).collect::<Result<_, _>>()?;
            Request::History(History { last, venue: get_text(body)? })
        }
        kind::STEADY => Request::Steady,
        kind::COPIES => Request::Copies { unknown: get_positions(body)? },
        kind::SELECT => Request::Select(crate::Selection::decode(body)?),
        kind::TAPE if body.is_empty() => Request::Tape { from: None },
        kind::TAPE => Request::Tape { from: Some(body.try_get_u64_le()?) },
        kind::WRITER => Request::Writer {
            name: get_name(body)?,
            from: if body.is_empty() { None } else { Some((get_node(body)?, body.try_get_u64_le()?)) },
        },
        kind::SUBSCRIBE_NOW => Request::Subscribe { from: None },
        kind::SUBSCRIBE_FROM => Request::Subscribe { from: Some(get_positions(body)?) },
        other => Request::Copy(tape::decode_wanted(other, body)?),
    };
    if frame.is_empty() { Ok(request) } else { Err(DecodeError::Long) }
}

pub fn encode_message(message: &Message, out: &mut Vec<u8>) {
    let acknowledgement = |out: &mut Vec<u8>, kind, id: &OrderId, sequence: &u64| {
        frame(out, kind, |out| {
            out.put_u128(id.0);
            out.put_u64_le(*sequence);
        });
    };
    let refusal = |out: &mut Vec<u8>, kind, id: &OrderId, reason: &Refusal| {
        frame(out, kind, |out| {
            out.put_u128(id.0);
            put_code(out, &REFUSALS, Some(*reason));
        });
    };
    match message {
        Message::Welcome(welcome) => frame(out, kind::WELCOME, |out| {
            out.put_u16_le(welcome.version);
            out.put_u16_le(welcome.node.0);
            out.put_slice(welcome.venue.as_bytes());
        }),
        Message::Accepted { id, sequence } => acknowledgement(out, kind::ACCEPTED, id, sequence),
        Message::Confirmed { id, sequence } => acknowledgement(out, kind::CONFIRMED, id, sequence),
        Message::Expired { id, sequence } => acknowledgement(out, kind::EXPIRED, id, sequence),
        Message::Unknown { id, sequence } => acknowledgement(out, kind::UNKNOWN, id, sequence),
        Message::Conditions { expired, firm, other_firms, conditions } => {
            encode_conditions(*expired, *firm, other_firms, conditions, out)
        }
        Message::Refused { id, reason } => refusal(out, kind::REFUSED, id, reason),
        Message::RetryRefused { id, reason } => refusal(out, kind::RETRY_REFUSED, id, reason),
        Message::Firm { firm, auction_ms } => frame(out, kind::FIRM, |out| {
            out.put_u16_le(firm.0);
            out.put_u16_le(*auction_ms);
        }),
        Message::Bookmark { .. } => {}
        Message::Subscribed { cursor } => frame(out, kind::SUBSCRIBED, |out| put_positions(out, cursor)),
        Message::Final { cursor } => frame(out, kind::FINAL, |out| put_positions(out, cursor)),
        Message::Time { asked, time } => frame(out, kind::TIME, |out| {
            out.put_u64_le(asked.as_nanos());
            out.put_u64_le(time.as_nanos());
        }),
        Message::Skew { skew_ns } => frame(out, kind::SKEW, |out| out.put_i64_le(*skew_ns)),
        Message::Invalid { detail } => frame(out, kind::INVALID, |out| out.put_slice(detail.as_bytes())),
        Message::Closed { reason: CloseReason::Full } => frame(out, kind::FULL, |_| ()),
        Message::Closed { reason: CloseReason::Diverged { publisher } } => {
            frame(out, kind::DIVERGED, |out| out.put_u16_le(publisher.0));
        }
        Message::Closed { reason } => frame(out, kind::CLOSED, |out| put_code(out, &CLOSE_REASONS, *reason)),
        Message::Event(event) => encode_event(event, out),
        Message::Tape(message) => tape::encode(message, out),
    }
}

fn encode_event(event: &Event, out: &mut Vec<u8>) {
    let numbers = |out: &mut Vec<u8>, kind, publisher: &NodeId, numbers: &[u64]| {
        frame(out, kind, |out| {
            out.put_u16_le(publisher.0);
            numbers.iter().for_each(|number| out.put_u64_le(*number));
        });
    };
    match event {
        Event::Order(order) => encode_order(order, order.batch, out),
        Event::Live => frame(out, kind::LIVE, |_| {}),
        Event::Gap { publisher, from, to } => numbers(out, kind::GAP, publisher, &[*from, *to]),
        Event::Restart { publisher, next } => numbers(out, kind::RESTART, publisher, &[*next]),
        Event::Abandoned { publisher, from, to } => numbers(out, kind::ABANDONED, publisher, &[*from, *to]),
        Event::Fork { publisher, equivocated, proof } => frame(out, kind::FORK, |out| {
            out.put_u16_le(publisher.0);
            put_code(out, &FLAGS, *equivocated);
            out.put_slice(proof);
        }),
        Event::KeyReplaced { publisher, next, roster } => frame(out, kind::KEY_REPLACED, |out| {
            out.put_u16_le(publisher.0);
            out.put_u64_le(*next);
            out.put_u32_le(*roster);
        }),
        Event::Ahead { publisher, next, reached } => numbers(out, kind::AHEAD, publisher, &[*next, *reached]),
        Event::Silent { publisher, quiet_ms } => frame(out, kind::SILENT, |out| {
            out.put_u16_le(publisher.0);
            out.put_u32_le(*quiet_ms);
        }),
        Event::Health(health) => frame(out, kind::HEALTH, |out| {
            put_code(out, &REFUSALS, health.refusal);
            put_code(out, &FAIRNESS, health.fairness);
            for flag in [health.caught_up, health.cut_off, health.confirming, health.disk_ok] {
                put_code(out, &FLAGS, flag);
            }
        }),
        Event::Heartbeat { time } => frame(out, kind::HEARTBEAT, |out| out.put_u64_le(time.as_nanos())),
        Event::Disconnected { .. } | Event::Superseded { .. } => {}
    }
}

fn encode_conditions(
    expired: bool,
    firm: Option<NodeId>,
    other_firms: &[NodeId],
    conditions: &Conditions,
    out: &mut Vec<u8>,
) {
    frame(out, kind::CONDITIONS, |out| {
        put_code(out, &FLAGS, expired);
        conditions.encode(out);
        // A client that knows nothing of the doubt needs a firm here.
        let mut firms = firm.iter().chain(other_firms);
        if let Some(first) = firms.next() {
            out.put_u16_le(first.0);
            out.put_u32_le(firms.clone().count() as u32);
            firms.for_each(|it| out.put_u16_le(it.0));
            if firm.is_none() {
                put_code(out, &FLAGS, true);
            }
        }
    });
}

/// A client that has sent no [`History`] may not know the frame that has a `batch`.
pub fn encode_order(order: &Order, batch: Option<BatchHash>, out: &mut Vec<u8>) {
    if !order.conditions.is_none() {
        encode_conditions(order.expired, order.firm, &order.other_firms, &order.conditions, out);
    }
    frame(out, if batch.is_some() { kind::HASHED_ORDER } else { kind::ORDER }, |out| {
        out.put_u16_le(order.publisher.0);
        out.put_u64_le(order.sequence);
        out.put_u128(order.id.0);
        out.put_u64_le(order.instant.as_nanos());
        out.put_u64_le(order.arrived.as_nanos());
        put_code(out, &ARRIVALS, order.arrival);
        batch.into_iter().for_each(|hash| out.put_u128(hash.0));
        out.put_slice(&order.bytes);
    });
}

/// Decodes one frame from [`split_frame`]. Bytes after the known fields are ignored, so that a later
/// node can add some.
pub fn decode_message(mut frame: Bytes) -> Result<Message, DecodeError> {
    let body = &mut frame;
    Ok(match body.try_get_u8()? {
        kind::WELCOME => Message::Welcome(Welcome {
            version: body.try_get_u16_le()?,
            node: get_node(body)?,
            venue: get_text(body)?,
        }),
        kind::ACCEPTED => Message::Accepted { id: get_id(body)?, sequence: body.try_get_u64_le()? },
        kind::CONFIRMED => Message::Confirmed { id: get_id(body)?, sequence: body.try_get_u64_le()? },
        kind::EXPIRED => Message::Expired { id: get_id(body)?, sequence: body.try_get_u64_le()? },
        kind::UNKNOWN => Message::Unknown { id: get_id(body)?, sequence: body.try_get_u64_le()? },
        kind::CONDITIONS => {
            let (expired, conditions) = (get_code(body, &FLAGS)?, get_conditions(body)?);
            let mut firm = conditions.writer.map(|_| get_node(body)).transpose()?;
            let count = if firm.is_some() && !body.is_empty() { body.try_get_u32_le()? } else { 0 };
            let mut other_firms: Vec<_> = (0..count).map(|_| get_node(body)).collect::<Result<_, _>>()?;
            if firm.is_some() && !body.is_empty() && get_code(body, &FLAGS)? {
                other_firms.splice(..0, firm.take());
            }
            Message::Conditions { expired, firm, other_firms, conditions }
        }
        kind::REFUSED => Message::Refused { id: get_id(body)?, reason: get_refusal(body)? },
        kind::RETRY_REFUSED => Message::RetryRefused { id: get_id(body)?, reason: get_refusal(body)? },
        kind::FIRM => Message::Firm { firm: get_node(body)?, auction_ms: body.try_get_u16_le()? },
        kind::SUBSCRIBED => Message::Subscribed { cursor: get_positions(body)? },
        kind::FINAL => Message::Final { cursor: get_positions(body)? },
        kind::TIME => Message::Time {
            asked: WallTime::from_nanos(body.try_get_u64_le()?),
            time: WallTime::from_nanos(body.try_get_u64_le()?),
        },
        kind::SKEW => Message::Skew { skew_ns: body.try_get_i64_le()? },
        kind::INVALID => Message::Invalid { detail: get_text(body)? },
        kind::FULL => Message::Closed { reason: CloseReason::Full },
        kind::DIVERGED => Message::Closed { reason: CloseReason::Diverged { publisher: get_node(body)? } },
        kind::CLOSED => Message::Closed { reason: get_code(body, &CLOSE_REASONS)? },
        other if tape::KINDS.contains(&other) => Message::Tape(tape::decode(other, body)?),
        other => Message::Event(decode_event(other, body)?),
    })
}

fn decode_event(kind: u8, body: &mut Bytes) -> Result<Event, DecodeError> {
    Ok(match kind {
        kind::ORDER | kind::HASHED_ORDER => Event::Order(Order {
            publisher: get_node(body)?,
            sequence: body.try_get_u64_le()?,
            id: get_id(body)?,
            instant: WallTime::from_nanos(body.try_get_u64_le()?),
            arrived: WallTime::from_nanos(body.try_get_u64_le()?),
            arrival: get_code(body, &ARRIVALS)?,
            batch: (kind == kind::HASHED_ORDER).then(|| body.try_get_u128()).transpose()?.map(BatchHash),
            repeat: false,
            expired: false,
            firm: None,
            other_firms: Vec::new(),
            conditions: Conditions::NONE,
            bytes: std::mem::take(body),
        }),
        kind::LIVE => Event::Live,
        kind::GAP => Event::Gap {
            publisher: get_node(body)?,
            from: body.try_get_u64_le()?,
            to: body.try_get_u64_le()?,
        },
        kind::RESTART => Event::Restart { publisher: get_node(body)?, next: body.try_get_u64_le()? },
        kind::ABANDONED => Event::Abandoned {
            publisher: get_node(body)?,
            from: body.try_get_u64_le()?,
            to: body.try_get_u64_le()?,
        },
        kind::FORK => Event::Fork {
            publisher: get_node(body)?,
            equivocated: get_code(body, &FLAGS)?,
            proof: std::mem::take(body),
        },
        kind::KEY_REPLACED => Event::KeyReplaced {
            publisher: get_node(body)?,
            next: body.try_get_u64_le()?,
            roster: body.try_get_u32_le()?,
        },
        kind::AHEAD => Event::Ahead {
            publisher: get_node(body)?,
            next: body.try_get_u64_le()?,
            reached: body.try_get_u64_le()?,
        },
        kind::SILENT => Event::Silent { publisher: get_node(body)?, quiet_ms: body.try_get_u32_le()? },
        kind::HEALTH => Event::Health(Health {
            refusal: get_code(body, &REFUSALS)?,
            fairness: get_code(body, &FAIRNESS)?,
            caught_up: get_code(body, &FLAGS)?,
            cut_off: get_code(body, &FLAGS)?,
            confirming: get_code(body, &FLAGS)?,
            disk_ok: get_code(body, &FLAGS)?,
        }),
        kind::HEARTBEAT => Event::Heartbeat { time: WallTime::from_nanos(body.try_get_u64_le()?) },
        other => return Err(DecodeError::UnknownType(other)),
    })
}

pub(crate) fn frame(out: &mut Vec<u8>, kind: u8, fields: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([0, 0, 0, 0, kind]);
    fields(out);
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

pub(crate) fn put_code<T: PartialEq>(out: &mut Vec<u8>, table: &[T], value: T) {
    out.push(table.iter().position(|entry| *entry == value).expect("every value has a code") as u8);
}

pub(crate) fn get_code<T: Copy>(body: &mut Bytes, table: &[T]) -> Result<T, DecodeError> {
    table.get(usize::from(body.try_get_u8()?)).copied().ok_or(DecodeError::Value)
}

pub(crate) fn get_conditions(body: &mut Bytes) -> Result<Conditions, DecodeError> {
    Conditions::decode(body).ok_or(DecodeError::Value)
}

pub(crate) fn get_name(body: &mut Bytes) -> Result<WriterName, DecodeError> {
    WriterName::decode(body).ok_or(DecodeError::Value)
}

pub(crate) fn get_node(body: &mut Bytes) -> Result<NodeId, DecodeError> {
    Ok(NodeId(body.try_get_u16_le()?))
}

/// An id's bytes come in the order of its hex digits, as a UUID's do.
fn get_id(body: &mut Bytes) -> Result<OrderId, DecodeError> {
    Ok(OrderId(body.try_get_u128()?))
}

fn get_refusal(body: &mut Bytes) -> Result<Refusal, DecodeError> {
    get_code(body, &REFUSALS)?.ok_or(DecodeError::Value)
}

fn get_last_order(body: &mut Bytes) -> Result<(NodeId, LastOrder), DecodeError> {
    Ok((
        get_node(body)?,
        LastOrder { sequence: body.try_get_u64_le()?, batch: BatchHash(body.try_get_u128()?) },
    ))
}

fn get_text(body: &mut Bytes) -> Result<String, DecodeError> {
    String::from_utf8(std::mem::take(body).into()).map_err(|_| DecodeError::Value)
}

fn put_positions(out: &mut Vec<u8>, positions: &Positions) {
    for (publisher, next) in positions {
        out.put_u16_le(publisher.0);
        out.put_u64_le(*next);
    }
}

fn get_positions(body: &mut Bytes) -> Result<Positions, DecodeError> {
    let mut positions = Positions::new();
    while body.has_remaining() {
        positions.insert(get_node(body)?, body.try_get_u64_le()?);
    }
    Ok(positions)
}
