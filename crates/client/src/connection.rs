//! One binary stream to a node.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::{Instant, Sleep, sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::binary::{self, DecodeError};
use crate::endpoints::{Endpoints, Fitness, Need};
use crate::reach::{connect, connect_to_any, look_up};
use crate::spinning::Spinning;
use crate::{
    CloseReason, Conditions, Endpoint, Event, Health, Message, NodeId, Refusal, Request, Target, Trust,
    VERSION, Welcome, tls,
};

const READ_BYTES: usize = 16 * 1024;
/// So long may a reader of a backlog keep its thread's other tasks waiting.
const LONGEST_TURN: Duration = Duration::from_millis(4);
/// How a TLS server begins its complaint about bytes that are not TLS.
pub(crate) const TLS_ALERT: [u8; 2] = [0x15, 0x03];
pub(crate) const WANTS_TLS: &str = "that port speaks only TLS, so write it as tls:HOST:PORT";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the node closed the connection")]
    Ended,
    #[error("the node has said nothing for {0:?}")]
    Silent(Duration),
    #[error(transparent)]
    Closed(CloseReason),
    #[error("the node's answer makes no sense: {0}")]
    Decode(#[from] DecodeError),
    #[error("another venue now answers at this address")]
    Replaced,
    #[error(
        "another node now answers at this address, and an unknown order that the first has taken could count after any \
         that went there"
    )]
    OtherNode,
    #[error("the cursor is of the venue {cursor:?}, but the node is of {node:?}")]
    OtherVenue { cursor: String, node: String },
    #[error("the node's tape begins at block {first}, and what came before is past its retention")]
    TooOld { first: u64 },
    #[error("the node cannot read block {number} from its disk; ask another node")]
    UnreadableBlock { number: u64 },
    #[error("the node's block {number} does not follow the one before it, so it has another tape")]
    OtherTape { number: u64 },
    #[error("the node is of a release that has no tape, or that cannot select from it")]
    NoTape,
    #[error("the node is cut off, behind or of no use to this client")]
    Unfit,
    #[error(transparent)]
    Writer(#[from] crate::WriterEnd),
    #[error("{0}")]
    Tls(String),
}

impl Error {
    /// Whether connecting again would end the same way.
    pub fn is_final(&self) -> bool {
        use CloseReason::{BadStream, Diverged, Forbidden, OtherVenue, TapeOnly, Unauthorized, Version};
        matches!(
            self,
            Self::Closed(
                Unauthorized | Forbidden | TapeOnly | Version | BadStream | OtherVenue | Diverged { .. }
            ) | Self::Decode(_)
                | Self::Replaced
                | Self::OtherNode
                | Self::OtherVenue { .. }
                | Self::TooOld { .. }
                | Self::UnreadableBlock { .. }
                | Self::OtherTape { .. }
                | Self::NoTape
                | Self::Writer(_)
                | Self::Tls(_)
        )
    }
}

/// The raw stream, for a program that does its own retrying and resuming.
pub struct Connection {
    reader: Box<dyn AsyncRead + Send + Unpin>,
    writer: Box<dyn AsyncWrite + Send + Unpin>,
    input: BytesMut,
    output: BytesMut,
    /// TLS may still hold bytes that it has taken.
    is_flushed: bool,
    frame: Vec<u8>,
    /// Whether the next order has expired, its firm and its conditions.
    conditions: Option<(bool, Option<NodeId>, Vec<NodeId>, Conditions)>,
    /// The message after the welcome, which the greeting has looked at.
    unread: Option<Message>,
    health: Health,
    silence_limit: Duration,
    heard: Instant,
    /// When it last gave way, plus the time that it has since waited for the socket.
    turn_began: Instant,
    /// Moved on only when it fires, which spares a timer for every read.
    alarm: Pin<Box<Sleep>>,
}

impl Connection {
    /// Reaches the fittest of the target's endpoints that answers.
    pub async fn open(target: &Target) -> Result<(Self, Welcome), Error> {
        Endpoints::new(target, Need::NodeOrArchive).find(Fitness::Unfit).await
    }

    pub(crate) fn health(&self) -> Health {
        self.health
    }

    pub(crate) fn fitness(&self) -> Fitness {
        Fitness::of(self.health)
    }

    pub(crate) fn is_an_archives(&self) -> bool {
        self.health.refusal == Some(Refusal::ReadOnly)
    }

    /// Reaches the target's first endpoint, and learns its health.
    pub(crate) async fn greet(target: &Target) -> Result<(Self, Welcome), Error> {
        let limit = target.silence_limit;
        let addresses = addresses_of(&target.endpoint).await?;
        let dialled = timeout(limit, reach(&target.endpoint, &addresses, &target.trust, target.spins))
            .await
            .map_err(|_| Error::Silent(limit))?;
        let (reader, writer) =
            dialled.map_err(|error| tls::fault(&error).map_or(error.into(), Error::Tls))?;
        let mut connection = Self {
            reader,
            writer,
            input: BytesMut::new(),
            output: binary::PREAMBLE[..].into(),
            is_flushed: true,
            frame: Vec::new(),
            conditions: None,
            unread: None,
            health: Health::GOOD,
            silence_limit: limit,
            heard: Instant::now(),
            turn_began: Instant::now(),
            alarm: Box::pin(sleep(limit)),
        };
        connection.send(&Request::Hello {
            version: VERSION,
            credential: target.credential.clone().unwrap_or_default(),
        });
        match connection.receive().await {
            Ok(Message::Welcome(welcome)) => {
                connection.unread = Some(connection.receive().await?);
                Ok((connection, welcome))
            }
            Ok(_) => Err(DecodeError::Value.into()),
            Err(_) if connection.input.starts_with(&TLS_ALERT) => Err(Error::Tls(WANTS_TLS.into())),
            Err(error) => Err(error),
        }
    }

