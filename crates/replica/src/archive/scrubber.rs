//! Reads every file of the tape over and over, so that damage is found while peers still have the blocks.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use super::Reader;
use super::file::Name;

/// A start reads the tape quickly once, since it knows nothing of what befell the disk meanwhile.
const FIRST_BYTES_PER_S: f64 = (32 << 20) as f64;
const LATER_BYTES_PER_S: f64 = (1 << 20) as f64;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(30);
/// How often one of the files that have failed a read is read again.
const DOUBT_EVERY: Duration = Duration::from_secs(1);
/// How often it looks for files that have been deleted. A round over a long tape takes days.
const LIST_EVERY: Duration = Duration::from_secs(5);

pub struct Scrubber {
    reader: Reader,
    /// A round goes from the newest file to the oldest. This is the last that it has read.
    reached: Option<Name>,
    last_doubted: Option<Name>,
    bytes_per_s: f64,
    /// What is left of the pauses before the round's next file, the next doubted one and the next look at the folder.
    rest: Duration,
    doubt_rest: Duration,
    list_rest: Duration,
}

impl Scrubber {
    pub fn new(reader: Reader) -> Self {
        let (reached, last_doubted, rest, doubt_rest, list_rest) = Default::default();
        Self { reader, reached, last_doubted, bytes_per_s: FIRST_BYTES_PER_S, rest, doubt_rest, list_rest }
    }

    /// Runs it on a thread of its own, until the result is dropped.
    pub fn spawn(mut self) -> io::Result<impl Send + use<>> {
        let (handle, stop) = mpsc::channel::<()>();
        let work = move || while stop.recv_timeout(self.step()) == Err(mpsc::RecvTimeoutError::Timeout) {};
        std::thread::Builder::new().name("tape-scrub".into()).spawn(work).map(|_| handle)
    }

    /// Returns how long to wait before the next step.
    pub fn step(&mut self) -> Duration {
        let before = |name: Option<Name>| (Unbounded, name.map_or(Unbounded, Excluded));
        if self.doubt_rest.is_zero() {
            let contents = self.reader.lock();
            let earlier = contents.doubted.range(before(self.last_doubted)).next_back();
            self.last_doubted = earlier.or(contents.doubted.last()).copied();
            drop(contents);
            self.doubt_rest = DOUBT_EVERY;
            self.reader.does_disk_read();
            self.last_doubted.into_iter().for_each(|name| drop(self.reader.check(name)));
        }
        if self.list_rest.is_zero() {
            self.list_rest = LIST_EVERY;
            self.check_deleted();
        }
        if self.rest.is_zero() {
            self.reached = self.reader.lock().files.range(before(self.reached)).next_back().map(|it| *it.0);
            self.rest = match self.reached {
                Some(name) => {
                    let length = self.reader.check(name).ok().flatten().map_or(0, |it| it.length);
                    Duration::from_secs_f64(length as f64 / self.bytes_per_s)
                }
                None => {
                    self.bytes_per_s = LATER_BYTES_PER_S;
                    BETWEEN_ROUNDS
                }
            };
        }
        let wait = self.rest.min(self.doubt_rest).min(self.list_rest);
        for rest in [&mut self.rest, &mut self.doubt_rest, &mut self.list_rest] {
            *rest -= wait;
        }
        wait
    }

    /// Checks each file that should hold blocks, and is not in the folder.
    fn check_deleted(&self) {
        let listed = match fs::read_dir(&self.reader.dir) {
            Ok(files) => files.filter_map(|it| Name::parse(it.ok()?.file_name().to_str()?)).collect(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
            Err(_) => return,
        };
        let contents = self.reader.lock();
        let deleted =
            contents.files.iter().filter(|(name, kept)| kept.held.end() > 0 && !listed.contains(name));
        let deleted = Vec::from_iter(deleted.map(|it| *it.0));
        drop(contents);
        for name in deleted {
            drop(self.reader.check(name));
        }
    }
}
