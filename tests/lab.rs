//! The lab, through the `evencast` command. Nothing here asserts how long anything took.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use evencast_lab::{ListedNode, Listing};
use serde_json::Value;
use tempfile::TempDir;

fn evencast(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_evencast"));
    command.args(arguments.split_whitespace());
    command
}

fn stdout_of(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

fn refusal_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

fn run(arguments: &str, scratch: &TempDir) -> Value {
    let out = scratch.path().join("out");
    stdout_of(evencast(&format!("lab run --settle 0.5 {arguments} --out")).arg(&out));
    assert!(out.join("report.html").exists());
    serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap()
}

fn assert_all_delivered(report: &Value) {
    let deliveries = &report["deliveries"];
    assert!(deliveries["expected"].as_u64().unwrap() > 0);
    assert_eq!(["missing", "duplicate", "wrong"].map(|fault| &deliveries[fault]), [0, 0, 0], "{deliveries}");
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let mut tries = (0..6000).inspect(|_| std::thread::sleep(Duration::from_millis(20)));
    assert!(tries.any(|_| holds()), "{what}");
}

/// A running `evencast lab up`.
struct Up {
    process: Child,
    directory: PathBuf,
    listing: Listing,
    _scratch: TempDir,
}

impl Up {
    fn start(arguments: &str) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let directory = scratch.path().join("lab");
        let mut command = evencast(&format!("lab up {arguments} --dir"));
        let mut process =
            command.arg(&directory).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("The venue is ready")));
        Self { process, listing: Listing::read(&directory).unwrap(), directory, _scratch: scratch }
    }

    fn exec(&self, node: &ListedNode, program: &str) -> Command {
        let mut command = evencast(&format!("lab exec {} -- {program}", node.id));
        command.env("EVENCAST_LAB", &self.directory);
        command
    }

    /// The addresses that stock traceroute shows.
    fn trace(&self, from: &ListedNode, to: &ListedNode) -> Vec<String> {
        let trace =
            stdout_of(&mut self.exec(from, &format!("traceroute -n -N 1 -w 5,0,0 {}", to.address.ip())));
        let is_address = |word: &&str| word.matches('.').count() == 3;
        trace
            .lines()
            .skip(1)
            .filter_map(|hop| hop.split_whitespace().find(is_address))
            .map(String::from)
            .collect()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn processes_naming(path: &Path) -> usize {
    let command_line = |entry: std::fs::DirEntry| std::fs::read_to_string(entry.path().join("cmdline")).ok();
    let lines = std::fs::read_dir("/proc").unwrap().flatten().filter_map(command_line);
    lines.filter(|line| line.contains(path.to_str().unwrap())).count()
}

#[test]
fn a_run_delivers_every_order_and_reads_it_off_the_wire() {
    let report = run("--nodes 8 --rate 50 --seconds 2", &tempfile::tempdir().unwrap());
    assert_all_delivered(&report);
    assert_eq!((&report["driver"], &report["nodes"]), (&"lab".into(), &8.into()));
    assert_eq!(report["head_start_us"]["count"], report["orders"]);
    assert_eq!(report["extra"]["lab"]["copies_timed_at_subscriber"], 0);
    assert!(report["probes_per_s"]["router_max"].as_u64().unwrap() > 0);
    assert!(report["gain_us"].is_null());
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

    assert!(processes_naming(&up.directory) > 5);
    up.process.kill().unwrap();
    eventually("the lab's processes end", || processes_naming(&up.directory) == 0);
    assert!(!up.directory.exists());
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
