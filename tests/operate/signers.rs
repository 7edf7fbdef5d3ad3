//! A venue with signers, in which each node has a venue file of its own and nobody carries one round.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use evencast_config::{read_key, read_venue_file, write_chain};
use serde_json::Value;

use crate::venue::{Venue, wait_until};

const MEMBERS: [&str; 3] = ["a", "b", "c"];

/// Any two of its three signers can sign. Only earlier releases founded such venues, so no command here can.
pub fn founded() -> Venue {
    let venue = Venue::new(&MEMBERS);
    let signers = ["s1", "s2", "s3"].map(|name| venue.ok(&format!("keygen {name}.key"))).join(" ");
    assert!(venue.fails(&format!("venue signers --threshold 1 {signers}")).contains("two halves"));
    venue.ok(&format!("venue signers --threshold 3 --pinned-only false {signers}"));
    venue.shell("sed -i 's/threshold = 3/threshold = 2/' venue.toml");
    let mut chain = read_venue_file(&venue.path("venue.toml")).unwrap().chain.unwrap();
    let mut founding = chain.propose(Vec::new()).unwrap();
    for signer in ["s1.key", "s2.key", "s3.key"] {
        founding.sign(&read_key(&venue.path(signer)).unwrap());
    }
    chain.enact(&founding).unwrap();
    write_chain(&venue.path("venue.toml"), &chain).unwrap();
    venue
}

pub fn found(venue: &Venue, signers: &[&str]) {
    venue.ok("venue propose founding");
    for signer in signers {
        venue.ok(&format!("venue sign --key {signer}.key --provider-asked"));
    }
    assert!(venue.ok("venue submit").contains("roster 1"));
}

pub fn own_file(venue: &Venue, name: &str) {
    fs::copy(venue.path("venue.toml"), venue.path(format!("{name}-venue.toml"))).unwrap();
    venue.shell(&format!("! test -e venue.toml.permit || cp venue.toml.permit {name}-venue.toml.permit"));
    let config = fs::read_to_string(venue.path(format!("{name}.toml"))).unwrap();
    fs::write(
        venue.path(format!("{name}.toml")),
        config.replace("\"venue.toml", &format!("\"{name}-venue.toml")),
    )
    .unwrap();
}

#[track_caller]
fn wait_for(venue: &Venue, name: &str, holds: impl Fn(&Value) -> bool) {
    wait_until(|| holds(&venue.status(name)));
}

#[track_caller]
fn wait_for_log(venue: &Venue, name: &str, text: &str) {
    wait_until(|| fs::read_to_string(venue.path(format!("{name}.out"))).unwrap().contains(text));
}

#[track_caller]
pub fn enact(venue: &Venue, change: &str) {
    venue.ok(&format!("venue propose {change}"));
    venue.ok("venue sign --key s1.key --provider-asked");
    venue.ok("venue sign --key s3.key --provider-asked");
    if fs::read_to_string(venue.path("proposal.toml")).unwrap().contains("approval") {
        venue.ok("venue sign --key s1.key");
    }
    venue.ok("venue submit");
}

#[test]
fn one_party_cannot_change_a_signed_venue() {
    let venue = founded();
    let key = venue.ok("keygen thief.key");
    let before = fs::read(venue.path("venue.toml")).unwrap();
    let proposed = venue.ok(&format!("venue revoke b {key}"));
    assert_eq!(fs::read(venue.path("venue.toml")).unwrap(), before);
    assert!(proposed.contains("without its signature (that is \"b\")"), "{proposed}");
    assert!(venue.fails("venue sign --key thief.key").contains("as a signer"));
    venue.ok("venue sign --key s1.key");
    venue.ok("venue sign --key s1.key");
    assert!(venue.fails("venue submit").contains("1 of the 2"));

    venue.ok("venue propose --out other.toml remove c");
    venue.ok("venue approve other.toml --key s2.key");
    venue.ok("venue approve other.toml --key s3.key");
    let refusal = venue.fails("venue sign other.toml --key s1.key");
    assert!(refusal.contains("another roster 2") && refusal.contains("get a fresh venue file"), "{refusal}");
    fs::copy(venue.path("other.toml"), venue.path("copy.toml")).unwrap();
    venue.ok("venue sign other.toml --key s2.key");
    venue.ok("venue sign copy.toml --key s3.key");
    assert!(venue.ok("venue submit other.toml copy.toml").contains("2 members, roster 2"));
    // The revocation that lost can follow, with none of its signatures.
    assert!(venue.ok("venue sign --key s2.key").starts_with("roster 3 of \"test\", with 1 of the 2"));

    let text = fs::read_to_string(venue.path("venue.toml")).unwrap();
    fs::write(venue.path("venue.toml"), text.replace("max_delay_ms = 175", "max_delay_ms = 176")).unwrap();
    assert!(venue.fails("validate --venue venue.toml").contains("does not follow"));
}

