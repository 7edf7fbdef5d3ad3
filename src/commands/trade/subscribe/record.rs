//! The file of `--output`. It is the record of what has been shown, and the cursor file only sums up its first part.

use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{bail, ensure};
use evencast_client::{Cursor, Event};
use serde::{Deserialize, Serialize};

use super::lines::{Holes, pass_json};
use super::text::print_json;

const LINE_START: &[u8] = br#"{"type":""#;
/// More than the longest order's line, so that it holds a number and an id.
const TAIL_BYTES: u64 = 32 << 10;

/// The part of the file that a saved cursor has passed.
#[derive(Serialize, Deserialize)]
pub struct Passed {
    bytes: u64,
    /// A hash of the last of them, by which the file is known under any name.
    tail: String,
    /// The run may have written more.
    is_open: bool,
}

impl Passed {
    pub fn of(file: &File, bytes: u64, is_open: bool) -> io::Result<Self> {
        let start = bytes.saturating_sub(TAIL_BYTES);
        let mut tail = vec![0; (bytes - start) as usize];
        // If something has cut the file, the cursor must still be saved.
        file.read_at(&mut tail, start)?;
        Ok(Self { bytes, tail: blake3::hash(&tail).to_hex()[..16].into(), is_open })
    }

    /// Where the lines begin that the cursor has not passed.
    fn find_in(&self, file: &File) -> anyhow::Result<u64> {
        let (end, bytes) = (file.metadata()?.len(), self.bytes);
        if bytes <= end && Self::of(file, bytes, self.is_open)?.tail == self.tail {
            return Ok(bytes);
        }
        ensure!(
            !self.is_open,
            "the last run did not stop cleanly, and this is not its file, which may hold orders past the cursor; \
             run once more with that file as --output, or remove `output` from the cursor file to get those again"
        );
        ensure!(
            end == 0,
            "it has {end} bytes, which are not the {bytes} that the cursor has passed; name a new file"
        );
        Ok(0)
    }
}

/// Opens the file for appending, and moves `cursor` past all that it holds.
pub fn open(path: &Path, cursor: &mut Cursor, passed: Option<Passed>, holes: Holes) -> anyhow::Result<File> {
    let output = File::options().read(true).append(true).create(true).open(path)?;
    ensure!(output.metadata()?.is_file(), "it is not a regular file");
    match output.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another program has locked it"),
        locked => locked?,
    }
    // A file that a power cut took away would pass for one that was rotated.
    File::open(path.canonicalize()?.parent().expect("a file has a folder"))?.sync_all()?;

    let mut file = File::options().read(true).write(true).open(path)?;
    let end = file.metadata()?.len();
    let mut start = passed.map_or(Ok(0), |passed| passed.find_in(&file))?;
    let is_known = start > 0;
    file.seek(SeekFrom::Start(start))?;
    let (mut lines, mut line) = (BufReader::new(&file), Vec::new());
    while lines.read_until(b'\n', &mut line)? > 0 {
        if line.contains(&0) && is_known {
            // A power cut can leave zeros where lines had yet to reach the disk. Their events come again.
            file.set_len(start)?;
            break;
        }
        let is_ended = line.ends_with(b"\n");
        match pass_json(cursor, &line, holes) {
            Ok(()) if is_ended => start += line.len() as u64,
            Ok(()) => {
                file.write_all_at(b"\n", end)?;
                break;
            }
            Err(_) if !is_ended && line.trim_ascii_start().iter().zip(LINE_START).all(|(a, b)| a == b) => {
                blank_out(&file, start, line.len())?;
                break;
            }
            Err(_) => bail!(
                "the line at byte {start} is not one that this command wrote; remove it, or name a new file"
            ),
        }
        line.clear();
    }
    Ok(output)
}

/// Turns a cut line into one that tells of no order. To shorten the file would make `tail -f` repeat all of it.
fn blank_out(file: &File, start: u64, bytes: usize) -> io::Result<()> {
    let mut line = vec![b' '; bytes];
    print_json(
        &Event::Disconnected { detail: "the last run ended in the middle of a line".into() },
        &mut line,
    )?;
    file.write_all_at(&line, start)
}
