//! The README's first command. Its figures are judged in virtual time, and its deliveries on real daemons.

use serde_json::Value;

use crate::harness::{assert_all_delivered, evencast, succeeded};

/// The reports of the ping and of Evencast.
fn demo(arguments: &str) -> [Value; 2] {
    let out = tempfile::tempdir().unwrap();
    let output = evencast(&format!("demo {arguments} --out")).arg(out.path()).output().unwrap();
    let progress = String::from_utf8_lossy(&output.stderr).into_owned();
    let said = succeeded("the demo", output);
    assert!(said.contains("Against a ping, the best liar read"), "{said}");
    assert_ne!(said.contains("through posts"), arguments.contains("--no-posts"), "{said}");
    assert!(!progress.contains('{') && !said.contains('{'), "{progress}{said}");
    ["direct-ping", "anchor"].map(|estimator| {
        serde_json::from_slice(&std::fs::read(out.path().join(estimator).join("report.json")).unwrap())
            .unwrap()
    })
}

#[test]
fn the_demo_shows_that_lying_pays_against_a_ping_and_not_against_evencast() {
    for vouch in ["all", "none --no-posts"] {
        let reports = demo(&format!("--simulate --nodes 20 --vouch {vouch}"));
        assert_eq!(reports[1]["notes"], Value::Array(Vec::new()), "every honest node becomes fair");
        let [ping, evencast] = reports.map(|report| report["bias_us"]["best_colluder"].as_f64().unwrap());
        assert!(ping > 10_000.0 && evencast < 500.0, "with --vouch {vouch}: {ping} us and {evencast} us");
    }
}

#[test]
fn the_demo_ends_on_real_daemons_with_every_order_delivered() {
    demo("--nodes 8 --no-posts").iter().for_each(assert_all_delivered);
}
