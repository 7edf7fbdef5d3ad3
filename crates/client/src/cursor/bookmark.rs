//! A bookmark is a brief cursor that a node has written, and a line for each event since. Any reader can send one, and
//! any member can add to what it holds. So reading one is checked first, and writing one keeps to what can be read. See
//! `journal/bounded-cursors.md`.

use std::borrow::Cow;
use std::collections::{BTreeMap, BinaryHeap};

use evencast_types::NodeId;

use super::pieces::{Piece, Pieces};
use super::recent::{MAX_UNCONFIRMED, Recent};
use super::{Cursor, CursorError, Mark, Stream};
use crate::json;

/// Of a bookmark with its events.
pub const MOST_BOOKMARK_BYTES: usize = 128 << 20;
/// A node of release 0.5.0 takes 32 MiB. The rest is for the last read of the log.
const USUAL_BOOKMARK_BYTES: usize = 28 << 20;
const LEAST_EVENT_BYTES: usize = 64 << 10;
/// An order of the largest size, with every byte escaped, takes 25 KiB, and a list of other firms the rest.
const MOST_EVENT_BYTES: usize = 1 << 19;
/// Each list or object takes up to about 130 bytes of heap, however short its text is.
const MOST_BRACKETS: usize = 1 << 21;

/// The most text that each part of a bookmark may take. The first two hold 70 s of 20,000 orders a second.
const RECENT_BYTES: usize = 36 << 20;
const UNCONFIRMED_BYTES: usize = 12 << 20;
const WRITERS_BYTES: usize = 12 << 20;
const ABANDONED_BYTES: usize = 8 << 20;
const SUPERSEDED_BYTES: usize = 4 << 20;
const EARLIER_BYTES: usize = 1 << 20;

/// The most text that each entry takes.
const MARK_BYTES: usize = 27;
const BATCH_BYTES: usize = 32;
const STRETCH_BYTES: usize = 80;
const PIECE_BYTES: usize = 128;
const WRITER_KEY_BYTES: usize = 66;
/// For each unit of a firm's budget.
const TURNS_BYTES: usize = 64;
/// What a packed piece counts for at least, since it takes more heap than text.
const PACKED_PIECE_BYTES: usize = 8;

pub(super) const MOST_PACKED_PIECES: usize = UNCONFIRMED_BYTES / PACKED_PIECE_BYTES;
/// Up to here they are not packed, so that a node of release 0.5.0 can read the bookmark.
const MOST_PLAIN_PIECES: usize = UNCONFIRMED_BYTES / PIECE_BYTES;

/// The bytes of events after which a bookmark of this size is to be replaced.
pub fn events_between_bookmarks(bytes: usize) -> usize {
    (4 * bytes).min(USUAL_BOOKMARK_BYTES.saturating_sub(bytes)).max(bytes / 4).max(LEAST_EVENT_BYTES)
}

impl Cursor {
    /// Takes time and heap in proportion to the bookmark's bytes.
    pub fn from_bookmark(bookmark: &str) -> Result<Self, CursorError> {
        let check = |is_within: bool, what| if is_within { Ok(()) } else { Err(CursorError::TooLarge(what)) };
        check(bookmark.len() <= MOST_BOOKMARK_BYTES, "bytes")?;
        let mut lines = bookmark.lines();
        let saved = lines.next().unwrap_or_default();
        check(saved.bytes().filter(|it| matches!(it, b'[' | b'{')).count() <= MOST_BRACKETS, "entries")?;
        let mut cursor = Self::load(saved)?;
        let copies = |it: &Pieces| it.iter().map(Piece::count).sum::<u64>();
        let most_copies = cursor.copies.unconfirmed.values().map(copies).max().unwrap_or(0);
        check(most_copies <= 2 * MAX_UNCONFIRMED as u64, "unconfirmed orders")?;
        for line in lines {
            check(line.len() <= MOST_EVENT_BYTES, "bytes in one event")?;
            if let Some(mut event) = json::decode_event(line.as_bytes())? {
                cursor.admit(&mut event);
            }
        }
        cursor.has_stepped_back = false;
        cursor.begin_subscription();
        Ok(cursor)
    }

