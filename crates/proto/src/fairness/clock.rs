//! How far this node's clock, and its peers', can be believed.
//!
//! An exchange of times cannot tell a clock that is ahead from a way in that is slower than the way out. So only a
//! time source's bound, or a round trip too short to hide anything, makes a clock sure.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::window::Window;
use super::{TOLERANCE_US, enough};

const EXCHANGES: usize = 49;

#[derive(Clone, Copy)]
pub(super) struct Correction {
    /// To be taken from this node's readings.
    pub us: i32,
    pub is_sure: bool,
}

#[derive(Default)]
pub(super) struct Clocks {
    /// The time source's bound on this node's error.
    pub bound_us: Option<u32>,
    /// How far this node's clock seems ahead of random peers'.
    ahead: Window<EXCHANGES>,
    one_way: Window<EXCHANGES>,
    /// 1 for each peer whose own clock is not sure.
    doubts: Window<EXCHANGES>,
}

impl Clocks {
    pub fn handle_exchange(
        &mut self,
        now: Instant,
        peer: NodeId,
        ahead_us: i32,
        one_way: Duration,
        is_sure: bool,
    ) {
        self.ahead.replace(now, peer, ahead_us);
        self.one_way.replace(now, peer, one_way.as_micros().try_into().unwrap_or(i32::MAX));
        self.doubts.replace(now, peer, (!is_sure).into());
    }

    pub fn seems_ahead_us(&self, now: Instant, peers: usize) -> Option<i32> {
        self.ahead.median(now).filter(|&(_, count)| count >= enough(peers)).map(|(us, _)| us)
    }

    pub fn correction(&self, now: Instant, peers: usize) -> Option<Correction> {
        let bound_us = self.bound_us.map_or(i32::MAX, |us| us.try_into().unwrap_or(i32::MAX));
        if bound_us <= TOLERANCE_US {
            return Some(Correction { us: 0, is_sure: true });
        }
        let us = self.seems_ahead_us(now, peers)?.clamp(-bound_us, bound_us);
        Some(Correction { us, is_sure: self.one_way.median(now)?.0 <= TOLERANCE_US / 2 })
    }

    pub fn most_peers_are_sure(&self, now: Instant) -> bool {
        matches!(self.doubts.median(now), Some((0, _)))
    }
}
