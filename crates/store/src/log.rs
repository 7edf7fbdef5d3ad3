//! The core's end of the log.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use evencast_proto::ID_MEMORY;
use evencast_proto::batch::Batch;
use evencast_proto::fork::Fork;
use evencast_proto::store::{Mark, Record, Store, Word};
use evencast_types::{NodeId, Sequence};

use crate::directory::{Directory, OpenError};
use crate::disk::{Disk, RealDisk};
use crate::entry::Entry;
use crate::reader::Reader;
use crate::recover::recover;
use crate::retention::Retention;
use crate::shared::Shared;
use crate::writer::{LAZY_COMMIT_BYTES, MAX_PENDING_BYTES, Writer};

#[derive(Clone, Debug)]
pub struct Options {
    pub dir: PathBuf,
    pub venue: String,
    pub node: NodeId,
    /// The segments stay within about this size. The oldest go first, a sixteenth at a time, but
    /// none before it is [`ID_MEMORY`] old.
    pub retention_bytes: u64,
}

/// Dropping it writes out what is pending, and releases the directory.
pub struct Log {
    reader: Reader,
    writer: Option<JoinHandle<()>>,
}

impl Log {
    /// `on_change` is given the durable mark, on the writer's thread, whenever that mark has moved
    /// or the disk has begun to fail. `has_room` may then have changed.
    pub fn open(options: Options, on_change: impl Fn(Mark) + Send + 'static) -> Result<Self, OpenError> {
        Self::open_on(options, ID_MEMORY, RealDisk, on_change)
    }

    pub(crate) fn open_on(
        options: Options,
        least_age: Duration,
        mut disk: impl Disk,
        on_change: impl Fn(Mark) + Send + 'static,
    ) -> Result<Self, OpenError> {
        let io = OpenError::io(&options.dir);
        let directory = Arc::new(Directory::open(&options.dir, &options.venue, options.node)?);
        let shared = Arc::new(Shared::new(recover(&directory, &mut disk).map_err(&io)?));
        let retention = Retention::new(shared.clone(), directory.clone(), options.retention_bytes, least_age);
        let writer = Writer::new(shared.clone(), directory, retention, disk);
        let writer =
            thread::Builder::new().name("log-writer".into()).spawn(|| writer.run(on_change)).map_err(&io)?;
        Ok(Self { reader: Reader::new(shared), writer: Some(writer) })
    }

    /// Starts making every record up to `mark` durable, at once. It does not wait for that.
    pub fn sync(&self, mark: Mark) {
        let mut state = self.shared().state.lock();
        state.wanted = state.wanted.max(mark.min(state.appended));
        let is_due = state.wanted > state.durable;
        drop(state);
        if is_due {
            self.wake_writer();
        }
    }

    pub fn appended(&self) -> Mark {
        self.shared().state.lock().appended
    }

    pub fn durable(&self) -> Mark {
        self.shared().state.lock().durable
    }

    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    fn shared(&self) -> &Shared {
        &self.reader.shared
    }

    fn wake_writer(&self) {
        self.writer.iter().for_each(|writer| writer.thread().unpark());
    }
}

impl Store for Log {
    fn append(&mut self, record: Record) {
        let shared = &self.reader.shared;
        let mut state = shared.state.lock();
        let entry = Entry { position: state.end, back: state.index.back_for(&record), record };
        state.end = entry.after();
        state.appended.0 += 1;
        state.words += u64::from(matches!(entry.record, Record::Word(_)));
        state.recent.push_back(entry.clone());
        state.index.apply(entry);
        shared.end.store(state.end, Ordering::Release);
        let pending_bytes = state.pending_bytes();
        if pending_bytes > MAX_PENDING_BYTES {
            shared.has_room.store(false, Ordering::Relaxed);
        }
        drop(state);

        if pending_bytes >= LAZY_COMMIT_BYTES {
            self.wake_writer();
        }
    }

    fn has_room(&self) -> bool {
        self.shared().has_room.load(Ordering::Relaxed)
    }

    fn read(&self, publisher: NodeId, after: Sequence, visit: &mut dyn FnMut(Batch) -> ControlFlow<()>) {
        self.shared().visit_chain(publisher, after, visit);
    }

    fn read_back(&self, publisher: NodeId, end: Sequence, visit: &mut dyn FnMut(Batch) -> ControlFlow<()>) {
        self.reader.read_back(publisher, end, visit);
    }

    fn last(&self, publisher: NodeId) -> Option<Batch> {
        self.reader.last(publisher)
    }

    fn unsent(&self) -> Vec<Batch> {
        let signed = |entry: &Entry| match &entry.record {
            Record::Signed(batch) => Some(batch.clone()),
            _ => None,
        };
        self.shared().state.lock().index.unsent.iter().filter_map(signed).collect()
    }

    fn forks(&self) -> Vec<Fork> {
        self.reader.forks()
    }

    fn words(&self) -> Vec<Word> {
        let word = |entry: &Entry| match entry.record {
            Record::Word(word) => Some(word),
            _ => None,
        };
        self.shared().state.lock().index.words.values().filter_map(word).collect()
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.shared().state.lock().closing = true;
        self.wake_writer();
        if let Some(writer) = self.writer.take() {
            drop(writer.join());
        }
    }
}
