//! The lab, through the `evencast` command. Nothing here asserts how long anything took.

mod demo;
mod harness;
mod posts;
mod relays;
mod tape;
mod way_out;

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::{Child, Output, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};

use evencast_lab::ListedNode;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Up, assert_all_delivered, evencast, eventually, refusal_of, run, stdout_of};

/// Whether limits that a busy machine can break apply. They do where `bench/real_time` takes in these tests.
const IS_QUIET: bool = false;

/// The status of each.
fn processes_naming(path: &Path) -> impl Iterator<Item = String> {
    std::fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| {
        let read = |name| std::fs::read_to_string(entry.path().join(name)).ok();
        read("cmdline")?.contains(path.to_str().unwrap()).then(|| read("status"))?
    })
}

#[test]
fn a_run_delivers_every_order_and_reads_it_off_the_wire() {
    let scratch = tempfile::tempdir().unwrap();
    let arguments = format!("--nodes 8 --rate 50 --seconds 2 --state {}/state", scratch.path().display());
    let report = run(&arguments, &scratch);
    assert_all_delivered(&report);
    assert_eq!((&report["driver"], &report["nodes"]), (&"lab".into(), &8.into()));
    assert_eq!(report["head_start_us"]["count"], report["orders"]);
    assert_eq!(report["extra"]["lab"]["copies_timed_at_subscriber"], 0);
    assert!(report["probes_per_s"]["router_max"].as_u64().unwrap() > 0);
    assert!(report["gain_us"].is_null());

    let again = run(&arguments, &scratch);
    assert_all_delivered(&again);
    assert_eq!([&report, &again].map(|it| &it["extra"]["lab"]["from_saved_estimates"]), [false, true]);
}

#[test]
fn a_checked_run_reads_the_whole_tape_though_its_first_node_will_not_give_it_at_the_end() {
    let scratch = tempfile::tempdir().unwrap();
    let (nodes, out) = (scratch.path().join("nodes"), scratch.path().join("out"));
    let mut lab =
        evencast("lab run --nodes 4 --rate 20 --seconds 2 --colluders 0 --estimator none --check 1");
    lab.arg("--dir").arg(&nodes).arg("--out").arg(&out).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut lab = lab.spawn().unwrap();
    for line in BufReader::new(lab.stderr.take().unwrap()).lines() {
        if line.unwrap().contains("orders are flowing") {
            _ = std::fs::remove_file(nodes.join("0/api.sock"));
        }
    }
    lab.wait().unwrap();
    let report: Value = serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap();
    let tape = &report["extra"]["tape"];
    assert!(tape["confirmed"].as_u64() > Some(0) && tape["confirmed_but_not_taped_once"] == 0, "{tape}");
}

#[test]
fn an_attack_gets_its_twins() {
    let arguments =
        "--nodes 8 --rate 20 --seconds 1 --colluders 0.25 --attack slow-replies --estimator direct-ping";
    let report = run(arguments, &tempfile::tempdir().unwrap());
    assert_all_delivered(&report);
    assert!(["best_colluder", "coalition", "noise"].iter().all(|gain| report["gain_us"][gain].is_number()));
}

#[test]
fn orders_survive_a_kill_a_pause_a_clock_step_and_a_partition() {
    let scratch = tempfile::tempdir().unwrap();
    let scenario = scratch.path().join("scenario.toml");
    let timeline = r#"
        [[phase]]
        name = "faults"
        seconds = 8
        event = [
            { do = "kill", nodes = "any", at_s = 0.5, for_s = 0.5 },
            { do = "pause", nodes = "any", at_s = 1.5, for_s = 0.5 },
            { do = "clock-step", nodes = "any", at_s = 2, by_s = -30 },
            { do = "partition", nodes = "20%", at_s = 2.5, for_s = 0.5 },
        ]"#;
    std::fs::write(&scenario, timeline).unwrap();
    let arguments =
        format!("--nodes 10 --rate 30 --colluders 0 --estimator none --scenario {}", scenario.display());
    assert_all_delivered(&run(&arguments, &scratch));
}

#[test]
fn a_person_can_publish_subscribe_and_ping_and_a_crash_leaves_nothing() {
    let mut up = Up::start("--nodes 5 --colluders 0 --estimator none");
    let [first, .., last] = &up.listing.nodes[..] else { panic!("five nodes were asked for") };
    stdout_of(&mut up.exec(first, "evencast publish buy-10-at-99"));
    let read = stdout_of(&mut up.exec(last, "evencast subscribe --from beginning --count 1"));
    assert!(read.contains("buy-10-at-99"), "{read}");
    stdout_of(&mut up.exec(first, &format!("ping -c 1 -w 60 {}", last.address.ip())));

    assert!(refusal_of(evencast("lab up --dir").arg(&up.directory)).contains("already running"));
    assert!(refusal_of(evencast("lab exec 99 --dir").arg(&up.directory).arg("true")).contains("no node"));

    assert!(processes_naming(&up.directory).count() > 5);
    up.process.kill().unwrap();
    eventually("the lab's processes end", || processes_naming(&up.directory).count() == 0);
    assert!(!up.directory.exists());
}

