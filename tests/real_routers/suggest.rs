//! `evencast venue suggest`, and a keeper who follows it while the venue runs.

use std::path::Path;
use std::time::Duration;

use evencast_routers::{Daemons, Rig};
use serde_json::{Value, json};

use crate::probe::site;
use crate::rig::{Site, in_isolation, star};
use crate::venue::eventually;

#[test]
fn a_remote_site_is_named_until_it_is_vouched_for() {
    if !in_isolation("suggest::a_remote_site_is_named_until_it_is_vouched_for") {
        return;
    }
    let near = Site { trunk: Duration::from_micros(100), uplink: Duration::from_micros(50), ..site(24) };
    let remote = Site { uplink: Duration::from_millis(4), ..near.clone() };
    let alone = Site { trunk: Duration::from_millis(20), ..near.clone() };
    let world = star(&[near.clone(), near, remote, alone]);
    let rig = Rig::build(&world.plan).unwrap();
    let mut daemons = Daemons::prepare(Path::new(env!("CARGO_BIN_EXE_evencast")), &world, &rig, &[]).unwrap();
    (0..4).for_each(|id| daemons.start(id, "info").unwrap());
    let asked_about = || {
        let printed = daemons.output(0, &["venue", "suggest", "--json", "--trace-limit", "0"])?;
        let found: Value = serde_json::from_str(&printed).unwrap();
        let questions = found["questions"].as_array().unwrap().iter();
        (found["unknown"] == json!([])).then(|| Value::from_iter(questions.map(|it| it["members"].clone())))
    };

    eventually("only the remote site is asked about", || asked_about().filter(|it| *it == json!([[2]])));
    let text = daemons.output(0, &["venue", "suggest"]).unwrap();
    println!("{text}");
    assert!(text.contains("\"site2\": served late") && text.contains("Which subnet holds 240.2.0.10?"));
    let is_lone = |line: &str| line.starts_with("\"site3\"") && line.ends_with(" to 241.3.0.2");
    assert!(text.lines().any(is_lone) && !text.contains("\"site1\""));

    daemons.output(0, &["venue", "vouch", "240.2.0.0/24", "--last-link-us", "4000"]).unwrap();
    eventually("nothing is lacking", || asked_about().filter(|it| *it == json!([])));
}
