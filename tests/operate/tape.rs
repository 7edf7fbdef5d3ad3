//! The tape on real daemons.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::venue::{Venue, wait_until};

const NAMES: [&str; 4] = ["ams", "fra", "lon", "nyc"];

impl Venue {
    /// The blocks from the first to the one that holds the `count`th order. It waits for them.
    #[track_caller]
    pub fn blocks(&self, name: &str, count: usize) -> Vec<Value> {
        let mut command = self.inside("timeout");
        command.args(["90", env!("CARGO_BIN_EXE_evencast"), "tape", "--json", "--from", "0"]);
        let output = command
            .args(["--count", &count.to_string(), "--api", &format!("unix:{name}.sock")])
            .output()
            .unwrap();
        assert!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
    }

    /// Waits until the tape begins with these orders, and is the same at every one of the nodes.
    #[track_caller]
    pub fn wait_for_tape(&self, names: &[&str], orders: &[&str]) {
        let blocks = self.blocks(names[0], orders.len());
        let taped = blocks.iter().flat_map(|block| block["orders"].as_array().unwrap());
        assert_eq!(taped.map(|order| order["text"].as_str().unwrap()).collect::<Vec<_>>(), orders);
        assert!(blocks.iter().zip(0..).all(|(block, number)| block["number"] == number));
        assert!(blocks.windows(2).all(|pair| pair[0]["hash"] == pair[1]["parent"]));
        names[1..].iter().for_each(|name| assert_eq!(self.blocks(name, orders.len()), blocks, "{name}"));
    }

    /// Waits until the node's status advises a restart, and follows that.
    #[track_caller]
    pub fn restart_tape(&self, name: &str) {
        wait_until(|| self.status(name)["tape"]["needs_restart"] == true);
        let advice = self.status(name)["tape"]["stopped_because"].to_string();
        self.ok(advice.split('`').nth(1).unwrap().strip_prefix("evencast ").unwrap());
    }

    #[track_caller]
    fn wait_until_voting(&self, name: &str) {
        wait_until(|| self.status(name)["tape"]["clerk"]["voting"] == true);
    }
}

#[test]
fn a_venue_of_one_goes_on_after_damage_to_its_newest_file_and_makes_no_block_twice() {
    let mut venue = Venue::started(&["solo"]);
    let next = |venue: &Venue| venue.status("solo")["tape"]["next"].as_u64().unwrap_or(0);
    venue.publish("solo", "first");
    let before = venue.blocks("solo", 1);
    let file = venue.path(format!("solo/tape/{:020}.tape", 0));
    let (sound, then) = (fs::read(&file).unwrap().len(), next(&venue));
    wait_until(|| next(&venue) > then + 6);
    venue.stop("solo", "TERM");
    let mut bytes = fs::read(&file).unwrap();
    bytes[sound..sound + 41].fill(0xff);
    fs::write(&file, bytes).unwrap();

    venue.start("solo");
    wait_until(|| venue.status("solo")["tape"]["clerk"]["voting"] == true);
    let from = next(&venue);
    venue.wait_until_healthy("solo");
    venue.publish("solo", "second");
    assert!(venue.ok(&format!("tape --api unix:solo.sock --from {from} --count 1")).ends_with(" second"));
    assert_eq!(venue.blocks("solo", 1), before);
    assert!(!venue.run(&format!("tape --api unix:solo.sock --from 0 --to {from}")).status.success());
}

