//! An archive's config.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use evencast_client::{Endpoint, Target, Trust};
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::api::{ApiConfig, WrittenApi, read_credential};
use crate::file::{self, FileError, Source};
use crate::in_force::read_permitted_venue;
use crate::node::log_dir_in;
use crate::permit::Permit;
use crate::venue::Venue;

/// Not a node's, since both may run on one host.
const DEFAULT_PORT: u16 = 7421;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ArchiveConfig {
    pub venue_file: PathBuf,
    pub data_dir: PathBuf,
    #[serde(rename = "source")]
    pub sources: Vec<SourceConfig>,
    pub api: ApiConfig,
}

/// A node, or another archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceConfig {
    pub api: Endpoint,
    pub credential_file: Option<PathBuf>,
    pub ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    version: Spanned<u32>,
    venue_file: PathBuf,
    data_dir: Spanned<PathBuf>,
    source: Spanned<Vec<SourceConfig>>,
    #[serde(default)]
    api: WrittenApi,
}

impl ArchiveConfig {
    /// Those that the archive reads, besides its config and its data.
    pub fn files(&self) -> Vec<PathBuf> {
        let of_sources = self.sources.iter().flat_map(|it| it.credential_file.iter().chain(&it.ca_file));
        of_sources.chain([&self.venue_file]).cloned().chain(self.api.files()).collect()
    }

    /// Whether the file is meant for an archive, and not for a node.
    pub fn is_at(path: &Path) -> bool {
        let table = file::read_text(path).ok().and_then(|text| text.parse::<toml::Table>().ok());
        table.is_some_and(|it| it.contains_key("source"))
    }

    /// Relative paths in the file are taken from the file's own directory.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &file::read_text(path)?)
    }

    pub(crate) fn parse(path: &Path, text: &str) -> Result<Self, FileError> {
        let file = Source { path, text };
        let written: Written = file.parse()?;
        file.check_version(&written.version)?;
        if written.source.get_ref().is_empty() {
            return Err(file.error(written.source.span(), "an archive needs a [[source]]"));
        }
        let place = |SourceConfig { api, credential_file, ca_file }| SourceConfig {
            api: file.endpoint_beside(api),
            credential_file: credential_file.map(|path| file.beside(path)),
            ca_file: ca_file.map(|path| file.beside(path)),
        };
        Ok(Self {
            venue_file: file.beside(written.venue_file),
            data_dir: file.data_dir(written.data_dir)?,
            sources: written.source.into_inner().into_iter().map(place).collect(),
            api: written.api.check(file, Endpoint::Tcp((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into()))?,
        })
    }

    /// Reads every file that the config names, and returns the venue with the rosters that the archive has kept.
    pub fn check_files(&self) -> Result<Venue, FileError> {
        if log_dir_in(&self.data_dir).exists() {
            return Err(FileError::new(
                &self.data_dir,
                "it is a node's, and an archive needs a data_dir of its own",
            ));
        }
        self.sources.iter().try_for_each(|source| source.target().map(drop))?;
        self.api.credential()?;
        self.api.certificate()?;
        self.read_venue()
    }

    /// The venue file, with the later rosters that the archive has kept.
    pub fn read_venue(&self) -> Result<Venue, FileError> {
        // An archive has no say in the venue, and takes its first signers on its venue file's word.
        let venue = read_permitted_venue(&Permit::new(&self.venue_file, &self.data_dir).given(true))?;
        venue.check_in_force(&self.venue_file, false).map(|()| venue)
    }
}

impl SourceConfig {
    /// It reads the files each time, so a replaced token needs no restart.
    pub fn target(&self) -> Result<Target, FileError> {
        let credential = self.credential_file.as_deref().map(read_credential).transpose()?;
        let trust = |path: &PathBuf| Trust::from_file(path).map_err(|error| FileError::new(path, error));
        let trust = self.ca_file.as_ref().map(trust).transpose()?.unwrap_or_default();
        Ok(Target { credential, trust, ..Target::new(self.api.clone()) })
    }
}
