//! Moves a cursor past lines that the command printed earlier.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Context;
use evencast_client::{Cursor, Event, NodeId, Positions, json};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::handled::Handled;

const ID_DIGITS: usize = 32;

/// Moves `cursor` to the lines of `--after`, which its reader has kept.
pub fn pass_handled(path: &Path, cursor: &mut Cursor, handled: &mut Handled) -> anyhow::Result<()> {
    let mut lines = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        file => BufReader::new(file?),
    };
    let (mut line, mut number, mut end) = (Vec::new(), 0, 0);
    while lines.read_until(b'\n', &mut line)? > 0 {
        (number, end) = (number + 1, end + line.len() as u64);
        let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
        // The reader may have died while it wrote the last.
        let is_ended = line.ends_with(b"\n");
        let is_cut = !is_ended && is_start_of_a_line(text);
        match text.first() {
            Some(_) if is_cut => eprintln!("line {number} of {} was cut, so it comes again", path.display()),
            None => {}
            Some(b'{') => pass_json(cursor, text).with_context(|| format!("line {number}"))?,
            Some(_) => pass_plain(cursor, handled, text).with_context(|| {
                format!("line {number} is not one line that begins with a publisher, a sequence and an id")
            })?,
        }
        if !is_ended {
            // Or the reader's next line would join it. A file that cannot be written gets no next line.
            let blanks = if is_cut { line.len() } else { 0 };
            if lines.get_ref().metadata()?.is_file()
                && let Ok(file) = File::options().write(true).open(path)
            {
                file.write_all_at((" ".repeat(blanks) + "\n").as_bytes(), end - blanks as u64)?;
            }
            break;
        }
        line.clear();
    }
    Ok(())
}

/// Whether it stops before it has given a position.
fn is_start_of_a_line(text: &[u8]) -> bool {
    if text.starts_with(b"{") {
        return serde_json::from_slice::<IgnoredAny>(text).is_err_and(|error| error.is_eof());
    }
    let mut words = text.splitn(3, |&byte| byte == b' ');
    words.by_ref().take(2).flatten().all(u8::is_ascii_digit)
        && words.all(|id| id.len() < ID_DIGITS && id.iter().all(u8::is_ascii_hexdigit))
}

pub fn pass_json(cursor: &mut Cursor, line: &[u8]) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Subscribed {
        #[serde(default)]
        cursor: Positions,
    }
    let Some(mut event) = json::decode_event(line)? else {
        let (began, mut known) = (serde_json::from_slice::<Subscribed>(line)?.cursor, None);
        for (publisher, next) in began {
            if !known.get_or_insert_with(|| cursor.positions()).contains_key(&publisher) {
                cursor.move_to(publisher, next);
            }
        }
        return Ok(());
    };
    if let Event::Order(order) = &event {
        cursor.move_to(order.publisher, order.sequence);
    }
    cursor.admit(&mut event);
    // No subscription has begun yet.
    cursor.must_resubscribe();
    Ok(())
}

fn pass_plain(cursor: &mut Cursor, handled: &mut Handled, line: &[u8]) -> Option<()> {
    // The command escapes a carriage return, so more lines follow one.
    if line.contains(&b'\r') {
        return None;
    }
    let mut words = line.utf8_chunks().next()?.valid().split_ascii_whitespace();
    let (publisher, sequence) = (NodeId(words.next()?.parse().ok()?), words.next()?.parse::<u64>().ok()?);
    // The id shows that the number is whole.
    let id = words.next().filter(|id| id.len() == ID_DIGITS)?;
    if let (Ok(id), Some(text)) = (json::parse_id(id), line.splitn(6, |&byte| byte == b' ').nth(5)) {
        handled.add((publisher, sequence), id, text);
    }
    cursor.move_to(publisher, sequence.checked_add(1)?);
    Some(())
}
