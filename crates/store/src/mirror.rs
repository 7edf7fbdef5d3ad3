//! A second file for the node's own records, which may be on no other disk until they are confirmed. A start takes from
//! it whatever it cannot read of them in the segments or the checkpoint. See `journal/mirror-of-own-orders.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use bytes::BufMut;
use evencast_durable::{Disk, DurableFile, SECTOR_BYTES, has_lost_name, read_around_errors};

use crate::entry::{LogEntry, Salt};
use crate::shared::Shared;

/// The file is written afresh once it has a segment's worth of confirmed records, within these bounds.
const SPENT_BYTES: [u64; 2] = [256 << 10, 16 << 20];

/// What the last process left in the file. A start seldom needs any of its megabytes, so they stay in one allocation.
pub struct Mirrored {
    bytes: Vec<u8>,
    salt: Salt,
    /// By position, where each sound frame begins.
    offsets: BTreeMap<u64, usize>,
    /// It has every accepted order that is not confirmed. A log of release 0.4.0 or earlier has no such file.
    pub is_whole: bool,
}

impl Mirrored {
    pub fn read(path: &Path, salt: Salt) -> Self {
        let read = File::open(path).and_then(|file| Ok(read_around_errors(&file, file.metadata()?.len())));
        let (bytes, failure) = read.unwrap_or_else(|error| (Vec::new(), Some(error)));
        let is_blank = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
        let (mut offsets, mut is_whole, mut end) = (BTreeMap::new(), failure.is_none(), 0);
        for (offset, entry) in LogEntry::salvage_with_offsets(salt, &bytes) {
            is_whole &= is_blank(&bytes[end..offset - size_of::<u64>()]);
            end = offset + LogEntry::claimed_bytes(&bytes[offset..]).expect("the frame is sound");
            offsets.insert(entry.position, offset);
        }
        Self { is_whole: is_whole && is_blank(&bytes[end..]), bytes, salt, offsets }
    }

    pub fn entries(&self, positions: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = LogEntry> {
        let decode = |(&position, &offset)| LogEntry::decode(self.salt, position, &mut &self.bytes[offset..]);
        self.offsets.range(positions).filter_map(decode)
    }
}

/// It fills whole sectors, so that no later write can spoil these records.
fn encode(salt: Salt, entries: &[LogEntry]) -> Vec<u8> {
    let mut out = Vec::new();
    for entry in entries {
        out.put_u64_le(entry.position);
        entry.encode(salt, &mut out);
    }
    out.resize(out.len().next_multiple_of(SECTOR_BYTES), 0);
    out
}

pub struct Mirror {
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
    path: PathBuf,
    salt: Salt,
    file: Option<Arc<DurableFile>>,
    /// The ends of the thread that syncs it.
    to_sync: mpsc::Sender<Arc<DurableFile>>,
    synced: mpsc::Receiver<io::Result<u64>>,
}

impl Mirror {
    /// It writes nothing yet.
    pub fn start(shared: Arc<Shared>, disk: Arc<dyn Disk>, path: PathBuf, salt: Salt) -> io::Result<Self> {
        let ((to_sync, files), (outcomes, synced)) = (mpsc::channel::<Arc<DurableFile>>(), mpsc::channel());
        let sync = move || files.iter().try_for_each(|file| outcomes.send(file.sync()));
        std::thread::Builder::new().name("log-mirror".into()).spawn(sync)?;
        Ok(Self { shared, disk, path, salt, file: None, to_sync, synced })
    }

    /// Replaces the file by one that has just the records that are not confirmed.
    pub fn renew(&mut self) -> io::Result<Arc<DurableFile>> {
        let entries: Vec<_> = self.shared.state.lock().index.unconfirmed().cloned().collect();
        let (draft, bytes) = (self.path.with_extension("new"), encode(self.salt, &entries));
        let file = DurableFile::replace(&self.disk, &draft, &self.path, &bytes)?;
        self.shared.state.lock().is_mirrored = true;
        Ok(Arc::clone(self.file.insert(Arc::new(file))))
    }

    /// Makes `entries` durable here, while `segment` is synced.
    pub fn sync_beside(&mut self, entries: &[LogEntry], segment: &DurableFile) -> io::Result<()> {
        if entries.is_empty() {
            return segment.sync().map(drop);
        }
        let file = self.sound_file().map_or_else(|| self.renew(), Ok)?;
        file.append(&encode(self.salt, entries))?;
        self.to_sync.send(file).expect("its thread ends after this one");
        segment.sync().and(self.synced.recv().expect("its thread ends after this one")).map(drop)
    }

    /// Call it between commits. If it fails, the file only stays longer, or the next commit fails too.
    pub fn tidy(&mut self, segment_bytes: u64) {
        // A batch is here as it was signed, and again as it was handed over.
        let needed_bytes = 2 * self.shared.state.lock().index.unconfirmed_bytes();
        let most_bytes = needed_bytes + segment_bytes.clamp(SPENT_BYTES[0], SPENT_BYTES[1]);
        if self.file.is_some() && self.sound_file().is_none_or(|file| file.end() > most_bytes) {
            drop(self.renew());
        }
    }

    fn sound_file(&self) -> Option<Arc<DurableFile>> {
        let is_spoilt = |it: &DurableFile| {
            it.is_poisoned() || has_lost_name(it.file(), &self.path, |named| named.len() < it.end())
        };
        self.file.clone().filter(|file| !is_spoilt(file))
    }
}
