//! Everything that an earlier release stored opens whole.

use std::fs;

use evencast_config::{PostConfig, read_posts, read_venue};
use evencast_types::NodeId;
use serde_json::Value;

use crate::venue::{Venue, wait_until};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const NAMES: [&str; 3] = ["ams", "fra", "nyc"];

/// Without the hashes of their batches, which earlier releases did not print.
fn orders(events: &str) -> Vec<Value> {
    let events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut orders: Vec<_> = events.filter(|event| event["type"] == "order").collect();
    orders.iter_mut().for_each(|order| drop(order.as_object_mut().unwrap().remove("batch")));
    orders
}

fn left_by(release: &str) -> Venue {
    let venue = Venue::new(&[]);
    venue.shell(&format!(
        "rm venue.toml.key && cp -r '{FIXTURES}/release-{release}/.' . && find . -name '*.key' | xargs chmod 600"
    ));
    venue
}

#[test]
fn a_venue_of_the_first_release_goes_on_from_its_files() {
    let mut venue = left_by("0.1.0");
    NAMES.iter().for_each(|name| venue.start(name));
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));

    let before = fs::read_to_string(venue.path("events.jsonl")).unwrap();
    let replay = "subscribe --api unix:nyc.sock --json --until-live";
    assert_eq!(orders(&before).len(), 5);
    assert_eq!(orders(&venue.ok(&format!("{replay} --from beginning"))), orders(&before));
    assert_eq!(
        orders(&venue.ok(&format!("{replay} --cursor cursor.json --after nothing-handled"))),
        orders(&before)[3..]
    );

    venue.stop("fra", "TERM");
    fs::remove_dir_all(venue.path("fra")).unwrap();
    venue.start("fra");
    venue.wait_until_healthy("fra");
    venue.publish("ams", "upgraded");
    let all = ["old-key", "leaver", "first", "new-key", "last", "upgraded"];
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &all));
}

#[test]
fn a_signed_venue_of_the_second_release_goes_on_from_its_files() {
    const NAMES: [&str; 4] = ["ams", "fra", "nyc", "lon"];
    let mut venue = left_by("0.2.0");
    NAMES.iter().for_each(|name| venue.start(name));
    venue.ok("venue sign --key s2.key --provider-asked");
    venue.ok("venue submit");
    NAMES.iter().for_each(|name| wait_until(|| venue.status(name)["roster_number"] == 4));

    // Two of the four founders have left their seats.
    wait_until(|| venue.status("fra")["tape"]["needs_restart"] == true);
    venue.ok(&format!(
        "venue propose restart-tape 0 {}",
        venue.status("fra")["tape"]["hash"].as_str().unwrap()
    ));
    ["sign --key s2.key", "sign --key s4.key", "sign --key s2.key", "submit"]
        .iter()
        .for_each(|it| _ = venue.ok(&format!("venue {it}")));
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));

    let before = fs::read_to_string(venue.path("events.jsonl")).unwrap();
    let replay = "subscribe --api unix:fra.sock --json --until-live";
    let replayed = venue.ok(&format!("{replay} --from beginning"));
    assert_eq!(orders(&before).len(), 8);
    assert_eq!(orders(&replayed), orders(&before));
    assert_eq!(replayed.matches("key_replaced").count(), 1);
    assert_eq!(
        orders(&venue.ok(&format!("{replay} --cursor cursor.json --after nothing-handled"))),
        orders(&before)[3..]
    );

    venue.stop("nyc", "TERM");
    fs::remove_dir_all(venue.path("nyc")).unwrap();
    venue.start("nyc");
    venue.wait_until_healthy("nyc");
    venue.publish("fra", "upgraded");
    venue.publish("lon", "amended");
    let all = "old-key leaver old-holder new-key joiner new-holder not-final last upgraded amended";
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &all.split(' ').collect::<Vec<_>>()));
}

