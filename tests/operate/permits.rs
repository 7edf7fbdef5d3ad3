//! A node begins a tape, or takes a venue's first signers, only on its operator's word.

use std::fs;

use crate::signers::own_file;
use crate::venue::{Venue, wait_until};

fn wait_for_want_of_permit(venue: &Venue, name: &str) {
    wait_until(|| {
        let tape = &venue.status(name)["tape"];
        assert!(tape["next"].as_u64() < Some(1), "a second tape has begun");
        tape["clerk"]["detail"].as_str().is_some_and(|it| it.contains("evencast venue permit"))
    });
}

/// The founders lose their disks, and are put back from the file that `found` has left, while the later member is down.
fn assert_restored_founders_wait(founders: &[&str], found: impl FnOnce(&mut Venue)) {
    let mut venue = Venue::new(founders);
    found(&mut venue);
    venue.shell("cp venue.toml founding.toml");
    founders.iter().for_each(|name| venue.start(name));
    venue.wait_until_healthy(founders[0]);
    venue.publish(founders[0], "first");
    wait_until(|| !venue.path("venue.toml.permit").exists());
    venue.add("later");
    venue.start("later");
    venue.wait_until_healthy("later");
    venue.wait_for_orders("later", &["first"]);

    founders.iter().chain(&["later"]).for_each(|name| venue.stop(name, "KILL"));
    founders.iter().for_each(|name| fs::remove_dir_all(venue.path(name)).unwrap());
    venue.shell("cp founding.toml venue.toml");
    founders.iter().for_each(|name| venue.start(name));
    founders.iter().for_each(|name| wait_for_want_of_permit(&venue, name));
    // That is longer than a node listens for later members.
    let answer = venue.fails(&format!("publish --api unix:{}.sock --timeout 6 second", founders[0]));
    assert!(answer.contains("catching up") && !answer.contains("accepted"), "{answer}");
    founders.iter().for_each(|name| assert_eq!(venue.status(name)["tape"]["next"], 0));
}

#[test]
fn founders_with_new_disks_that_hear_no_later_member_begin_no_second_tape() {
    assert_restored_founders_wait(&["a", "b"], |venue| drop(venue.ok("venue found")));
}

/// 128.2.
#[test]
fn nor_do_they_if_their_file_restarts_the_tape_at_its_first_block() {
    assert_restored_founders_wait(&["a", "b"], |venue| {
        venue.ok("venue found");
        venue.start("a");
        wait_until(|| venue.status("a")["tape"]["hash"].as_str().is_some_and(|it| !it.is_empty()));
        venue.ok(&format!("venue restart-tape 0 {}", venue.status("a")["tape"]["hash"].as_str().unwrap()));
        venue.stop("a", "TERM");
    });
}

#[test]
fn a_new_disk_whose_file_lists_it_alone_begins_no_second_tape() {
    assert_restored_founders_wait(&["a"], |_| ());
}

#[test]
fn founders_that_are_handed_the_file_wait_until_each_has_a_permit_or_the_flag() {
    let mut venue = Venue::new(&["a", "b"]);
    fs::remove_file(venue.path("venue.toml.permit")).unwrap();
    ["a", "b"].iter().for_each(|name| own_file(&venue, name));
    venue.start("a");
    venue.start_with("b", venue.command("node --found --config b.toml"));
    wait_for_want_of_permit(&venue, "a");
    assert!(venue.fails("venue permit").contains("--config"));
    venue.permit(&["a"]);
    venue.wait_until_healthy("a");
    venue.publish("a", "first");
    wait_until(|| !venue.path("a/permit").exists() && venue.path("b/founded").exists());

    venue.stop("b", "TERM");
    assert!(venue.fails("node --found --config b.toml").contains("take away --found"));
    venue.start("b");
    venue.wait_until_healthy("b");
}

#[test]
fn the_signers_can_restart_a_tape_of_which_every_copy_is_lost() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.ok("venue found");
    fs::remove_file(venue.path("venue.toml.permit")).unwrap();
    ["a", "b"].iter().for_each(|name| venue.start(name));
    wait_for_want_of_permit(&venue, "a");
    venue.ok(&format!("venue restart-tape 0 {}", venue.status("a")["tape"]["hash"].as_str().unwrap()));
    venue.permit(&["a", "b"]);
    venue.wait_until_healthy("b");
    venue.publish("b", "again");
}

#[test]
fn a_running_node_takes_first_signers_only_by_its_own_permit() {
    let mut venue = Venue::new(&["a", "b"]);
    fs::remove_file(venue.path("venue.toml.key")).unwrap();
    ["a", "b"].iter().for_each(|name| venue.start(name));
    venue.wait_until_healthy("a");
    venue.ok("venue found");
    for name in ["a", "b"] {
        let asks = |error: &str| error.contains("evencast venue permit");
        wait_until(|| venue.status(name)["roster_error"].as_str().is_some_and(asks));
    }
    venue.stop("b", "TERM");
    assert!(venue.fails("node --config b.toml").contains("evencast venue permit"));
    venue.permit(&["a", "b"]);
    venue.start("b");
    ["a", "b"].iter().for_each(|name| wait_until(|| venue.status(name)["roster_number"] == 1));
}

#[test]
fn no_command_names_signers_of_whom_one_could_split_the_venue() {
    let venue = Venue::new(&["a"]);
    let keys = ["s1", "s2", "s3"].map(|name| venue.ok(&format!("keygen {name}.key"))).join(" ");
    let refuses = |command: &str| assert!(venue.fails(command).contains("can split the venue; ask for 3"));
    refuses(&format!("venue signers --threshold 2 {keys}"));

    venue.shell("cp venue.toml draft.toml");
    venue.ok(&format!("venue --venue draft.toml signers --threshold 3 --pinned-only false {keys}"));
    venue.shell("sed -i 's/threshold = 3/threshold = 2/' draft.toml");
    refuses("venue --venue draft.toml propose founding");

    venue.ok("venue found");
    refuses(&format!("venue propose signers --threshold 2 {keys}"));
    venue.ok(&format!("venue propose signers --threshold 3 {keys}"));
    venue.shell("sed -i 's/threshold = 3/threshold = 2/' proposal.toml");
    refuses("venue sign --key s1.key");
}
