//! The daemon's own sender, timed by the kernel's stamps at its peers.
//!
//! The publisher is told its peers' distances. Loopback takes no time, so each copy should come just that long before
//! its instant. A busy machine only makes copies later. So no copy may be early, and orders go on until each peer has
//! had enough that were on time. A sender that is a millisecond off, either way, can do neither.

use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::venue::Venue;

const PEERS_US: [(&str, i64); 3] = [("near", 2_000), ("middle", 23_400), ("far", 61_700)];
/// Two peers are then within 500 us of each other.
const MOST_ERROR_US: i64 = 250;
const ON_TIME_COPIES: usize = 10;
/// Of 30 orders each.
const MOST_ROUNDS: usize = 100;

/// How late each copy left.
fn errors_us(venue: &Venue, (peer, one_way_us): (&str, i64)) -> Vec<i64> {
    let printed = venue.ok(&format!("subscribe --api unix:{peer}.sock --from beginning --until-live --json"));
    let events = printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let error_us = |order: Value| {
        let [arrived_ns, instant_ns] = ["arrived_ns", "instant_ns"].map(|it| order[it].as_i64().unwrap());
        (arrived_ns - instant_ns) / 1000 + one_way_us
    };
    events.filter(|event| event["type"] == "order").map(error_us).collect()
}

#[test]
fn each_copy_leaves_its_peers_distance_before_the_instant() {
    let peers = PEERS_US.map(|it| it.0);
    let mut venue = Venue::new(&[&["node"][..], &peers].concat());
    // Ids begin at 1, which is the publisher.
    let distances_ns = Vec::from_iter([0, 0].into_iter().chain(PEERS_US.map(|it| 1000 * it.1)));
    fs::write(venue.path("distances.json"), json!(distances_ns).to_string()).unwrap();
    let mut publisher = venue.command("bench subject .");
    publisher.stdout(Stdio::null());
    venue.start_with("node", publisher);
    peers.iter().for_each(|peer| venue.start(peer));
    peers.iter().chain(&["node"]).for_each(|name| venue.wait_until_healthy(name));

    fs::write(venue.path("orders"), "order\n".repeat(30)).unwrap();
    let has_enough = (0..MOST_ROUNDS).any(|_| {
        // A starved node rightly refuses some.
        let orders = fs::File::open(venue.path("orders")).unwrap();
        venue.command("publish --api unix:node.sock --rate 13").stdin(orders).output().unwrap();
        let on_time = PEERS_US.map(|peer| {
            let errors = errors_us(&venue, peer);
            println!("{peer:?}: {errors:?}");
            assert!(errors.iter().all(|&us| us >= -MOST_ERROR_US), "a copy for {peer:?} left early");
            errors.iter().filter(|&&us| us <= MOST_ERROR_US).count()
        });
        on_time.iter().all(|&copies| copies >= ON_TIME_COPIES)
    });
    assert!(has_enough, "nearly every copy for some peer left late");
}