#[test]
fn signers_make_a_venue_pinned_only_and_an_outside_file_feeds_it() {
    let venue = Venue::new(&MEMBERS);
    fs::copy(venue.path("venue.toml"), venue.path("stake.toml")).unwrap();
    let (signer, key) = (venue.ok("keygen s1.key"), venue.ok("keygen d.key"));
    assert!(venue.ok(&format!("venue signers --threshold 1 {signer}")).contains("\"a\" has no subnet"));
    venue.ok("venue propose founding");
    let late = "\"a\" has no subnet or anchor, so it would be late";
    assert!(venue.fails("venue review --no-probes").contains("WARNING"));
    assert!(venue.fails("venue sign --key s1.key --provider-asked").contains(late));
    venue.ok("venue sign --key s1.key --provider-asked --accept-late");
    venue.ok("venue submit");
    assert!(venue.fails(&format!("venue propose add d 127.0.1.9:7004 {key}")).contains("needs its subnet"));

    venue.ok(&format!("venue --venue stake.toml add d 127.0.1.9:7004 {key} --subnet 127.0.1.0/24"));
    venue.ok("venue --venue stake.toml remove a");
    let proposed = venue.ok("venue propose from stake.toml");
    assert_eq!(proposed.lines().filter(|line| line.starts_with("  ")).count(), 3, "{proposed}");
    let reviewed = venue.ok("venue review");
    assert!(reviewed.contains("admits \"d\"") && reviewed.contains("only the provider"), "{reviewed}");
}

#[test]
fn nodes_pass_rosters_on_walk_the_chain_and_never_go_back() {
    let mut venue = founded();
    let founding = fs::read_to_string(venue.path("venue.toml")).unwrap();
    ["b", "c"].iter().for_each(|name| own_file(&venue, name));
    MEMBERS.iter().for_each(|name| venue.start(name));
    MEMBERS.iter().for_each(|name| venue.wait_until_healthy(name));

    venue.stop("c", "TERM");
    let key = venue.ok("keygen d.key");
    enact(&venue, &format!("add d 127.0.0.1:7004 {key}"));
    wait_for(&venue, "b", |status| status["roster_number"] == 2 && status["members"] == 4);
    enact(&venue, "remove d");
    wait_for(&venue, "b", |status| status["roster_number"] == 3);
    venue.start("c");
    wait_for(&venue, "c", |status| status["roster_number"] == 3 && status["members"] == 3);
    wait_for_log(&venue, "c", "roster 3 removes node 4");

    // An unsigned file with the expelled member in it, while the node runs and at its start.
    let unsigned = founding[..founding.find("[signers]").unwrap()].to_owned() + "\n# end of venue file\n";
    fs::write(venue.path("b-venue.toml"), unsigned).unwrap();
    let is_refused = |status: &Value| {
        status["roster_error"].as_str().is_some_and(|it| it.contains("only the signers"))
            && status["roster_number"] == 3
    };
    wait_for(&venue, "b", is_refused);
    venue.stop("b", "TERM");
    venue.start("b");
    wait_for(&venue, "b", is_refused);

    venue.shell("chmod 640 c.key");
    let own = "venue --venue c-venue.toml --config c.toml rekey";
    venue.ok(own);
    assert!(venue.fails(&format!("{own} --finish")).contains("does not list the new key yet"));
    enact(&venue, "requests c-rekey.request");
    MEMBERS.iter().for_each(|name| wait_for_log(&venue, name, "second key"));
    wait_for(&venue, "c", |status| status["roster_number"] == 4);
    venue.ok(&format!("{own} --finish"));
    assert_eq!(venue.path("c.key").metadata().unwrap().permissions().mode() & 0o777, 0o640);
    venue.stop("c", "TERM");
    venue.start("c");
    venue.wait_until_healthy("c");
    enact(&venue, "requests c-rekey-finish.request");
    wait_for_log(&venue, "a", "drops node 3's old key");
    venue.publish("c", "new-key");
    venue.wait_for_orders("a", &["new-key"]);
}

