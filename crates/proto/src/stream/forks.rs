//! The proof that is kept for each publisher: the gravest, then the latest.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};

use super::{Change, Streams};
use crate::context::Context;
use crate::crypto::Suite;
use crate::finality::Closure;
use crate::hooks::defence::Defence;
use crate::store::{Record, Store};
use crate::wire::fork::{Fork, ForkKind};

/// A proof of abandonment costs its publisher two signatures, and the venue a flood. An honest one makes one for
/// each lost disk. Anti-entropy brings the latest of any that are passed over.
const ABANDONMENT_COST: Duration = Duration::from_secs(2);
const ABANDONMENT_BURST: Duration = Duration::from_secs(6);

impl<L: Store> Streams<L> {
    pub fn forks(&self) -> &BTreeMap<NodeId, Fork> {
        &self.forks
    }

    /// A proof lapses with the key that signed it, since a thief could have made it. The tape's bar outlasts every key.
    pub(super) fn review_forks<S: Suite>(&mut self, roster: &Roster, old: Option<&Roster>) {
        let has_changed =
            |id: &NodeId, _: &mut Fork| old.is_none_or(|old| old.member(*id) != roster.member(*id));
        let mut changed: BTreeMap<_, _> = self.lapsed.extract_if(.., has_changed).collect();
        changed.extend(self.forks.extract_if(.., has_changed));
        for (id, fork) in changed {
            let is_barred = self.closure(id) == Some(Closure::Barred) || self.word(id).bars;
            let (holds, accuses) = (fork.is_signed::<S>(roster), fork.kind() == ForkKind::Equivocated);
            if let Some(barred) = self.barred.get_mut(id.index()) {
                *barred = is_barred || holds && accuses;
            }
            if holds || is_barred {
                self.forks.insert(id, fork);
            } else if accuses {
                self.lapsed.insert(id, fork);
            }
        }
    }

    /// Whether the publisher signed both batches, by a key that counts for this.
    pub fn is_real<S: Suite>(&self, roster: &Roster, fork: &Fork) -> bool {
        let id = fork.publisher();
        fork.is_signed::<S>(roster)
            || self.closure(id) == Some(Closure::Barred)
                && fork.kind() == ForkKind::Equivocated
                && fork.receipts().iter().all(|it| it.was_signed::<S>(roster))
    }

    /// The tape has barred the member.
    pub(super) fn bar(&mut self, publisher: NodeId) {
        self.barred[publisher.index()] = true;
        self.forks.extend(self.lapsed.remove_entry(&publisher));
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

    /// Keeps the proof that two genuine batches make, unless a key of theirs has ended.
    pub(super) fn record_rivals<S: Suite>(
        &mut self,
        now: Instant,
        context: &mut Context,
        fork: Option<Fork>,
    ) {
        if let Some(fork) =
            fork.filter(|it| self.outranks_known(it) && self.is_real::<S>(&context.roster, it))
        {
            self.record_fork(now, context, &fork);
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
            self.barred[publisher.index()] |= fork.kind() == ForkKind::Equivocated;
        }
    }
}
