//! A post's own config.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::{Path, PathBuf};

use evencast_types::{Member, Roster};
use serde::{Deserialize, Serialize};
use toml::Spanned;
use unicode_normalization::UnicodeNormalization;

use crate::api::ApiConfig;
use crate::file::{self, FileError, Source, VERSION};
use crate::node::{SenderConfig, WrittenSender};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PostConfig {
    /// Where its owners reach it.
    pub address: SocketAddrV4,
    /// The members that it sends for, by name or id.
    pub owners: Vec<String>,
    pub key_file: PathBuf,
    pub venue_file: PathBuf,
    /// Holds only what guards against a stale or cut venue file.
    pub data_dir: PathBuf,
    /// With none, the post binds `address`.
    pub bind: Option<SocketAddrV4>,
    /// Where it serves its status and metrics.
    pub listen: SocketAddr,
    /// Required if that is not on loopback.
    pub credential_file: Option<PathBuf>,
    pub sender: SenderConfig,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    version: Spanned<u32>,
    address: SocketAddrV4,
    owners: Spanned<Vec<String>>,
    key_file: PathBuf,
    venue_file: PathBuf,
    data_dir: Spanned<PathBuf>,
    bind: Option<SocketAddrV4>,
    listen: Option<Spanned<SocketAddr>>,
    credential_file: Option<PathBuf>,
    #[serde(default)]
    sender: WrittenSender,
}

impl PostConfig {
    /// Those that the post reads, besides its config and its data.
    pub fn files(&self) -> Vec<PathBuf> {
        [&self.key_file, &self.venue_file].into_iter().chain(&self.credential_file).cloned().collect()
    }

    /// A config with every default, whose files lie beside it.
    pub fn new(address: SocketAddrV4, owners: Vec<String>) -> Self {
        Self {
            address,
            owners,
            key_file: "post.key".into(),
            venue_file: "venue.toml".into(),
            data_dir: "post-data".into(),
            bind: None,
            listen: (Ipv4Addr::LOCALHOST, 7412).into(),
            credential_file: None,
            sender: SenderConfig::default(),
        }
    }

    /// Relative paths in the file are taken from the file's own directory.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &file::read_text(path)?)
    }

    fn parse(path: &Path, text: &str) -> Result<Self, FileError> {
        let source = Source { path, text };
        let written: Written = source.parse()?;
        source.check_version(&written.version)?;
        if written.owners.get_ref().is_empty() {
            return Err(source.error(written.owners.span(), "a post needs an owner: a member's name or id"));
        }
        let exposed = written.listen.as_ref().filter(|listen| !listen.get_ref().ip().is_loopback());
        if let (Some(listen), None) = (exposed, &written.credential_file) {
            let cause = format!("{} is not on loopback, so it needs a credential_file", listen.get_ref());
            return Err(source.error(listen.span(), cause));
        }
        let beside = |file: PathBuf| path.parent().unwrap_or(Path::new("")).join(file);
        let default = Self::new(written.address, written.owners.into_inner());
        Ok(Self {
            key_file: beside(written.key_file),
            venue_file: beside(written.venue_file),
            data_dir: source.data_dir(written.data_dir)?,
            bind: written.bind,
            listen: written.listen.map_or(default.listen, Spanned::into_inner),
            credential_file: written.credential_file.map(beside),
            sender: written.sender.check(source)?,
            ..default
        })
    }

    /// Writes nothing that `read` would refuse.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let body = toml::to_string(self).map_err(|error| FileError::new(path, error))?;
        let text = format!("version = {VERSION}\n{body}");
        Self::parse(path, &text).map_err(|error| FileError { line: None, ..error })?;
        file::replace(path, &text)
    }

    pub fn credential(&self) -> Result<Option<String>, FileError> {
        ApiConfig { credential_file: self.credential_file.clone(), ..ApiConfig::default() }.credential()
    }

    /// Each owner once, in order of id. One that has left the venue must not keep the post from serving the others.
    pub fn owners_in<'a>(&self, roster: &'a Roster) -> Result<Vec<&'a Member>, FileError> {
        let mut owners: Vec<_> = self.owners.iter().filter_map(|owner| find(roster, owner)).collect();
        if let Some(owner) = self.absent_owners(roster).next()
            && (owners.is_empty() || roster.retired_ids().is_empty())
        {
            return Err(FileError::new(&self.venue_file, format!("the post's owner {owner:?} is no member")));
        }
        owners.sort_by_key(|member| member.id);
        owners.dedup();
        Ok(owners)
    }

    pub fn absent_owners(&self, roster: &Roster) -> impl Iterator<Item = &String> {
        self.owners.iter().filter(|owner| find(roster, owner).is_none())
    }
}

fn find<'a>(roster: &'a Roster, name_or_id: &str) -> Option<&'a Member> {
    let by_name = roster.members().find(|member| member.name.nfc().eq(name_or_id.nfc()));
    by_name.or_else(|| roster.members().find(|member| member.id.to_string() == name_or_id))
}
