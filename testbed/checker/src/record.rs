//! What clients sent and got back, in the order in which it happened, and its file.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use evencast_client::{Block, Event, Health, Positions};
use evencast_types::{Act, Lapse, NodeId, OrderId, Refusal, Void, WallTime, WriterTag};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;
/// Room for a cursor over every possible publisher.
const MAX_LINE_BYTES: u64 = 4 << 20;

/// Stands for an order's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self(u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

/// An order as its trader knows it. A second use of an id, for other bytes, is another ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    pub publisher: NodeId,
    pub id: OrderId,
    pub digest: Digest,
}

impl Ticket {
    pub fn new(publisher: NodeId, id: OrderId, bytes: &[u8]) -> Self {
        Self { publisher, id, digest: Digest::of(bytes) }
    }
}

impl std::fmt::Display for Ticket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "order {} of node {}", self.id.0, self.publisher)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedFact {
    /// On the recorder's own clock.
    pub at_us: u64,
    pub fact: Fact,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    Trader(Ticket, Step),
    /// By the subscriber's number.
    Subscriber(u32, Sight),
    Note(Note),
    /// By the reader's number.
    Tape(u32, Taped),
    /// A writer was given the order with these bytes.
    Called(Digest, Call),
    Told(Digest, Told),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub firm: NodeId,
    /// The writer's.
    pub number: u64,
    /// Among the writer's calls.
    pub place: u64,
    pub expires: bool,
}

/// How a writer's order ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Told {
    Counts,
    NeverCounts,
    Unknown,
}

/// What a reader of the tape was shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Taped {
    /// It starts with this block.
    From(u64),
    /// `digest` stands for all of it, so only the first reader of each digest need list the orders.
    Block {
        number: u64,
        digest: Digest,
        end: WallTime,
        orders: Vec<TapedOrder>,
        /// Each writer's firm, name and number.
        #[serde(default)]
        lapsed: Vec<(NodeId, Digest, u64)>,
    },
    TooOld {
        first: u64,
    },
    /// Its node was removed.
    Left,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapedOrder {
    pub ticket: Ticket,
    pub sequence: u64,
    pub instant: WallTime,
    pub time: WallTime,
    pub late: bool,
    #[serde(default)]
    pub terms: Terms,
}

/// What decides whether an order counts, and what the tape made of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub expires: Option<WallTime>,
    /// With its firm and its name.
    pub writer: Option<(NodeId, Digest, Deed)>,
    pub void: Option<Mark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    Open { standby: bool },
    Write { number: u64, turn: u64 },
}

/// Why an order is void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    Expired,
    Other,
}

impl Terms {
    fn of(order: &evencast_client::TapeOrder) -> Self {
        let writer = order.conditions.writer.map(|WriterTag { name, act }| {
            let deed = match act {
                Act::Open { standby, .. } => Deed::Open { standby },
                Act::Write { number, turn } => Deed::Write { number, turn },
            };
            (order.firm.unwrap_or(order.publisher), Digest::of(name.as_str().as_bytes()), deed)
        });
        let void = order.void.map(|it| if it == Void::Expired { Mark::Expired } else { Mark::Other });
        Self { expires: order.conditions.expires, writer, void }
    }
}

impl Taped {
    /// `is_new` says whether nobody has recorded a block with that digest yet.
    pub fn of(block: &Block, is_new: impl FnOnce(Digest) -> bool) -> Self {
        let order = |it: &evencast_client::TapeOrder| TapedOrder {
            ticket: Ticket::new(it.publisher, it.id, &it.bytes),
            sequence: it.sequence,
            instant: it.instant,
            time: it.time,
            late: it.late,
            terms: Terms::of(it),
        };
        let (number, end, orders) = (block.number, block.end, Vec::from_iter(block.orders.iter().map(order)));
        let lapse = |it: &Lapse| (it.firm, Digest::of(it.name.as_str().as_bytes()), it.number);
        let lapsed = Vec::from_iter(block.lapsed.iter().map(lapse));
        let all = (number, end, block.hash.0, block.roster, &orders, &lapsed);
        let digest = Digest::of(&postcard::to_stdvec(&all).expect("plain data"));
        Self::Block { number, digest, end, lapsed, orders: if is_new(digest) { orders } else { Vec::new() } }
    }
}

/// What a trader did, or its library told it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// A first attempt or a retry.
    Submitted,
    Accepted(u64),
    Confirmed(u64),
    /// For good. A refusal that the library answers with a retry is not an outcome.
    Refused(Refusal),
    NotSent,
    Unknown,
}

/// What a subscriber's library showed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sight {
    /// At the start, and whenever it moves to another node.
    Subscribed {
        node: NodeId,
        cursor: Positions,
    },
    Disconnected,
    Order {
        ticket: Ticket,
        sequence: u64,
        instant: WallTime,
        #[serde(default)]
        repeat: bool,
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
    Fork {
        publisher: NodeId,
        equivocated: bool,
    },
    Health(Health),
    /// The order just shown had arrived this long before its instant.
    Early {
        ticket: Ticket,
        by_us: u64,
    },
    KeyReplaced {
        publisher: NodeId,
        /// The records of 0.2.0 do not say.
        #[serde(default)]
        roster: Option<u32>,
    },
}

