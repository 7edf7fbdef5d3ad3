//! What a subscriber is told with a writer's order, so that it knows the order's other copies: the publisher's firm at
//! the time. See `journal/copies-of-an-order.md`.

use std::sync::{Arc, Mutex};

use arc_swap::ArcSwap;
use evencast_client::{Event, writers_mark};
use evencast_replica::ReadError;
use evencast_types::{Act, Firms, NodeId, Roster, WallTime};
use rustc_hash::FxHashMap;

use crate::blocks::Blocks;
use crate::shared::lock;

const MOST_CACHED: usize = 1 << 16;

/// Which roster was in force in one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sample {
    block: u64,
    end: WallTime,
    roster: u32,
}

/// A publisher, and the first and last of some rosters.
type Span = (NodeId, u32, u32);

pub struct WriterFacts {
    roster: Arc<ArcSwap<Roster>>,
    /// In order of block. Wherever a firm changed, it has the blocks on both sides, if the tape had them.
    samples: ArcSwap<Vec<Sample>>,
    aliases: Mutex<FxHashMap<Span, Vec<NodeId>>>,
}

impl WriterFacts {
    pub fn new(roster: Arc<ArcSwap<Roster>>) -> Self {
        Self { roster, samples: ArcSwap::default(), aliases: Mutex::default() }
    }

    /// Finds the blocks at which firms changed, by halving. While no change is unplaced, it reads nothing.
    pub fn follow(&self, tape: &impl Blocks) {
        let (roster, known) = (self.roster.load(), self.samples.load());
        let firms = roster.firms();
        let (earliest, latest) =
            (known.first().map_or(0, |it| it.roster), known.last().map_or(0, |it| it.roster));
        // A node with a new disk fetches the earlier blocks last.
        let has_earlier =
            known.first().is_some_and(|it| tape.start() < it.block) && firms.change_between(0, earliest);
        if tape.end() == 0 || !has_earlier && !firms.change_between(latest, roster.number()) {
            return;
        }
        let mut samples = Vec::clone(&known);
        let ends = [(has_earlier || known.is_empty()).then(|| tape.start()), Some(tape.end() - 1)];
        samples.extend(ends.into_iter().flatten().filter_map(|block| sample(tape, block)));
        samples.sort_by_key(|it| it.block);
        self.samples.store(Arc::new(refined(samples, firms, tape)));
    }

    /// Whether one writer, which opened in that block, may have written through both nodes.
    pub fn have_shared_a_firm(&self, [one, other]: [NodeId; 2], since: u64) -> bool {
        let roster = self.roster.load();
        let first = roster_in(&self.samples.load(), since).min(roster.number());
        (first..=roster.number()).any(|it| roster.firms().of(one, it) == roster.firms().of(other, it))
    }

    /// Fills in a writer's order.
    pub fn complete(&self, mut event: Event) -> Event {
        let Event::Order(order) = &mut event else { return event };
        let Some(tag) = order.conditions.writer else { return event };
        let (roster, samples) = (self.roster.load(), self.samples.load());
        let at_instant = samples.iter().rfind(|it| it.end <= order.instant).or(samples.first());
        let then = at_instant.map_or(roster.number(), |it| it.roster.min(roster.number()));
        let firm = *order.firm.insert(roster.firms().of(order.publisher, then));
        if let Act::Write { number, .. } = tag.act {
            let first = roster_in(&samples, number).min(then);
            // Only a mark tells two writers apart whose firms have since become one.
            let last = if writers_mark(order.id).is_some() { roster.number() } else { then };
            if roster.firms().change_between(first, last) {
                let mut aliases = lock(&self.aliases);
                if aliases.len() >= MOST_CACHED {
                    aliases.clear();
                }
                let find = || roster.firms().aliases(order.publisher, first, last);
                let all = aliases.entry((order.publisher, first, last)).or_insert_with(find);
                order.other_firms.extend(all.iter().filter(|&&it| it != firm));
            }
        }
        event
    }
}

