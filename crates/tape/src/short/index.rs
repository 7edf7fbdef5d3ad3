//! The batches that a clerk has lately seen, by the names that short messages give them. Nothing rests on it but the
//! guess of what a message says, which that message's signature or ballot then checks.

use std::collections::VecDeque;

use evencast_batch::crypto::Hash;
use evencast_types::{NodeId, Sequence, WallTime};
use serde::{Deserialize, Serialize};

use crate::slot::{self, STUCK, Slot};
use crate::{Entry, Row};

const MOST_PER_PUBLISHER: usize = 4096;
/// A print names one of a publisher's last so many batches. Its reader may have newer ones, and so looks further back.
const WRITTEN_DEPTH: usize = 32;
const READ_DEPTH: usize = 4 * WRITTEN_DEPTH;
/// A publisher whose batches have been misread, or could be, is named by prints for up to so long, which is an hour.
const MISREAD_FOR: Slot = 72_000;

/// Sixteen bits of a hash. Nobody who does not know the salt can make two batches with the same.
pub(super) type Print = [u8; 2];

pub(super) fn print_of(hash: &Hash, salt: u64) -> Print {
    let factor = u128::from(salt).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835) | 1;
    let product = u128::from_le_bytes(*hash.first_chunk().expect("32 bytes")).wrapping_mul(factor);
    ((product >> 112) as u16).to_le_bytes()
}

/// Picks one of a publisher's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowName {
    /// Among those with an instant in that slot, counted from 0.
    Nth {
        publisher: NodeId,
        slot: Slot,
        nth: u32,
    },
    Printed {
        publisher: NodeId,
        salt: u64,
        print: Print,
    },
}

struct Seen {
    end: Sequence,
    hash: Hash,
    instant: WallTime,
    /// It stays until the tape is well past this slot.
    came: Slot,
}

#[derive(Default)]
struct Chain {
    /// In order of end and hash.
    seen: VecDeque<Seen>,
    misread_until: Slot,
}

#[derive(Default)]
pub struct RowIndex {
    /// By id.
    chains: Vec<Chain>,
    /// The first slot that the tape has not decided.
    pub taped: Slot,
}

impl RowIndex {
    /// The batch must be well signed.
    pub fn add(&mut self, Row { publisher, end, hash }: Row, instant: WallTime, now: WallTime) {
        self.chains.resize_with(self.chains.len().max(publisher.index() + 1), Chain::default);
        let Chain { seen, misread_until } = &mut self.chains[publisher.index()];
        // A slot's batches are found by their instants, which an honest chain keeps in order.
        if seen.back().is_some_and(|it| it.end < end && it.instant > instant) {
            *misread_until = self.taped.max(slot::of(now)) + MISREAD_FOR;
        }
        while seen.front().is_some_and(|it| it.came + STUCK < self.taped) || seen.len() >= MOST_PER_PUBLISHER
        {
            seen.pop_front();
        }
        let new = Seen { end, hash, instant, came: slot::of(now).max(self.taped) };
        if seen.back().is_none_or(|it| it.end < end) {
            seen.push_back(new);
        } else if let Err(at) = seen.binary_search_by_key(&(end, hash), |it| (it.end, it.hash)) {
            seen.insert(at, new);
        }
    }

    /// The entry's time is the batch's instant.
    pub fn find(&self, name: RowName) -> Option<Entry> {
        self.find_within(name, READ_DEPTH)
    }

    fn find_within(&self, name: RowName, depth: usize) -> Option<Entry> {
        let (RowName::Nth { publisher, .. } | RowName::Printed { publisher, .. }) = name;
        let seen = &self.chains.get(publisher.index())?.seen;
        let found = match name {
            RowName::Nth { slot, nth, .. } => {
                let first = seen.partition_point(|it| it.instant < slot::start(slot));
                seen.get(first + nth as usize).filter(|it| slot::of(it.instant) == slot)
            }
            RowName::Printed { salt, print, .. } => {
                seen.iter().rev().take(depth).find(|it| print_of(&it.hash, salt) == print)
            }
        };
        found.map(|it| Entry { publisher, end: it.end, hash: it.hash, time: it.instant })
    }

    /// As [`Self::find`], if a reader is likely to find `row` by that name too.
    pub(super) fn confirm(&self, name: RowName, row: &Row) -> Option<Entry> {
        let is_misread = self.chains.get(row.publisher.index())?.misread_until > self.taped;
        if is_misread && matches!(name, RowName::Nth { .. }) {
            return None;
        }
        self.find_within(name, WRITTEN_DEPTH).filter(|it| it.row() == *row)
    }

    /// A reader has taken another of this publisher's batches for the one that was meant.
    pub(super) fn note_misread(&mut self, publisher: NodeId) {
        if let Some(chain) = self.chains.get_mut(publisher.index()) {
            chain.misread_until = self.taped + MISREAD_FOR;
        }
    }
}
