//! The daemon as its supervisor sees it, and its benchmark.

#[allow(dead_code, reason = "the operator's tests use the rest")]
#[path = "operate/venue.rs"]
mod venue;

use std::os::unix::net::UnixDatagram;
use std::process::Command;

use serde_json::Value;
use venue::{PATIENCE, Venue, wait_until};

#[test]
fn a_node_tells_its_supervisor_survives_a_hangup_and_saves_its_estimates() {
    let mut venue = Venue::new(&["ann", "bob"]);
    let supervisor = UnixDatagram::bind(venue.path("notify")).unwrap();
    supervisor.set_read_timeout(Some(PATIENCE)).unwrap();
    let next_notice = || {
        let mut notice = [0; 64];
        let length = supervisor.recv(&mut notice).unwrap();
        String::from_utf8_lossy(&notice[..length]).into_owned()
    };
    let mut command = venue.command("node --config ann.toml");
    command.env("NOTIFY_SOCKET", venue.path("notify"));
    venue.start_with("ann", command);
    venue.start("bob");

    assert_eq!(next_notice(), "READY=1");
    assert_eq!(venue.status("ann")["name"], "ann");
    venue.wait_until_healthy("ann");
    venue.signal("ann", "HUP");
    venue.publish("ann", "order");
    wait_until(|| venue.status("ann")["totals"]["sender"]["bursts"] == 1);

    venue.stop("ann", "INT");
    assert_eq!(next_notice(), "STOPPING=1");
    assert!(venue.path("ann/estimates").exists());
}

#[test]
fn a_node_that_cannot_start_says_why() {
    let venue = Venue::started(&["ann"]);
    assert!(venue.fails("node --config ann.toml").contains("is the node running already?"));
    venue.ok("keygen eve.key");
    venue.ok("config eve.toml --key-file eve.key --data-dir eve --listen unix:eve.sock");
    assert!(venue.fails("node --config eve.toml").contains("has no member with the key in"));
}

/// The venue is just large enough for several sending threads and for the link's own paths.
#[test]
fn the_benchmark_sees_every_order_and_copy_by_each_way_onto_the_wire() {
    for (option, ways) in [("--udp", &["udp"][..]), ("--queues=1", &["xdp", "link"])] {
        let out = tempfile::tempdir().unwrap();
        let mut bench = Command::new(env!("CARGO_BIN_EXE_evencast"));
        bench.args("bench node --role busiest --nodes 520 --rate 100 --seconds 1 --threads 2".split(' '));
        let output = bench.arg(option).arg("--out").arg(out.path()).output().unwrap();
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
        );

        let json: Value =
            serde_json::from_slice(&std::fs::read(out.path().join("node.json")).unwrap()).unwrap();
        let node = &json["nodes"][0];
        let sender = &node["status"]["totals"]["sender"];
        let copies: u64 = ways.iter().map(|way| sender[format!("copies_by_{way}")].as_u64().unwrap()).sum();
        assert!(node["orders"]["from_peers"].as_u64().unwrap() > 100 && copies >= 519, "{node}");
    }
}

/// The JSON that a benchmark wrote. It fails by itself if an order is lost or wrong.
fn benchmark(kind: &str, options: &str) -> Value {
    let out = tempfile::tempdir().unwrap();
    let mut bench = Command::new(env!("CARGO_BIN_EXE_evencast"));
    let output =
        bench.args(["bench", kind]).args(options.split(' ')).arg("--out").arg(out.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    serde_json::from_slice(&std::fs::read(out.path().join(format!("{kind}.json"))).unwrap()).unwrap()
}

#[test]
fn played_clerks_confirm_a_nodes_orders_and_the_forwarder_passes_every_order_on() {
    let json = benchmark("node", "--role busiest --nodes 100 --rate 100 --seconds 1 --clerks 4 --floor");
    let node = &json["nodes"][0];
    assert!(node["is_clerk"] == false && node["orders"]["own"].as_u64() > Some(20), "{node}");
    for floor in node["floors"].as_array().unwrap() {
        assert!(floor["hand_over_us"]["max"].is_number(), "{floor}");
    }
}

#[test]
fn real_clerks_tape_the_orders_of_played_publishers() {
    let figures =
        &benchmark("venue", "--nodes 200 --rate 100 --seconds 1 --clerks 2 --followers 8")["figures"];
    assert!(figures["orders"].as_u64() > Some(100) && figures["daemons"][1]["is_clerk"] == true, "{figures}");
}
