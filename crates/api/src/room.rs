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
/// So many streams are kept for each token, and for the credential, or fewer if they are many.
const KEPT_FOR_EACH: usize = 16;
/// Where the tokens are more than this, those that come first have the kept streams.
const KEPT_FOR_ALL: usize = MAX_STREAMS / 2;

/// The connections that have been welcomed, and have not begun to close.
#[derive(Default)]
pub struct Streams {
    all: usize,
    by_sender: FxHashMap<Sender, usize>,
    /// Of those, the readers whose input has ended, and any whose host has stopped answering. It takes a while to show
    /// whether one has gone, so they keep their places until their token needs them.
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

    /// Takes one stream that may have gone from the holder of `pass`, if it has more than it may.
    pub fn take_excess(&mut self, gate: &Gate, pass: &Pass) -> bool {
        let Some(sender) = pass.sender.filter(|_| self.kept_if_room(gate, pass, 1).is_none()) else {
            return false;
        };
        let own = [self.by_sender.get_mut(&sender), self.ended_by_sender.get_mut(&sender)];
        for count in own.into_iter().flatten().chain([&mut self.all]) {
            *count = count.saturating_sub(1);
        }
        true
    }

    /// Whether the holder of `pass` may have one more, on `socket`.
    pub fn has_room(&self, gate: &Gate, pass: &Pass, socket: RawFd) -> bool {
        let ended = pass.sender.and_then(|it| self.ended_by_sender.get(&it)).map_or(0, |it| *it);
        self.kept_if_room(gate, pass, ended)
            .is_some_and(|kept| socket as u64 + kept as u64 + KEPT_DESCRIPTORS < descriptor_limit())
    }

    /// How many streams are kept for others, if the holder of `pass` may have one more once it has `fewer`.
    fn kept_if_room(&self, gate: &Gate, pass: &Pass, fewer: usize) -> Option<usize> {
        let open = |sender| {
            let counted = self.by_sender.get(&sender).copied().unwrap_or(0);
            if Some(sender) == pass.sender { counted.saturating_sub(fewer) } else { counted }
        };
        let each = (KEPT_FOR_ALL / gate.streamers().count().max(1)).clamp(1, KEPT_FOR_EACH);
        let kept = match gate.streamers().find(|it| Some(it.0) == pass.sender) {
            Some((sender, most)) if open(sender) >= most => return None,
            Some((sender, _)) if open(sender) >= each => {
                let (places, used) = gate.streamers().fold((0, 0), |(places, used), (sender, most)| {
                    (places + each.min(most), used + each.min(most).min(open(sender)))
                });
                places.min(KEPT_FOR_ALL).saturating_sub(used)
            }
            _ => 0,
        };
        (self.all.saturating_sub(fewer) + kept < MAX_STREAMS).then_some(kept)
    }
}

/// Whether all `connections` may stay, of which the highest descriptor is `socket`.
pub fn for_connections(connections: usize, socket: RawFd) -> bool {
    connections <= MAX_CONNECTIONS && socket as u64 + KEPT_DESCRIPTORS * 3 / 4 < descriptor_limit()
}
