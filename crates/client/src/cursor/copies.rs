//! A writer's order can have a copy at each of its firm's nodes. All but the first that is shown are repeats, and the
//! order is withdrawn only when its last copy is. See `journal/copies-of-an-order.md`.

use std::collections::{BTreeMap, VecDeque};

use evencast_types::{Act, Arrival, NodeId, WriterTag};
use serde::{Deserialize, Serialize};

use super::recent::MAX_UNCONFIRMED;
use super::runs::Runs;
use super::turns::{ShownTurns, WriterKey};
use crate::{Event, Order};

/// Orders of one writer and one publisher, whose numbers and turns both follow one another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "(u64, u64, u64, WriterKey)", into = "(u64, u64, u64, WriterKey)")]
pub struct Piece {
    from: u64,
    to: u64,
    turn: u64,
    writer: WriterKey,
}

/// By publisher.
pub type Pieces = BTreeMap<NodeId, VecDeque<Piece>>;

#[derive(Clone, Debug, Default)]
pub struct Copies {
    pub shown: ShownTurns,
    /// The copies that may yet be abandoned, in sequence.
    pub unconfirmed: Pieces,
    /// Those that were abandoned while another stood, until one is confirmed. The program has not undone them.
    pub superseded: Pieces,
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
            let (pieces, to) = (self.unconfirmed.entry(publisher).or_default(), sequence.saturating_add(1));
            match pieces.back_mut() {
                Some(last) if (last.to, last.turn_at(last.to), last.writer) == (sequence, turn, writer) => {
                    last.to = to
                }
                _ => pieces.push_back(Piece { from: sequence, to, turn, writer }),
            }
            if self.is_node_level && order.arrival != Arrival::Replayed {
                let pieces = self.unconfirmed.values().chain(self.superseded.values()).flatten();
                self.shown.forget(writer, second, || pieces.map(|it| it.writer).collect());
            }
        }
        self.confirm(publisher, sequence.saturating_sub(MAX_UNCONFIRMED as u64));
        is_repeat
    }

    /// The publisher's orders below `end` can no longer be abandoned.
    pub fn confirm(&mut self, publisher: NodeId, end: u64) {
        let Some(pieces) = self.unconfirmed.get_mut(&publisher) else { return };
        while let Some(piece) = pieces.pop_front_if(|it| it.from < end) {
            piece.part(0, end).into_iter().for_each(|it| self.shown.confirm(it.writer, it.turns()));
            piece.part(end, u64::MAX).into_iter().for_each(|rest| pieces.push_front(rest));
        }
        if pieces.is_empty() {
            self.unconfirmed.remove(&publisher);
        }
    }

    /// What a program is told of an abandonment: which of those orders are superseded, and which are withdrawn. The
    /// highest come first, so that each event steps the position back to its own start.
    pub fn divide(&self, publisher: NodeId, from: u64, to: u64) -> Vec<Event> {
        let mut left = self.unconfirmed.clone();
        let lost = take(&mut left, publisher, from, u64::MAX);
        let (mut events, mut end) = (Vec::new(), to);
        for (from, to) in numbers_where(&lost, self.stands_among(&left)).into_iter().rev() {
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
        for piece in take(&mut self.unconfirmed, publisher, from, u64::MAX) {
            let (first, last) = piece.turns();
            if !(first..=last).all(|turn| self.shown.is_confirmed(piece.writer, turn)) {
                self.superseded.entry(publisher).or_default().push_back(piece);
            }
        }
    }

    /// False if those orders were superseded before, so that the position, which is `next`, has left them already.
    pub fn abandon(&mut self, publisher: NodeId, (from, to): (u64, u64), next: u64) -> bool {
        let was_superseded = to != next && !take(&mut self.superseded, publisher, from, to).is_empty();
        if !was_superseded {
            take(&mut self.unconfirmed, publisher, from, u64::MAX);
        }
        !was_superseded
    }

    /// The withdrawals of superseded orders whose other copies have all been abandoned since.
    pub fn orphans(&mut self) -> Vec<Event> {
        let is_open =
            |it: &Piece| (it.from..it.to).any(|at| !self.shown.is_confirmed(it.writer, it.turn_at(at)));
        self.superseded.retain(|_, pieces| {
            pieces.retain(is_open);
            !pieces.is_empty()
        });
        let stands = self.stands_among(&self.unconfirmed);
        let lost = self.superseded.iter().flat_map(|(&publisher, pieces)| {
            let lost = numbers_where(pieces, |writer, turn| !stands(writer, turn));
            lost.into_iter().map(move |(from, to)| Event::Abandoned { publisher, from, to })
        });
        lost.collect()
    }

    /// Whether a writer's turn has a copy that is confirmed, or is among `pieces`.
    fn stands_among(&self, pieces: &Pieces) -> impl Fn(WriterKey, u64) -> bool {
        let mut turns = BTreeMap::<_, Runs>::new();
        pieces.values().flatten().for_each(|it| turns.entry(it.writer).or_default().add(it.turns()));
        move |writer, turn| {
            self.shown.is_confirmed(writer, turn) || turns.get(&writer).is_some_and(|it| it.contains(turn))
        }
    }
}

fn second_of(order: &Order) -> u64 {
    order.instant.min(order.arrived).as_nanos() / 1_000_000_000
}

/// Removes the publisher's orders numbered `from..to`.
fn take(all: &mut Pieces, publisher: NodeId, from: u64, to: u64) -> Vec<Piece> {
    let pieces = all.remove(&publisher).unwrap_or_default();
    let left: VecDeque<_> =
        pieces.iter().flat_map(|it| [it.part(0, from), it.part(to, u64::MAX)]).flatten().collect();
    all.extend((!left.is_empty()).then_some((publisher, left)));
    pieces.iter().filter_map(|it| it.part(from, to)).collect()
}

/// The ranges of numbers whose writer and turn pass the test.
fn numbers_where<'a>(
    pieces: impl IntoIterator<Item = &'a Piece>,
    test: impl Fn(WriterKey, u64) -> bool,
) -> Vec<(u64, u64)> {
    let mut ranges = Vec::<(u64, u64)>::new();
    for piece in pieces {
        for at in (piece.from..piece.to).filter(|&at| test(piece.writer, piece.turn_at(at))) {
            let from = ranges.pop_if(|last| last.1 == at).map_or(at, |last| last.0);
            ranges.push((from, at + 1));
        }
    }
    ranges
}

impl Piece {
    pub fn count(self) -> u64 {
        self.to.saturating_sub(self.from)
    }

    fn turn_at(self, sequence: u64) -> u64 {
        self.turn.saturating_add(sequence.saturating_sub(self.from))
    }

    fn turns(self) -> (u64, u64) {
        (self.turn, self.turn_at(self.to.saturating_sub(1)))
    }

    fn part(self, from: u64, to: u64) -> Option<Self> {
        let (from, to) = (from.max(self.from), to.min(self.to));
        (from < to).then(|| Self { from, to, turn: self.turn_at(from), ..self })
    }
}

impl From<(u64, u64, u64, WriterKey)> for Piece {
    fn from((from, to, turn, writer): (u64, u64, u64, WriterKey)) -> Self {
        Self { from, to, turn, writer }
    }
}

impl From<Piece> for (u64, u64, u64, WriterKey) {
    fn from(Piece { from, to, turn, writer }: Piece) -> Self {
        (from, to, turn, writer)
    }
}
