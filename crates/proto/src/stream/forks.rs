//! The proof that is kept for each publisher: the gravest, then the latest.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};

use super::{Change, Streams};
use crate::context::Context;
use crate::crypto::Suite;
use crate::hooks::defence::Defence;
use crate::store::{Record, Store, Word};
use crate::wire::batch::{Batch, Receipt};
use crate::wire::fork::{Fork, ForkKind};

/// A proof of abandonment costs its publisher two signatures, and the venue a flood. An honest one makes one for
/// each lost disk. Anti-entropy brings the latest of any that are passed over.
const ABANDONMENT_COST: Duration = Duration::from_secs(2);
const ABANDONMENT_BURST: Duration = Duration::from_secs(6);
const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(300);

impl<L: Store> Streams<L> {
    pub fn forks(&self) -> &BTreeMap<NodeId, Fork> {
        &self.forks
    }

    /// A bar is the member's, and outlasts its keys. A proof of abandonment lapses with the key that signed it,
    /// since no peer could check it. So does an inherited proof, because a new key lifted a bar in earlier releases.
    pub(super) fn review_forks<S: Suite>(&mut self, roster: &Roster, old: Option<&Roster>) {
        self.inherited.retain(|_, fork| fork.is_signed::<S>(roster));
        let mut forks = std::mem::take(&mut self.forks);
        forks.retain(|&id, fork| {
            let bars = self.word(id).bars;
            if bars && id.index() < self.streams.len() {
                self.bar(id);
            }
            bars || roster.member(id).is_some_and(|member| {
                old.and_then(|old| old.member(id)) == Some(member) || fork.is_signed::<S>(roster)
            })
        });
        self.forks = forks;
    }

    /// Whether it is not yet known if `publisher` is barred.
    pub fn is_suspended(&self, publisher: NodeId) -> bool {
        self.inherited.contains_key(&publisher)
    }

    /// The roster is the venue's, so the inherited proofs that are left are under present keys.
    pub fn enforce_inherited_proofs(&mut self) {
        while let Some((publisher, fork)) = self.inherited.pop_first() {
            self.forks.insert(publisher, fork);
            self.bar(publisher);
        }
    }

    /// The key in the proof has ended, and the venue did not bar the member while it held.
    pub fn lift_bar(&mut self, publisher: NodeId) {
        let stream = &mut self.streams[publisher.index()];
        (stream.barred, stream.is_final) = (false, false);
        self.forks.remove(&publisher);
        self.give_word(Word { bars: false, is_final: false, ..self.word(publisher) });
    }

    /// Nothing more of the chain could be taken. A barred member's may stay split for good, so it is tried ever more rarely.
    pub fn rest_if_barred(&mut self, now: Instant, publisher: NodeId) {
        if !self.is_barred(publisher) {
            return;
        }
        self.forget_waiting(publisher);
        let (rest, until) = self.rests.entry(publisher).or_default();
        if now >= *until {
            *rest = (2 * *rest).clamp(SHORTEST_REST, LONGEST_REST);
            *until = now + *rest;
        }
    }

    pub fn is_resting(&self, now: Instant, publisher: NodeId) -> bool {
        self.is_barred(publisher) && self.rests.get(&publisher).is_some_and(|&(_, until)| now < until)
    }

    fn bar(&mut self, publisher: NodeId) {
        self.streams[publisher.index()].barred = true;
        self.give_word(Word { bars: true, ..self.word(publisher) });
        self.forget_rivals(publisher);
    }

    fn outranks_known(&self, fork: &Fork) -> bool {
        self.defences.has(Defence::ForkProof)
            && self.forks.get(&fork.publisher()).is_none_or(|known| known.kind() < fork.kind())
    }

    /// Whether `fork` is worth checking, logging and passing on.
    pub fn is_news(&self, now: Instant, fork: &Fork) -> bool {
        let pace = self.abandonments.get(&fork.publisher());
        self.outranks_known(fork)
            && (fork.kind() == ForkKind::Equivocated
                || pace.is_none_or(|it| it.allows(now, ABANDONMENT_BURST)))
    }

    /// Bars the publisher if `fork` proves that it has equivocated.
    pub fn record_equivocation<S: Suite>(&mut self, now: Instant, context: &mut Context, fork: &Fork) {
        if fork.kind() == ForkKind::Equivocated && fork.is_signed::<S>(&context.roster) {
            self.record_fork(now, context, fork);
        }
    }

    /// An opening that the chain has left may have taken the numbers which `batch` now comes to.
    pub(super) fn check_against_left<S: Suite>(
        &mut self,
        now: Instant,
        context: &mut Context,
        batch: &Batch,
    ) {
        let header = batch.header();
        let opening = self.left.get(&header.publisher).copied();
        let is_reached =
            |it: &Receipt| header.previous.end < it.header.end() && it.header.first <= header.end();
        if let Some(fork) = opening.filter(is_reached).and_then(|it| Fork::between(it, batch.receipt()))
            && !self.is_barred(header.publisher)
        {
            self.record_equivocation::<S>(now, context, &fork);
        }
    }

    /// Takes in a fork that is known to be real.
    pub fn record_fork(&mut self, now: Instant, context: &mut Context, fork: &Fork) {
        let publisher = fork.publisher();
        if self.is_news(now, fork) {
            self.abandonments.entry(publisher).or_default().charge(now, ABANDONMENT_COST);
            self.append(Record::Fork { fork: Box::new(fork.clone()), rewind_to: None });
            context.counters.forks += 1;
            self.changes.push(Change::Forked { publisher });
        }
        if self.outranks_known(fork) {
            self.forks.insert(publisher, fork.clone());
            if fork.kind() == ForkKind::Equivocated {
                self.bar(publisher);
            }
        }
    }
}
