//! The tape, kept for good. A vault believes nothing but certificates, and deletes nothing.

use std::fs::{self, File};
use std::io::ErrorKind::{InvalidData, NotFound};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use evencast_proto::Production;
use evencast_tape::{Evidence, Ledger, Rejection, decode, encode};
use evencast_types::{Instant, Roster};

use crate::Entry;
use crate::archive::{Archive, ReadError, Reader};

/// Lists the blocks that are known to be missing. Without it they are found again when a reader wants them.
const MISSING: &str = "missing";

#[derive(Debug, thiserror::Error)]
pub enum VaultError {
    #[error("the disk does not take its blocks: {0}")]
    Disk(io::Error),
    #[error("it refused the blocks from {0} on, because {1}")]
    Rejected(u64, Rejection),
    #[error(
        "the signers have restarted the tape without its last blocks; stop it, and move away its newest files, \
         back to the one that holds the block which the signers named"
    )]
    GivenUp,
}

impl From<io::Error> for VaultError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

pub struct Vault {
    archive: Archive,
    ledger: Ledger,
    missing: Vec<Range<u64>>,
    missing_file: PathBuf,
}

impl Vault {
    pub fn open(now: Instant, dir: &Path, roster: &Roster) -> io::Result<Self> {
        let mut archive = Archive::open_for_good(Reader::new(dir, now))?;
        let (ledger, missing_file) = (archive.resume(roster)?.ledger, dir.join(MISSING));
        let mut missing: Vec<Range<u64>> =
            fs::read(&missing_file).ok().and_then(|it| decode(&it)).unwrap_or_default();
        missing.retain(|it| archive.reader().numbers().contains(&it.start));
        Ok(Self { archive, ledger, missing, missing_file })
    }

