//! A venue of real nodes on loopback, set up with the operator's commands alone.
//!
//! It has a network namespace of its own, with no link out. That gives fixed ports and a raw socket to
//! any user. Clients reach the nodes from outside, by Unix sockets.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use evencast_client::{Endpoint, Target};
use serde_json::Value;
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(90);

pub struct Venue {
    dir: TempDir,
    /// It ends when its standard input closes.
    namespace: Child,
    nodes: BTreeMap<String, Child>,
    members: u16,
}

impl Venue {
    /// The members are in the roster, and not yet running.
    pub fn new(names: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut namespace = Command::new("unshare")
            .args(["--map-root-user", "--net", "--mount", "sh", "-c"])
            .arg("PATH=$PATH:/usr/sbin ip link set lo up && echo up && cat")
            .current_dir(&dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("these tests need unshare");
        let greeting = BufReader::new(namespace.stdout.as_mut().unwrap()).lines().next();
        assert!(greeting.is_some(), "these tests need user namespaces and `ip`");
        let mut venue = Self { dir, namespace, nodes: BTreeMap::new(), members: 0 };
        venue.ok("venue new test");
        names.iter().for_each(|name| venue.add(name));
        venue
    }

    pub fn started(names: &[&str]) -> Self {
        let mut venue = Self::new(names);
        names.iter().for_each(|name| venue.start(name));
        names.iter().for_each(|name| venue.wait_until_healthy(name));
        venue
    }

    pub fn add(&mut self, name: &str) {
        self.members += 1;
        let key = self.ok(&format!("keygen {name}.key"));
        self.ok(&format!("venue add {name} 127.0.0.1:{} {key}", 7000 + self.members));
        self.ok(&format!(
            "config {name}.toml --key-file {name}.key --data-dir {name} --listen unix:{name}.sock"
        ));
    }

    pub fn permit(&self, names: &[&str]) {
        for name in names {
            self.ok(&format!("venue permit --config {name}.toml"));
        }
    }

    /// Runs one step of a member's change of key, and signs its request with the key beside the venue file.
    pub fn rekey(&self, name: &str, options: &str, request: &str) {
        self.ok(&format!("venue rekey --config {name}.toml {options}"));
        self.enact_alone(&format!("requests {name}-{request}.request"));
    }

    pub fn enact_alone(&self, change: &str) {
        self.ok(&format!("venue propose {change}"));
        self.ok("venue sign --key venue.toml.key");
        self.ok("venue submit");
    }

    /// For a removal that only the running node of a member that stays can allow.
    pub fn remove_beside(&self, node: &str, name: &str) {
        wait_until(|| self.run(&format!("venue remove {name} --config {node}.toml")).status.success());
    }

    pub fn path(&self, file: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(file)
    }

    pub fn target(&self, name: &str) -> Target {
        Target::new(Endpoint::Unix(self.path(format!("{name}.sock"))))
    }

    pub fn inside(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--user", "--net", "--mount", "--wd", "--preserve-credentials", "--target"]);
        command.arg(self.namespace.id().to_string()).arg(program);
        for variable in [
            "EVENCAST_API",
            "EVENCAST_CA_FILE",
            "EVENCAST_CONFIG",
            "EVENCAST_CREDENTIAL_FILE",
            "NOTIFY_SOCKET",
        ] {
            command.env_remove(variable);
        }
        command.stdin(Stdio::null());
        command
    }

    /// `arguments` are split at spaces.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = self.inside(env!("CARGO_BIN_EXE_evencast"));
        command.args(arguments.split_whitespace());
        command
    }

    #[track_caller]
    pub fn shell(&self, script: &str) {
        assert!(self.inside("sh").args(["-c", script]).status().unwrap().success(), "`{script}`");
    }

