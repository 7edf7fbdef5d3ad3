//! A daemon on each member's host, with default settings, driven through its own command line.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use evencast_client::{Target, http};
use evencast_config::{generate_key, write_key};
use evencast_netns::{Namespace, Spawner};
use evencast_types::PrefixNote;
use serde_json::Value;

use crate::rig::Rig;
use crate::world::World;

/// The environment variable in which a build with the test network takes the seed of its probes, as 64 hex digits.
pub const DICE_VARIABLE: &str = "EVENCAST_TEST_DICE";

/// The seed of one host's probes. They differ from one `luck` to another.
pub fn dice(host: usize, luck: u16) -> [u8; 32] {
    let luck = luck.to_le_bytes();
    std::array::from_fn(|at| host as u8 ^ luck.get(at).unwrap_or(&0))
}

/// They and their files last until this is dropped.
pub struct Daemons {
    program: PathBuf,
    dir: PathBuf,
    hosts: Vec<Namespace>,
    spawner: Spawner,
    running: Vec<Child>,
    /// Programs that are no member's node.
    beside: Vec<Child>,
    /// Picks the [`dice`] of every program that is started from now on. With none, each draws its own.
    pub luck: Option<u16>,
}

impl Daemons {
    /// Writes every member's files, and starts nothing.
    pub fn prepare(program: &Path, world: &World, rig: &Rig, facts: &[PrefixNote]) -> anyhow::Result<Self> {
        let dir = tempfile::tempdir()?.keep();
        let hosts = world.members.iter().map(|member| rig.namespace(member.host).try_clone());
        let daemons = Self {
            program: program.into(),
            hosts: hosts.collect::<Result<_, _>>()?,
            spawner: Spawner::start(&dir)?,
            running: Vec::new(),
            beside: Vec::new(),
            luck: Some(0),
            dir,
        };
        let mut keys = Vec::new();
        for id in 0..world.members.len() {
            let key = generate_key();
            write_key(&daemons.file(id, "key"), &key)?;
            keys.push(key.public().to_string());
            let files =
                format!("key_file = \"{id}.key\"\nvenue_file = \"venue.toml\"\ndata_dir = \"{id}.data\"");
            fs::write(daemons.file(id, "toml"), format!("version = 1\n{files}\n"))?;
        }
        fs::write(daemons.dir.join("venue.toml"), world.venue_file(&keys, facts)?)?;
        Ok(daemons)
    }

    /// Its log goes to its `stderr` file.
    pub fn start(&mut self, id: usize, log_level: &str) -> anyhow::Result<()> {
        let mut node = self.command(id, &["node", "--config"]);
        node.arg(self.file(id, "toml"))
            .env("EVENCAST_LOG", log_level)
            .env("EVENCAST_FOUND", "1")
            .stderr(File::create(self.file(id, "stderr"))?);
        let node = self.spawner.spawn(&self.hosts[id], node);
        self.running.push(node.with_context(|| format!("cannot run {}", self.program.display()))?);
        Ok(())
    }

    pub(crate) fn start_beside(&mut self, host: &Namespace, mut command: Command) -> std::io::Result<()> {
        command.stdout(Stdio::null()).stderr(Stdio::null());
        self.beside.push(self.spawner.spawn(host, command)?);
        Ok(())
    }

    /// Fails if a daemon has ended. They must have been started in the order of their ids.
    pub(crate) fn check_alive(&mut self) -> anyhow::Result<()> {
        for id in 0..self.running.len() {
            let has_ended = self.running[id].try_wait()?.is_some();
            ensure!(!has_ended, "node {id} ended: {}", fs::read_to_string(self.file(id, "stderr"))?.trim());
        }
        Ok(())
    }

    pub fn file(&self, id: usize, extension: &str) -> PathBuf {
        self.dir.join(format!("{id}.{extension}"))
    }

    pub fn host(&self, id: usize) -> &Namespace {
        &self.hosts[id]
    }

    /// A JSON page of the member's node, if it answers.
    pub fn page(&self, id: usize, path: &str) -> Option<Value> {
        let response = self.hosts[id].run(|| http::get(&Target::default(), path)).flatten().ok()?;
        serde_json::from_str(&response.body).ok()
    }

    /// Starts a command on the member's host, with pipes for its input and output.
    pub fn spawn(&self, id: usize, args: &[&str]) -> std::io::Result<Child> {
        let mut command = self.command(id, args);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        self.spawner.spawn(&self.hosts[id], command)
    }

    /// What a command prints on the member's host, if it succeeds.
    pub fn output(&self, id: usize, args: &[&str]) -> Option<String> {
        let output = self.spawn(id, args).and_then(Child::wait_with_output).ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned())
    }

    pub(crate) fn command(&self, host: usize, args: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command.args(args).current_dir(&self.dir).env_remove("EVENCAST_API").stdin(Stdio::null());
        command.envs(self.luck.map(|luck| (DICE_VARIABLE, hex::encode(dice(host, luck)))));
        command
    }
}

impl Drop for Daemons {
    fn drop(&mut self) {
        for node in self.running.iter_mut().chain(&mut self.beside) {
            let _ = node.kill();
            let _ = node.wait();
        }
    }
}
