//! Real daemons that roll to the next wire, one at a time, while two traders publish.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_client::{Publisher, Submission, Target};
use evencast_proto::wire::Release;

use crate::venue::{Venue, wait_until};

const NEXT: u8 = Release::THIS.wire + 1;

impl Venue {
    fn start_next_release(&mut self, name: &str) {
        let mut command = self.command(&format!("node --config {name}.toml"));
        command.env("EVENCAST_TEST_WIRES_AHEAD", "1");
        self.start_with(name, command);
        self.wait_until_recovered(name);
    }

    fn roll(&mut self, name: &str) {
        self.stop(name, "TERM");
        self.start_next_release(name);
    }

    fn wait_until_a_sees_upgraded(&self, peers: usize) {
        let is_upgraded = |line: &&str| line.contains(" up") && line.contains(&format!("/wire-{NEXT}"));
        wait_until(|| self.ok("peers --api unix:a.sock").lines().filter(is_upgraded).count() == peers);
    }
}

/// Publishes until it is told to stop, and returns its orders once all are confirmed.
fn trader(name: &'static str, target: Target, stop: Arc<AtomicBool>) -> JoinHandle<Vec<String>> {
    let (connected, has_connected) = std::sync::mpsc::channel();
    let trade = async move {
        let publisher = Publisher::connect_patient(target).await.unwrap();
        connected.send(()).unwrap();
        let (mut orders, mut pending) = (Vec::new(), Vec::new());
        while !stop.load(Ordering::Relaxed) {
            let order = format!("{name}{}", orders.len());
            let submission = Submission::new(order.clone()).with_timeout(Submission::MAX_TIMEOUT);
            pending.push(publisher.submit(submission).await);
            orders.push(order);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        for order in pending {
            order.confirmed().await.unwrap();
        }
        orders
    };
    let thread = std::thread::spawn(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(trade)
    });
    // Its node may be stopped next.
    has_connected.recv().unwrap();
    thread
}

