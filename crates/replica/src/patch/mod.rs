//! Fetches just those batches of an entry that the stream lacks, or has in another version. See `journal/patches.md`.
//!
//! A brief has no hashes, so it cannot show which they are. The member sends a **print** of each of its batches to the
//! peer that gave the brief, and is told the hashes of those that differ. It then fetches these **patches** from any
//! members, who pass on what they have fetched. Nothing here is believed until the brief expands to its certificate.

mod comparison;
mod giver;
mod layout;
mod swarm;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use evencast_batch::Suite;
use evencast_tape::{Ledger, Rejection};
use evencast_types::{Instant, NodeId, Roster};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::follower::Follower;
use crate::note::PatchNote;
use crate::vetting::{Signers, VettedBrief};
use crate::{Entry, Outbox, Stream};
use comparison::Comparison;
pub(crate) use giver::Giver;
use swarm::Swarm;

/// Forks come in series, so later briefs are compared as they come, for this long after one has needed it.
const WARY_FOR: Duration = Duration::from_secs(1);
/// Beyond two round trips, how long a peer keeps its turn while nothing comes.
const SILENCE: Duration = Duration::from_millis(100);
/// A false peer can always make something come, so one entry has the same peer for no longer than this.
const LONGEST_TURN: Duration = Duration::from_millis(1500);
/// The whole entry is fetched once nothing has come for this long. A peer of release 0.5.0 does not answer.
const PATIENCE: Duration = Duration::from_secs(1);
const LONGEST_NEED: Duration = Duration::from_secs(8);

/// The next entry cannot do without patches.
struct Need {
    since: Instant,
    /// When the present peer's turn began, and when anything last came.
    turn_from: Instant,
    gained_at: Instant,
    /// Those whose turn has ended.
    failed: Vec<NodeId>,
}

pub(crate) struct Patcher {
    need: Option<Need>,
    wary_until: Instant,
    comparison: Option<Comparison>,
    swarm: Swarm,
    rng: ChaCha8Rng,
}

impl Patcher {
    pub fn new(seed: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        rng.set_stream(u64::MAX);
        Self { need: None, wary_until: Instant::ZERO, comparison: None, swarm: Swarm::default(), rng }
    }

    /// The next entry needs patches. False once they are not likely to come.
    pub fn need(&mut self, now: Instant) -> bool {
        // It may have halted at a brief of which the stream now has more.
        self.comparison.take_if(|it| self.need.is_none() && !it.has_briefs());
        let blank = Need { since: now, turn_from: now, gained_at: now, failed: Vec::new() };
        let need = self.need.get_or_insert(blank);
        now < need.gained_at + PATIENCE && now < need.since + LONGEST_NEED
    }

    pub fn is_busy(&self) -> bool {
        self.comparison.as_ref().is_some_and(Comparison::has_briefs)
    }

    /// The tape now ends before block `next`.
    pub fn handle_move(&mut self, next: u64) {
        self.need = None;
        self.comparison.take_if(|it| !it.move_to(next));
        self.swarm.forget_before(next);
    }

    /// An answer from a peer.
    pub fn handle_note<S: Suite>(
        &mut self,
        now: Instant,
        from: NodeId,
        note: PatchNote<'_>,
        roster: &Roster,
    ) {
        let Some(comparison) = &mut self.comparison else { return };
        let has_gained = match note {
            PatchNote::Differing { block, places, marks } if from == comparison.peer.id => {
                // A second opinion of the same peer is no reason to wait on.
                comparison.handle_marks(block, places.0..places.1, marks)
                    && self.need.as_ref().is_none_or(|it| !it.failed.contains(&from))
            }
            PatchNote::Batches { ask, total, offset, bytes } => {
                self.swarm.handle_piece(from, ask, (total, offset), bytes);
                self.swarm.collect::<S>(now, &mut comparison.wants, roster)
            }
            _ => false,
        };
        if let Some(need) = self.need.as_mut().filter(|_| has_gained) {
            need.gained_at = now;
        }
    }

