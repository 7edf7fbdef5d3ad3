//! Setting a node up, and looking at it.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::net::UnixDatagram;
use std::process::Stdio;

use serde_json::Value;

use crate::venue::{PATIENCE, Venue, wait_until};

#[track_caller]
fn assert_has(text: &str, part: &str) {
    assert!(text.contains(part), "{part:?} is not in:\n{text}");
}

/// The grade that `doctor` gave a check.
pub fn grade<'a>(report: &'a str, check: &str) -> &'a str {
    let mut lines = report.lines().filter_map(|line| line.split_once(' '));
    lines.find(|(_, rest)| rest.trim_start().starts_with(check)).unwrap_or_else(|| panic!("{report}")).0
}

#[test]
fn a_venue_starts_from_the_operators_commands_and_shows_its_state() {
    let venue = Venue::started(&["ams", "fra", "nyc"]);
    assert_has(
        &venue.ok("validate --config fra.toml"),
        r#"node 2 "fra" at 127.0.0.1:7002, in venue "test" of 3"#,
    );
    venue.publish("ams", "first");
    venue.wait_for_orders("nyc", &["first"]);

    wait_until(|| venue.status("ams")["totals"]["protocol"]["orders_published"] == 1);
    let status = String::from_utf8(venue.run("status --api unix:ams.sock").stdout).unwrap();
    assert_has(&status, "2 of 2 up");
    assert_has(&status, "1 published, 0 refused");
    assert_eq!(venue.ok("peers --api unix:ams.sock").lines().count(), 3);
    let one: Value = serde_json::from_str(&venue.ok("peers nyc --json --api unix:ams.sock")).unwrap();
    assert_eq!(
        (&one[0]["address"], &one[0]["up"], &one[1]),
        (&"127.0.0.1:7003".into(), &true.into(), &Value::Null)
    );

    let mut watch =
        venue.command("status --watch --api unix:ams.sock").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().take(100);
    assert!(lines.any(|line| line.unwrap().contains("1 published (0/s)")));
    drop(lines);
    assert!(watch.wait().unwrap().success(), "it ends when its reader does");

    let report = venue.ok("doctor --config ams.toml");
    assert_eq!(["files", "capabilities", "firewall, UDP"].map(|check| grade(&report, check)), ["ok"; 3]);
    assert_has(&venue.fails("node --config ams.toml"), "running already");
}

#[test]
fn a_node_that_is_alone_says_so() {
    let mut venue = Venue::new(&["ams", "fra", "nyc"]);
    assert_has(&venue.fails("status --api unix:ams.sock"), "no node answers");

    let notices = UnixDatagram::bind(venue.path("notify")).unwrap();
    let mut command = venue.command("node --config ams.toml");
    command.env("NOTIFY_SOCKET", venue.path("notify"));
    venue.start_with("ams", command);
    let mut notice = [0; 64];
    notices.set_read_timeout(Some(PATIENCE)).unwrap();
    notices.recv(&mut notice).unwrap();
    assert!(notice.starts_with(b"READY=1"));

    assert_eq!(venue.run("status --api unix:ams.sock").status.code(), Some(3));
    assert_eq!(grade(&venue.fails("doctor --config ams.toml"), "firewall, UDP"), "FAIL");
}