#[test]
fn a_subscriber_is_told_of_a_replaced_key_before_the_new_holders_first_order() {
    let mut venue = founded();
    MEMBERS.iter().for_each(|name| venue.start(name));
    MEMBERS.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.publish("c", "old-holder");
    venue.stop("c", "TERM");
    fs::remove_file(venue.path("c.key")).unwrap();
    enact(&venue, &format!("revoke c {}", venue.ok("keygen c.key")));
    venue.start("c");
    venue.wait_until_healthy("c");
    venue.publish("c", "new-holder");
    venue.wait_for_orders("a", &["old-holder", "new-holder"]);

    let events = venue.ok("subscribe --api unix:a.sock --from beginning --until-live --json");
    let place = |text| events.find(text).unwrap_or_else(|| panic!("no {text} in {events}"));
    assert!(
        place("old-holder") < place("key_replaced") && place("key_replaced") < place("new-holder"),
        "{events}"
    );
    assert_eq!(events.matches("key_replaced").count(), 1);
}

#[test]
fn a_member_that_submits_its_own_new_key_and_restarts_at_once_is_not_shut_out() {
    let mut venue = founded();
    ["b", "c"].iter().for_each(|name| own_file(&venue, name));
    MEMBERS.iter().for_each(|name| venue.start(name));
    MEMBERS.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.ok("venue --config a.toml rekey");
    enact(&venue, "requests a-rekey.request");
    venue.ok("venue --config a.toml rekey --finish");
    venue.stop("a", "KILL");
    venue.start("a");
    venue.wait_until_healthy("a");
    venue.publish("a", "new-key");
    venue.wait_for_orders("c", &["new-key"]);
}

#[test]
fn a_member_that_the_signers_move_is_told_so_and_trades_from_its_new_address() {
    let mut venue = founded();
    MEMBERS.iter().for_each(|name| venue.start(name));
    MEMBERS.iter().for_each(|name| venue.wait_until_healthy(name));
    enact(&venue, "move c 127.0.0.1:7100");
    wait_for(&venue, "c", |status| !status["moved_to"].is_null());
    let page = String::from_utf8(venue.run("status --api unix:c.sock").stdout).unwrap();
    assert!(page.contains("moved it to 127.0.0.1:7100"), "{page}");
    venue.stop("c", "TERM");
    venue.start("c");
    venue.wait_until_healthy("c");
    venue.publish("c", "moved");
    venue.wait_for_orders("a", &["moved"]);
}

#[test]
fn members_that_changed_their_keys_while_stopped_find_each_other() {
    let mut venue = founded();
    MEMBERS.iter().for_each(|name| drop(venue.ok(&format!("venue --config {name}.toml rekey"))));
    enact(&venue, "requests a-rekey.request b-rekey.request c-rekey.request");
    MEMBERS.iter().for_each(|name| drop(venue.ok(&format!("venue --config {name}.toml rekey --finish"))));
    MEMBERS.iter().for_each(|name| venue.start(name));
    MEMBERS.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.publish("c", "new-key");
    venue.wait_for_orders("a", &["new-key"]);
}

