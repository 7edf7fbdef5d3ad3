//! A run's report as one self-contained page, with no script and nothing to fetch.

mod arrivals;
mod attacks;
mod chart;
mod over_time;
mod page;
mod places;
mod recovery;
mod scale;
mod tables;
mod widgets;

use std::io;
use std::path::{Path, PathBuf};

use evencast_colluders::table::Table;
use evencast_measure::Report;

pub use arrivals::picture;

const ATTACKS_JSON: &str = "attacks.json";

/// Writes report.json and report.html, and returns the page's path. If `dir` holds an attack table, the
/// page shows that too.
pub fn write(dir: &Path, report: &Report) -> io::Result<PathBuf> {
    report.write_json(dir)?;
    write_html(dir, report)
}

pub fn write_html(dir: &Path, report: &Report) -> io::Result<PathBuf> {
    let attacks =
        match std::fs::read(dir.join(ATTACKS_JSON)) {
            Ok(json) => Some(serde_json::from_slice(&json).map_err(|error| {
                io::Error::other(format!("{}: {error}", dir.join(ATTACKS_JSON).display()))
            })?),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error),
        };
    let path = dir.join("report.html");
    std::fs::write(&path, render(report, attacks.as_ref()))?;
    Ok(path)
}

/// Writes attacks.json and attacks.html, and returns the page's path.
pub fn write_attacks(dir: &Path, table: &Table) -> io::Result<PathBuf> {
    std::fs::create_dir_all(dir)?;
    std::fs::write(dir.join(ATTACKS_JSON), serde_json::to_vec_pretty(table)?)?;
    let path = dir.join("attacks.html");
    std::fs::write(&path, attacks::page(table).into_string())?;
    Ok(path)
}

pub fn render(report: &Report, attacks: Option<&Table>) -> String {
    page::page(report, attacks).into_string()
}
