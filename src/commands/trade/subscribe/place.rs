//! The cursor file. It follows what has left the output, which can be a pipe's length behind what was printed.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use anyhow::Context;
use evencast_client::{Cursor, Event, Message, Positions};
use serde::Deserialize;

use super::output::Output;
use super::record::Passed;

/// A start reads the file of `--output` from the last save on. So that one saves only when the file has grown by this
/// much, and by several times the size of the cursor.
const LEAST_GROWTH_BYTES: u64 = 1 << 20;

pub struct Printed {
    pub event: Event,
    /// How far the orders up to this event are on the tape. It is filled in only now and then.
    pub confirmed: Positions,
    /// How much this run has printed, up to the line's end.
    pub end_bytes: u64,
}

pub struct Place {
    path: PathBuf,
    cursor: Cursor,
    printed: Receiver<Printed>,
    untaken: VecDeque<Printed>,
    /// Where this run began in the file of `--output`.
    start_bytes: Option<u64>,
    /// How much of this run's output the cursor has passed.
    passed_bytes: u64,
    /// The next save is due once it has passed so much.
    due_bytes: u64,
    has_moved: bool,
}

impl Place {
    pub fn new(path: PathBuf, cursor: Cursor, printed: Receiver<Printed>) -> Self {
        let (untaken, start_bytes, passed_bytes, due_bytes, has_moved) = Default::default();
        Self { path, cursor, printed, untaken, start_bytes, passed_bytes, due_bytes, has_moved }
    }

    /// Saves where this run begins. A new file of `--output` gets that as its first line, so that the saved cursor
    /// can know it from any other before it holds an order.
    pub fn begin(&mut self, out: &Output, owns_its_output: bool) -> anyhow::Result<()> {
        let length = || out.file().metadata().map(|it| it.len());
        self.start_bytes = owns_its_output.then(length).transpose()?;
        if self.start_bytes == Some(0) {
            self.save_whole(out, false)?;
            let line =
                serde_json::to_string(&Message::Subscribed { cursor: self.cursor.positions() })? + "\n";
            out.file().write_all(line.as_bytes()).context("cannot write the output")?;
            self.start_bytes = Some(length()?);
        }
        self.save_whole(out, true)
    }

    pub fn owns_its_output(&self) -> bool {
        self.start_bytes.is_some()
    }

    pub fn advance(&mut self, taken_bytes: u64) {
        self.untaken.extend(self.printed.try_iter());
        while let Some(mut printed) = self.untaken.pop_front_if(|it| it.end_bytes <= taken_bytes) {
            self.cursor.admit(&mut printed.event);
            self.cursor.confirm(&printed.confirmed);
            self.passed_bytes = printed.end_bytes;
            self.has_moved |= !matches!(printed.event, Event::Heartbeat { .. });
        }
    }

    pub fn save_if_due(&mut self, out: &Output) -> anyhow::Result<()> {
        match self.start_bytes {
            Some(_) if self.passed_bytes >= self.due_bytes => self.save_whole(out, true),
            // The whole cursor can be too large to save often.
            None if self.has_moved => self.write(self.cursor.save_brief(), out),
            _ => Ok(()),
        }
    }

    /// `is_open` if more may be written.
    pub fn save_whole(&mut self, out: &Output, is_open: bool) -> anyhow::Result<()> {
        let mut text = self.cursor.save();
        self.due_bytes = self.passed_bytes + LEAST_GROWTH_BYTES.max(4 * text.len() as u64);
        if let Some(start_bytes) = self.start_bytes {
            let passed = Passed::of(out.file(), start_bytes + self.passed_bytes, is_open)?;
            text.insert_str(text.len() - 1, &format!(r#","output":{}"#, serde_json::to_string(&passed)?));
        }
        self.write(text, out)
    }

    fn write(&mut self, text: String, out: &Output) -> anyhow::Result<()> {
        self.has_moved = false;
        // After a power cut, the cursor must not be ahead of a file.
        out.sync().context("cannot write the output")?;
        evencast_config::replace(&self.path, &(text + "\n")).context("cannot save the cursor")
    }
}

/// The cursor, and how much of the file of `--output` it has passed.
pub fn load(path: &Path) -> anyhow::Result<Option<(Cursor, Option<Passed>)>> {
    #[derive(Deserialize)]
    struct Offset {
        output: Option<Passed>,
    }
    let read = || {
        let text = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let text = text.trim_start_matches('\u{feff}');
        anyhow::Ok(Some((Cursor::load(text)?, serde_json::from_str::<Offset>(text)?.output)))
    };
    read().with_context(|| format!("cannot resume from {}", path.display()))
}
