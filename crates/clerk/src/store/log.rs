//! The log of a [`Store`], which can tell a write that a power cut tore from one that was synced and then damaged.
//!
//! It is two heads and then records. The heads take turns to note the length that was last synced. Each has a sector to
//! itself, so a write that tears one spoils nothing else. Each record has its length, a checksum that covers the
//! records before it too, and some changes.

use std::io;

use evencast_durable::SECTOR_BYTES;

use super::{Disk, Store};

/// The first record's checksum starts from it too. An earlier release so finds no record, and calls the file damaged.
const MAGIC: &[u8; 8] = b"EVCLERK3";
/// Releases 475c4788 and 2479c4be wrote this, and had no copies or references in their records.
const LAST_MAGIC: &[u8; 8] = b"EVCLERK2";
const HEADS: [usize; 2] = [0, SECTOR_BYTES];
const HEAD_BYTES: usize = 24;
pub(super) const FIRST_RECORD: usize = HEADS.len() * SECTOR_BYTES;
/// Release 0.4.0 wrote one head, and its records just after that.
const OLD_MAGIC: &[u8; 8] = b"EVCLERK1";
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
    most_growth: u64,
    /// False if the next save must write the log afresh.
    is_sound: bool,
    checksum: Checksum,
    /// The head that is written next.
    turn: usize,
}

fn checksum_of(before: &[u8], bytes: &[u8]) -> Checksum {
    *blake3::Hasher::new().update(before).update(bytes).finalize().as_bytes().first_chunk().expect("32 bytes")
}

fn head(magic: &[u8; 8], synced: u64) -> Vec<u8> {
    [*magic, synced.to_le_bytes(), checksum_of(magic, &synced.to_le_bytes())].concat()
}

