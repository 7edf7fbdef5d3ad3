//! Echoes, by which a driver learns which peers can be reached now.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::Core;
use crate::context::stamp_age_us;
use crate::crypto::Suite;
use crate::store::Store;
use crate::wire::{Echo, Frame};

/// Stamps of small and of full echoes cannot stand in for each other, or for a ping's.
fn purpose(is_full: bool) -> u16 {
    u16::MAX - 2 - u16::from(is_full)
}

/// Answers that the driver has not taken. Any more are dropped.
const MOST_ANSWERS: usize = 256;

impl<S: Suite, L: Store> Core<S, L> {
    /// A full echo fills its datagram both ways.
    pub fn send_echo(&mut self, now: Instant, peer: NodeId, is_full: bool) {
        let stamp = self.context.stamp(now, peer, purpose(is_full));
        self.context.send(peer, &Frame::Echo { echo: Echo { stamp, is_full, is_answer: false } });
    }

    /// Who has answered since the last call, and whether the echo was full.
    pub fn take_echoes(&mut self) -> impl Iterator<Item = (NodeId, bool)> {
        self.echoes.drain(..)
    }

    pub(super) fn handle_echo(&mut self, now: Instant, from: NodeId, echo: Echo) {
        if !echo.is_answer {
            self.context.send(from, &Frame::Echo { echo: Echo { is_answer: true, ..echo } });
        } else if self.echoes.len() < MOST_ANSWERS
            && self.context.handle_stamp(now, from, purpose(echo.is_full), echo.stamp)
        {
            self.echoes.push((from, echo.is_full));
            let rtt = Duration::from_micros(stamp_age_us(now, echo.stamp).into());
            self.estimator.handle_round_trip(now, from, rtt);
        }
    }
}
