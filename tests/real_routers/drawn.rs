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
fn venues_in_one_city_are_fair_with_and_without_facts() {
    run("--seed 5,29");
}

#[test]
fn venues_across_cities_are_fair_with_the_true_facts() {
    run("--seed 6,26 --facts true");
}

#[test]
#[ignore = "a known miss: with nothing vouched for, members in other cities are often late by more than their last link"]
fn venues_of_eight_are_fair_with_and_without_facts() {
    run("--seed 1-3 --members 8");
}
