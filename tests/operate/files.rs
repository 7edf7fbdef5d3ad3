//! Commands read and write the files that the node does, and judge them as it would.

use std::fs;

use crate::signers::{enact, founded, own_file};
use crate::venue::Venue;

/// As if the node had heard of the newest roster from a peer.
fn hear(venue: &Venue, name: &str) {
    venue.shell(&format!("mkdir -p {name} && cp venue.toml {name}/rosters.toml"));
}

#[test]
fn a_roster_is_submitted_to_the_file_that_the_node_reads() {
    let venue = founded();
    own_file(&venue, "b");
    for command in
        ["propose remove c", "sign --key s1.key", "sign --key s2.key", "sign --key s1.key", "submit"]
    {
        venue.ok(&format!("venue --config b.toml {command}"));
    }
    assert!(venue.ok("validate --venue b-venue.toml").contains("roster 2"));
    venue.shell("cp b.toml node.toml");
    assert!(venue.fails("venue list").contains("say which you mean"));
}

#[test]
fn commands_go_by_the_rosters_that_the_node_has_heard_of_or_fail() {
    let venue = founded();
    own_file(&venue, "b");
    venue.ok(&format!("venue propose add d 127.0.0.1:7004 {}", venue.ok("keygen d.key")));
    venue.ok(&format!("venue propose add e 127.0.0.1:7005 {}", venue.ok("keygen e.key")));
    enact(&venue, "remove c");
    hear(&venue, "b");
    venue.ok("posts borrow a d e --config b.toml");
    assert!(venue.fails("posts borrow a c d --config b.toml").contains("no member is called"));
    assert!(venue.fails("venue list --config mistyped.toml").contains("mistyped.toml"));

    assert!(venue.ok("venue export --config b.toml").contains("wrote"));
    assert!(venue.ok("venue export b-venue.toml --config b.toml").contains("up to date"));
    assert_eq!(venue.ok("validate --venue b-venue.toml"), venue.ok("validate --venue venue.toml"));

    // Root can enter any directory, but not a loop of links.
    venue.shell("rm -r b && ln -s b b");
    assert!(venue.fails("venue list --config b.toml").contains("may hold newer rosters"));
}

#[test]
fn validate_fails_where_the_node_would_not_start() {
    let mut venue = Venue::new(&["a", "b", "c"]);
    venue.shell("cp venue.toml old.toml");
    venue.add("d");
    venue.shell("mkdir a && mv venue.toml a/rosters.toml && mv old.toml venue.toml");
    venue.shell(r"sed -i 's/unix:b/unix:gone\/b/' b.toml");
    assert!(venue.fails("validate --config a.toml").contains("cut short, out of date or edited"));
    venue.shell("mkdir -p c/log && touch c/log/00000000000000000000.log");
    assert!(venue.fails("validate --config c.toml").contains("identity file"));
    assert!(venue.fails("validate --config b.toml").contains("no directory for the socket"));
}

#[test]
fn a_stopped_node_is_not_left_alone_with_the_roster_that_changes_its_key() {
    let venue = founded();
    own_file(&venue, "c");
    venue.ok(&format!("venue propose revoke c {}", venue.ok("keygen new.key")));
    ["s1", "s2"].iter().for_each(|name| drop(venue.ok(&format!("venue sign --key {name}.key"))));
    assert!(venue.fails("venue submit --config c.toml").contains("submit it at another member"));
    venue.shell("mv new.key c.key");
    assert!(venue.fails("venue submit --config c.toml").contains("submit it at another member"));
    venue.ok("venue submit --config a.toml");
}

#[test]
fn a_key_that_waited_beside_a_stolen_one_is_never_asked_for() {
    let venue = founded();
    let asked_for = || {
        venue.ok("venue --config c.toml rekey");
        let request = fs::read_to_string(venue.path("c-rekey.request")).unwrap();
        request.lines().find(|line| line.starts_with("to =")).unwrap().to_owned()
    };
    let exposed = asked_for();
    assert_eq!(asked_for(), exposed);
    venue.shell("rm c.key");
    enact(&venue, &format!("revoke c {}", venue.ok("keygen c.key")));
    assert_ne!(asked_for(), exposed);
}

#[test]
fn submitting_keeps_the_comments_at_the_end_of_the_file() {
    let venue = founded();
    venue.shell("echo '# Ask the desk before any change.' >> venue.toml");
    ["remove b", "reseed"].iter().for_each(|change| enact(&venue, change));
    assert_eq!(fs::read_to_string(venue.path("venue.toml")).unwrap().matches("Ask the desk").count(), 1);
}
