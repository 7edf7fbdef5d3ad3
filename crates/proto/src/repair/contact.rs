//! Whether the venue hears this node.
//!
//! A ping that goes unanswered is a doubt. Answers from most of the clerks settle it. So do answers from a small draw of
//! members, who are asked first to spare the clerks, but no member's silence counts against this node. It is cut off once
//! the clerks have fallen short too. A slow venue is given longer, but only while some peer still hears this node. So
//! total silence is told within a second, however slow the venue was.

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
/// A node that stays cut off calls the clerks so often.
const CLERKS_AGAIN_AFTER: Duration = Duration::from_millis(750);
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
    /// Of any call but the first: when it was made, or last answered.
    quiet_since: Option<Instant>,
    /// It went to the clerks.
    is_conclusive: bool,
}

#[derive(Default)]
pub(crate) struct Contact {
    doubts: VecDeque<Doubt>,
    calls: VecDeque<RollCall>,
    next_call: Instant,
    /// When it sent the last ping that was answered. An acknowledgement would not do, since orders also spread by repair.
    heard_at: Instant,
    /// Who answered it.
    heard_by: Option<NodeId>,
    next_clerks_call: Instant,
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
        if sent > self.heard_at {
            (self.heard_at, self.heard_by) = (sent, Some(peer));
        }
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

    /// In place of `judge` while a starting node may not have had time to reach most peers. Only total silence counts.
    /// All that arrived by `read` has been read.
    pub fn judge_greeting(&mut self, read: Instant) {
        self.doubts.retain(|doubt| doubt.sent > self.heard_at);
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
        let is_silent = silence > PATIENCE;
        // A small venue's full call goes to the clerks anyway.
        let is_urgent = !self.calls.is_empty() && (is_silent || context.peer_count() <= FULL_CALL);
        let are_clerks_due = if self.cut_off {
            now >= self.next_clerks_call
        } else {
            !self.calls.iter().any(|it| it.is_conclusive)
        };
        // Where few members run, every peer that was drawn may be absent.
        self.heard_by.iter().filter(|_| is_silent).for_each(|&peer| time(now, context, peer));
        if are_clerks_due && (is_urgent || failed().any(|call| !call.is_conclusive)) {
            let (clerks, needed) = context.most_clerks();
            self.call(
                now,
                context,
                RollCall { absent: clerks, needed, quiet_since: Some(now), is_conclusive: true },
            );
            self.next_clerks_call = now + CLERKS_AGAIN_AFTER;
        } else if let Some(call) = self.calls.iter().rfind(|it| it.is_conclusive && !self.cut_off) {
            // A bare quorum has no answer to spare.
            call.absent.iter().for_each(|&peer| time(now, context, peer));
        }
        if self.calls.is_empty() && !self.cut_off {
            self.call_members(now, context, FIRST_CALL);
            self.next_call = now;
        } else if now >= self.next_call {
            self.call_members(now, context, FULL_CALL);
            self.next_call = now + CALL_AGAIN_AFTER + if is_silent { Duration::ZERO } else { slowness };
        }
    }

    fn call_members(&mut self, now: Instant, context: &mut Context, size: usize) {
        let (absent, is_full) = (context.sample(size), size == FULL_CALL);
        // A lucky draw must not end a cut.
        let parts = if is_full && (absent.len() == context.peer_count() || !self.cut_off) { 3 } else { 2 };
        let (needed, quiet_since) = (absent.len().div_ceil(parts), is_full.then_some(now));
        self.call(now, context, RollCall { absent, needed, quiet_since, is_conclusive: false });
    }

    fn call(&mut self, now: Instant, context: &mut Context, call: RollCall) {
        call.absent.iter().for_each(|&peer| time(now, context, peer));
        self.calls.drain(..self.calls.len().saturating_sub(MOST_CALLS - 1));
        self.calls.push_back(call);
    }
}
