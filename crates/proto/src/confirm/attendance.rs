//! Whether a quorum of this node's witnesses is in reach. While orders flow their confirmations show that, but a quiet
//! node has to call the roll.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use crate::context::{Context, quorum};
use crate::repair::anti_entropy::time;

const CALLS: u8 = 4;
/// Longer than the farthest round trip.
const CALL_EVERY: Duration = Duration::from_millis(400);
/// The rest after a roll call that found a quorum grows with its size. Some member of a large venue is always down.
const REST: Duration = Duration::from_secs(1);
const REST_PER_WITNESS: Duration = Duration::from_millis(100);

struct Roll {
    absent: Vec<NodeId>,
    /// How many more must answer.
    needed: usize,
    calls: u8,
    rest: Duration,
}

#[derive(Default)]
pub(crate) struct Attendance {
    roll: Option<Roll>,
    due: Instant,
    /// The last roll call found no quorum, and none has shown itself since.
    pub is_short: bool,
}

impl Attendance {
    /// Call it often. There is `cause` if some peer has lately been silent.
    pub fn review(
        &mut self,
        now: Instant,
        context: &mut Context,
        witnesses: impl Iterator<Item = NodeId>,
        cause: bool,
    ) {
        if now < self.due {
            return;
        }
        self.is_short |= self.roll.take_if(|roll| roll.calls == CALLS).is_some();
        if self.roll.is_none() {
            let absent: Vec<_> = witnesses.collect();
            self.is_short &= !absent.is_empty();
            if absent.is_empty() || !(cause || self.is_short || absent.iter().any(|&id| !context.is_up(id))) {
                self.due = now + CALL_EVERY / 4;
                return;
            }
            let rest = REST + REST_PER_WITNESS * absent.len() as u32;
            self.roll = Some(Roll { needed: quorum(absent.len()), absent, calls: 0, rest });
        }
        let Some(roll) = &mut self.roll else { return };
        roll.absent.iter().for_each(|&witness| time(now, context, witness));
        (roll.calls, self.due) = (roll.calls + 1, now + CALL_EVERY + context.slowness());
    }

    pub fn handle_pong(&mut self, now: Instant, from: NodeId) {
        let Some(roll) = &mut self.roll else { return };
        roll.needed -= roll.absent.extract_if(.., |absent| *absent == from).count();
        if roll.needed == 0 {
            *self = Self { due: now + roll.rest, ..Self::default() };
        }
    }

    /// A quorum has just confirmed an order.
    pub fn handle_quorum(&mut self, now: Instant) {
        *self = Self { due: self.due.max(now + REST), ..Self::default() };
    }

    /// The witnesses have changed, so a roll call that is under way says nothing.
    pub fn follow_roster(&mut self) {
        (self.roll, self.due) = (None, Instant::ZERO);
    }
}
