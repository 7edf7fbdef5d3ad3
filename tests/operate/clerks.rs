//! Naming the clerks.

use std::time::{Duration, SystemTime};

use evencast_config::read_venue;

use crate::venue::{Venue, wait_until};

fn clerks(venue: &Venue) -> Vec<u16> {
    read_venue(&venue.path("venue.toml")).unwrap().clerks().iter().map(|id| id.0).collect()
}

#[test]
fn the_founders_are_the_clerks_until_a_roster_names_others_and_a_review_shows_each_change() {
    let mut venue = Venue::new(&["a", "b", "c", "d"]);
    venue.ok("venue found");
    venue.add("e");
    assert!(venue.ok("venue list").contains(r#"clerks: "a" "b" "c" "d"; 1 of them may fail"#));

    venue.ok("venue propose remove b");
    let review = || venue.ok("venue review --no-probes");
    assert!(review().contains(r#"the clerks will be "a" "c" "d" "e"; 1 of them may fail"#));
    assert!(venue.fails("venue propose clerks a b").contains(r#"no member has the name or id "b""#));
    assert!(venue.fails("venue propose clerks a 1").contains("each named once"));
    venue.ok("venue propose clerks e d c a");
    assert!(review().contains(r#"the clerks will be "a" "c" "d" "e""#));
    venue.ok("venue sign --key venue.toml.key");
    venue.ok("venue submit");

    venue.add("f");
    venue.start("a");
    venue.remove_beside("a", "c --gone");
    assert_eq!(clerks(&venue), [1, 4, 5]);
    venue.ok("venue export --editable next.toml");
    assert!(venue.fails("venue propose from next.toml").contains("would change nothing"));
    venue.ok("venue clerks f");
    assert!(venue.fails("venue remove f").contains("1 to 128 clerks"));
    assert_eq!(clerks(&venue), [6]);
}

#[test]
fn a_founding_may_name_its_clerks_and_its_signature_covers_them() {
    let venue = Venue::new(&["a", "b", "c"]);
    venue.ok("venue clerks c b");
    venue.ok("venue found");
    assert_eq!(clerks(&venue), [2, 3]);
    venue.shell("sed -i 's/^clerks = .*/clerks = [1]/' venue.toml");
    assert!(venue.fails("venue list").contains("may have been edited"));
}

#[test]
fn the_terms_of_the_tape_change_as_the_rules_do() {
    let venue = Venue::new(&["a"]);
    venue.ok("venue found");
    venue.ok("venue export --editable next.toml");
    venue.shell("printf '[tape]\\nreceipt_lead_ms = 0\\nhold_ms = 150\\n' >> next.toml");
    assert!(venue.fails("venue propose from next.toml").contains("receipt_lead_ms must be from 1 to 5000"));
    venue.shell("sed -i 's/lead_ms = 0/lead_ms = 20/' next.toml");
    venue.enact_alone("from next.toml");
    venue.ok("venue reseed");
    assert!(venue.ok("venue list").contains("tape: receipt_lead_ms = 20, hold_ms = 150"));
}

#[test]
fn a_running_tape_passes_to_the_named_clerks_and_takes_up_new_terms() {
    let mut venue = Venue::started(&["a", "b", "c"]);
    venue.publish("a", "before");
    venue.add("d");
    venue.start("d");
    venue.wait_until_healthy("d");
    venue.ok("venue clerks d");
    wait_until(|| venue.status("d")["tape"]["clerk"]["voting"] == true);
    wait_until(|| venue.status("a")["tape"]["clerks"] == 1);

    // The founders could make no block without this one.
    venue.stop("c", "KILL");
    venue.ok("venue export --editable next.toml");
    venue.shell(r"sed -i 's/^clerks.*/&\nhold_ms = 150\nreceipt_lead_ms = 40/' next.toml");
    venue.enact_alone("from next.toml");
    wait_until(|| venue.status("a")["tape"]["hold_us"].as_u64() >= Some(190_000));
    venue.publish("a", "after");
    venue.wait_for_tape(&["a", "b", "d"], &["before", "after"]);
}

#[test]
fn in_a_venue_with_auctions_every_instant_lies_on_the_grid() {
    let venue = Venue::started(&["a", "b", "c"]);
    venue.ok("venue found");
    venue.ok("venue export --editable next.toml");
    venue.shell("printf '[tape]\\nhold_ms = 100\\nauction_ms = 3000\\n' >> next.toml");
    assert!(venue.fails("venue propose from next.toml").contains("auction_ms must be from 0 to 1000"));
    venue.shell("sed -i 's/auction_ms = 3000/auction_ms = 300/' next.toml");
    venue.enact_alone("from next.toml");
    assert!(venue.ok("venue list").contains("auction_ms = 300"));
    for name in ["a", "b", "c"] {
        wait_until(|| venue.status(name)["tape"]["hold_us"].as_u64() >= Some(100_000));
        venue.publish(name, name);
    }
    let blocks = venue.blocks("b", 3);
    let orders: Vec<_> = blocks.iter().flat_map(|block| block["orders"].as_array().unwrap()).collect();
    assert_eq!(orders.len(), 3);
    for order in orders {
        let [instant, time] = ["instant_ns", "time_ns"]
            .map(|it| order[it].to_string().trim_matches('"').parse::<u64>().unwrap());
        assert!(instant % 300_000_000 == 0 && time >= instant, "{order}");
    }
}

#[test]
fn no_total_counts_an_auctions_order_before_its_instant() {
    let mut venue = Venue::new(&["a"]);
    venue.shell("sed -i 's/^# end of venue file/[tape]\\nauction_ms = 1000\\n&/' venue.toml");
    venue.start("a");
    venue.wait_until_healthy("a");
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
    std::thread::sleep(Duration::from_nanos((1_000_000_000 - now().subsec_nanos()).into()));
    let counted_at = std::thread::scope(|scope| {
        scope.spawn(|| venue.publish("a", "buy"));
        wait_until(|| venue.status("a")["totals"]["api"]["orders_submitted"] != 0);
        now().as_nanos()
    });
    let blocks = venue.blocks("a", 1);
    let order = blocks.iter().find_map(|block| block["orders"].get(0)).unwrap();
    let instant: u128 = order["instant_ns"].to_string().trim_matches('"').parse().unwrap();
    assert!(instant.is_multiple_of(1_000_000_000) && counted_at >= instant, "{counted_at}: {order}");
}

#[test]
fn a_tape_whose_only_clerk_is_removed_waits_for_the_signers_to_name_its_end() {
    let mut venue = Venue::new(&["a", "b", "c"]);
    venue.ok("venue clerks c");
    ["a", "b", "c"].iter().for_each(|name| venue.start(name));
    venue.wait_until_healthy("a");
    venue.publish("a", "before");
    venue.wait_for_tape(&["a", "b"], &["before"]);
    venue.stop("c", "KILL");
    venue.ok("venue clerks a b");
    venue.remove_beside("a", "c");
    let end = |name| Some(venue.status(name)["tape"].clone()).filter(|it| it["needs_restart"] == true);
    wait_until(|| end("a").zip(end("b")).is_some_and(|(a, b)| a["hash"] == b["hash"]));

    let next = end("a").unwrap()["next"].as_u64().unwrap();
    venue.ok(&format!("venue restart-tape {} {}", next + 100, "7".repeat(64)));
    wait_until(|| venue.status("a")["tape"]["stopped_because"].to_string().contains("that no peer has"));
    venue.restart_tape("a");
    venue.publish("a", "after");
    venue.wait_for_tape(&["a", "b"], &["before", "after"]);
}

#[test]
fn the_only_clerk_shows_and_confirms_a_block_only_once_another_member_has_it() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.ok("venue clerks a");
    ["a", "b"].iter().for_each(|name| venue.start(name));
    ["a", "b"].iter().for_each(|name| venue.wait_until_healthy(name));
    venue.publish("a", "before");
    venue.signal("b", "STOP");
    // It is refused if the node has noticed already.
    assert!(!venue.run("publish --api unix:a.sock --timeout 2 alone").status.success());
    let next = || venue.status("a")["tape"]["next"].as_u64().unwrap();
    let alone = next();
    wait_until(|| next() > alone);
    let asked = evencast_client::http::get(&venue.target("a"), &format!("/v1/block/{alone}")).unwrap();
    assert!(asked.status == 202 && asked.body.contains("waits for its second copy"), "{asked:?}");
    wait_until(|| venue.status("a")["tape"]["stopped_because"].to_string().contains("second member's disk"));
    venue.signal("b", "CONT");
    venue.wait_until_healthy("a");
    venue.ok("publish --api unix:a.sock --timeout 60 after");
    venue.ok(&format!("tape --api unix:a.sock --proof {alone}"));
}

#[test]
fn a_member_whose_disk_always_has_a_block_to_sync_becomes_a_clerk() {
    const SLOW: &str = "#include <unistd.h>\n#include <sys/syscall.h>\n\
        int fdatasync(int file) { if (!access(\"slow\", F_OK)) usleep(700000); return syscall(SYS_fdatasync, file); }";
    let mut venue = Venue::new(&["a", "b", "c", "d"]);
    std::fs::write(venue.path("slow.c"), SLOW).unwrap();
    venue.shell("cc -shared -fPIC -o slow.so slow.c");
    venue.ok("venue clerks a b c");
    ["a", "b", "c"].iter().for_each(|name| venue.start(name));
    let mut slow = venue.command("node --config d.toml");
    slow.env("LD_PRELOAD", venue.path("slow.so"));
    venue.start_with("d", slow);
    venue.wait_until_healthy("d");
    venue.shell("touch slow && sleep 2");
    venue.ok("venue clerks a b c d");
    wait_until(|| venue.status("d")["tape"]["clerk"]["voting"] == true);
}

#[test]
fn a_clerk_names_the_member_that_it_waits_for() {
    let mut venue = Venue::new(&["a", "b", "c"]);
    venue.ok("venue clerks a");
    ["a", "b", "c"].iter().for_each(|name| venue.start(name));
    venue.wait_until_healthy("a");
    venue.publish("a", "before");
    ["a", "c"].iter().for_each(|name| venue.stop(name, "TERM"));
    venue.start("a");
    let detail = || venue.status("a")["tape"]["clerk"]["detail"].as_str().map(str::to_owned);
    wait_until(|| detail().is_some_and(|it| it.ends_with("has not from \"c\"")));
}

/// 128.5.
#[test]
fn a_review_objects_to_a_restart_that_takes_given_up_blocks_back() {
    let mut venue = Venue::new(&["a"]);
    venue.ok("venue found");
    venue.start("a");
    venue.wait_until_healthy("a");
    venue.publish("a", "first");
    let first = &venue.blocks("a", 1)[0];
    // The node cannot set its blocks aside while a file is in the way.
    venue.shell("touch a/tape/given-up-by-roster-2");
    venue.ok(&format!("venue restart-tape 0 {}", first["parent"].as_str().unwrap()));
    let tape = || venue.status("a")["tape"].clone();
    wait_until(|| tape()["stopped_because"].to_string().contains("the disk does not take"));
    venue.ok(&format!("venue propose restart-tape {} {}", tape()["next"], tape()["hash"].as_str().unwrap()));
    assert!(venue.fails("venue review --config a.toml").contains("takes back blocks"));
}

/// 181.1.
#[test]
fn running_nodes_set_given_up_blocks_aside_by_themselves_and_keep_the_rest() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.ok("venue clerks a");
    ["a", "b"].iter().for_each(|name| venue.start(name));
    ["a", "b"].iter().for_each(|name| venue.wait_until_healthy(name));
    venue.publish("b", "stands");
    let end = venue.status("a")["tape"].clone();
    venue.publish("b", "given-up");
    // A second name for the socket still leads to the node only if it goes on listening throughout.
    venue.shell("ln b.sock kept.sock");
    venue.ok(&format!("venue restart-tape {} {}", end["next"], end["hash"].as_str().unwrap()));
    for name in ["a", "b"] {
        let status = || venue.run(&format!("status --json --api unix:{name}.sock")).stdout;
        let committee =
            || serde_json::from_slice::<serde_json::Value>(&status()).ok()?["tape"]["committee"].as_u64();
        wait_until(|| committee().is_some_and(|it| it > 0));
        venue.wait_until_healthy(name);
    }
    venue.publish("kept", "after");
    // The order is still in its publisher's log, and so gets a new place.
    venue.wait_for_tape(&["a", "b"], &["stands", "given-up", "after"]);
    venue.shell("ls a/tape/given-up-by-roster-*/*.tape b/tape/given-up-by-roster-*/*.tape");
}

#[test]
fn the_last_founder_is_removed_only_once_a_member_that_stays_has_the_history() {
    let mut venue = Venue::started(&["a"]);
    venue.ok("venue found");
    venue.publish("a", "old");
    venue.add("b");
    for options in ["", "--config a.toml", "--config b.toml"] {
        assert!(venue.fails(&format!("venue remove a {options}")).contains("a member that stays"));
    }
    venue.start("b");
    venue.remove_beside("b", "a");
    venue.wait_for_orders("b", &["old"]);
}

/// 193.4.
#[test]
fn a_founder_with_a_new_disk_does_not_pass_for_one_that_has_the_history() {
    let mut venue = Venue::started(&["a", "b", "c"]);
    venue.ok("venue found");
    venue.publish("a", "old");
    venue.stop("a", "KILL");
    std::fs::remove_dir_all(venue.path("a")).unwrap();
    ["b", "c"].iter().for_each(|name| drop(venue.ok(&format!("venue propose remove {name}"))));
    venue.ok("venue sign --key venue.toml.key --reviewed-at-node");
    for options in ["", "--config a.toml", "--config b.toml"] {
        assert!(venue.fails(&format!("venue submit {options}")).contains("a member that stays"));
    }
    venue.start("a");
    wait_until(|| venue.run("venue submit --config a.toml").status.success());
    ["b", "c"].iter().for_each(|name| venue.stop(name, "KILL"));
    venue.wait_for_tape(&["a"], &["old"]);
}

/// 204.2.
#[test]
fn a_node_that_lacks_the_history_does_not_take_silent_members_for_gone() {
    let mut venue = Venue::started(&["a", "b", "c"]);
    venue.ok("venue found");
    venue.publish("a", "old");
    ["a", "b", "c"].iter().for_each(|name| venue.stop(name, "KILL"));
    std::fs::remove_dir_all(venue.path("a")).unwrap();
    ["b", "c"].iter().for_each(|name| drop(venue.ok(&format!("venue propose remove {name}"))));
    venue.ok("venue sign --key venue.toml.key --reviewed-at-node");
    venue.start("a");
    wait_until(|| venue.fails("venue submit --config a.toml").contains("cannot reach these members: 2, 3"));
    venue.ok("venue submit --gone --config a.toml");
}

/// 215.3.
#[test]
fn nor_does_a_node_that_was_level_when_they_fell_silent() {
    let mut venue = Venue::started(&["a", "b", "c"]);
    venue.ok("venue found");
    venue.publish("a", "old");
    ["b", "c"].iter().for_each(|name| drop(venue.ok(&format!("venue propose remove {name}"))));
    venue.ok("venue sign --key venue.toml.key --reviewed-at-node");
    ["b", "c"].iter().for_each(|name| venue.stop(name, "KILL"));
    wait_until(|| venue.status("a")["peers_up"] == 0);
    wait_until(|| venue.fails("venue submit --config a.toml").contains("cannot reach these members: 2, 3"));
    venue.ok("venue submit --gone --config a.toml");
}
