//! Setting up a post, as an operator does. This machine's clock may not be kept, so the post may stand down.

use std::cmp::Ordering;

use serde_json::Value;

use crate::venue::{Venue, wait_until};

fn posts(venue: &Venue) -> Vec<Value> {
    venue.status("a")["fleet"]["posts"].as_array().cloned().unwrap_or_default()
}

#[test]
fn a_post_is_set_up_linked_and_revoked_while_its_owner_trades() {
    let mut venue = Venue::started(&["a", "b"]);
    let init = venue.ok("post init 127.0.0.1:7100 --owner a");
    let add = init.rsplit_once("evencast ").unwrap().1.replace("NAME", "near");
    venue.start_with("post", venue.command("post"));
    wait_until(|| String::from_utf8_lossy(&venue.run("post doctor").stdout).contains("nothing comes from"));

    venue.ok(&format!("{add} --config a.toml"));
    wait_until(|| posts(&venue).first().is_some_and(|post| post["standing"] != "silent"));
    wait_until(|| String::from_utf8_lossy(&venue.run("post doctor").stdout).contains("linked to 1 node"));
    assert!(String::from_utf8_lossy(&venue.run("posts --api unix:a.sock").stdout).contains("127.0.0.1:7100"));
    let metrics = evencast_client::http::get(&venue.target("a"), "/metrics").unwrap().body;
    assert!(metrics.contains("evencast_post_fit{post=\"127.0.0.1:7100\"}"), "{metrics}");
    venue.publish("a", "with");

    venue.stop("post", "TERM");
    wait_until(|| posts(&venue)[0]["standing"] == "silent");
    assert!(venue.fails("doctor --config a.toml").contains("FAIL  posts"));
    venue.publish("a", "without");
    venue.ok("posts revoke near --config a.toml");
    wait_until(|| posts(&venue).is_empty());
    venue.wait_for_orders("b", &["with", "without"]);
}

#[test]
fn mistakes_in_setting_up_a_post_are_named() {
    let venue = Venue::new(&["a"]);
    let key = venue.ok("keygen other.key");
    venue.ok(&format!("posts add one 127.0.0.1:7100 {key} --config a.toml"));
    assert!(
        venue
            .fails(&format!("posts add two 127.0.0.1:7101 {key} --config a.toml"))
            .contains("same name, key")
    );
    assert!(venue.fails("posts revoke two --config a.toml").contains("no post is called \"two\""));
    venue.ok("posts renew --days 1 --config a.toml");

    assert!(venue.fails("posts borrow nobody --config a.toml").contains("no member is called \"nobody\""));
    assert!(venue.fails("posts borrow a --config a.toml").contains("from 3 to 16 lenders"));

    let text = std::fs::read_to_string(venue.path("posts.toml")).unwrap();
    std::fs::write(venue.path("posts.toml"), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    venue.ok("validate --config a.toml");
    std::fs::write(venue.path("posts.toml"), text.replace("key = \"", "key = \"0")).unwrap();
    assert!(venue.fails("validate --config a.toml").contains("posts.toml:3: key must be"));

    venue.ok("post init 127.0.0.1:7100 --owner nobody");
    assert!(venue.fails("post").contains("owner \"nobody\" is no member"));
}

#[test]
fn a_borrower_names_the_lenders_that_do_not_lend_and_trades_without_them() {
    let venue = Venue::started(&["a", "b", "c", "d"]);
    assert!(venue.fails("posts borrow b c c --config a.toml").contains("from 3 to 16 lenders, each once"));
    assert!(venue.ok("posts borrow b c d --config a.toml").contains("any 2 of these"));
    venue.ok("posts lend --config b.toml");
    wait_until(|| venue.status("a")["health"]["fairness"] == "degraded");
    assert_eq!(venue.fails("posts --api unix:a.sock").matches("does not lend").count(), 3);
    venue.publish("a", "alone");
    venue.wait_for_orders("d", &["alone"]);
    venue.ok("posts borrow --config a.toml");
    wait_until(|| venue.status("a")["fleet"]["lenders"] == Value::Array(Vec::new()));
}

#[test]
fn a_post_hears_of_signed_rosters_from_its_owner() {
    let mut venue = Venue::new(&["a", "b"]);
    let signer = venue.ok("keygen s.key");
    venue.ok(&format!("venue signers --threshold 1 --pinned-only false {signer}"));
    crate::signers::found(&venue, &["s"]);
    std::fs::copy(venue.path("venue.toml"), venue.path("post-venue.toml")).unwrap();
    let init = venue.ok("post init 127.0.0.1:7100 --owner a --venue-file post-venue.toml");
    venue.ok(&format!("{} --config a.toml", init.rsplit_once("evencast ").unwrap().1));
    venue.start("a");
    venue.start_with("post", venue.command("post"));

    venue.ok("venue propose remove b");
    venue.ok("venue sign --key s.key --reviewed-at-node");
    wait_until(|| venue.run("venue submit --gone --config a.toml").status.success());
    wait_until(|| std::fs::read_to_string(venue.path("post.out")).unwrap().contains("roster 2 "));
}

#[test]
fn a_post_that_is_not_given_the_signed_founding_says_so() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.shell("cp venue.toml post-venue.toml");
    let init = venue.ok("post init 127.0.0.1:7100 --owner a --venue-file post-venue.toml");
    venue.ok(&format!("{} --config a.toml", init.rsplit_once("evencast ").unwrap().1));
    venue.ok("venue found");
    venue.start("a");
    venue.start_with("post", venue.command("post"));
    wait_until(|| {
        String::from_utf8_lossy(&venue.run("post doctor").stdout).contains("offers signed rosters")
    });
}

