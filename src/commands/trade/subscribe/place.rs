//! The cursor file. It follows what the reader has taken, which can be a pipe's length behind what was printed.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use anyhow::Context;
use evencast_client::{Cursor, Event};

/// An event, and how many bytes of output there are up to its end.
pub type Printed = (u64, Event);

pub struct Place {
    path: PathBuf,
    cursor: Cursor,
    printed: Receiver<Printed>,
    untaken: VecDeque<Printed>,
    has_moved: bool,
}

impl Place {
    pub fn new(path: PathBuf, cursor: Cursor, printed: Receiver<Printed>) -> Self {
        Self { path, cursor, printed, untaken: VecDeque::new(), has_moved: false }
    }

    pub fn advance(&mut self, taken_bytes: u64) {
        self.untaken.extend(self.printed.try_iter());
        while let Some((_, mut event)) = self.untaken.pop_front_if(|(end, _)| *end <= taken_bytes) {
            self.cursor.admit(&mut event);
            self.has_moved = true;
        }
    }

    /// The whole cursor can be too large to save often.
    pub fn save_brief(&mut self, out: &File) -> anyhow::Result<()> {
        if std::mem::take(&mut self.has_moved) { self.write(self.cursor.save_brief(), out) } else { Ok(()) }
    }

    pub fn save_whole(&self, out: &File) -> anyhow::Result<()> {
        self.write(self.cursor.save(), out)
    }

    fn write(&self, text: String, out: &File) -> anyhow::Result<()> {
        // After a power cut, the cursor must not be ahead of an output file either.
        if out.metadata()?.is_file() {
            out.sync_data().context("standard output")?;
        }
        evencast_config::replace(&self.path, &(text + "\n")).context("cannot save the cursor")
    }
}

pub fn load(path: &Path) -> anyhow::Result<Option<Cursor>> {
    let read = || {
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        anyhow::Ok(Some(Cursor::load(text.trim_start_matches('\u{feff}'))?))
    };
    read().with_context(|| format!("cannot resume from {}", path.display()))
}