impl Sight {
    pub fn publisher(&self) -> Option<NodeId> {
        match *self {
            Self::Order { ticket: Ticket { publisher, .. }, .. }
            | Self::Early { ticket: Ticket { publisher, .. }, .. }
            | Self::KeyReplaced { publisher, .. }
            | Self::Gap { publisher, .. }
            | Self::Restart { publisher, .. }
            | Self::Abandoned { publisher, .. }
            | Self::Fork { publisher, .. } => Some(publisher),
            Self::Subscribed { .. } | Self::Disconnected | Self::Health(_) => None,
        }
    }

    /// `None` for all but an order that came over a millisecond early, by its receiver's clock.
    pub fn earliness(event: &Event) -> Option<Self> {
        let Event::Order(order) = event else { return None };
        let by_us = u64::try_from(order.instant.nanos_after(order.arrived) / 1000).ok()?;
        (by_us > 1000)
            .then(|| Self::Early { ticket: Ticket::new(order.publisher, order.id, &order.bytes), by_us })
    }

    /// `None` for an event that promises nothing.
    pub fn of(event: &Event) -> Option<Self> {
        Some(match *event {
            Event::Order(ref order) => Self::Order {
                ticket: Ticket::new(order.publisher, order.id, &order.bytes),
                sequence: order.sequence,
                instant: order.instant,
                repeat: order.repeat,
            },
            Event::Gap { publisher, from, to } => Self::Gap { publisher, from, to },
            Event::Restart { publisher, next } => Self::Restart { publisher, next },
            Event::Abandoned { publisher, from, to } | Event::Superseded { publisher, from, to } => {
                Self::Abandoned { publisher, from, to }
            }
            Event::Fork { publisher, equivocated, .. } => Self::Fork { publisher, equivocated },
            Event::Health(health) => Self::Health(health),
            Event::Disconnected { .. } => Self::Disconnected,
            Event::KeyReplaced { publisher, roster, .. } => {
                Self::KeyReplaced { publisher, roster: Some(roster) }
            }
            Event::Live | Event::Ahead { .. } | Event::Silent { .. } | Event::Heartbeat { .. } => {
                return None;
            }
        })
    }
}

/// What whoever made the faults declares, because a promise starts or ends with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The node's disk has been wiped, or put back to an old copy.
    DiskLost(NodeId),
    /// The node runs, and has just lost touch with every peer, for over a second.
    Isolated(NodeId),
    /// The node has been started again, and no fault follows.
    Returned(NodeId),
    /// Routes changed while the node was down. From here on they stay as they are, and the hosts' clocks agree.
    Rerouted(NodeId),
    /// The node has stopped for good, and the roster has lost it.
    Removed(NodeId),
    /// The node's key is being rotated or revoked.
    KeyChanged(NodeId),
    /// The faults ended long ago, so every later order must be confirmed.
    Settled,
    /// Logs are too short to hold the whole run, so gaps are to be expected.
    ShortRetention,
    /// The signers have replaced the node's key, and it starts with the new one within a second.
    KeyReplaced(NodeId),
    /// The number of the roster that holds the replacement just noted.
    ReplacedBy(NodeId, u32),
    /// Each block is recorded at the moment when it becomes final.
    PromptTape,
}

#[derive(Serialize, Deserialize)]
struct Heading {
    evencast_record: u32,
}

/// One JSON object to a line, after a line with the version.
pub fn write(path: &Path, entries: &[TimedFact]) -> anyhow::Result<()> {
    let write_all = || -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, &Heading { evencast_record: VERSION })?;
        for entry in entries {
            file.write_all(b"\n")?;
            serde_json::to_writer(&mut file, entry)?;
        }
        file.write_all(b"\n")?;
        Ok(file.flush()?)
    };
    write_all().with_context(|| format!("writing {}", path.display()))
}

pub fn read(path: &Path) -> anyhow::Result<Vec<TimedFact>> {
    let mut file = BufReader::new(File::open(path).with_context(|| format!("opening {}", path.display()))?);
    let (mut entries, mut line, mut has_heading) = (Vec::<TimedFact>::new(), String::new(), false);
    for number in 1u64.. {
        let mut read_line = || -> anyhow::Result<bool> {
            line.clear();
            let bytes = file.by_ref().take(MAX_LINE_BYTES).read_line(&mut line)? as u64;
            ensure!(bytes < MAX_LINE_BYTES, "it is over {MAX_LINE_BYTES} bytes long");
            match line.trim_start_matches('\u{feff}').trim() {
                "" => ensure!(bytes > 0 || has_heading, "the file is empty"),
                text if has_heading => {
                    let entry: TimedFact = serde_json::from_str(text)?;
                    ensure!(entries.last().is_none_or(|last| last.at_us <= entry.at_us), "time steps back");
                    entries.push(entry);
                }
                text => {
                    let Heading { evencast_record } = serde_json::from_str(text)?;
                    ensure!(evencast_record == VERSION, "version {evencast_record} is not known");
                    has_heading = true;
                }
            }
            Ok(bytes > 0)
        };
        if !read_line().with_context(|| format!("{} line {number}", path.display()))? {
            break;
        }
    }
    Ok(entries)
}
