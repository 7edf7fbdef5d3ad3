//! `evencast sim run`, as a user types it.

use std::path::Path;
use std::process::{Command, Output};

fn sim_run(out: &Path, options: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_evencast"));
    command.args(["sim", "run", "--out"]).arg(out).args(options.split(' ')).output().unwrap()
}

#[test]
fn an_attack_that_pays_against_traceroute_does_not_against_anchors() {
    let best_colluder_us = |estimator: &str| {
        let dir = tempfile::tempdir().unwrap();
        let options = "--nodes 30 --rate 200 --seconds 2 --cipher stand-in --attack phantom-hops:form=own-subnet-hop:lie=20ms";
        let output = sim_run(dir.path(), &format!("{options} --estimator {estimator}"));
        assert!(output.status.success(), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stdout).contains("gain from lying"));
        assert!(dir.path().join("report.html").is_file());
        let report: serde_json::Value =
            serde_json::from_slice(&std::fs::read(dir.path().join("report.json")).unwrap()).unwrap();
        assert_eq!(report["deliveries"]["missing"], 0);
        report["gain_us"]["best_colluder"].as_f64().unwrap()
    };
    assert!(best_colluder_us("last-hop") > 5000.0);
    assert!(best_colluder_us("anchor") < 100.0);
}

#[test]
fn bad_options_are_refused_with_their_cause() {
    let dir = tempfile::tempdir().unwrap();
    for (options, cause) in
        [("--nodes 1", "--nodes is 1"), ("--attack bribe", "bribe"), ("--step-us 10", "--step-us")]
    {
        let output = sim_run(dir.path(), options);
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(cause), "{output:?}");
    }
}
