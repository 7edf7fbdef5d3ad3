//! Which of one publisher's numbers are copies of which writer's turns.

use std::collections::{BTreeMap, VecDeque};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use super::turns::WriterKey;

/// Orders of one writer and one publisher, whose numbers and turns both follow one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u64, u64, u64, WriterKey)", into = "(u64, u64, u64, WriterKey)")]
pub struct Piece {
    pub from: u64,
    pub to: u64,
    pub turn: u64,
    pub writer: WriterKey,
}

impl Piece {
    pub fn count(self) -> u64 {
        self.to.saturating_sub(self.from)
    }

    pub fn turn_at(self, sequence: u64) -> u64 {
        self.turn.saturating_add(sequence.saturating_sub(self.from))
    }

    pub fn turns(self) -> (u64, u64) {
        (self.turn, self.turn_at(self.to.saturating_sub(1)))
    }

    pub fn part(self, from: u64, to: u64) -> Option<Self> {
        let (from, to) = (from.max(self.from), to.min(self.to));
        (from < to).then(|| Self { from, to, turn: self.turn_at(from), ..self })
    }

    /// The numbers of those of the turns `first..=last` that it has. It must have some.
    pub fn numbers_of(self, (first, last): (u64, u64)) -> (u64, u64) {
        let number = |turn: u64| self.from.saturating_add(turn.saturating_sub(self.turn)).min(self.to - 1);
        (number(first), number(last) + 1)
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

/// In sequence. None is empty, and no two share a number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Piece>")]
pub struct Pieces(VecDeque<Piece>);

impl Pieces {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Piece> + Clone {
        self.0.iter().copied()
    }

    /// It takes the place of every number from its own on.
    pub fn push(&mut self, piece: Piece) {
        if self.0.back().is_some_and(|last| piece.from < last.to) {
            self.take(piece.from, u64::MAX);
        }
        match self.0.back_mut() {
            _ if piece.count() == 0 => {}
            Some(it) if (it.to, it.turn_at(it.to), it.writer) == (piece.from, piece.turn, piece.writer) => {
                it.to = piece.to
            }
            _ => self.0.push_back(piece),
        }
    }

    /// It takes the place of its own numbers.
    pub fn insert(&mut self, piece: Piece) {
        self.take(piece.from, piece.to);
        self.0.insert(self.0.partition_point(|it| it.to <= piece.from), piece);
    }

    /// The orders numbered `from..to`.
    pub fn between(&self, from: u64, to: u64) -> impl Iterator<Item = Piece> + Clone {
        let rest = self.0.range(self.0.partition_point(|it| it.to <= from)..);
        rest.map_while(move |it| it.part(from, to))
    }

    /// Removes the orders numbered `from..to`.
    pub fn take(&mut self, from: u64, to: u64) -> Vec<Piece> {
        let taken = Vec::from_iter(self.between(from, to));
        if !taken.is_empty() {
            let start = self.0.partition_point(|it| it.to <= from);
            let rests = [self.0[start + taken.len() - 1].part(to, u64::MAX), self.0[start].part(0, from)];
            self.0.drain(start..start + taken.len());
            for rest in rests.into_iter().flatten() {
                self.0.insert(start, rest);
            }
        }
        taken
    }

    /// Removes the first piece, or its part below `end`.
    pub fn pop_below(&mut self, end: u64) -> Option<Piece> {
        let first = self.0.pop_front_if(|it| it.from < end)?;
        if let Some(rest) = first.part(end, u64::MAX) {
            self.0.push_front(rest);
        }
        first.part(0, end)
    }

    pub fn retain(&mut self, is_kept: impl Fn(Piece) -> bool) {
        self.0.retain(|&it| is_kept(it));
    }

    /// Forgets all but the last `most`.
    pub fn keep_last(&mut self, most: usize) {
        self.0.drain(..self.0.len().saturating_sub(most));
    }

    pub fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }

    pub fn pack(&self) -> Packed {
        let (mut places, mut writers, mut turns) = (BTreeMap::new(), Vec::new(), Vec::new());
        let (mut bytes, mut end) = (Vec::new(), 0);
        for piece in self.iter() {
            let place = *places.entry(piece.writer).or_insert_with(|| {
                writers.push(piece.writer);
                turns.push(0);
                writers.len() - 1
            });
            let skipped_turns = piece.turn.wrapping_sub(turns[place]);
            for mut number in [piece.from - end, piece.count(), place as u64, skipped_turns] {
                while number >= 0x80 {
                    bytes.push(number as u8 | 0x80);
                    number >>= 7;
                }
                bytes.push(number as u8);
            }
            (end, turns[place]) = (piece.to, piece.turn_at(piece.to));
        }
        Packed { writers, pieces: BASE64_STANDARD.encode(bytes) }
    }
}

/// They may come in any order.
impl From<Vec<Piece>> for Pieces {
    fn from(mut list: Vec<Piece>) -> Self {
        list.sort_by_key(|it| it.from);
        let mut pieces = Self(VecDeque::with_capacity(list.len()));
        for piece in list {
            pieces.push(piece);
        }
        pieces
    }
}

/// Writers that share a node break each other's pieces, so that each order can be one. Here it then takes under 6 bytes.
#[derive(Serialize, Deserialize)]
pub struct Packed {
    pub writers: Vec<WriterKey>,
    /// Base64 of four LEB128 numbers for each: the numbers skipped since the last, its count, its writer's place in
    /// the list, and the turns skipped since that writer's last.
    pub pieces: String,
}

impl Packed {
    /// None if it is damaged, or has more pieces than there is `room` for.
    pub fn unpack(&self, room: &mut usize) -> Option<Pieces> {
        let bytes = BASE64_STANDARD.decode(&self.pieces).ok()?;
        let count = bytes.iter().filter(|&&it| it < 0x80).count() / 4;
        *room = room.checked_sub(count)?;
        let mut numbers = bytes.split_inclusive(|&it| it < 0x80).map(|digits| {
            digits.iter().rev().fold(0, |number: u64, digit| number << 7 | u64::from(digit & 0x7f))
        });
        let (mut pieces, mut turns) =
            (Pieces(VecDeque::with_capacity(count)), vec![0u64; self.writers.len()]);
        let mut end = 0u64;
        for _ in 0..count {
            let from = end.checked_add(numbers.next()?)?;
            end = from.checked_add(numbers.next()?)?;
            let place = usize::try_from(numbers.next()?).ok()?;
            let (writer, turn) = (*self.writers.get(place)?, turns[place].wrapping_add(numbers.next()?));
            let piece = Piece { from, to: end, turn, writer };
            turns[place] = piece.turn_at(end);
            pieces.push(piece);
        }
        numbers.next().is_none().then_some(pieces)
    }
}
