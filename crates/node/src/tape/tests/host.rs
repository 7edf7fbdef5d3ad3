//! One machine, and what can befall it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use evencast_disk::{FaultyDisk, flip_bit};
use evencast_proto::SecretKey;
use evencast_types::{Instant, NodeId, Roster};
use rand::Rng;
use rand::seq::IndexedRandom;
use tempfile::TempDir;

use super::process::Process;

const FOLDERS: [&str; 2] = ["tape", "clerk"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    /// The signers have ended its key, and it never hears of that.
    Unaware,
    /// One of two machines with the same key, each of which talks to half of the members.
    Twin(u16),
    /// Sends a mangled copy before each note.
    Garbling,
    /// Offers the checkpoint of a tape that it has signed alone, as the founder.
    Forging,
}

/// The tape's and the clerk's files, with the roster of that time.
pub struct Backup(Vec<(PathBuf, Vec<u8>)>, Arc<Roster>);

impl Backup {
    pub fn empty(roster: &Arc<Roster>) -> Self {
        Self(Vec::new(), roster.clone())
    }
}

pub struct Host {
    pub id: NodeId,
    pub key: SecretKey,
    pub roster: Arc<Roster>,
    pub conduct: Conduct,
    /// Hosts reach each other only on the same side.
    pub side: u8,
    pub paused_until: Instant,
    pub process: Option<Process>,
    pub disk: FaultyDisk,
    dir: TempDir,
}

impl Host {
    pub fn new(id: NodeId, key: SecretKey, roster: Arc<Roster>) -> Self {
        // Folders are really synced, which costs nothing in memory.
        let dir = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let (side, paused_until, process, disk) = Default::default();
        Self { id, key, roster, conduct: Conduct::Honest, side, paused_until, process, disk, dir }
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn is_listed_in(&self, roster: &Roster) -> bool {
        roster.member(self.id).is_some_and(|it| it.keys.contains(&self.key.public()))
    }

    fn files(&self) -> Vec<PathBuf> {
        let files = FOLDERS.iter().flat_map(|it| fs::read_dir(self.dir().join(it))).flatten();
        let mut files = Vec::from_iter(
            files.map(|it| it.unwrap().path()).filter(|it| it.is_file() && !it.ends_with("clerk.new")),
        );
        files.sort();
        files
    }

    pub fn back_up(&self) -> Backup {
        let read = |it: PathBuf| (it.strip_prefix(self.dir()).unwrap().to_owned(), fs::read(&it).unwrap());
        Backup(self.files().into_iter().map(read).collect(), self.roster.clone())
    }

    pub fn restore(&mut self, Backup(files, roster): &Backup) {
        (self.process, self.disk, self.roster) = (None, FaultyDisk::default(), roster.clone());
        FOLDERS.into_iter().for_each(|it| self.empty(it));
        files.iter().for_each(|(path, bytes)| fs::write(self.dir().join(path), bytes).unwrap());
    }

    fn empty(&self, folder: &str) {
        let _ = fs::remove_dir_all(self.dir().join(folder));
        fs::create_dir(self.dir().join(folder)).unwrap();
    }

    pub fn cut_power(&mut self, rng: &mut impl Rng) {
        self.process = None;
        self.disk.cut_power(rng);
    }

    pub fn flip_bits(&self, rng: &mut impl Rng) {
        for _ in 0..3 {
            if let Some(file) = self.files().choose(rng).filter(|it| it.metadata().unwrap().len() > 0) {
                flip_bit(file, rng).unwrap();
            }
        }
    }
}
