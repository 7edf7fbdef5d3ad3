//! How other programs find a lab that `evencast lab up` keeps running.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::net::SocketAddrV4;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, bail, ensure};
use evencast_client::Endpoint;
use evencast_netmodel::Map;
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;
const LISTING: &str = "lab.json";
/// Locked for as long as the lab runs.
const LOCK: &str = "lab.lock";

/// The contents of `lab.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub version: u32,
    pub pid: u32,
    pub nodes: Vec<ListedNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedNode {
    pub id: NodeId,
    pub name: String,
    pub city: String,
    pub address: SocketAddrV4,
    pub colluder: bool,
    /// Where its clients connect, from any namespace.
    pub api: Endpoint,
    pub config: PathBuf,
    /// The descriptor by which process `pid` holds the node's network namespace.
    pub namespace: i32,
}

/// Where a lab is if the user does not say. Ask before [`crate::enter`], which changes the user's id.
pub fn default_directory() -> anyhow::Result<PathBuf> {
    Ok(std::env::temp_dir().join(format!("evencast-lab-{}", user_id()?)))
}

fn user_id() -> anyhow::Result<u32> {
    Ok(fs::metadata("/proc/self").context("the lab needs /proc")?.uid())
}

/// Makes the directory of a new lab. All that is in it goes when the lab ends, so it must be new.
/// With `reuse` it may be that of a lab that lost power, and the result says whether it was.
pub(crate) fn claim(directory: &Path, reuse: bool) -> anyhow::Result<(File, bool)> {
    let shown = directory.display();
    if directory.join(LOCK).exists() {
        ensure!(!is_running(directory)?, "a lab is already running in {shown}; choose another --dir");
        // Only a power cut leaves one behind.
        if reuse {
            return Ok((lock(directory)?, true));
        }
        fs::remove_dir_all(directory).with_context(|| format!("removing the dead lab in {shown}"))?;
    }
    let made = DirBuilder::new().mode(0o700).create(directory);
    made.with_context(|| format!("making {shown}, which must be new because the lab removes it at the end"))?;
    Ok((lock(directory)?, false))
}

fn lock(directory: &Path) -> anyhow::Result<File> {
    let lock = File::create(directory.join(LOCK))?;
    lock.lock()?;
    Ok(lock)
}

fn is_running(directory: &Path) -> anyhow::Result<bool> {
    let Ok(lock) = File::open(directory.join(LOCK)) else { return Ok(false) };
    ensure!(lock.metadata()?.uid() == user_id()?, "{} belongs to another user", directory.display());
    match lock.try_lock_shared() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

impl Listing {
    pub(crate) fn new(nodes: Vec<ListedNode>) -> Self {
        Self { version: VERSION, pid: std::process::id(), nodes }
    }

    pub(crate) fn write(&self, directory: &Path) -> anyhow::Result<()> {
        let draft = directory.join("lab.json.new");
        fs::write(&draft, serde_json::to_vec_pretty(self)?)?;
        Ok(fs::rename(draft, directory.join(LISTING))?)
    }

    pub fn read(directory: &Path) -> anyhow::Result<Self> {
        let shown = directory.display();
        ensure!(is_running(directory)?, "no lab is running in {shown}; start one with `evencast lab up`");
        let Ok(text) = fs::read(directory.join(LISTING)) else {
            bail!("the lab in {shown} is still starting")
        };
        let listing: Self = serde_json::from_slice(&text)?;
        ensure!(listing.version == VERSION, "the lab in {shown} was started by another version of evencast");
        Ok(listing)
    }

    /// By id or by name.
    pub fn node(&self, name: &str) -> anyhow::Result<&ListedNode> {
        let found = self.nodes.iter().find(|node| node.name == name || node.id.to_string() == name);
        found.with_context(|| {
            format!("the lab has no node {name:?}; its nodes are 0 to {}", self.nodes.len() - 1)
        })
    }

    /// Each name is a node's, or a city's for all its nodes.
    pub fn nodes(&self, names: &[String]) -> anyhow::Result<Vec<NodeId>> {
        let mut nodes = BTreeSet::new();
        for name in names {
            let mut in_city = self.nodes.iter().filter(|node| Map::same_name(&node.city, name)).peekable();
            match (self.node(name), in_city.peek()) {
                (Err(_), Some(_)) => nodes.extend(in_city.map(|node| node.id)),
                (node, _) => _ = nodes.insert(node?.id),
            }
        }
        Ok(nodes.into_iter().collect())
    }

    /// Moves this process, which must have one thread, onto `node`'s host, and gives `command` the
    /// environment of a program there.
    pub fn visit(&self, node: &ListedNode, command: &mut Command) -> anyhow::Result<()> {
        evencast_netns::join(self.pid, node.namespace).context("entering the lab")?;
        // No name server can be reached, and traceroute would wait for one at every hop.
        command.env("EVENCAST_API", node.api.to_string()).env("RES_OPTIONS", "attempts:0");
        Ok(())
    }
}
