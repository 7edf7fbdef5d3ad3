//! Taking up the files that the last process left.

use std::fs;
use std::io;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use evencast_durable::{DurableFile, is_full, make_folder};
use evencast_tape::Ledger;
use evencast_types::{Instant, Roster};

use super::contents::{Kept, Last};
use super::file::{Kind, MAGIC, Name, Scan};
use super::holes::Holes;
use super::retention::LEAST_AGE;
use super::{Archive, Reader};
use crate::ranges::Ranges;

const SMALL_BYTES: u64 = 8 << 10;
/// Release 0.4.0 wrote segments afresh in this folder.
const OLD_DRAFTS: &str = "draft";

/// Where the tape on disk ends.
pub struct Resumed {
    pub ledger: Ledger,
    /// Of the last segment's base.
    pub base_committee: u32,
    pub hold_us: Option<u32>,
}

impl Archive {
    /// The tape ends at the first damage after the last sound base. The sound blocks beyond that stay held, and are
    /// appended again once the damaged ones have come.
    pub fn open(now: Instant, reader: Reader, retention_bytes: u64, roster: Arc<Roster>) -> io::Result<Self> {
        make_folder(&reader.dir)?;
        let _ = fs::remove_dir_all(reader.dir.join(OLD_DRAFTS));
        let noted = Holes::read(&reader.dir);
        let lacking = noted.missing.iter().chain([&noted.leapt]).cloned().collect();
        let mut contents = reader.lock();
        (contents.roster, contents.last) = (Some(roster), None);
        (contents.leapt, contents.gone) = (noted.leapt.clone(), noted.gone.iter().cloned().collect());
        drop(contents);

        for name in list(now, &reader, &lacking)? {
            reader.check(name)?;
        }
        let segments: Vec<_> = reader.lock().segments(0..u64::MAX).rev().collect();
        let last = segments.into_iter().find_map(|name| take_up(&reader, name).transpose()).transpose()?;
        let mut contents = reader.lock();
        // An archive that has been cut back is opened again while others read it.
        (contents.last, contents.renamings) = (last, contents.renamings + 1);
        let _unindexed = std::mem::take(&mut contents.indexed);
        drop(contents);
        let (share, looked_at, crowded_bytes, young_bytes, salvaged, grounds) = Default::default();
        let mut archive = Self {
            reader,
            retention_bytes,
            least_age: LEAST_AGE,
            now,
            young_bytes,
            share,
            looked_at,
            crowded_bytes,
            noted,
            grounds,
            salvaged,
        };
        archive.take_up_share();
        Ok(archive)
    }

    pub fn open_for_good(reader: Reader, roster: Arc<Roster>) -> io::Result<Self> {
        reader.lock().is_for_good = true;
        Self::open(Instant::ZERO, reader, u64::MAX, roster)
    }

    /// Begins the tape, if there is none.
    pub fn resume(&mut self, roster: &Roster) -> io::Result<Resumed> {
        if !self.reader.is_open() {
            self.begin_segment(&Ledger::genesis(roster))?;
        }
        let unsound = || io::Error::new(io::ErrorKind::InvalidData, "its last segment makes no sense");
        let mut records = (0..).map_while(|at| self.reader.lock().last.as_ref()?.index.found(at));
        let mut ledger = Ledger::decode(&records.next().ok_or_else(unsound)?.read()?).ok_or_else(unsound)?;
        let (base_committee, mut hold_us) = (ledger.tip().committee, None);
        for record in records {
            let (entry, _) = record.entry()?;
            hold_us =
                Some(ledger.replay(&entry.certified).ok().and_then(<[_]>::last).ok_or_else(unsound)?.hold_us);
        }
        Ok(Resumed { ledger, base_committee, hold_us })
    }
}

/// Notes each file, with the blocks that the names promise. Returns those whose names cannot be taken at their word.
///
/// Nobody can read while the node is down, so a file is as old as it was when the last one was written.
fn list(now: Instant, reader: &Reader, lacking: &Ranges) -> io::Result<Vec<Name>> {
    let mut sizes = Vec::new();
    for file in fs::read_dir(&reader.dir)? {
        let file = file?;
        if let Some(name) = file.file_name().to_str().and_then(Name::parse) {
            let metadata = file.metadata()?;
            sizes.push((name, metadata.len(), metadata.modified()?));
        }
    }
    sizes.sort_unstable();
    let newest = sizes.iter().map(|it| it.2).max().unwrap_or(UNIX_EPOCH);
    let (mut contents, mut unclear) = (reader.lock(), Vec::new());
    contents.files.clear();
    contents.doubted.clear();
    contents.renamings += 1;
    let (mut next_segment, mut hides_end) = (None, false);
    for (name, bytes, written) in sizes.into_iter().rev() {
        let (end, is_unclear) = match name.kind {
            Kind::Aside(_) => (name.first, true),
            Kind::Patch(end) => (end, false),
            Kind::Segment => (next_segment.replace(name.first).unwrap_or(name.first), hides_end),
        };
        // A small file may be empty, or a base alone. The segment before it may then go on past its name.
        let is_small = bytes < SMALL_BYTES;
        hides_end = name.kind != Kind::Segment || is_small;
        if is_unclear || is_small || !lacking.within(name.first..end).is_empty() {
            unclear.push(name);
        }
        let stored_at = now - newest.duration_since(written).unwrap_or_default();
        contents
            .files
            .insert(name, Kept { bytes, held: (name.first..end).into(), is_bare: false, stored_at });
    }
    contents.recount();
    Ok(unclear)
}

/// None if the segment's base is damaged.
fn take_up(reader: &Reader, name: Name) -> io::Result<Option<Last>> {
    let Some(Scan { mut index, unbroken, is_undamaged, length, failure }) = reader.check(name)? else {
        return Ok(None);
    };
    if let Some(error) = failure.filter(|_| index.places.is_empty()) {
        return Err(io::Error::new(error.kind(), format!("{name} cannot be read: {error}")));
    }
    let beyond = index.places.drain(unbroken..).next().map(|it| it.numbers.start);
    let next = index.places.last().map_or(name.first, |it| it.numbers.end);
    beyond.into_iter().for_each(|beyond| reader.tell_of(name, &(next..beyond).into()));
    if index.base().is_none() {
        return Ok(None);
    }
    let end = index.places.last().map_or(MAGIC.len() as u64, |it| it.end());
    if is_undamaged && end < length {
        index.file.set_len(end)?;
    }
    let writer = match DurableFile::adopt(&reader.disk, Arc::clone(&index.file), 0..end) {
        // Some file systems need room even to write in place. A sync is then the most that can be done.
        Err(error) if is_full(&error) => reader.disk.sync(&index.file).map(|()| None)?,
        adopted => Some(Arc::new(adopted?)),
    };
    Ok(Some(Last { name, index, has_lost_base: false, writer: writer.filter(|_| is_undamaged) }))
}
