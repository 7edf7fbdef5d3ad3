//! A clerk's files. They live in memory, and every change to them goes into one log, in order.
//!
//! So after a crash all files are as they were at one moment, and the engine never sees a torn write. Its own syncs
//! cost nothing: the clerk syncs the log once, before a vote leaves. journal/tape-clerk-disk.md has the reasons.

mod disk;
mod log;

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use disk::{Disk, FileDisk};
pub use log::{Found, Log};

/// Writes of so many bytes are compared with the last so many others.
const LONG_WRITE_BYTES: usize = 1024;
const LONG_WRITES: usize = 64;

/// A folder, and a name within it.
pub type Name = (String, Vec<u8>);
type Content = Arc<Mutex<Vec<u8>>>;

#[derive(Serialize, Deserialize)]
enum Change<'a> {
    Write {
        offset: u64,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    Resize(u64),
    Remove,
    /// Writes bytes that another file has. The engine keeps three copies of each proposal.
    Copy {
        offset: u64,
        from: Cow<'a, Name>,
        span: Range<usize>,
    },
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Change<'_> {
    fn apply(&self, content: &mut Vec<u8>) {
        match *self {
            Self::Write { offset, bytes } if offset == content.len() as u64 => {
                content.extend_from_slice(bytes)
            }
            Self::Write { offset, bytes } => {
                let range = offset as usize..offset as usize + bytes.len();
                content.resize(content.len().max(range.end), 0);
                content[range].copy_from_slice(bytes);
            }
            Self::Resize(length) => content.resize(length as usize, 0),
            Self::Remove | Self::Copy { .. } => {}
        }
    }

    fn note(&self, name: &Name, changes: &mut Vec<u8>) {
        *changes =
            postcard::to_extend(&(name, self), std::mem::take(changes)).expect("plain data always encodes");
    }
}

#[derive(Default)]
struct Inner {
    files: BTreeMap<Name, Content>,
    /// What the log does not have yet.
    changes: Vec<u8>,
    long_writes: VecDeque<(Name, Range<usize>)>,
}

impl Inner {
    /// Call it before the change is made.
    fn note(&mut self, name: &Name, change: &Change<'_>) {
        let &Change::Write { offset, bytes } = change else { return change.note(name, &mut self.changes) };
        let has_them = |(from, span): &&(Name, Range<usize>)| {
            span.len() == bytes.len()
                && self.files.get(from).is_some_and(|it| it.lock().get(span.clone()) == Some(bytes))
        };
        let is_long = bytes.len() >= LONG_WRITE_BYTES;
        match is_long.then(|| self.long_writes.iter().rfind(has_them)).flatten() {
            Some((from, span)) => Change::Copy { offset, from: Cow::Borrowed(from), span: span.clone() }
                .note(name, &mut self.changes),
            None => change.note(name, &mut self.changes),
        }
        if is_long {
            self.long_writes.drain(..self.long_writes.len().saturating_sub(LONG_WRITES));
            self.long_writes.push_back((name.clone(), offset as usize..offset as usize + bytes.len()));
        }
    }
}

/// Clones share the files.
#[derive(Clone, Default)]
pub struct Store(Arc<Mutex<Inner>>);

/// An open file. It can still be read after it has been removed.
pub struct File {
    store: Store,
    name: Name,
    content: Content,
}

impl Store {
    /// Makes the file if it is missing.
    pub fn open(&self, folder: &str, name: &[u8]) -> File {
        let (name, inner) = ((folder.to_owned(), name.to_vec()), &mut *self.0.lock());
        let content = inner.files.entry(name.clone()).or_insert_with(|| {
            Change::Resize(0).note(&name, &mut inner.changes);
            Content::default()
        });
        File { store: self.clone(), content: content.clone(), name }
    }

    /// Replaces all of a file.
    pub fn put(&self, folder: &str, name: &[u8], bytes: &[u8]) {
        let file = self.open(folder, name);
        if file.size() > bytes.len() as u64 {
            file.resize(0);
        }
        file.write(0, bytes);
    }

    pub fn get(&self, folder: &str, name: &[u8]) -> Option<Vec<u8>> {
        self.0.lock().files.get(&(folder.to_owned(), name.to_vec())).map(|it| it.lock().clone())
    }

    pub fn has(&self, folder: &str, name: &[u8]) -> bool {
        self.0.lock().files.contains_key(&(folder.to_owned(), name.to_vec()))
    }

    /// In rising order.
    pub fn names(&self, folder: &str) -> Vec<Vec<u8>> {
        let inner = self.0.lock();
        let from_there = inner.files.range((folder.to_owned(), Vec::new())..).map(|it| it.0);
        from_there.take_while(|it| it.0 == folder).map(|it| it.1.clone()).collect()
    }

    /// False if there was no such file.
    pub fn remove(&self, folder: &str, name: &[u8]) -> bool {
        let (name, inner) = ((folder.to_owned(), name.to_vec()), &mut *self.0.lock());
        inner.files.remove(&name).inspect(|_| Change::Remove.note(&name, &mut inner.changes)).is_some()
    }

    pub fn remove_folders(&self, prefix: &str) {
        let inner = &mut *self.0.lock();
        for (name, _) in inner.files.extract_if(.., |name, _| name.0.starts_with(prefix)) {
            Change::Remove.note(&name, &mut inner.changes);
        }
    }

    /// The size of all the files.
    fn bytes(&self) -> u64 {
        self.0.lock().files.iter().map(|(name, it)| (name.0.len() + it.lock().len()) as u64).sum()
    }

    /// The bytes of changes that the log does not have yet.
    pub fn unsaved(&self) -> usize {
        self.0.lock().changes.len()
    }

    fn take_changes(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock().changes)
    }

    /// The changes that make all the files from nothing.
    fn take_snapshot(&self) -> Vec<u8> {
        let (inner, mut changes) = (&mut *self.0.lock(), Vec::new());
        inner.changes = Vec::new();
        for (name, content) in &inner.files {
            Change::Write { offset: 0, bytes: &content.lock() }.note(name, &mut changes);
        }
        changes
    }

    fn replay(&self, mut changes: &[u8]) {
        let files = &mut self.0.lock().files;
        while let Ok(((name, change), rest)) = postcard::take_from_bytes::<(Name, Change<'_>)>(changes) {
            match change {
                Change::Remove => drop(files.remove(&name)),
                Change::Copy { offset, from, span } => {
                    let bytes = files.get(&from).and_then(|it| it.lock().get(span).map(<[u8]>::to_vec));
                    let write = Change::Write { offset, bytes: &bytes.unwrap_or_default() };
                    write.apply(&mut files.entry(name).or_default().lock());
                }
                change => change.apply(&mut files.entry(name).or_default().lock()),
            }
            changes = rest;
        }
    }
}

impl File {
    pub fn size(&self) -> u64 {
        self.content.lock().len() as u64
    }

    /// None if the file is too short.
    pub fn read(&self, offset: u64, length: usize) -> Option<Vec<u8>> {
        self.content.lock().get(usize::try_from(offset).ok()?..)?.get(..length).map(<[u8]>::to_vec)
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) {
        self.change(&Change::Write { offset, bytes });
    }

    pub fn resize(&self, length: u64) {
        self.change(&Change::Resize(length));
    }

    fn change(&self, change: &Change<'_>) {
        let inner = &mut *self.store.0.lock();
        if inner.files.get(&self.name).is_some_and(|it| Arc::ptr_eq(it, &self.content)) {
            inner.note(&self.name, change);
        }
        change.apply(&mut self.content.lock());
    }
}
