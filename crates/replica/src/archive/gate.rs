//! The one rule for whether a block may leave this node or archive. See `journal/serving-blocks.md`.
//!
//! After a restart of the tape, one number can stand for two blocks. So whatever keeps an entry in memory keeps its
//! [`Stamp`] with it, and asks again each time that it gives any of it out.

use std::io;
use std::ops::Range;

use super::contents::Contents;
use super::{ReadError, Reader};
use crate::Entry;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    /// Readers, writers, proofs, archives, and the node's own core and log.
    Clients,
    /// Other members. They also get the blocks that wait only for a second copy, or for a later certificate.
    Peers,
}

/// Which entry was read, and when.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    numbers: Range<u64>,
    era: u32,
    /// How often blocks had been set aside before it was read.
    cuts: usize,
}

impl Contents {
    /// The first block that they must wait for. Hidden blocks may prove to stand once the tape has come to the last restart.
    pub fn end_for(&self, to: Audience) -> u64 {
        let numbers = self.numbers();
        let undecided = self.hidden.next(numbers.start).filter(|_| self.next() < self.lineage.end());
        let withheld = if to == Audience::Clients { self.withheld } else { u64::MAX };
        numbers.end.min(self.disowned).min(withheld).min(undecided.unwrap_or(u64::MAX))
    }

    /// With no `stamp` it says what the number alone can, which is enough to refuse a block.
    fn judge(&self, to: Audience, number: u64, stamp: Option<&Stamp>) -> Result<(), ReadError> {
        let (awaited, is_hidden) = (self.awaited(), self.hidden.contains(number));
        if number >= self.end_for(to) || awaited.contains(number) || is_hidden && !awaited.is_empty() {
            return Err(ReadError::NotYet);
        }
        let stands = |it: &Stamp| {
            let is_cut = |cut: &Range<u64>| cut.start < it.numbers.end && it.numbers.start < cut.end;
            it.numbers.end <= self.disowned
                && !self.cuts[it.cuts..].iter().any(is_cut)
                && self.lineage.upholds(&it.numbers, it.era) == Some(true)
        };
        match !is_hidden && stamp.is_none_or(stands) {
            true => Ok(()),
            false => Err(io::Error::other("a later restart of the tape may have given the block up").into()),
        }
    }
}

impl Reader {
    /// Gives what `read` finds for this block, if they may have it.
    pub(super) fn serve<T>(
        &self,
        to: Audience,
        number: u64,
        read: impl FnOnce() -> Result<(Entry, T), ReadError>,
    ) -> Result<(Entry, T, Stamp), ReadError> {
        let contents = self.lock();
        contents.judge(to, number, None)?;
        let cuts = contents.cuts.len();
        drop(contents);
        let (entry, rest) = read()?;
        let stamp = Stamp { numbers: entry.numbers(), era: entry.era(), cuts };
        self.lock().judge(to, number, Some(&stamp)).map(|()| (entry, rest, stamp))
    }

    /// Whether a client may still be given the entry that was read with this stamp.
    pub fn still_serves(&self, stamp: &Stamp) -> bool {
        self.lock().judge(Audience::Clients, stamp.numbers.end - 1, Some(stamp)).is_ok()
    }

    /// Whether [`Self::entry`] gives the block, or an error that no wait is likely to end.
    pub fn has_come(&self, number: u64) -> bool {
        !matches!(self.lock().judge(Audience::Clients, number, None), Err(ReadError::NotYet))
    }

    /// The first block that [`Self::entry`] does not give yet.
    pub fn shown_end(&self) -> u64 {
        self.lock().end_for(Audience::Clients)
    }

    /// Where peers are told that the tape ends.
    pub(crate) fn offered_end(&self) -> u64 {
        self.lock().end_for(Audience::Peers)
    }

    /// The record that has this block, if a peer may have it. It is decoded only where its era matters.
    pub(crate) fn find_for_peer(&self, number: u64) -> Result<super::Found, ReadError> {
        let contents = self.lock();
        contents.judge(Audience::Peers, number, None)?;
        let is_between_restarts = contents.lineage.stretches().any(|it| it.0.contains(&number));
        drop(contents);
        if is_between_restarts {
            self.serve(Audience::Peers, number, || self.held_entry(number))?;
        }
        self.find(number)
    }

    /// A checkpoint stands for the block before it, and goes out only if the tape that they may have reaches that far.
    pub(crate) fn serves_checkpoint(&self, to: Audience, blocks: u64) -> bool {
        blocks <= self.lock().end_for(to)
    }

    /// Keeps that block and later ones from clients.
    pub(crate) fn withhold(&self, first: u64) {
        self.lock().withheld = first;
    }

    /// Keeps that block and later ones from everybody, since a restart has given them up or may have. Earlier blocks of
    /// the same entry go with them, as only its last has a certificate.
    pub(crate) fn disown(&self, first: Option<u64>) {
        let first = first.map_or(u64::MAX, |it| self.find(it).map_or(it, |found| found.place.numbers.start));
        self.lock().disowned = first;
    }
}
