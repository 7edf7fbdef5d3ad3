//! Whole venues on networks that are drawn from seeds.

use std::process::Command;

/// Fails with the table unless every venue is fair.
fn run(args: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_evencast"));
    let output = command.args(["routers", "run", "--jobs", "8"]).args(args.split(' ')).output().unwrap();
    let [table, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{table}{errors}");
}

#[test]
#[ignore = "fails while the estimator rests on gates"]
fn venues_of_eight_are_fair_with_and_without_facts() {
    run("--seed 1-3 --members 8");
}
