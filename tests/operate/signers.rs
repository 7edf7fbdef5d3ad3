//! A venue with signers, in which each node has a venue file of its own and nobody carries one round.

use std::fs;

use serde_json::Value;

use crate::venue::{Venue, wait_until};

const MEMBERS: [&str; 3] = ["a", "b", "c"];

fn founded() -> Venue {
    let venue = Venue::new(&MEMBERS);
    let signers = ["s1", "s2", "s3"].map(|name| venue.ok(&format!("keygen {name}.key"))).join(" ");
    assert!(venue.fails(&format!("venue signers --threshold 1 {signers}")).contains("two halves"));
    let founded = venue.ok(&format!("venue signers --threshold 2 --pinned-only false {signers}"));
    assert!(founded.contains("roster 0"), "{founded}");
    venue
}

fn own_file(venue: &Venue, name: &str) {
    fs::copy(venue.path("venue.toml"), venue.path(format!("{name}-venue.toml"))).unwrap();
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

fn enact(venue: &Venue, change: &str) {
    venue.ok(&format!("venue propose {change}"));
    venue.ok("venue sign --key s1.key");
    venue.ok("venue sign --key s3.key");
    venue.ok("venue submit");
}

#[test]
fn one_party_cannot_change_a_signed_venue() {
    let venue = founded();
    let key = venue.ok("keygen thief.key");
    assert!(venue.fails(&format!("venue revoke b {key}")).contains("must be proposed"));
    let proposed = venue.ok(&format!("venue propose revoke b {key}"));
    assert!(proposed.contains("without its signature (that is \"b\")"), "{proposed}");
    assert!(venue.fails("venue sign --key thief.key").contains("as a signer"));
    venue.ok("venue sign --key s1.key");
    venue.ok("venue sign --key s1.key");
    assert!(venue.fails("venue submit").contains("1 of the 2"));

    venue.ok("venue propose --out other.toml remove c");
    assert!(venue.fails("venue sign other.toml --key s1.key").contains("another roster 1"));
    fs::copy(venue.path("other.toml"), venue.path("copy.toml")).unwrap();
    venue.ok("venue sign other.toml --key s2.key");
    venue.ok("venue sign copy.toml --key s3.key");
    assert!(venue.ok("venue submit other.toml copy.toml").contains("2 members, roster 1"));
    assert!(venue.fails("venue sign --key s2.key").contains("does not follow"));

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
    wait_for(&venue, "b", |status| status["roster_number"] == 1 && status["members"] == 4);
    enact(&venue, "remove d");
    wait_for(&venue, "b", |status| status["roster_number"] == 2);
    venue.start("c");
    wait_for(&venue, "c", |status| status["roster_number"] == 2 && status["members"] == 3);
    wait_for_log(&venue, "c", "roster 2 removes node 4");

    // An unsigned file with the expelled member in it, while the node runs and at its start.
    let unsigned = founding[..founding.find("[signers]").unwrap()].to_owned() + "\n# end of venue file\n";
    fs::write(venue.path("b-venue.toml"), unsigned).unwrap();
    let is_refused = |status: &Value| {
        status["roster_error"].as_str().is_some_and(|it| it.contains("only the signers"))
            && status["roster_number"] == 2
    };
    wait_for(&venue, "b", is_refused);
    venue.stop("b", "TERM");
    venue.start("b");
    wait_for(&venue, "b", is_refused);

    venue.ok("keygen new.key");
    let own = "venue --venue c-venue.toml --config c.toml rekey";
    venue.ok(&format!("{own} new.key"));
    assert!(venue.fails(&format!("{own} --finish")).contains("still holds the old key"));
    MEMBERS.iter().for_each(|name| wait_for_log(&venue, name, "second key"));
    venue.stop("c", "TERM");
    fs::rename(venue.path("new.key"), venue.path("c.key")).unwrap();
    venue.start("c");
    venue.wait_until_healthy("c");
    venue.ok(&format!("{own} --finish"));
    wait_for_log(&venue, "a", "dropped its old key");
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

fn rekey_and_start(venue: &mut Venue, name: &str) {
    venue.ok("keygen new.key");
    let own = format!("venue --venue {name}-venue.toml --config {name}.toml rekey");
    venue.ok(&format!("{own} new.key"));
    fs::rename(venue.path("new.key"), venue.path(format!("{name}.key"))).unwrap();
    venue.start(name);
}

#[test]
fn members_that_changed_their_keys_while_stopped_find_each_other() {
    let mut venue = founded();
    MEMBERS.iter().for_each(|name| own_file(&venue, name));
    MEMBERS.iter().for_each(|name| rekey_and_start(&mut venue, name));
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
    assert!(String::from_utf8_lossy(&verified.stdout).contains("roster 1 WITHDREW"));
}

#[test]
fn an_outside_file_that_is_out_of_date_does_not_bring_a_revoked_key_back() {
    let venue = Venue::new(&MEMBERS);
    fs::copy(venue.path("venue.toml"), venue.path("stake.toml")).unwrap();
    let signers = ["s1", "s3"].map(|name| venue.ok(&format!("keygen {name}.key"))).join(" ");
    venue.ok(&format!("venue signers --threshold 2 --pinned-only false {signers}"));
    enact(&venue, &format!("revoke b {}", venue.ok("keygen new.key")));
    assert!(venue.fails("venue propose --out next.toml from stake.toml").contains("would change nothing"));
}