/// Where the records begin, and the length that was synced, unless every head is damaged.
fn layout(bytes: &[u8]) -> (usize, Option<u64>) {
    let synced_at = |magic, at: usize| {
        let synced = u64::from_le_bytes(*bytes.get(at + MAGIC.len()..)?.first_chunk()?);
        bytes[at..].starts_with(&head(magic, synced)).then_some(synced)
    };
    match HEADS.into_iter().filter_map(|at| synced_at(MAGIC, at).or(synced_at(LAST_MAGIC, at))).max() {
        None if bytes.get(HEAD_BYTES..).and_then(|it| record(it, &Checksum::default())).is_some() => {
            (HEAD_BYTES, synced_at(OLD_MAGIC, 0))
        }
        synced => (FIRST_RECORD, synced),
    }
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
            None => Found::Nothing,
            Some(bytes) => {
                let (first_record, synced) = layout(&bytes);
                let mut rest = bytes.get(first_record..).unwrap_or_default();
                let mut checksum = if record(rest, MAGIC).is_some() { *MAGIC } else { Checksum::default() };
                while let Some((changes, next, after)) = record(rest, &checksum) {
                    store.replay(changes);
                    (rest, checksum) = (after, next);
                }
                let sound = (bytes.len() - rest.len()) as u64;
                if synced.is_some_and(|it| it <= sound) { Found::Whole } else { Found::Damaged }
            }
        };
        (
            Self {
                disk,
                length: 0,
                peak: 0,
                most_growth: MOST_GROWTH,
                is_sound: false,
                checksum: Checksum::default(),
                turn: 0,
            },
            store,
            found,
        )
    }

    pub fn with_room(self, spare_bytes: u64) -> Self {
        Self { most_growth: spare_bytes.clamp(LEAST_GROWTH, MOST_GROWTH), ..self }
    }

    /// When it succeeds, the store as it is now will survive a power cut.
    pub fn save(&mut self, store: &Store) -> io::Result<()> {
        // A failed sync may have dropped any page, so only a new file can be trusted after one.
        let is_sound = std::mem::take(&mut self.is_sound);
        self.peak = store.bytes().max(self.peak - self.peak / PEAK_FADES_IN);
        let limit = self.peak + (self.peak * GROWTH).clamp(LEAST_GROWTH, self.most_growth).max(self.peak);
        if !is_sound || self.length + store.unsaved() as u64 >= limit {
            let mut bytes = vec![0; FIRST_RECORD];
            self.checksum = *MAGIC;
            self.add_record(&store.take_snapshot(), &mut bytes);
            self.length = bytes.len() as u64;
            HEADS
                .into_iter()
                .for_each(|at| bytes[at..][..HEAD_BYTES].copy_from_slice(&head(MAGIC, self.length)));
            self.disk.replace(&bytes)?;
            self.is_sound = true;
            return Ok(());
        }
        let mut bytes = Vec::new();
        self.add_record(&store.take_changes(), &mut bytes);
        self.disk.write_at(self.length, &bytes)?;
        self.disk.sync()?;
        self.length += bytes.len() as u64;
        // The next sync carries this. Until then a power cut leaves the heads one record behind, but never ahead.
        self.disk.write_at(HEADS[self.turn] as u64, &head(MAGIC, self.length))?;
        self.turn = (self.turn + 1) % HEADS.len();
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
    use std::sync::Arc;
    use std::time::Duration;

    use evencast_disk::FaultyDisk;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::FileDisk;

    /// A log in which the file "count" was saved as 0, 1, 2 and 3. Also the log's length after each.
    fn counted(directory: &std::path::Path) -> (Vec<u8>, Vec<usize>) {
        let (mut log, store, found) = Log::open(FileDisk::open(directory, Duration::ZERO).unwrap());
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
        let (_, store, found) = Log::open(FileDisk::open(directory, Duration::ZERO).unwrap());
        (found, store.get("folder", b"count"))
    }

    #[test]
    fn any_cut_or_flipped_bit_in_what_was_synced_is_noticed_or_loses_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let (bytes, _) = counted(directory.path());
        assert_eq!(reopen(directory.path(), &bytes), (Found::Whole, Some(vec![3])));
        for at in (0..bytes.len()).filter(|at| at % SECTOR_BYTES <= HEAD_BYTES || *at >= FIRST_RECORD) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            match reopen(directory.path(), &flipped) {
                found if at < FIRST_RECORD => assert_eq!(found, (Found::Whole, Some(vec![3])), "byte {at}"),
                (found, _) => assert_eq!(found, Found::Damaged, "byte {at}"),
            }
            assert_eq!(reopen(directory.path(), &bytes[..at]).0, Found::Damaged, "cut at {at}");
        }
    }

    #[test]
    fn a_record_that_a_power_cut_tore_is_not_damage() {
        let directory = tempfile::tempdir().unwrap();
        let (mut bytes, lengths) = counted(directory.path());
        bytes[..HEAD_BYTES].copy_from_slice(&head(MAGIC, lengths[1] as u64));
        for torn in lengths[2]..lengths[3] {
            assert_eq!(reopen(directory.path(), &bytes[..torn]), (Found::Whole, Some(vec![2])));
        }
    }

    #[test]
    fn a_sector_that_is_spoilt_while_its_head_is_written_costs_no_vote() {
        let directory = tempfile::tempdir().unwrap();
        let (mut bytes, _) = counted(directory.path());
        bytes.iter_mut().take(SECTOR_BYTES).for_each(|byte| *byte = 0xff);
        assert_eq!(reopen(directory.path(), &bytes), (Found::Whole, Some(vec![3])));
    }

    /// A folder can be opened, and fails every read.
    #[test]
    fn a_file_that_cannot_be_read_is_not_taken_for_a_damaged_one() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(directory.path().join(FileDisk::NAME).join("content")).unwrap();
        assert!(
            [0, 3600].iter().all(|&it| FileDisk::open(directory.path(), Duration::from_secs(it)).is_err())
        );
    }

    #[test]
    fn the_logs_of_earlier_releases_open_whole() {
        let directory = tempfile::tempdir().unwrap();
        let ((mut log, store, _), mut records) =
            (Log::open(FileDisk::open(directory.path(), Duration::ZERO).unwrap()), Vec::new());
        for count in 0..4 {
            store.put("folder", b"count", &[count]);
            log.add_record(&store.take_changes(), &mut records);
        }
        let mut two_heads = head(LAST_MAGIC, (FIRST_RECORD + records.len()) as u64);
        two_heads.resize(SECTOR_BYTES, 0);
        for heads in [head(OLD_MAGIC, (HEAD_BYTES + records.len()) as u64), two_heads.repeat(2)] {
            let old = [&heads[..], &records].concat();
            assert_eq!(reopen(directory.path(), &old), (Found::Whole, Some(vec![3])));
            assert_eq!(reopen(directory.path(), &old[..old.len() - 1]), (Found::Damaged, Some(vec![2])));
        }
    }

    #[test]
    fn the_files_that_clerks_of_475c4788_left_open_whole_and_are_rewritten_without_loss() {
        open_and_rewrite_the_files_of("475c4788");
    }

    #[test]
    fn the_files_that_clerks_of_the_fifth_release_left_open_whole_and_are_rewritten_without_loss() {
        open_and_rewrite_the_files_of("0.5.0");
    }

    fn open_and_rewrite_the_files_of(release: &str) {
        let root = env!("CARGO_MANIFEST_DIR");
        let left = format!("{root}/../../tests/fixtures/release-{release}/signed/data.tar.xz");
        let directory = tempfile::tempdir().unwrap();
        let mut tar = std::process::Command::new("tar");
        assert!(tar.arg("-xf").arg(left).arg("-C").arg(directory.path()).status().unwrap().success());
        for name in ["ams", "fra", "nyc", "lon"] {
            let folder = directory.path().join(name).join("clerk");
            let open = || Log::open(FileDisk::open(&folder, Duration::ZERO).unwrap());
            let (mut log, store, found) = open();
            assert!(found == Found::Whole && store.has("recall", b"own"), "{name}");
            log.save(&store).unwrap();
            drop(log);
            let (_, rewritten, found) = open();
            assert!(found == Found::Whole && rewritten.take_snapshot() == store.take_snapshot(), "{name}");
        }
    }

    #[test]
    fn bytes_that_another_file_has_are_logged_once_and_outlive_that_file() {
        let directory = tempfile::tempdir().unwrap();
        let open = || Log::open(FileDisk::open(directory.path(), Duration::ZERO).unwrap());
        let ((mut log, store, _), [old, new]) = (open(), [[1; 9000], [2; 9000]]);
        log.save(&store).unwrap();
        for (name, bytes) in [(b"a", &old), (b"b", &old), (b"a", &new), (b"c", &new), (b"d", &old)] {
            store.put("folder", name, bytes);
        }
        store.remove("folder", b"a");
        log.save(&store).unwrap();
        assert!(log.length < FIRST_RECORD as u64 + 20_000, "{}", log.length);
        let found = [b"a", b"b", b"c", b"d"].map(|it| open().1.get("folder", it));
        assert_eq!(found, [None, Some(old), Some(new), Some(old)].map(|it| it.map(Vec::from)));
    }

    #[test]
    fn what_was_saved_survives_failed_syncs_and_a_power_cut() {
        for seed in 0..40 {
            let (directory, disk) = (tempfile::tempdir().unwrap(), FaultyDisk::default());
            let open = || {
                Log::open(
                    FileDisk::open_on(Arc::new(disk.clone()), directory.path(), Duration::ZERO).unwrap(),
                )
            };
            let ((mut log, store, _), rng) = (open(), &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            let mut saved = 0;
            for count in 0..12 {
                store.put("folder", &[count], &vec![count; rng.random_range(1..9000)]);
                disk.fail_syncs(u32::from(count > 0 && rng.random_bool(0.2)));
                saved = log.save(&store).map_or(saved, |()| count);
            }
            disk.cut_power(rng);
            let (_, found, health) = open();
            let is_kept = |count| found.get("folder", &[count]) == store.get("folder", &[count]);
            assert!(health == Found::Whole && (0..=saved).all(is_kept), "{seed}");
        }
    }
}
