//! Moves a cursor past lines that the command printed earlier.

use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use evencast_client::{Cursor, Event, NodeId, json};

use super::text::print_json;

const LINE_START: &[u8] = br#"{"type":""#;
const ID_DIGITS: usize = 32;

/// Opens the file of `--output` for appending, and moves `cursor` past all that it holds.
///
/// That file is the record of what has been shown. The cursor file is only a summary of its first `saved_bytes`.
pub fn open_output(path: &Path, cursor: &mut Cursor, saved_bytes: Option<u64>) -> anyhow::Result<File> {
    let output = File::options().append(true).create(true).open(path)?;
    ensure!(output.metadata()?.is_file(), "it is not a regular file");
    match output.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another program has locked it"),
        locked => locked?,
    }
    // A file that a power cut took away would pass for one that was rotated.
    File::open(path.canonicalize()?.parent().expect("a file has a folder"))?.sync_all()?;

    let mut file = File::options().read(true).write(true).open(path)?;
    let end = file.metadata()?.len();
    let mut start = saved_bytes.filter(|_| end > 0).unwrap_or(0);
    ensure!(start <= end, "it has {end} bytes, but the cursor was saved at {start}; name a new file");
    file.seek(SeekFrom::Start(start))?;
    let (mut lines, mut line) = (BufReader::new(&file), Vec::new());
    while lines.read_until(b'\n', &mut line)? > 0 {
        if line.contains(&0) && saved_bytes.is_some() {
            // A power cut can leave zeros where lines had yet to reach the disk. Their events come again.
            file.set_len(start)?;
            break;
        }
        let is_ended = line.ends_with(b"\n");
        match pass_json(cursor, &line) {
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

/// Moves `cursor` to the lines of `--after`, which its reader has kept. True if there is any.
pub fn pass_handled(path: &Path, cursor: &mut Cursor) -> anyhow::Result<bool> {
    let mut lines = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        file => BufReader::new(file?),
    };
    let (mut line, mut number) = (Vec::new(), 0);
    while lines.read_until(b'\n', &mut line)? > 0 {
        number += 1;
        let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
        let passed = match text.first() {
            None => Ok(()),
            Some(b'{') => pass_json(cursor, text),
            Some(_) => {
                pass_plain(cursor, text).context("it does not begin with a publisher, a sequence and an id")
            }
        };
        // The reader may have died while it wrote the last.
        if line.ends_with(b"\n") {
            passed.with_context(|| format!("line {number}"))?;
        }
        line.clear();
    }
    Ok(number > 0)
}

fn pass_json(cursor: &mut Cursor, line: &[u8]) -> anyhow::Result<()> {
    let Some(mut event) = json::decode_event(line)? else { return Ok(()) };
    if let Event::Order(order) = &event {
        cursor.move_to(order.publisher, order.sequence);
    }
    cursor.admit(&mut event);
    // No subscription has begun yet.
    cursor.must_resubscribe();
    Ok(())
}

fn pass_plain(cursor: &mut Cursor, line: &[u8]) -> Option<()> {
    let mut words = line.utf8_chunks().next()?.valid().split_ascii_whitespace();
    let (publisher, sequence) = (NodeId(words.next()?.parse().ok()?), words.next()?.parse::<u64>().ok()?);
    // The id shows that the number is whole.
    words.next().filter(|id| id.len() == ID_DIGITS)?;
    cursor.move_to(publisher, sequence.checked_add(1)?);
    Some(())
}
