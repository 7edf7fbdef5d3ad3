//! The turns of each writer that have been shown. A writer that changes nodes sends its open turns again. See
//! `journal/copies-of-an-order.md`.

use std::collections::{BTreeMap, BTreeSet};

use evencast_types::{NodeId, WriterName};
use serde::{Deserialize, Serialize};

use super::runs::Runs;
use crate::Order;
use crate::publisher::{RENEWAL, writers_mark};

/// What one firm's writers may cost, at one for each hole in their turns. Past it, the firm loses those that were heard
/// longest ago, and its lowest holes are closed. So only its own late copies can be misjudged.
pub const FIRM_BUDGET: usize = 4096;
const WRITER_COST: usize = 4;
/// So many of each firm's are kept, however old they are.
const KEPT_WRITERS: usize = 64;
/// A search for a firm's ended writers looks at every open copy.
const SWEEP_EVERY_S: u64 = 60;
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
    cost: usize,
    next_sweep_s: u64,
}

impl Firm {
    /// Changes a writer, which it may not have yet.
    fn change<T>(&mut self, key: WriterKey, change: impl FnOnce(&mut Shown) -> T) -> T {
        let shown = self.writers.entry(key).or_insert_with(|| {
            self.cost += WRITER_COST;
            Shown::default()
        });
        self.cost -= shown.cost();
        let outcome = change(shown);
        self.cost += shown.cost();
        self.keep_to_budget();
        outcome
    }

    /// It frees a quarter at once, so that an order pays little of the search.
    fn keep_to_budget(&mut self) {
        if self.cost > FIRM_BUDGET {
            self.shrink_to(FIRM_BUDGET * 3 / 4);
        }
    }

    /// Two thirds of `cost` may go to writers. Those that have the most holes lose them first.
    fn shrink_to(&mut self, cost: usize) {
        let mut by_age = Vec::from_iter(self.writers.iter().map(|(&key, it)| (it.heard, key)));
        by_age.sort_unstable();
        for (_, key) in by_age.iter().rev().skip(cost * 2 / 3 / WRITER_COST) {
            self.writers.remove(key);
        }
        let room = cost - WRITER_COST * self.writers.len();
        let mut lists =
            Vec::from_iter(self.writers.values_mut().flat_map(|it| [&mut it.turns, &mut it.confirmed]));
        let mut most = room;
        while lists.iter().map(|it| it.holes().min(most)).sum::<usize>() > room {
            most = most * 3 / 4;
        }
        for list in &mut lists {
            list.keep_holes(most);
        }
        self.count();
    }

    fn count(&mut self) {
        self.cost = self.writers.values().map(Shown::cost).sum();
    }
}

#[derive(Clone, Debug, Default)]
struct Shown {
    turns: Runs,
    /// Those that have a copy on the tape.
    confirmed: Runs,
    /// The second and the publisher of its last order.
    heard: Option<(u64, NodeId)>,
}

impl Shown {
    fn cost(&self) -> usize {
        WRITER_COST + self.turns.holes() + self.confirmed.holes()
    }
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
        // All of a writer's orders that count have been shown by the time it is forgotten.
        let is_forgotten = self.forgotten.get(&firm).is_some_and(|it| number <= it.0 && second < it.1);
        self.firms.entry(firm).or_default().change(key, |shown| {
            let is_repeat = shown.turns.contains(turn) || is_forgotten || was_saved;
            shown.turns.add((turn, turn));
            shown.heard = Some((shown.heard.map_or(second, |it| it.0.max(second)), publisher));
            is_repeat
        })
    }

    /// Forgets the writers of `key`'s firm that ended long before `second`, but for those that are `needed`. Call it
    /// only if the subscriber has had all that the tape has. The publisher has no say in `arrived_s`.
    pub fn forget(
        &mut self,
        key: WriterKey,
        (second, arrived_s): (u64, u64),
        needed: impl Iterator<Item = WriterKey>,
    ) {
        let firm = self.firms.entry(key.0).or_default();
        let spare = firm.writers.len().saturating_sub(KEPT_WRITERS);
        if spare == 0 || arrived_s < firm.next_sweep_s {
            return;
        }
        firm.next_sweep_s = arrived_s + SWEEP_EVERY_S;
        let before_s = second.saturating_sub(FORGET_AFTER_S);
        let needed = BTreeSet::from_iter(needed.filter(|it| it.0 == key.0));
        let has_ended =
            |key: &_, it: &mut Shown| it.heard.is_none_or(|it| it.0 < before_s) && !needed.contains(key);
        if let Some((WriterKey(_, number, ..), _)) = firm.writers.extract_if(.., has_ended).take(spare).last()
        {
            let forgotten = self.forgotten.entry(key.0).or_default();
            *forgotten = (forgotten.0.max(number), forgotten.1.max(before_s + COPIES_APART_S));
            firm.count();
        }
    }

    pub fn confirm(&mut self, key: WriterKey, turns: (u64, u64)) {
        if let Some(firm) = self.firms.get_mut(&key.0).filter(|it| it.writers.contains_key(&key)) {
            firm.change(key, |shown| shown.confirmed.add(turns));
        }
    }

    pub fn is_confirmed(&self, key: WriterKey, turns: (u64, u64)) -> bool {
        self.get(key).is_some_and(|it| it.confirmed.covers(turns))
    }

    /// The runs of its turns that have a copy on the tape.
    pub fn confirmed(&self, key: WriterKey) -> &[(u64, u64)] {
        self.get(key).map_or(&[], |it| it.confirmed.touching((0, u64::MAX)))
    }

    /// How much of its budget each firm has used.
    pub fn costs(&self) -> impl Iterator<Item = (NodeId, usize)> {
        self.firms.iter().map(|(&id, firm)| (id, firm.cost))
    }

    /// Gives what the firm costs then.
    pub fn halve(&mut self, id: NodeId) -> usize {
        let Some(firm) = self.firms.get_mut(&id) else { return 0 };
        firm.shrink_to(firm.cost / 2);
        firm.cost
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
            let mut firm = Firm { writers: writers.into_iter().map(load).collect(), ..Firm::default() };
            firm.count();
            firm.keep_to_budget();
            (id, firm)
        });
        Self { firms: firms.collect(), forgotten }
    }
}
