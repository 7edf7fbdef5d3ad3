//! How many clients there is room for. Operators' questions have room of their own beyond that.
//!
//! The kernel gives out the lowest descriptor that is free, so a socket's number says how many are left.

use std::os::fd::RawFd;

use evencast_config::MAX_STREAMS;
use evencast_sys::host::checks::descriptor_limit;
use rustc_hash::FxHashMap;

use crate::access::{Gate, Pass, Sender};

/// Past this, the oldest connection that is not being served goes.
const MAX_CONNECTIONS: usize = MAX_STREAMS + 32;
/// No client may have these. The log and the tape need about twenty in time, and operators a few.
const KEPT_DESCRIPTORS: u64 = 32;
/// So many streams are kept for each token, and for the credential, as long as that takes at most half of all.
const KEPT_FOR_EACH: usize = 16;

/// The connections that have been welcomed, and have not begun to close.
#[derive(Default)]
pub struct Streams {
    all: usize,
    by_sender: FxHashMap<Sender, usize>,
    /// Of those, the readers whose input has ended. Only a failed write shows whether one has gone or still listens, so
    /// they keep their places until their token needs them.
    ended_by_sender: FxHashMap<Sender, usize>,
}

impl Streams {
    pub fn clear(&mut self) {
        self.all = 0;
        self.by_sender.clear();
        self.ended_by_sender.clear();
    }

    pub fn add(&mut self, pass: &Pass) {
        self.all += 1;
        if let Some(sender) = pass.sender {
            *self.by_sender.entry(sender).or_default() += 1;
        }
    }

    pub fn add_ended(&mut self, pass: &Pass) {
        if let Some(sender) = pass.sender {
            *self.ended_by_sender.entry(sender).or_default() += 1;
        }
    }

    /// Takes one stream from the holder of `pass`, if it has more than it may.
    pub fn take_excess(&mut self, gate: &Gate, pass: &Pass) -> bool {
        let Some((sender, most)) = gate.streamers().find(|it| Some(it.0) == pass.sender) else {
            return false;
        };
        self.by_sender.get_mut(&sender).filter(|open| **open > most).map(|open| *open -= 1).is_some()
    }

    /// Whether the holder of `pass` may have one more, on `socket`.
    pub fn has_room(&self, gate: &Gate, pass: &Pass, socket: RawFd) -> bool {
        let open = |sender| self.by_sender.get(&sender).copied().unwrap_or(0);
        let ended = |sender| self.ended_by_sender.get(&sender).copied().unwrap_or(0);
        let each = (MAX_STREAMS / 2 / gate.streamers().count().max(1)).clamp(1, KEPT_FOR_EACH);
        let unused = |(sender, most): (Sender, usize)| each.min(most).saturating_sub(open(sender));
        let kept = match gate.streamers().find(|it| Some(it.0) == pass.sender) {
            Some((sender, most)) if open(sender) >= most + ended(sender) => return false,
            Some(own) if unused(own) == 0 => gate.streamers().map(unused).sum(),
            _ => 0,
        };
        self.all + kept < MAX_STREAMS && socket as u64 + kept as u64 + KEPT_DESCRIPTORS < descriptor_limit()
    }
}

/// Whether all `connections` may stay, of which the highest descriptor is `socket`.
pub fn for_connections(connections: usize, socket: RawFd) -> bool {
    connections <= MAX_CONNECTIONS && socket as u64 + KEPT_DESCRIPTORS * 3 / 4 < descriptor_limit()
}
