//! A writer's order can have a copy at each of its firm's nodes. All but the first that is shown are repeats, and the
//! order is withdrawn only when its last copy is. See `journal/copies-of-an-order.md`.

use std::collections::BTreeMap;

use evencast_types::{Act, Arrival, NodeId, WriterTag};

use super::pieces::{Piece, Pieces};
use super::recent::MAX_UNCONFIRMED;
use super::runs::Runs;
use super::turns::{FIRM_BUDGET, ShownTurns, WriterKey};
use crate::{Event, Order};

/// How often one abandonment may split pieces. A firm's holes, on both sides of a failover, need no more.
const MOST_SPLITS: usize = 2 * FIRM_BUDGET;
/// The pieces that one publisher may have superseded, once an abandonment has split them.
pub const MOST_SUPERSEDED: usize = FIRM_BUDGET + MOST_SPLITS;

pub type ByPublisher = BTreeMap<NodeId, Pieces>;

#[derive(Clone, Debug, Default)]
pub struct Copies {
    pub shown: ShownTurns,
    /// The copies that may yet be abandoned.
    pub unconfirmed: ByPublisher,
    /// Those that were abandoned while another stood, until one is confirmed. The program has not undone them.
    pub superseded: ByPublisher,
    /// The node has all that the tape has.
    pub is_node_level: bool,
}

impl Copies {
    /// True if another copy of the order has been shown.
    pub fn note(&mut self, order: &Order) -> bool {
        let Some(WriterTag { name, act: Act::Write { number, turn } }) = order.conditions.writer else {
            return false;
        };
        let Order { publisher, sequence, .. } = *order;
        let mut is_repeat = false;
        if let Some(writer) = self.shown.writer_of(order, name, number) {
            let second = second_of(order);
            is_repeat = self.shown.note(writer, turn, (second, publisher)) && !order.is_blank();
            let piece = Piece { from: sequence, to: sequence.saturating_add(1), turn, writer };
            self.unconfirmed.entry(publisher).or_default().push(piece);
            if self.is_node_level && order.arrival != Arrival::Replayed {
                let lists = self.unconfirmed.values().chain(self.superseded.values());
                let needed = lists.flat_map(Pieces::iter).map(|it| it.writer);
                self.shown.forget(writer, (second, order.arrived.as_nanos() / 1_000_000_000), needed);
            }
        }
        self.confirm(publisher, sequence.saturating_sub(MAX_UNCONFIRMED as u64));
        is_repeat
    }

    /// The publisher's orders below `end` can no longer be abandoned.
    pub fn confirm(&mut self, publisher: NodeId, end: u64) {
        let Some(pieces) = self.unconfirmed.get_mut(&publisher) else { return };
        while let Some(piece) = pieces.pop_below(end) {
            self.shown.confirm(piece.writer, piece.turns());
        }
        if pieces.is_empty() {
            self.unconfirmed.remove(&publisher);
        }
    }

    /// What a program is told of an abandonment: which of those orders are superseded, and which are withdrawn. The
    /// highest come first, so that each event steps the position back to its own start.
    pub fn divide(&self, publisher: NodeId, from: u64, to: u64) -> Vec<Event> {
        let lost = self.unconfirmed.get(&publisher).into_iter().flat_map(|it| it.between(from, u64::MAX));
        let end_of = |of: NodeId| if of == publisher { from } else { u64::MAX };
        let left = self.unconfirmed.iter().flat_map(|(&of, pieces)| pieces.between(0, end_of(of)));
        let (mut events, mut end) = (Vec::new(), to);
        for (from, to) in self.standing(lost.clone(), left).numbers(lost, true).into_iter().rev() {
            events.extend((to < end).then_some(Event::Abandoned { publisher, from: to, to: end }));
            events.push(Event::Superseded { publisher, from, to });
            end = from;
        }
        if from < end || events.is_empty() {
            events.push(Event::Abandoned { publisher, from, to: end });
        }
        events
    }

    pub fn supersede(&mut self, publisher: NodeId, from: u64) {
        let mut lost = take(&mut self.unconfirmed, publisher, from, u64::MAX);
        lost.retain(|it| !self.shown.is_confirmed(it.writer, it.turns()));
        for piece in lost {
            let pieces = self.superseded.entry(publisher).or_default();
            pieces.insert(piece);
            pieces.keep_last(FIRM_BUDGET);
        }
    }

