//! The turns of each writer that have been shown. A writer that changes nodes sends its open turns again. See
//! `journal/copies-of-an-order.md`.

use std::collections::{BTreeMap, BTreeSet};

use evencast_types::{NodeId, WriterName};
use serde::{Deserialize, Serialize};

use super::runs::Runs;
use crate::Order;
use crate::publisher::{RENEWAL, writers_mark};

/// So many of each firm's are kept, however old they are.
const KEPT_WRITERS: usize = 64;
/// Only a firm that means to fill its readers' memory opens so many within [`FORGET_AFTER_S`].
const MAX_WRITERS: usize = 1 << 16;
/// Ten times the longest lease.
const FORGET_AFTER_S: u64 = 600;
/// No node takes an order after its timeout, so the instants of its copies are closer than this.
const COPIES_APART_S: u64 = 120;

/// The firm under which it was first shown, and its number, name and mark. The last three are signed with each order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterKey(NodeId, u64, WriterName, u32);

impl WriterKey {
    pub fn unmarked(self) -> Self {
        Self(self.0, self.1, self.2, 0)
    }
}

/// By firm, so that no stranger can have a writer's order taken for a repeat.
#[derive(Clone, Debug, Default)]
pub struct ShownTurns {
    firms: BTreeMap<NodeId, Firm>,
    /// By firm, the highest number of a forgotten writer, and a second before which all copies of their orders are.
    pub forgotten: BTreeMap<NodeId, (u64, u64)>,
}

#[derive(Clone, Debug, Default)]
struct Firm {
    writers: BTreeMap<WriterKey, Shown>,
    swept_s: u64,
}

#[derive(Clone, Debug, Default)]
struct Shown {
    turns: Runs,
    /// Those that have a copy on the tape.
    confirmed: Runs,
    /// The second and the publisher of its last order.
    heard: Option<(u64, NodeId)>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedWriter {
    name: WriterName,
    number: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mark: Option<u32>,
    turns: Runs,
    /// None if it is the same as `turns`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    confirmed: Option<Runs>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    heard: Option<(u64, NodeId)>,
}

impl ShownTurns {
    /// None for a stale order that is sent again without its bytes, since its first copy may yet count.
    pub fn writer_of(&self, order: &Order, name: WriterName, number: u64) -> Option<WriterKey> {
        let firms = || order.firm.into_iter().chain(order.other_firms.iter().copied());
        let is_here = |it: &Shown| it.heard.is_some_and(|(_, publisher)| publisher == order.publisher);
        if order.bytes.is_empty() {
            // A renewal has no mark. It is noted only so that it leaves no hole.
            let namesakes = firms().filter(|_| order.id == RENEWAL).filter_map(|firm| {
                let keys = WriterKey(firm, number, name, 0)..=WriterKey(firm, number, name, u32::MAX);
                Some(self.firms.get(&firm)?.writers.range(keys).take(KEPT_WRITERS))
            });
            return Some(
                *namesakes.flatten().filter(|it| is_here(it.1)).max_by_key(|it| (it.1.heard, it.0))?.0,
            );
        }
        let keys = || firms().map(|firm| WriterKey(firm, number, name, writers_mark(order.id).unwrap_or(0)));
        let known = keys().filter_map(|key| Some((key, self.get(key)?))).min_by_key(|it| !is_here(it.1));
        known.map(|it| it.0).or(keys().next())
    }

    /// True if the turn has been shown before.
    pub fn note(&mut self, key: WriterKey, turn: u64, (second, publisher): (u64, NodeId)) -> bool {
        let WriterKey(firm, number, name, _) = key;
        // A cursor of 0.4.0 has each writer's turns without its mark.
        let unmarked = self.get(WriterKey(firm, number, name, 0));
        let was_saved = unmarked.is_some_and(|it| it.heard.is_none() && it.turns.contains(turn));
        let writers = &mut self.firms.entry(firm).or_default().writers;
        let shown = writers.entry(key).or_default();
        // All of a writer's orders that count have been shown by the time it is forgotten.
        let is_forgotten = self.forgotten.get(&firm).is_some_and(|it| number <= it.0 && second < it.1);
        let is_repeat = shown.turns.contains(turn) || is_forgotten || was_saved;
        shown.turns.add((turn, turn));
        shown.heard = Some((shown.heard.map_or(second, |it| it.0.max(second)), publisher));
        if writers.len() > MAX_WRITERS {
            writers.pop_first();
        }
        is_repeat
    }

    /// Forgets the writers of `key`'s firm that ended long before `second`, but for those that are `needed`. Call it
    /// only if the subscriber has had all that the tape has.
    pub fn forget(&mut self, key: WriterKey, second: u64, needed: impl FnOnce() -> BTreeSet<WriterKey>) {
        let firm = self.firms.entry(key.0).or_default();
        let spare = firm.writers.len().saturating_sub(KEPT_WRITERS);
        if spare == 0 || second <= firm.swept_s {
            return;
        }
        firm.swept_s = second;
        let (before_s, needed) = (second.saturating_sub(FORGET_AFTER_S), needed());
        let has_ended =
            |key: &_, it: &mut Shown| it.heard.is_none_or(|it| it.0 < before_s) && !needed.contains(key);
        if let Some((WriterKey(_, number, ..), _)) = firm.writers.extract_if(.., has_ended).take(spare).last()
        {
            let forgotten = self.forgotten.entry(key.0).or_default();
            *forgotten = (forgotten.0.max(number), forgotten.1.max(before_s + COPIES_APART_S));
        }
    }

    pub fn confirm(&mut self, key: WriterKey, turns: (u64, u64)) {
        if let Some(shown) = self.firms.get_mut(&key.0).and_then(|it| it.writers.get_mut(&key)) {
            shown.confirmed.add(turns);
        }
    }

    pub fn is_confirmed(&self, key: WriterKey, turn: u64) -> bool {
        self.get(key).is_some_and(|it| it.confirmed.contains(turn))
    }

    fn get(&self, key: WriterKey) -> Option<&Shown> {
        self.firms.get(&key.0)?.writers.get(&key)
    }

    pub fn save(&self) -> BTreeMap<NodeId, Vec<SavedWriter>> {
        let save = |(&WriterKey(_, number, name, mark), it): (_, &Shown)| SavedWriter {
            name,
            number,
            mark: Some(mark).filter(|&it| it > 0),
            turns: it.turns.clone(),
            confirmed: (it.confirmed != it.turns).then(|| it.confirmed.clone()),
            heard: it.heard,
        };
        self.firms.iter().map(|(&id, firm)| (id, firm.writers.iter().map(save).collect())).collect()
    }

    pub fn load(saved: BTreeMap<NodeId, Vec<SavedWriter>>, forgotten: BTreeMap<NodeId, (u64, u64)>) -> Self {
        let firms = saved.into_iter().map(|(id, writers)| {
            let load = |SavedWriter { name, number, mark, turns, confirmed, heard }| {
                let confirmed = confirmed.unwrap_or_else(|| turns.clone());
                (WriterKey(id, number, name, mark.unwrap_or(0)), Shown { turns, confirmed, heard })
            };
            (id, Firm { writers: writers.into_iter().map(load).collect(), swept_s: 0 })
        });
        Self { firms: firms.collect(), forgotten }
    }
}
