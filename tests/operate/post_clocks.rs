//! Posts under a real chronyd. It runs with `-x`, which leaves the machine's clock alone, and reaches only loopback.

use std::fs;

use serde_json::Value;

use crate::venue::{Venue, wait_until};

fn start_chronyd(venue: &mut Venue, name: &str, settings: &str) {
    let (config, pid) = (venue.path(format!("{name}.conf")), venue.path(format!("{name}.pid")));
    fs::write(&config, format!("{settings}\nbindcmdaddress /\npidfile {}\n", pid.display())).unwrap();
    let mut command = venue.inside("sh");
    command.args(["-c", r#"PATH=$PATH:/usr/sbin exec chronyd -x -d -4 -u root -f "$0""#]).arg(config);
    venue.start_with(name, command);
}

/// The hosts' own chronyd polls as it does by default, and finds the clock this many seconds off.
fn keep_clocks(venue: &mut Venue, off_s: f64) {
    start_chronyd(venue, "chronyd", &format!("port 0\nserver 127.0.0.1 iburst offset {off_s}"));
}

fn with_time_server(names: &[&str]) -> Venue {
    let mut venue = Venue::new(names);
    start_chronyd(&mut venue, "server", "cmdport 0\nlocal stratum 1\nallow 127.0.0.1\nbindaddress 127.0.0.1");
    venue
}

/// The status line and the body of the post's `/health`.
fn health(venue: &Venue) -> String {
    let ask = r#"exec 3<>/dev/tcp/127.0.0.1/7412; printf 'GET /health HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n' >&3; cat <&3"#;
    String::from_utf8(venue.inside("bash").args(["-c", ask]).output().unwrap().stdout).unwrap()
}

fn post(venue: &Venue) -> Value {
    venue.status("a")["fleet"]["posts"][0].clone()
}

fn printed(venue: &Venue, arguments: &str) -> String {
    String::from_utf8(venue.run(arguments).stdout).unwrap()
}

#[test]
fn a_poor_clock_makes_a_post_late_and_a_hopeless_one_is_told_to_its_owner_and_borrowers() {
    let mut venue = with_time_server(&["a", "b", "c", "d"]);
    // A node's posts file lies beside its key.
    venue.shell("mkdir own && mv d.key own && sed -i 's|d.key|own/d.key|' d.toml");
    venue.shell("mkdir lender && mv a.key lender && sed -i 's|a.key|lender/a.key|' a.toml");
    let init = venue.ok("post init 127.0.0.1:7100 --owner a");
    venue.ok(&format!("{} --config a.toml", init.rsplit_once("evencast ").unwrap().1));
    venue.ok("posts lend --config a.toml");
    venue.ok("posts borrow a b c --config d.toml");
    keep_clocks(&mut venue, 0.008);
    venue.start_with("post", venue.command("post"));
    wait_until(|| health(&venue).starts_with("HTTP/1.1 503"));
    ["a", "b", "c", "d"].iter().for_each(|name| venue.start(name));

    wait_until(|| {
        let post = post(&venue);
        post["standing"] == "fit"
            && post["clock"]["error_us"].as_u64().is_some_and(|us| (7900..12_000).contains(&us))
    });
    wait_until(|| health(&venue).starts_with("HTTP/1.1 200"));
    assert!(printed(&venue, "post doctor").contains("maxpoll 4"));
    wait_until(|| venue.status("a")["health"]["fairness"] == "degraded");
    wait_until(|| printed(&venue, "posts --api unix:d.sock").contains("some of its posts are out or late"));
    venue.publish("a", "late");

    venue.stop("chronyd", "TERM");
    keep_clocks(&mut venue, 0.5);
    wait_until(|| health(&venue).contains("Its clock cannot be used: within 50"));
    assert!(health(&venue).starts_with("HTTP/1.1 503"));
    wait_until(|| printed(&venue, "posts --api unix:d.sock").contains("its posts cannot serve (1 out)"));
    assert_eq!(venue.status("a")["health"]["fairness"], "degraded");
    venue.publish("a", "alone");

    venue.stop("chronyd", "TERM");
    keep_clocks(&mut venue, 0.0);
    wait_until(|| venue.status("a")["health"]["fairness"] == "fair" && post(&venue)["standing"] == "fit");
    wait_until(|| health(&venue).starts_with("HTTP/1.1 200"));
    venue.publish("a", "fair");
    venue.wait_for_orders("d", &["late", "alone", "fair"]);
}