#[test]
fn a_person_can_kill_restart_pause_and_cut_off_nodes() {
    let up = Up::start("--nodes 7 --colluders 0 --estimator none");
    let [first, .., last] = &up.listing.nodes[..] else { panic!("seven nodes were asked for") };
    let lab = |arguments: &str| stdout_of(&mut up.command(&format!("lab {arguments}")));
    let succeeds = |node, program: &str| up.exec(node, program).output().unwrap().status.success();

    assert_eq!(lab("kill node6"), "killed: 6\n");
    assert!(!succeeds(last, "evencast status"));
    assert!(refusal_of(&mut up.command("lab pause 6")).contains("is down"));
    stdout_of(&mut up.exec(first, "evencast publish while-it-was-down"));
    lab("restart 6 --wipe");
    eventually("it answers again", || succeeds(last, "evencast status"));
    let read = stdout_of(&mut up.exec(last, "evencast subscribe --from beginning --count 1"));
    assert!(read.contains("while-it-was-down"), "{read}");

    let stopped = || processes_naming(&up.directory).filter(|status| status.contains("(stopped)")).count();
    lab("pause 1 2");
    eventually("two nodes are frozen", || stopped() == 2);
    lab("resume 1 2");
    eventually("none is frozen", || stopped() == 0);

    let ping = |seconds| succeeds(first, &format!("ping -c 1 -w {seconds} {}", last.address.ip()));
    lab("partition 6");
    eventually("it is cut off", || !ping(1));
    lab("heal");
    assert!(ping(60));
    assert!(refusal_of(&mut up.command("lab kill Atlantis")).contains("no node"));
}

/// The hubs of one lab, side by side on this machine.
struct Hubs {
    command: String,
    scratch: TempDir,
}

impl Hubs {
    fn new(count: usize, arguments: &str) -> Self {
        // The ports are free again until the hubs start, so each lab draws them at a loopback address of its own.
        static LABS: AtomicU32 = AtomicU32::new(1);
        let own = (std::process::id() % (1 << 20)) << 4 | LABS.fetch_add(1, Ordering::Relaxed);
        let address = Ipv4Addr::from_bits(127 << 24 | own);
        let ports: Vec<_> = (0..count).map(|_| TcpListener::bind((address, 0)).unwrap()).collect();
        let list: Vec<_> = ports.iter().map(|port| port.local_addr().unwrap().to_string()).collect();
        let command =
            format!("lab run --relaxed --settle 0.5 {arguments} --machines {} --out out", list.join(","));
        Self { command, scratch: tempfile::tempdir().unwrap() }
    }

