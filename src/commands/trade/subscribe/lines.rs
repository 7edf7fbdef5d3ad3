//! Moves a cursor past lines that the command printed earlier.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, bail};
use evencast_client::{Cursor, Event, Positions, json};
use serde::Deserialize;
use serde::de::IgnoredAny;

/// Why the lines may lack some of a publisher's numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holes {
    /// Those orders were not printed.
    Filtered,
    /// They were, and their reader has not kept them.
    Unrecorded,
}

/// Moves `cursor` to the lines of `--after`, which its reader has kept.
pub fn pass_handled(path: &Path, cursor: &mut Cursor, holes: Holes) -> anyhow::Result<()> {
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
        let is_cut = !is_ended
            && text.starts_with(b"{")
            && serde_json::from_slice::<IgnoredAny>(text).is_err_and(|it| it.is_eof());
        match text.first() {
            Some(_) if is_cut => eprintln!("line {number} of {} was cut, so it comes again", path.display()),
            None => {}
            Some(b'{') => pass_json(cursor, text, holes).with_context(|| format!("line {number}"))?,
            Some(_) => bail!(
                "line {number} is not JSON in UTF-8; --after reads only the lines of `subscribe --json`, \
                 and the changelog says how to go on from the plain lines of an earlier release"
            ),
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

pub fn pass_json(cursor: &mut Cursor, line: &[u8], holes: Holes) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Other {
        r#type: String,
        #[serde(default)]
        cursor: Positions,
    }
    let Some(mut event) = json::decode_event(line)? else {
        let Other { r#type, cursor: positions } = serde_json::from_slice(line)?;
        if r#type == "final" {
            pass_final(cursor, &positions, holes);
            return Ok(());
        }
        // It is the `subscribed` that begins a file of `--output`.
        for (publisher, next) in positions {
            if cursor.position(publisher).is_none() {
                cursor.move_to(publisher, next);
            }
        }
        return Ok(());
    };
    if let Event::Order(order) = &event
        && (holes == Holes::Unrecorded || cursor.position(order.publisher) > Some(order.sequence))
    {
        cursor.move_to(order.publisher, order.sequence);
    }
    cursor.admit(&mut event);
    // No subscription has begun yet.
    cursor.must_resubscribe();
    Ok(())
}

/// The command had passed every order that a `final` line covers, whether or not it printed that.
pub fn pass_final(cursor: &mut Cursor, ends: &Positions, holes: Holes) {
    cursor.confirm(ends);
    if holes == Holes::Filtered {
        for (&publisher, &end) in ends {
            cursor.skip_to(publisher, end);
        }
    }
}

#[test]
fn lines_with_a_prefix_leave_no_order_unrecorded_and_a_final_line_moves_the_position() {
    use evencast_client::NodeId;
    let order = |at| {
        format!(
            r#"{{"type":"order","publisher":1,"sequence":{at},"id":"1","instant_ns":0,"arrived_ns":0,"arrival":"late"}}"#
        )
    };
    let last = |end| format!(r#"{{"type":"final","cursor":{{"1":{end}}}}}"#);
    for (holes, can_undo, position) in [(Holes::Filtered, true, 900), (Holes::Unrecorded, false, 8)] {
        let mut cursor = Cursor::default();
        for line in [order(4), last(5), order(5), order(7)] {
            pass_json(&mut cursor, line.as_bytes(), holes).unwrap();
        }
        assert_eq!([cursor.can_undo(NodeId(1), 5), cursor.unknown().is_empty()], [can_undo; 2]);
        pass_json(&mut cursor, last(900).as_bytes(), holes).unwrap();
        assert_eq!(cursor.position(NodeId(1)), Some(position));
    }
}
