//! The tape on a member's disk: numbered entries in segments, the oldest of which go when the room is used up.
//!
//! A segment is named for its first block. It holds [`MAGIC`], and then records. The first is its base, which is
//! what a replica needs in order to go on from there, and each of the others is an entry.
//!
//! | Bytes | Field of a record |
//! |---|---|
//! | 8, 8 | its first block's number, and the number after its last |
//! | 4, 4 | the length of its bare part, and of all its bytes |
//! | 4, 4 | the CRC-32 of its bytes, and of these fields |
//! | any | its bytes |

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use evencast_tape::{Ledger, decode, encode};
use evencast_types::{Instant, Roster};

use crate::{Entry, STOPPED_AFTER};

/// The last byte is the format's version.
const MAGIC: [u8; 8] = *b"EVCTAPE\x01";
/// The folder in which a segment is written afresh.
const DRAFT: &str = "draft";
/// Has the blocks that are awaited. Without it they only count as damaged, so it is never synced.
const AWAITED: &str = "awaited";
/// It keeps room for a checkpoint on a full disk. The clerk's file cannot shrink until the tape has passed its batches.
const SPARE: &str = "spare";
const HEADER_BYTES: usize = 32;
/// Old segments whose records' places are kept in memory.
const INDEXED_SEGMENTS: usize = 4;
/// Where history is what readers come for, each may be in a segment of its own.
const INDEXED_SEGMENTS_FOR_GOOD: usize = 256;
const LEAST_ALLOWED_BYTES: u64 = 1 << 20;
const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the tape here begins at block {first}")]
    TooOld { first: u64 },
    #[error("the tape here has not come that far")]
    NotYet,
    #[error("the tape cannot be read there: {0}")]
    Unreadable(#[from] io::Error),
}

/// Where a record is.
#[derive(Clone, Debug)]
pub struct Place {
    pub numbers: Range<u64>,
    pub bare_bytes: u32,
    pub whole_bytes: u32,
    checksum: u32,
    offset: u64,
}

impl Place {
    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(HEADER_BYTES);
        [self.numbers.start, self.numbers.end].into_iter().for_each(|it| out.put_u64_le(it));
        [self.bare_bytes, self.whole_bytes, self.checksum].into_iter().for_each(|it| out.put_u32_le(it));
        out.put_u32_le(crc32fast::hash(&out));
        out
    }

    fn decode(header: &[u8; HEADER_BYTES], offset: u64) -> Option<Self> {
        let fields = &mut &header[..];
        let numbers = fields.get_u64_le()..fields.get_u64_le();
        let [bare_bytes, whole_bytes, checksum, own_checksum] = std::array::from_fn(|_| fields.get_u32_le());
        (own_checksum == crc32fast::hash(&header[..HEADER_BYTES - 4])).then_some(Self {
            numbers,
            bare_bytes,
            whole_bytes,
            checksum,
            offset,
        })
    }

    fn end(&self) -> u64 {
        self.offset + HEADER_BYTES as u64 + u64::from(self.whole_bytes)
    }
}

/// A record that has been found. It can be read even if its segment has since been retired.
pub struct Found {
    pub place: Place,
    file: Arc<File>,
}

impl Found {
    pub fn read(&self) -> io::Result<Bytes> {
        let bytes = self.read_unchecked(0..self.place.whole_bytes)?;
        if crc32fast::hash(&bytes) != self.place.checksum {
            return Err(damaged());
        }
        Ok(bytes.into())
    }

    /// For a peer, who checks it against the certificate.
    pub fn read_unchecked(&self, range: Range<u32>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; range.len()];
        self.file
            .read_exact_at(&mut bytes, self.place.offset + HEADER_BYTES as u64 + u64::from(range.start))?;
        Ok(bytes)
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a record is damaged")
}

struct Segment {
    first: u64,
    file: Arc<File>,
    /// The base, and then the entries.
    places: Vec<Place>,
}

impl Segment {
    /// It ends before the first record whose header is not sound.
    fn scan(path: &Path, first: u64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        let (length, mut input) = (file.metadata()?.len(), BufReader::with_capacity(1 << 16, &file));
        let (mut places, mut header) = (Vec::<Place>::new(), [0; HEADER_BYTES]);
        let mut magic = [0; MAGIC.len()];
        if length >= MAGIC.len() as u64 {
            input.read_exact(&mut magic)?;
        }
        if magic[..7] == MAGIC[..7] && magic[7] > MAGIC[7] {
            return Err(io::Error::other(format!("{} is of a later release", path.display())));
        }
        while magic == MAGIC && input.stream_position()? + HEADER_BYTES as u64 <= length {
            let offset = places.last().map_or(MAGIC.len() as u64, Place::end);
            input.read_exact(&mut header)?;
            let next = places.last().map_or(first, |it| it.numbers.end);
            let Some(place) =
                Place::decode(&header, offset).filter(|it| it.numbers.start == next && it.end() <= length)
            else {
                break;
            };
            input.seek_relative(place.whole_bytes.into())?;
            places.push(place);
        }
        Ok(Self { first, file: Arc::new(file), places })
    }