#[test]
fn a_removed_member_hears_of_it_and_its_old_orders_still_verify() {
    let mut venue = founded();
    ["b", "c"].iter().for_each(|name| own_file(&venue, name));
    MEMBERS.iter().for_each(|name| venue.start(name));
    MEMBERS.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.publish("c", "last-order");
    venue.wait_for_orders("a", &["last-order"]);
    let events = venue.ok("subscribe --api unix:a.sock --from beginning --until-live --json");
    let order: Value =
        serde_json::from_str(events.lines().find(|it| it.contains("last-order")).unwrap()).unwrap();
    let batch = venue.ok(&format!("batch --api unix:a.sock {} {}", order["publisher"], order["sequence"]));
    fs::write(venue.path("order.batch"), batch).unwrap();

    enact(&venue, "remove c");
    wait_for(&venue, "c", |status| status["name"].is_null() && status["peers_up"] == 0);
    let verified = venue.run("verify order.batch");
    assert_eq!(verified.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&verified.stdout).contains("ENDED with roster 2"));
    venue.ok("verify order.batch --roster 1");
}

#[test]
fn an_outside_file_that_is_out_of_date_does_not_bring_a_revoked_key_back() {
    let venue = Venue::new(&MEMBERS);
    fs::copy(venue.path("venue.toml"), venue.path("stake.toml")).unwrap();
    let signers = ["s1", "s3"].map(|name| venue.ok(&format!("keygen {name}.key"))).join(" ");
    venue.ok(&format!("venue signers --threshold 2 --pinned-only false {signers}"));
    found(&venue, &["s1", "s3"]);
    enact(&venue, &format!("revoke b {}", venue.ok("keygen new.key")));
    assert!(venue.fails("venue propose --out next.toml from stake.toml").contains("would change nothing"));
}

#[test]
fn a_roster_that_names_a_key_which_nobody_holds_is_not_taken() {
    let venue = founded();
    let [s1, s2, held, lost] =
        ["pubkey s1", "pubkey s2", "keygen held", "keygen lost"].map(|it| venue.ok(&format!("{it}.key")));
    // The other three are enough for the new threshold too.
    venue.ok(&format!("venue propose signers --threshold 3 {s1} {s2} {held} {lost}"));
    ["s1", "s2", "held"].iter().for_each(|name| drop(venue.ok(&format!("venue sign --key {name}.key"))));
    assert!(venue.fails("venue submit").contains(&format!("the new signer {lost} must sign")));
    ["lost", "s1", "s2"].iter().for_each(|name| drop(venue.ok(&format!("venue sign --key {name}.key"))));
    assert!(venue.ok("venue submit").contains("roster 2"));
}

#[test]
fn review_fails_on_an_expelled_key_and_on_a_lookalike_name() {
    let venue = founded();
    enact(&venue, "remove c");
    venue.ok(&format!("venue propose add d 127.0.0.1:7004 {}", venue.ok("pubkey c.key")));
    assert!(venue.fails("venue review --no-probes").contains("roster 2 expelled it"));
    venue.ok(&format!(
        "venue propose --out other.toml add \u{430} 127.0.0.1:7004 {}",
        venue.ok("keygen d.key")
    ));
    assert!(
        venue.fails("venue review --no-probes other.toml").contains(r#""\u{430}" of node 4 looks like "a""#)
    );
}

#[test]
fn a_member_that_has_moved_or_changed_its_key_comes_back_from_an_empty_disk() {
    let mut venue = founded();
    ["b", "c"].iter().for_each(|name| own_file(&venue, name));
    MEMBERS.iter().for_each(|name| venue.start(name));
    MEMBERS.iter().for_each(|name| wait_for(&venue, name, |status| status["peers_up"] == 2));
    venue.ok("venue --config b.toml rekey");
    venue.ok("venue propose requests b-rekey.request");
    enact(&venue, "move c 127.0.0.1:7100");
    MEMBERS.iter().for_each(|name| wait_for(&venue, name, |status| status["roster_number"] == 2));
    venue.ok("venue --config b.toml rekey --finish");
    venue.stop("c", "TERM");
    venue.start("c");
    venue.wait_until_healthy("c");
    for name in ["b", "c"] {
        venue.stop(name, "TERM");
        fs::remove_dir_all(venue.path(name)).unwrap();
        venue.start(name);
        venue.wait_until_healthy(name);
    }
}