    /// False if those orders were superseded before, so that the position, which is `next`, has left them already.
    ///
    /// Any other abandonment ends at the subscriber's position. A cursor that was rebuilt from filtered lines can be
    /// behind that, and can lack superseded orders, but it is never ahead.
    pub fn abandon(&mut self, publisher: NodeId, (from, to): (u64, u64), next: u64) -> bool {
        let count = |it: &Pieces| it.between(from, to).map(Piece::count).sum::<u64>();
        let known = self.superseded.get(&publisher).map_or(0, count);
        let was_superseded = to < next || next < to && known > 0 && (next <= from || known == to - from);
        if was_superseded {
            take(&mut self.superseded, publisher, from, to);
            self.superseded.entry(publisher).and_modify(|it| it.keep_last(MOST_SUPERSEDED));
        } else {
            take(&mut self.unconfirmed, publisher, from, u64::MAX);
        }
        !was_superseded
    }

    /// Forgets the superseded orders that have a copy on the tape.
    pub fn settle(&mut self) {
        self.superseded.retain(|_, pieces| {
            pieces.retain(|it| !self.shown.is_confirmed(it.writer, it.turns()));
            !pieces.is_empty()
        });
    }

    /// The withdrawals of superseded orders whose other copies have all been abandoned since.
    pub fn orphans(&mut self) -> Vec<Event> {
        self.settle();
        let [superseded, left] =
            [&self.superseded, &self.unconfirmed].map(|it| it.values().flat_map(Pieces::iter));
        let mut standing = self.standing(superseded, left);
        let lost = self.superseded.iter().flat_map(|(&publisher, pieces)| {
            let lost = standing.numbers(pieces.iter(), false);
            lost.into_iter().map(move |(from, to)| Event::Abandoned { publisher, from, to })
        });
        lost.collect()
    }

    /// The turns of the writers of `asked` that have a copy which is confirmed, or is among `left`.
    fn standing(&self, asked: impl Iterator<Item = Piece>, left: impl Iterator<Item = Piece>) -> Standing {
        let mut turns = BTreeMap::new();
        for Piece { writer, .. } in asked {
            turns.entry(writer).or_insert_with(|| self.shown.confirmed(writer).to_vec());
        }
        if !turns.is_empty() {
            for piece in left {
                turns.entry(piece.writer).and_modify(|it| it.push(piece.turns()));
            }
        }
        let turns = turns.into_iter().map(|(writer, runs)| (writer, Runs::from(runs))).collect();
        Standing { turns, splits_left: MOST_SPLITS }
    }
}

struct Standing {
    turns: BTreeMap<WriterKey, Runs>,
    /// Once it has run out, only the first of a piece's runs stands. Many pieces can lie over the same holes.
    splits_left: usize,
}

impl Standing {
    /// The ranges of numbers among `pieces` that stand, or else those that do not.
    fn numbers(&mut self, pieces: impl Iterator<Item = Piece>, stand: bool) -> Vec<(u64, u64)> {
        let mut ranges = Vec::<(u64, u64)>::new();
        let mut add = |from, to| {
            if from < to {
                let from = ranges.pop_if(|last| last.1 == from).map_or(from, |last| last.0);
                ranges.push((from, to));
            }
        };
        for piece in pieces {
            let runs = self.turns[&piece.writer].touching(piece.turns());
            let runs = &runs[..runs.len().min(1 + self.splits_left)];
            self.splits_left -= runs.len().saturating_sub(1);
            let mut end = piece.from;
            for (from, to) in runs.iter().map(|&it| piece.numbers_of(it)) {
                if stand {
                    add(from, to)
                } else {
                    add(end, from)
                }
                end = to;
            }
            if !stand {
                add(end, piece.to);
            }
        }
        ranges
    }
}

fn second_of(order: &Order) -> u64 {
    order.instant.min(order.arrived).as_nanos() / 1_000_000_000
}

/// Removes the publisher's orders numbered `from..to`.
fn take(all: &mut ByPublisher, publisher: NodeId, from: u64, to: u64) -> Vec<Piece> {
    let Some(pieces) = all.get_mut(&publisher) else { return Vec::new() };
    let taken = pieces.take(from, to);
    if pieces.is_empty() {
        all.remove(&publisher);
    }
    taken
}
