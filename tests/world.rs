//! The files that the manual shows, through the command.

use std::path::Path;
use std::process::Command;

const MANUAL: &str = include_str!("../testbed/README.md");

/// The code block that starts with `start`.
fn example(start: &str) -> &'static str {
    let blocks = MANUAL.split("```").filter_map(|block| Some(block.split_once('\n')?.1));
    blocks.into_iter().find(|block| block.starts_with(start)).expect("the manual has the example")
}

fn evencast(dir: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_evencast"));
    let output = command.current_dir(dir).args(arguments.split(' ')).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn with_examples() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let files =
        [("rtt.csv", ",London"), ("nodes.csv", "node,"), ("orders.csv", "at_us,"), ("cut.toml", "[[phase]]")];
    for (name, start) in files {
        std::fs::write(dir.path().join(name), example(start)).unwrap();
    }
    dir
}

#[test]
fn a_users_own_world_runs_and_gives_a_page() {
    let dir = with_examples();
    evencast(dir.path(), "sim run --workload . --rtt-matrix rtt.csv --estimator direct-ping --out run")
        .unwrap();
    let page = || std::fs::read_to_string(dir.path().join("run/report.html")).unwrap();
    let written = page();
    assert!(written.contains("2 honest orders") && written.contains("Tokyo"));
    evencast(dir.path(), "world report run").unwrap();
    assert_eq!(page(), written);
    assert!(evencast(dir.path(), "world picture run run").unwrap().starts_with("<svg"));
}

#[test]
fn files_are_checked_without_a_run() {
    let dir = with_examples();
    let shown = evencast(dir.path(), "world show --scenario cut.toml --rate 1 --all").unwrap();
    assert!(shown.contains("phase \"cable cut\": 5 to 25 s") && shown.contains("event at 16 s"), "{shown}");
    assert!(evencast(dir.path(), "world check-map rtt.csv").unwrap().starts_with("3 pairs"));
    let error = evencast(dir.path(), "world show --scenario cut.toml --rtt-matrix rtt.csv").unwrap_err();
    assert!(error.contains("cut.toml line 10") && error.contains("Frankfurt"), "{error}");
}