#[test]
fn a_venue_of_one_keeps_its_tape_through_a_crash_and_proves_a_block() {
    let mut venue = Venue::started(&["solo"]);
    venue.publish("solo", "first");
    venue.wait_for_tape(&["solo"], &["first"]);
    let before = venue.blocks("solo", 1);
    venue.stop("solo", "KILL");
    venue.start("solo");
    venue.wait_until_healthy("solo");
    venue.publish("solo", "second");
    venue.wait_for_tape(&["solo"], &["first", "second"]);
    assert_eq!(venue.blocks("solo", 1), before);

    let block = before.last().unwrap();
    let proof = venue.ok(&format!("tape --api unix:solo.sock --proof {}", block["number"]));
    fs::write(venue.path("proof"), format!("\u{feff}{proof}\r\n")).unwrap();
    let shown = venue.ok("verify --config solo.toml proof");
    assert!(shown.contains(block["hash"].as_str().unwrap()) && shown.ends_with(" first"), "{shown}");
    let other = Venue::new(&["solo"]);
    fs::write(other.path("proof"), &proof).unwrap();
    assert!(other.fails("verify --config solo.toml proof").contains("has not signed it"));
    assert!(venue.fails("tape --api unix:solo.sock --proof 99999999").contains("has only come to block"));
}

#[test]
fn every_node_has_the_same_tape_after_a_crash_an_empty_disk_and_a_join() {
    let mut venue = Venue::started(&NAMES);
    NAMES.iter().for_each(|name| venue.wait_until_voting(name));
    venue.publish("ams", "one");
    venue.wait_for_tape(&NAMES, &["one"]);

    venue.stop("nyc", "KILL");
    venue.publish("fra", "two");
    venue.wait_for_tape(&NAMES[..3], &["one", "two"]);
    fs::remove_dir_all(venue.path("nyc")).unwrap();
    venue.start("nyc");
    venue.wait_until_healthy("nyc");
    venue.wait_until_voting("nyc");

    // The tape now needs the vote of the clerk that lost its disk.
    venue.stop("lon", "KILL");
    venue.publish("nyc", "three");
    venue.wait_for_tape(&["ams", "fra", "nyc"], &["one", "two", "three"]);
    venue.start("lon");
    venue.wait_until_healthy("lon");
    venue.wait_for_tape(&NAMES, &["one", "two", "three"]);
}

#[test]
fn a_false_clerk_neither_stops_nor_splits_the_tape() {
    let (mut venue, honest) = (Venue::started(&NAMES), &NAMES[..3]);
    NAMES.iter().for_each(|name| venue.wait_until_voting(name));
    venue.stop("nyc", "TERM");
    let mut command = venue.command("node --config nyc.toml");
    command.env("EVENCAST_TEST_FALSE_CLERK", "1");
    venue.start_with("nyc", command);
    // That is a whole round of the leaders' terms.
    let orders = Vec::from_iter((0..1000).map(|number| number.to_string()));
    fs::write(venue.path("orders"), orders.join("\n")).unwrap();
    let evencast = env!("CARGO_BIN_EXE_evencast");
    venue
        .shell(&format!("{evencast} publish --api unix:ams.sock --rate 45 --timeout 60 < orders > outcomes"));
    venue.wait_for_tape(honest, &Vec::from_iter(orders.iter().map(String::as_str)));
    assert!(venue.status("nyc")["tape"]["bytes_sent"].as_u64() > Some(0));
}

#[test]
fn with_no_quorum_the_tape_stops_and_says_so_while_the_stream_goes_on() {
    let names = &NAMES[..3];
    let mut venue = Venue::started(names);
    venue.publish("ams", "before");
    venue.wait_for_tape(names, &["before"]);
    venue.stop("lon", "KILL");
    wait_until(|| venue.status("ams")["tape"]["stopped_because"].is_string());
    let status = String::from_utf8(venue.run("status --api unix:ams.sock").stdout).unwrap();
    assert!(status.contains("STOPPED") && status.contains("3 of its 3 clerks"), "{status}");
    let health = evencast_client::http::get(&venue.target("ams"), "/health").unwrap().body;
    assert!(serde_json::from_str::<Value>(&health).unwrap()["tape_lag_ms"].as_u64().unwrap() >= 3000);

    let mut reader = venue.command("tape --api unix:fra.sock --count 1");
    let mut reader = reader.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut warnings = BufReader::new(reader.stderr.take().unwrap()).lines();
    assert!(warnings.next().unwrap().unwrap().contains("the tape has stopped"));
    venue.ok("publish --api unix:ams.sock --wait accepted during");
    venue.wait_for_orders("fra", &["before", "during"]);

    venue.start("lon");
    venue.wait_until_healthy("lon");
    venue.wait_for_tape(names, &["before", "during"]);
    assert!(String::from_utf8(reader.wait_with_output().unwrap().stdout).unwrap().ends_with(" during\n"));
}

