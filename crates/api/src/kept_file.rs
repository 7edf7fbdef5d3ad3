//! A small file in which the server keeps, through a restart, what the tape may by then be too short to show.
//!
//! It is a heading, the hash of the next line, and that line of JSON.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub trait KeptFile: Serialize + DeserializeOwned + Send + 'static {
    /// Of the file, and of the thread that writes it.
    const NAME: &str;
    const HEADING: &str;

    /// None if the file is missing or damaged.
    fn read(path: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(path).ok()?;
        let (heading, json) = text.split_once('\n')?;
        serde_json::from_str(json).ok().filter(|_| heading == heading_of::<Self>(json))
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let (json, draft) = (serde_json::to_string(self)?, path.with_extension("new"));
        let mut file = File::create(&draft)?;
        write!(file, "{}\n{json}", heading_of::<Self>(&json))?;
        file.sync_data()?;
        std::fs::rename(draft, path)
    }

    /// It writes on a thread of its own, since a disk can hang. That ends with the sender.
    fn start_writer(path: PathBuf) -> io::Result<SyncSender<Self>> {
        let (sender, versions) = sync_channel::<Self>(1);
        // The log reports a disk that fails, and the next version has all that this one had.
        let write = move || versions.into_iter().for_each(|it| drop(it.write(&path)));
        std::thread::Builder::new().name(Self::NAME.into()).spawn(write)?;
        Ok(sender)
    }
}

fn heading_of<T: KeptFile>(json: &str) -> String {
    format!("{} {}", T::HEADING, blake3::hash(json.as_bytes()))
}
