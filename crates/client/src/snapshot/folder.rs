//! The files of one engine in a folder of snapshots, which its replicas may share. Python's `_snapshot_folder.py` has the
//! same rules.
//!
//! Beside a snapshot `SHA256.ENGINE` lies an empty **label** for each block after which it was kept, `SHA256.ENGINE@BLOCK`.
//! A `+` after that spares it until a later one is attested. A snapshot goes with its last label.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use hex::FromHex;

use super::{Attestation, EngineName, SnapshotName};

/// So many of the newest stay, whoever attests them.
const KEPT: usize = 8;
/// A draft of this age was left by a crash.
const DEAD_DRAFT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Label {
    pub block: u64,
    pub name: SnapshotName,
    pub is_spared: bool,
}

pub(super) struct Folder<'a> {
    path: &'a Path,
    labels: BTreeSet<Label>,
}

/// Another replica may have deleted the file.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// The snapshot of that engine which a file is or labels, and the label.
fn parse(file_name: &str, engine: EngineName) -> Option<(SnapshotName, Option<Label>)> {
    let (sha256, rest) = file_name.split_once('.')?;
    let name = SnapshotName { engine, sha256: FromHex::from_hex(sha256).ok()? };
    let Some(label) = rest.strip_prefix(&format!("{engine}@")) else {
        return (rest == engine.to_string()).then_some((name, None));
    };
    let block = label.trim_end_matches('+').parse().ok()?;
    Some((name, Some(Label { block, name, is_spared: label.ends_with('+') })))
}

impl<'a> Folder<'a> {
    /// Snapshots that release 0.5.0 kept have no label. Any may be attested, so they are spared, as of the block
    /// before `newest`.
    pub fn open(path: &'a Path, newest: Attestation) -> io::Result<Self> {
        let (engine, mut snapshots) = (newest.name.engine, Vec::new());
        let mut folder = Self { path, labels: BTreeSet::new() };
        for entry in fs::read_dir(path)?.collect::<Result<Vec<_>, _>>()? {
            let Ok(file_name) = entry.file_name().into_string() else { continue };
            match parse(&file_name, engine) {
                Some((_, Some(label))) => drop(folder.labels.insert(label)),
                Some((name, None)) => snapshots.push(name),
                None if file_name.starts_with(&format!("{engine}.")) && file_name.ends_with(".draft") => {
                    let modified = unless_gone(entry.metadata().and_then(|it| it.modified()))?;
                    if modified.is_some_and(|it| it.elapsed().is_ok_and(|age| age > DEAD_DRAFT)) {
                        unless_gone(fs::remove_file(entry.path()))?;
                    }
                }
                None => {}
            }
        }
        let labelled = BTreeSet::from_iter(folder.labels.iter().map(|it| it.name));
        for name in snapshots.into_iter().filter(|it| !labelled.contains(it)) {
            folder.label(Label { block: newest.block.saturating_sub(1), name, is_spared: true })?;
        }
        Ok(folder)
    }

    pub fn add(&mut self, Attestation { block, name, .. }: Attestation, bytes: &[u8]) -> io::Result<()> {
        let draft = self.path.join(format!("{}.{:016x}.draft", name.engine, rand::random::<u64>()));
        let mut file = fs::File::create(&draft)?;
        file.write_all(bytes)
            .and_then(|()| file.sync_all())
            .and_then(|()| self.label(Label { block, name, is_spared: false }))
            .and_then(|()| fs::rename(&draft, self.path.join(name.to_string())))
            .inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    fn path_of(&self, Label { block, name, is_spared }: Label) -> PathBuf {
        self.path.join(format!("{name}@{block}{}", if is_spared { "+" } else { "" }))
    }

    pub fn label(&mut self, label: Label) -> io::Result<()> {
        self.labels.insert(label);
        fs::File::create(self.path_of(label)).map(drop)
    }

    pub fn has(&self, name: SnapshotName) -> bool {
        self.path.join(name.to_string()).exists()
    }

    /// Those before the newest [`KEPT`] up to that block, the oldest first.
    pub fn old(&self, last_block: u64) -> Vec<Label> {
        let mut old = Vec::from_iter(self.labels.iter().copied().filter(|it| it.block <= last_block));
        old.truncate(old.len().saturating_sub(KEPT));
        old
    }

    pub fn remove(&mut self, labels: impl IntoIterator<Item = Label>) -> io::Result<()> {
        for label in labels {
            self.labels.remove(&label);
            if self.labels.iter().all(|it| it.name != label.name) {
                unless_gone(fs::remove_file(self.path.join(label.name.to_string())))?;
            }
            unless_gone(fs::remove_file(self.path_of(label)))?;
        }
        Ok(())
    }
}
