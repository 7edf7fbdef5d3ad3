//! Rosters that a node must not lose, and those that signers must not pass.

use evencast_config::read_venue;

use crate::venue::{Venue, wait_until};

fn give_own_file(venue: &Venue, name: &str) {
    venue.shell(&format!("cp venue.toml {name}.venue && sed -i s/venue.toml/{name}.venue/ {name}.toml"));
}

#[test]
fn mending_a_split_at_the_wrong_node_keeps_the_roster_whose_clerks_have_made_blocks() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.ok("venue found");
    venue.shell("cp venue.toml other.toml && cp venue.toml.key other.toml.key");
    venue.ok("venue --venue other.toml reseed");
    ["a", "b"].iter().for_each(|name| venue.start(name));
    ["a", "b"].iter().for_each(|name| venue.wait_until_healthy(name));
    venue.ok("venue clerks b");
    wait_until(|| venue.status("a")["tape"]["clerks"] == 1 && venue.status("b")["tape"]["clerks"] == 1);
    venue.publish("b", "first");
    venue.wait_for_tape(&["a", "b"], &["first"]);

    ["a", "b"].iter().for_each(|name| venue.stop(name, "TERM"));
    venue.shell("rm a/rosters.toml && cp other.toml b/rosters.toml && cp other.toml venue.toml");
    for name in ["a", "b"] {
        assert!(venue.fails(&format!("validate --config {name}.toml")).contains("two rosters numbered 2"));
        venue.start(name);
    }
    wait_until(|| venue.status("a")["health"]["caught_up"] == true);
    venue.publish("a", "second");
    venue.wait_for_tape(&["a", "b"], &["first", "second"]);
}

#[test]
fn a_split_is_mended_to_its_shorter_side_only_once_that_is_as_long_and_the_venue_trades_meanwhile() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.ok("venue found");
    venue.shell("cp venue.toml other.toml && cp venue.toml.key other.toml.key");
    (0..2).for_each(|_| drop(venue.ok("venue reseed")));
    ["a", "b"].iter().for_each(|name| venue.start(name));
    ["a", "b"].iter().for_each(|name| venue.wait_until_healthy(name));
    wait_until(|| ["a", "b"].iter().all(|it| venue.path(format!("{it}/tape/named-rosters.toml")).exists()));

    for is_as_long in [false, true] {
        venue.ok("venue --venue other.toml reseed");
        ["a", "b"].iter().for_each(|name| venue.stop(name, "TERM"));
        venue.shell("rm a/rosters.toml b/rosters.toml && cp other.toml venue.toml");
        if !is_as_long {
            assert!(venue.fails("validate --config a.toml").contains("have made the other as long"));
        }
        ["a", "b"].iter().for_each(|name| venue.start(name));
        wait_until(|| venue.status("a")["health"]["caught_up"] == true);
        venue.publish("a", "order");
        let [kept, other] = ["a/rosters.toml", "other.toml"].map(|it| read_venue(&venue.path(it)).unwrap());
        assert_eq!(kept.digest() == other.digest(), is_as_long);
    }
}

#[test]
fn a_founder_that_loses_its_disk_knows_of_the_members_that_it_heard_of_from_a_peer() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.ok("venue found");
    give_own_file(&venue, "b");
    ["a", "b"].iter().for_each(|name| venue.start(name));
    wait_until(|| !venue.status("b").is_null());
    venue.add("c");
    wait_until(|| venue.status("b")["roster_number"] == 2);
    venue.stop("b", "TERM");
    venue.shell("rm -r b");
    assert_eq!(read_venue(&venue.path("b.venue")).unwrap().ids().len(), 3);
}

#[test]
fn a_review_beside_a_node_passes_only_a_restart_at_the_end_of_its_tape() {
    let mut venue = Venue::started(&["a", "b"]);
    venue.ok("venue found");
    venue.publish("a", "first");
    venue.stop("b", "KILL");
    wait_until(|| venue.status("a")["tape"]["stopped_because"].is_string());
    let tape = &venue.status("a")["tape"];
    let (next, hash) = (tape["next"].as_u64().unwrap(), tape["hash"].as_str().unwrap());
    for (next, hash, fault) in [
        (next + 100, hash, Some("is beyond")),
        (next - 1, hash, Some("gives up")),
        (next, &"1".repeat(64), Some("another hash")),
        (next, hash, None),
    ] {
        venue.shell("rm -f proposal.toml");
        venue.ok(&format!("venue propose restart-tape {next} {hash}"));
        let review = "venue --config a.toml review --no-probes";
        match fault {
            Some(fault) => assert!(venue.fails(review).contains(fault)),
            None => drop(venue.ok(review)),
        }
    }
}
