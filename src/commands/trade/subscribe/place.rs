//! The cursor file. With `--output` it follows what has been written to that file, and otherwise it never moves.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use anyhow::Context;
use evencast_client::{Cursor, Event, Message, Positions};
use serde::Deserialize;

use super::lines::{Holes, pass_final};
use super::output::Output;
use super::record::Passed;

/// A start reads the file of `--output` from the last save on. So that one saves only when the file has grown by this
/// much, and by several times the size of the cursor.
const LEAST_GROWTH_BYTES: u64 = 1 << 20;

pub struct Printed {
    pub event: Event,
    /// What the `final` line before this event has said, if there was one.
    pub confirmed: Positions,
    /// How much this run has printed, up to the line's end.
    pub end_bytes: u64,
}

pub struct Place {
    path: PathBuf,
    cursor: Cursor,
    holes: Holes,
    printed: Receiver<Printed>,
    unwritten: VecDeque<Printed>,
    /// Where this run began in the file of `--output`.
    start_bytes: u64,
    /// How much of this run's output the cursor has passed.
    passed_bytes: u64,
    /// The next save is due once it has passed so much.
    due_bytes: u64,
}

impl Place {
    /// Saves where this run begins. A new file of `--output` gets that as its first line, so that the saved cursor
    /// can know it from any other before it holds an order.
    pub fn begin(
        path: PathBuf,
        (cursor, holes): (Cursor, Holes),
        printed: Receiver<Printed>,
        out: &Output,
    ) -> anyhow::Result<Self> {
        let length = || out.file().metadata().map(|it| it.len());
        let (unwritten, passed_bytes, due_bytes) = Default::default();
        let mut place =
            Self { path, cursor, holes, printed, unwritten, start_bytes: length()?, passed_bytes, due_bytes };
        if place.start_bytes == 0 {
            place.save(out, false)?;
            let line =
                serde_json::to_string(&Message::Subscribed { cursor: place.cursor.positions() })? + "\n";
            out.file().write_all(line.as_bytes()).context("cannot write the output")?;
            place.start_bytes = length()?;
        }
        place.save(out, true).map(|()| place)
    }

    pub fn advance(&mut self, written_bytes: u64) {
        self.unwritten.extend(self.printed.try_iter());
        while let Some(mut printed) = self.unwritten.pop_front_if(|it| it.end_bytes <= written_bytes) {
            self.cursor.admit(&mut printed.event);
            pass_final(&mut self.cursor, &printed.confirmed, self.holes);
            self.passed_bytes = printed.end_bytes;
        }
    }

    pub fn save_if_due(&mut self, out: &Output) -> anyhow::Result<()> {
        if self.passed_bytes >= self.due_bytes { self.save(out, true) } else { Ok(()) }
    }

    /// `is_open` if more may be written.
    pub fn save(&mut self, out: &Output, is_open: bool) -> anyhow::Result<()> {
        let mut text = self.cursor.save();
        self.due_bytes = self.passed_bytes + LEAST_GROWTH_BYTES.max(4 * text.len() as u64);
        let passed = Passed::of(out.file(), self.start_bytes + self.passed_bytes, is_open)?;
        text.insert_str(text.len() - 1, &format!(r#","output":{}"#, serde_json::to_string(&passed)?));
        // After a power cut, the cursor must not be ahead of the file.
        out.file().sync_data().context("cannot write the output")?;
        write(&self.path, text)
    }
}

pub fn write(path: &Path, cursor: String) -> anyhow::Result<()> {
    evencast_config::replace(path, &(cursor + "\n")).context("cannot save the cursor")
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