    fn found(&self, index: usize) -> Option<Found> {
        Some(Found { place: self.places.get(index)?.clone(), file: Arc::clone(&self.file) })
    }

    fn find(&self, number: u64) -> Option<Found> {
        self.found(self.places.partition_point(|it| it.numbers.end <= number))
    }

    fn next(&self) -> u64 {
        self.places.last().map_or(self.first, |it| it.numbers.end)
    }

    fn bytes(&self) -> u64 {
        self.places.last().map_or(MAGIC.len() as u64, Place::end)
    }
}

#[derive(Default)]
struct Contents {
    /// The size of each segment before the last.
    closed: BTreeMap<u64, u64>,
    indexed: VecDeque<Segment>,
    /// No segment ever goes, however full the disk is.
    is_for_good: bool,
    last: Option<Segment>,
    /// Blocks that the node has leapt over, and is fetching now.
    awaited: Range<u64>,
    /// The first block that only peers may have as yet.
    withheld: u64,
    /// A block that a reader could not read.
    damaged: Option<u64>,
    /// When the last block ended, and when it came.
    ended_at: Instant,
    grown_at: Instant,
}

impl Contents {
    fn bytes(&self) -> u64 {
        self.closed.values().sum::<u64>() + self.last.as_ref().map_or(0, Segment::bytes)
    }

    fn first(&self) -> u64 {
        self.closed.keys().next().copied().or(self.last.as_ref().map(|it| it.first)).unwrap_or(0)
    }
}

/// A view for any thread. Nobody holds its lock across a system call.
#[derive(Clone)]
pub struct Reader {
    dir: Arc<Path>,
    contents: Arc<Mutex<Contents>>,
}

impl Reader {
    /// It is empty until an [`Archive`] has been opened on it.
    pub fn new(dir: &Path, now: Instant) -> Self {
        let contents = Contents { ended_at: now, grown_at: now, withheld: u64::MAX, ..Contents::default() };
        Self { dir: dir.into(), contents: Arc::new(Mutex::new(contents)) }
    }

    /// Keeps [`Self::entry`] from giving that block and later ones.
    pub(crate) fn withhold(&self, first: u64) {
        self.lock().withheld = first;
    }

    pub fn is_open(&self) -> bool {
        self.lock().last.is_some()
    }

    /// How long ago the last block ended. With no block, it is how long the node has waited for one.
    pub fn lag(&self, now: Instant) -> Duration {
        now - self.lock().ended_at
    }

    /// No block has come lately, so a tape that lags is not just catching up.
    pub fn is_still(&self, now: Instant) -> bool {
        now - self.lock().grown_at > STOPPED_AFTER / 2
    }

    pub fn set_lag(&self, now: Instant, lag: Duration) {
        let mut contents = self.lock();
        (contents.ended_at, contents.grown_at) = (now - lag, now);
    }

    /// The entry that has this block.
    pub fn entry(&self, number: u64) -> Result<Entry, ReadError> {
        self.stored_entry(number).map(|(entry, _)| entry)
    }

    /// The same, with its bytes.
    pub fn stored_entry(&self, number: u64) -> Result<(Entry, Bytes), ReadError> {
        if !self.has_come(number) {
            return Err(ReadError::NotYet);
        }
        let entry = self.find(number).and_then(|found| {
            let bytes = found.read()?;
            Ok((Entry::decode(bytes.clone()).ok_or_else(damaged)?, bytes))
        });
        if let Err(ReadError::Unreadable(_)) = entry {
            self.lock().damaged = Some(number);
        }
        entry
    }

    /// Whether [`Self::entry`] gives the block, or a lasting error.
    pub fn has_come(&self, number: u64) -> bool {
        number < self.shown_end() && !self.awaited().contains(&number)
    }

    /// Earlier blocks that are still being fetched.
    pub fn awaited(&self) -> Range<u64> {
        let contents = self.lock();
        contents.awaited.start.max(contents.first())..contents.awaited.end
    }