    /// The first line of a bookmark. It forgets the orders that are on the tape. If a part is still too large, it
    /// forgets the older entries of those members that have the most there, so each keeps about its equal share.
    pub fn bookmark(&mut self) -> String {
        self.forget_confirmed();
        self.copies.settle();
        for stream in self.streams.values_mut() {
            stream.recent.join_seconds();
        }
        let recent = |it: &Recent| MARK_BYTES * it.len() + STRETCH_BYTES * it.stretches();
        let halve_recent = |it: &mut Stream| it.recent.halve();
        fit_each(&mut self.streams, RECENT_BYTES, |it| recent(&it.recent), halve_recent);
        let halve_abandoned =
            |it: &mut Stream| it.abandoned = it.abandoned.iter().copied().skip(1).step_by(2).collect();
        fit_each(&mut self.streams, ABANDONED_BYTES, |it| MARK_BYTES * it.abandoned.len(), halve_abandoned);
        fit_each(
            &mut self.streams,
            EARLIER_BYTES,
            |it| BATCH_BYTES * it.earlier.len(),
            |it| it.earlier.halve(),
        );

        let copies = &mut self.copies;
        let halve_pieces = |it: &mut Pieces| {
            it.keep_last(it.len() / 2);
            it.shrink_to_fit();
        };
        fit_each(&mut copies.superseded, SUPERSEDED_BYTES, |it| PIECE_BYTES * it.len(), halve_pieces);
        let mut packed = BTreeMap::new();
        if copies.unconfirmed.values().map(Pieces::len).sum::<usize>() > MOST_PLAIN_PIECES {
            let mut pack = |publisher, pieces: &Pieces| {
                let it = packed.entry(publisher).insert_entry(pieces.pack()).into_mut();
                it.pieces.len().max(PACKED_PIECE_BYTES * pieces.len()) + WRITER_KEY_BYTES * it.writers.len()
            };
            let sizes = copies.unconfirmed.iter().map(|(&publisher, it)| (pack(publisher, it), publisher));
            fit(sizes.collect(), UNCONFIRMED_BYTES, |publisher| {
                let pieces = copies.unconfirmed.entry(publisher).or_default();
                // As for orders that are too far back to be abandoned.
                let end = pieces.iter().nth(pieces.len().div_ceil(2)).map_or(u64::MAX, |it| it.from);
                while let Some(piece) = pieces.pop_below(end) {
                    copies.shown.confirm(piece.writer, piece.turns());
                }
                pieces.shrink_to_fit();
                pack(publisher, pieces)
            });
        }
        let sizes = copies.shown.costs().map(|(firm, cost)| (TURNS_BYTES * cost, firm));
        fit(sizes.collect(), WRITERS_BYTES, |firm| TURNS_BYTES * copies.shown.halve(firm));
        self.save_with(|stream| Cow::Borrowed(&stream.recent), packed)
    }

    /// About how much memory it takes.
    pub fn heap_bytes(&self) -> usize {
        let stream = |it: &Stream| {
            let marks = it.recent.len() + 2 * (it.abandoned.len() + it.earlier.len());
            2 * size_of::<Stream>() + size_of::<Mark>() * marks + STRETCH_BYTES * it.recent.stretches()
        };
        let lists = self.copies.unconfirmed.values().chain(self.copies.superseded.values());
        self.streams.values().map(stream).sum::<usize>()
            + lists.map(|it| size_of::<Piece>() * (4 + it.len())).sum::<usize>()
            + self.copies.shown.costs().map(|(_, cost)| 1024 + TURNS_BYTES * cost).sum::<usize>()
    }
}

/// Halves the largest of the members' `sizes` until they come to `most`. `halve` gives the member's new size.
fn fit(mut sizes: BinaryHeap<(usize, NodeId)>, most: usize, mut halve: impl FnMut(NodeId) -> usize) {
    let mut total: usize = sizes.iter().map(|it| it.0).sum();
    while total > most
        && let Some((size, member)) = sizes.pop()
    {
        let halved = halve(member);
        total = total - size + halved;
        sizes.push((halved, member));
    }
}

/// As [`fit`], for a map that has a part for each member.
fn fit_each<'a, T: 'a>(
    parts: impl IntoIterator<Item = (&'a NodeId, &'a mut T)>,
    most: usize,
    size: impl Fn(&T) -> usize,
    halve: impl Fn(&mut T),
) {
    let mut parts = BTreeMap::from_iter(parts.into_iter().filter(|it| size(it.1) > 0));
    fit(parts.iter().map(|(&&member, it)| (size(it), member)).collect(), most, |member| {
        let part = parts.get_mut(&member).expect("its size came from there");
        halve(part);
        size(part)
    });
}
