//! The cursor file. It follows what the reader has taken, which can be a pipe's length behind what was printed.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use anyhow::Context;
use evencast_client::{Cursor, Event};

use super::output::Output;
use super::shown::Extent;

/// The field of a cursor file that gives [`Extent::start_bytes`].
const READ_BACK_TO: &str = "read_back_to";

pub struct Printed {
    pub event: Event,
    pub line: Vec<u8>,
    /// How much output there is up to the line's end.
    pub end_bytes: u64,
}

pub struct Place {
    path: PathBuf,
    cursor: Cursor,
    printed: Receiver<Printed>,
    untaken: VecDeque<Printed>,
    has_moved: bool,
    shown: Extent,
}

impl Place {
    pub fn new(path: PathBuf, cursor: Cursor, printed: Receiver<Printed>, shown: Extent) -> Self {
        Self { path, cursor, printed, untaken: VecDeque::new(), has_moved: false, shown }
    }

    pub fn advance(&mut self, taken_bytes: u64) {
        self.untaken.extend(self.printed.try_iter());
        while let Some(Printed { mut event, .. }) =
            self.untaken.pop_front_if(|it| it.end_bytes <= taken_bytes)
        {
            self.cursor.admit(&mut event);
            self.has_moved = true;
        }
    }

    pub fn has_untaken_orders(&self) -> bool {
        self.untaken.iter().any(|it| matches!(it.event, Event::Order(_)))
    }

    /// Takes the unread lines out of the pipe, since the next run shows them. The printing must have ended.
    pub fn take_back(&mut self, out: &Output) -> io::Result<()> {
        // Bytes can be put back only while the pipe has a reader.
        let (has_reader, _own_end) = (!out.has_lost_its_reader(), out.is_pipe().then(|| out.open_pipe()));
        let unread = out.empty_pipe()?;
        let taken_bytes = out.written_bytes().saturating_sub(unread.len() as u64);
        self.advance(taken_bytes);
        let lines: Vec<u8> = self.untaken.iter().flat_map(|it| &it.line).copied().collect();
        let untaken_bytes = self.untaken.back().map_or(0, |last| last.end_bytes - taken_bytes);
        let begun_bytes = lines.len().checked_sub(untaken_bytes as usize);
        let Some(begun_bytes) = begun_bytes.filter(|&it| lines[it..].starts_with(&unread)) else {
            (&out.file).write_all(&unread)?;
            return Err(io::Error::other("another program writes to this pipe too"));
        };
        // The reader gets the rest of a line that it has begun.
        if let Some(first) = self.untaken.front().filter(|_| begun_bytes > 0 && has_reader) {
            out.write_last(&first.line[begun_bytes..])?;
            self.advance(first.end_bytes);
        }
        Ok(())
    }

    /// The whole cursor can be too large to save often.
    pub fn save_brief(&mut self, out: &File) -> anyhow::Result<()> {
        if std::mem::take(&mut self.has_moved) { self.write(self.cursor.save_brief(), out) } else { Ok(()) }
    }

    pub fn save_whole(&self, out: &File) -> anyhow::Result<()> {
        self.write(self.cursor.save(), out)
    }

    fn write(&self, mut text: String, out: &File) -> anyhow::Result<()> {
        // After a power cut, the cursor must not be ahead of an output file either.
        if out.metadata()?.is_file() {
            out.sync_data().context("standard output")?;
        }
        if let Some(start_bytes) = self.shown.start_bytes(&self.cursor) {
            text.insert_str(text.len() - 1, &format!(r#","{READ_BACK_TO}":{start_bytes}"#));
        }
        evencast_config::replace(&self.path, &(text + "\n")).context("cannot save the cursor")
    }
}

/// The cursor, and where in the output file the orders may begin that it has yet to pass.
pub fn load(path: &Path) -> anyhow::Result<Option<(Cursor, Option<u64>)>> {
    let read = || {
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let text = text.trim_start_matches('\u{feff}');
        anyhow::Ok(Some((
            Cursor::load(text)?,
            serde_json::from_str::<serde_json::Value>(text)?[READ_BACK_TO].as_u64(),
        )))
    };
    read().with_context(|| format!("cannot resume from {}", path.display()))
}