    /// The first block that [`Self::entry`] does not give yet.
    pub fn shown_end(&self) -> u64 {
        let end = self.numbers().end;
        self.lock().withheld.min(end)
    }

    /// The blocks that it holds.
    pub fn numbers(&self) -> Range<u64> {
        let contents = self.lock();
        contents.first()..contents.last.as_ref().map_or(0, Segment::next)
    }

    /// The record that has this block.
    pub fn find(&self, number: u64) -> Result<Found, ReadError> {
        self.look_in(number, |segment| segment.find(number))
    }

    /// The base of the segment that has this block.
    pub fn base(&self, number: u64) -> Result<Found, ReadError> {
        self.look_in(number, |segment| segment.found(0))
    }

    /// The base of the first segment that begins after this block.
    pub fn base_after(&self, number: u64) -> Option<Found> {
        let contents = self.lock();
        let mut firsts = contents.closed.keys().copied().chain(contents.last.as_ref().map(|it| it.first));
        let first = firsts.find(|&first| first > number)?;
        drop(contents);
        self.base(first).ok()
    }

    /// Whether finding this block takes a scan of an old segment.
    pub fn needs_scan(&self, number: u64) -> bool {
        let contents = self.lock();
        let is_old = contents.last.as_ref().is_some_and(|last| number < last.first);
        let holding = contents.closed.range(..=number).next_back().filter(|_| is_old);
        holding.is_some_and(|(&first, _)| contents.indexed.iter().all(|it| it.first != first))
    }

    /// Where a peer that is too far behind should start. The oldest segment is about to go.
    pub fn safe_start(&self) -> u64 {
        let contents = self.lock();
        contents.closed.keys().nth(1).copied().unwrap_or(contents.first())
    }

    fn look_in(&self, number: u64, look: impl Fn(&Segment) -> Option<Found>) -> Result<Found, ReadError> {
        let contents = self.lock();
        let last = contents.last.as_ref().ok_or(ReadError::NotYet)?;
        if number >= last.first {
            return look(last).ok_or(ReadError::NotYet);
        }
        let holding = contents.closed.range(..=number).next_back();
        let (&first, _) = holding.ok_or(ReadError::TooOld { first: contents.first() })?;
        if let Some(segment) = contents.indexed.iter().find(|it| it.first == first) {
            return Ok(look(segment).ok_or_else(damaged)?);
        }
        drop(contents);
        let segment =
            Segment::scan(&self.path(first), first).map_err(|error| match self.numbers().start {
                now_first if now_first > number => ReadError::TooOld { first: now_first },
                _ => error.into(),
            })?;
        let found = look(&segment);
        let mut contents = self.lock();
        contents.indexed.push_front(segment);
        let most = if contents.is_for_good { INDEXED_SEGMENTS_FOR_GOOD } else { INDEXED_SEGMENTS };
        let _unindexed = (contents.indexed.len() > most).then(|| contents.indexed.pop_back());
        drop(contents);
        Ok(found.ok_or_else(damaged)?)
    }

    /// Returns the number of the first block that may not be on disk.
    pub fn sync(&self) -> io::Result<u64> {
        let Some((file, next)) = self.lock().last.as_ref().map(|it| (Arc::clone(&it.file), it.next())) else {
            return Ok(0);
        };
        file.sync_data().map(|()| next)
    }

    fn path(&self, first: u64) -> PathBuf {
        self.dir.join(format!("{first:020}.tape"))
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("no thread panics with the lock")
    }
}

/// Where the tape on disk ends.
pub struct Resumed {
    pub ledger: Ledger,
    /// Of the last segment's base.
    pub base_committee: u32,
    pub hold_us: Option<u32>,
}

/// The one writer.
pub struct Archive {
    reader: Reader,
    retention_bytes: u64,
}

