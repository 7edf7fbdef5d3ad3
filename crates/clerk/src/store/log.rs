//! The log of a [`Store`], which can tell a write that a power cut tore from one that was synced and then damaged.
//!
//! It is a head and then records. The head has the length that was last synced. Each record has its length, a checksum
//! that covers the records before it too, and some changes.

use std::io;

use super::{Disk, Store};

const MAGIC: &[u8; 8] = b"EVCLERK1";
const HEAD_BYTES: usize = 24;
/// The log is written afresh once it has grown by so many times the size of the files. That growth is held between these
/// bounds, but is never less than the size of the files.
const GROWTH: u64 = 7;
const LEAST_GROWTH: u64 = 1 << 20;
const MOST_GROWTH: u64 = 32 << 20;
/// In saves. The log shrinks soon after a burst, and is not rewritten at every dip.
const PEAK_FADES_IN: u64 = 32;

type Checksum = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    /// All that was synced. It may still be an old copy.
    Whole,
    /// Less than was synced. The files are as they were at some earlier moment.
    Damaged,
}

pub struct Log<D> {
    disk: D,
    length: u64,
    /// The most that the files have held lately.
    peak: u64,
    /// False if the next save must write the log afresh.
    is_sound: bool,
    checksum: Checksum,
}

fn checksum_of(before: &[u8], bytes: &[u8]) -> Checksum {
    *blake3::Hasher::new().update(before).update(bytes).finalize().as_bytes().first_chunk().expect("32 bytes")
}

fn head(synced: u64) -> Vec<u8> {
    [*MAGIC, synced.to_le_bytes(), checksum_of(MAGIC, &synced.to_le_bytes())].concat()
}

fn synced_length(bytes: &[u8]) -> Option<u64> {
    let synced = u64::from_le_bytes(*bytes.get(MAGIC.len()..)?.first_chunk()?);
    bytes.starts_with(&head(synced)).then_some(synced)
}

/// The record's changes and checksum, and what follows it.
fn record<'a>(bytes: &'a [u8], before: &Checksum) -> Option<(&'a [u8], Checksum, &'a [u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (changes, rest) = rest.split_at_checked(usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (checksum_of(before, changes) == *checksum).then_some((changes, *checksum, rest))
}

impl<D: Disk> Log<D> {
    /// It writes nothing, so that what it found is not forgotten before the caller has noted it in the store.
    pub fn open(mut disk: D) -> (Self, Store, Found) {
        let store = Store::default();
        let found = match disk.read() {
            Ok(None) => Found::Nothing,
            Err(_) => Found::Damaged,
            Ok(Some(bytes)) => {
                let (mut rest, mut checksum) =
                    (bytes.get(HEAD_BYTES..).unwrap_or_default(), Checksum::default());
                while let Some((changes, next, after)) = record(rest, &checksum) {
                    store.replay(changes);
                    (rest, checksum) = (after, next);
                }
                let sound = (bytes.len() - rest.len()) as u64;
                if synced_length(&bytes).is_some_and(|it| it <= sound) {
                    Found::Whole
                } else {
                    Found::Damaged
                }
            }
        };
        (Self { disk, length: 0, peak: 0, is_sound: false, checksum: Checksum::default() }, store, found)
    }

    /// When it succeeds, the store as it is now will survive a power cut.
    pub fn save(&mut self, store: &Store) -> io::Result<()> {
        // A failed sync may have dropped any page, so only a new file can be trusted after one.
        let is_sound = std::mem::take(&mut self.is_sound);
        self.peak = store.bytes().max(self.peak - self.peak / PEAK_FADES_IN);
        let limit = self.peak + (self.peak * GROWTH).clamp(LEAST_GROWTH, MOST_GROWTH).max(self.peak);
        if !is_sound || self.length + store.unsaved() as u64 >= limit {
            let mut bytes = head(0);
            self.checksum = Checksum::default();
            self.add_record(&store.take_snapshot(), &mut bytes);
            self.length = bytes.len() as u64;
            bytes[..HEAD_BYTES].copy_from_slice(&head(self.length));
            self.disk.replace(&bytes)?;
            self.is_sound = true;
            return Ok(());
        }
        let mut bytes = Vec::new();
        self.add_record(&store.take_changes(), &mut bytes);
        self.disk.write_at(self.length, &bytes)?;
        self.disk.sync()?;
        self.length += bytes.len() as u64;
        // The next sync carries this. Until then a power cut leaves the head one record behind, but never ahead.
        self.disk.write_at(0, &head(self.length))?;
        self.is_sound = true;
        Ok(())
    }

    fn add_record(&mut self, changes: &[u8], bytes: &mut Vec<u8>) {
        self.checksum = checksum_of(&self.checksum, changes);
        bytes.extend((changes.len() as u64).to_le_bytes());
        bytes.extend(self.checksum);
        bytes.extend_from_slice(changes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileDisk;

    /// A log in which the file "count" was saved as 0, 1, 2 and 3. Also the log's length after each.
    fn counted(directory: &std::path::Path) -> (Vec<u8>, Vec<usize>) {
        let (mut log, store, found) = Log::open(FileDisk::new(directory));
        assert_eq!(found, Found::Nothing);
        let lengths = (0..4).map(|count| {
            store.put("folder", b"count", &[count]);
            log.save(&store).unwrap();
            log.length as usize
        });
        let lengths = lengths.collect();
        (std::fs::read(directory.join(FileDisk::NAME)).unwrap(), lengths)
    }

    fn reopen(directory: &std::path::Path, bytes: &[u8]) -> (Found, Option<Vec<u8>>) {
        std::fs::write(directory.join(FileDisk::NAME), bytes).unwrap();
        let (_, store, found) = Log::open(FileDisk::new(directory));
        (found, store.get("folder", b"count"))
    }

    #[test]
    fn any_cut_or_flipped_bit_in_what_was_synced_is_noticed() {
        let directory = tempfile::tempdir().unwrap();
        let (bytes, _) = counted(directory.path());
        assert_eq!(reopen(directory.path(), &bytes), (Found::Whole, Some(vec![3])));
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            assert_eq!(reopen(directory.path(), &flipped).0, Found::Damaged, "byte {at}");
            assert_eq!(reopen(directory.path(), &bytes[..at]).0, Found::Damaged, "cut at {at}");
        }
    }

    #[test]
    fn a_record_that_a_power_cut_tore_is_not_damage() {
        let directory = tempfile::tempdir().unwrap();
        let (mut bytes, lengths) = counted(directory.path());
        bytes[..HEAD_BYTES].copy_from_slice(&head(lengths[2] as u64));
        for torn in lengths[2]..lengths[3] {
            assert_eq!(reopen(directory.path(), &bytes[..torn]), (Found::Whole, Some(vec![2])));
        }
    }
}
