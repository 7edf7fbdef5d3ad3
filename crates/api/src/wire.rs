//! A connection's buffers, and the two encodings of what passes through them. No socket.

use std::io::{self, Read, Write};

use bytes::{Buf, BytesMut};
use evencast_client::{
    CloseReason, Event, MAX_FRAME_BYTES, Meant, Message, Request, TapeMessage, binary, json,
};
use evencast_types::{Now, WallTime};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tungstenite::protocol::{CloseFrame, Role, WebSocketConfig, WebSocketContext};

use crate::steady::SteadyClock;

#[derive(Default)]
pub struct Buffers {
    pub input: BytesMut,
    pub output: Vec<u8>,
}

impl Read for Buffers {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.input.is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        (&mut self.input).reader().read(out)
    }
}

impl Write for Buffers {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub enum Incoming {
    /// More bytes are needed.
    Nothing,
    Request(Request),
    /// A WebSocket ping or pong, which has been dealt with.
    Control,
    /// One frame makes no sense, but the next can be found.
    Invalid(String, Meant),
    /// The next frame cannot be found.
    Broken,
    /// The client has closed its WebSocket.
    Goodbye,
}

#[derive(Default)]
pub struct Wire {
    pub buffers: Buffers,
    /// `None` on the binary stream.
    websocket: Option<Box<WebSocket>>,
    /// The client knows the binary frame that gives an order with its batch's hash.
    pub takes_hashes: bool,
    pub takes_columns: bool,
    /// What the client is told the time by, if it has asked for that.
    pub steady: Option<SteadyClock>,
    /// It keeps what is sent, and encodes nothing.
    caught: Option<Vec<Message>>,
}

struct WebSocket {
    context: WebSocketContext,
    text: Vec<u8>,
}

impl Wire {
    pub fn catching() -> Self {
        Self { caught: Some(Vec::new()), ..Self::default() }
    }

    pub fn is_catching(&self) -> bool {
        self.caught.is_some()
    }

    pub fn take_caught(&mut self) -> Vec<Message> {
        self.caught.as_mut().map(std::mem::take).unwrap_or_default()
    }

    pub fn upgrade(&mut self) {
        let config = WebSocketConfig::default()
            .read_buffer_size(8 * 1024)
            .write_buffer_size(0)
            .max_frame_size(Some(MAX_FRAME_BYTES))
            .max_message_size(Some(MAX_FRAME_BYTES));
        let context = WebSocketContext::new(Role::Server, Some(config));
        self.websocket = Some(Box::new(WebSocket { context, text: Vec::new() }));
    }

    /// An empty one with the same encoding, whose output can be [appended](Self::append) to this one's.
    pub fn twin(&self) -> Self {
        let mut twin =
            Self { takes_hashes: self.takes_hashes, takes_columns: self.takes_columns, ..Self::default() };
        if self.is_websocket() {
            twin.upgrade();
        }
        twin
    }

    pub fn append(&mut self, frames: Vec<u8>) {
        let output = &mut self.buffers.output;
        if output.is_empty() && frames.len() > output.capacity() {
            *output = frames;
        } else {
            output.extend_from_slice(&frames);
        }
    }

    pub fn is_websocket(&self) -> bool {
        self.websocket.is_some()
    }

    pub fn receive(&mut self) -> Incoming {
        fn decoded(request: Result<Request, impl ToString>, meant: impl FnOnce() -> Meant) -> Incoming {
            request.map_or_else(|error| Incoming::Invalid(error.to_string(), meant()), Incoming::Request)
        }
        let Some(websocket) = &mut self.websocket else {
            return match binary::split_frame(&mut self.buffers.input) {
                Ok(Some(frame)) => {
                    let meant = binary::meant(&frame);
                    decoded(binary::decode_request(frame), || meant)
                }
                Ok(None) => Incoming::Nothing,
                Err(_) => Incoming::Broken,
            };
        };
        match websocket.context.read(&mut self.buffers) {
            Ok(tungstenite::Message::Text(text)) => {
                decoded(json::decode_request(&text), || json::meant(&text))
            }
            Ok(tungstenite::Message::Binary(bytes)) => Incoming::Invalid(
                "send JSON in text messages".into(),
                json::meant(&String::from_utf8_lossy(&bytes)),
            ),
            Ok(tungstenite::Message::Close(_)) => {
                // This sends the reply that the closing handshake asks for.
                let _ = websocket.context.flush(&mut self.buffers);
                Incoming::Goodbye
            }
            Ok(_) => Incoming::Control,
            Err(tungstenite::Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                Incoming::Nothing
            }
            Err(_) => Incoming::Broken,
        }
    }

    pub fn send(&mut self, message: &Message) {
        if let Some(caught) = &mut self.caught {
            return caught.push(message.clone());
        }
        let output = &mut self.buffers.output;
        let Some(websocket) = &mut self.websocket else {
            return match message {
                Message::Event(Event::Order(order)) if !self.takes_hashes => {
                    binary::encode_order(order, None, output)
                }
                _ => binary::encode_message(message, output),
            };
        };
        // The context would want an allocation for each message. It keeps no state about what is sent.
        websocket.text.clear();
        match message {
            Message::Tape(TapeMessage::Block(block)) if self.takes_columns => {
                serde_json::to_writer(&mut websocket.text, &json::Columns::from(block))
            }
            _ => serde_json::to_writer(&mut websocket.text, message),
        }
        .expect("every message has a JSON form");
        let header = FrameHeader { opcode: OpCode::Data(Data::Text), ..FrameHeader::default() };
        header.format(websocket.text.len() as u64, output).expect("a vector takes any write");
        output.extend_from_slice(&websocket.text);
    }

    pub fn time(&self, now: Now) -> WallTime {
        self.steady.map_or(now.wall, |clock| clock.time(now))
    }

    pub fn send_skew(&mut self, now: Now, may_fall: bool) {
        if let Some(skew_ns) = self.steady.as_mut().and_then(|clock| clock.poll_skew(now, may_fall)) {
            self.send(&Message::Skew { skew_ns });
        }
    }

    pub fn close(&mut self, reason: CloseReason) {
        self.send(&Message::Closed { reason });
        if let Some(websocket) = &mut self.websocket {
            let code = match reason {
                CloseReason::ShuttingDown => CloseCode::Away,
                _ => CloseCode::Policy,
            };
            // A longer one would make the frame invalid.
            let words = reason.to_string();
            let frame = CloseFrame { code, reason: words[..words.floor_char_boundary(123)].into() };
            let _ = websocket.context.close(&mut self.buffers, Some(frame));
        }
    }
}
