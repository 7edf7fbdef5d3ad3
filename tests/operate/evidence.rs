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

#[test]
fn the_rosters_that_a_node_beside_the_venue_file_has_heard_of_count() {
    let dir = tempfile::tempdir().unwrap();
    let write = |file, text: &str| fs::write(dir.path().join(file), text).unwrap();
    let verify = |batch: &str| {
        let mut verify = Command::new(env!("CARGO_BIN_EXE_evencast"));
        verify.current_dir(VECTORS).env_remove("EVENCAST_CONFIG").args(["verify", batch, "--venue"]);
        verify.arg(dir.path().join("venue.toml")).output().unwrap().status.code().unwrap()
    };
    let whole = fs::read_to_string(format!("{VECTORS}/signed.toml")).unwrap();
    let (second, _) = whole.match_indices("[[amendment]]").nth(1).unwrap();
    write("venue.toml", &format!("{}# end of venue file", &whole[..second]));
    assert_eq!(["stolen.batch", "newcomer.batch"].map(verify), [0, 1]);

    write("node.toml", "version = 1\nkey_file = 'node.key'\nvenue_file = 'venue.toml'\ndata_dir = '.'");
    write("rosters.toml", &whole);
    assert_eq!(["stolen.batch", "newcomer.batch"].map(verify), [3, 0]);
}
