//! What each frame costs this node, as time on the core thread of an ordinary server.

use std::time::Duration;

use super::Account;
use crate::wire::{Frame, PIECE_BYTES};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cost {
    pub account: Account,
    pub work: Duration,
}

impl Account {
    const fn pays(self, nanos: usize) -> Cost {
        Cost { account: self, work: Duration::from_nanos(nanos as u64) }
    }
}

/// Each datagram brings this much work free: about what it took to read and open, which no refusal can save.
/// So the parts of an honest batch are never refused.
pub(crate) const FREE: Duration = Duration::from_micros(5);
/// Each datagram that a frame makes this node send is added to its cost.
pub(crate) const SEND: Duration = Duration::from_micros(3);
/// Setting an answer aside until the one before it has left.
pub(crate) const PARKING: Duration = Duration::from_nanos(200);
const RECENT_ORDERS: u64 = 256;
const DECODING_NS_PER_BYTE: usize = 20;
/// With what a new session sets off.
pub(crate) const HANDSHAKE: Cost = Account::Handshake.pays(300_000);

/// What is known before the frame is handled. There is no wildcard here, so a frame without a cost does not compile.
pub(crate) fn of_frame(frame: &Frame<'_>) -> Cost {
    use Account::{Proofs, Relaying, Requests};
    match frame {
        Frame::Copy { .. } | Frame::Offer { .. } | Frame::Repair { .. } | Frame::Shard { .. } => {
            Requests.pays(450)
        }
        #[cfg(feature = "testbed")]
        Frame::NextCopy { .. } => Requests.pays(450),
        Frame::Sealed { .. } | Frame::Hold { .. } | Frame::Borrow {} => Requests.pays(2_000),
        Frame::Audit { .. } | Frame::Audited { .. } => Requests.pays(2_000),
        Frame::Shares { shares } => Requests.pays(shares.len() * 70),
        Frame::Sound { .. } | Frame::Sounded { .. } => Requests.pays(2_000),
        Frame::Lent { posts, .. } => Requests.pays(2_000 + posts.len() * 30),
        Frame::Key { .. } => Relaying.pays(2_000),
        Frame::Relay { .. } | Frame::Spare { .. } | Frame::WideRelay { .. } | Frame::WideSpare { .. } => {
            Relaying.pays(4_000)
        }
        Frame::Ration { .. }
        | Frame::Echo { .. }
        | Frame::Fetch { .. }
        | Frame::FetchBack { .. }
        | Frame::Greeted { .. }
        | Frame::Guest { .. }
        | Frame::Knock {}
        | Frame::Leased { .. }
        | Frame::Need { .. }
        | Frame::Status { .. }
        | Frame::Unfollow {}
        | Frame::Unserved {} => Requests.pays(2_000),
        Frame::Delegate { posts, .. } => Requests.pays(1_000 + posts.len() * 1_000),
        Frame::Notice { .. } | Frame::BareNotice { .. } | Frame::Tape { .. } | Frame::Clerk { .. } => {
            Requests.pays(3_000)
        }
        Frame::Fetched { .. } => Requests.pays(500),
        Frame::Digest { heads } => Requests.pays(1_000 + heads.len() * 30),
        Frame::Bypass {} | Frame::Insure {} | Frame::Follow { .. } | Frame::Receipt { .. } => {
            Requests.pays(6_000)
        }
        Frame::Ping { .. } => Requests.pays(8_000),
        Frame::Pong { heads, .. } => Requests.pays(4_000 + heads.len() * 200),
        Frame::Fairness { note } => Requests.pays(4_000 + note.len() * 60),
        Frame::Roster { note } => of_roster_note(note),
        Frame::Note { note } => Requests.pays(10_000 + note.len() * 20),
        Frame::AskAged {} | Frame::Aged { .. } => Requests.pays(6_000),
        Frame::Fork { .. } => Proofs.pays(6_000),
    }
}

/// Reading a datagram that has waited in a backlog, and which begins with `first`.
pub(crate) fn of_waiting(first: Option<&Frame<'_>>) -> Cost {
    let account =
        if matches!(first, Some(Frame::Tape { .. })) { Account::WaitingTape } else { Account::Waiting };
    Cost { account, work: FREE }
}

/// Taking in a well-signed batch: its signature, its datagrams, the log and a subscriber.
pub(crate) const fn of_batch(batch_bytes: usize) -> Duration {
    Duration::from_micros(24).saturating_add(of_batch_bytes(batch_bytes))
}

pub(crate) const fn of_batch_bytes(bytes: usize) -> Duration {
    Duration::from_nanos(10 * bytes as u64)
}

/// Finding a batch that is this many orders behind its chain's head. An old one is on the disk.
pub(crate) fn of_seeking(behind: u64) -> Cost {
    if behind > RECENT_ORDERS { DISK_SEARCH } else { Account::Requests.pays(0) }
}

pub(crate) const DISK_SEARCH: Cost = Account::Requests.pays(30_000);

/// Reading a batch that has been found, and hashing it.
pub(crate) fn of_reading(batch_bytes: usize) -> Cost {
    Account::Requests.pays(1_000 + batch_bytes)
}

/// Checking a proof's two signatures.
pub(crate) const PROOF: Cost = Account::Proofs.pays(150_000);

/// A false signature is tried against every key of its publisher, the slow way.
pub(crate) fn of_bad_signature(timed: bool, batch_bytes: usize) -> Cost {
    if timed { Account::Timed } else { Account::Hearsay }.pays(200_000 + batch_bytes * DECODING_NS_PER_BYTE)
}

/// A key that gives no new batch may still have a body decoded, now or when its shards come.
pub(crate) fn of_idle_key(batch_bytes: usize) -> Cost {
    Account::Timed.pays(batch_bytes * DECODING_NS_PER_BYTE)
}

/// Comparing a spare's prints with the shards that wait for its body's key.
pub(crate) fn of_judging(shards: usize, hashed_bytes: usize) -> Cost {
    Account::Judging.pays(10 * shards + hashed_bytes)
}

/// The fetches that follow a peer's word that its chain is longer, if that is false.
pub(crate) const fn of_chase(account: Account) -> Cost {
    account.pays(150_000)
}

/// What a well-signed batch earns its publisher: more than asking for its shards, judging its spares, its notices and a chase
/// can have cost this node.
pub(crate) fn earned_by(batch_bytes: usize) -> [Cost; 4] {
    let shards = 4 * batch_bytes.div_ceil(PIECE_BYTES) + 64;
    let notices = Cost { account: Account::Waiting, work: 4 * FREE };
    [
        Account::Relaying.pays(shards * SEND.as_nanos() as usize),
        of_idle_key(2 * batch_bytes),
        notices,
        of_judging(8 * shards, 2 * batch_bytes),
    ]
}

/// Most of it falls on the thread that checks rosters.
pub(crate) fn of_roster_note(note: &[u8]) -> Cost {
    Account::Rosters.pays(6_000 + note.len() * 20)
}
