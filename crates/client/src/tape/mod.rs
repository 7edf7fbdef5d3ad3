//! Reads the tape: the same numbered blocks at every node, each once, across lost connections.

pub(crate) mod columns;
mod members;
pub(crate) mod message;
mod proof;
mod selection;

use crate::endpoints::{Endpoints, Fitness, Need};
use crate::{Connection, Error, Event, Message, Request, Target};

pub use members::{ChangeKind, MemberChange, Members, Membership, Seat};
pub use message::{Block, BlockHash, TapeMessage, TapeOrder, Wanted};
pub use proof::BlockProof;
pub use selection::{Prefixes, PrefixesError, Selection};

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
    endpoints: Endpoints,
    next: u64,
    last_hash: Option<BlockHash>,
    /// It keeps its time until the first block, since a node that lacks that block cannot say which it is.
    selection: Selection,
    /// What the node has said of the next part of a block.
    members: Option<Members>,
    /// The first parts of the next block.
    begun: Option<Block>,
    /// Heartbeats since this connection's last block.
    idle_beats: u32,
    connection: Option<Connection>,
}

impl Tape {
    /// Starts with the block numbered `from`, or else with the next that the node gets. Only this first connection
    /// is not retried.
    pub async fn connect(target: Target, from: Option<u64>) -> Result<Self, Error> {
        Self::select(target, from, Selection::default()).await
    }

    /// The same, but it may start at a time, and its blocks have only the selected orders.
    pub async fn select(target: Target, from: Option<u64>, selection: Selection) -> Result<Self, Error> {
        let mut endpoints = Endpoints::new(&target, Need::NodeOrArchive);
        loop {
            let (mut connection, welcome) = endpoints.find(Fitness::Unfit).await?;
            ask(&mut connection, from, &selection);
            match begin(&mut connection, endpoints.has_others()).await {
                Ok(next) => {
                    endpoints.settle(&welcome.venue);
                    let connection = Some(connection);
                    return Ok(Self {
                        endpoints,
                        next,
                        last_hash: None,
                        selection: Selection {
                            since: selection.since.filter(|_| from.is_none()),
                            ..selection
                        },
                        members: None,
                        begun: None,
                        idle_beats: 0,
                        connection,
                    });
                }
                Err(error) => endpoints.leave(error)?,
            }
        }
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
        if let Some(connection) = &mut self.connection {
            connection.give_way().await;
        }
        let error = loop {
            let outcome = match &mut self.connection {
                Some(_) if self.idle_beats > MOST_IDLE_BEATS && self.endpoints.has_others() => {
                    Err(Error::Unfit)
                }
                Some(connection) => connection.receive().await.and_then(|it| self.take(it)),
                None => {
                    let (connection, _) = self.endpoints.find(Fitness::Unfit).await?;
                    let from = self.selection.since.is_none().then_some(self.next);
                    ask(self.connection.insert(connection), from, &self.selection);
                    continue;
                }
            };
            match outcome {
                Ok(Some(event)) => return Ok(event),
                Ok(None) => {}
                Err(error) => break error,
            }
        };
        (self.connection, self.members, self.begun, self.idle_beats) = (None, None, None, 0);
        let detail = error.to_string();
        self.endpoints.leave(error).map(|()| TapeEvent::Disconnected { detail })
    }

    fn take(&mut self, message: Message) -> Result<Option<TapeEvent>, Error> {
        let mut block = match message {
            Message::Tape(TapeMessage::Block(part)) => part,
            Message::Tape(TapeMessage::Members(members)) => {
                self.members = Some(members);
                return Ok(None);
            }
            Message::Tape(TapeMessage::Taping { next }) if self.selection.since.is_some() => {
                self.next = next;
                return Ok(None);
            }
            Message::Tape(TapeMessage::TooOld { first }) => return Err(Error::TooOld { first }),
            Message::Tape(TapeMessage::Unreadable { number }) => {
                return Err(Error::UnreadableBlock { number });
            }
            Message::Tape(TapeMessage::TapeStopped { lag_ms }) => {
                return Ok(Some(TapeEvent::Stopped { lag_ms }));
            }
            Message::Invalid { .. } => return Err(Error::NoTape),
            Message::Event(Event::Heartbeat { .. }) => {
                self.idle_beats += 1;
                return Ok(None);
            }
            _ => return Ok(None),
        };
        self.idle_beats = 0;
        if block.number != self.next || self.last_hash.is_some_and(|hash| hash != block.parent) {
            return Err(Error::OtherTape { number: self.next });
        }
        if let Some(members) = self.members.take() {
            members.complete(&mut block);
        }
        if let Some(mut begun) = self.begun.take() {
            block.changes = begun.changes.zip(block.changes).map(|(first, later)| [first, later].concat());
            begun.orders.append(&mut block.orders);
            begun.lapsed.append(&mut block.lapsed);
            (block.orders, block.lapsed) = (begun.orders, begun.lapsed);
        }
        if block.more {
            self.begun = Some(block);
            return Ok(None);
        }
        (self.next, self.last_hash, self.selection.since) = (block.number + 1, Some(block.hash), None);
        self.endpoints.handle_service();
        Ok(Some(TapeEvent::Block(block)))
    }
}

fn ask(connection: &mut Connection, from: Option<u64>, selection: &Selection) {
    if *selection != Selection::default() {
        connection.send(&Request::Select(selection.clone()));
    }
    connection.send(&Request::Tape { from });
}

/// The number of the first block. A node that is catching up cannot yet tell which is the next.
async fn begin(connection: &mut Connection, has_others: bool) -> Result<u64, Error> {
    let mut idle_beats = 0;
    while idle_beats <= MOST_IDLE_BEATS || !has_others {
        match connection.receive().await? {
            Message::Tape(TapeMessage::Taping { next }) => return Ok(next),
            Message::Invalid { .. } => return Err(Error::NoTape),
            Message::Event(Event::Heartbeat { .. }) => idle_beats += 1,
            _ => {}
        }
    }
    Err(Error::Unfit)
}