    /// Queues a request. It is written while [`receive`](Self::receive) waits.
    pub fn send(&mut self, request: &Request) {
        self.frame.clear();
        binary::encode_request(request, &mut self.frame);
        self.output.extend_from_slice(&self.frame);
    }

    /// The next message. A `Closed` comes as an error. Dropping the future loses nothing.
    pub async fn receive(&mut self) -> Result<Message, Error> {
        loop {
            if let Some(message) = self.try_receive()? {
                return Ok(message);
            }
            if self.input.capacity() - self.input.len() < READ_BYTES / 4 {
                self.input.reserve(READ_BYTES);
            }
            let asked = Instant::now();
            let has_output = !(self.output.is_empty() && self.is_flushed);
            tokio::select! {
                biased;
                written = write_or_flush(&mut self.writer, &self.output), if has_output => match written {
                    Ok(count) => {
                        self.is_flushed = self.output.is_empty();
                        self.output.advance(count);
                    }
                    // The node has gone, but what it said before that is still worth reading.
                    Err(_) => (self.output, self.is_flushed) = (BytesMut::new(), true),
                },
                count = self.reader.read_buf(&mut self.input) => {
                    if count? == 0 {
                        return Err(Error::Ended);
                    }
                    self.heard = Instant::now();
                    self.turn_began += self.heard - asked;
                }
                () = &mut self.alarm => {
                    if self.heard.elapsed() >= self.silence_limit {
                        return Err(Error::Silent(self.silence_limit));
                    }
                    self.alarm.as_mut().reset(self.heard + self.silence_limit);
                }
            }
        }
    }

    /// A backlog never makes its reader wait, and a writer's task on the same thread must renew its lease.
    pub(crate) async fn give_way(&mut self) {
        if self.turn_began.elapsed() > LONGEST_TURN {
            self.turn_began = Instant::now();
            tokio::task::yield_now().await;
        }
    }

    /// The next message if it has already been read from the socket.
    pub fn try_receive(&mut self) -> Result<Option<Message>, Error> {
        if self.unread.is_some() {
            return Ok(self.unread.take());
        }
        while let Some(frame) = binary::split_frame(&mut self.input)? {
            match binary::decode_message(frame) {
                Ok(Message::Closed { reason }) => return Err(Error::Closed(reason)),
                Ok(Message::Conditions { expired, firm, other_firms, conditions }) => {
                    self.conditions = Some((expired, firm, other_firms, conditions))
                }
                Ok(Message::Event(Event::Order(mut order))) if self.conditions.is_some() => {
                    (order.expired, order.firm, order.other_firms, order.conditions) =
                        self.conditions.take().unwrap_or_default();
                    return Ok(Some(Message::Event(Event::Order(order))));
                }
                Ok(message @ Message::Event(Event::Health(health))) => {
                    self.health = health;
                    return Ok(Some(message));
                }
                Err(DecodeError::UnknownType(_)) => {}
                other => return Ok(Some(other?)),
            }
        }
        Ok(None)
    }
}

async fn write_or_flush(writer: &mut (impl AsyncWrite + Unpin), output: &[u8]) -> io::Result<usize> {
    if output.is_empty() { writer.flush().await.map(|()| 0) } else { writer.write(output).await }
}

type Halves = (Box<dyn AsyncRead + Send + Unpin>, Box<dyn AsyncWrite + Send + Unpin>);

/// The bare bytes to and from a node, as for a WebSocket.
pub async fn dial(endpoint: &Endpoint, trust: &Trust) -> io::Result<Halves> {
    reach(endpoint, &addresses_of(endpoint).await?, trust, false).await
}

/// A slow name server is no silence of the node's, so this has a limit of its own.
async fn addresses_of(endpoint: &Endpoint) -> io::Result<Vec<SocketAddr>> {
    if let Endpoint::Tls { host, port } = endpoint { look_up(host, *port).await } else { Ok(Vec::new()) }
}

async fn reach(
    endpoint: &Endpoint,
    addresses: &[SocketAddr],
    trust: &Trust,
    spins: bool,
) -> io::Result<Halves> {
    Ok(match endpoint {
        Endpoint::Tcp(address) if spins => halves(Spinning(connect(*address).await?.into_std()?)),
        Endpoint::Tcp(address) => {
            let (reader, writer) = connect(*address).await?.into_split();
            (Box::new(reader), Box::new(writer))
        }
        Endpoint::Tls { host, .. } => {
            let (config, name) = trust.terms_for(host)?;
            let (tls, stream) = (TlsConnector::from(config), connect_to_any(addresses).await?);
            if spins {
                halves(tls.connect(name, Spinning(stream.into_std()?)).await?)
            } else {
                halves(tls.connect(name, stream).await?)
            }
        }
        Endpoint::Unix(path) if spins => halves(Spinning(UnixStream::connect(path).await?.into_std()?)),
        Endpoint::Unix(path) => {
            let (reader, writer) = UnixStream::connect(path).await?.into_split();
            (Box::new(reader), Box::new(writer))
        }
    })
}

fn halves(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Halves {
    let (reader, writer) = tokio::io::split(stream);
    (Box::new(reader), Box::new(writer))
}