#[test]
fn the_venue_files_and_posts_files_of_the_second_release_keep_every_fact() {
    let venue = left_by("0.2.0");
    for file in ["unsigned.toml", "founding.toml", "venue.toml", "ams/rosters.toml"] {
        let roster = read_venue(&venue.path(file)).unwrap();
        let anchors =
            |id| roster.note_on(NodeId(id)).unwrap().anchors.iter().map(|it| it.address.to_string());
        assert!(anchors(2).eq(["127.0.2.9"]) && anchors(3).eq(["127.0.9.1", "127.0.9.2"]), "{file}");
        assert_eq!(roster.note_on(NodeId(1)).unwrap().last_link.unwrap().as_micros(), 150);
        assert_eq!(roster.member(NodeId(1)).unwrap().gateway, "127.0.1.1".parse().ok());
        assert!(roster.retired_ids().contains(&NodeId(5)));
    }
    let roster = read_venue(&venue.path("venue.toml")).unwrap();
    let keys = |id| roster.member(NodeId(id)).unwrap().keys.iter().map(ToString::to_string);
    assert!(keys(2).eq([venue.ok("pubkey fra.key")]));
    assert!(keys(6).eq([venue.ok("pubkey lon.key"), venue.ok("pubkey lon-next.key")]));

    let lending = read_posts(&venue.path("posts/posts.toml")).unwrap();
    assert!(lending.lends && lending.posts.iter().map(|post| &post.name).eq(["tokyo"]));
    assert_eq!(read_posts(&venue.path("posts/borrowing.toml")).unwrap().lenders, ["fra", "nyc", "lon"]);
    assert_eq!(PostConfig::read(&venue.path("posts/post.toml")).unwrap().owners, ["ams"]);
}

#[test]
fn a_change_of_key_that_was_half_done_under_the_second_release_is_finished_by_a_roster() {
    let venue = left_by("0.2.0");
    venue.shell("rm proposal.toml && mv lon-next.key lon.key");
    venue.ok("venue --config lon.toml rekey --finish");
    venue.ok("venue propose requests lon-rekey-finish.request");
    venue.ok("venue sign --key s2.key");
    venue.ok("venue sign --key s4.key");
    venue.ok("venue sign --key s2.key");
    venue.ok("venue submit");
    assert!(!fs::read_to_string(venue.path("venue.toml")).unwrap().contains("[[rotation]]"));
    let roster = read_venue(&venue.path("venue.toml")).unwrap();
    for (id, file) in [(2, "fra.key"), (6, "lon.key")] {
        assert_eq!(
            roster.member(NodeId(id)).unwrap().keys,
            [venue.ok(&format!("pubkey {file}")).parse().unwrap()]
        );
    }
}

#[test]
fn status_does_not_call_a_founding_of_the_second_release_signed() {
    let mut venue = left_by("0.2.0");
    venue.shell("mv founding.toml venue.toml && mv sin.key ams.key && rm -r ams");
    venue.start("ams");
    wait_until(|| venue.status("ams")["roster_number"] == 0);
    let page = venue.run("status --api unix:ams.sock").stdout;
    assert!(String::from_utf8_lossy(&page).contains("number 0, which nobody has signed"));
}