    fn start(&self, place: usize, more: &str) -> Child {
        let mut command = evencast(&format!("{} --place {place} {more}", self.command));
        command
            .current_dir(self.scratch.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    fn report(&self, hubs: impl IntoIterator<Item = Child>) -> Value {
        for hub in hubs {
            let Output { status, stdout, stderr } = hub.wait_with_output().unwrap();
            assert!(status.success(), "{}", String::from_utf8_lossy(&[stdout, stderr].concat()));
        }
        serde_json::from_slice(&std::fs::read(self.scratch.path().join("out/report.json")).unwrap()).unwrap()
    }
}

fn kill_once_orders_flow(mut hub: Child) {
    let mut lines = BufReader::new(hub.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("orders are flowing")));
    hub.kill().unwrap();
    hub.wait().unwrap();
}

#[test]
fn three_hubs_make_one_report_of_an_attack_and_its_twins() {
    let hubs =
        Hubs::new(3, "--nodes 9 --rate 40 --seconds 1 --attack slow-replies --estimator last-hop --check 3");
    let report = hubs.report([0, 1, 2].map(|place| hubs.start(place, "")));
    assert_all_delivered(&report);
    assert_eq!(report["deliveries"]["expected"], 7 * report["orders"].as_u64().unwrap());
    assert_eq!(report["extra"]["lab"]["copies_timed_at_subscriber"], 0);
    assert_eq!(report["estimate_error"]["all"]["unknown_share"], 0.0);
    assert!(report["gain_us"]["noise"].is_number());
    assert_eq!(report["extra"]["promises"]["tally"]["lost_disks"], 0);
    let machines = report["extra"]["machines"].as_array().unwrap();
    assert_eq!(machines.iter().map(|machine| machine["nodes"].as_u64().unwrap()).sum::<u64>(), 9);
    assert!(report["extra"]["lab"]["crossing_us"]["count"].as_u64().unwrap() > 0);
}

#[test]
fn a_listed_venue_on_three_hubs_keeps_its_promises_under_every_lie() {
    let venue = "--nodes 12 --rate 40 --max-rate 100 --seconds 2 --flow even --vouch all --pin-subnets";
    let hubs =
        Hubs::new(3, &format!("{venue} --attack all --no-twin --check 3 --start-limit 60 --start-anyway"));
    let report = hubs.report([0, 1, 2].map(|place| hubs.start(place, "")));
    assert_all_delivered(&report);
    assert_eq!(report["extra"]["lab"]["copies_timed_at_subscriber"], 0);
    assert_eq!(report["extra"]["lab"]["unqueued_head_start_less_lateness_us"]["count"], report["orders"]);
    assert_eq!(report["extra"]["promises"]["broken"], serde_json::json!({}));
    let tape = &report["extra"]["tape"];
    assert_eq!(tape["nodes"], 10);
    assert!(tape["confirmed"].as_u64() > Some(0), "{tape}");
    assert_eq!(tape["confirmed_but_not_taped_once"], 0);
    assert_eq!(tape["versions_of_last_block"], 1);
}

#[test]
fn a_sample_times_some_honest_nodes_and_checks_the_last_block_of_all() {
    let venue =
        "--nodes 12 --rate 60 --seconds 2 --flow capped --attack slow-replies --estimator direct-ping";
    let hubs = Hubs::new(6, &format!("{venue} --no-twin --sample 4"));
    let report = hubs.report(Vec::from_iter((0..6).map(|place| hubs.start(place, ""))));
    assert_all_delivered(&report);
    let (orders, tape) = (report["orders"].as_u64().unwrap(), &report["extra"]["tape"]);
    assert_eq!(report["extra"]["lab"]["timed_honest_nodes"], 3);
    assert!((2 * orders..=3 * orders).contains(&report["deliveries"]["expected"].as_u64().unwrap()));
    assert!(report["notes"].to_string().contains("3 of the 10 honest nodes"));
    assert_eq!(
        [&tape["nodes"], &tape["nodes_without_last_block"], &tape["versions_of_last_block"]],
        [10, 0, 1]
    );
    assert!(tape["confirmed"].as_u64() > Some(0) && tape["confirmed_but_not_taped_once"] == 0, "{tape}");
}

#[test]
fn a_run_goes_on_when_one_machine_is_lost_and_another_comes_back() {
    let hubs = Hubs::new(8, "--nodes 16 --rate 60 --seconds 10 --colluders 0 --estimator none --check 4");
    let mut running: Vec<_> = (0..8).map(|place| hubs.start(place, "")).collect();
    running.drain(6..).for_each(kill_once_orders_flow);
    running.push(hubs.start(6, ""));
    let report = hubs.report(running);
    assert_all_delivered(&report);
    let outages = report["extra"]["lab"]["outages"].as_array().unwrap();
    let came_back = |place| outages.iter().find(|it| it["machine"] == place).unwrap()["until_s"].is_number();
    assert_eq!((outages.len(), came_back(6), came_back(7)), (2, true, false));
    assert_eq!(report["extra"]["others"]["missing"], 0);
}

#[test]
fn machines_that_were_given_different_runs_say_so() {
    let hubs = Hubs::new(2, "--nodes 4");
    for hub in [hubs.start(0, "--seed 1"), hubs.start(1, "--seed 2")] {
        let Output { status, stderr, .. } = hub.wait_with_output().unwrap();
        assert!(!status.success() && String::from_utf8(stderr).unwrap().contains("other options"));
    }
}

#[test]
fn stock_traceroute_shows_the_models_routers_and_is_fooled_by_phantom_hops() {
    let attack = Some("phantom-hops".into());
    let options = evencast_world::RunOptions { nodes: 8, colluders: 0.25, attack, ..Default::default() };
    let network = evencast_lab::Script::single(options).cast().unwrap().venue.network;
    let up = Up::start("--nodes 8 --colluders 0.25 --attack phantom-hops --estimator none");
    let true_path = |from: &ListedNode, to: &ListedNode| -> Vec<String> {
        let routers = network.trace(from.id.into(), to.address).into_iter().map(|hop| hop.address);
        routers.chain([*to.address.ip()]).map(|address| address.to_string()).collect()
    };
    let honest: Vec<_> = up.listing.nodes.iter().filter(|node| !node.colluder).collect();
    let liar = up.listing.nodes.iter().find(|node| node.colluder).unwrap();

    assert_eq!(up.trace(honest[0], honest[1]), true_path(honest[0], honest[1]));
    let (shown, truth) = (up.trace(honest[2], liar), true_path(honest[2], liar));
    assert!(shown.len() > truth.len(), "{shown:?} against {truth:?}");
    assert_eq!(shown[..truth.len() - 1], truth[..truth.len() - 1]);
}

#[test]
fn bad_requests_are_refused_with_their_cause() {
    let scratch = tempfile::tempdir().unwrap();
    let refusal = |arguments: &str| refusal_of(evencast(arguments).current_dir(scratch.path()));
    assert!(refusal("lab run --attack nonsense").contains("nonsense"));
    assert!(refusal("lab run --nodes 3 -- ./no-such-peer").contains("no-such-peer"));
    assert!(refusal("lab run --nodes 3 -- false").contains("stopped by itself"));
    assert!(refusal("lab exec 0 --dir nowhere -- true").contains("no lab is running"));

    let precious = scratch.path().join("precious/file");
    std::fs::create_dir(precious.parent().unwrap()).unwrap();
    std::fs::write(&precious, "").unwrap();
    assert!(refusal("lab up --dir precious").contains("must be new"));
    assert!(precious.exists());
}
