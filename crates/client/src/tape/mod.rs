//! Reads the tape: the same numbered blocks at every node, each once, across lost connections.

pub(crate) mod columns;
pub(crate) mod message;
mod proof;

use crate::subscriber::Reopening;
use crate::{Connection, Error, Message, Request, Target, Welcome};

pub use message::{Block, BlockHash, TapeMessage, TapeOrder, Wanted};
pub use proof::BlockProof;

/// Even an idle tape has a block for each heartbeat, so after so many the next node is tried.
const MOST_IDLE_BEATS: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TapeEvent {
    Block(Block),
    /// The node's last block ended this long ago. Too few clerks are running, or the node cannot reach them.
    /// It is repeated twice a second.
    Stopped {
        lag_ms: u64,
    },
    /// The connection ended, and is being made again.
    Disconnected {
        detail: String,
    },
}

pub struct Tape {
    /// For the next connection.
    target: Target,
    venue: String,
    next: u64,
    last_hash: Option<BlockHash>,
    /// The first parts of the next block.
    begun: Option<Block>,
    /// How many nodes have lacked that block.
    lacks: usize,
    /// Heartbeats since this connection's last block.
    idle_beats: u32,
    state: State,
}

enum State {
    Open(Box<Connection>),
    Reopening(Reopening),
}

impl Tape {
    /// Starts with the block numbered `from`, or else with the next that the node gets. Only this first connection
    /// is not retried.
    pub async fn connect(target: Target, from: Option<u64>) -> Result<Self, Error> {
        let (mut connection, Welcome { venue, .. }) = Connection::open(&target).await?;
        connection.send(&Request::Tape { from });
        let next = loop {
            match connection.receive().await? {
                Message::Tape(TapeMessage::Taping { next }) => break next,
                Message::Invalid { .. } => return Err(Error::NoTape),
                _ => {}
            }
        };
        Ok(Self {
            target: connection.target().rotated(),
            venue,
            next,
            last_hash: None,
            begun: None,
            lacks: 0,
            idle_beats: 0,
            state: State::Open(connection.into()),
        })
    }

    /// The number of the next block. It is all that is needed to resume, on any node.
    pub fn cursor(&self) -> u64 {
        self.next
    }

    /// The next block, however long that takes. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Block, Error> {
        loop {
            if let TapeEvent::Block(block) = self.next_event().await? {
                return Ok(block);
            }
        }
    }

    /// As [`next`](Self::next), but it also tells why no block comes.
    pub async fn next_event(&mut self) -> Result<TapeEvent, Error> {
        let error = loop {
            let outcome = match &mut self.state {
                State::Open(_) if self.idle_beats > MOST_IDLE_BEATS && self.target.has_others() => {
                    Err(Error::Unfit)
                }
                State::Open(connection) => connection.receive().await.and_then(|it| self.take(it)),
                State::Reopening(reopening) => reopening.await.and_then(|it| self.resume(it)).map(|()| None),
            };
            match outcome {
                Ok(Some(event)) => return Ok(event),
                Ok(None) => {}
                Err(error) => break error,
            }
        };
        (self.begun, self.idle_beats) = (None, 0);
        self.state = State::Reopening(Box::pin(Connection::reopen(self.target.clone())));
        // Another may be an archive.
        let is_lack = matches!(error, Error::TooOld { .. } | Error::UnreadableBlock { .. });
        self.lacks += usize::from(is_lack);
        let is_final = if is_lack { self.lacks > self.target.others.len() } else { error.is_final() };
        if is_final { Err(error) } else { Ok(TapeEvent::Disconnected { detail: error.to_string() }) }
    }

    fn resume(&mut self, (mut connection, welcome): (Connection, Welcome)) -> Result<(), Error> {
        if welcome.venue != self.venue {
            return Err(Error::Replaced);
        }
        connection.send(&Request::Tape { from: Some(self.next) });
        self.target = connection.target().rotated();
        self.state = State::Open(connection.into());
        Ok(())
    }

    fn take(&mut self, message: Message) -> Result<Option<TapeEvent>, Error> {
        let mut block = match message {
            Message::Tape(TapeMessage::Block(part)) => part,
            Message::Tape(TapeMessage::TooOld { first }) => return Err(Error::TooOld { first }),
            Message::Tape(TapeMessage::Unreadable { number }) => {
                return Err(Error::UnreadableBlock { number });
            }
            Message::Tape(TapeMessage::TapeStopped { lag_ms }) => {
                return Ok(Some(TapeEvent::Stopped { lag_ms }));
            }
            Message::Invalid { .. } => return Err(Error::NoTape),
            Message::Event(crate::Event::Heartbeat { .. }) => {
                self.idle_beats += 1;
                return Ok(None);
            }
            _ => return Ok(None),
        };
        self.idle_beats = 0;
        if block.number != self.next || self.last_hash.is_some_and(|hash| hash != block.parent) {
            return Err(Error::OtherTape { number: self.next });
        }
        if let Some(mut begun) = self.begun.take() {
            begun.orders.append(&mut block.orders);
            begun.lapsed.append(&mut block.lapsed);
            (block.orders, block.lapsed) = (begun.orders, begun.lapsed);
        }
        if block.more {
            self.begun = Some(block);
            return Ok(None);
        }
        (self.next, self.last_hash, self.lacks) = (block.number + 1, Some(block.hash), 0);
        Ok(Some(TapeEvent::Block(block)))
    }
}
