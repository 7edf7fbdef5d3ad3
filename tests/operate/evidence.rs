//! The vectors that the Python client's `verify_batch` is held to as well.

use std::fs;
use std::process::Command;

use serde_json::Value;

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/evidence");

#[test]
fn evidence_holds_only_for_the_rosters_that_listed_its_key() {
    let cases: Vec<Value> =
        serde_json::from_slice(&fs::read(format!("{VECTORS}/cases.json")).unwrap()).unwrap();
    assert!(cases.len() > 20);
    for case in cases {
        let text = |field: &str| case[field].as_str().unwrap();
        let mut verify = Command::new(env!("CARGO_BIN_EXE_evencast"));
        verify.current_dir(VECTORS).args(["verify", "--json", text("batch"), "--venue", text("venue")]);
        verify.args(case["roster"].as_u64().map(|number| format!("--roster={number}")));
        let output = verify.output().unwrap();
        let code =
            [("holds", 0), ("refused", 1), ("ended", 3)].iter().find(|it| it.0 == text("verdict")).unwrap().1;
        assert_eq!(output.status.code(), Some(code), "{case}");
        let printed: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        assert_eq!(printed["key_end"], case["key_end"], "{case}");
    }
}