impl Archive {
    /// Cuts off what a crash has torn. Peers and the clerks still have that. What is left is synced.
    pub fn open(reader: Reader, retention_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(&reader.dir)?;
        let mut closed = BTreeMap::new();
        for file in fs::read_dir(&reader.dir)? {
            let file = file?;
            let first = file.file_name().to_str().and_then(|name| name.strip_suffix(".tape")?.parse().ok());
            if let Some(first) = first {
                closed.insert(first, file.metadata()?.len());
            }
        }
        let mut last: Option<Segment> = None;
        while last.is_none()
            && let Some((first, _)) = closed.pop_last()
        {
            let mut segment = Segment::scan(&reader.path(first), first)?;
            let mut sound = 0;
            while let Some(found) = segment.found(sound) {
                match found.read() {
                    Ok(_) => sound += 1,
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => break,
                    Err(error) => return Err(error),
                }
            }
            segment.places.truncate(sound);
            if sound == 0 {
                fs::remove_file(reader.path(first))?;
            } else {
                segment.file.set_len(segment.bytes())?;
                segment.file.sync_data()?;
                last = Some(segment);
            }
        }
        let awaited = fs::read(reader.dir.join(AWAITED)).ok().and_then(|it| decode::<Range<u64>>(&it));
        let mut contents = reader.lock();
        contents.awaited =
            awaited.filter(|it| last.as_ref().is_some_and(|last| it.end <= last.first)).unwrap_or_default();
        (contents.closed, contents.last) = (closed, last);
        drop(contents);
        Ok(Self { reader, retention_bytes })
    }

    pub fn open_for_good(reader: Reader) -> io::Result<Self> {
        reader.lock().is_for_good = true;
        Self::open(reader, u64::MAX)
    }