#[test]
fn a_post_follows_a_change_of_key_or_a_move_that_it_missed() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.ok(&format!("venue signers --threshold 1 --pinned-only false {}", venue.ok("keygen s.key")));
    crate::signers::found(&venue, &["s"]);
    std::fs::copy(venue.path("venue.toml"), venue.path("post-venue.toml")).unwrap();
    let init = venue.ok("post init 127.0.0.1:7100 --owner a --venue-file post-venue.toml");
    venue.ok(&format!("{} --config a.toml", init.rsplit_once("evencast ").unwrap().1));
    let enact = |venue: &Venue, change: &str| {
        venue.ok(&format!("venue propose {change}"));
        ["venue sign --key s.key", "venue submit"].iter().for_each(|command| drop(venue.ok(command)));
    };
    let wait_for_post = |venue: &Venue| {
        wait_until(|| posts(venue).first().is_some_and(|post| post["standing"] != "silent"));
    };
    venue.start_with("post", venue.command("post"));
    venue.start("a");
    wait_for_post(&venue);

    // The owner changes its own key, and then has it replaced, each while it is stopped.
    venue.stop("a", "TERM");
    venue.ok("venue --config a.toml rekey");
    enact(&venue, "requests a-rekey.request");
    venue.ok("venue --config a.toml rekey --finish");
    enact(&venue, "requests a-rekey-finish.request");
    venue.start("a");
    wait_for_post(&venue);

    venue.stop("a", "TERM");
    std::fs::remove_file(venue.path("a.key")).unwrap();
    enact(&venue, &format!("revoke a {}", venue.ok("keygen a.key")));
    venue.start("a");
    wait_for_post(&venue);

    venue.stop("a", "TERM");
    enact(&venue, "move a 127.0.0.1:7200");
    venue.start("a");
    wait_for_post(&venue);
}

#[test]
fn a_shared_post_starts_after_one_of_its_owners_has_left() {
    let mut venue = Venue::new(&["a", "b", "c"]);
    let init = venue.ok("post init 127.0.0.1:7100 --owner a --owner b");
    venue.ok(&format!("{} --config a.toml", init.rsplit_once("evencast ").unwrap().1));
    venue.ok("venue remove b");
    venue.start_with("post", venue.command("post"));
    venue.start("a");
    wait_until(|| posts(&venue).first().is_some_and(|post| post["standing"] != "silent"));
}

#[test]
fn renewing_never_shortens_a_delegation() {
    let venue = Venue::new(&["a"]);
    let ends = || {
        evencast_config::read_posts(&venue.path("posts.toml")).unwrap().posts.into_iter().map(|it| it.expires)
    };
    for (name, port, days) in [("long", 7100, 365), ("short", 7101, 10)] {
        let key = venue.ok(&format!("keygen {name}.key"));
        venue.ok(&format!("posts add {name} 127.0.0.1:{port} {key} --days {days} --config a.toml"));
    }
    let before: Vec<_> = ends().collect();
    venue.ok("posts renew --config a.toml");
    assert!(ends().zip(before).map(|(new, old)| new.cmp(&old)).eq([Ordering::Equal, Ordering::Greater]));
}

#[test]
fn a_fleet_is_planned_from_the_sites_that_a_node_has_timed() {
    let venue = Venue::started(&["a", "b", "c"]);
    let plan: Value = serde_json::from_str(&venue.ok("posts plan 5 --json --api unix:a.sock")).unwrap();
    assert_eq!(plan["next"].as_array().unwrap().len(), 1, "{plan}");
    assert_eq!((&plan["next"][0]["beside"], &plan["next"][0]["members"]), (&"b".into(), &[2, 3].into()));
    assert!(venue.ok("posts plan 5 --api unix:a.sock").contains("No further post would shorten any leg."));
}

#[test]
fn a_post_whose_only_owner_was_removed_serves_it_once_it_is_admitted_again() {
    let mut venue = crate::signers::founded();
    let init = venue.ok("post init 127.0.0.1:7100 --owner a --venue-file post-venue.toml");
    venue.ok(&format!("{} --config a.toml", init.rsplit_once("evencast ").unwrap().1));
    crate::signers::enact(&venue, "remove a");
    std::fs::copy(venue.path("venue.toml"), venue.path("post-venue.toml")).unwrap();
    venue.start_with("post", venue.command("post"));

    std::fs::remove_file(venue.path("a.key")).unwrap();
    crate::signers::enact(&venue, &format!("add a 127.0.0.1:7200 {}", venue.ok("keygen a.key")));
    ["a", "b", "c"].into_iter().for_each(|name| venue.start(name));
    wait_until(|| posts(&venue).first().is_some_and(|post| post["standing"] != "silent"));
}

#[test]
fn a_name_is_found_however_its_accents_are_saved() {
    let venue = Venue::new(&["a", "b", "c"]);
    venue.ok(&format!("venue add z\u{fc}rich 127.0.0.1:7200 {}", venue.ok("keygen z.key")));
    venue.ok(&format!(
        "posts add zu\u{308}rich 127.0.0.1:7100 {} --config a.toml",
        venue.ok("keygen post.key")
    ));
    venue.ok("posts revoke z\u{fc}rich --config a.toml");
    venue.ok("posts borrow b c zu\u{308}rich --config a.toml");
    assert_eq!(evencast_config::read_posts(&venue.path("posts.toml")).unwrap().lenders[2], "z\u{fc}rich");
}
