//! `evencast archive`, beside real nodes.

use std::fs;
use std::io::Write;
use std::os::unix::net::{UnixListener, UnixStream};

use serde_json::json;

use crate::venue::{Venue, wait_until};

impl Venue {
    /// It knows only the venue file as it was when the first archive started.
    fn start_archive(&mut self, name: &str, sources: &[&str]) {
        self.shell("test -e founding.toml || cp venue.toml founding.toml");
        let sources: String =
            sources.iter().map(|it| format!("[[source]]\napi = 'unix:{it}.sock'\n")).collect();
        let head = format!("version = 1\nvenue_file = 'founding.toml'\ndata_dir = '{name}'\n");
        let config = format!("{head}{sources}[api]\nlisten = ['unix:{name}.sock']\n");
        fs::write(self.path(format!("{name}.toml")), config).unwrap();
        self.start_with(name, self.command(&format!("archive --config {name}.toml")));
        wait_until(|| !self.status(name).is_null());
    }

    fn wait_until_level(&self, archive: &str, node: &str) {
        let next = self.status(node)["tape"]["next"].as_u64();
        wait_until(|| self.status(archive)["next"].as_u64() > next);
    }

    fn health(&self, name: &str) -> String {
        self.page(name, "/health")
    }

    fn page(&self, name: &str, path: &str) -> String {
        let mut stream = UnixStream::connect(self.path(format!("{name}.sock"))).unwrap();
        write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    fn publish_large(&self, node: &str, count: usize) {
        fs::write(self.path("orders"), ("x".repeat(4000) + "\n").repeat(count)).unwrap();
        let mut publish = self.command(&format!("publish --api unix:{node}.sock --timeout 60"));
        assert!(
            publish.stdin(fs::File::open(self.path("orders")).unwrap()).output().unwrap().status.success()
        );
    }

    fn edit_blocks(&self, archive: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let file = self.path(format!("{archive}/blocks/{:020}.tape", 0));
        let mut bytes = fs::read(&file).unwrap();
        edit(&mut bytes);
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn an_archive_has_the_nodes_tape_through_a_crash_a_dead_source_and_a_change_of_every_clerk() {
    let mut venue = Venue::started(&["a", "b", "c"]);
    venue.ok("venue found");
    venue.start_archive("kept", &["a", "d"]);
    venue.publish("a", "first");
    venue.wait_for_tape(&["kept", "a"], &["first"]);
    assert!(venue.fails("archive --config kept.toml").contains("another archive is using it"));
    for command in ["publish order", "publish --writer desk order", "subscribe", "peers"] {
        assert!(venue.fails(&format!("{command} --api unix:kept.sock")).contains("this is an archive"));
    }

    venue.stop("kept", "KILL");
    venue.edit_blocks("kept", |bytes| bytes.truncate(bytes.len() - 7));
    venue.publish("b", "second");
    venue.start_archive("kept", &["a", "d"]);
    venue.add("d");
    venue.start("d");
    venue.wait_until_healthy("d");
    venue.ok("venue clerks d");
    wait_until(|| venue.status("d")["tape"]["clerk"]["voting"] == true);
    wait_until(|| venue.status("b")["tape"]["clerks"] == 1);
    venue.stop("a", "KILL");
    venue.publish("b", "third");
    venue.wait_for_tape(&["kept", "b"], &["first", "second", "third"]);
    assert_eq!(venue.status("kept")["roster_number"], 3);

    // With no node left, it still serves, and another archive can check all of it from the founding on.
    ["b", "c", "d"].iter().for_each(|name| venue.stop(name, "KILL"));
    venue.stop("kept", "TERM");
    venue.start_archive("kept", &["a"]);
    venue.start_archive("copy", &["kept"]);
    venue.wait_for_tape(&["copy", "kept"], &["first", "second", "third"]);
    let last = venue.blocks("copy", 3).len() - 1;
    fs::write(venue.path("proof"), venue.ok(&format!("tape --api unix:copy.sock --proof {last}"))).unwrap();
    assert!(venue.ok("verify proof").contains("third"));
    wait_until(|| venue.run("status --api unix:kept.sock").status.code() == Some(3));
}

#[test]
fn an_archive_outlasts_the_nodes_retention_and_fetches_what_it_lacks_from_another() {
    let mut venue = Venue::new(&["a"]);
    venue.shell("sed -i 's/^retention_mib.*/retention_mib = 1/' a.toml");
    venue.start("a");
    ["whole", "away"].iter().for_each(|name| venue.start_archive(name, &["a"]));
    venue.wait_until_healthy("a");
    venue.publish("a", "first");
    venue.wait_for_tape(&["away"], &["first"]);
    let held = venue.status("away")["next"].as_u64().unwrap();
    venue.stop("away", "TERM");
    venue.wait_until_level("whole", "a");
    let (gone, mut orders) = (venue.status("whole")["next"].as_u64(), 1);
    for _ in 0..10 {
        venue.publish_large("a", 12);
        orders += 12;
        venue.wait_until_level("whole", "a");
    }
    assert_eq!(venue.status("a")["tape"]["first"], 0);
    venue.age_tape("a");
    wait_until(|| venue.status("a")["tape"]["first"].as_u64() > gone);
    let blocks = venue.blocks("whole", orders);
    let read = format!("tape --api unix:a.sock,unix:whole.sock --from 0 --count {orders}");
    assert_eq!(venue.ok(&read).lines().count(), orders);

    venue.start_archive("late", &["a", "twin"]);
    venue.start_archive("twin", &["late"]);
    ["late", "twin"].iter().for_each(|name| venue.wait_until_healthy(name));
    assert!(venue.status("late")["first"].as_u64() > gone);
    assert_eq!(venue.run("tape --api unix:late.sock --from 0").status.code(), Some(3));

    venue.start_archive("away", &["a"]);
    venue.wait_until_level("away", "a");
    assert!(venue.status("away")["missing"][0]["start"].as_u64() >= Some(held));
    assert_eq!(venue.run("status --api unix:away.sock").status.code(), Some(3));
    wait_until(|| venue.health("away").contains("\"caught_up\":true"));
    assert!(venue.health("away").starts_with("HTTP/1.1 503"));
    assert!(venue.fails("tape --api unix:away.sock --from 0").contains("cannot read block"));
    venue.stop("away", "KILL");
    venue.start_archive("away", &["a", "whole"]);
    wait_until(|| venue.status("away")["missing"] == json!([]));
    assert_eq!(venue.blocks("away", orders), blocks);

    venue.edit_blocks("away", |bytes| {
        let order = bytes.windows(5).position(|it| it == b"first").unwrap();
        bytes[order] ^= 0xff;
    });
    let read = "tape --api unix:away.sock --from 0 --count 1";
    assert!(venue.fails(read).contains("cannot read block"));
    wait_until(|| venue.run(read).status.success());
    assert_eq!(venue.blocks("away", orders), blocks);
}

/// 105.1. To wait for each of these in turn would take longer than the test does.
#[test]
fn an_archive_waits_for_no_silent_source_while_another_has_blocks() {
    let mut venue = Venue::started(&["a"]);
    let names = Vec::from_iter((0..100).map(|it| format!("s{it}")));
    let _silent =
        Vec::from_iter(names.iter().map(|it| UnixListener::bind(venue.path(format!("{it}.sock"))).unwrap()));
    venue.start_archive("kept", &Vec::from_iter(names.iter().map(String::as_str).chain(["a"])));
    venue.publish("a", "first");
    venue.wait_for_tape(&["kept", "a"], &["first"]);
}

#[test]
fn an_archive_takes_no_block_from_other_clerks_under_the_same_name() {
    let (mut venue, impostor) = (Venue::new(&["a"]), Venue::started(&["a"]));
    impostor.publish("a", "forged");
    venue.start_archive("kept", &[impostor.path("a").to_str().unwrap(), "a"]);
    wait_until(|| venue.status("kept")["behind_because"].to_string().contains("not signed by a quorum"));
    assert_eq!(venue.status("kept")["next"], 0);
    venue.start("a");
    venue.wait_until_healthy("a");
    venue.publish("a", "true");
    venue.wait_for_tape(&["kept", "a"], &["true"]);
}

#[test]
fn an_archive_with_a_full_disk_deletes_nothing_and_goes_on_when_there_is_room() {
    let mut venue = Venue::started(&["a"]);
    venue.shell("mkdir kept && mount -t tmpfs -o size=2m tmpfs kept");
    venue.start_archive("kept", &["a"]);
    (0..3).for_each(|_| venue.publish_large("a", 200));
    wait_until(|| venue.status("kept")["behind_because"].to_string().contains("No space left"));
    venue.stop("kept", "KILL");
    venue.start_archive("kept", &["a"]);
    assert_eq!(venue.blocks("kept", 200), venue.blocks("a", 200));
    venue.shell("mount --options-mode ignore -o remount,size=16m kept");
    assert_eq!(venue.blocks("kept", 600), venue.blocks("a", 600));
}

#[test]
fn a_running_archive_takes_up_a_venue_file_that_names_signers() {
    let mut venue = Venue::new(&[]);
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.3.0/unsigned");
    venue.shell(&format!("cp '{fixture}/venue.toml' founding.toml"));
    venue.start_archive("kept", &["a"]);
    venue.shell("echo nonsense > founding.toml");
    wait_until(|| venue.status("kept")["config_error"].to_string().contains("founding.toml"));
    venue.shell(&format!("cp '{fixture}/venue.toml' founding.toml"));
    venue.ok("venue --venue founding.toml found");
    wait_until(|| {
        venue.status("kept")["roster_number"] == 1 && venue.status("kept")["config_error"].is_null()
    });
}

#[test]
fn an_archive_says_that_its_disk_is_full_until_it_has_room() {
    let mut venue = Venue::started(&["a"]);
    venue.shell("mkdir kept && mount -t tmpfs -o size=64k none kept");
    venue.start_archive("kept", &["a"]);
    venue.publish_large("a", 30);
    wait_until(|| venue.status("kept")["behind_because"].as_str().is_some_and(|it| it.contains("No space")));
    wait_until(|| venue.health("kept").contains(r#""disk_ok":false"#));
    assert!(venue.page("kept", "/metrics").contains("evencast_disk_ok 0"));
    venue.shell("mount -o remount,size=64m none kept");
    wait_until(|| venue.health("kept").contains(r#""disk_ok":true"#));
}

/// The founder has kept a tape that has the order "forged", which the archive "false" serves. It has then begun again.
fn beside_a_false_archive(edit: impl FnOnce(&mut Venue)) -> Venue {
    let mut venue = Venue::started(&["a"]);
    venue.ok("venue found");
    venue.start_archive("false", &["a"]);
    venue.publish("a", "forged");
    venue.wait_for_tape(&["false"], &["forged"]);
    edit(&mut venue);
    ["a", "false"].iter().for_each(|name| venue.stop(name, "TERM"));
    venue.shell("rm -rf a venue.toml.key.signed; cp founding.toml venue.toml");
    venue.permit(&["a"]);
    venue.start_archive("false", &["nobody"]);
    venue.start("a");
    venue.wait_until_healthy("a");
    venue.publish("a", "true");
    venue.add("b");
    venue.ok("venue clerks b");
    venue.start("b");
    wait_until(|| venue.status("b")["tape"]["clerk"]["voting"] == true);
    let next = venue.status("b")["tape"]["next"].as_u64().unwrap();
    wait_until(|| venue.status("b")["tape"]["next"].as_u64() > Some(next + 4));
    venue
}

#[test]
fn an_archive_does_not_follow_a_former_clerk_whose_tape_it_is_offered_first() {
    let mut venue = beside_a_false_archive(|_| ());
    venue.start_archive("kept", &["false", "b"]);
    venue.wait_for_tape(&["kept", "b"], &["true"]);
}

fn takes_a_false_roster(sources: &[&str]) -> bool {
    let mut venue = beside_a_false_archive(|venue| {
        venue.add("thief");
        wait_until(|| venue.status("false")["roster_number"] == 2);
    });
    venue.start_archive("kept", sources);
    let has_taken_it = || venue.status("kept")["roster_number"] == 2;
    wait_until(|| {
        has_taken_it()
            || venue.status("kept")["behind_because"].to_string().contains("has other signed rosters")
    });
    has_taken_it()
}

#[test]
fn an_archive_takes_no_roster_that_another_source_contradicts() {
    assert!(!takes_a_false_roster(&["false", "b"]));
}

#[test]
#[should_panic(expected = "limit 83.16")]
fn an_archive_takes_no_false_roster_from_its_only_source() {
    assert!(!takes_a_false_roster(&["false"]), "limit 83.16");
}