    pub fn reader(&self) -> &Reader {
        self.archive.reader()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Blocks that it has leapt over, or has found damaged.
    pub fn missing(&self) -> &[Range<u64>] {
        &self.missing
    }

    /// It is not yet synced.
    pub fn append(&mut self, entry: Entry, roster: &Roster) -> Result<(), VaultError> {
        if self.ledger.tip().is_given_up(roster) {
            return Err(VaultError::GivenUp);
        }
        if self.archive.wants_segment() {
            self.begin_segment()?;
        }
        extend(&mut self.archive, &mut self.ledger, entry, roster)
    }

    pub fn believes(&self, checkpoint: &Ledger, roster: &Roster) -> bool {
        self.ledger.admit::<Production>(Evidence::Checkpoint(checkpoint), roster).is_ok()
    }

    /// Goes on from a checkpoint that it [believes](Self::believes). An empty vault begins there, and lacks nothing.
    pub fn leap(&mut self, checkpoint: Ledger) -> Result<(), VaultError> {
        let skipped = self.ledger.blocks()..checkpoint.blocks();
        if self.reader().numbers().is_empty() {
            self.archive.begin_again(skipped.end, &checkpoint.encode())?;
        } else {
            let missing = [&self.missing[..], std::slice::from_ref(&skipped)].concat();
            self.save(&missing)?;
            self.archive.begin_segment(skipped.end, &checkpoint.encode())?;
            self.missing = missing;
        }
        self.ledger = checkpoint;
        Ok(())
    }

    /// Adds a block that a reader could not read to those that are missing.
    pub fn note_damage(&mut self) -> io::Result<()> {
        let is_news = |number: &u64| !self.missing.iter().any(|it| it.contains(number));
        let Some(number) = self.archive.take_damaged().filter(is_news) else { return Ok(()) };
        self.missing.push(number..number + 1);
        self.save(&self.missing)
    }

    /// Begins to write the segment that should hold this block afresh.
    pub fn redraft(&mut self, number: u64, roster: &Roster) -> io::Result<Redraft> {
        if self.archive.firsts().last() <= Some(&number) {
            self.begin_segment()?;
        }
        let firsts = self.archive.firsts();
        let (before, after) = firsts.split_at(firsts.partition_point(|&first| first <= number));
        let base = |&first: &u64| match first {
            0 => Some(Ledger::genesis(roster)),
            _ => Ledger::decode(&self.reader().base(first).ok()?.read().ok()?),
        };
        let (Some(ledger), Some(&end)) = (before.iter().rev().find_map(base), after.first()) else {
            return Err(io::Error::other("nothing before that block is sound"));
        };
        let draft = self.archive.draft(ledger.blocks(), &ledger.encode())?;
        Ok(Redraft { numbers: ledger.blocks()..end, ledger, draft })
    }

    /// Copies what is sound here, and returns the block that must then be fetched. None if it is time to
    /// [`finish`](Self::finish).
    pub fn lacks(&self, redraft: &mut Redraft, roster: &Roster) -> Result<Option<u64>, VaultError> {
        while let next = redraft.ledger.blocks()
            && next < redraft.numbers.end
        {
            match self.reader().entry(next) {
                Ok(entry) => redraft.append(entry, roster)?,
                Err(_) if self.may_cut(redraft) && self.archive.is_filled_by(&redraft.draft) => break,
                Err(_) => return Ok(Some(next)),
            }
        }
        Ok(None)
    }

    /// Puts the draft in place, unless it has stopped short of records that the old segment has. True if it did.
    pub fn finish(&mut self, redraft: Redraft) -> io::Result<bool> {
        let Redraft { numbers, ledger, draft } = &redraft;
        let written = numbers.start..ledger.blocks().min(numbers.end);
        if written != *numbers && !self.may_cut(&redraft) {
            return Ok(false);
        }
        self.archive.replace(written.clone(), draft)?;
        if written != *numbers {
            let rest = self.archive.draft(written.end, &ledger.encode())?;
            self.archive.replace(written.end..written.end + 1, &rest)?;
        }
        self.missing
            .iter_mut()
            .filter(|it| written.contains(&it.start))
            .for_each(|it| it.start = written.end);
        self.missing.retain(|it| !it.is_empty());
        self.save(&self.missing).map(|()| true)
    }

    fn may_cut(&self, Redraft { numbers, ledger, .. }: &Redraft) -> bool {
        // Any other error may pass.
        let is_absent =
            |error| matches!(error, ReadError::Unreadable(it) if matches!(it.kind(), InvalidData | NotFound));
        ledger.blocks() > numbers.start && self.reader().find(ledger.blocks()).is_err_and(is_absent)
    }

    fn begin_segment(&mut self) -> io::Result<()> {
        self.archive.begin_segment(self.ledger.blocks(), &self.ledger.encode())
    }

    fn save(&self, missing: &[Range<u64>]) -> io::Result<()> {
        let draft = self.missing_file.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&encode(&missing))?;
        file.sync_data()?;
        fs::rename(draft, &self.missing_file)
    }
}

/// A segment that is being written afresh, beside the old one.
pub struct Redraft {
    numbers: Range<u64>,
    /// Where the draft ends.
    ledger: Ledger,
    draft: Archive,
}

impl Redraft {
    pub fn append(&mut self, entry: Entry, roster: &Roster) -> Result<(), VaultError> {
        extend(&mut self.draft, &mut self.ledger, entry, roster)
    }
}

fn extend(
    archive: &mut Archive,
    ledger: &mut Ledger,
    mut entry: Entry,
    roster: &Roster,
) -> Result<(), VaultError> {
    let (first, mut after) = (ledger.blocks(), ledger.clone());
    // Otherwise a source could seem alive by repeating itself.
    let added =
        after.append::<Production>(&entry.certified, roster).and_then(|it| it.first().ok_or(Rejection::Gap));
    added.map_err(|why| match why {
        Rejection::Astray => VaultError::GivenUp,
        _ => VaultError::Rejected(first, why),
    })?;
    entry.start_at(first);
    let (bytes, bare_bytes) = entry.encode_after(ledger);
    archive.append(first..after.blocks(), bare_bytes, &bytes)?;
    *ledger = after;
    Ok(())
}
