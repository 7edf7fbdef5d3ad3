//! One machine: a real clerk, and a model of the node beside it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use evencast_clerk::{Clerk, Input, Status};
use evencast_tape::{Certified, Ledger};
use evencast_types::{Instant, NodeId, Now, Roster, WallTime};

use crate::SimDisk;
use crate::node_log::NodeLog;
use crate::suite::Switched;

/// The venue's time when a run begins.
pub const BEGINNING: WallTime = WallTime::from_nanos(1_800_000_000_000_000_000);

/// A note's frame, envelope and tag, and the headers of UDP, IP and Ethernet.
const NOTE_OVERHEAD_BYTES: usize = 97;
const LINK_QUEUE_MS: u64 = 50;

/// Every hostile clerk also denies that honest batches were on time, and says that backdated ones were.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    /// One of two machines with the same key, each of which talks to half of the clerks. Only the first censors.
    Twin(u16),
    /// Sends its votes, but no proposal.
    Mute,
    /// Acts only once in so many ms.
    Slow(u64),
    /// Sends a mangled copy beside each note.
    Garbling,
    /// Names batches that no honest clerk has.
    Stuffing,
    /// Names batches, and gives none.
    Hoarding,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Out,
    In,
}

pub enum Event {
    Input(Input),
    /// A note at the near end of the host's link.
    Knocking(NodeId, bytes::Bytes),
    /// That publisher's batch with that place in its chain.
    Batch(NodeId, usize),
    /// The same, with those before it that the node has missed.
    Repaired(NodeId, usize),
    Fed(Arc<Certified>),
    /// So many stretches of the node's tape are on its disk.
    Synced(usize),
}

pub struct Host {
    pub id: NodeId,
    pub conduct: Conduct,
    pub disk: SimDisk,
    pub(crate) log: NodeLog,
    /// How far its clock is ahead.
    pub skew_ms: i64,
    /// Hosts reach each other only on the same side. Most publishers are on side 0.
    pub side: u8,
    /// Its node gives its clerk no batches, not even those that it had before a restart.
    pub is_deaf: bool,
    /// Notices and batches wait so long in its node, which tells its clerk how far it has read. Set it only once.
    pub backlog_ms: u64,
    /// How many missed batches its node fetches in a second, if that takes time. Later ones of a chain wait behind them.
    pub repairs_per_s: Option<usize>,
    /// Its work takes so many times as long as the others'.
    pub slowness: u32,
    /// The share of the time for which it is stopped, in stalls of 0.1 to 5 s.
    pub stalled_share: f64,
    /// Its node takes no block, as when it cannot get their batches.
    pub drops_blocks: bool,
    /// The node's tape, and how many of its stretches are synced.
    pub tape: Vec<Arc<Certified>>,
    pub(crate) synced: usize,
    pub ledger: Ledger,
    pub(crate) roster: Arc<Roster>,
    pub(crate) clerk: Option<Clerk<Switched, SimDisk>>,
    /// By time.
    pub(crate) inbox: BTreeMap<u64, Vec<Event>>,
    pub(crate) due: u64,
    pub(crate) busy_until: u64,
    pub(crate) stalled_until: u64,
    pub(crate) last_block: u64,
    /// For each publisher, how many of its batches have come, and when the last that is on its way will.
    pub(crate) handed: Vec<(usize, u64)>,
    pub(crate) has_missed_batches: bool,
    /// Its disk has lost votes, through no fault of the clerk's.
    pub(crate) incarnation: u32,
    /// How many stretches its own clerk has given it.
    pub own_finals: u64,
    pub cpu: Duration,
    pub notes_sent: u64,
    pub bytes_sent: u64,
    pub notes_received: u64,
    pub bytes_received: u64,
    /// Work of under a millisecond that has yet to hold it up.
    pub(crate) owed: Duration,
    /// In us of the run: when its link is free to send, and to receive.
    pub(crate) link_free_us: [u64; 2],
}

impl Host {
    pub(crate) fn new(id: NodeId, conduct: Conduct, roster: Arc<Roster>) -> Self {
        Self {
            id,
            conduct,
            disk: SimDisk::default(),
            log: NodeLog::default(),
            skew_ms: 0,
            side: 0,
            is_deaf: false,
            backlog_ms: 0,
            repairs_per_s: None,
            slowness: 1,
            stalled_share: 0.0,
            drops_blocks: false,
            tape: Vec::new(),
            synced: 0,
            ledger: Ledger::genesis(&roster),
            handed: vec![(0, 0); roster.id_limit()],
            roster,
            clerk: None,
            inbox: BTreeMap::new(),
            due: 0,
            busy_until: 0,
            stalled_until: 0,
            last_block: 0,
            has_missed_batches: true,
            incarnation: 0,
            own_finals: 0,
            cpu: Duration::ZERO,
            notes_sent: 0,
            bytes_sent: 0,
            notes_received: 0,
            bytes_received: 0,
            owed: Duration::ZERO,
            link_free_us: [0; 2],
        }
    }

    /// When a note that reaches its link at `ms` begins to cross it. None if the link's queue has no room.
    pub(crate) fn cross(
        &mut self,
        direction: Direction,
        ms: u64,
        bytes: usize,
        mbit_s: Option<u32>,
    ) -> Option<u64> {
        let Some(mbit_s) = mbit_s else { return Some(ms) };
        let free_us = &mut self.link_free_us[direction as usize];
        let begins_us = (*free_us).max(ms * 1000);
        (begins_us <= (ms + LINK_QUEUE_MS) * 1000).then(|| {
            *free_us = begins_us + ((bytes + NOTE_OVERHEAD_BYTES) as u64 * 8).div_ceil(mbit_s.into());
            begins_us / 1000
        })
    }

    /// Its clerk's file and its tape stay. Call it while it is down.
    pub fn lose_log(&mut self) {
        self.log = NodeLog::default();
    }

    pub fn is_up(&self) -> bool {
        self.clerk.is_some()
    }

    pub(crate) fn synced_blocks(&self) -> u64 {
        self.tape.get(self.synced).map_or(self.ledger.blocks(), |it| it.blocks[0].number)
    }

    pub(crate) fn clocks(&self, ms: u64) -> Now {
        let wall = (BEGINNING + Duration::from_millis(ms))
            .as_nanos()
            .saturating_add_signed(self.skew_ms * 1_000_000);
        Now { mono: Instant::ZERO + Duration::from_millis(ms), wall: WallTime::from_nanos(wall) }
    }

    pub(crate) fn status(&self, ms: u64) -> Option<Status> {
        self.clerk.as_ref().map(|it| it.status(self.clocks(ms).mono))
    }

    /// Keeps only the first stretches of the node's tape.
    pub fn cut_tape(&mut self, stretches: usize) {
        self.tape.truncate(stretches);
        (self.synced, self.ledger) = (self.tape.len(), Ledger::genesis(&self.roster));
        for certified in &self.tape {
            self.ledger.replay(certified).expect("it was appended once");
        }
    }
}
