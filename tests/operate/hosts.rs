//! What goes wrong on ordinary hosts, after the start.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use crate::venue::{Venue, wait_until};

const NAMES: [&str; 3] = ["ams", "fra", "nyc"];

#[test]
fn status_and_doctor_follow_a_path_as_it_narrows_mends_and_breaks() {
    let mut venue = Venue::started(&NAMES);
    venue.shell("PATH=$PATH:/usr/sbin ip link set lo mtu 1200");
    wait_until(|| venue.status("ams")["peers_narrow"] == 2);
    let status = venue.run("status --api unix:ams.sock");
    assert!(
        !status.status.success() && String::from_utf8_lossy(&status.stdout).contains("MTU is under 1280")
    );
    assert!(venue.fails("doctor --config ams.toml").contains("MTU is under 1280"));

    venue.shell("PATH=$PATH:/usr/sbin ip link set lo mtu 1280");
    wait_until(|| venue.status("ams")["peers_up"] == 2);
    venue.wait_until_healthy("ams");

    ["fra", "nyc"].iter().for_each(|name| venue.stop(name, "KILL"));
    wait_until(|| venue.status("ams")["peers_up"] == 0);
    assert!(venue.fails("doctor --config ams.toml").contains("0 of 2 peers answer"));
}

#[test]
fn a_node_trades_and_stops_while_nobody_reads_its_messages() {
    let mut venue = Venue::new(&NAMES[..2]);
    let (unread, mut full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let mut command = venue.command("node --config ams.toml");
    command.stderr(std::os::fd::OwnedFd::from(full));
    venue.spawn("ams", command);
    venue.start("fra");
    venue.wait_until_healthy("ams");
    venue.publish("ams", "order");
    venue.stop("ams", "TERM");
    drop(unread);
}

#[test]
fn publish_waits_for_a_node_whose_peers_have_stalled_and_says_why() {
    let venue = Venue::started(&NAMES[..2]);
    venue.signal("fra", "STOP");
    wait_until(|| venue.status("ams")["health"]["cut_off"] == true);
    assert!(venue.fails("publish --api unix:ams.sock --fail-fast hasty").contains("cannot reach enough"));

    let mut publish = venue.command("publish --api unix:ams.sock --timeout 60 patient");
    let mut publish = publish.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(publish.stderr.take().unwrap()).lines();
    assert_eq!(said.next().unwrap().unwrap(), "waiting, because the node cannot reach enough of the venue");
    venue.signal("fra", "CONT");
    assert!(publish.wait().unwrap().success());
    venue.wait_for_orders("fra", &["patient"]);
}

#[test]
fn clients_cannot_take_the_last_descriptors() {
    let mut venue = Venue::new(&NAMES[..2]);
    let mut command = venue.inside("prlimit");
    command.args(["--nofile=80:80", env!("CARGO_BIN_EXE_evencast"), "node", "--config", "ams.toml"]);
    venue.start_with("ams", command);
    venue.start("fra");
    venue.wait_until_healthy("ams");
    let connect = |_| {
        let mut client = UnixStream::connect(venue.path("ams.sock")).unwrap();
        client.write_all(b"\xecEVC\x03\0\0\0\x01\x01\0").unwrap();
        client.read_exact(&mut [0]).unwrap();
        client
    };
    let mut clients: Vec<_> = (0..100).map(connect).collect();
    wait_until(|| {
        let status = venue.run("status --api unix:ams.sock");
        let printed = String::from_utf8_lossy(&status.stdout);
        // A node that is behind for a moment is unhealthy, but it must never be mute.
        assert!(matches!(status.status.code(), Some(0 | 3)) && printed.contains("ams"), "{status:?}");
        status.status.success() && printed.contains("TURNED AWAY")
    });
    // A descriptor that the node held while they connected may be free by now, and then one more client fits.
    let refusal = (0..5).find_map(|_| {
        clients.push(connect(0));
        Some(venue.run("publish --api unix:ams.sock order")).filter(|it| !it.status.success())
    });
    let refusal = refusal.expect("the room never ran out");
    assert_eq!(refusal.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("ulimit -n"));
    venue.add("nyc");
    wait_until(|| venue.status("ams")["members"] == 3);
    drop(clients);
    wait_until(|| venue.run("publish --api unix:ams.sock --wait accepted order").status.success());
}

#[test]
fn a_removed_member_says_so() {
    let venue = Venue::started(&NAMES);
    venue.ok("venue remove ams");
    wait_until(|| {
        let page = String::from_utf8(venue.run("status --api unix:ams.sock").stdout).unwrap();
        page.contains("removed from the venue") && page.contains("0 of 2 up")
    });
}

#[test]
fn a_reload_withdraws_the_old_credential_and_names_what_needs_a_restart() {
    let mut venue = Venue::new(&["ann"]);
    venue.ok(
        "config own.toml --key-file ann.key --data-dir ann --listen unix:ann.sock --credential-file secret",
    );
    venue.start_with("ann", venue.command("node --config own.toml"));
    let status =
        |file: &str| venue.run(&format!("status --json --api unix:ann.sock --credential-file {file}"));
    wait_until(|| status("secret").status.success());

    venue.shell("cp -p secret leaked && echo another-credential-that-is-long >secret");
    venue.shell("sed -i 's/^retention_mib.*/retention_mib = 77/' own.toml");
    venue.signal("ann", "HUP");
    wait_until(|| String::from_utf8_lossy(&status("secret").stdout).contains("take up log.retention_mib"));
    venue.fails("publish --api unix:ann.sock --credential-file leaked order");
    assert!(venue.ok("publish --api unix:ann.sock --credential-file secret order").contains("confirmed"));
}

#[test]
fn a_peer_on_another_version_of_the_wire_is_named_until_it_upgrades() {
    let mut venue = Venue::new(&["ann", "bob"]);
    venue.start("ann");
    let hello = "import socket; socket.socket(type=socket.SOCK_DGRAM).sendto(bytes([3, 0, 2, 0]) + bytes(100), \
                 ('127.0.0.1', 7001))";
    wait_until(|| {
        assert!(venue.inside("python3").args(["-c", hello]).status().unwrap().success());
        venue.status("ann")["peers_on_other_wire"] == 1
    });
    assert!(venue.ok("peers --api unix:ann.sock").contains("wire-version-3"));
    assert!(venue.fails("doctor --config ann.toml").contains("another version of the wire"));

    venue.start("bob");
    venue.wait_until_healthy("ann");
    assert_eq!(venue.status("ann")["peers_on_other_wire"], 0);
}

#[test]
fn a_reader_that_has_gone_is_no_failure() {
    let venue = Venue::new(&["ann", "bob"]);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output = venue.command("sim attacks --list").stdout(writer.try_clone().unwrap()).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    assert!(venue.command("venue remove bob").stderr(writer).output().unwrap().status.success());
}

#[test]
fn a_post_takes_up_a_new_credential_and_its_unit_refuses_a_reload_that_would_not() {
    let mut venue = Venue::new(&["ann"]);
    venue.ok("post init 127.0.0.1:7100 --owner ann");
    venue.shell("umask 077 && echo the-first-credential >secret");
    venue.shell(r#"sed -i '1a credential_file = "secret"' post.toml"#);
    venue.start_with("post", venue.command("post"));
    let admits = |credential: &str| {
        let ask = format!(
            r"exec 3<>/dev/tcp/127.0.0.1/7412; printf 'HEAD /status HTTP/1.0\r\nAuthorization: Bearer {credential}\r\n\r\n' >&3; cat <&3"
        );
        venue.inside("bash").args(["-c", &ask]).output().unwrap().stdout.starts_with(b"HTTP/1.1 200")
    };
    wait_until(|| admits("the-first-credential"));

    let unit = include_str!("../../packaging/evencast-post.service");
    let check = unit.lines().find_map(|line| line.strip_prefix("ExecReload=/usr/bin/evencast ")).unwrap();
    let check = check.replace("/etc/evencast/", "");
    venue.shell("echo short >secret");
    assert!(venue.fails(&check).contains("a credential is one line"));
    venue.shell("echo the-second-credential >secret");
    venue.signal("post", "HUP");
    venue.ok(&check);
    assert!(admits("the-second-credential") && !admits("the-first-credential"));
}

#[test]
fn a_removed_token_is_withdrawn_whatever_else_the_node_refuses_and_the_units_reload_fails_unless_all_is_in_use()
 {
    let mut venue = Venue::new(&["ann"]);
    for name in ["first", "second", "stays"] {
        venue.ok(&format!("token add {name} --scope metrics --config ann.toml"));
    }
    venue.start("ann");
    let admits = |name: &str| {
        let ask = format!("status --json --api unix:ann.sock --credential-file {name}.token");
        !venue.run(&ask).stdout.is_empty()
    };
    wait_until(|| admits("first"));
    let unit = include_str!("../../packaging/evencast.service");
    let check = unit.lines().rfind(|line| line.starts_with("ExecReload=")).unwrap();
    let check = check.replace("ExecReload=/usr/bin/evencast ", "").replace("/etc/evencast/node", "ann");

    venue.ok("token remove first --config ann.toml");
    assert!(venue.fails(&check).contains("it has other tokens"));
    venue.signal("ann", "HUP");
    venue.ok(&check);
    assert!(!admits("first"));

    // The node reads a key of a later release, and the command finds the file valid.
    venue.ok("token remove second --config ann.toml");
    venue.shell("cp ann.toml valid && echo 'later = 1' >>ann.toml");
    venue.signal("ann", "HUP");
    wait_until(|| !admits("second"));
    venue.shell("cp valid ann.toml");
    assert!(venue.fails(&check).contains("unknown field `later`") && admits("stays"));
}
