//! Whether the venue hears this node.
//!
//! A ping that goes unanswered is a doubt, and a roll call that a third of those called answer settles it. A small draw
//! can fall short by chance, so a wide one follows if any peer answers. The node is cut off once that has fallen short too.
//! A slow venue is given longer, but only while some peer still
//! hears this node. So total silence is told within a second, however slow the venue was.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

use crate::context::Context;
use crate::repair::anti_entropy::{PING_EVERY, time};

/// All is looked at with each ping, so this ends at the second ping after its start.
const PATIENCE: Duration = Duration::from_millis(225);
/// This ends at the fifth: two for the doubt, one for the first call, and two for the full one.
const LONGEST_SILENCE: Duration = Duration::from_millis(675);
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(375);
/// Most doubts are of one lost or slow ping, which half of a few peers can settle. The full call follows with the next ping.
const FIRST_CALL: usize = 6;
const FULL_CALL: usize = 24;
/// If that is not every peer, a fifth will do. A node that reaches a third then falls short once in 20,000 times.
const WIDE_CALL: usize = 192;
const WIDE_CALL_EVERY: Duration = Duration::from_secs(2);
/// A late answer still counts, until its call is this many calls ago.
const MOST_CALLS: usize = 4;
const MOST_DOUBTS: usize = 64;

struct Doubt {
    peer: NodeId,
    sent: Instant,
    /// That, but later by as long as this node has itself stood still since.
    since: Instant,
}

struct RollCall {
    absent: Vec<NodeId>,
    /// How many more must answer.
    needed: usize,
    /// Of a full or wide call: when it was made, or last answered.
    quiet_since: Option<Instant>,
    /// It is too large to fall short by chance.
    is_conclusive: bool,
}

#[derive(Default)]
pub(crate) struct Contact {
    doubts: VecDeque<Doubt>,
    calls: VecDeque<RollCall>,
    next_call: Instant,
    /// When it sent the last ping that was answered. An acknowledgement would not do, since orders also spread by repair.
    heard_at: Instant,
    next_wide_call: Instant,
    /// How many sessions had been made when it last looked, while the node greeted its peers.
    sessions: u64,
    pub cut_off: bool,
}

impl Contact {
    pub fn handle_ping(&mut self, now: Instant, peer: NodeId) {
        self.doubts.drain(..self.doubts.len().saturating_sub(MOST_DOUBTS));
        self.doubts.push_back(Doubt { peer, sent: now, since: now });
    }

    pub fn handle_pong(&mut self, now: Instant, peer: NodeId, round_trip: Duration) {
        // A stamp is cut to whole microseconds.
        let sent = now - round_trip + Duration::from_micros(1);
        self.heard_at = self.heard_at.max(sent);
        self.doubts.retain(|doubt| doubt.peer != peer || doubt.sent > sent);
        for call in &mut self.calls {
            if call.absent.extract_if(.., |absent| *absent == peer).count() > 0 {
                (call.needed, call.quiet_since) = (call.needed - 1, call.quiet_since.map(|it| it.max(now)));
            }
        }
        if self.calls.iter().any(|call| call.needed == 0) {
            self.doubts.retain(|doubt| doubt.sent > self.heard_at);
            self.calls.clear();
            self.cut_off = false;
        }
    }

    /// In place of `judge` while a starting node may not have had time to reach most peers. Only total silence counts,
    /// and a new session breaks it. All that arrived by `read` has been read.
    pub fn judge_greeting(&mut self, read: Instant, context: &Context) {
        let is_heard = std::mem::replace(&mut self.sessions, context.counters.sessions) != self.sessions;
        self.doubts.retain(|doubt| !is_heard && doubt.sent > self.heard_at);
        self.cut_off = self.doubts.front().is_some_and(|doubt| read - doubt.since > LONGEST_SILENCE);
    }

    /// Call it with each ping, which is `late` by so much. Datagrams are waiting `unread` for this long.
    pub fn judge(&mut self, now: Instant, late: Duration, unread: Duration, context: &mut Context) {
        if late > PING_EVERY {
            let calls = self.calls.iter_mut().flat_map(|call| &mut call.quiet_since);
            self.doubts
                .iter_mut()
                .map(|doubt| &mut doubt.since)
                .chain(calls)
                .for_each(|since| *since += late);
        }
        let (read, slowness) = (now - unread, context.slowness());
        let silence = self
            .doubts
            .iter()
            .find(|doubt| doubt.sent > self.heard_at)
            .map_or(Duration::ZERO, |it| read - it.since);
        let is_overdue = |since: Instant| read > since + PATIENCE + slowness;
        let has_doubts =
            self.cut_off || silence > PATIENCE || self.doubts.front().is_some_and(|it| is_overdue(it.since));
        if !has_doubts {
            return self.calls.clear();
        }
        let failed = || self.calls.iter().filter(|call| call.quiet_since.is_some_and(is_overdue));
        self.cut_off |= failed().any(|call| call.is_conclusive) || silence > LONGEST_SILENCE;
        let is_wide_due = if self.cut_off {
            now >= self.next_wide_call
        } else {
            !self.calls.iter().any(|it| it.is_conclusive)
        };
        if is_wide_due && silence <= PATIENCE && failed().any(|call| !call.is_conclusive) {
            self.call(now, context, WIDE_CALL);
            self.next_wide_call = now + WIDE_CALL_EVERY;
        } else if self.calls.is_empty() && !self.cut_off {
            self.call(now, context, FIRST_CALL);
            self.next_call = now;
        } else if now >= self.next_call {
            self.call(now, context, FULL_CALL);
            self.next_call =
                now + CALL_AGAIN_AFTER + if silence > PATIENCE { Duration::ZERO } else { slowness };
        }
    }

    fn call(&mut self, now: Instant, context: &mut Context, size: usize) {
        let (absent, is_full) = (context.sample(size), size >= FULL_CALL);
        let is_everyone = absent.len() == context.peer_count();
        absent.iter().for_each(|&peer| time(now, context, peer));
        // A lucky draw must not end a cut either.
        let parts = match size {
            _ if is_full && is_everyone => 3,
            WIDE_CALL => 5,
            FULL_CALL if !self.cut_off => 3,
            _ => 2,
        };
        let (needed, is_conclusive) =
            (absent.len().div_ceil(parts), is_full && (is_everyone || size == WIDE_CALL));
        self.calls.drain(..self.calls.len().saturating_sub(MOST_CALLS - 1));
        self.calls.push_back(RollCall { absent, needed, quiet_since: is_full.then_some(now), is_conclusive });
    }
}