    /// The entry that follows `ledger`, once its patches have come, with its brief and who gave that.
    pub fn take(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        stream: &impl Stream,
    ) -> Option<(Entry, Arc<VettedBrief>, NodeId)> {
        let comparison = self.comparison.as_ref()?;
        let (brief, peer) = (comparison.ready(ledger.blocks())?, comparison.peer.id);
        let patches = comparison.patches(brief.signed.tip().blocks, &self.swarm);
        let decoded = brief.decode();
        let batch_ending = |publisher, end| match patches.get(&(publisher, end)) {
            Some(&patch) => Some(Cow::Borrowed(patch)),
            None => stream.batch_ending(publisher, end),
        };
        let Some(entry) = decoded.as_ref().and_then(|it| Entry::from_brief(it, ledger, batch_ending)) else {
            // The peer has lied, or two prints were the same by chance.
            self.need.iter_mut().for_each(|it| it.failed.push(peer));
            (self.comparison, self.wary_until) = (None, Instant::ZERO);
            return None;
        };
        if !patches.is_empty() {
            self.wary_until = now + WARY_FOR;
        }
        Some((entry, brief, peer))
    }

    /// Asks for what is due. `offers` are the peers whose briefs of the next entry have not expanded. It fails with a peer
    /// that has given a false certificate.
    pub fn advance<S: Suite>(
        &mut self,
        now: Instant,
        (offers, follower): (&[NodeId], &mut Follower),
        (ledger, signers): (&Ledger, Signers<'_>),
        stream: &impl Stream,
        out: &mut Outbox,
    ) -> Result<(), (NodeId, Rejection)> {
        if self.need.is_none() && now >= self.wary_until {
            self.comparison = None;
            return Ok(());
        }
        if let Some(&peer) = self.next_peer(now, offers).and_then(|id| follower.peer(id)) {
            self.need.iter_mut().for_each(|it| it.turn_from = now);
            self.comparison = Some(Comparison::new(peer, ledger.blocks(), self.rng.random()));
        }
        let Some(comparison) = &mut self.comparison else { return Ok(()) };
        if let Err(why) = comparison.extend::<S>(follower, (ledger, signers), stream) {
            return Err((self.comparison.take().expect("it has just been used").peer.id, why));
        }
        comparison.ask(now, out);
        if self.swarm.collect::<S>(now, &mut comparison.wants, signers.roster) {
            self.need.iter_mut().for_each(|it| it.gained_at = now);
        }
        let sources = (comparison.peer, follower.peers());
        self.swarm.ask(now, &mut comparison.wants, sources, stream, &mut self.rng, out);
        Ok(())
    }

    /// Whom to begin a comparison with, if anybody.
    fn next_peer(&mut self, now: Instant, offers: &[NodeId]) -> Option<NodeId> {
        let present = self.comparison.as_ref().filter(|it| it.has_briefs() || offers.contains(&it.peer.id));
        let Some(need) = &mut self.need else { return offers.first().copied().filter(|_| present.is_none()) };
        let is_fresh = |id: &NodeId| !need.failed.contains(id) && present.is_none_or(|it| it.peer.id != *id);
        let fresh = offers.iter().copied().find(is_fresh);
        let Some(Comparison { peer, .. }) = present else {
            let rest = SILENCE * u32::from(!need.failed.is_empty());
            return fresh.or(offers.first().copied().filter(|_| now >= need.turn_from + rest));
        };
        let silent_at = need.gained_at.max(need.turn_from) + 2 * peer.round_trip + SILENCE;
        let next = fresh.filter(|_| now >= silent_at.min(need.turn_from + LONGEST_TURN))?;
        need.failed.push(peer.id);
        Some(next)
    }

    /// What this member has fetched for a block that it has yet to append.
    pub fn fetched(&self) -> &swarm::Fetched {
        &self.swarm.fetched
    }
}
