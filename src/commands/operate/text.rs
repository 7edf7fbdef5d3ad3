//! Putting things on a terminal.

use std::io::{self, Write};

use evencast_proto::wire::WIRE_VERSION;

/// Prints a line or more. Returns false if the reader has had enough, as `head` does.
pub fn print(text: &str) -> io::Result<bool> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Text from elsewhere, made unable to steer the terminal.
pub fn plain(text: &str) -> String {
    text.replace(char::is_control, " ")
}

/// Columns as wide as their widest cell.
pub fn table<const COLUMNS: usize>(rows: impl IntoIterator<Item = [String; COLUMNS]>) -> String {
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| plain(&cell))).collect();
    let widths: [_; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

pub fn millis(micros: u64) -> String {
    format!("{:.3} ms", micros as f64 / 1e3)
}

pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

pub fn narrow(peers: usize) -> String {
    format!("only small datagrams reach {}: the path's MTU is under 1280", counted(peers, "peer"))
}

pub fn other_wire(peers: usize) -> String {
    format!(
        "datagrams of another version of the wire come from {}; this node's is {WIRE_VERSION}, and it cannot \
         talk to release 0.3.0 or earlier",
        counted(peers, "peer")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_lines_up_and_passes_no_escape_sequence() {
        let rows = [["zürich", "1"], ["a\x1b[2J", "2"], ["b", ""]].map(|row| row.map(String::from));
        assert_eq!(table(rows), "zürich  1\na [2J   2\nb");
    }
}
