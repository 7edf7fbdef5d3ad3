//! The frames of a relayed batch, at its relays and receivers.

use evencast_types::{Instant, NodeId, Now};

use super::Core;
use crate::admission::Account;
use crate::admission::cost;
use crate::crypto::Suite;
use crate::relay::fanout::Fanout;
use crate::relay::spares::Reserve;
use crate::relay::supply::{Body, ask_for_spares};
use crate::relay::watch;
use crate::repair::Grounds;
use crate::store::Store;
use crate::stream::assembly::{Awaited, Unlocked};
use crate::stream::embargo::NAMED_AFTER;
use crate::wire::batch::Batch;
use crate::wire::{BodyKey, Frame, Head, Shard};

impl<S: Suite, L: Store> Core<S, L> {
    /// A shard to pass on, for a driver that has another thread seal and send those. What is not taken here comes from
    /// [`Self::poll_output`], a datagram at a time. Ask after queueing datagrams too.
    pub fn poll_fanout(&mut self) -> Option<Fanout<S>> {
        #[cfg(feature = "testbed")]
        if self.conduct.is_some() {
            return None;
        }
        let (peers, frames) = self.spares.passing.pop_front()?;
        let links = self.sessions.links(&self.context);
        let linked = peers.into_iter().filter(|peer| links[peer.index()].is_some());
        let to = linked.filter_map(|peer| Some((peer, self.sessions.take_counter(peer)?))).collect();
        Some(Fanout { from: self.context.me, frames, to, links })
    }

    pub fn has_fanout(&self) -> bool {
        !self.spares.passing.is_empty()
    }

    /// Leaves the shards that the driver has not taken to the outbox.
    pub(super) fn spill_fanouts(&mut self) {
        while let Some((peers, frames)) = self.spares.passing.pop_front() {
            self.context.send_frames(peers, &frames);
        }
    }

    pub(super) fn handle_shard(&mut self, arrived: Now, from: NodeId, shard: &Shard<'_>) {
        if !self.allows(arrived.mono, shard.publisher, Account::Timed) {
            return self.context.counters.dropped_over_rate += 1;
        }
        let batch = self.assembly.handle_shard(arrived.mono, from, shard);
        if let Some(batch) = &batch {
            self.supplies.handle_late_body(arrived.mono, shard.publisher, batch.header().end());
        }
        self.take_decoded(arrived, shard.publisher, batch);
    }

    pub(super) fn handle_key(&mut self, arrived: Now, publisher: NodeId, key: &BodyKey, has_relays: bool) {
        if !self.leave_locked(arrived, publisher, key, has_relays) {
            let unlocked = self.assembly.handle_key(arrived.mono, publisher, key);
            self.judge_supply(arrived.mono, Head { publisher, end: key.end }, &unlocked, has_relays);
            self.take_decoded(arrived, publisher, unlocked.batch());
        }
    }

    /// Asks for what a key has shown to be lacking.
    pub(super) fn judge_supply(&mut self, now: Instant, head: Head, unlocked: &Unlocked, has_relays: bool) {
        let publisher = head.publisher;
        let body = match unlocked {
            Unlocked::Whole { shortfall, .. } => Some(shortfall.map_or(Body::Whole, Body::WholeBySpares)),
            Unlocked::Short => Some(Body::Short),
            Unlocked::Idle => None,
        };
        // A node that has just started has no sessions with its relays yet. One that is swamped
        // cannot judge them, since the same flow swamps them, and a bypass would outlast it.
        if let Some(body) = body.filter(|_| has_relays && self.has_started && !self.backlog.holds(now)) {
            let requests = self.supplies.handle_key(now, publisher, head.end, body);
            if requests.bypass {
                self.ask_for_bypass(publisher);
                if matches!(body, Body::WholeBySpares(1..)) {
                    self.seek_insurance(now);
                }
            }
            if requests.spares && self.context.admission.has_plenty(now, publisher, Account::Relaying) {
                self.context.counters.spares_asked += 1;
                ask_for_spares(&mut self.context, publisher, self.spares.group(publisher));
            }
        }
        if self.supplies.asks_for_insurance(now, publisher) {
            self.context.send(publisher, &Frame::Insure {});
        }
        if body == Some(Body::Short) {
            self.chase_body(now, head);
        }
    }

