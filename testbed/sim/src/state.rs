//! Converged estimates on disk, so that a later run of the same venue can skip its cold start.

use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use evencast_measure::report::ProbeRates;
use serde::{Deserialize, Serialize};

use crate::warm_up::Start;

const MAGIC: &[u8] = b"evencast sim state 1\n";

#[derive(Serialize, Deserialize)]
pub(crate) struct Converged {
    /// How the cold start went.
    pub start: Start,
    pub probes: ProbeRates,
    /// What each founder's estimator saved.
    pub estimates: Vec<Vec<u8>>,
}

/// `identity` holds all that shaped the estimates, so another venue never finds this file.
pub(crate) fn path(dir: &Path, identity: &str) -> PathBuf {
    dir.join(format!("{}.state", &blake3::hash(identity.as_bytes()).to_hex()[..16]))
}

impl Converged {
    /// `None` if there is no such file yet.
    pub fn read(path: &Path) -> anyhow::Result<Option<Self>> {
        let read = || {
            let bytes = match std::fs::read(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                read => read?,
            };
            ensure!(bytes.starts_with(MAGIC), "it is not a saved state of this version; delete it");
            Ok(Some(postcard::from_bytes(&bytes[MAGIC.len()..]).context("it is damaged; delete it")?))
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Runs that share a directory never see half a file.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let write = || {
            let dir = path.parent().context("it has no directory")?;
            std::fs::create_dir_all(dir)?;
            let mut file = BufWriter::new(tempfile::NamedTempFile::new_in(dir)?);
            file.write_all(MAGIC)?;
            postcard::to_io(self, file)?.into_inner()?.persist(path)?;
            anyhow::Ok(())
        };
        write().with_context(|| format!("cannot save {}", path.display()))
    }
}