#[test]
fn a_venue_rolls_to_the_next_wire_and_every_order_is_on_every_tape_once() {
    let mut venue = Venue::started(&["a", "b", "c", "d"]);
    venue.ok("venue found");
    let stop = Arc::new(AtomicBool::new(false));
    let traders = ["a", "c"].map(|name| (name, trader(name, venue.target(name), Arc::clone(&stop))));

    venue.roll("a");
    venue.roll("b");
    venue.wait_until_a_sees_upgraded(1);
    let block = venue.status("a")["tape"]["next"].as_u64().unwrap() + 200;
    venue.ok(&format!("venue propose wire {NEXT} --at-block {block}"));
    assert!(venue.fails("venue review --no-probes").contains("only a running node knows"));
    venue.ok("venue sign --key venue.toml.key");
    for command in ["review --no-probes", "submit"] {
        let refusal = venue.fails(&format!("venue {command} --config a.toml"));
        assert!(
            refusal.contains("of the 4 clerks are ready") && refusal.contains(r#""c", "d""#),
            "{refusal}"
        );
    }

    venue.roll("c");
    venue.wait_until_a_sees_upgraded(2);
    assert_eq!(venue.status("c")["wire"], NEXT - 1);
    wait_until(|| venue.run("venue review --no-probes --config a.toml").status.success());
    wait_until(|| venue.run("venue submit --config a.toml").status.success());
    assert!(venue.ok("venue list").contains(&format!("wire: {NEXT}, from block {block}")));
    ["a", "b", "c"].iter().for_each(|name| wait_until(|| venue.status(name)["wire"] == NEXT));

    wait_until(|| fs::read_to_string(venue.path("d.out")).unwrap().contains("upgrade this node"));
    assert_eq!(venue.wait_for_exit("d").code(), Some(1));
    venue.start_next_release("d");
    venue.publish("d", "d0");

    stop.store(true, Ordering::Relaxed);
    let sent = traders.map(|(name, trader)| (name, trader.join().unwrap()));
    ["a", "b", "c", "d"].iter().for_each(|name| venue.wait_until_healthy(name));
    let count = 1 + sent.iter().map(|(_, orders)| orders.len()).sum::<usize>();
    let blocks = venue.blocks("a", count);
    ["b", "c", "d"].iter().for_each(|name| assert_eq!(venue.blocks(name, count), blocks, "{name}"));
    let orders = blocks.iter().flat_map(|block| block["orders"].as_array().unwrap());
    let taped = orders.map(|order| order["text"].as_str().unwrap());
    for (name, orders) in sent {
        assert_eq!(taped.clone().filter(|it| it.starts_with(name)).collect::<Vec<_>>(), orders);
    }

    venue.ok("venue export --editable next.toml");
    assert!(venue.fails("venue propose from next.toml").contains("would change nothing"));
}

#[test]
fn no_venue_switches_to_a_wire_that_came_before_switching() {
    let venue = Venue::new(&["a"]);
    venue.ok("venue found");
    for switch in ["3", "4 --at-block 7"] {
        assert!(venue.fails(&format!("venue propose wire {switch}")).contains("a wire before 4"));
    }
}

#[test]
fn nothing_that_needs_a_wire_is_enacted_before_its_block_and_no_switch_goes_back() {
    let mut venue = Venue::new(&["a", "b"]);
    venue.shell("sed -i '/^wire = /d' venue.toml");
    ["a", "b"].iter().for_each(|name| venue.start(name));
    ["a", "b"].iter().for_each(|name| venue.wait_until_recovered(name));
    venue.ok("venue found");
    let (far_switch, key) =
        ("venue wire 5 --at-block 9000000 --config a.toml", venue.ok("keygen provider.key"));
    venue.ok(far_switch);
    let changes = [
        "firm a b".to_owned(),
        "share a 2".into(),
        format!("provider {key} 192.0.2.0/24"),
        "vouch 192.0.2.0/24 --gateway 192.0.2.1 --anchor 203.0.113.1 --inlet 203.0.113.2".into(),
    ];
    for change in &changes {
        for options in ["", "--config a.toml", "--config a.toml --out next.toml"] {
            assert!(venue.fails(&format!("venue {change} {options}")).contains("after block 9000000"));
        }
    }
    venue.ok("venue propose share a 2");
    assert!(venue.fails("venue review --no-probes --config a.toml").contains("after block 9000000"));
    assert!(venue.fails("venue sign --key venue.toml.key --config a.toml").contains("after block 9000000"));

    venue.ok("venue wire 5 --at-block 1 --config a.toml");
    wait_until(|| venue.status("a")["wire"] == 5);
    for change in &changes {
        venue.ok(&format!("venue {change} --config a.toml"));
    }
    assert!(venue.fails(far_switch).contains("on wire 5 already"));

    // The rosters now show that the members can read an inlet, so a statement needs no node to keep one.
    venue.ok(&format!("venue provider {key} 127.0.0.0/16 --config a.toml"));
    venue.ok("venue vouch 127.0.9.0/24 --gateway 127.0.9.254 --checked 2026-01-01");
    let site = r#"[[site]]
        prefix = "127.0.9.0/24"
        gateway = "127.0.9.254"
        last_link_us = 2000
        anchors = [{ address = "127.9.0.2", length_us = 5000 }]
        inlets = ["127.9.0.3"]"#;
    fs::write(venue.path("sites.toml"), site).unwrap();
    venue.ok("provider sign sites.toml");
    let said = venue.ok("venue requests sites.statement");
    venue.ok("venue export --editable stated.toml");
    assert!(fs::read_to_string(venue.path("stated.toml")).unwrap().contains("127.9.0.3"), "{said}");
}

#[test]
fn a_venue_that_began_on_a_wire_does_not_switch_to_it() {
    let venue = Venue::new(&["a"]);
    venue.ok("venue found");
    assert!(venue.fails("venue propose wire 5 --at-block 9000000").contains("on wire 5 already"));
}