#[test]
fn the_tape_goes_on_after_every_clerk_has_been_killed_at_once() {
    let mut venue = Venue::started(&NAMES);
    venue.publish("lon", "before");
    NAMES.iter().for_each(|name| venue.stop(name, "KILL"));
    NAMES.iter().for_each(|name| venue.start(name));
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.wait_for_tape(&NAMES, &["before"]);
    venue.publish("ams", "after");
    venue.wait_for_tape(&NAMES, &["before", "after"]);
}

#[test]
fn a_joiner_is_no_clerk_and_starts_from_a_checkpoint_once_the_first_blocks_are_gone() {
    let mut venue = Venue::new(&["ams"]);
    venue.ok("venue clerks ams");
    venue.shell("printf '[log]\\nretention_mib = 1\\n' > retention && sed -i '/^\\[log\\]/d; /retention_mib/d' ams.toml && cat retention >> ams.toml");
    venue.start("ams");
    venue.wait_until_healthy("ams");
    for _ in 0..6 {
        venue.shell(&format!(
            "yes {} | head -20 | {} publish --api unix:ams.sock > /dev/null",
            "x".repeat(4000),
            env!("CARGO_BIN_EXE_evencast")
        ));
    }
    venue.age_tape("ams");
    wait_until(|| venue.status("ams")["tape"]["first"].as_u64() > Some(0));
    venue.add("fra");
    venue.start("fra");
    wait_until(|| venue.status("fra")["tape"]["first"].as_u64() > Some(0));
    let refused = venue.run("tape --api unix:fra.sock --from 0 --json");
    let told: Value = serde_json::from_slice(&refused.stdout).unwrap();
    assert_eq!((refused.status.code(), &told["type"]), (Some(3), &"too_old".into()));
    assert!(venue.status("fra")["tape"]["clerk"].is_null());

    venue.wait_until_healthy("fra");
    let next = venue.status("ams")["tape"]["next"].clone();
    venue.publish("fra", "joined");
    let [here, there] = ["ams", "fra"].map(|name| {
        wait_until(|| {
            venue
                .ok(&format!(
                    "tape --api unix:{name}.sock --from {next} --to {}",
                    venue.status(name)["tape"]["next"]
                ))
                .ends_with(" joined")
        });
        venue.ok(&format!("tape --api unix:{name}.sock --from {next} --count 1 --json"))
    });
    assert_eq!(here, there);
    let last: Value = serde_json::from_str(here.lines().last().unwrap()).unwrap();
    assert_eq!(last["roster"], venue.status("fra")["roster_number"]);
}

#[test]
fn the_signers_begin_the_tape_of_a_venue_whose_founders_have_all_left() {
    let mut venue = Venue::new(&NAMES[..2]);
    venue.ok("venue found");
    let names = &NAMES[2..];
    names.iter().for_each(|name| venue.add(name));
    venue.start("lon");
    wait_until(|| !venue.status("lon").is_null());
    NAMES[..2].iter().for_each(|name| venue.remove_beside("lon", &format!("{name} --gone")));
    venue.start("nyc");
    names.iter().for_each(|name| wait_until(|| venue.status(name)["members"] == names.len()));
    venue.restart_tape("lon");
    names.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.publish("lon", "first");
    venue.wait_for_tape(names, &["first"]);
}

/// 105.2.
#[test]
fn a_clerk_that_cannot_open_its_file_says_that_its_disk_fails() {
    let mut venue = Venue::started(&["solo"]);
    venue.stop("solo", "TERM");
    venue.shell("mv solo/clerk clerk && touch solo/clerk");
    venue.start("solo");
    wait_until(|| venue.status("solo")["health"]["disk_ok"] == false);
    venue.shell("rm solo/clerk && mv -T clerk solo/clerk");
    venue.wait_until_healthy("solo");
}