    /// Begins the tape, if there is none.
    pub fn resume(&mut self, roster: &Roster) -> io::Result<Resumed> {
        if !self.reader.is_open() {
            self.begin_segment(0, &Ledger::genesis(roster).encode())?;
        }
        let (reader, mut hold_us) = (&self.reader, None);
        let unsound = || io::Error::new(io::ErrorKind::InvalidData, "its last segment makes no sense");
        let next = reader.numbers().end;
        let mut ledger =
            Ledger::decode(&reader.base(next).map_err(io::Error::other)?.read()?).ok_or_else(unsound)?;
        let base_committee = ledger.tip().committee;
        while ledger.blocks() < next {
            let entry = Entry::decode(reader.find(ledger.blocks()).map_err(io::Error::other)?.read()?)
                .ok_or_else(unsound)?;
            hold_us =
                Some(ledger.replay(&entry.certified).ok().and_then(<[_]>::last).ok_or_else(unsound)?.hold_us);
        }
        Ok(Resumed { ledger, base_committee, hold_us })
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// It leaves as much free as it takes. The log needs the disk more, since it has orders that nobody else has.
    fn allowed_bytes(&self) -> u64 {
        if self.reader.lock().is_for_good {
            return self.retention_bytes;
        }
        let Ok(space) = nix::sys::statvfs::statvfs(&*self.reader.dir) else { return self.retention_bytes };
        let room = self.reader.lock().bytes() + space.blocks_available() * space.fragment_size();
        self.retention_bytes.min((room / 2).max(LEAST_ALLOWED_BYTES))
    }

    pub fn wants_segment(&self) -> bool {
        self.is_last_over(self.segment_bytes())
    }

    fn segment_bytes(&self) -> u64 {
        (self.allowed_bytes() / 8).min(LARGEST_SEGMENT_BYTES)
    }

    fn is_last_over(&self, enough: u64) -> bool {
        self.reader.lock().last.as_ref().is_none_or(|last| last.places.len() > 1 && last.bytes() >= enough)
    }

    pub fn set_awaited(&mut self, numbers: Range<u64>) {
        let _ = fs::write(self.reader.dir.join(AWAITED), encode(&numbers));
        self.reader.lock().awaited = numbers;
    }

    pub fn retire_before(&mut self, first: u64) -> io::Result<()> {
        while self.reader.numbers().start < first && self.make_room()? {}
        Ok(())
    }

    pub fn keep_to_its_room(&mut self) -> io::Result<()> {
        self.retire(self.allowed_bytes())
    }

    /// Whether the draft is as large as this archive's segments grow.
    pub fn is_filled_by(&self, draft: &Self) -> bool {
        draft.is_last_over(self.segment_bytes())
    }

    /// The first block of each segment.
    pub fn firsts(&self) -> Vec<u64> {
        let contents = self.reader.lock();
        contents.closed.keys().copied().chain(contents.last.as_ref().map(|it| it.first)).collect()
    }

    /// A block that a reader has failed to read, and that still cannot be read.
    pub fn take_damaged(&self) -> Option<u64> {
        let number = self.reader.lock().damaged.take()?;
        self.reader.entry(number).err()?;
        self.reader.lock().damaged.take()
    }

    /// An archive beside this one, with one segment that begins at `first`.
    pub fn draft(&self, first: u64, base: &[u8]) -> io::Result<Self> {
        self.drop_draft();
        let mut draft = self.last_draft()?;
        draft.begin_segment(first, base).map(|()| draft)
    }

    /// As an earlier attempt has left it.
    pub(crate) fn last_draft(&self) -> io::Result<Self> {
        Self::open(Reader::new(&self.reader.dir.join(DRAFT), Instant::ZERO), u64::MAX)
    }

    pub(crate) fn drop_draft(&self) {
        let _ = fs::remove_dir_all(self.reader.dir.join(DRAFT));
    }

    /// Puts the draft in the place of the closed segments that hold these blocks, unless they have been retired.
    pub fn replace(&mut self, numbers: Range<u64>, draft: &Self) -> io::Result<()> {
        let (first, from) = (numbers.start, draft.reader.path(numbers.start));
        if self.reader.numbers().start > first {
            return remove(&from);
        }
        draft.reader.sync()?;
        fs::rename(from, self.reader.path(first))?;
        let mut contents = self.reader.lock();
        let merged: Vec<_> = contents.closed.extract_if(first + 1..numbers.end, |_, _| true).collect();
        contents.closed.insert(first, draft.reader.lock().bytes());
        let _unindexed = std::mem::take(&mut contents.indexed);
        drop(contents);
        File::open(&self.reader.dir)?.sync_all()?;
        merged.into_iter().try_for_each(|(first, _)| remove(&self.reader.path(first)))
    }

    /// Gives up every block, and goes on from `first`.
    pub fn begin_again(&mut self, first: u64, base: &[u8]) -> io::Result<()> {
        self.retire(0)?;
        remove(&self.reader.dir.join(SPARE))?;
        self.begin_segment(first, base)?;
        self.retire(0).map(|()| self.keep_spare(base))
    }

    /// Keeps room for a checkpoint like this one, as far as there is any.
    pub fn keep_spare(&self, base: &[u8]) {
        let _ = fs::write(self.reader.dir.join(SPARE), vec![0; 2 * base.len() + (16 << 10)]);
    }

    /// If `first` does not follow the last block, those in between count as damaged.
    pub fn begin_segment(&mut self, first: u64, base: &[u8]) -> io::Result<()> {
        self.reader.sync()?;
        self.retire(self.allowed_bytes() / 8 * 7)?;
        let path = self.reader.path(first);
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        file.write_all_at(&MAGIC, 0)?;
        let place = write(&file, MAGIC.len() as u64, first..first, base.len(), base)?;
        file.sync_data()?;
        File::open(&self.reader.dir)?.sync_all()?;
        let mut contents = self.reader.lock();
        let before = contents.last.replace(Segment { first, file: Arc::new(file), places: vec![place] });
        contents.closed.extend(before.iter().filter(|it| it.first < first).map(|it| (it.first, it.bytes())));
        drop(contents);
        Ok(())
    }

    /// After a failure the same entry can be appended again.
    pub fn append(&mut self, numbers: Range<u64>, bare_bytes: usize, bytes: &[u8]) -> io::Result<()> {
        let (file, offset) = {
            let contents = self.reader.lock();
            let last = contents.last.as_ref().expect("a segment has been begun");
            assert_eq!(last.next(), numbers.start, "the tape has no gaps");
            (Arc::clone(&last.file), last.bytes())
        };
        let place = write(&file, offset, numbers, bare_bytes, bytes)?;
        self.reader.lock().last.as_mut().expect("only this writer changes it").places.push(place);
        Ok(())
    }

    /// Gives up the oldest segment, for a disk that is full. False if only the last is left.
    pub fn make_room(&mut self) -> io::Result<bool> {
        let mut contents = self.reader.lock();
        let Some((first, _)) = contents.closed.pop_first() else { return Ok(false) };
        let _unindexed =
            contents.indexed.iter().position(|it| it.first == first).map(|at| contents.indexed.remove(at));
        drop(contents);
        remove(&self.reader.path(first)).map(|()| true)
    }

    fn retire(&mut self, most_bytes: u64) -> io::Result<()> {
        loop {
            let kept = self.reader.lock().bytes();
            if kept <= most_bytes || !self.make_room()? {
                return Ok(());
            }
        }
    }
}

fn write(
    file: &File,
    offset: u64,
    numbers: Range<u64>,
    bare_bytes: usize,
    bytes: &[u8],
) -> io::Result<Place> {
    let whole_bytes = u32::try_from(bytes.len()).map_err(io::Error::other)?;
    let place = Place {
        numbers,
        bare_bytes: bare_bytes as u32,
        whole_bytes,
        checksum: crc32fast::hash(bytes),
        offset,
    };
    file.write_all_at(&place.encode(), offset)?;
    file.write_all_at(bytes, offset + HEADER_BYTES as u64)?;
    Ok(place)
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
