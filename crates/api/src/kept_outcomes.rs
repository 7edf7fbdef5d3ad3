//! The file that keeps outcomes through a restart, while the tape is too short to. Without it they are only unknown.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};

use serde::{Deserialize, Serialize};

use crate::outcomes::Outcome;

/// The file is this heading, the hash of the next line, and that line of JSON.
const HEADING: &str = "evencast outcomes 1";

#[derive(Default, Serialize, Deserialize)]
pub struct Kept {
    /// The last roster that had restarted the tape.
    pub restart: Option<u32>,
    /// The first number of each run, its end and its outcome.
    pub runs: Vec<(u64, (u64, Outcome))>,
}

impl Kept {
    pub fn read(path: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(path).ok()?;
        let (heading, json) = text.split_once('\n')?;
        serde_json::from_str(json).ok().filter(|_| heading == heading_of(json))
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        let (json, draft) = (serde_json::to_string(self)?, path.with_extension("new"));
        let mut file = File::create(&draft)?;
        write!(file, "{}\n{json}", heading_of(&json))?;
        file.sync_data()?;
        std::fs::rename(draft, path)
    }
}

fn heading_of(json: &str) -> String {
    format!("{HEADING} {}", blake3::hash(json.as_bytes()))
}

/// It writes on a thread of its own, since a disk can hang. That ends with the sender.
pub fn start_writer(path: PathBuf) -> io::Result<SyncSender<Kept>> {
    let (sender, versions) = sync_channel::<Kept>(1);
    // The log reports a disk that fails, and the next version has all that this one had.
    let write = move || versions.into_iter().for_each(|it| drop(it.write(&path)));
    std::thread::Builder::new().name("outcomes".into()).spawn(write)?;
    Ok(sender)
}
