//! The routine work on a signed venue's facts.

use std::fs;

use crate::signers::{enact, founded};

const FACTS: &str = "--gateway 127.0.1.1 --last-link-us 2400 --anchor 127.9.0.2=900 --anchor 127.9.0.1=300 \
                     --last-router 127.9.0.3 --checked 2026-12-31";

fn row_of(listed: &str, first_cell: &str) -> String {
    let row = listed.lines().find(|line| line.starts_with(first_cell)).unwrap_or_default();
    row.split_whitespace().collect::<Vec<_>>().join(" ")
}

#[test]
fn a_member_moves_and_its_facts_are_stated_listed_and_taken_back() {
    let venue = founded();
    venue.ok(&format!("venue propose move b 127.0.1.7:7400 --subnet 127.0.1.0/24 {FACTS}"));
    assert!(venue.fails("venue sign --key s1.key").contains("--provider-asked"));
    enact(&venue, "reseed");
    let listed = venue.ok("venue list");
    assert!(row_of(&listed, "2 ").starts_with("2 b 127.0.1.7:7400 127.0.1.0/24"), "{listed}");
    let all = "127.0.1.0/24 yes 127.0.1.1 2400 - 127.9.0.3 2026-12-31 127.9.0.1=300 127.9.0.2=900 -";
    assert_eq!(row_of(&listed, "127.0.1.0/24"), all);
    assert!(listed.contains(&venue.ok("pubkey s2.key")) && listed.contains("max_delay_ms = 175"), "{listed}");

    enact(&venue, "unvouch 127.0.1.0/24 --last-link --anchor 127.9.0.1 --anchor 127.9.0.2");
    let listed = venue.ok("venue list");
    assert_eq!(row_of(&listed, "127.0.1.0/24"), "127.0.1.0/24 yes 127.0.1.1 - - 127.9.0.3 2026-12-31 - -");
    assert!(listed.contains("\"b\" has no anchor and no length for its last link"), "{listed}");
    assert!(venue.fails("venue propose unvouch 127.0.1.0/24 --last-link").contains("has no length"));
    enact(&venue, "unvouch 127.0.1.0/24");
    assert_eq!(row_of(&venue.ok("venue list"), "127.0.1.0/24"), "");
}

#[test]
fn inlets_are_listed_with_their_anchor_and_go_when_it_does() {
    let venue = founded();
    enact(
        &venue,
        &format!("move b 127.0.1.7:7400 --subnet 127.0.1.0/24 {FACTS} --inlet 127.9.0.4 --inlet 127.9.0.5"),
    );
    let row = || row_of(&venue.ok("venue list"), "127.0.1.0/24");
    assert!(row().ends_with("127.9.0.2=900 127.9.0.4 127.9.0.5"), "{}", row());
    assert!(venue.fails("venue propose vouch 127.0.1.0/24 --inlet 127.0.1.9").contains("would move with it"));
    enact(&venue, "unvouch 127.0.1.0/24 --anchor 127.9.0.2");
    assert!(row().ends_with("127.9.0.1=300 127.9.0.4 127.9.0.5"), "{}", row());
    enact(&venue, "vouch 127.0.1.0/24 --anchor 127.9.0.6=100");
    assert!(row().ends_with("127.9.0.6=100 127.9.0.1=300 -"), "{}", row());
}

#[test]
fn a_false_fact_is_refused_in_a_command_and_on_its_line_of_a_proposal() {
    let venue = founded();
    venue.ok(&format!("venue propose move b 127.0.1.7:7400 --subnet 127.0.1.0/24 {FACTS}"));
    for (facts, cause) in [
        ("--gateway 127.0.2.1", "is not in 127.0.1.0/24"),
        ("--gateway 127.0.1.7", "a member's own address"),
        ("--anchor 127.0.0.1", "a member's own address"),
        ("--anchor 127.0.1.9", "where a member could claim it"),
        ("--anchor 127.9.0.9=1000001", "from 0 to 1000000"),
        ("--checked 2999-01-01", "has not come yet"),
    ] {
        assert!(venue.fails(&format!("venue propose vouch 127.0.1.0/24 {facts}")).contains(cause), "{facts}");
    }

    let (text, shown) =
        (fs::read_to_string(venue.path("proposal.toml")).unwrap(), venue.ok("venue review --no-probes"));
    fs::write(venue.path("proposal.toml"), text.replace("\"2026-12-31\"", "2026-12-31")).unwrap();
    assert_eq!(venue.ok("venue review --no-probes"), shown);
    fs::write(venue.path("proposal.toml"), text.replace("127.9.0.2", "127.0.1.2")).unwrap();
    let line = text.lines().position(|line| line.contains("set_prefix")).unwrap();
    let refusal = venue.fails("venue sign --key s1.key --provider-asked");
    assert!(
        refusal.contains(&format!("proposal.toml:{line}: roster 2 is not valid: the anchor")),
        "{refusal}"
    );
}

#[test]
fn the_roster_is_exported_whole_or_to_be_edited() {
    let venue = founded();
    enact(&venue, "remove c");
    venue.ok("venue export copy.toml");
    assert_eq!(venue.ok("validate --venue copy.toml"), venue.ok("validate --venue venue.toml"));
    assert!(venue.fails("venue export copy.toml").contains("exists already"));

    venue.ok("venue export --editable next.toml");
    let text = fs::read_to_string(venue.path("next.toml")).unwrap();
    fs::write(venue.path("next.toml"), text.replace("max_delay_ms = 175", "max_delay_ms = 150")).unwrap();
    enact(&venue, "from next.toml");
    assert!(venue.ok("venue list").contains("max_delay_ms = 150"));
}
