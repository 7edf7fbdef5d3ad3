//! When the node last had word from the side of the venue that can make blocks.
//!
//! A block is such word. While none comes, so are answers from a third of the clerks, since every quorum has one of
//! them. Without either, the tape may be going on beyond a partition, with rosters that the node has not heard of.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_tape::third_of;
use evencast_types::{Firms, Instant, NodeId};

/// Older word is renewed.
const RENEW_AFTER: Duration = Duration::from_secs(1);
/// So that a lost datagram does not end the contact. Once it has ended, a clerk is asked only as often as word is renewed.
const ASK_AGAIN: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Contact {
    asked_at: BTreeMap<NodeId, Instant>,
    answered_at: BTreeMap<NodeId, Instant>,
}

impl Contact {
    pub fn handle_answer(&mut self, now: Instant, clerk: NodeId) {
        self.answered_at.entry(clerk).and_modify(|it| *it = now);
    }

    /// Returns the time of the last word, and the clerk to ask next if that is too old.
    pub fn poll(
        &mut self,
        now: Instant,
        me: NodeId,
        clerks: &[NodeId],
        tape_lag: Duration,
    ) -> (Instant, Option<NodeId>) {
        self.answered_at.retain(|id, _| clerks.contains(id));
        let answered_at = |&id| if id == me { now } else { *self.answered_at.entry(id).or_default() };
        let mut times = Vec::from_iter(clerks.iter().map(answered_at));
        times.sort_unstable();
        let by_third = times.iter().rev().take(third_of(clerks.len())).next_back().copied();
        let heard_at = by_third.unwrap_or_default().max(now - tape_lag);
        let pause = if now < heard_at + Firms::NOTICE { ASK_AGAIN } else { RENEW_AFTER };
        self.asked_at.retain(|_, at| now < *at + pause);
        let is_due = |id: &NodeId| {
            *id != me && !self.asked_at.contains_key(id) && now >= self.answered_at[id] + RENEW_AFTER
        };
        // Members begin at different clerks, and each stops once it has enough answers.
        let (later, first) = clerks.split_at(me.index() % clerks.len().max(1));
        let next = first.iter().chain(later).copied().find(is_due).filter(|_| now >= heard_at + RENEW_AFTER);
        self.asked_at.extend(next.map(|id| (id, now)));
        (heard_at, next)
    }
}
