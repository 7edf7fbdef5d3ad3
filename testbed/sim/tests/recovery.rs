//! The times to recover that a report gives, where the answer is known.

use evencast_sim::{Cipher, SimOptions, run};
use evencast_world::{EstimatorName, RunOptions};
use serde_json::Value;

fn figures(estimator: EstimatorName, event: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("scenario.toml");
    std::fs::write(&path, format!("[[phase]]\nname = 'only'\nseconds = 30\nevent = [{{ {event} }}]\n"))
        .unwrap();
    let options =
        RunOptions { nodes: 12, rate: 5.0, estimator, scenario: Some(path), ..RunOptions::default() };
    let sim =
        SimOptions { threads: Some(1), cipher: Cipher::StandIn, step_us: 5000, ..SimOptions::default() };
    run(&options, &sim, &mut |_| ()).unwrap().extra["recovery"][0]["figures"].clone()
}

#[test]
fn a_joiner_is_served_fairly_once_it_has_been_timed() {
    let figures = figures(EstimatorName::DirectPing, "do = 'join'");
    let [most, all] =
        ["most_flow_fair_s", "all_senders_fair_s"].map(|name| figures[name]["max"].as_f64().unwrap());
    assert!(0.0 < most && most <= all, "{figures}");
}

#[test]
fn a_sender_with_no_estimates_never_recovers_and_never_tells() {
    let figures =
        figures(EstimatorName::None, "do = 'route', from = 'busiest', peers = '20%', round_trip_ms = 26");
    for name in ["busy_senders_told_s", "busy_senders_fair_s", "all_senders_fair_s"] {
        assert_eq!((&figures[name]["never"], &figures[name]["max"]), (&1.into(), &Value::Null), "{figures}");
    }
}
