//! Runs labs, and commands on their hosts.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use evencast_lab::{ListedNode, Listing};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tempfile::TempDir;

pub fn evencast(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_evencast"));
    command.args(arguments.split_whitespace());
    command
}

#[track_caller]
pub fn stdout_of(command: &mut Command) -> String {
    succeeded(&format!("{command:?}"), command.output().unwrap())
}

/// Returns the standard output.
#[track_caller]
pub fn succeeded(what: &str, Output { status, stdout, stderr }: Output) -> String {
    let stdout = String::from_utf8(stdout).unwrap();
    assert!(status.success(), "{what} ended with {status}:\n{stdout}{}", String::from_utf8_lossy(&stderr));
    stdout
}

pub fn refusal_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

pub fn run(arguments: &str, scratch: &TempDir) -> Value {
    let out = scratch.path().join("out");
    let pace = if crate::IS_QUIET { "" } else { "--relaxed" };
    stdout_of(evencast(&format!("lab run {pace} --settle 0.5 {arguments} --out")).arg(&out));
    assert!(out.join("report.html").exists());
    serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap()
}

pub fn assert_all_delivered(report: &Value) {
    let deliveries = &report["deliveries"];
    assert!(deliveries["expected"].as_u64().unwrap() > 0);
    assert_eq!(["missing", "duplicate", "wrong"].map(|fault| &deliveries[fault]), [0, 0, 0], "{deliveries}");
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "{what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A running `evencast lab up`.
pub struct Up {
    pub process: Child,
    pub directory: PathBuf,
    pub listing: Listing,
    _scratch: TempDir,
}

impl Up {
    pub fn start(arguments: &str) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let directory = scratch.path().join("lab");
        let mut command = evencast(&format!("lab up {arguments} --dir"));
        let mut process =
            command.arg(&directory).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("The venue is ready")));
        Self { process, listing: Listing::read(&directory).unwrap(), directory, _scratch: scratch }
    }

    pub fn exec(&self, node: &ListedNode, program: &str) -> Command {
        self.command(&format!("lab exec {} -- {program}", node.id))
    }

    /// `evencast` on the host of this name.
    pub fn at(&self, name: &str, arguments: &str) -> Command {
        let node = self.listing.nodes.iter().find(|node| node.name == name).unwrap();
        self.exec(node, &format!("evencast {arguments}"))
    }

    /// What a command prints with `--json`, whatever its exit code.
    pub fn json<T: DeserializeOwned>(&self, name: &str, command: &str) -> T {
        let mut answer = None;
        eventually("it answers", || {
            let printed = self.at(name, &format!("{command} --json")).output().unwrap().stdout;
            answer = serde_json::from_slice(&printed).ok();
            answer.is_some()
        });
        answer.unwrap()
    }

    /// Every line must be published.
    pub fn publish(&self, name: &str, options: &str, lines: &str) {
        let mut publish = self.at(name, &format!("publish {options} --timeout 60"));
        let mut publish =
            publish.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        publish.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
        succeeded("publish", publish.wait_with_output().unwrap());
    }

    /// The first orders in the node's log.
    pub fn orders(&self, name: &str, count: usize) -> Vec<Value> {
        let printed =
            stdout_of(&mut self.at(name, &format!("subscribe --json --from beginning --count {count}")));
        let events = printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let orders: Vec<_> = events.filter(|event| event["type"] == "order").collect();
        assert_eq!(orders.len(), count);
        orders
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = evencast(arguments);
        command.env("EVENCAST_LAB", &self.directory);
        command
    }

    /// The addresses that stock traceroute shows.
    pub fn trace(&self, from: &ListedNode, to: &ListedNode) -> Vec<String> {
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
