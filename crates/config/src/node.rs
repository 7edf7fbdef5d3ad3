//! A node's config.

use std::net::SocketAddrV4;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use evencast_client::Endpoint;
use evencast_proto::SecretKey;
use nix::unistd::getegid;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::api::{ApiConfig, WrittenApi};
use crate::file::{self, FileError, Source, VERSION};
use crate::key::read_key;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NodeConfig {
    pub key_file: PathBuf,
    pub venue_file: PathBuf,
    pub data_dir: PathBuf,
    /// With none, posts.toml beside the key.
    pub posts_file: Option<PathBuf>,
    /// With none, the node binds its address in the roster.
    pub bind: Option<SocketAddrV4>,
    /// The node refuses a venue file that no signer has signed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub signed_only: bool,
    /// The thread that reads the network never sleeps, which saves each order a wake-up. It is off because it takes a
    /// whole core, so turn it on only where the node has one to itself. See journal/short-path.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub spin: bool,
    pub api: ApiConfig,
    pub log: LogConfig,
    pub sender: SenderConfig,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LogConfig {
    pub retention_mib: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SenderConfig {
    /// The most sending threads. With none, the node picks by its cores and the roster's size.
    pub threads: Option<u32>,
    /// With none, the node asks the kernel.
    pub link_mbit_s: Option<u32>,
    pub path: SendPath,
}

/// How copies get onto the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendPath {
    /// A packet socket for large waves, where the route allows it.
    #[default]
    Auto,
    Udp,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self { retention_mib: 16 * 1024 }
    }
}

impl SenderConfig {
    /// The rate that the node goes by, if the kernel gives that speed for the interface to its peers.
    pub fn rate_mbit_s(&self, interface_mbit_s: Option<u32>) -> u32 {
        self.link_mbit_s.or(interface_mbit_s).unwrap_or(10_000)
    }
}

impl LogConfig {
    pub fn retention_bytes(&self) -> u64 {
        u64::from(self.retention_mib) << 20
    }
}

pub(crate) fn log_dir_in(data_dir: &Path) -> PathBuf {
    data_dir.join("log")
}

pub(crate) fn tape_dir_in(data_dir: &Path) -> PathBuf {
    data_dir.join("tape")
}

impl NodeConfig {
    /// A config with every default.
    pub fn new(
        key_file: impl Into<PathBuf>,
        venue_file: impl Into<PathBuf>,
        data_dir: impl Into<PathBuf>,
    ) -> Self {
        Self {
            key_file: key_file.into(),
            venue_file: venue_file.into(),
            data_dir: data_dir.into(),
            posts_file: None,
            bind: None,
            signed_only: false,
            spin: false,
            api: ApiConfig::default(),
            log: LogConfig::default(),
            sender: SenderConfig::default(),
        }
    }

    pub fn clerk_dir(&self) -> PathBuf {
        self.data_dir.join("clerk")
    }

    pub fn posts_file(&self) -> PathBuf {
        self.posts_file.clone().unwrap_or_else(|| self.key_file.with_file_name("posts.toml"))
    }

    /// The node's key. Traders join the node's group to use its Unix socket, so that group must not be able to read it.
    pub fn secret(&self) -> Result<SecretKey, FileError> {
        let secret = read_key(&self.key_file)?;
        let key = self.key_file.metadata().map_err(|error| FileError::new(&self.key_file, error))?;
        // A command that root runs learns the node's group from the data directory.
        let groups = [Some(getegid().as_raw()), self.data_dir.metadata().ok().map(|it| it.gid())];
        let has_socket = self.api.listen.iter().any(|it| matches!(it, Endpoint::Unix(_)));
        if has_socket && is_shared_with(key.mode(), key.gid(), &groups) {
            let path = self.key_file.display();
            let cause = format!(
                "it is a secret, but every trader who may use the Unix socket can read it; give it to the node's user \
                 alone, as by `chown evencast {path} && chmod 600 {path}`"
            );
            return Err(FileError::new(&self.key_file, cause));
        }
        Ok(secret)
    }