    pub(super) fn take_decoded(&mut self, arrived: Now, publisher: NodeId, batch: Option<Batch>) {
        self.charge_decoding(arrived.mono, publisher, batch.as_ref());
        self.take_in(arrived, batch, publisher, true);
    }

    /// Decoding that gives no new batch is charged to its publisher. A key that only waits costs nothing, or
    /// relays that withheld a publisher's bodies could have its keys refused.
    pub(super) fn charge_decoding(&mut self, now: Instant, publisher: NodeId, batch: Option<&Batch>) {
        let decoded_bytes = self.assembly.take_decoded_bytes();
        if batch.is_none_or(|batch| self.streams.has(publisher, batch.header().end())) {
            self.charge(now, publisher, cost::of_idle_key(decoded_bytes));
        }
    }

    /// Has repair fetch the batch, unless its shards come first.
    fn chase_body(&mut self, now: Instant, head @ Head { publisher, .. }: Head) {
        self.context.counters.keys_without_body += 1;
        if !self.repair.is_claimed_by(publisher, publisher) {
            if !self.allows(now, publisher, Account::Relaying) {
                return;
            }
            self.charge(now, publisher, cost::of_chase(Account::Relaying));
        }
        self.handle_claim(now + NAMED_AFTER, publisher, head, Grounds::Fresh);
        self.repair.suspect_famine(publisher);
    }

    /// Shards are judged only once all that came in time have been read.
    pub(super) fn relays_timeout(&self) -> Instant {
        self.supplies.timeout().min(self.reserve_due())
    }

    fn reserve_due(&self) -> Instant {
        Some(self.spares.timeout())
            .filter(|&due| due != Instant::NEVER)
            .map_or(Instant::NEVER, |due| self.backlog.reaches(due))
    }

    pub(super) fn judge_relays(&mut self, now: Instant) {
        while self.reserve_due() <= now {
            let Some(reserve) = self.spares.take_reserve(now) else { continue };
            if self.may_be_short(now, &reserve) {
                self.spares.release(now, &mut self.context, reserve);
            }
        }
        while let Some(publisher) = self.supplies.poll_overdue(now) {
            self.ask_for_bypass(publisher);
            // A peer in no group has only lost a datagram.
            let is_in_group = |group: &[NodeId]| group.binary_search(&self.context.me).is_ok();
            if self.spares.group(publisher).is_some_and(is_in_group) {
                self.seek_insurance(now);
            }
        }
    }

    /// A publisher that cannot pay for the look has its spare passed on, so others' junk under its body costs it no reader.
    fn may_be_short(&mut self, now: Instant, reserve: &Reserve) -> bool {
        let can_pay = self.allows(now, reserve.publisher, Account::Judging);
        let shards = match self.assembly.awaited(reserve.publisher, reserve.body) {
            Awaited::Key(Some(shards)) if can_pay => shards,
            Awaited::Key(_) | Awaited::Shards => return true,
            Awaited::Nothing => return false,
        };
        let finding = watch::judge(reserve.watch, &reserve.prints, shards);
        let cost = cost::of_judging(shards.len(), finding.hashed_bytes);
        self.charge(now, reserve.publisher, cost);
        #[cfg(feature = "testbed")]
        {
            self.spares.hashed_bytes += finding.hashed_bytes;
        }
        finding.is_short
    }

    /// All that this node has hashed to judge spares.
    #[cfg(feature = "testbed")]
    pub fn bytes_hashed_for_spares(&self) -> usize {
        self.spares.hashed_bytes
    }

    /// Every peer is told, since one that has never used relays would hear too late in its first burst.
    fn seek_insurance(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.supplies.was_starved, true) {
            self.locality.announce_famine(now);
        }
    }

    /// A publisher that has restarted has forgotten who bypasses its relays.
    pub(super) fn renew_bypass(&mut self, publisher: NodeId) {
        if self.supplies.is_bypassed(publisher) {
            self.ask_for_bypass(publisher);
        }
    }

    fn ask_for_bypass(&mut self, publisher: NodeId) {
        self.context.counters.bypasses_asked += 1;
        self.context.send(publisher, &Frame::Bypass {});
    }
}