/// Starts a venue of the third release, and checks its logs and every kind of saved place.
fn third_release(folder: &str, names: &[&str], orders_in_all: usize, orders_saved: usize) -> Venue {
    let mut venue = left_by(&format!("0.3.0/{folder}"));
    names.iter().for_each(|name| venue.start(name));
    names.iter().for_each(|name| venue.wait_until_healthy(name));

    let before = fs::read_to_string(venue.path("events.jsonl")).unwrap();
    assert_eq!(orders(&before).len(), orders_in_all);
    let replay = "subscribe --api unix:ams.sock --json --until-live";
    assert_eq!(orders(&venue.ok(&format!("{replay} --from beginning"))), orders(&before));
    venue.shell("cp cursor.json appending.json");
    venue.ok(&format!("{replay} --cursor appending.json --output appended.jsonl"));
    assert_eq!(orders(&fs::read_to_string(venue.path("appended.jsonl")).unwrap()), orders(&before));
    venue.shell(r#"echo "{\"version\":1,\"cursor\":$(cat positions.json)}" >bare.json"#);
    for cursor in ["cursor.json", "python-cursor.json", "python-brief.json", "bare.json"] {
        let resumed = venue.ok(&format!("{replay} --cursor {cursor} --after nothing-handled"));
        assert_eq!(orders(&resumed), orders(&before)[orders_saved..], "{cursor}");
    }
    venue
}

#[test]
fn an_unsigned_venue_of_the_third_release_goes_on_from_its_files() {
    let mut venue = third_release("unsigned", &NAMES, 8, 4);
    venue.stop("nyc", "TERM");
    fs::remove_dir_all(venue.path("nyc")).unwrap();
    venue.start("nyc");
    venue.wait_until_healthy("nyc");
    venue.publish("nyc", "upgraded");
    venue.wait_for_tape(&NAMES, &["upgraded"]);
    let all = "first old-key leaver old-disk new-key restarted new-disk last upgraded";
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &all.split(' ').collect::<Vec<_>>()));
}

#[test]
fn clerks_that_have_never_run_begin_no_tape_without_the_old_orders() {
    const NEW: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
    let mut venue = left_by("0.3.0/unsigned");
    let mut members = String::new();
    for (name, id) in NEW.iter().zip(5..) {
        let key = venue.ok(&format!("keygen {name}.key"));
        members += &format!(
            "[[member]]\nid = {id}\nname = '{name}'\nkeys = ['{key}']\naddress = '127.0.1.{id}:7400'\n"
        );
        venue.shell(&format!("sed s/ams/{name}/ ams.toml > {name}.toml"));
    }
    let file = fs::read_to_string(venue.path("venue.toml")).unwrap();
    fs::write(venue.path("venue.toml"), file.replacen("[[prefix]]", &(members + "[[prefix]]"), 1)).unwrap();
    venue.permit(&NEW);
    NAMES.iter().chain(&NEW).for_each(|name| venue.start(name));
    for name in ["ams", "g"] {
        wait_until(|| {
            let tape = &venue.status(name)["tape"];
            assert!(tape["next"].as_u64() < Some(1), "the tape has begun");
            tape["clerk"]["detail"].as_str().is_some_and(|it| it.contains("the nodes 1 2 3 as the clerks"))
        });
    }
    venue.ok("venue found");
    venue.permit(&[&NAMES[..], &NEW].concat());
    venue.ok("venue clerks 1 2 3");
    wait_until(|| venue.status("ams")["roster_number"] == 2);
    venue.restart_tape("ams");
    venue.publish("g", "upgraded");
    let all = "first old-key leaver old-disk new-key restarted new-disk last upgraded";
    ["nyc", "g"].iter().for_each(|name| venue.wait_for_orders(name, &all.split(' ').collect::<Vec<_>>()));
}

#[test]
fn an_unsigned_venue_of_the_third_release_names_signers_before_its_next_change() {
    let mut venue = third_release("unsigned", &NAMES, 8, 4);
    let key = venue.ok("keygen lon.key");
    let admit = format!("add lon 127.0.5.7:7005 {key} --subnet 127.0.5.0/24");
    assert!(venue.fails(&format!("venue {admit}")).contains("its members name signers"));

    let signers = ["s1", "s2"].map(|name| venue.ok(&format!("keygen {name}.key"))).join(" ");
    venue.shell("cp venue.toml copy.toml");
    venue.ok(&format!("venue --venue copy.toml signers --threshold 2 {signers}"));
    venue.ok("venue --venue copy.toml propose founding");
    for change in [None, Some(&admit)] {
        change.iter().for_each(|it| drop(venue.ok(&format!("venue propose {it}"))));
        // An admission goes round twice.
        for signer in ["s1", "s2"].into_iter().chain(change.map(|_| "s1")) {
            venue.ok(&format!("venue sign --key {signer}.key --provider-asked"));
        }
        venue.ok("venue submit");
    }
    venue.permit(&NAMES);
    NAMES.iter().for_each(|name| wait_until(|| venue.status(name)["roster_number"] == 2));

    venue.ok("config lon.toml --key-file lon.key --data-dir lon --listen unix:lon.sock");
    venue.start("lon");
    venue.wait_until_healthy("lon");
    venue.publish("lon", "joined");
    venue.wait_for_tape(&["ams", "lon"], &["joined"]);
    let all = "first old-key leaver old-disk new-key restarted new-disk last joined";
    ["ams", "lon"].iter().for_each(|name| venue.wait_for_orders(name, &all.split(' ').collect::<Vec<_>>()));
}

