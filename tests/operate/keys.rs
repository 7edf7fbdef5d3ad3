//! Keys that are revoked, and members that are removed, while other nodes are down, and what a key proves.

use std::fs;

use evencast_client::SignedBatch;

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
    venue.restart_tape("fra");
    venue.wait_until_healthy("ams");
    venue.publish("ams", "new-key");
    NAMES[..3]
        .iter()
        .for_each(|name| venue.wait_for_orders(name, &["before", "old-key", "leaver", "new-key"]));
}

#[test]
fn a_third_party_verifies_the_batch_behind_an_order() {
    let venue = Venue::started(&NAMES[..3]);
    venue.publish("ams", "buy");
    venue.wait_for_orders("fra", &["buy"]);
    let shown = venue.ok("subscribe --api unix:fra.sock --from beginning --until-live");
    let [publisher, sequence, id, ..] = shown.split(' ').collect::<Vec<_>>()[..] else { panic!("{shown}") };
    let batch = venue.ok(&format!("batch {publisher} {sequence} --api unix:fra.sock"));
    assert!(venue.fails(&format!("batch {publisher} 5 --api unix:fra.sock")).contains("does not hold"));

    let (first_line, rest) = batch.split_at(76);
    fs::write(venue.path("order.batch"), format!("\u{feff}{first_line}\r\n{rest}\r\n")).unwrap();
    let verdict = venue.ok("verify order.batch");
    assert!(verdict.contains("\"ams\", with its key") && verdict.ends_with(&format!("{sequence} {id} buy")));

    let mut altered: SignedBatch = batch.parse().unwrap();
    *altered.0.last_mut().unwrap() ^= 1;
    fs::write(venue.path("altered.batch"), altered.to_string()).unwrap();
    assert!(venue.fails("verify altered.batch").contains("no key that this venue file has ever listed"));

    venue.ok("venue found");
    venue.rekey("ams", "", "rekey");
    venue.rekey("ams", "--finish", "rekey-finish");
    let verdict = venue.run("verify order.batch --json");
    assert_eq!(verdict.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&verdict.stdout).contains(r#""is_former_key":true"#));
}