/// The roster in force in that block, or an earlier one.
fn roster_in(samples: &[Sample], block: u64) -> u32 {
    samples.iter().rfind(|it| it.block <= block).map_or(0, |it| it.roster)
}

/// Of that block, or of the first after it that the tape still has.
fn sample(tape: &impl Blocks, number: u64) -> Option<Sample> {
    match tape.entry(number) {
        Err(ReadError::TooOld { first }) if first > number => sample(tape, first),
        entry => {
            let block = entry.ok()?.certified.blocks.into_iter().find(|it| it.number == number)?;
            Some(Sample { block: number, end: block.end, roster: block.roster.number })
        }
    }
}

/// Adds the samples that narrow each change down, and drops those that are beside none.
fn refined(mut samples: Vec<Sample>, firms: &Firms, tape: &impl Blocks) -> Vec<Sample> {
    let mut at = 0;
    while let Some(&[low, high]) = samples.get(at..at + 2) {
        let has_change = firms.change_between(low.roster, high.roster);
        let middle =
            (has_change && low.block + 1 < high.block).then(|| sample(tape, low.block.midpoint(high.block)));
        if let Some(middle) = middle.flatten().filter(|it| it.block < high.block) {
            samples.insert(at + 1, middle);
        } else if at > 0 && !firms.change_between(samples[at - 1].roster, high.roster) {
            samples.remove(at);
        } else {
            at += 1;
        }
    }
    samples
}

#[cfg(test)]
mod tests {
    use evencast_client::Order;
    use evencast_proto::batch::{Batch, Draft, Header, Place};
    use evencast_proto::{Production, SecretKey};
    use evencast_types::{Arrival, Conditions, OrderId, Sequence, WriterTag};

    use super::*;
    use crate::blocks::stand_in::{Tape, roster};

    const MARKED: u128 = 7 << 40 | 0x13_ec1d_7412;

    fn batch(publisher: u16, id: u128, number: u64, at: u64) -> Batch {
        let (mut draft, act) = (Draft::default(), Act::Write { number, turn: 1 });
        let writer = Some(WriterTag { name: "m".parse().unwrap(), act });
        draft.push_with(OrderId(id), b"buy", &Conditions { expires: None, writer });
        let (publisher, previous, instant) = (NodeId(publisher), Place::default(), WallTime::from_nanos(at));
        let header = Header { publisher, previous, first: Sequence::ZERO, count: 0, instant };
        draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test")
    }

    fn shown(facts: &WriterFacts, batch: &Batch) -> Order {
        let order = crate::feed::orders(batch, WallTime::ZERO, Arrival::Replayed).next().unwrap();
        let Event::Order(order) = facts.complete(Event::Order(order)) else { unreachable!() };
        order
    }

    #[test]
    fn an_order_has_the_firm_of_its_time_and_names_the_others_that_its_writer_may_have_gone_by() {
        // Nodes 1 and 2 become a firm at block 100, and node 3 takes node 2's place at block 200.
        let (mut firms, tape) = (Firms::default(), Tape::default());
        firms.name(1, &[NodeId(1), NodeId(2)]);
        firms.name(2, &[NodeId(1), NodeId(3)]);
        (0..300).for_each(|block| tape.push(WallTime::from_nanos(block), block as u32 / 100, &[]));
        let roster = roster().with_firms(firms).with_history(2, Vec::new());
        let facts = WriterFacts::new(Arc::new(ArcSwap::from_pointee(roster)));
        for first in [250, 0, 290] {
            tape.first.set(first);
            facts.follow(&&tape);
        }
        for (id, opened, at, firm, others) in [
            (1, 50, 99, 2, &[][..]),
            (MARKED, 50, 99, 2, &[1]),
            (1, 100, 100, 1, &[]),
            (1, 150, 200, 2, &[1]),
            (MARKED, 200, 250, 2, &[]),
        ] {
            let order = shown(&facts, &batch(2, id, opened, at));
            assert_eq!(order.firm, Some(NodeId(firm)), "{at}");
            assert_eq!(Vec::from_iter(order.other_firms.iter().map(|it| it.0)), others, "{at}");
        }
    }
}
