//! Whole venues on networks that are drawn from seeds.

use std::process::Command;

/// Fails with the table unless every venue is fair.
pub fn run(args: &str) {
    run_as_drawn(&format!("--equal-ecmp {args}"));
}

fn run_as_drawn(args: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_evencast"));
    let output =
        command.args(["routers", "run", "--busy", "--jobs", "4"]).args(args.split(' ')).output().unwrap();
    let [table, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{table}{errors}");
}

#[test]
fn venues_in_one_city_are_fair_with_and_without_facts() {
    run("--seed 5,29");
}

#[test]
fn venues_across_cities_are_fair_when_listed() {
    run("--seed 6,26 --facts listed");
}

#[test]
fn a_listed_venue_with_slower_branches_is_fair() {
    run_as_drawn("--seed 1030 --facts stated");
}

#[test]
fn venues_across_cities_are_fair_with_nothing_vouched_for() {
    run("--seed 6,13 --facts none");
}

#[test]
fn a_routed_block_gains_nothing_by_replaying_real_routers() {
    run("--seed 30 --facts listed --trick routed-block+borrowed-routers");
}
