//! Rebuilding the index from the checkpoint and the segments after it.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use evencast_durable::{Disk, DurableFile};
use evencast_types::NodeId;

use crate::ages::{Ages, Progress};
use crate::checkpoint::Checkpoint;
use crate::damage::Damage;
use crate::directory::Directory;
use crate::entry::{LogEntry, MAX_FRAME_BYTES};
use crate::index::Index;
use crate::log::Patience;
use crate::mirror::Mirrored;
use crate::segment::{self, Fault, Segment, Skip};
use crate::writer::MAX_COMMIT_BYTES;

/// How far back from a file's end its last commit can have begun.
const LAST_COMMIT_BYTES: u64 = MAX_COMMIT_BYTES + MAX_FRAME_BYTES as u64;
/// What may be on no other disk is waited for this many times as long: a minute, which a service manager allows a start.
const SOLE_COPY_TIMES: u32 = 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Recovered {
    /// The index at the log's end.
    pub state: Checkpoint,
    /// Never empty.
    pub segments: Vec<Segment>,
    pub damage: Damage,
    pub ages: Ages,
    pub ending: Ending,
}

/// The end of the log, as the last process left it.
#[derive(Clone, Default)]
pub struct Ending {
    /// The last segment, and the sound records that its last commit may have held.
    last: Option<(Segment, Range<u64>)>,
    is_damaged: bool,
}

impl Ending {
    /// A killed process leaves a last commit that can be read, but may not be on disk. This puts it there.
    /// Returns the segment, if it can take more records.
    pub fn settle(&self, disk: &Arc<dyn Disk>) -> io::Result<Option<(Segment, DurableFile)>> {
        let Some((last, sound)) = &self.last else { return Ok(None) };
        let file = last.open()?;
        let cut_bytes = last.file_end()?.saturating_sub(sound.end);
        if cut_bytes > 0 {
            tracing::warn!(cut_bytes, "the log ends in a torn or damaged record, and was cut there");
            file.set_len(sound.end - last.start)?;
        }
        let file = DurableFile::adopt(disk, file, sound.start - last.start..sound.end - last.start)?;
        Ok((!self.is_damaged).then(|| (last.clone(), file)))
    }

    /// The most that can be done on a full disk.
    pub fn sync(&self) -> io::Result<()> {
        self.last.iter().try_for_each(|(last, _)| last.open()?.sync_data())
    }
}

/// Decides whether a read error is damage.
struct Retries<'a> {
    directory: &'a Directory,
    patience: Duration,
    waited: Duration,
}

impl Retries<'_> {
    /// True, after a pause, while the error may yet pass. A disk that reads nothing at all stops the start.
    fn allow_another(&mut self, may_be_sole_copy: bool) -> io::Result<bool> {
        if self.waited >= self.patience * if may_be_sole_copy { SOLE_COPY_TIMES } else { 1 } {
            return self.directory.check_readable().map(|()| false);
        }
        if self.waited.is_zero() {
            tracing::warn!("part of the log cannot be read; trying again for up to a minute");
        }
        std::thread::sleep(RETRY_INTERVAL);
        self.waited += RETRY_INTERVAL;
        Ok(true)
    }
}

/// A node that started would pass over its own orders for good, though the error may pass an hour later.
fn refusal(file: impl Display, error: &io::Error) -> io::Error {
    io::Error::other(format!(
        "{file} cannot be read ({error}), and may hold accepted orders that no peer has; start the node \
         again when the disk is sound, or give up what cannot be read by putting in the file's place a copy \
         made with `dd bs=4096 conv=noerror,sync,fsync`"
    ))
}