    pub fn run(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    /// What a command that must succeed printed.
    #[track_caller]
    pub fn ok(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.run(arguments);
        let stdout = String::from_utf8(stdout).unwrap();
        assert!(status.success(), "`{arguments}`: {stdout}{}", String::from_utf8_lossy(&stderr));
        stdout.trim_end().to_owned()
    }

    /// All that a command that must fail printed.
    #[track_caller]
    pub fn fails(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.run(arguments);
        assert_eq!(status.code(), Some(1), "`{arguments}`");
        String::from_utf8([stdout, stderr].concat()).unwrap()
    }

    pub fn start(&mut self, name: &str) {
        self.start_with(name, self.command(&format!("node --config {name}.toml")));
    }

    pub fn start_with(&mut self, name: &str, mut command: Command) {
        let log = File::options().create(true).append(true).open(self.path(format!("{name}.out"))).unwrap();
        command.stderr(log);
        self.spawn(name, command);
    }

    pub fn spawn(&mut self, name: &str, mut command: Command) {
        assert!(self.nodes.insert(name.to_owned(), command.spawn().unwrap()).is_none());
    }

    pub fn signal(&self, name: &str, signal: &str) {
        self.shell(&format!("kill -{signal} {}", self.nodes[name].id()));
    }

    pub fn has_thread(&self, name: &str, thread: &str) -> bool {
        let mut tasks = fs::read_dir(format!("/proc/{}/task", self.nodes[name].id())).unwrap().flatten();
        tasks.any(|task| fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim_end() == thread))
    }

    pub fn stop(&mut self, name: &str, signal: &str) {
        self.signal(name, signal);
        let status = self.wait_for_exit(name);
        assert_eq!(status.success(), signal != "KILL", "{name} ended with {status}");
    }

    pub fn wait_for_exit(&mut self, name: &str) -> std::process::ExitStatus {
        self.nodes.remove(name).unwrap().wait().unwrap()
    }

    /// Null while the node does not answer.
    pub fn status(&self, name: &str) -> Value {
        serde_json::from_slice(&self.run(&format!("status --json --api unix:{name}.sock")).stdout)
            .unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_until_healthy(&self, name: &str) {
        wait_until(|| self.run(&format!("status --api unix:{name}.sock")).status.success());
    }

    /// As the manual's Recovery has it. While orders flow on cores that other tests share, `degraded` can be true for good.
    #[track_caller]
    pub fn wait_until_recovered(&self, name: &str) {
        let sound = |fairness| {
            serde_json::json!({"caught_up": true, "confirming": true, "cut_off": false, "disk_ok": true,
                "fairness": fairness, "refusal": null, "roster_agreed": true})
        };
        wait_until(|| ["fair", "degraded"].map(sound).contains(&self.status(name)["health"]));
    }

    /// Returns once the order is confirmed.
    #[track_caller]
    pub fn publish(&self, name: &str, order: &str) {
        self.ok(&format!("publish --api unix:{name}.sock --timeout 60 {order}"));
    }

    /// Waits until the node's log holds these orders, each once, and no others.
    #[track_caller]
    pub fn wait_for_orders(&self, name: &str, orders: &[&str]) {
        let mut wanted = orders.to_vec();
        wanted.sort_unstable();
        wait_until(|| {
            let printed = self.ok(&format!("subscribe --api unix:{name}.sock --from beginning --until-live"));
            let mut held: Vec<_> =
                printed.lines().filter_map(|line| line.split_whitespace().last()).collect();
            held.sort_unstable();
            held == wanted
        });
    }

    /// Starts the node again with its tape's closed files made old, since no block goes within 90 s.
    pub fn age_tape(&mut self, name: &str) {
        self.stop(name, "TERM");
        self.shell(&format!("ls {name}/tape/*.tape | head -n -1 | xargs -r touch -d '2 minutes ago'"));
        self.start(name);
        self.wait_until_healthy(name);
    }
}

impl Drop for Venue {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for name in self.nodes.keys() {
                let log = fs::read_to_string(self.path(format!("{name}.out"))).unwrap_or_default();
                eprintln!("--- {name}\n{log}{}", self.status(name));
            }
        }
        for child in self.nodes.values_mut().chain([&mut self.namespace]) {
            drop(child.kill().and_then(|()| child.wait()));
        }
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "it did not happen in {PATIENCE:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