    /// Those that the node reads, besides its config and its data.
    pub fn files(&self) -> Vec<PathBuf> {
        let named = [self.key_file.clone(), self.venue_file.clone(), self.posts_file()];
        named.into_iter().chain(self.api.files()).collect()
    }

    pub fn log_dir(&self) -> PathBuf {
        log_dir_in(&self.data_dir)
    }

    pub fn tape_dir(&self) -> PathBuf {
        tape_dir_in(&self.data_dir)
    }

    /// Relative paths in the file are taken from the file's own directory.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &file::read_text(path)?)
    }

    /// As `read`, with the text already in hand.
    pub fn parse(path: &Path, text: &str) -> Result<Self, FileError> {
        let source = Source { path, text };
        source.parse::<Written>()?.check(source)
    }

    /// Writes nothing that `read` would refuse.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let body = toml::to_string(self).map_err(|error| FileError::new(path, error))?;
        let text = format!("version = {VERSION}\n{body}");
        Self::parse(path, &text).map_err(|error| FileError { line: None, ..error })?;
        file::replace(path, &text)
    }
}

/// Root's own group holds no traders.
fn is_shared_with(mode: u32, group: u32, groups: &[Option<u32>]) -> bool {
    mode & 0o040 != 0 && group != 0 && groups.contains(&Some(group))
}

/// The config as it is written, with the place of each value that may be refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    version: Spanned<u32>,
    key_file: PathBuf,
    venue_file: PathBuf,
    data_dir: Spanned<PathBuf>,
    posts_file: Option<PathBuf>,
    bind: Option<SocketAddrV4>,
    #[serde(default)]
    signed_only: bool,
    #[serde(default)]
    spin: bool,
    #[serde(default)]
    api: WrittenApi,
    #[serde(default)]
    log: WrittenLog,
    #[serde(default)]
    sender: WrittenSender,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenLog {
    retention_mib: Option<Spanned<u32>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WrittenSender {
    threads: Option<Spanned<u32>>,
    link_mbit_s: Option<Spanned<u32>>,
    #[serde(default)]
    path: SendPath,
}

impl WrittenSender {
    pub(crate) fn check(&self, source: Source) -> Result<SenderConfig, FileError> {
        let threads = source.within(&self.threads, "threads", 1..=64)?;
        let link_mbit_s = source.within(&self.link_mbit_s, "link_mbit_s", 1..=1_000_000)?;
        Ok(SenderConfig { threads, link_mbit_s, path: self.path })
    }
}

impl Written {
    fn check(self, source: Source) -> Result<NodeConfig, FileError> {
        source.check_version(&self.version)?;
        let retention_mib = source.within(&self.log.retention_mib, "retention_mib", 1..=32 * 1024)?;
        let sender = self.sender.check(source)?;

        let beside = |path| source.beside(path);
        let default =
            NodeConfig::new(beside(self.key_file), beside(self.venue_file), source.data_dir(self.data_dir)?);
        Ok(NodeConfig {
            posts_file: self.posts_file.map(beside),
            bind: self.bind,
            signed_only: self.signed_only,
            spin: self.spin,
            api: self.api.check(source, Endpoint::default())?,
            log: LogConfig { retention_mib: retention_mib.unwrap_or(default.log.retention_mib) },
            sender,
            ..default
        })
    }
}

#[cfg(test)]
mod tests {
    use super::is_shared_with;

    #[test]
    fn only_a_key_that_the_sockets_group_can_read_is_shared_with_traders() {
        let cases = [(0o640, 901), (0o600, 901), (0o640, 902), (0o640, 0)];
        let shared = cases.map(|(mode, group)| is_shared_with(mode, group, &[Some(0), Some(901)]));
        assert_eq!(shared, [true, false, false, false]);
    }
}