#[test]
fn every_metric_in_the_alert_rules_and_the_manual_is_served() {
    let mut venue = Venue::new(&["ams"]);
    // Some are served once for each post.
    venue.ok(&format!("posts add one 127.0.0.1:7100 {} --config ams.toml", venue.ok("keygen post.key")));
    venue.start("ams");
    wait_until(|| !venue.status("ams").is_null());
    let page = evencast_client::http::get(&venue.target("ams"), "/metrics").unwrap().body;
    let names = |text: &str| -> BTreeSet<String> {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        // An archive's are in the test of the dashboard.
        let words = words.filter(|word| !word.starts_with("evencast_archive_"));
        words.filter(|word| word.starts_with("evencast_") && !word.ends_with('_')).map(String::from).collect()
    };
    let used =
        names(concat!(include_str!("../../packaging/alerts.yml"), include_str!("../../docs/reference.md")));
    assert!(used.len() > 15);
    assert_eq!(used.difference(&names(&page)).collect::<Vec<_>>(), Vec::<&String>::new());
    assert_has(&page, r#"evencast_sender_lateness_seconds_bucket{le="0.00025"}"#);
}

#[test]
fn mistakes_are_named() {
    let mut venue = Venue::new(&["ams", "fra"]);
    assert_has(&venue.fails("keygen ams.key"), "never overwritten");
    assert_has(&venue.fails("config ams.toml"), "exists already");
    assert_has(&venue.fails("venue rekey --config ams.toml"), "`evencast venue found`");
    assert_has(&venue.fails("venue remove lon"), r#"no member has the name or id "lon""#);
    assert_has(&venue.fails("config open.toml --listen 192.0.2.1:7411"), "in the clear");
    assert_has(
        &venue.fails("config open.toml --listen 192.0.2.1:7411 --unencrypted"),
        "needs a credential_file",
    );

    let key = venue.ok("keygen lon.key");
    assert_has(&venue.fails(&format!("venue add lon 127.0.0.1:7001 {key}")), "same address");
    venue.ok("config lon.toml --key-file lon.key --data-dir ams --credential-file lon.credential");
    assert_has(&venue.fails("validate --config lon.toml"), &format!("venue add NAME ADDRESS:PORT {key}"));

    venue.ok(&format!("venue add lon 127.0.0.1:7003 {key}"));
    venue.start("ams");
    wait_until(|| !venue.status("ams").is_null());
    venue.stop("ams", "TERM");
    for command in ["validate", "doctor", "node"] {
        assert_has(&venue.fails(&format!("{command} --config lon.toml")), "belongs to node 1, not node 3");
    }

    let config = fs::read_to_string(venue.path("fra.toml")).unwrap();
    fs::write(venue.path("fra.toml"), config.replace("data_dir", "datadir")).unwrap();
    assert_has(&venue.fails("validate --config fra.toml"), "fra.toml:4: unknown field `datadir`");
}

#[test]
fn a_keeper_vouches_for_a_subnet_and_is_told_where_that_changes_nothing() {
    let venue = Venue::new(&[]);
    for (name, address) in [("ams", "192.0.2.7"), ("fra", "192.0.2.200"), ("nyc", "198.51.100.9")] {
        venue.ok(&format!("venue add {name} {address}:7400 {}", venue.ok(&format!("keygen {name}.key"))));
    }
    let text = || fs::read_to_string(venue.path("venue.toml")).unwrap();
    let landmarks = |prefix| format!("[[prefix]]\nprefix = '{prefix}'\nlandmarks = ['203.0.113.1']\n");
    fs::write(venue.path("venue.toml"), text() + &landmarks("192.0.2.192/26") + &landmarks("198.51.0.0/16"))
        .unwrap();

    let said = venue.ok("venue vouch 192.0.2.0/24 --last-link-us 2400");
    assert_has(
        &said,
        "which holds 2 members\nthis changes nothing for \"fra\", which goes by 192.0.2.192/26\nvenue",
    );
    assert_has(&text(), "prefix = \"192.0.2.0/24\"\npinned = true\nlast_link_us = 2400\n");
    assert_has(
        &venue.ok("venue vouch 198.51.100.0/24 --last-link-us 5"),
        "anchors of 198.51.0.0/16 do not count",
    );

    let before = text();
    for (arguments, cause) in [
        ("192.0.2.7 --last-link-us 5", "such as 192.0.2.0/25"),
        ("192.0.2.7/24 --last-link-us 5", "write 192.0.2.0/24"),
        ("192.0.2.0/25 --last-link-us 5", "overlaps 192.0.2.0/25"),
        ("0.0.0.0/0 --last-link-us 5", "cannot be one subnet"),
        ("192.0.2.0/24 --last-link-us 2.4", "whole microseconds"),
        ("192.0.2.0/24 --last-link-us -1", "whole microseconds"),
        ("192.0.2.0/24 --last-link-us 2400000", "from 0 to 1000000"),
        ("192.0.2.0/24", "--last-link-us"),
    ] {
        let output = venue.run(&format!("venue vouch {arguments}"));
        assert!(!output.status.success() && text() == before, "{arguments}");
        assert_has(&String::from_utf8(output.stderr).unwrap(), cause);
    }
}

#[test]
fn completions_know_the_commands() {
    let venue = Venue::new(&[]);
    for shell in ["bash", "zsh", "fish"] {
        assert_has(&venue.ok(&format!("completions {shell}")), "reseed");
    }
}

#[test]
fn fairness_names_each_publisher_in_text_json_and_a_page() {
    let venue = Venue::started(&["a", "b", "c"]);
    assert!(venue.ok("fairness --api unix:b.sock").contains("no publisher has been heard"));
    venue.publish("a", "order");
    let report =
        || serde_json::from_str::<serde_json::Value>(&venue.ok("fairness --api unix:b.sock --json")).unwrap();
    crate::venue::wait_until(|| report()["publishers"][0]["behind_venue_us"].is_i64());
    assert!(venue.ok("fairness a --api unix:b.sock").contains("VS VENUE"));
    assert!(venue.fails("fairness nobody --api unix:b.sock").contains("nobody"));
    venue.ok("fairness --api unix:b.sock --html page.html");
    assert!(std::fs::read_to_string(venue.path("page.html")).unwrap().contains("How orders reach b"));
}

#[test]
fn the_metric_and_status_count_what_the_api_refuses() {
    let venue = Venue::started(&["a"]);
    // Only the node that it names could publish this retry, so it never reaches the core.
    assert!(!venue.run("publish --api unix:a.sock --retry 1 --node 7 --fail-fast buy").status.success());
    wait_until(|| venue.status("a")["totals"]["api"]["orders_refused"] == 1);
    let page = evencast_client::http::get(&venue.target("a"), "/metrics").unwrap().body;
    assert!(page.contains("\nevencast_orders_refused_total 1\n"));
    assert!(venue.ok("status --api unix:a.sock").contains("1 refused"));
}
