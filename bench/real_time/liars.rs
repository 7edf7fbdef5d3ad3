//! Liars against a listed venue whose facts are true.

use serde_json::Value;

use crate::drawn::run;

fn assert_fair_despite(tricks: &str) {
    run(&format!("--seed 76 --layout cities --facts stated --settle 5 --trick {tricks}"));
}

#[test]
fn forged_hops_loads_and_floods_gain_nothing_and_harm_nobody() {
    assert_fair_despite(
        "slow-router+forged-hops+flood-city,held-queue+flood-above+whole-subnet,routed-block+forged-hops",
    );
}

#[test]
fn a_queue_beside_a_publisher_gains_nothing() {
    assert_fair_despite("next-door+held-queue");
}

#[test]
fn a_slow_anchor_and_a_choice_of_port_gain_nothing() {
    assert_fair_despite("slow-anchor+slow-router+whole-subnet,pick-port");
}

/// The site's anchor is also its other members' last router, whose long uplink is not on their way to the post.
#[test]
fn a_queue_in_a_posts_subnet_is_seen_and_the_owner_takes_over_the_peers_that_it_reaches_sooner() {
    let json = tempfile::NamedTempFile::new().unwrap();
    let venue = "--seed 147 --layout cities --facts stated --trick beside-post+held-queue";
    run(&format!("{venue} --patience 30 --settle 5 --json {}", json.path().display()));
    let outcomes: Value = serde_json::from_slice(&std::fs::read(json.path()).unwrap()).unwrap();
    let mut statuses = outcomes[0]["statuses"].as_array().unwrap().iter();
    let owner = statuses.find(|status| status["fleet"]["posts"][0].is_object()).unwrap();
    let post = &owner["fleet"]["posts"][0];
    assert!(post["queue_us"].as_u64() > Some(29_000) && post["peers"] == 0, "{post}");
    assert_eq!(owner["health"]["fairness"], "degraded");
}
