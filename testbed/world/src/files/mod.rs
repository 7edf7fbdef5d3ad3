//! The CSV files that users bring. Every error names the file, the line and the cause.

pub(crate) mod matrix;
pub(crate) mod workload;

use std::fmt::Display;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use evencast_netmodel::{CityId, Map};

/// Reads a whole text file of at most `most_bytes`.
pub(crate) fn read_text(path: &Path, most_bytes: u64) -> anyhow::Result<String> {
    let cannot_read = || format!("cannot read {}", path.display());
    let bytes = std::fs::metadata(path).with_context(cannot_read)?.len();
    ensure!(bytes <= most_bytes, "{} has {bytes} bytes; the limit is {most_bytes}", path.display());
    let text = std::fs::read_to_string(path).with_context(cannot_read)?;
    Ok(text.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(text))
}

pub(crate) fn find_city(map: &Map, name: &str) -> Result<CityId, String> {
    map.find(name).ok_or_else(|| {
        format!("the {} map has no city {name:?}; `evencast world cities` lists those it has", map.name())
    })
}

struct Row<'a> {
    path: &'a Path,
    line: usize,
    cells: StringRecord,
    /// The file is separated by semicolons, as in the languages where a point sets off thousands.
    may_group_digits: bool,
}

impl Row<'_> {
    fn error(&self, cause: impl Display) -> anyhow::Error {
        anyhow!("{} line {}: {cause}", self.path.display(), self.line)
    }

    fn cell(&self, column: usize) -> &str {
        self.cells.get(column).unwrap_or("")
    }

    /// A name that is a whole number, without the `.0` that a data frame may have given it.
    fn label(&self, column: usize) -> &str {
        let cell = self.cell(column);
        cell.strip_suffix(".0").filter(|whole| whole.parse::<u64>().is_ok()).unwrap_or(cell)
    }

    /// Without the empty cells that spreadsheets leave at the end.
    fn width(&self) -> usize {
        (0..self.cells.len()).rfind(|&column| !self.cell(column).is_empty()).map_or(0, |last| last + 1)
    }

    fn number(&self, column: usize, name: &str, (least, most): (f64, f64)) -> anyhow::Result<f64> {
        let text = self.cell(column);
        let groups = text
            .split_once('.')
            .filter(|(head, tail)| head.len() <= 3 && !head.starts_with('0') && tail.len() == 3);
        let grouped = groups.and_then(|(head, tail)| format!("{head}{tail}").parse::<u32>().ok());
        match text.parse::<f64>() {
            Ok(_)
                if let Some(whole) = grouped.filter(|&it| self.may_group_digits && f64::from(it) <= most) =>
            {
                Err(self.error(format!(
                    "{name} is {text}, which between semicolons may mean {whole}; write {whole}, or {text}0"
                )))
            }
            Ok(value) if (least..=most).contains(&value) => Ok(value),
            Ok(_) => Err(self.error(format!("{name} is {text}; it must be from {least} to {most}"))),
            Err(_) => Err(self.error(format!("{name} is {text:?}; it must be a plain number, like 1234.5"))),
        }
    }
}

/// The header, and the rows below it. Empty rows are skipped, and one wider than the header is an error.
fn rows<'a>(
    path: &'a Path,
    text: &'a str,
) -> anyhow::Result<(Row<'a>, impl Iterator<Item = anyhow::Result<Row<'a>>>)> {
    // Spreadsheets separate cells by commas, semicolons or tabs, depending on their language.
    let first_line = text.lines().find(|line| !line.trim().is_empty()).unwrap_or("");
    let uses = |delimiter: &u8| first_line.bytes().filter(|byte| byte == delimiter).count();
    let delimiter = [b'\t', b';', b','].into_iter().max_by_key(uses).unwrap_or(b',');
    let reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes());
    // The reader's own count of lines is wrong after an empty line or a CRLF.
    let (mut counted, mut line) = (0, 1);
    let mut rows = reader
        .into_records()
        .map(move |cells| {
            let cells = cells.with_context(|| format!("cannot read {}", path.display()))?;
            let after_last = cells.position().map_or(counted, |position| position.byte() as usize);
            let start = text.len() - text[after_last..].trim_start_matches(['\r', '\n']).len();
            line += text[counted..start].matches('\n').count();
            counted = start;
            anyhow::Ok(Row { path, line, cells, may_group_digits: delimiter == b';' })
        })
        .filter(|row| !row.as_ref().is_ok_and(|row| row.width() == 0));
    let header = rows.next().with_context(|| format!("{} is empty", path.display()))??;
    let columns = header.width();
    let checked = rows.map(move |row| match row {
        Ok(row) if row.width() > columns => {
            Err(row.error(format!("it has {} cells, but the header has {columns}", row.width())))
        }
        row => row,
    });
    Ok((header, checked))
}

/// Where each of `names` is in the header. Other columns are ignored.
fn columns<const N: usize>(header: &Row, names: [&str; N]) -> anyhow::Result<[usize; N]> {
    let mut found = [0; N];
    for (place, name) in found.iter_mut().zip(names) {
        let mut matching = (0..header.width()).filter(|&column| Map::same_name(header.cell(column), name));
        *place = matching.next().ok_or_else(|| {
            let wanted = names.join(",");
            header.error(format!("no column is called {name}; the first line must be the header `{wanted}`"))
        })?;
        if matching.next().is_some() {
            return Err(header.error(format!("two columns are called {name}")));
        }
    }
    Ok(found)
}
