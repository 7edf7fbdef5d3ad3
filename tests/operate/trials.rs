//! A venue that one party keeps. Once it has run, each edit is a signed roster.

use std::fs;

use evencast_config::read_venue;
use evencast_types::NodeId;

use crate::venue::{Venue, wait_until};

fn has_run(mut venue: Venue) -> Venue {
    venue.start("ams");
    wait_until(|| !venue.status("ams").is_null());
    venue
}

#[test]
fn edits_change_the_founding_until_a_node_has_run_and_are_signed_rosters_after() {
    assert!(Venue::new(&[]).fails("venue found").contains("add the founders first"));
    let venue = Venue::new(&["ams", "typo", "fra"]);
    let output = venue.run("venue remove typo");
    assert!(String::from_utf8_lossy(&output.stderr).contains("this changed the founding"));
    let first = read_venue(&venue.path("venue.toml")).unwrap();
    assert!(!first.has_signers());

    let mut venue = has_run(venue);
    venue.add("nyc");
    venue.remove_beside("ams", "fra --gone");
    wait_until(|| venue.status("ams")["roster_number"] == 3);
    let roster = read_venue(&venue.path("venue.toml")).unwrap();
    assert_eq!(roster.digest_of(0), Some(first.digest()));
    assert_eq!((roster.ids(), roster.clerks()), (&[NodeId(1), NodeId(4)][..], &[NodeId(1), NodeId(4)][..]));
    let spans =
        [3, 4].map(|id| roster.key_spans(NodeId(id))[0]).map(|it| (it.from, it.end.map(|it| it.roster)));
    assert_eq!(spans, [(0, Some(3)), (2, None)]);
}

#[test]
fn a_file_that_was_written_by_hand_founds_a_venue_and_no_edit_by_hand_changes_it() {
    let venue = Venue::new(&["ams", "fra"]);
    let member = |id: u16, name: &str| {
        let key = venue.ok(&format!("pubkey {name}.key"));
        format!("[[member]]\nid = {id}\nname = '{name}'\nkeys = ['{key}']\naddress = '127.0.0.1:700{id}'\n")
    };
    let text =
        format!("version = 1\nname = 'hand'\nseed = '{:064}'\n{}{}", 7, member(1, "ams"), member(2, "fra"));
    fs::remove_file(venue.path("venue.toml.key")).unwrap();
    fs::write(venue.path("venue.toml"), format!("# Mine.\n{text}")).unwrap();
    venue.permit(&["ams", "fra"]);
    let venue = has_run(venue);

    fs::write(venue.path("venue.toml"), text.replace("7002", "7009")).unwrap();
    wait_until(|| {
        venue.status("ams")["roster_error"].as_str().is_some_and(|it| it.contains("member 2 differs"))
    });
    assert!(venue.fails("validate --config ams.toml").contains("only a signed roster"));

    venue.shell("cp ams/rosters.toml venue.toml");
    assert!(venue.fails("venue move fra 127.0.0.1:7009").contains("`evencast venue found`"));
    venue.ok("venue found --config ams.toml");
    venue.ok("venue move fra 127.0.0.1:7009");
    wait_until(|| venue.status("ams")["roster_number"] == 2 && venue.status("ams")["roster_error"].is_null());
}

#[test]
fn a_node_that_is_not_given_the_signed_founding_says_so() {
    let mut venue = Venue::new(&["ams", "fra"]);
    venue.shell("cp venue.toml old.toml && sed -i s/venue.toml/old.toml/ fra.toml");
    venue.ok("venue found");
    ["ams", "fra"].iter().for_each(|name| venue.start(name));
    wait_until(|| {
        venue.status("fra")["roster_error"].as_str().is_some_and(|it| it.contains("signed rosters"))
    });
    venue.shell("cp venue.toml new.toml && mv new.toml old.toml");
    venue.permit(&["fra"]);
    venue.ok("venue reseed");
    wait_until(|| venue.status("fra")["roster_number"] == 2 && venue.status("fra")["roster_error"].is_null());
}

#[test]
fn an_old_copy_of_the_file_is_not_given_a_second_roster_of_one_number() {
    let venue = Venue::new(&["ams", "fra", "nyc"]);
    venue.shell("echo '# Mine.' >> venue.toml");
    venue.ok("venue found");
    venue.shell("grep -q Mine venue.toml && cp venue.toml old.toml");
    venue.ok("venue remove fra");
    venue.shell("cp old.toml venue.toml");
    assert!(venue.fails("venue remove nyc").contains("may be out of date"));
    assert_eq!(read_venue(&venue.path("venue.toml")).unwrap().number(), 1);
}

#[test]
fn a_change_of_key_that_an_earlier_release_began_is_finished_after_the_founding() {
    let venue = Venue::new(&["ams", "fra"]);
    let [old, new] = [venue.ok("pubkey ams.key"), venue.ok("keygen new.key")];
    venue.shell(&format!(r#"sed -i 's/"{old}"/&, "{new}"/' venue.toml && mv new.key ams.key"#));
    venue.ok("venue found");
    venue.rekey("ams", "--finish", "rekey-finish");
    let roster = read_venue(&venue.path("venue.toml")).unwrap();
    assert_eq!(roster.member(NodeId(1)).unwrap().keys, [new.parse().unwrap()]);
}

#[test]
fn an_edit_that_a_full_disk_has_failed_holds_up_no_other() {
    let venue = Venue::new(&["ams", "fra"]);
    venue.ok("venue found");
    venue.shell("mkdir small && mount -t tmpfs -o size=256k none small && cp venue.toml* small");
    let reseed = "venue --venue small/venue.toml reseed";
    venue.ok(reseed);
    venue.shell("! cat /dev/zero > small/other 2> /dev/null");
    assert!(venue.fails(reseed).contains("No space left"));
    venue.shell("rm small/other");
    assert!(venue.ok(reseed).contains("signed roster 3"));
}
