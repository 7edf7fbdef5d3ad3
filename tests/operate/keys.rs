//! Keys that are revoked, and members that are removed, while other nodes are down.

use std::fs;

use crate::venue::Venue;

const NAMES: [&str; 4] = ["ams", "fra", "nyc", "sin"];

#[test]
fn a_node_that_was_away_and_a_new_disk_get_what_a_revoked_key_and_a_leaver_signed() {
    let mut venue = Venue::started(&NAMES);
    venue.publish("ams", "before");
    venue.stop("nyc", "TERM");
    venue.publish("ams", "old-key");
    venue.publish("sin", "leaver");
    venue.wait_for_orders("fra", &["before", "old-key", "leaver"]);

    venue.stop("sin", "KILL");
    venue.ok("venue remove sin");
    venue.ok(&format!("venue revoke ams {}", venue.ok("keygen new.key")));
    venue.stop("ams", "KILL");
    fs::rename(venue.path("new.key"), venue.path("ams.key")).unwrap();
    fs::remove_dir_all(venue.path("ams")).unwrap();
    ["ams", "nyc"].iter().for_each(|name| venue.start(name));
    venue.wait_until_healthy("ams");
    venue.publish("ams", "new-key");
    NAMES[..3]
        .iter()
        .for_each(|name| venue.wait_for_orders(name, &["before", "old-key", "leaver", "new-key"]));
}
