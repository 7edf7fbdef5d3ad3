//! The files of a running lab: a venue file, and for each node a key, a config, a disk and a log.

use std::fs;
use std::io;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};

use anyhow::Context;
use evencast_client::Endpoint;
use evencast_config::{NodeConfig, SenderConfig, write_key, write_venue};
use evencast_proto::crypto::SecretKey;
use evencast_types::{NodeId, Roster};

/// What the logs of all nodes together may keep on disk.
const RETENTION_MIB_IN_ALL: u32 = 32 * 1024;
const RETENTION_MIB: (u32, u32) = (64, 1024);
const LOG_TAIL_LINES: usize = 40;

pub(crate) struct Files {
    root: PathBuf,
}

impl Files {
    pub fn new(root: PathBuf) -> Self {
        Self { root }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn script(&self) -> PathBuf {
        self.root.join("script.json")
    }

    pub fn venue(&self) -> PathBuf {
        self.root.join("venue.toml")
    }

    pub fn config(&self, node: NodeId) -> PathBuf {
        self.of(node, "node.toml")
    }

    pub fn post_config(&self, post: NodeId) -> PathBuf {
        self.of(post, "post.toml")
    }

    pub fn posts(&self, owner: NodeId) -> PathBuf {
        self.of(owner, "posts.toml")
    }

    pub fn log(&self, node: NodeId) -> PathBuf {
        self.of(node, "stderr.log")
    }

    pub fn disk(&self, node: NodeId) -> PathBuf {
        self.of(node, "data")
    }

    /// A Unix socket, which clients in any namespace can reach.
    pub fn endpoint(&self, node: NodeId) -> Endpoint {
        Endpoint::Unix(self.of(node, "api.sock"))
    }

    fn of(&self, node: NodeId, name: &str) -> PathBuf {
        self.root.join(node.to_string()).join(name)
    }

    pub fn write_venue(&self, roster: &Roster) -> anyhow::Result<()> {
        Ok(write_venue(&self.venue(), roster)?)
    }

    /// `nodes` is how many share the machine's disk, and `sender` is how each of them sends.
    /// `bind` is for one whose roster entry names another host.
    pub fn write_node(
        &self,
        node: NodeId,
        secret: &SecretKey,
        bind: Option<SocketAddrV4>,
        (nodes, sender): (usize, SenderConfig),
    ) -> anyhow::Result<()> {
        let (key_file, disk) = (self.of(node, "node.key"), self.disk(node));
        fs::create_dir_all(&disk).with_context(|| format!("making {}", disk.display()))?;
        // A power cut may have left these, whole or not.
        let _ = (fs::remove_file(&key_file), fs::remove_file(self.config(node)));
        write_key(&key_file, secret)?;
        let mut config = NodeConfig::new(key_file, self.venue(), disk);
        config.bind = bind;
        config.sender = sender;
        config.api.listen.push(self.endpoint(node));
        config.log.retention_mib =
            (RETENTION_MIB_IN_ALL / nodes as u32).clamp(RETENTION_MIB.0, RETENTION_MIB.1);
        Ok(config.write(&self.config(node))?)
    }

    pub fn wipe_disk(&self, node: NodeId) -> io::Result<()> {
        fs::remove_dir_all(self.disk(node))?;
        fs::create_dir(self.disk(node))
    }

    /// The node may be writing meanwhile, so the copy may be torn, as a real backup may.
    pub fn back_up_disk(&self, node: NodeId) -> io::Result<()> {
        let backup = self.of(node, "backup");
        if backup.exists() {
            fs::remove_dir_all(&backup)?;
        }
        copy_tree(&self.disk(node), &backup)
    }

    pub fn roll_back_disk(&self, node: NodeId) -> anyhow::Result<()> {
        let backup = self.of(node, "backup");
        anyhow::ensure!(backup.exists(), "node {node} has no backup to roll back to");
        fs::remove_dir_all(self.disk(node))?;
        Ok(copy_tree(&backup, &self.disk(node))?)
    }

    /// The last that the node wrote to its standard error.
    pub fn log_tail(&self, node: NodeId) -> String {
        let log = fs::read(self.log(node)).unwrap_or_default();
        let text = String::from_utf8_lossy(&log);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        let copied =
            if entry.file_type()?.is_dir() { copy_tree(&from, &to) } else { fs::copy(from, to).map(drop) };
        match copied {
            // Retention has just removed it.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            other => other?,
        }
    }
    Ok(())
}
