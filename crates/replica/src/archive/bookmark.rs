//! Reading entries in turn needs no index of their file, since each record begins where the last one ends.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;

use super::file::{Found, HEADER_BYTES, MAGIC, Name, Place};
use super::{Audience, ReadError, Reader, Stamp};
use crate::Entry;

/// The record that one reader had last.
#[derive(Default)]
pub struct Bookmark(Option<(Name, Place)>);

impl Reader {
    /// As [`Self::stored_entry`]. If the entry follows the bookmark's or begins a segment, only it is read.
    pub fn next_entry(
        &self,
        number: u64,
        bookmark: &mut Bookmark,
    ) -> Result<(Entry, Bytes, Stamp), ReadError> {
        self.serve(Audience::Clients, number, || {
            let following = self.unindexed_holder(number).and_then(|name| {
                let found = self.record_after(name, number, bookmark)?;
                Some((found.entry().ok()?, name, found.place))
            });
            let (read, name, place) = following.map_or_else(|| self.placed_entry(number), Ok)?;
            bookmark.0 = Some((name, place));
            Ok(read)
        })
    }

    /// Only an unbroken run of records is trusted, since after damage an order's bytes could pass for one.
    fn record_after(&self, name: Name, number: u64, bookmark: &Bookmark) -> Option<Found> {
        let file = File::open(self.path(name)).ok()?;
        let place_at = |offset| {
            let mut header = [0; HEADER_BYTES];
            file.read_exact_at(&mut header, offset).ok()?;
            Some(Place { offset, ..Place::decode(&header, 0)? })
        };
        let before = match &bookmark.0 {
            // The name may have passed to another file.
            Some((last, place)) if *last == name => place_at(place.offset).filter(|it| it == place)?,
            _ => place_at(MAGIC.len() as u64).filter(|base| base.numbers.is_empty())?,
        };
        let place = place_at(before.end())?;
        let follows = place.numbers.start == before.numbers.end && place.numbers.contains(&number);
        follows.then(|| Found { place, file: Arc::new(file) })
    }
}