/// No sound record is cut off, since it may be the only copy of an accepted order. Bad frames with none after them are
/// taken for a torn write, if they may be of the last commit. Any others are damage, and so is what cannot be read.
/// The mirror gives back the node's own unconfirmed batches, and peers the rest.
pub fn recover(directory: &Directory, me: NodeId, patience: Patience) -> io::Result<Recovered> {
    let read_ages = |bytes: Vec<u8>| Ages::decode(Instant::now(), directory.salt, patience, &bytes);
    let (ages, progress) = directory.read_ages().ok().and_then(read_ages).unzip();
    let mut ages = ages.unwrap_or(Ages::new(patience));
    let Progress { confirmed, own_from, .. } = progress.clone().unwrap_or_default();
    let mirrored = Mirrored::read(&directory.mirror_path(), directory.salt);
    let is_current = progress.as_ref().is_some_and(|it| it.is_mirrored);
    let sole_from = if mirrored.is_whole && is_current { u64::MAX } else { own_from };
    let mut segments = directory.segments()?;
    let first_start = segments.first().map_or(0, |first| first.start);
    // An empty file stands for first segments that retention did not take. If the note is stale, retention soon takes it.
    if let Some(Progress { start, .. }) =
        progress.filter(|it| segments.first().is_none_or(|first| it.start < first.start))
    {
        segments.splice(..0, directory.create_segment(start).ok());
    }
    let file_ends = segments.iter().map(Segment::file_end).collect::<io::Result<Vec<_>>>()?;
    let file_end = file_ends.last().copied().unwrap_or(0);
    // It is newer than the segments, and would make old the records that take their place.
    if ages.end() > file_end {
        directory.remove_ages()?;
        ages = Ages::new(patience);
    }

    let mut retries = Retries { directory, patience: patience.reading, waited: Duration::ZERO };
    let checkpoint = loop {
        match directory.read_checkpoint(Index::new(me, confirmed)) {
            Ok(checkpoint) => break checkpoint,
            Err(_) if retries.allow_another(true)? => {}
            Err(error) if sole_from < first_start => return Err(refusal("the checkpoint", &error)),
            Err(error) => {
                tracing::warn!(%error, "the log's checkpoint cannot be read, and will be made again");
                break None;
            }
        }
    };
    let mut state = checkpoint.unwrap_or_else(|| {
        let sound = directory.checkpoint_copies().flat_map(|copy| LogEntry::salvage(directory.salt, &copy));
        Checkpoint::salvage(sound.chain(mirrored.entries(..)), first_start, Index::new(me, confirmed))
    });
    if segments.is_empty() || file_end < state.position {
        segments.push(directory.closed_segment(state.position));
    }
    let mut skipped: Vec<_> =
        file_ends.iter().zip(&segments[1..]).map(|(&end, next)| end..next.start).collect();
    skipped.retain(|short| !short.is_empty());

    let last = &segments[segments.len() - 1];
    let torn_from = file_end.saturating_sub(LAST_COMMIT_BYTES).max(last.start).max(state.position);
    let end = mirrored.entries(..).next_back().map_or(0, |last| last.after()).max(file_end);
    let (mut damaged, mut uncut_to) = (Vec::<Range<u64>>::new(), 0);
    while let Err(Skip { mut to, fault }) = advance(&mut state, &segments, end) {
        let from = state.position;
        match fault {
            Fault::Failed(_) if retries.allow_another(to > sole_from)? => continue,
            Fault::Failed(error) if to > sole_from => {
                let (segment, _) = segment::locate(&segments, from).expect("it has just been read");
                return Err(refusal(segment.path.display(), &error));
            }
            Fault::Failed(_) => uncut_to = to,
            Fault::Damaged => {}
        }
        for entry in mirrored.entries(from..to) {
            (to, uncut_to) = (to.max(entry.after()), uncut_to.max(entry.after()));
            state.index.apply(entry);
        }
        let start = damaged.pop_if(|last| last.end == from).map_or(from, |last| last.start);
        damaged.push(start..to);
        state.position = to;
    }
    let may_be_torn =
        |it: &mut Range<u64>| it.end == end && it.start >= torn_from.max(ages.end()).max(uncut_to);
    state.position = damaged.pop_if(may_be_torn).map_or(state.position, |torn| torn.start);
    let damaged_to = damaged.last().map(|last| last.end);
    skipped.extend(damaged);

    let mut damage = Damage::default();
    damage.gaps = directory.read_gaps().unwrap_or_default();
    if let Some(first) = skipped.first() {
        tracing::warn!(
            from = first.start,
            "part of the log is damaged or missing, and will be fetched from peers"
        );
    }
    skipped.into_iter().for_each(|span| damage.note_span(span));
    let sound = torn_from.max(damaged_to.unwrap_or(0)).min(state.position)..state.position;
    let ending = Ending {
        last: last.file.is_some().then(|| (last.clone(), sound)),
        is_damaged: damaged_to > Some(last.start),
    };
    Ok(Recovered { state, segments, damage, ages, ending })
}

/// Applies the records from `state.position` up to `until`, or up to the first that cannot be read.
pub fn advance(state: &mut Checkpoint, segments: &[Segment], until: u64) -> Result<(), Skip> {
    for (at, segment) in segments.iter().enumerate() {
        let end = segments.get(at + 1).map_or(until, |next| next.start.min(until));
        state.position = state.position.max(segment.start.min(until));
        while state.position < end {
            for entry in segment.scan(state.position..end)? {
                state.position = entry.after();
                state.index.apply(entry);
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_may_be_on_no_other_disk_is_waited_for_far_longer() {
        let dir = tempfile::tempdir().unwrap();
        let directory = &Directory::open(dir.path(), "venue", NodeId(0)).unwrap();
        directory.claim().unwrap();
        let allows = |waited_s, may_be_sole_copy| {
            let (patience, waited) = (Patience::USUAL.reading, Duration::from_secs(waited_s));
            Retries { directory, patience, waited }.allow_another(may_be_sole_copy).unwrap()
        };
        assert_eq!(
            [allows(2, false), allows(3, false), allows(59, true), allows(60, true)],
            [true, false, true, false]
        );
    }
}