#[test]
fn a_venue_of_the_third_release_with_cut_logs_and_a_node_behind_keeps_every_confirmed_order() {
    const NAMES: [&str; 5] = ["ams", "fra", "nyc", "lon", "tok"];
    let mut venue = left_by("0.3.0/worn");
    venue.shell("tar --extract --no-same-owner --file data.tar.xz");
    NAMES.iter().for_each(|name| venue.start(name));
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.stop("tok", "TERM");
    fs::remove_dir_all(venue.path("tok")).unwrap();
    venue.start("tok");
    venue.wait_until_healthy("tok");
    venue.publish("lon", "upgraded");
    venue.wait_for_tape(&NAMES, &["upgraded"]);

    let texts = |events: &str| {
        let texts = orders(events).into_iter().map(|order| order["text"].as_str().unwrap().to_owned());
        // Some nodes have retired more than others.
        let mut texts: Vec<_> =
            texts.filter(|it| !it.starts_with('0') && !it.starts_with("retired")).collect();
        texts.sort_unstable();
        texts.join(" ")
    };
    venue.shell(r#"echo "{\"version\":1,\"cursor\":$(cat positions.json)}" >bare.json"#);
    for name in NAMES {
        let replay = format!("subscribe --api unix:{name}.sock --json --until-live");
        let all = "last leaver new-disk new-key old-disk old-key old-key-again upgraded";
        let whole = venue.ok(&format!("{replay} --from beginning"));
        assert_eq!(texts(&whole).trim_start_matches("abandoned "), all, "{name}");
        assert_eq!(texts(&whole) != all, whole.contains(r#""type":"abandoned""#), "{name}");
        for cursor in ["cursor.json", "python-cursor.json", "python-brief.json", "bare.json", "stray.json"] {
            venue.shell(&format!("cp {cursor} place.json"));
            let resumed = venue.ok(&format!("{replay} --cursor place.json --after nothing-handled"));
            let told = ["gap", "abandoned"].map(|kind| resumed.contains(&format!(r#""type":"{kind}""#)));
            assert_eq!(
                texts(&resumed),
                "last leaver new-disk new-key old-key-again upgraded",
                "{name} {cursor}"
            );
            assert_eq!(told, [false, cursor == "stray.json"], "{name} {cursor}\n{resumed}");
        }
    }
}

#[test]
fn a_signed_venue_of_the_third_release_goes_on_from_its_files() {
    const NAMES: [&str; 4] = ["ams", "fra", "nyc", "lon"];
    let venue = third_release("signed", &NAMES, 7, 3);
    venue.ok("venue sign --key s2.key");
    venue.ok("venue submit");
    NAMES.iter().for_each(|name| wait_until(|| venue.status(name)["roster_number"] == 4));
    venue.publish("lon", "amended");
    venue.wait_for_tape(&NAMES, &["amended"]);
    let all = "first old-key second joiner new-key restarted last amended";
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &all.split(' ').collect::<Vec<_>>()));

    assert_eq!(read_venue(&venue.path("founding.toml")).unwrap().members().count(), 3);
    let lending = read_posts(&venue.path("posts/posts.toml")).unwrap();
    assert!(lending.lends && lending.posts.iter().map(|post| &post.name).eq(["tokyo"]));
    assert_eq!(read_posts(&venue.path("posts/borrowing.toml")).unwrap().lenders, ["fra", "nyc", "lon"]);
    assert_eq!(PostConfig::read(&venue.path("posts/post.toml")).unwrap().owners, ["ams"]);
}

/// The releases that kept a tape, and the whole and brief cursors that each has saved at one place.
fn goes_on_from_its_tape(release: &str, cursors: &[&str]) {
    const NAMES: [&str; 4] = ["ams", "fra", "nyc", "lon"];
    let mut venue = left_by(&format!("{release}/signed"));
    venue.shell("tar --extract --no-same-owner --file data.tar.xz && chmod 600 *.token *.credential");
    let read = |venue: &Venue, file: &str| fs::read_to_string(venue.path(file)).unwrap();
    let lines =
        |text: &str| Vec::from_iter(text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let (tape, before) = (lines(&read(&venue, "tape.jsonl")), orders(&read(&venue, "events.jsonl")));
    let assert_whole = |venue: &Venue, name: &str| {
        let last = &tape.last().unwrap()["number"];
        let printed = venue.ok(&format!("tape --api unix:{name}.sock --json --from 0 --to {last}"));
        assert_eq!(printed.lines().count(), tape.len(), "{name}");
        for (now, then) in lines(&printed).iter().zip(&tape) {
            assert!(holds(now, then), "{name}\n{now}\n{then}");
        }
    };

    // Each runs alone first, so that no peer can make up for what it fails to read.
    for name in ["archive", "ams", "lon"] {
        let daemon = if name == "archive" { name } else { "node" };
        venue.start_with(name, venue.command(&format!("{daemon} --config {name}.toml")));
        wait_until(|| !venue.status(name).is_null());
        assert_whole(&venue, name);
        venue.stop(name, "TERM");
    }

    venue.start_with("archive", venue.command("archive --config archive.toml"));
    NAMES.iter().for_each(|name| venue.start(name));
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));
    NAMES.iter().for_each(|name| assert_whole(&venue, name));
    let replay = "subscribe --api unix:ams.sock --json --until-live";
    let assert_same = |printed: &str, expected: &[Value], what: &str| {
        let told = orders(printed);
        assert_eq!(told.len(), expected.len(), "{what}\n{printed}");
        assert!(told.iter().zip(expected).all(|(now, then)| holds(now, then)), "{what}\n{printed}");
    };
    assert_same(&venue.ok(&format!("{replay} --from beginning")), &before, "the replay");
    let resumed = orders(&read(&venue, "resumed.jsonl"));
    assert!(resumed.len() >= 3 && before.len() > resumed.len() + 8);
    venue.shell(r#"echo "{\"version\":1,\"cursor\":$(cat positions.json)}" >bare.json"#);
    for cursor in
        cursors.iter().chain(&["cursor.json", "python-cursor.json", "python-brief.json", "bare.json"])
    {
        // Since 0.5.0 the command's own cursor goes with the lines that were handled.
        let goes_with_lines = (release, *cursor) == ("0.5.0", "cursor.json");
        let handled = if goes_with_lines { "appended.jsonl" } else { "nothing-handled" };
        assert_same(&venue.ok(&format!("{replay} --cursor {cursor} --after {handled}")), &resumed, cursor);
    }
    let written = orders(&read(&venue, "output.jsonl"));
    venue.ok(&format!("{replay} --cursor output-cursor.json --output output.jsonl"));
    assert_same(&read(&venue, "output.jsonl"), &[written, resumed].concat(), "the output");
    for proof in ["order.proof", "block.proof"] {
        venue.ok(&format!("verify {proof} --venue founding.toml"));
    }

    venue.stop("ams", "TERM");
    venue.start_with("ams", venue.command("node --config tokens.toml"));
    let with = |token: &str| format!("--api unix:ams.sock --credential-file {token}");
    wait_until(|| venue.run(&format!("status {}", with("tokens.credential"))).status.success());
    venue.fails(&format!("publish {} forbidden", with("viewer.token")));
    assert_same(
        &venue.ok(&format!("{replay} --credential-file viewer.token --from beginning")),
        &before,
        "a token",
    );
    venue.ok(&format!("publish {} --timeout 60 upgraded", with("desk.token")));
    // The archive has no token.
    venue.stop("ams", "TERM");
    venue.start("ams");

    ["sign --key s2.key", "sign --key s3.key", "sign --key s2.key", "submit"]
        .iter()
        .for_each(|it| _ = venue.ok(&format!("venue {it}")));
    wait_until(|| venue.status("fra")["roster_number"] == 4);
    // The lease is as long as the timeout, since a busy host may stall the tape for longer than the usual one.
    venue.ok("publish --api unix:fra.sock --timeout 60 --writer maker --lease 60 amended");
    // A status may be older than the order's block.
    let (from, mut to) = (tape.len(), Value::Null);
    wait_until(|| {
        to = venue.status("fra")["tape"]["next"].clone();
        venue.ok(&format!("tape --api unix:fra.sock --from {from} --to {to}")).contains("amended")
    });
    for name in ["archive", "lon"] {
        let printed = venue.ok(&format!("tape --api unix:{name}.sock --from {from} --to {to}"));
        let texts =
            printed.lines().filter(|it| !it.contains(" lapsed ")).filter_map(|it| it.split(' ').next_back());
        assert_eq!(texts.collect::<Vec<_>>(), ["upgraded", "amended"], "{name}");
    }
}

/// Whether `now` has all that `then` had. A later release may print more fields.
fn holds(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            then.iter().all(|(key, then)| now.get(key).is_some_and(|now| holds(now, then)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| holds(now, then))
        }
        _ => now == then,
    }
}

#[test]
fn a_venue_of_the_fourth_release_goes_on_from_its_files() {
    goes_on_from_its_tape("0.4.0", &[]);
}

#[test]
fn a_venue_of_475c4788_goes_on_from_its_files() {
    goes_on_from_its_tape("475c4788", &["rust-cursor.json", "rust-brief.json"]);
}

#[test]
fn a_venue_of_the_fifth_release_goes_on_from_its_files() {
    goes_on_from_its_tape("0.5.0", &[]);
}

#[test]
fn the_snapshot_statement_and_senders_of_the_fifth_release_still_count() {
    const NAMES: [&str; 3] = ["fra", "nyc", "lon"];
    let mut venue = left_by("0.5.0/signed");
    venue.shell("tar --extract --no-same-owner --file data.tar.xz && chmod 600 *.token *.credential");
    let read = |venue: &Venue, file: &str| fs::read_to_string(venue.path(file)).unwrap();

    venue.start_with("archive", venue.command("archive --config archive.toml"));
    wait_until(|| !venue.status("archive").is_null());
    let restored = venue.ok("snapshot restore book restored.state --api unix:archive.sock");
    assert_eq!(restored, read(&venue, "restored.txt").trim_end());
    assert_eq!(read(&venue, "restored.state"), read(&venue, "book.state"));

    // Either is said only of a statement whose signature holds, by a key that the roster trusts.
    let said = venue.fails("venue requests sites.statement --no-probes --out renewal.toml");
    assert!(said.contains("nothing new; a statement counts") || said.contains("180 days old"), "{said}");

    let tokens = venue.ok("token list --config tokens.toml");
    assert!(tokens.ends_with("hedger publish writers=hedge-* rate=100 connections=4"), "{tokens}");
    NAMES.iter().for_each(|name| venue.start(name));
    venue.start_with("ams", venue.command("node --config tokens.toml"));
    let with = |token: &str| format!("--api unix:ams.sock --credential-file {token}");
    wait_until(|| venue.run(&format!("status {}", with("tokens.credential"))).status.success());
    let retry = |token: &str| format!("publish {} --retry 5e --json --timeout 60 by-token", with(token));
    let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    let (now, then) = (parse(&venue.ok(&retry("desk.token"))), parse(&read(&venue, "by-token.json")));
    assert!(holds(&now, &then), "{now}");
    assert_eq!(venue.run(&retry("hedger.token")).status.code(), Some(3), "another token's retry is unknown");
}
