//! What goes wrong on ordinary hosts, after the start.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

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
    let clients: Vec<_> = (0..100).map(connect).collect();
    wait_until(|| venue.ok("status --api unix:ams.sock").contains("TURNED AWAY"));
    assert!(venue.fails("publish --api unix:ams.sock order").contains("ulimit -n"));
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
